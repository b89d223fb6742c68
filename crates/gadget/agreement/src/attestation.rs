//! After a start, adopts the pivot times that more than a third of the seats attest. Rules T4 to T6.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::{BlockId, Hash, MemberIndex, Seats};
use pawl_finality::pivot_time::AttestedChain;
use pawl_store::StoreResult;
use tracing::debug;

use crate::{VoterMessage, outbox::Outbox, view::View};

/// An answer has at most 2 KiB of times, and those of 1,024 members 2 MiB.
const MAX_SAMPLE_COUNT: u64 = 512;
/// The least time between two queries.
const QUERY_INTERVAL: Duration = Duration::from_secs(1);
/// The time for which a query waits for a quorum of answers doubles up to this.
const MAX_QUERY_TIMEOUT: Duration = Duration::from_secs(16);
/// Answers that arrive within this time are evaluated together.
const ADOPTION_DELAY: Duration = Duration::from_millis(50);

/// Asks for the pivot times of `tip` and of its ancestors above `base_height`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct PivotTimeQuery {
    pub tip: BlockId,
    pub base_height: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct PivotTimeAnswer {
    pub query: PivotTimeQuery,
    /// The height of the sender's own pivot tip.
    pub tip_height: u64,
    /// The times at the sampled heights, newest first, as far as those blocks are live for the sender.
    pub times_ms: Vec<u32>,
}

impl PivotTimeQuery {
    /// Yields at most `MAX_SAMPLE_COUNT` evenly spaced heights, from the tip down.
    pub fn iter_sampled_heights(&self) -> impl Iterator<Item = u64> + use<> {
        let (tip_height, block_count) =
            (self.tip.height, self.tip.height.saturating_sub(self.base_height));
        let stride = block_count.div_ceil(MAX_SAMPLE_COUNT).max(1);
        (0..block_count.div_ceil(stride)).map(move |index| tip_height - index * stride)
    }

    pub(crate) fn create_answer(self, chain: &dyn AttestedChain) -> StoreResult<PivotTimeAnswer> {
        let (mut times_ms, mut descendant) = (Vec::new(), self.tip.hash);
        for height in self.iter_sampled_heights() {
            let Some((hash, time)) = chain.get_timed_ancestor(&descendant, height)? else { break };
            times_ms.push(time.as_millis().try_into().unwrap_or(u32::MAX));
            descendant = hash;
        }
        Ok(PivotTimeAnswer { query: self, tip_height: chain.get_height_range().1, times_ms })
    }
}

#[derive(Debug)]
struct PendingQuery {
    query: PivotTimeQuery,
    sent_at: Duration,
    timeout: Duration,
    answers: BTreeMap<MemberIndex, PivotTimeAnswer>,
    /// Set while an answer has not been evaluated.
    adoption_time: Option<Duration>,
}

#[derive(Debug, Default)]
pub(crate) struct AttestationCollector {
    /// The committee to which the member indexes refer.
    committee_hash: Option<Hash>,
    pending: Option<PendingQuery>,
    /// The `tip_height` of each member's first answer. Later blocks were mined after the start.
    first_tip_heights: BTreeMap<MemberIndex, u64>,
    /// Once set, only this signer's clock adds pivot time.
    is_complete: bool,
}

impl AttestationCollector {
    pub fn receive_answer(
        &mut self,
        view: &View,
        member: MemberIndex,
        mut answer: PivotTimeAnswer,
    ) {
        if let Some(pending) = self.pending.as_mut().filter(|it| it.query == answer.query) {
            self.first_tip_heights.entry(member).or_insert(answer.tip_height);
            answer.times_ms.truncate(MAX_SAMPLE_COUNT as usize);
            answer.times_ms.shrink_to_fit();
            pending.answers.entry(member).or_insert_with(|| {
                pending.adoption_time.get_or_insert(view.now + ADOPTION_DELAY);
                answer
            });
        }
    }

    /// Adopts times and sends queries. Called before the messages of a call are routed, so that the
    /// chain's clock was read after each evaluated answer arrived and no time counts twice.
    pub fn advance(
        &mut self,
        view: &View,
        chain: &mut dyn AttestedChain,
        new_links: &[MemberIndex],
        outbox: &mut Outbox,
    ) -> StoreResult<()> {
        let (committee_hash, mut timeout) = (view.committee.get_hash(), QUERY_INTERVAL);
        if self.committee_hash.replace(committee_hash) != Some(committee_hash) {
            (self.pending, self.first_tip_heights) = Default::default();
        }
        if let Some(pending) = &mut self.pending {
            let has_ended = view.now >= pending.compute_end_time(view);
            if pending.adoption_time.take_if(|time| has_ended || *time <= view.now).is_some() {
                pending.adopt_times(view, chain)?;
            }
            if !has_ended {
                outbox.send_to_others(view, new_links, VoterMessage::PivotTimeQuery(pending.query));
                return Ok(());
            }
            // Rule T6.
            let PivotTimeQuery { tip, base_height } = pending.query;
            self.is_complete = pending.has_quorum(view, |member, answer| {
                answer.tip_height.min(self.first_tip_heights[&member]) <= tip.height
                    && (tip.height == base_height || !answer.times_ms.is_empty())
            });
            timeout = MAX_QUERY_TIMEOUT.min(2 * pending.timeout);
            self.pending = None;
        }
        let reachable_seats = view.members.count_reachable_seats(view.committee);
        if self.is_complete || reachable_seats < compute_threshold(view) {
            return Ok(());
        }
        let (checkpoint_height, tip_height) = chain.get_height_range();
        let base_height = chain.get_newest_eligible()?.map_or(checkpoint_height, |it| it.height);
        let tip = match tip_height > base_height {
            true => chain.get_timed_block(tip_height)?.0,
            false => BlockId { height: tip_height, hash: Hash::ZERO },
        };
        let (query, sent_at) = (PivotTimeQuery { tip, base_height }, view.now);
        outbox.broadcast_message(view, VoterMessage::PivotTimeQuery(query));
        let (answers, adoption_time) = Default::default();
        self.pending = Some(PendingQuery { query, sent_at, timeout, answers, adoption_time });
        Ok(())
    }

    pub fn get_deadline(&self, view: &View) -> Option<Duration> {
        let pending = self.pending.as_ref()?;
        Some(pending.compute_end_time(view).min(pending.adoption_time.unwrap_or(Duration::MAX)))
    }
}

impl PendingQuery {
    /// Returns whether this signer and the members whose answers satisfy `is_match` are a quorum.
    fn has_quorum(
        &self,
        view: &View,
        is_match: impl Fn(MemberIndex, &PivotTimeAnswer) -> bool,
    ) -> bool {
        let answers = self.answers.iter().filter(|(member, answer)| is_match(**member, answer));
        let members = answers.map(|(&member, _)| member).chain(view.own_index);
        members.map(|member| view.get_seats(member)).sum::<Seats>() >= view.committee.get_quorum()
    }

    fn compute_end_time(&self, view: &View) -> Duration {
        self.sent_at
            + if self.has_quorum(view, |_, _| true) { QUERY_INTERVAL } else { self.timeout }
    }

    /// Rule T5.
    fn adopt_times(&self, view: &View, chain: &mut dyn AttestedChain) -> StoreResult<()> {
        let (mut samples, mut descendant) = (Vec::new(), self.query.tip.hash);
        for (index, height) in self.query.iter_sampled_heights().enumerate() {
            let Some((hash, _)) = chain.get_timed_ancestor(&descendant, height)? else { break };
            let attestations = self.answers.iter().filter_map(|(&member, answer)| {
                // A block has been on the pivot chain for at least as long as its descendant.
                let time_ms = answer.times_ms.get(index).or(answer.times_ms.last())?;
                Some((*time_ms, view.get_seats(member)))
            });
            let time_ms = select_attested_time(attestations.collect(), compute_threshold(view));
            samples.push((BlockId { height, hash }, Duration::from_millis(time_ms.into())));
            descendant = hash;
        }
        let (answer_count, oldest_sample) = (self.answers.len(), samples.last());
        debug!(answer_count, ?oldest_sample, "adopting attested pivot times");
        chain.adopt_pivot_times(&samples)
    }
}

/// Returns the least weight that is more than a third of the seats.
fn compute_threshold(view: &View) -> Seats {
    view.committee.get_total_seats() / 3 + 1
}

/// Returns the greatest time such that `threshold` seats attest it or a greater one, or 0.
fn select_attested_time(mut attestations: Vec<(u32, Seats)>, threshold: Seats) -> u32 {
    attestations.sort_unstable_by_key(|&(time_ms, _)| Reverse(time_ms));
    let mut total_seats = 0;
    let reaches_threshold = |&(_, seats): &(u32, Seats)| {
        total_seats += seats;
        total_seats >= threshold
    };
    attestations.into_iter().find(reaches_threshold).map_or(0, |(time_ms, _)| time_ms)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn seats_below_the_threshold_neither_raise_nor_lower_the_time() {
        assert_eq!(select_attested_time(vec![(u32::MAX, 100)], 101), 0);
        assert_eq!(select_attested_time(vec![(5, 199), (u32::MAX, 100), (7, 1)], 101), 7);
        assert_eq!(select_attested_time(vec![(0, 199), (9, 100), (7, 1)], 101), 7);
    }

    #[test]
    fn every_query_has_a_bounded_number_of_samples_above_its_base() {
        let cases = [(0, 0, 0), (9, 3, 0), (3, 9, 6), (0, 512, 512), (0, 513, 257)];
        for (base_height, height, expected_count) in cases.into_iter().chain([(0, u64::MAX, 512)]) {
            let query = PivotTimeQuery { tip: BlockId { height, hash: Hash::ZERO }, base_height };
            assert_eq!(query.iter_sampled_heights().count(), expected_count);
            assert!(query.iter_sampled_heights().all(|sampled| sampled > base_height));
        }
    }
}
