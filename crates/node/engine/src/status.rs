//! Works out what a node can say about finality (rules R4 and R5).

use std::time::Duration;

use pawl_agreement::{Voter, VoterState};
use pawl_api::{FinalityState, SignerState, SignerStatus, Status};
use pawl_peers::lease::LeaseContext;
use pawl_store::StoreResult;

use crate::{engine::Engine, peers::Peers, signing::Signing, state::ChainState};

/// Finality is paused once a block has been eligible, and no checkpoint executed, for this long.
const PAUSE_THRESHOLD: Duration = Duration::from_secs(4);
/// A node is not syncing merely because a certificate has awaited execution for this long.
const TOLERATED_LAG: Duration = Duration::from_secs(2);
/// The same for this many certificates.
const TOLERATED_LAG_HEIGHTS: u64 = 2;

impl Engine {
    pub(crate) fn create_status(&self, now: Duration) -> StoreResult<Status> {
        let (state, context) = (&self.state, self.state.election.get_context());
        let signer = self
            .signing
            .as_ref()
            .map(|signing| create_signer_status(&signing.voter, state, &self.peers));
        let checkpoint_age = now - self.finalizer.finalized_at.unwrap_or(self.started_at);
        let lease_time = now + self.suspended_time;
        let staleness = self.peers.leases.get_age(lease_time);
        let mut is_partitioned = false;
        let (finality, reason) = if let Some(reason) = state.get_halt_reason() {
            (FinalityState::Conflict, reason)
        } else if let Some(reason) = self.find_lag_reason(now) {
            (FinalityState::Syncing, reason)
        } else {
            let progress = self.describe_progress(checkpoint_age, signer.as_ref())?;
            is_partitioned = !self.has_lease(now);
            if is_partitioned {
                self.describe_missing_lease(lease_time, progress)
            } else {
                progress
            }
        };
        let oldest_pivot_time = self.get_oldest_pivot_time()?.unwrap_or_default();
        let finality_lag =
            oldest_pivot_time.saturating_sub(state.parameters.get_confirmation_delay());
        let tip = state.dag.get_tip();
        let mut status = Status {
            finality,
            reason,
            is_partitioned,
            staleness_ms: staleness.map(|age| age.as_millis() as u64),
            finality_lag_ms: finality_lag.as_millis() as u64,
            chain_id: state.chain_id,
            checkpoint_height: context.parent.height,
            checkpoint_hash: context.parent_hash,
            finalized_hash: context.parent.pivot_hash,
            finalized_height: context.parent.pivot_height,
            certified_height: state.get_certified_height(),
            checkpoint_age_ms: checkpoint_age.as_millis() as u64,
            tip_hash: tip.hash,
            tip_height: tip.height,
            term: state.get_term(),
            term_length: state.parameters.term_length,
            confirmation_delay_ms: state.parameters.confirmation_delay_ms,
            required_block: context.parent.required_block,
            peer_count: self.peers.count_links(),
            unfinalized_block_count: state.dag.count_unfinalized_blocks(),
            pending_transaction_count: state.mempool.count_pending_transactions(),
            signer,
        };
        if !state.certificates.is_trusted() {
            let genesis = state.certificates.get_genesis_checkpoint();
            (status.checkpoint_height, status.checkpoint_hash) = (0, genesis.compute_hash());
            (status.finalized_height, status.finalized_hash) = (0, genesis.pivot_hash);
            status.certified_height = 0;
        }
        Ok(status)
    }

    /// Returns the proof that the node is behind the network, if it has one.
    fn find_lag_reason(&self, now: Duration) -> Option<String> {
        let (height, certified_height) =
            (self.state.get_checkpoint().height, self.state.get_certified_height());
        if let Some(history) = self.state.certificates.get_trusted_history() {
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
        if certified_height > height + TOLERATED_LAG_HEIGHTS
            || self.finalizer.behind_since.is_some_and(|since| now > since + TOLERATED_LAG)
        {
            return Some(format!(
                "at checkpoint {height}; fetching the blocks up to checkpoint {certified_height}"
            ));
        }
        // A vote at one height follows the certificate of the height before.
        let voted_height = self.signing.as_ref()?.voter.get_guard_record()?.height;
        (voted_height > height + 1).then(|| {
            format!(
                "at checkpoint {height}; this signer has already voted at height {voted_height}"
            )
        })
    }

    /// Returns the state of a node without a lease, given the one that it would report with a lease.
    fn describe_missing_lease(
        &self,
        lease_time: Duration,
        (finality, progress): (FinalityState, String),
    ) -> (FinalityState, String) {
        let (leases, height) = (&self.peers.leases, self.state.get_checkpoint().height);
        if !leases.has_contact(lease_time) {
            let reason = "no peer is in contact, so newer checkpoints may exist";
            return (FinalityState::Syncing, reason.into());
        }
        if let Some(pending_height) = leases.get_pending_height() {
            let reason =
                format!("at checkpoint {height}; a peer is at checkpoint {pending_height}");
            return (FinalityState::Syncing, reason);
        }
        let reason = format!(
            "this node may be in a minority partition: no third of the seats confirms that checkpoint {height} is the newest"
        );
        match finality {
            FinalityState::Paused => (finality, format!("{progress}; {reason}")),
            _ => (FinalityState::Syncing, reason),
        }
    }

    /// Returns the pivot time of the first pivot block above the checkpoint.
    fn get_oldest_pivot_time(&self) -> StoreResult<Option<Duration>> {
        let dag = &self.state.dag;
        let hash = dag.get_pivot_hash(dag.get_checkpoint().height + 1)?;
        hash.map_or(Ok(None), |hash| dag.get_pivot_time(&hash))
    }

    fn describe_progress(
        &self,
        checkpoint_age: Duration,
        signer: Option<&SignerStatus>,
    ) -> StoreResult<(FinalityState, String)> {
        let delay = self.state.parameters.get_confirmation_delay();
        let oldest_pivot_time = self.get_oldest_pivot_time()?;
        let eligible_time = oldest_pivot_time.and_then(|time| time.checked_sub(delay));
        if let Some(stall) = eligible_time.map(|time| time.min(checkpoint_age))
            && stall > PAUSE_THRESHOLD
        {
            let committee = &self.state.election.get_context().committee;
            let (quorum, total) = (committee.get_quorum(), committee.get_total_seats());
            let mut reason = format!(
                "no quorum of {quorum} of {total} seats has certified a block that has been eligible for {} s; mining continues",
                stall.as_secs()
            );
            if let Some(signer) = signer.filter(|signer| signer.seats > 0) {
                reason += &format!("; this signer reaches {} seats", signer.reachable_seats);
                reason.extend(signer.reason.iter().map(|detail| format!("; {detail}")));
            }
            return Ok((FinalityState::Paused, reason));
        }
        if self.finalizer.finalized_at.is_some()
            && (checkpoint_age <= PAUSE_THRESHOLD || eligible_time.is_some())
        {
            return Ok((FinalityState::Advancing, "certificates are arriving".into()));
        }
        let reason = match oldest_pivot_time {
            Some(time) if time < delay => {
                format!(
                    "the oldest unfinalized block is eligible in {} s",
                    (delay - time).as_secs() + 1
                )
            }
            Some(_) => "a block has just become eligible".into(),
            None => "no block has been mined above the checkpoint".into(),
        };
        Ok((FinalityState::Waiting, reason))
    }
}

pub(crate) fn create_lease_context<'a>(
    lease_time: Duration,
    state: &'a ChainState,
    signing: Option<&Signing>,
) -> LeaseContext<'a> {
    // In any other state the guard may lack signatures of its key.
    let voter = signing.map(|signing| &signing.voter).filter(|voter| {
        matches!(voter.get_status().state, VoterState::Active | VoterState::SignOnly)
            && !state.is_halted()
    });
    let attestation = voter.and_then(|voter| voter.get_guard_record()).map(|record| {
        let signed_height = record.get_last_signed_height().max(record.sign_only_height);
        let certified_height = state.get_certified_height().max(record.height.saturating_sub(1));
        (record.public_key, signed_height.max(certified_height))
    });
    LeaseContext {
        now: lease_time,
        executed_height: state.get_checkpoint().height,
        committee: &state.election.get_context().committee,
        attestation,
    }
}

fn create_signer_status(voter: &Voter, state: &ChainState, peers: &Peers) -> SignerStatus {
    let (status, public_key) = (voter.get_status(), voter.get_public_key());
    let (mut seats, mut reachable_seats) = (0, 0);
    for member in &state.election.get_context().committee.get_record().members {
        if member.public_key == public_key {
            seats = member.seats;
        }
        if member.public_key == public_key || !peers.get_signer_links(&member.public_key).is_empty()
        {
            reachable_seats += member.seats;
        }
    }
    SignerStatus {
        public_key,
        state: match status.state {
            VoterState::Starting => SignerState::Starting,
            VoterState::Recovering => SignerState::Recovering,
            VoterState::SignOnly => SignerState::SignOnly,
            VoterState::Active => SignerState::Active,
            VoterState::Failed => SignerState::Failed,
        },
        reason: status.reason,
        seats,
        reachable_seats,
        round: status.round,
        last_signed_height: status.last_signed_height,
    }
}
