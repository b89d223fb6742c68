//! What the survivors' guard exports show about the end of a history. Rules V2 and V6.

use std::{collections::BTreeMap, fmt};

use anyhow::{Result, ensure};
use pawl_certificate::{Bls, Checkpoint, Committee, Hash, PublicKey, Seats};
use pawl_finality::{election::HeightContext, trusted_history::CheckpointId};
use pawl_signer::{Evidence, GuardRecord, GuardStatus, Phase};

pub struct GuardExports {
    records: BTreeMap<PublicKey, GuardRecord>,
    /// The checkpoints that an export has signed or knows as certified, and the history lacks so far.
    unmatched: Vec<CheckpointId>,
}

impl GuardExports {
    pub fn new(chain_id: Hash, exports: Vec<GuardRecord>) -> Result<Self> {
        let (mut records, mut unmatched) = (BTreeMap::new(), Vec::new());
        for record in exports {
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
            let parent = record.parent_certificate.iter().map(|it| &it.checkpoint);
            let checkpoints = parent.chain(record.signed.iter().map(|it| &it.checkpoint));
            unmatched.extend(checkpoints.map(CheckpointId::from_checkpoint));
            unmatched.extend(
                record
                    .term_signature
                    .map(|it| CheckpointId { height: it.height, hash: it.checkpoint_hash }),
            );
            ensure!(
                records.insert(key, record).is_none(),
                "two guard exports have public_key {key}"
            );
        }
        unmatched.sort_by_key(|id| (id.height, id.hash));
        unmatched.dedup();
        Ok(Self { records, unmatched })
    }

    pub fn contains_key(&self, key: &PublicKey) -> bool {
        self.records.contains_key(key)
    }

    pub fn compute_hashes(&self) -> Vec<Hash> {
        self.records.values().map(GuardRecord::compute_hash).collect()
    }

    pub fn match_checkpoint(&mut self, checkpoint_hash: Hash) {
        self.unmatched.retain(|id| id.hash != checkpoint_hash);
    }

    pub fn get_unmatched(&self) -> &[CheckpointId] {
        &self.unmatched
    }

    /// Returns a child of `context.parent` for which an export has a certificate or a commit quorum.
    pub fn find_child(
        &self,
        scheme: &Bls,
        context: &HeightContext,
        is_selected: impl Fn(&Checkpoint) -> bool,
    ) -> Option<Checkpoint> {
        let is_candidate = |checkpoint: &Checkpoint| {
            checkpoint.parent_hash == context.parent_hash && is_selected(checkpoint)
        };
        let certified = (self.records.values().flat_map(|record| &record.parent_certificate))
            .filter(|it| {
                is_candidate(&it.checkpoint)
                    && (*it).clone().verify(scheme, &context.committee).is_ok()
            })
            .map(|it| &it.checkpoint);
        let is_committed = |Evidence { checkpoint, quorum }: &Evidence| {
            let quorum = quorum.clone().verify(scheme, &context.committee);
            quorum.is_ok_and(|quorum| quorum.supports_checkpoint(Phase::Commit, checkpoint))
        };
        let signed = (self.records.values().flat_map(|record| &record.signed))
            .filter(|it| is_candidate(&it.checkpoint) && is_committed(it))
            .map(|it| &it.checkpoint);
        certified.chain(signed).next().cloned()
    }

    /// Counts the seats of `committee` whose exports exclude any signature above `height`.
    pub fn measure_coverage(&self, committee: &Committee, height: u64) -> Coverage {
        let is_covered = |key: &PublicKey| {
            self.records
                .get(key)
                .is_some_and(|it| it.get_last_signed_height().max(it.sign_only_height) <= height)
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

impl fmt::Display for Coverage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { covered_seats, total_seats, quorum } = *self;
        let max_faulty_seats = total_seats - quorum;
        writeln!(
            formatter,
            "The exports of {covered_seats} of {total_seats} seats record no signature above the recovery point."
        )?;
        match covered_seats.saturating_sub(max_faulty_seats) {
            0 => write!(
                formatter,
                "RESTS ON TRUST: the other {} seats are a quorum, and may have certified later checkpoints.",
                total_seats - covered_seats
            ),
            seats if seats <= max_faulty_seats => write!(
                formatter,
                "RESTS ON TRUST: no later checkpoint is certified only if fewer than {seats} of these seats gave a false or outdated export."
            ),
            _ => write!(
                formatter,
                "PROVEN: no later checkpoint is certified, even if {max_faulty_seats} seats are malicious, provided that each export came from its signer."
            ),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
