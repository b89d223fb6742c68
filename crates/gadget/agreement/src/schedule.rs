//! The proposer of each round. Rule A3.

use pawl_certificate::{Committee, MemberIndex, Signature, hash_value};
use pawl_finality::certificate_chain::CertificateChain;
use pawl_store::StoreResult;

/// The proposer of round 1 is sought among this many checkpoints. With a third of the seats faulty,
/// none of them is from round 0 at one height in 6,561.
const RECENT_CHECKPOINT_COUNT: usize = 8;

/// A shuffle of one term's seats. Round 1 goes to a proposer that has just succeeded, so that a height
/// seldom meets two faulty ones.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ProposerSchedule {
    holders: Vec<MemberIndex>,
    /// Coprime to the seat count, so that consecutive rounds visit every seat; and far from 1, so
    /// that consecutive heights do not meet the same run of failed proposers.
    round_stride: u64,
    first_height: u64,
    /// The proposer of round 1 at the current and the next height, where it is not the shuffle's.
    second_proposers: [Option<(u64, MemberIndex)>; 2],
}

impl ProposerSchedule {
    pub fn new(committee: &Committee) -> Self {
        let record = committee.get_record();
        let mut seats: Vec<u32> = (0..committee.get_total_seats()).collect();
        seats.sort_by_cached_key(|seat| {
            hash_value("pawl/proposer", &(record.seed, record.term, seat))
        });
        let seat_count = seats.len() as u64;
        let is_coprime = |stride: &u64| {
            (2..=*stride)
                .all(|factor| !stride.is_multiple_of(factor) || !seat_count.is_multiple_of(factor))
        };
        Self {
            holders: seats.iter().map(|&seat| record.seat_holders[seat as usize]).collect(),
            round_stride: (seat_count / 3 + 1..)
                .find(is_coprime)
                .expect("seat_count + 1 is coprime"),
            first_height: record.first_height,
            second_proposers: [None; 2],
        }
    }

    /// Finds the proposers of round 1 at `height` and at the next, from the certificates below `height`.
    pub fn enter_height(
        &mut self,
        height: u64,
        certificates: &CertificateChain,
    ) -> StoreResult<()> {
        self.second_proposers = [
            self.find_second_proposer(height, certificates)?,
            self.find_second_proposer(height + 1, certificates)?,
        ];
        Ok(())
    }

    /// Ignores the parent, because timeouts for `height` are sent before that is certified.
    fn find_second_proposer(
        &self,
        height: u64,
        certificates: &CertificateChain,
    ) -> StoreResult<Option<(u64, MemberIndex)>> {
        let recent_heights = (self.first_height..height.saturating_sub(1)).rev();
        for recent_height in recent_heights.take(RECENT_CHECKPOINT_COUNT) {
            let member = self.get_proposer(recent_height, 0);
            // The seed needs the VRF proofs of independently drawn proposers.
            if member != self.get_proposer(height, 0)
                && let Some(certificate) = certificates.get_certificate(recent_height)?
                && certificate.checkpoint.round == 0
                && certificate.checkpoint.vrf_proof == Signature::ZERO
            {
                return Ok(Some((height, member)));
            }
        }
        Ok(None)
    }

    /// For round 1, `height` must be the last argument of [`Self::enter_height`], or the next height.
    pub fn get_proposer(&self, height: u64, round: u32) -> MemberIndex {
        let mut second_proposers = self.second_proposers.iter().flatten();
        if let Some((_, member)) = second_proposers.find(|it| round == 1 && it.0 == height) {
            return *member;
        }
        let seat_count = self.holders.len() as u64;
        let index = (height % seat_count + u64::from(round) * self.round_stride) % seat_count;
        self.holders[index as usize]
    }
}
