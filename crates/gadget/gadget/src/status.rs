//! Works out what a node can say about finality (rules R4 and R5).

use std::time::Duration;

use borsh::BorshSerialize;
use pawl_agreement::{Voter, VoterState};
use pawl_certificate::{BlockId, Member};
use pawl_status::{FinalityState, RefusedPeer, SignerState, SignerStatus, Status, StopSafety};

use crate::{
    ChainSummary, CheckpointChain, Context,
    block_dates::BlockDates,
    change_status::list_changes,
    finalizer::Finalizer,
    readiness::{NotReadyReason, assess_stop_safety},
    signing::Signing,
};

/// Finality is paused once a block has been eligible, and no checkpoint executed, for this long.
const PAUSE_THRESHOLD: Duration = Duration::from_secs(4);

/// All that a status is computed from.
pub(crate) struct StatusSource<'a, M> {
    pub context: &'a Context<M>,
    pub finalizer: &'a Finalizer,
    pub signing: Option<&'a Signing>,
    pub not_ready_reason: Option<NotReadyReason>,
    /// The reading of the clock of leases that corresponds to `context.now`.
    pub lease_time: Duration,
    /// The least height that the node must execute to use a lease proof that it has received.
    pub pending_lease_height: Option<u64>,
    pub tip: BlockId,
    pub chain: ChainSummary,
    /// Those of the oldest unfinalized block, if an earlier process saw it arrive.
    pub restored_dates: Option<BlockDates>,
    pub confirmation_delay: Duration,
    pub term_length: u64,
    /// Why the node does not execute its peers' checkpoints, if that is due to a snapshot or to pruning.
    pub history_reason: Option<String>,
}

impl<M: BorshSerialize + Clone> StatusSource<'_, M> {
    pub fn create_status(&self) -> Status {
        let Context { now, checkpoints, peers, .. } = self.context;
        let (reported, reported_hash) = self.finalizer.get_reported();
        let height_context = checkpoints.get_election().get_context();
        let finalized = height_context.get_pivot_of(reported);
        let mut signer = self.signing.map(|signing| {
            create_signer_status(signing, self.context, self.not_ready_reason.as_ref())
        });
        let checkpoint_age =
            *now - self.finalizer.finalized_at.unwrap_or(self.finalizer.started_at);
        // A restart or a late download must not make an old checkpoint look new.
        let certified_age = checkpoints.compute_checkpoint_age(reported).unwrap_or_default();
        let reported_age = checkpoint_age.max(certified_age);
        let staleness = peers.get_leases().get_age(self.lease_time);
        let mut is_partitioned = false;
        let (mut finality, mut reason) = if let Some(reason) = checkpoints.get_halt_reason() {
            (FinalityState::Conflict, reason)
        } else if let Some(reason) = find_lag_reason(self.context, self.finalizer, self.signing) {
            (FinalityState::Syncing, reason)
        } else {
            let progress = self.describe_progress(checkpoint_age, reported_age, signer.as_ref());
            is_partitioned = !peers.get_leases().is_valid(self.lease_time);
            if is_partitioned { self.describe_missing_lease(progress) } else { progress }
        };
        // In any other state the committee may be outdated, or is shown not to work.
        if let Some(signer) = &mut signer
            && !matches!(finality, FinalityState::Advancing | FinalityState::Waiting)
        {
            (signer.can_stop, signer.tolerated_failure_count) = (false, None);
            signer.stop_safety = match finality {
                FinalityState::Paused => StopSafety::Unsafe,
                _ => StopSafety::Unknown,
            };
        }
        if let Some(history_reason) = &self.history_reason
            && (is_partitioned || finality == FinalityState::Syncing)
        {
            reason = history_reason.clone();
        }
        if let Some(lag_reason) = &self.chain.lag_reason {
            (finality, reason) = match finality {
                FinalityState::Conflict => (finality, reason),
                FinalityState::Syncing | FinalityState::Paused => {
                    (FinalityState::Syncing, format!("{lag_reason}; {reason}"))
                }
                _ => (FinalityState::Syncing, lag_reason.clone()),
            };
            is_partitioned = false;
        }
        let refused_peers = Vec::from_iter(peers.iter_refusals().map(|refusal| RefusedPeer {
            address: refusal.address,
            reason: refusal.reason.clone(),
        }));
        // Anyone can cause the refusal of an inbound link, so only a dial can explain a lack of peers.
        if (is_partitioned || finality == FinalityState::Paused)
            && let Some(refusal) = peers.iter_refusals().find(|refusal| refusal.is_outbound)
        {
            reason += &format!("; peer {} was refused: {}", refusal.address, refusal.reason);
        }
        let restored_time =
            self.restored_dates.map(|it| it.compute_known_time(checkpoints.wall_time));
        let known_time = self.chain.compute_known_time(*now).max(restored_time.unwrap_or_default());
        let eligible_time = known_time.saturating_sub(self.confirmation_delay);
        let estimated_time =
            self.estimate_eligible_time().filter(|_| finality == FinalityState::Paused);
        let finality_lag = eligible_time.max(estimated_time.unwrap_or_default().min(reported_age));
        let mut status = Status {
            finality,
            reason,
            time_ms: checkpoints.wall_time.as_millis() as u64,
            is_partitioned,
            staleness_ms: staleness.map(|age| age.as_millis() as u64),
            finality_lag_ms: finality_lag.as_millis() as u64,
            chain_id: checkpoints.get_chain_id(),
            checkpoint_height: reported.height,
            checkpoint_hash: *reported_hash,
            finalized_hash: finalized.hash,
            finalized_height: finalized.height,
            certified_height: checkpoints.get_certified_height(),
            first_retained_height: checkpoints.certificates.get_first_retained_height(),
            pruning_blocked_reason: None,
            checkpoint_age_ms: reported_age.as_millis() as u64,
            tip_hash: self.tip.hash,
            tip_height: self.tip.height,
            term: checkpoints.get_committee().get_record().term,
            protocol_version: checkpoints.get_committee().get_record().version,
            term_length: self.term_length,
            confirmation_delay_ms: self.confirmation_delay.as_millis() as u64,
            is_defending: height_context.is_defending(),
            required_block: checkpoints.get_executed().required_block,
            peer_count: peers.count_peers(),
            refused_peers,
            unfinalized_block_count: self.chain.unfinalized_block_count,
            pending_transaction_count: self.chain.pending_transaction_count,
            changes: list_changes(self.context, self.signing),
            signer,
            work_chain: self.chain.work_chain.clone(),
        };
        if !checkpoints.certificates.is_trusted() {
            let genesis = checkpoints.certificates.get_genesis_checkpoint();
            (status.checkpoint_height, status.checkpoint_hash) = (0, genesis.compute_hash());
            let pivot = height_context.get_pivot_of(genesis);
            (status.finalized_height, status.finalized_hash) = (pivot.height, pivot.hash);
            status.certified_height = 0;
        }
        status
    }

    /// Returns the state of a node without a lease, given the one that it would report with a lease.
    fn describe_missing_lease(
        &self,
        (finality, progress): (FinalityState, String),
    ) -> (FinalityState, String) {
        let (leases, height) =
            (self.context.peers.get_leases(), self.context.checkpoints.get_executed().height);
        if !leases.has_contact(self.lease_time) {
            let reason = "no peer is in contact, so newer checkpoints may exist";
            return (FinalityState::Syncing, reason.into());
        }
        if let Some(pending_height) = self.pending_lease_height {
            let reason =
                format!("at checkpoint {height}; a peer is at checkpoint {pending_height}");
            return (FinalityState::Syncing, reason);
        }
        let reason = format!(
            "this node may be in a minority partition: fewer than two thirds of the seats confirm that checkpoint {height} is the newest"
        );
        match finality {
            FinalityState::Paused => (finality, format!("{progress}; {reason}")),
            _ => (FinalityState::Syncing, reason),
        }
    }

    /// Returns whether this process has not seen the newest checkpoint become final. Its own timers then
    /// omit the time before its start or its download.
    fn is_history_unobserved(&self) -> bool {
        self.finalizer.has_downloaded_checkpoint
            || self.finalizer.is_restarted() && self.is_checkpoint_confirmed()
    }

    /// Returns whether others show that no newer checkpoint exists. A pause can end every lease, so the
    /// trusted peers' word suffices here: without a lease the node is not current in any case.
    fn is_checkpoint_confirmed(&self) -> bool {
        let Context { checkpoints, peers, .. } = self.context;
        let trusted_peers = peers.iter().filter(|(_, peer)| peer.is_trusted);
        let claimed_height = trusted_peers.map(|(_, peer)| peer.status_height).max();
        peers.get_leases().is_valid(self.lease_time)
            || claimed_height == Some(checkpoints.get_executed().height)
    }

    /// Returns for how long the oldest unfinalized block has been eligible, if this node's timers may omit
    /// a part of that. Its miner's timestamp counts only if no process of this node saw it arrive. That may
    /// precede it by one block interval, since a miner sets it in its template.
    fn estimate_eligible_time(&self) -> Option<Duration> {
        let timestamp =
            self.chain.oldest_pivot_timestamp.filter(|_| self.is_history_unobserved())?;
        let checkpoints = &self.context.checkpoints;
        if let Some(dates) = self.restored_dates {
            return dates
                .compute_pivot_time(checkpoints.wall_time)
                .checked_sub(self.confirmation_delay);
        }
        let interval = checkpoints.get_election().get_context().parameters.get_block_interval();
        let age = checkpoints.wall_time.checked_sub(timestamp)?;
        age.checked_sub(self.confirmation_delay + interval)
    }

    /// A restart or a download resets `checkpoint_age` and the pivot times, but not `reported_age`.
    fn describe_progress(
        &self,
        checkpoint_age: Duration,
        reported_age: Duration,
        signer: Option<&SignerStatus>,
    ) -> (FinalityState, String) {
        if let Some(reason) = &self.chain.wait_reason {
            return (FinalityState::Waiting, reason.clone());
        }
        let delay = self.confirmation_delay;
        let oldest_pivot_time = self.chain.oldest_pivot_time;
        let eligible_time = oldest_pivot_time.and_then(|time| time.checked_sub(delay));
        let is_downloaded = self.finalizer.has_downloaded_checkpoint;
        let checkpoint_age =
            if self.is_history_unobserved() { reported_age } else { checkpoint_age };
        let estimated_time = self.estimate_eligible_time();
        if let Some(stall) = eligible_time.max(estimated_time).map(|time| time.min(checkpoint_age))
            && stall > PAUSE_THRESHOLD
        {
            let committee = self.context.checkpoints.get_committee();
            let (quorum, total) = (committee.get_quorum(), committee.get_total_seats());
            let mut reason = format!(
                "no quorum of {quorum} of {total} seats has certified an eligible block, and the newest checkpoint is {} s old; mining continues",
                reported_age.as_secs()
            );
            if let Some(signer) = signer.filter(|signer| signer.seats > 0) {
                reason += &format!("; this signer has links to {} seats", signer.reachable_seats);
                reason.extend(signer.reason.iter().map(|detail| format!("; {detail}")));
            }
            return (FinalityState::Paused, reason);
        }
        if self.finalizer.finalized_at.is_some()
            && (checkpoint_age <= PAUSE_THRESHOLD || eligible_time.is_some() && !is_downloaded)
        {
            return (FinalityState::Advancing, "certificates are arriving".into());
        }
        let reason = match oldest_pivot_time {
            Some(time) if time < delay => {
                format!(
                    "the oldest unfinalized block is eligible in {} s",
                    (delay - time).as_secs() + 1
                )
            }
            Some(_) => "a block has just become eligible".into(),
            None => "this node has no block above the checkpoint".into(),
        };
        (FinalityState::Waiting, reason)
    }
}

/// Returns the proof that the node is behind the network, if it has one.
pub(crate) fn find_lag_reason<M: BorshSerialize + Clone>(
    context: &Context<M>,
    finalizer: &Finalizer,
    signing: Option<&Signing>,
) -> Option<String> {
    let height = context.checkpoints.get_executed().height;
    if let Some(history) = context.checkpoints.certificates.get_trusted_history() {
        let trusted = history.get_trusted_checkpoint();
        if let Some((first, last)) = history.get_missing_heights() {
            return Some(format!(
                "nothing is final until a peer's checkpoints {first} to {last} are shown to lead to trusted_checkpoint {trusted}"
            ));
        }
        if height < trusted.height {
            return Some(format!("at checkpoint {height}, below trusted_checkpoint {trusted}"));
        }
    }
    if let Some(expiry) = context.checkpoints.certificates.get_expiry() {
        return Some(expiry.to_string());
    }
    if context.checkpoints.is_at_snapshot() {
        return Some(format!("fetching the checkpoints after the snapshot of checkpoint {height}"));
    }
    if let Some(target_height) = finalizer.lag.find_target_height(context) {
        return Some(format!(
            "at checkpoint {height}; fetching the blocks up to checkpoint {target_height}"
        ));
    }
    // A vote at one height follows the certificate of the height before.
    let voted_height = signing?.voter.get_guard_record()?.height;
    (voted_height > height + 1).then(|| {
        format!("at checkpoint {height}; this signer has already voted at height {voted_height}")
    })
}

/// Returns an upper bound on the heights that the key of `voter` has signed, if its guard knows one.
pub(crate) fn find_attested_height(voter: &Voter, checkpoints: &CheckpointChain) -> Option<u64> {
    // In any other state the guard may lack signatures of its key.
    let is_complete = matches!(voter.get_status().state, VoterState::Active | VoterState::SignOnly)
        && !checkpoints.is_halted();
    // A signature leaves only with the guard's response, which also updates this record.
    let record = voter.get_guard_record().filter(|_| is_complete)?;
    let signed_height = record.get_last_signed_height().max(record.sign_only_height);
    let certified_height = checkpoints.get_certified_height().max(record.height.saturating_sub(1));
    Some(signed_height.max(certified_height))
}

fn create_signer_status<M: BorshSerialize + Clone>(
    Signing { voter, heartbeats, .. }: &Signing,
    context: &Context<M>,
    not_ready_reason: Option<&NotReadyReason>,
) -> SignerStatus {
    let Context { lease_time, checkpoints, peers, .. } = context;
    let (status, public_key) = (voter.get_status(), voter.get_public_key());
    let committee = checkpoints.get_committee();
    let is_reachable = |member: &Member| {
        let mut links = peers.get_signer_links(&member.public_key).iter();
        member.public_key == public_key
            || links.any(|link| peers.get(*link).is_some_and(|peer| !peer.is_standby))
    };
    let members = &committee.get_record().members;
    let reachable_seats = members.iter().filter(|it| is_reachable(it)).map(|it| it.seats).sum();
    let seats =
        committee.find_member(&public_key).map_or(0, |index| members[usize::from(index)].seats);
    // A standby describes its key, whose active node does not send it heartbeats.
    let is_voting = |member: &Member| match member.public_key == public_key {
        true => not_ready_reason.is_none() || voter.is_standby(),
        false => heartbeats.is_voting(peers, *lease_time, &member.public_key),
    };
    let stop_safety = assess_stop_safety(context, heartbeats, &public_key);
    let tolerated_failure_count = committee.count_tolerated_failures(is_voting);
    SignerStatus {
        public_key,
        state: match status.state {
            VoterState::Starting => SignerState::Starting,
            VoterState::Recovering => SignerState::Recovering,
            VoterState::SignOnly => SignerState::SignOnly,
            VoterState::Active => SignerState::Active,
            VoterState::Standby => SignerState::Standby,
            VoterState::Failed => SignerState::Failed,
        },
        reason: describe_signer(status.reason, not_ready_reason),
        is_ready: not_ready_reason.is_none(),
        seats,
        reachable_seats,
        can_stop: stop_safety == StopSafety::Safe,
        stop_safety,
        stake_end_time_ms: None,
        tolerated_failure_count: tolerated_failure_count.filter(|_| seats > 0),
        round: status.round,
        last_signed_height: status.last_signed_height,
    }
}

/// Joins the voter's explanation of its state and the reason for not being ready.
fn describe_signer(
    voter_reason: Option<String>,
    not_ready_reason: Option<&NotReadyReason>,
) -> Option<String> {
    match (voter_reason, not_ready_reason) {
        (reason, None | Some(NotReadyReason::Voter(_))) => reason,
        (Some(reason), Some(not_ready_reason)) => Some(format!("{reason}; {not_ready_reason}")),
        (None, Some(not_ready_reason)) => Some(not_ready_reason.to_string()),
    }
}
