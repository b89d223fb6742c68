//! Lets a report wait for the backfill, which an ordinary deposit to a descriptor can start.

use std::{
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;

use crate::{Operator, failure::IncompleteBackfill, state::State, store::Store};

/// Without progress for this long, no instance runs, or none has a source of the checkpoints.
const STALL_TIMEOUT: Duration = Duration::from_secs(20);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Returns a value that each step of a backfill, or of a descriptor's registration, changes.
fn get_progress(state: State) -> impl PartialEq {
    let counts =
        state.descriptors.iter().map(|it| (it.registered_count, it.searched_count, it.progress));
    (Vec::from_iter(counts), state.unscanned)
}

impl Operator {
    /// Runs `create_report` again while it lacks the result of a backfill that advances.
    pub fn wait_for_backfill<T>(
        &mut self,
        mut create_report: impl FnMut(&mut Self) -> Result<T>,
    ) -> Result<T> {
        loop {
            match create_report(self) {
                Err(error) if error.is::<IncompleteBackfill>() => {
                    tracing::info!("waiting: {error:#}")
                }
                result => return result,
            }
            let (mut last_progress, mut progress_time) = (None, Instant::now());
            loop {
                thread::sleep(POLL_INTERVAL);
                let state = self.store.run_transaction(false, Store::load_state)?;
                if state.require_scanned().is_ok() {
                    break;
                }
                let progress = Some(get_progress(state));
                if progress != last_progress {
                    (last_progress, progress_time) = (progress, Instant::now());
                } else if progress_time.elapsed() > STALL_TIMEOUT {
                    // The report may need only checkpoints that are scanned by now.
                    return create_report(self);
                }
            }
        }
    }
}
