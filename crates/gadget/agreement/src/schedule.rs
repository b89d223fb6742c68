//! The proposer of each round. Rule A3.

use pawl_certificate::{Committee, MemberIndex, hash_value};

/// A shuffle of one term's seats, which depends on the committee record alone.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ProposerSchedule {
    holders: Vec<MemberIndex>,
    /// Coprime to the seat count, so that consecutive rounds visit every seat; and far from 1, so
    /// that consecutive heights do not meet the same run of failed proposers.
    round_stride: u64,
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
        }
    }

    pub fn get_proposer(&self, height: u64, round: u32) -> MemberIndex {
        let seat_count = self.holders.len() as u64;
        let index = (height % seat_count + u64::from(round) * self.round_stride) % seat_count;
        self.holders[index as usize]
    }
}
