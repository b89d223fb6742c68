//! A node's part in pruning and snapshots: it serves snapshots, and with a retention it starts from
//! one and deletes old checkpoints.

use std::time::Duration;

use borsh::BorshSerialize;
use pawl_certificate::{Certificate, Checkpoint};
use pawl_peers::{ConnectionId, Quota};
use pawl_store::StoreResult;
use tracing::warn;

use crate::{
    ChainBackend, CheckpointChain, Context, EngineError, Event, GadgetConfig, GadgetGenesis,
    Message, SnapshotMessage, count_bytes, estimate_response_cost,
    pruner::Pruner,
    snapshot::{PageVerdict, SnapshotSync, answer_request, install_snapshot},
};

/// A dialed peer that has pruned the next checkpoint is replaced, once it had this long to name others.
const MIN_PRUNED_LINK_AGE: Duration = Duration::from_secs(5);

/// A snapshot sync, and what opens the checkpoints again after it.
struct Restoration<M> {
    sync: SnapshotSync<M>,
    config: GadgetConfig,
    genesis: GadgetGenesis,
}

pub(crate) struct History<M> {
    pruner: Option<Pruner>,
    /// Ends with the first checkpoint that the node executes.
    restoration: Option<Box<Restoration<M>>>,
    /// The certified height at which a peer last said that it has pruned the next one.
    unserved_height: Option<u64>,
}

impl<M: BorshSerialize + Clone> History<M> {
    pub fn new(
        config: &GadgetConfig,
        genesis: &GadgetGenesis,
        checkpoints: &CheckpointChain,
        has_snapshots: bool,
    ) -> Self {
        let is_restorable = has_snapshots && checkpoints.get_executed().height == 0;
        let restoration = (is_restorable && config.retention.is_some()).then(|| {
            let sync = SnapshotSync::new(config, checkpoints.get_committee().clone());
            Box::new(Restoration { sync, config: config.clone(), genesis: genesis.clone() })
        });
        Self { pruner: config.retention.map(Pruner::new), restoration, unserved_height: None }
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        let sync_deadline = self.restoration.as_ref().and_then(|it| it.sync.get_deadline());
        sync_deadline.into_iter().chain(self.pruner.as_ref().and_then(|it| it.deadline)).min()
    }

    /// Returns why the node does not fetch or get the next checkpoint, if it knows a reason.
    pub fn describe_delay(&self, context: &Context<M>) -> Option<String> {
        if let Some(restoration) = &self.restoration
            && restoration.sync.is_progressing(context.now)
        {
            return Some(restoration.sync.describe_progress());
        }
        let height =
            self.unserved_height.filter(|it| *it == context.checkpoints.get_certified_height())?;
        Some(format!(
            "its peers have pruned checkpoint {}; connect it to a node without history.retention, or \
             start from a snapshot, with history.retention, an empty data_directory and a recent \
             trusted_checkpoint",
            height + 1
        ))
    }

    pub fn remove_peer(&mut self, connection: ConnectionId) {
        if let Some(restoration) = &mut self.restoration {
            restoration.sync.remove_peer(connection);
        }
    }

    pub fn handle_message(
        &mut self,
        context: &mut Context<M>,
        connection: ConnectionId,
        message: SnapshotMessage,
    ) -> StoreResult<()> {
        let Context { now, checkpoints, peers, .. } = context;
        match (message, &mut self.restoration) {
            (SnapshotMessage::Request { id, request }, _) => {
                if peers.charge_quota(*now, connection, Quota::Requests, Duration::ZERO) {
                    let response = Box::new(answer_request(checkpoints, request)?);
                    let cost = estimate_response_cost(count_bytes(&response));
                    peers.charge_quota(*now, connection, Quota::Requests, cost);
                    peers.send(
                        connection,
                        Message::Snapshot(SnapshotMessage::Response { id, response }),
                    );
                }
            }
            (SnapshotMessage::Response { id, response }, Some(restoration)) => {
                restoration.sync.handle_response(context, connection, id, *response)?;
            }
            (SnapshotMessage::Response { .. }, None) => {}
            (SnapshotMessage::Pruned { first_retained_height }, _) => {
                let height = checkpoints.get_certified_height();
                if let Some(peer) =
                    peers.get(connection).filter(|_| first_retained_height > height + 1)
                {
                    self.unserved_height = Some(height);
                    if peer.is_outbound && *now >= peer.opened_at + MIN_PRUNED_LINK_AGE {
                        let reason =
                            "the link is no longer needed: the peer has pruned the next checkpoint";
                        peers.disconnect(connection, reason);
                    }
                }
            }
        }
        Ok(())
    }

    pub fn handle_verdict(
        &mut self,
        context: &mut Context<M>,
        verdict: PageVerdict,
    ) -> StoreResult<()> {
        self.restoration.as_mut().map_or(Ok(()), |it| it.sync.handle_verdict(context, verdict))
    }

    /// Continues the snapshot sync, and returns whether certificates and blocks must wait for it.
    pub fn advance_sync(
        &mut self,
        context: &mut Context<M>,
        has_new_status: bool,
    ) -> StoreResult<bool> {
        let checkpoints = &context.checkpoints;
        let is_over = checkpoints.get_executed().height > 0 || checkpoints.is_halted();
        if let Some(restoration) = self.restoration.take_if(|_| is_over) {
            restoration.sync.abandon_download()?;
        }
        let Some(Restoration { sync, .. }) = self.restoration.as_deref_mut() else {
            return Ok(false);
        };
        if has_new_status {
            sync.schedule_pass();
        }
        sync.advance(context);
        Ok(sync.is_progressing(context.now))
    }

    /// Installs a complete snapshot durably. Returns the checkpoints that continue from it, and the
    /// certificate of its root.
    pub fn install_snapshot<B: ChainBackend>(
        &mut self,
        context: &mut Context<M>,
    ) -> Result<Option<(CheckpointChain, Certificate)>, EngineError> {
        let restoration = self.restoration.as_deref_mut();
        let restoration = restoration.filter(|_| context.checkpoints.get_executed().height == 0);
        let Some(Restoration { sync, config, genesis }) = restoration else { return Ok(None) };
        let Some(manifest) = sync.take_snapshot() else { return Ok(None) };
        let height = manifest.get_height();
        if !install_snapshot::<B>(&*config.store, &manifest)? {
            warn!(height, "the snapshot is too close to the start of protocol version 3");
            return Ok(None);
        }
        config.store.sync()?;
        let checkpoints = CheckpointChain::open::<B>(genesis, config, context.now)?;
        self.restoration = None;
        context.emit_event(Event::SnapshotInstalled { height });
        Ok(Some((checkpoints, manifest.root_certificate)))
    }

    /// Runs a step of the pruner if `is_tick` or its deadline has passed.
    pub fn prune_checkpoints(
        &mut self,
        context: &mut Context<M>,
        backend: &mut impl ChainBackend,
        reported: &Checkpoint,
        is_tick: bool,
    ) -> StoreResult<()> {
        match &mut self.pruner {
            Some(pruner) if pruner.deadline.map_or(is_tick, |deadline| deadline <= context.now) => {
                pruner.run_step(context.now, reported, &mut context.checkpoints, backend)
            }
            _ => Ok(()),
        }
    }
}
