//! Signatures on one message, verified only in sum. Rule A9.

use std::collections::BTreeMap;

use pawl_certificate::{
    Committee, Hash, MemberIndex, Seats, Signature, SignatureScheme, SignerSet,
};

type Share = (MemberIndex, Signature);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Shares {
    verified_signers: SignerSet,
    /// Together these are the signature of `verified_signers`.
    verified_sums: Vec<Signature>,
    unverified: BTreeMap<MemberIndex, Signature>,
    seats: Seats,
}

/// What shares are verified against.
pub(super) struct Verifier<'a> {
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
            unverified: BTreeMap::new(),
        }
    }

    /// Adds the share of `member`, unless it has one.
    pub fn add_share(&mut self, committee: &Committee, member: MemberIndex, signature: Signature) {
        if !self.verified_signers.contains(member) && !self.unverified.contains_key(&member) {
            self.unverified.insert(member, signature);
            self.seats += get_seats(committee, member);
        }
    }

    pub fn get_seats(&self) -> Seats {
        self.seats
    }

    /// Returns the sum of all shares, or `None` if there is none or one is not a curve point.
    pub fn compute_sum(&self, scheme: &dyn SignatureScheme) -> Option<(SignerSet, Signature)> {
        let parts = self.verified_sums.iter().chain(self.unverified.values());
        let signature = scheme.aggregate_signatures(&parts.copied().collect::<Vec<_>>())?;
        let mut signers = self.verified_signers.clone();
        signers.extend(self.unverified.keys().copied());
        Some((signers, signature))
    }

    /// Verifies the unverified shares by bisection, removes the invalid ones and returns their
    /// senders. `is_sum_invalid` saves a pairing if the caller has already tried the sum.
    pub fn remove_invalid(
        &mut self,
        verifier: &Verifier,
        is_sum_invalid: bool,
    ) -> Vec<MemberIndex> {
        let shares: Vec<Share> = std::mem::take(&mut self.unverified).into_iter().collect();
        let mut culprits = Vec::new();
        if !shares.is_empty() {
            self.bisect_shares(verifier, &shares, is_sum_invalid, &mut culprits);
        }
        for &member in &culprits {
            self.seats -= get_seats(verifier.committee, member);
        }
        culprits
    }

    /// Returns whether the sum of `shares` is valid.
    fn bisect_shares(
        &mut self,
        verifier: &Verifier,
        shares: &[Share],
        is_sum_invalid: bool,
        culprits: &mut Vec<MemberIndex>,
    ) -> bool {
        if !is_sum_invalid && let Some(sum) = verifier.verify_sum(shares) {
            self.verified_signers.extend(shares.iter().map(|share| share.0));
            self.verified_sums.push(sum);
            return true;
        }
        if let [(member, _)] = shares {
            culprits.push(*member);
        } else {
            let (left, right) = shares.split_at(shares.len() / 2);
            let is_left_valid = self.bisect_shares(verifier, left, false, culprits);
            self.bisect_shares(verifier, right, is_left_valid, culprits);
        }
        false
    }
}

impl Verifier<'_> {
    fn verify_sum(&self, shares: &[Share]) -> Option<Signature> {
        let (signers, signatures): (SignerSet, Vec<_>) = shares.iter().copied().unzip();
        let sum = self.scheme.aggregate_signatures(&signatures)?;
        self.committee.verify_aggregate(self.scheme, &signers, &self.message, &sum).ok()?;
        Some(sum)
    }
}

fn get_seats(committee: &Committee, member: MemberIndex) -> Seats {
    committee.get_member(member).map_or(0, |member| member.seats)
}
