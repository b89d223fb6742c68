//! The JSON lines that `pawl deposits` prints. Their reader cannot stop or delay crediting.

use std::{io, time::Duration};

use futures::FutureExt;
use pawl_node::{EXIT_FLUSH_TIMEOUT, LineWriter};
use tokio::signal::unix::{SignalKind, signal};

/// About 200,000 lines, which exceeds the receipts of the largest checkpoint.
const QUEUE_CAPACITY_BYTES: usize = 64 << 20;

#[derive(Clone)]
pub struct CreditOutput(LineWriter);

impl CreditOutput {
    pub fn new() -> Self {
        Self(LineWriter::new("stdout", io::stdout(), QUEUE_CAPACITY_BYTES))
    }

    pub fn print_credits(&self, credits: &[impl serde::Serialize]) {
        for credit in credits {
            self.0
                .write_line(serde_json::to_string(credit).expect("a credit has only string keys"));
        }
    }

    /// Waits while the reader makes progress, until the queue is empty or a signal arrives.
    #[tokio::main(flavor = "current_thread")]
    pub async fn wait_for_reader(&self) -> io::Result<()> {
        let mut signals = [signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?];
        let mut unwritten_bytes = self.0.flush_lines(Duration::ZERO);
        while signals.iter_mut().all(|signal| signal.recv().now_or_never().is_none()) {
            let remaining_bytes = self.0.flush_lines(EXIT_FLUSH_TIMEOUT);
            if std::mem::replace(&mut unwritten_bytes, remaining_bytes) == remaining_bytes {
                break;
            }
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    pub fn flush_before_exit(&self) {
        let byte_count = self.0.flush_lines(EXIT_FLUSH_TIMEOUT);
        if byte_count > 0 {
            tracing::warn!(byte_count, "stdout is blocked; the database has the unprinted credits");
        }
    }
}
