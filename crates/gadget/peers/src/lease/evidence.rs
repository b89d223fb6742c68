//! Combines attestations and relayed leases into this node's lease.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use pawl_certificate::{Committee, PublicKey, Seats};

/// At `issued_at`, no certificate above `height` existed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Lease {
    pub issued_at: Duration,
    pub height: u64,
}

/// A peer's statement that counts once this node has executed `height`.
#[derive(Clone, Copy, Debug)]
pub(super) struct Statement {
    pub issued_at: Duration,
    pub height: u64,
    /// The member of an attestation; `None` for a relayed lease.
    pub member: Option<PublicKey>,
}

#[derive(Default)]
pub(super) struct Evidence {
    lease: Option<Lease>,
    /// The time of each member's newest attestation, if it is newer than `lease`.
    attestations: BTreeMap<PublicKey, Duration>,
    has_new_attestation: bool,
}

pub(crate) fn get_seats(committee: &Committee, key: &PublicKey) -> Seats {
    let member = committee.find_member(key).and_then(|index| committee.get_member(index).ok());
    member.map_or(0, |member| member.seats)
}

impl Evidence {
    pub fn get_lease(&self) -> Option<Lease> {
        self.lease
    }

    /// Adds a statement whose height this node has executed.
    pub fn add_statement(&mut self, Statement { issued_at, height, member }: Statement) {
        if self.lease.is_some_and(|lease| lease.issued_at >= issued_at) {
            return;
        }
        if let Some(member) = member {
            let attested_at = self.attestations.entry(member).or_default();
            *attested_at = issued_at.max(*attested_at);
            self.has_new_attestation = true;
        } else {
            self.lease = Some(Lease { issued_at, height });
            self.remove_attestations(issued_at);
        }
    }

    /// Removes the attestations up to `end`, inclusive.
    pub fn remove_attestations(&mut self, end: Duration) {
        self.attestations.retain(|_, attested_at| *attested_at > end);
    }

    /// Issues a lease if the attesting members intersect every quorum of `committee`, which must be
    /// the committee of the height after `executed_height`.
    pub fn issue_lease(&mut self, committee: &Committee, executed_height: u64) {
        if !std::mem::take(&mut self.has_new_attestation) {
            return;
        }
        let mut attestations = Vec::from_iter(&self.attestations);
        attestations.sort_unstable_by_key(|(_, attested_at)| Reverse(**attested_at));
        let mut remaining_seats = committee.get_total_seats();
        let oldest_required = attestations.into_iter().find(|(member, _)| {
            remaining_seats -= get_seats(committee, member);
            remaining_seats < committee.get_quorum()
        });
        if let Some((_, &issued_at)) = oldest_required {
            self.add_statement(Statement { issued_at, height: executed_height, member: None });
        }
    }
}
