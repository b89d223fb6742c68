//! Deposits that are not final, for display. They are the nodes' word, and no credit depends on them.
//!
//! 1. `pawl_pending_deposits` is a view that omits every key of the tables of transfers. So no snapshot shows
//!    a deposit as both pending and credited, and the crediting transaction does no work for that.
//! 2. A thread with its own connections writes the table behind the view. It takes no lock of crediting
//!    on PostgreSQL, and SQLite's for about a millisecond at a time. Its failures stop nothing else.
//! 3. A round costs a lookup for each new unfinalized transfer and a write for each change, whatever the
//!    number of addresses.

mod node_view;
mod stored_rows;
mod table;
mod tracker;

use std::{
    sync::mpsc::{self, RecvTimeoutError},
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use stored_rows::StoredRows;
pub(crate) use table::{CACHE_COLUMNS, CACHE_TABLE, VIEW_COLUMNS, format_view_query};
pub use table::{PendingDeposit, PendingState};
use tracker::Tracker;

use crate::{ServiceConfig, store::Connector};

const MIN_PAUSE: Duration = Duration::from_millis(250);
const MAX_PAUSE: Duration = Duration::from_secs(10);
/// The pause after a round is this multiple of its duration, which bounds the share of any machine's time.
const PAUSE_FACTOR: u32 = 3;
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// The thread ends after its round once this is dropped.
pub(crate) struct PendingMonitor {
    _stop_sender: mpsc::Sender<()>,
}

impl PendingMonitor {
    /// The tables must exist.
    pub fn start(config: &ServiceConfig, connector: Connector) -> Result<Self> {
        let (stop_sender, stop_receiver) = mpsc::channel();
        let mut tracker = Tracker::new(config)?;
        let stall_timeout = config.stall_timeout;
        thread::Builder::new().name("pending".into()).spawn(move || {
            let (mut connection, mut report_time) = (None, Instant::now());
            loop {
                let open_store = || Ok((connector.open_store()?, StoredRows::default()));
                let result = connection.take().map_or_else(open_store, Ok).and_then(
                    |(mut store, mut stored)| {
                        let duration = tracker.run_round(&mut store, &mut stored)?;
                        connection = Some((store, stored));
                        anyhow::Ok(duration)
                    },
                );
                let pause = match result {
                    Ok(duration) => {
                        report_time = Instant::now();
                        (duration * PAUSE_FACTOR).clamp(MIN_PAUSE, MAX_PAUSE)
                    }
                    Err(error) if report_time.elapsed() >= stall_timeout => {
                        tracing::warn!(
                            "pawl_pending_deposits is outdated, which affects no credit: {error:#}"
                        );
                        report_time = Instant::now();
                        RETRY_INTERVAL
                    }
                    Err(_) => RETRY_INTERVAL,
                };
                if stop_receiver.recv_timeout(pause) != Err(RecvTimeoutError::Timeout) {
                    return;
                }
            }
        })?;
        Ok(Self { _stop_sender: stop_sender })
    }
}
