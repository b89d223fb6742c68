//! Many balances as of one checkpoint, while later ones become final.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use pawl_api::{limits::MAX_FILTER_ADDRESSES, methods::GetBalances, *};
use pawl_chain::ledger::FinalReader;
use pawl_store::Snapshot;
use tokio::time::{Instant, sleep_until};

use crate::{engine_handle::EngineHandle, freshness::require_current};

/// Each retains up to two memtables of the store, 128 MiB, and the files of merged runs.
const MAX_HELD_STATES: usize = 2;
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_HOLD_DURATION: Duration = Duration::from_secs(900);
/// Accounts of one job: a few milliseconds.
const JOB_ACCOUNT_COUNT: usize = 1024;

struct HeldState {
    snapshot: Snapshot,
    start_time: Instant,
    last_use_time: Instant,
}

impl HeldState {
    fn compute_end_time(&self) -> Instant {
        (self.last_use_time + IDLE_TIMEOUT).min(self.start_time + MAX_HOLD_DURATION)
    }
}

/// The final states that clients have asked to hold, by checkpoint height.
#[derive(Clone, Default)]
pub(crate) struct HeldStates(Arc<Mutex<BTreeMap<u64, HeldState>>>);

impl HeldStates {
    fn lock_states(&self) -> MutexGuard<'_, BTreeMap<u64, HeldState>> {
        self.0.lock().expect("no holder of the states panics")
    }

    fn use_state(&self, height: u64) -> Option<Snapshot> {
        let mut states = self.lock_states();
        let state = states.get_mut(&height)?;
        state.last_use_time = Instant::now();
        Some(state.snapshot.clone())
    }

    fn hold_state(&self, height: u64, snapshot: Snapshot) -> Result<(), RpcError> {
        if self.use_state(height).is_some() {
            return Ok(());
        }
        let (mut states, now) = (self.lock_states(), Instant::now());
        if states.len() >= MAX_HELD_STATES {
            let end_time = states.values().map(HeldState::compute_end_time).min().unwrap_or(now);
            let message = format!(
                "the node already holds the checkpoints {:?}; use one of them, or retry",
                states.keys()
            );
            return Err(RpcError::for_overload(message, end_time - now));
        }
        states.insert(height, HeldState { snapshot, start_time: now, last_use_time: now });
        tokio::spawn(self.clone().release_state(height));
        Ok(())
    }

    async fn release_state(self, height: u64) {
        while let Some(end_time) =
            { self.lock_states().get(&height).map(HeldState::compute_end_time) }
        {
            sleep_until(end_time).await;
            self.lock_states().retain(|_, state| state.compute_end_time() > Instant::now());
        }
    }
}

pub(crate) async fn get_balances(
    handle: EngineHandle,
    held_states: HeldStates,
    parameters: GetBalances,
) -> Result<BalancePage, RpcError> {
    let GetBalances { addresses, checkpoint_height, hold } = parameters;
    if addresses.len() > MAX_FILTER_ADDRESSES {
        let reason =
            format!("{} entries exceed the limit of {MAX_FILTER_ADDRESSES}", addresses.len());
        return Err(RpcError::for_parameter("addresses", reason));
    }
    let held_state =
        checkpoint_height.and_then(|height| Some((height, held_states.use_state(height)?)));
    let (height, snapshot) = match held_state {
        Some(state) => state,
        None => {
            let view = handle.get_view().await?;
            let newest = require_current(&view.status)?;
            if checkpoint_height.is_some_and(|height| height != newest) {
                let reason = "this node does not hold that checkpoint; start again with `hold`, and keep to one node";
                return Err(RpcError::for_parameter("checkpoint_height", reason));
            }
            if hold == Some(true) {
                held_states.hold_state(newest, view.snapshot.clone())?;
            }
            (newest, view.snapshot.clone())
        }
    };
    let mut balances = Vec::with_capacity(addresses.len());
    for chunk in addresses.chunks(JOB_ACCOUNT_COUNT) {
        let (reader, chunk) = (FinalReader::new(snapshot.clone()), chunk.to_vec());
        let read_chunk =
            move || chunk.iter().map(|address| Ok(reader.get_account(address)?.balance)).collect();
        balances.extend(handle.run_query::<Vec<_>>(read_chunk).await?);
    }
    Ok(BalancePage { balances, checkpoint_height: height })
}
