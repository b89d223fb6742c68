//! A node's part in pruning and snapshots: it serves snapshots, and with a retention it starts from
//! one and deletes old checkpoints.

use std::time::Duration;

use borsh::BorshSerialize;
use pawl_certificate::{Certificate, Checkpoint};
use pawl_peers::{ConnectionId, Quota};
use pawl_store::StoreResult;

use crate::{
    ChainBackend, CheckpointChain, Context, EngineError, GadgetConfig, GadgetGenesis, Message,
    SnapshotMessage, count_bytes, estimate_response_cost,
    pruner::Pruner,
    snapshot::{
        PageVerdict, Restorer, SnapshotSync, answer_request, end_initial_sync, save_stalled_height,
    },
};

/// A dialed peer that has pruned the next checkpoint is replaced, once it had this long to name others.
const MIN_PRUNED_LINK_AGE: Duration = Duration::from_secs(5);

pub(crate) struct History<M> {
    pruner: Option<Pruner>,
    restorer: Option<Box<Restorer<M>>>,
    /// The certified height at which a peer last said that it has pruned the next one.
    unserved_height: Option<u64>,
}

impl<M: BorshSerialize + Clone> History<M> {
    pub fn open(
        config: &GadgetConfig,
        genesis: &GadgetGenesis,
        checkpoints: &CheckpointChain,
        has_snapshots: bool,
    ) -> StoreResult<Self> {
        let open_restorer =
            |retention| Restorer::open(config, genesis, retention, checkpoints).map(Box::new);
        let restorer = config.retention.filter(|_| has_snapshots).map(open_restorer).transpose()?;
        if restorer.is_none() {
            end_initial_sync(&*config.store)?;
        }
        Ok(Self { pruner: config.retention.map(Pruner::new), restorer, unserved_height: None })
    }

    fn get_sync(&self) -> Option<&SnapshotSync<M>> {
        self.restorer.as_ref()?.sync.as_ref()
    }

    fn get_sync_mut(&mut self) -> Option<&mut SnapshotSync<M>> {
        self.restorer.as_mut()?.sync.as_mut()
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        let sync_deadline = self.get_sync().and_then(SnapshotSync::get_deadline);
        sync_deadline.into_iter().chain(self.pruner.as_ref().and_then(|it| it.deadline)).min()
    }

    /// Returns why the node does not fetch or get the next checkpoint, if it knows a reason.
    pub fn describe_delay(&self, context: &Context<M>) -> Option<String> {
        if let Some(sync) = self.get_sync().filter(|sync| sync.is_progressing(context.now)) {
            return Some(sync.describe_progress());
        }
        let height =
            self.unserved_height.filter(|it| *it == context.checkpoints.get_certified_height())?;
        let unserved_checkpoint = self.get_sync().and_then(SnapshotSync::get_unserved_checkpoint);
        let acceptance = self.restorer.as_ref().and_then(|it| it.gap_acceptance.as_ref());
        if acceptance.is_some_and(|it| it.is_applicable(&context.checkpoints)) {
            if self.get_sync().is_some_and(SnapshotSync::is_history_unconfirmed) {
                return Some(format!(
                    "its peers have pruned checkpoint {}; it refuses the gap, because no peer with a snapshot \
                     has certificate {height} to confirm its history; connect it to a node that has both, or \
                     keep this data_directory and start on a new one",
                    height + 1
                ));
            }
            let action = match unserved_checkpoint {
                Some(_) => {
                    "to continue with a gap, remove trusted_checkpoint or set it to this node's last handoff"
                }
                None => "unless one serves it, the node continues from a snapshot, with a gap",
            };
            return Some(format!("its peers have pruned checkpoint {}; {action}", height + 1));
        }
        if self.pruner.is_none() && context.checkpoints.get_executed().height > 0 {
            return Some(format!(
                "its peers have pruned checkpoint {}; connect it to a node without history.retention. \
                 If none has that checkpoint, keep data_directory and accept a gap: restart with \
                 history.retention = \"100years\" and no trusted_checkpoint above {height}",
                height + 1
            ));
        }
        if let Some(trusted) = unserved_checkpoint {
            return Some(format!(
                "its peers have pruned checkpoint {}, and none has served trusted_checkpoint {trusted}; \
                 keep data_directory, and set a recent trusted_checkpoint or connect it to a node \
                 without history.retention",
                height + 1
            ));
        }
        Some(format!(
            "its peers have pruned checkpoint {}; connect it to a node without history.retention, or \
             start from a snapshot, with history.retention, a new data_directory and a recent \
             trusted_checkpoint. To keep its history, restart it without history.retention",
            height + 1
        ))
    }

    pub fn remove_peer(&mut self, connection: ConnectionId) {
        if let Some(sync) = self.get_sync_mut() {
            sync.remove_peer(connection);
        }
    }

    pub fn handle_message(
        &mut self,
        context: &mut Context<M>,
        connection: ConnectionId,
        message: SnapshotMessage,
    ) -> StoreResult<()> {
        let Context { now, checkpoints, peers, persistence, .. } = context;
        match (message, self.get_sync_mut()) {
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
            (SnapshotMessage::Response { id, response }, Some(sync)) => {
                sync.handle_response(context, connection, id, *response)?;
            }
            (SnapshotMessage::Response { .. }, None) => {}
            (SnapshotMessage::Pruned { first_retained_height }, _) => {
                let height = checkpoints.get_certified_height();
                if let Some(peer) =
                    peers.get(connection).filter(|_| first_retained_height > height + 1)
                {
                    if self.unserved_height.replace(height) != Some(height) && self.pruner.is_none()
                    {
                        save_stalled_height(&*checkpoints.store, height)?;
                        persistence.request_sync();
                    }
                    if let Some(acceptance) =
                        self.restorer.as_mut().and_then(|it| it.gap_acceptance.as_mut())
                    {
                        acceptance.start_timeout(*now);
                    }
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
        self.get_sync_mut().map_or(Ok(()), |sync| sync.handle_verdict(context, verdict))
    }

    /// Continues the snapshot sync, and returns whether certificates and blocks must wait for it.
    pub fn advance_sync(
        &mut self,
        context: &mut Context<M>,
        has_new_status: bool,
    ) -> StoreResult<bool> {
        self.restorer.as_mut().map_or(Ok(()), |restorer| restorer.update_sync(context))?;
        let Some(sync) = self.get_sync_mut() else { return Ok(false) };
        if has_new_status {
            sync.schedule_pass();
        }
        sync.advance(context);
        Ok(context.checkpoints.get_executed().height == 0 && sync.is_progressing(context.now))
    }

    /// See [`Restorer::install_snapshot`].
    pub fn install_snapshot<B: ChainBackend>(
        &mut self,
        context: &mut Context<M>,
    ) -> Result<Option<(CheckpointChain, Certificate)>, EngineError> {
        self.restorer.as_mut().map_or(Ok(None), |restorer| restorer.install_snapshot::<B>(context))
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
