//! A node's part in pruning and snapshots. Every node serves its history and compares it with that of
//! pruned peers. With a retention it also starts from a snapshot, and deletes old checkpoints.

mod archives;
mod challenge;
mod comparison;
mod handoff_sync;
mod leaf_sync;
mod link_rotation;
mod message;
mod pruner;
mod reasons;
mod serve;

use std::{sync::Arc, time::Duration};

pub(crate) use archives::Archives;
use borsh::BorshSerialize;
use challenge::Challenger;
pub(crate) use comparison::{ComparisonState, Comparisons};
use handoff_sync::{HANDOFF_REQUEST_ID, HandoffSync};
use leaf_sync::{LEAF_COST, LeafSync};
pub use message::{Ancestor, ArchivedRange, HistoryMessage, HistoryRequest, HistoryResponse};
use pawl_certificate::{Certificate, Checkpoint, SignatureScheme};
use pawl_finality::trusted_history::CheckpointId;
use pawl_peers::{ConnectionId, LinkManager, Quota};
use pawl_store::StoreResult;
use pruner::Pruner;

use crate::{
    ChainBackend, CheckpointChain, Context, EngineError, GadgetConfig, GadgetGenesis, Message,
    SnapshotMessage, count_bytes, estimate_response_cost,
    snapshot::{
        PageVerdict, Restorer, SnapshotSync, Stall, answer_request, end_initial_sync,
        save_stalled_height,
    },
};

/// A dialed peer that has pruned the next checkpoint is replaced, once it had this long to name others.
const MIN_PRUNED_LINK_AGE: Duration = Duration::from_secs(5);

pub(crate) struct History<M> {
    pruner: Option<Pruner>,
    restorer: Option<Box<Restorer<M>>>,
    archives: Archives<M>,
    requires_archive: bool,
    comparisons: Comparisons,
    leaf_sync: LeafSync,
    handoff_sync: HandoffSync,
    scheme: Arc<dyn SignatureScheme>,
    trusted_checkpoint: Option<CheckpointId>,
    stall: Option<Stall>,
    /// The oldest checkpoint whose deletion waited for an archive at the last tick.
    blocked_height: Option<u64>,
}

fn send_request<M: BorshSerialize + Clone>(
    context: &mut Context<M>,
    connection: ConnectionId,
    request: HistoryRequest,
) {
    context.peers.send(connection, Message::History(HistoryMessage::Request(request)));
}

/// Returns the sync of `restorer` without borrowing the rest of a [`History`].
fn get_sync_mut<M>(restorer: &mut Option<Box<Restorer<M>>>) -> Option<&mut SnapshotSync<M>> {
    restorer.as_mut()?.sync.as_mut()
}

impl<M: BorshSerialize + Clone> History<M> {
    pub fn open<B: ChainBackend<Message = M>>(
        config: &GadgetConfig,
        genesis: &GadgetGenesis,
        checkpoints: &CheckpointChain,
    ) -> StoreResult<Self> {
        let open_restorer =
            |retention| Restorer::open(config, genesis, retention, checkpoints).map(Box::new);
        let restorer =
            config.retention.filter(|_| B::HAS_SNAPSHOTS).map(open_restorer).transpose()?;
        if restorer.is_none() {
            end_initial_sync(&*config.store)?;
        }
        let challenger = Challenger::new(B::create_history_challenges, &config.random_seed);
        Ok(Self {
            pruner: config.retention.map(Pruner::new),
            restorer,
            archives: Archives::open(&*config.store, challenger)?,
            requires_archive: config.requires_archive,
            comparisons: Comparisons::new(config.scheme.clone()),
            leaf_sync: LeafSync::default(),
            handoff_sync: HandoffSync::default(),
            scheme: config.scheme.clone(),
            trusted_checkpoint: config.trusted_checkpoint,
            stall: None,
            blocked_height: None,
        })
    }

    fn get_sync(&self) -> Option<&SnapshotSync<M>> {
        self.restorer.as_ref()?.sync.as_ref()
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        let sync_deadline = self.get_sync().and_then(SnapshotSync::get_deadline);
        sync_deadline.into_iter().chain(self.pruner.as_ref().and_then(|it| it.deadline)).min()
    }

    pub fn remove_peer(&mut self, connection: ConnectionId) {
        self.archives.remove_peer(connection);
        self.comparisons.remove_peer(connection);
        if let Some(sync) = get_sync_mut(&mut self.restorer) {
            sync.remove_peer(connection);
        }
    }

    /// Repeats requests, and asks for the links to the archives that a deletion waits for.
    pub fn handle_tick(
        &mut self,
        context: &mut Context<M>,
        links: &mut LinkManager,
    ) -> StoreResult<()> {
        self.comparisons.handle_tick(context);
        self.leaf_sync.handle_tick(context)?;
        self.handoff_sync.handle_tick(context)?;
        let (Some(pruner), Some(restorer)) = (&self.pruner, &self.restorer) else { return Ok(()) };
        self.blocked_height =
            pruner.blocked_height.or(restorer.find_unconfirmed_height(context, &self.archives)?);
        self.archives.handle_tick(context, self.blocked_height, links.get_bootstrap_addresses())?;
        links.require_bootstrap_links(|it| self.archives.needs_link(context.lease_time, it));
        Ok(())
    }

    /// `reported` is the newest durable checkpoint.
    pub fn handle_history_message(
        &mut self,
        context: &mut Context<M>,
        connection: ConnectionId,
        message: HistoryMessage,
        reported: &Checkpoint,
    ) -> StoreResult<()> {
        let response = match message {
            HistoryMessage::Request(request) => {
                let is_archive =
                    self.pruner.is_none() && context.checkpoints.certificates.is_trusted();
                return serve_request(context, connection, |checkpoints| {
                    let response = serve::answer_request(
                        checkpoints,
                        is_archive.then_some(reported),
                        request,
                    )?;
                    let leaf_count = match &response {
                        Some(HistoryResponse::Leaves(page)) => page.leaves.len() as u32,
                        _ => 0,
                    };
                    let message =
                        response.map(|it| Message::History(HistoryMessage::Response(Box::new(it))));
                    Ok((message, LEAF_COST * leaf_count))
                });
            }
            HistoryMessage::Response(response) => *response,
        };
        match response {
            HistoryResponse::ArchivedRange(range) => {
                self.archives.receive_answer(context, connection, range)
            }
            HistoryResponse::Ancestor { height, ancestor } => {
                if let Some(sync) = get_sync_mut(&mut self.restorer) {
                    sync.schedule_pass();
                }
                self.comparisons.receive_ancestor(context, connection, height, ancestor)
            }
            HistoryResponse::Leaves(page) => leaf_sync::receive_page(context, connection, page),
        }
    }

    /// Returns whether `message` answers this node's check of an archive, and so is not for the backend.
    pub fn handle_chain_message(
        &mut self,
        context: &Context<M>,
        connection: ConnectionId,
        message: &M,
    ) -> StoreResult<bool> {
        self.archives.receive_chain_message(context, connection, message)
    }

    pub fn handle_snapshot_message(
        &mut self,
        context: &mut Context<M>,
        connection: ConnectionId,
        message: SnapshotMessage,
    ) -> StoreResult<()> {
        match (message, get_sync_mut(&mut self.restorer)) {
            (SnapshotMessage::Request { id, request }, _) => {
                serve_request(context, connection, |checkpoints| {
                    let response = Box::new(answer_request(checkpoints, request)?);
                    Ok((
                        Some(Message::Snapshot(SnapshotMessage::Response { id, response })),
                        Duration::ZERO,
                    ))
                })
            }
            (SnapshotMessage::Response { id: HANDOFF_REQUEST_ID, response }, _) => {
                self.handoff_sync.receive_response(context, &*self.scheme, connection, *response)
            }
            (SnapshotMessage::Response { id, response }, Some(sync)) => {
                sync.handle_response(context, &mut self.comparisons, connection, id, *response)
            }
            (SnapshotMessage::Response { .. }, None) => Ok(()),
            (SnapshotMessage::Pruned { first_retained_height }, _) => {
                self.handle_pruned_peer(context, connection, first_retained_height)
            }
        }
    }

    fn handle_pruned_peer(
        &mut self,
        context: &mut Context<M>,
        connection: ConnectionId,
        first_retained_height: u64,
    ) -> StoreResult<()> {
        let Context { now, checkpoints, peers, persistence, .. } = context;
        let height = checkpoints.get_certified_height();
        let Some(peer) = peers.get(connection).filter(|_| first_retained_height > height + 1)
        else {
            return Ok(());
        };
        let is_replaceable = peer.is_outbound && *now >= peer.opened_at + MIN_PRUNED_LINK_AGE;
        if !self.stall.is_some_and(|stall| stall.is_current(checkpoints)) {
            self.stall = Some(Stall { height, started_at: *now });
            if self.pruner.is_none() {
                save_stalled_height(&*checkpoints.store, height)?;
                persistence.request_sync();
            }
        }
        // Retired keys could contradict a history that is not linked to the trusted checkpoint.
        if height > 0 && checkpoints.certificates.is_trusted() && !checkpoints.is_halted() {
            self.comparisons.start_comparison(context, connection);
        }
        let state = self.comparisons.get_state(connection);
        if is_replaceable && !matches!(state, Some(ComparisonState::Pending { .. })) {
            let reason = "the link is no longer needed: the peer has pruned the next checkpoint";
            context.peers.disconnect(connection, reason);
        }
        Ok(())
    }

    pub fn handle_verdict(
        &mut self,
        context: &mut Context<M>,
        verdict: PageVerdict,
    ) -> StoreResult<()> {
        let Some(sync) = get_sync_mut(&mut self.restorer) else { return Ok(()) };
        sync.handle_verdict(context, &mut self.comparisons, verdict)
    }

    /// Continues the snapshot sync, and returns whether certificates and blocks must wait for it.
    pub fn advance_sync(
        &mut self,
        context: &mut Context<M>,
        has_new_status: bool,
    ) -> StoreResult<bool> {
        self.restorer.as_mut().map_or(Ok(()), |it| it.update_sync(context, self.stall))?;
        let Some(sync) = get_sync_mut(&mut self.restorer) else { return Ok(false) };
        if has_new_status {
            sync.schedule_pass();
        }
        sync.advance(context, &mut self.comparisons);
        Ok(context.checkpoints.get_executed().height == 0 && sync.is_progressing(context.now))
    }

    /// See [`Restorer::install_snapshot`].
    pub fn install_snapshot<B: ChainBackend>(
        &mut self,
        context: &mut Context<M>,
    ) -> Result<Option<(CheckpointChain, Certificate)>, EngineError> {
        if let Some((trusted, own)) =
            self.trusted_checkpoint.zip(self.comparisons.foreign_checkpoint)
        {
            return Err(EngineError::UntrustedHistory { trusted, own });
        }
        let Some(restorer) = &mut self.restorer else { return Ok(None) };
        let installation = restorer.install_snapshot::<B>(context, &self.archives, self.stall)?;
        Ok(installation.inspect(|_| self.handoff_sync = HandoffSync::default()))
    }

    /// Runs a step of the pruner if `is_tick` or its deadline has passed.
    pub fn prune_checkpoints(
        &mut self,
        context: &mut Context<M>,
        backend: &mut impl ChainBackend,
        reported: &Checkpoint,
        is_tick: bool,
    ) -> StoreResult<()> {
        let Context { now, lease_time, checkpoints, .. } = context;
        let find_confirmed_end = |start_height| match self.requires_archive {
            true => self.archives.find_confirmed_end(*lease_time, start_height),
            false => u64::MAX,
        };
        match &mut self.pruner {
            Some(pruner) if pruner.deadline.map_or(is_tick, |deadline| deadline <= *now) => {
                pruner.run_step(*now, reported, checkpoints, backend, find_confirmed_end)
            }
            _ => Ok(()),
        }
    }
}

/// Sends the response that `load_response` returns, if the peer is within its quota (rule S9).
/// That function also returns the cost that the response's size does not show.
fn serve_request<M: BorshSerialize + Clone>(
    context: &mut Context<M>,
    connection: ConnectionId,
    load_response: impl FnOnce(&CheckpointChain) -> StoreResult<(Option<Message<M>>, Duration)>,
) -> StoreResult<()> {
    let Context { now, checkpoints, peers, .. } = context;
    if peers.charge_quota(*now, connection, Quota::Requests, Duration::ZERO) {
        let (response, cost) = load_response(checkpoints)?;
        let cost = cost + estimate_response_cost(count_bytes(&response));
        peers.charge_quota(*now, connection, Quota::Requests, cost);
        if let Some(response) = response {
            peers.send(connection, response);
        }
    }
    Ok(())
}
