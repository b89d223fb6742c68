//! Looks for missing rows and damaged pages, which takes a scan of the tables.

use std::{
    sync::mpsc::{self, Receiver, SyncSender},
    thread,
    time::Duration,
};

use anyhow::{Context, Result};

use crate::{ServiceConfig, state::State, store::Store, watchdog::Watchdog};

/// A database with at most this many rows is scanned before crediting starts.
const MAX_FOREGROUND_ROW_COUNT: u64 = 10_000;
const AUDIT_INTERVAL: Duration = Duration::from_secs(24 * 3600);

/// Scans on a thread and a connection of its own: at the start, and then once a day.
pub(crate) struct RowAudit {
    /// `Ok` follows each count of the rows.
    results: Receiver<Result<()>>,
    has_counted: bool,
    /// Dropping it ends the thread.
    _shutdown: SyncSender<()>,
}

impl RowAudit {
    pub fn start(config: &ServiceConfig, store: &mut Store, state: &State) -> Result<Self> {
        let (chain_id, has_counted) =
            (state.cursor.chain_id, state.count_rows() <= MAX_FOREGROUND_ROW_COUNT);
        if has_counted {
            store.check_pages()?;
            store.check_row_counts(chain_id)?;
        }
        let ((sender, results), (_shutdown, shutdown)) = (mpsc::channel(), mpsc::sync_channel(0));
        let config = config.clone();
        thread::Builder::new().name("row-audit".into()).spawn(move || {
            let scan_tables = || {
                let mut store = Store::open(&config, Watchdog::default())?;
                store.check_row_counts(chain_id)?;
                sender.send(Ok(())).ok();
                store.check_pages()
            };
            let mut delay = if has_counted { AUDIT_INTERVAL } else { Duration::ZERO };
            while shutdown.recv_timeout(delay) == Err(mpsc::RecvTimeoutError::Timeout) {
                if let Err(error) = scan_tables() {
                    sender.send(Err(error)).ok();
                }
                delay = AUDIT_INTERVAL;
            }
        })?;
        Ok(Self { results, has_counted, _shutdown })
    }

    /// Fails if a scan has failed.
    pub fn check_results(&mut self) -> Result<()> {
        self.results.try_iter().try_for_each(|result| result.map(|()| self.has_counted = true))
    }

    /// Waits until the rows have been counted once.
    pub fn wait_for_count(&mut self) -> Result<()> {
        if !self.has_counted {
            self.results.recv().context("the audit of the rows panicked")??;
        }
        self.check_results()
    }
}
