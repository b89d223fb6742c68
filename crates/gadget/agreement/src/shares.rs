//! Signatures on one message, verified only in sum. Rule A9.

use pawl_certificate::{
    Committee, Hash, MemberIndex, Seats, Signature, SignatureScheme, SignerSet,
};

/// Shares are added up in groups of this size while they arrive. Decompressing 201 of them takes
/// 6 ms, which would otherwise follow the last one.
const GROUP_SIZE: usize = 16;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Shares {
    verified_signers: SignerSet,
    /// Together these are the signature of `verified_signers`.
    verified_sums: Vec<Signature>,
    /// In ascending order of member.
    unverified: Vec<(MemberIndex, Signature)>,
    /// These have the same sum as `unverified`. Sorted, so that equal states compare equal.
    unverified_sums: Vec<Signature>,
    seats: Seats,
}

/// What shares are verified against.
pub(crate) struct Verifier<'a> {
    pub scheme: &'a dyn SignatureScheme,
    pub committee: &'a Committee,
    pub message: Hash,
}

impl Shares {
    /// Starts from an aggregate that is known to be valid.
    pub fn from_verified(committee: &Committee, signers: SignerSet, signature: Signature) -> Self {
        Self {
            seats: committee.count_seats(&signers).unwrap_or(0),
            verified_signers: signers,
            verified_sums: vec![signature],
            ..Self::default()
        }
    }

    /// Adds the share of `member`, unless it has one.
    pub fn add_share(&mut self, committee: &Committee, member: MemberIndex, signature: Signature) {
        if !self.verified_signers.contains(member)
            && let Err(index) = self.unverified.binary_search_by_key(&member, |share| share.0)
        {
            if self.unverified.is_empty() {
                // Each malicious member can have a statement of its own in every round and phase.
                self.unverified.reserve_exact(1);
                self.unverified_sums.reserve_exact(1);
            }
            self.unverified.insert(index, (member, signature));
            self.unverified_sums.push(signature);
            self.unverified_sums.sort_unstable();
            self.seats += get_seats(committee, member);
        }
    }

    /// Does part of the work of [`Self::compute_sum`] in advance, if a group of shares is complete.
    pub fn sum_group(&mut self, scheme: &dyn SignatureScheme) {
        if self.unverified_sums.len() > GROUP_SIZE {
            // If one share is not a curve point, neither is the replacement.
            let sum = scheme.aggregate_signatures(&self.unverified_sums);
            self.unverified_sums = vec![sum.unwrap_or(Signature::ZERO)];
        }
    }

    pub fn get_seats(&self) -> Seats {
        self.seats
    }

    /// Returns whether the shares have the weight of a quorum, and their sum has not been tried.
    pub fn is_unverified_quorum(&self, committee: &Committee) -> bool {
        self.seats >= committee.get_quorum() && !self.unverified.is_empty()
    }

    /// Takes the result of [`Self::remove_invalid`] on an earlier copy, and keeps the shares that
    /// have arrived since.
    pub fn merge_verified(
        &mut self,
        committee: &Committee,
        valid: &Self,
        invalid_members: &[MemberIndex],
    ) {
        for (member, signature) in std::mem::replace(self, valid.clone()).unverified {
            if !invalid_members.contains(&member) {
                self.add_share(committee, member, signature);
            }
        }
    }

    /// Returns the sum of all shares, or `None` if there is none or one is not a curve point.
    pub fn compute_sum(&self, scheme: &dyn SignatureScheme) -> Option<(SignerSet, Signature)> {
        let parts = self.verified_sums.iter().chain(&self.unverified_sums);
        let signature = scheme.aggregate_signatures(&parts.copied().collect::<Vec<_>>())?;
        let mut signers = self.verified_signers.clone();
        signers.extend(self.unverified.iter().map(|(member, _)| *member));
        Some((signers, signature))
    }

    /// Verifies the unverified shares, removes the invalid ones and returns their senders.
    pub fn remove_invalid(&mut self, verifier: &Verifier) -> Vec<MemberIndex> {
        let mut unverified = std::mem::take(&mut self.unverified);
        self.unverified_sums.clear();
        if unverified.is_empty() {
            return Vec::new();
        }
        let records = &verifier.committee.get_record().members;
        let (members, shares): (Vec<_>, Vec<_>) = unverified
            .iter()
            .map(|&(member, share)| (member, (&records[usize::from(member)].public_key, share)))
            .unzip();
        let indexes = verifier.scheme.find_invalid_shares(&shares, &verifier.message);
        let invalid_members = Vec::from_iter(indexes.into_iter().map(|index| members[index]));
        for member in &invalid_members {
            self.seats -= get_seats(verifier.committee, *member);
        }
        unverified.retain(|(member, _)| !invalid_members.contains(member));
        self.verified_signers.extend(unverified.iter().map(|(member, _)| *member));
        // Each later sum then decompresses one point for all of these.
        let signatures = Vec::from_iter(unverified.into_iter().map(|(_, share)| share));
        let sum = verifier.scheme.aggregate_signatures(&signatures);
        self.verified_sums.extend(sum.map_or(signatures, |sum| vec![sum]));
        invalid_members
    }
}

fn get_seats(committee: &Committee, member: MemberIndex) -> Seats {
    committee.get_member(member).map_or(0, |member| member.seats)
}
