//! What the survivors' guard exports show about the end of a history. Rules V2 and V6.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use anyhow::{Result, ensure};
use pawl_certificate::{Bls, Certificate, Checkpoint, Committee, Hash, PublicKey, Seats};
use pawl_finality::{election::HeightContext, trusted_history::CheckpointId};
use pawl_signer::{Evidence, GuardExport, GuardRecord, GuardStatus, Phase};

pub struct GuardExports {
    records: BTreeMap<PublicKey, GuardRecord>,
    /// The checkpoints that an export has signed or knows as certified, and the history lacks so far.
    unmatched: Vec<ExportClaim>,
    /// The keys that have signed a certificate above the last signature that their export records.
    outdated_keys: BTreeSet<PublicKey>,
    /// The keys whose export has no signature of theirs for this chain.
    unsigned_keys: BTreeSet<PublicKey>,
}

/// A checkpoint that the export of `public_key` records.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ExportClaim {
    pub checkpoint: CheckpointId,
    pub public_key: PublicKey,
    /// Whether a committee of the history has certified or committed it. Without that it is at most one
    /// signer's word.
    pub is_verified: bool,
}

/// Returns the greatest height at which the key of `record` may have signed, if that is current.
fn get_max_signed_height(record: &GuardRecord) -> u64 {
    record.get_last_signed_height().max(record.sign_only_height)
}

impl GuardExports {
    pub fn new(chain_id: Hash, exports: Vec<GuardExport>) -> Result<Self> {
        let (mut records, mut unmatched) = (BTreeMap::new(), Vec::new());
        let mut unsigned_keys = BTreeSet::new();
        for GuardExport { record, recovery_time_ms } in exports {
            let (key, actual) = (record.public_key, record.chain_id.unwrap_or(chain_id));
            ensure!(
                actual == chain_id,
                "the guard export of {key} has chain_id {actual}, expected {chain_id}"
            );
            ensure!(
                record.status == GuardStatus::Exported,
                "the guard of {key} has status {:?}, expected Exported",
                record.status
            );
            // A signed record without a chain id may stem from the recovery of an earlier chain.
            if recovery_time_ms.is_none() || record.chain_id.is_none() {
                unsigned_keys.insert(key);
            }
            let parent = record.parent_certificate.iter().map(|it| &it.checkpoint);
            let checkpoints = parent.chain(record.signed.iter().map(|it| &it.checkpoint));
            let term_checkpoint = record
                .term_signature
                .map(|it| CheckpointId { height: it.height, hash: it.checkpoint_hash });
            let checkpoints = checkpoints.map(CheckpointId::from_checkpoint).chain(term_checkpoint);
            unmatched.extend(checkpoints.map(|checkpoint| ExportClaim {
                checkpoint,
                public_key: key,
                is_verified: false,
            }));
            ensure!(
                records.insert(key, record).is_none(),
                "two guard exports have public_key {key}"
            );
        }
        unmatched.sort_by_key(|it| (it.checkpoint.height, it.checkpoint.hash, it.public_key));
        unmatched.dedup();
        Ok(Self { records, unmatched, outdated_keys: BTreeSet::new(), unsigned_keys })
    }

    pub fn contains_key(&self, key: &PublicKey) -> bool {
        self.records.contains_key(key)
    }

    pub fn list_unsigned_keys(&self) -> Vec<PublicKey> {
        self.unsigned_keys.iter().copied().collect()
    }

    pub fn compute_hashes(&self) -> Vec<Hash> {
        self.records.values().map(GuardRecord::compute_hash).collect()
    }

    pub fn match_checkpoint(&mut self, checkpoint_hash: Hash) {
        self.unmatched.retain(|it| it.checkpoint.hash != checkpoint_hash);
    }

    /// Records the exports that the verified `certificate` of `committee` shows to be outdated.
    pub fn observe_signatures(&mut self, certificate: &Certificate, committee: &Committee) {
        for (index, member) in (0..).zip(&committee.get_record().members) {
            if certificate.signers.contains(index)
                && let Some(record) = self.records.get(&member.public_key)
                && get_max_signed_height(record) < certificate.checkpoint.height
            {
                self.outdated_keys.insert(member.public_key);
            }
        }
    }

    pub fn get_unmatched(&self) -> &[ExportClaim] {
        &self.unmatched
    }

    /// Yields the selected checkpoints for which an export has a certificate or a commit quorum of `committee`.
    fn iter_verified<'a>(
        &'a self,
        scheme: &'a Bls,
        committee: &'a Committee,
        is_selected: impl Fn(&Checkpoint) -> bool + Copy + 'a,
    ) -> impl Iterator<Item = &'a Checkpoint> {
        let certified = (self.records.values().flat_map(|record| &record.parent_certificate))
            .filter(move |it| {
                is_selected(&it.checkpoint) && (*it).clone().verify(scheme, committee).is_ok()
            })
            .map(|it| &it.checkpoint);
        let is_committed = |Evidence { checkpoint, quorum }: &Evidence| {
            let quorum = quorum.clone().verify(scheme, committee);
            quorum.is_ok_and(|quorum| quorum.supports_checkpoint(Phase::Commit, checkpoint))
        };
        let signed = (self.records.values().flat_map(|record| &record.signed))
            .filter(move |it| is_selected(&it.checkpoint) && is_committed(it))
            .map(|it| &it.checkpoint);
        certified.chain(signed)
    }

    /// Verifies the claims for the heights of `committee`.
    pub fn verify_claims(&mut self, scheme: &Bls, committee: &Committee) {
        let verified =
            self.iter_verified(scheme, committee, |it| committee.covers_height(it.height));
        let verified = Vec::from_iter(verified.map(CheckpointId::from_checkpoint));
        self.unmatched
            .iter_mut()
            .for_each(|it| it.is_verified |= verified.contains(&it.checkpoint));
    }

    /// Returns a child of `context.parent` for which an export has a certificate or a commit quorum.
    pub fn find_child(
        &self,
        scheme: &Bls,
        context: &HeightContext,
        is_selected: impl Fn(&Checkpoint) -> bool,
    ) -> Option<Checkpoint> {
        let is_candidate =
            |it: &Checkpoint| it.parent_hash == context.parent_hash && is_selected(it);
        self.iter_verified(scheme, &context.committee, is_candidate).next().cloned()
    }

    /// Counts the seats of `committee` whose signed exports exclude any signature above `height`.
    pub fn measure_coverage(&self, committee: &Committee, height: u64) -> Coverage {
        let is_covered = |key: &PublicKey| {
            self.records.get(key).is_some_and(|it| get_max_signed_height(it) <= height)
                && !self.outdated_keys.contains(key)
                && !self.unsigned_keys.contains(key)
                && self.unmatched.iter().all(|claim| claim.public_key != *key)
        };
        let members = committee.get_record().members.iter();
        Coverage {
            covered_seats: members.filter(|it| is_covered(&it.public_key)).map(|it| it.seats).sum(),
            total_seats: committee.get_total_seats(),
            quorum: committee.get_quorum(),
        }
    }
}

/// How far the exports exclude a certificate on a child of the recovery point.
pub struct Coverage {
    covered_seats: Seats,
    total_seats: Seats,
    quorum: Seats,
}

impl Coverage {
    /// Returns whether the checkpoint of `claim` may be certified. The seats that are covered do not
    /// include its signer, and can refute it unless it is verified.
    pub(super) fn is_open(&self, claim: &ExportClaim) -> bool {
        claim.is_verified || !self.is_proven()
    }

    /// Returns whether no later checkpoint is certified, within the fault bound.
    fn is_proven(&self) -> bool {
        self.covered_seats > 2 * (self.total_seats - self.quorum)
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { covered_seats, total_seats, quorum } = *self;
        let max_faulty_seats = total_seats - quorum;
        writeln!(
            formatter,
            "The exports of {covered_seats} of {total_seats} seats are signed, and record no signature above the recovery point."
        )?;
        match covered_seats.saturating_sub(max_faulty_seats) {
            0 => write!(
                formatter,
                "RESTS ON TRUST: the other {} seats are a quorum, and may have certified later checkpoints.",
                total_seats - covered_seats
            ),
            seats if !self.is_proven() => write!(
                formatter,
                "RESTS ON TRUST: no later checkpoint is certified only if fewer than {seats} of these seats gave a false or outdated export."
            ),
            _ => write!(
                formatter,
                "PROVEN: no later checkpoint is certified, even if {max_faulty_seats} seats are malicious, provided that no signer has resumed since it first signed an export for this --time."
            ),
        }
    }
}

#[cfg(test)]
mod tests {
    use pawl_fixtures::{TestChain, select_signers};
    use serde_json::json;

    use super::*;

    /// Six signers have 50 seats each, and the history ends at the genesis. The first `export_count`
    /// have an export, of which one records `certificate`. Returns whether an open claim is verified.
    fn find_open_claim(
        export_count: usize,
        create_certificate: fn(&TestChain) -> Certificate,
    ) -> Option<bool> {
        let mut chain = TestChain::new("exports", &[1; 6], 3);
        chain.extend_sample(4);
        let (committee, mut certificate) = (&chain.committees[0], Some(create_certificate(&chain)));
        let records = committee.get_record().members[..export_count].iter().map(|member| {
            let record = json!({
                "version": 1, "public_key": member.public_key, "chain_id": committee.get_record().chain_id,
                "status": GuardStatus::Exported, "sign_only_height": 0, "height": 0,
                "parent_certificate": certificate.take(), "prepared": null, "lock": null,
                "signed": null, "term_signature": null,
            });
            GuardExport { record: serde_json::from_value(record).unwrap(), recovery_time_ms: Some(1) }
        });
        let mut exports =
            GuardExports::new(committee.get_record().chain_id, records.collect()).unwrap();
        exports.verify_claims(&Bls::default(), committee);
        let coverage = exports.measure_coverage(committee, 0);
        exports.get_unmatched().iter().find(|it| coverage.is_open(it)).map(|it| it.is_verified)
    }

    #[test]
    fn other_exports_refute_only_a_claim_without_valid_evidence() {
        let forge_certificate = |chain: &TestChain| {
            let (committee, checkpoint) =
                (&chain.committees[0], chain.get_certificate(2).checkpoint);
            chain.sign_checkpoint(committee, select_signers(committee, 50), checkpoint)
        };
        assert_eq!(find_open_claim(5, forge_certificate), None);
        assert_eq!(find_open_claim(4, forge_certificate), Some(false));
        assert_eq!(find_open_claim(6, |chain| chain.get_certificate(2)), Some(true));
        // The history lacks the committee of this certificate.
        assert_eq!(find_open_claim(4, |chain| chain.get_certificate(4)), Some(false));
    }

    #[test]
    fn proof_needs_199_of_300_seats() {
        for (covered_seats, expected) in [
            (99, "201 seats are a quorum"),
            (100, "fewer than 1 "),
            (198, "fewer than 99 "),
            (199, "PROVEN"),
        ] {
            let text = Coverage { covered_seats, total_seats: 300, quorum: 201 }.to_string();
            assert!(text.contains(expected), "{text}");
        }
    }
}
