//! Works out what a node can say about finality (rules R4 and R5).

use std::time::Duration;

use pawl_agreement::{Voter, VoterState};
use pawl_api::{FinalityState, SignerState, SignerStatus, Status};
use pawl_store::StoreResult;

use crate::{
    engine::Engine,
    peers::{Peers, STALL_THRESHOLD},
    state::ChainState,
    sync::TOLERATED_LAG_HEIGHTS,
};

/// Finality is paused once a block has been eligible, and no checkpoint executed, for this long.
const PAUSE_THRESHOLD: Duration = Duration::from_secs(4);
/// A node is not syncing merely because a certificate has awaited execution for this long.
const TOLERATED_LAG: Duration = Duration::from_secs(2);

impl Engine {
    pub(crate) fn create_status(&self, now: Duration) -> StoreResult<Status> {
        let (state, context) = (&self.state, self.state.election.get_context());
        let signer = self
            .signing
            .as_ref()
            .map(|signing| create_signer_status(&signing.voter, state, &self.peers));
        let checkpoint_age = now - self.finalizer.finalized_at.unwrap_or(self.started_at);
        let (finality, mut reason) = if let Some(reason) = state.get_halt_reason() {
            (FinalityState::Conflict, reason)
        } else if let Some(reason) = self.find_sync_reason(now, signer.as_ref()) {
            (FinalityState::Syncing, reason)
        } else {
            self.describe_progress(checkpoint_age, signer.as_ref())?
        };
        let partition_reason = self.find_partition_reason(now, checkpoint_age, signer.as_ref());
        reason.extend(partition_reason.iter().map(|detail| format!("; {detail}")));
        let tip = state.dag.get_tip();
        let mut status = Status {
            finality,
            reason,
            is_partitioned: partition_reason.is_some(),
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
            pending_transaction_count: state.ledger.count_pending_transactions(),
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

    /// Returns why the node may be behind the network, if it may be.
    fn find_sync_reason(&self, now: Duration, signer: Option<&SignerStatus>) -> Option<String> {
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
        let quorum = self.state.election.get_context().committee.get_quorum();
        if signer.is_none_or(|signer| signer.seats < quorum) {
            if !self.peers.iter().any(|(_, peer)| peer.is_in_contact(now)) {
                return Some("no peer is in contact, so newer checkpoints may exist".into());
            }
            // The first peer to answer may have restarted with an old disk too.
            if self.links.has_pending_dial(now, self.started_at) {
                return Some("a bootstrap address has not answered yet".into());
            }
        }
        let claimed_height = self.sync.find_claimed_height(now, &self.peers, &self.state)?;
        Some(format!("at checkpoint {height}; a peer is at checkpoint {claimed_height}"))
    }

    /// Returns why a quorum may be certifying checkpoints that do not reach this node (rule R5).
    fn find_partition_reason(
        &self,
        now: Duration,
        checkpoint_age: Duration,
        signer: Option<&SignerStatus>,
    ) -> Option<String> {
        if checkpoint_age <= STALL_THRESHOLD {
            return None;
        }
        let committee = &self.state.election.get_context().committee;
        let (quorum, total) = (committee.get_quorum(), committee.get_total_seats());
        let members = &committee.get_record().members;
        let connectivity =
            self.links.measure_connectivity(now, now - checkpoint_age, &self.peers, members);
        let responsive_seats =
            connectivity.responsive_seats + signer.map_or(0, |signer| signer.seats);
        // Every quorum then includes a member that would have sent its certificate to this node.
        if responsive_seats > total - quorum {
            return None;
        }
        let (silent_count, responsive_count) =
            (connectivity.silent_peer_count, connectivity.responsive_peer_count);
        (connectivity.silent_seats >= quorum || silent_count > responsive_count).then(|| {
            format!(
                "this node may be in a minority partition: {silent_count} peers time out and \
                 {responsive_count} answer, and it reaches {responsive_seats} of {total} seats"
            )
        })
    }

    fn describe_progress(
        &self,
        checkpoint_age: Duration,
        signer: Option<&SignerStatus>,
    ) -> StoreResult<(FinalityState, String)> {
        let (dag, delay) = (&self.state.dag, self.state.parameters.get_confirmation_delay());
        let oldest_pivot_time = match dag.get_pivot_hash(dag.get_checkpoint().height + 1)? {
            Some(hash) => dag.get_pivot_time(&hash)?,
            None => None,
        };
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

fn create_signer_status(voter: &Voter, state: &ChainState, peers: &Peers) -> SignerStatus {
    let (status, public_key) = (voter.get_status(), voter.get_signer().get_public_key());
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
