//! A proposer that finalizes as few blocks as it can, and holds each of its messages.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use pawl_agreement::{Phase, VoterMessage};
use pawl_certificate::{BlockId, Checkpoint};
use pawl_engine::{ConnectionId, Input, Message};
use pawl_finality::pivot_time::PivotChain;

use super::{Behavior, MaliciousSigner, SignerResult};

const SLOW_BEHAVIORS: &[Behavior] = &[Behavior::SlowProposer, Behavior::ThresholdProposer];
/// The part of the available time that is used. The rest covers differences between signers.
const DELAY_FRACTION: f64 = 0.8;
/// The heights before the current one for which state is kept.
const RETAINED_HEIGHT_COUNT: u64 = 4;

/// What a proposer sends to all members, in order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Broadcast {
    Proposal,
    PrepareQuorum,
    CommitQuorum,
    Certificate,
}

#[derive(Default)]
pub(super) struct SlowProposerState {
    /// The pivot height of the newest proposal, by checkpoint height.
    proposed_heights: BTreeMap<u64, u64>,
    release_times: BTreeMap<(u64, Broadcast), Duration>,
    /// The engine's timeout at its previous broadcast. It measures each delay one step before others.
    previous_timeout: Duration,
    height_started_at: Duration,
    held_messages: BTreeMap<Duration, Vec<(ConnectionId, Message)>>,
}

impl SlowProposerState {
    pub fn get_deadline(&self) -> Duration {
        self.held_messages.keys().next().copied().unwrap_or(Duration::MAX)
    }

    pub fn enter_height(&mut self, height: u64, now: Duration) {
        self.height_started_at = now;
        self.proposed_heights.retain(|&kept, _| kept.abs_diff(height) < RETAINED_HEIGHT_COUNT);
        self.release_times.retain(|&(kept, _), _| kept.abs_diff(height) < RETAINED_HEIGHT_COUNT);
    }

    fn record_proposal(&mut self, checkpoint: &Checkpoint) {
        self.proposed_heights.insert(checkpoint.height, checkpoint.pivot_height);
    }
}

impl MaliciousSigner {
    /// Lowers each report to the lowest block that signers accept, so that the unmodified
    /// engine proposes that block.
    pub(super) fn lower_reports(&mut self, input: &mut Input) -> SignerResult {
        let Input::Received { messages, .. } = input else { return Ok(()) };
        if self.select_behavior(SLOW_BEHAVIORS, (self.height, 0)).is_none() {
            return Ok(());
        }
        for message in messages {
            let Message::Voter(message) = message else { continue };
            match **message {
                VoterMessage::Proposal(ref proposal) => {
                    self.slow_proposer.record_proposal(&proposal.checkpoint);
                }
                VoterMessage::Report { height, eligible, is_skipped } => {
                    let previous = self.slow_proposer.proposed_heights.get(&height.wrapping_sub(1));
                    if let Some(previous) = previous
                        && let pivot_height =
                            self.find_lowest_pivot(height, previous.saturating_add(1))?
                        && let Some(hash) =
                            self.engine.get_dag().get_ancestor(&eligible.hash, pivot_height)?
                    {
                        let eligible = BlockId { height: pivot_height, hash };
                        *message = Arc::new(VoterMessage::Report { height, eligible, is_skipped });
                    }
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Returns the lowest pivot height from `pivot_height` on that rule A19 permits at `height`.
    fn find_lowest_pivot(&self, height: u64, mut pivot_height: u64) -> SignerResult<u64> {
        let Some(timing) = self.engine.get_voter_timing() else { return Ok(pivot_height) };
        let threshold = timing.slow_round_threshold.unwrap_or(Duration::MAX);
        let follows_slow_round = match height > self.height {
            true => self.now - self.slow_proposer.height_started_at > threshold,
            false => timing.is_last_round_slow,
        };
        let dag = self.engine.get_dag();
        let (checkpoint_height, tip_height) = dag.get_height_range();
        while follows_slow_round
            && (checkpoint_height..tip_height).contains(&pivot_height)
            && dag.get_timed_block(pivot_height + 1)?.1 + 2 * timing.timeout
                > dag.get_confirmation_delay() + threshold / 2
        {
            pivot_height += 1;
        }
        Ok(pivot_height)
    }

    /// Returns `message`, unless it is held for later or is a timeout, which could skip a colluder.
    pub(super) fn hold_message(
        &mut self,
        connection: ConnectionId,
        message: Message,
    ) -> Option<Message> {
        let behavior = self.select_behavior(SLOW_BEHAVIORS, (self.height, 0));
        let Some(behavior) = behavior else { return Some(message) };
        let (checkpoint, broadcast) = match &message {
            Message::Certificate(certificate) => (&certificate.checkpoint, Broadcast::Certificate),
            Message::Voter(voter_message) => match &**voter_message {
                VoterMessage::Proposal(proposal) => (&proposal.checkpoint, Broadcast::Proposal),
                VoterMessage::Quorum(evidence) => match evidence.quorum.statement.phase {
                    Phase::Commit => (&evidence.checkpoint, Broadcast::CommitQuorum),
                    _ => (&evidence.checkpoint, Broadcast::PrepareQuorum),
                },
                VoterMessage::Vote { vote, .. } if vote.statement.phase == Phase::Timeout => {
                    return None;
                }
                _ => return Some(message),
            },
            _ => return Some(message),
        };
        if broadcast == Broadcast::Proposal {
            self.slow_proposer.record_proposal(checkpoint);
            self.report_behavior(behavior, (checkpoint.height, checkpoint.round));
        }
        let key = (checkpoint.height, broadcast);
        if !self.slow_proposer.release_times.contains_key(&key) {
            let release_time = self.now + self.compute_delay(behavior, broadcast);
            self.slow_proposer.release_times.insert(key, release_time);
        }
        let release_time = self.slow_proposer.release_times[&key];
        if release_time <= self.now {
            return Some(message);
        }
        let held_messages = self.slow_proposer.held_messages.entry(release_time).or_default();
        held_messages.push((connection, message));
        None
    }

    fn compute_delay(&mut self, behavior: Behavior, broadcast: Broadcast) -> Duration {
        let Some(timing) = self.engine.get_voter_timing() else { return Duration::ZERO };
        let previous_timeout =
            std::mem::replace(&mut self.slow_proposer.previous_timeout, timing.timeout);
        let timeout = match broadcast {
            Broadcast::Proposal => timing.timeout,
            _ => timing.timeout.min(previous_timeout),
        };
        // An undelayed round takes about four round trips.
        let median = timing.median_round_duration.unwrap_or(timeout);
        let mut available_time = timeout.saturating_sub(median / 4);
        if behavior == Behavior::ThresholdProposer {
            let margin = timing.slow_round_threshold.unwrap_or_default().saturating_sub(median);
            // A delayed certificate could count toward a colluder's round.
            available_time =
                available_time.min(margin / 3) * u32::from(broadcast != Broadcast::Certificate);
        }
        available_time.mul_f64(DELAY_FRACTION)
    }

    pub(super) fn release_messages(&mut self) {
        while self.slow_proposer.get_deadline() <= self.now
            && let Some((_, messages)) = self.slow_proposer.held_messages.pop_first()
        {
            for (connection, message) in messages {
                self.send_messages(connection, &[message]);
            }
        }
    }
}
