//! Committee records and the one quorum check.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Hash, MemberIndex, Parameters, ProtocolVersion, PublicKey, Signature, SignatureScheme,
    SignerSet, VerifyError,
    error::require_hash,
    hash_value,
    version::{impl_versioned_encoding, is_default},
};

/// Voting weight.
pub type Seats = u32;

/// Upper bound on the seats, and therefore the members, of a committee.
pub const MAX_SEATS: Seats = 1024;

/// Returns the least weight that is more than two thirds of `total`: 201 of 300.
pub fn compute_quorum(total: Seats) -> Seats {
    2 * total / 3 + 1
}

#[derive(
    Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct Member {
    pub public_key: PublicKey,
    pub seats: Seats,
}

/// The committee of one term: all that an outsider needs to check that term's certificates.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct CommitteeRecord {
    pub version: u16,
    pub chain_id: Hash,
    pub term: u64,
    pub first_height: u64,
    pub last_height: u64,
    /// In strictly ascending order of `public_key`.
    pub members: Vec<Member>,
    /// The holder of each seat, oldest cohort first.
    pub seat_holders: Vec<MemberIndex>,
    /// Seats per cohort. The last `cohort_size` seats were drawn for this term, or all if it is 0.
    pub cohort_size: Seats,
    /// Seed of that draw and of this term's proposer schedule.
    pub seed: Hash,
    /// Hash of the stake table of that draw.
    pub stake_table_hash: Hash,
    /// The time of the checkpoint that names this record, or of the genesis. Zero if that has none.
    /// Version 1 lacks this field and those below.
    #[serde(default, skip_serializing_if = "is_default")]
    pub time_ms: u64,
    /// The parameters that govern this term.
    #[serde(default, skip_serializing_if = "is_default")]
    pub parameters: Option<Parameters>,
    /// The root of the accumulator of the checkpoints before the one that names this record.
    #[serde(default, skip_serializing_if = "is_default")]
    pub accumulator_root: Hash,
    #[serde(default, skip_serializing_if = "is_default")]
    pub accumulator_size: u64,
}

impl_versioned_encoding!(
    CommitteeRecord,
    [
        chain_id,
        term,
        first_height,
        last_height,
        members,
        seat_holders,
        cohort_size,
        seed,
        stake_table_hash
    ],
    [2 => time_ms, 2 => parameters, 2 => accumulator_root, 2 => accumulator_size]
);

impl CommitteeRecord {
    /// Returns the version 1 record of the same term and members.
    pub fn into_version_1(self) -> Self {
        Self {
            version: 1,
            time_ms: 0,
            parameters: None,
            accumulator_root: Hash::ZERO,
            accumulator_size: 0,
            ..self
        }
    }
}

/// A well-formed committee record with its hash.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Committee {
    record: CommitteeRecord,
    hash: Hash,
}

impl Committee {
    /// Rule F6. Checks the structure of `record`. Whether to trust it is the caller's decision.
    pub fn new(record: CommitteeRecord) -> Result<Self, VerifyError> {
        let refuse = |reason: String| Err(VerifyError::InvalidCommittee(reason));
        record.check_version()?;
        if ProtocolVersion(record.version).has_announcements() && record.parameters.is_none() {
            return refuse(format!("version {} requires parameters", record.version));
        }
        let seat_count = record.seat_holders.len();
        if !(1..=MAX_SEATS as usize).contains(&seat_count) {
            return refuse(format!("seat_holders has {seat_count} entries, not 1 to {MAX_SEATS}"));
        }
        let min_cohort_size = usize::from(!ProtocolVersion(record.version).has_full_draw());
        if !(min_cohort_size..=seat_count).contains(&(record.cohort_size as usize)) {
            return refuse(format!(
                "cohort_size is {}, not {min_cohort_size} to {seat_count}",
                record.cohort_size
            ));
        }
        if !record.members.is_sorted_by(|left, right| left.public_key < right.public_key) {
            return refuse("members are not in strictly ascending order of public_key".into());
        }
        let mut seat_counts = vec![0; record.members.len()];
        for &holder in &record.seat_holders {
            match seat_counts.get_mut(usize::from(holder)) {
                Some(count) => *count += 1,
                None => return refuse(format!("seat holder {holder} is not a member index")),
            }
        }
        for (index, (member, count)) in record.members.iter().zip(seat_counts).enumerate() {
            if member.seats != count || count == 0 {
                let seats = member.seats;
                return refuse(format!("member {index} lists {seats} seats and holds {count}"));
            }
        }
        Ok(Self { hash: hash_value("pawl/committee", &record), record })
    }

    /// Rule F12. Checks that this record is for the term after that of `previous`.
    pub fn verify_succession(&self, previous: &Committee) -> Result<(), VerifyError> {
        let (record, previous) = (&self.record, &previous.record);
        require_hash("chain_id", record.chain_id, previous.chain_id)?;
        if record.term.checked_sub(1) != Some(previous.term)
            || record.first_height.checked_sub(1) != Some(previous.last_height)
        {
            return Err(VerifyError::InvalidCommittee(format!(
                "term {} from height {} does not follow term {} to height {}",
                record.term, record.first_height, previous.term, previous.last_height
            )));
        }
        if record.version < previous.version {
            let (actual, previous) = (record.version, previous.version);
            return Err(VerifyError::InvalidCommittee(format!(
                "version {actual} follows version {previous}"
            )));
        }
        Ok(())
    }

    pub fn get_record(&self) -> &CommitteeRecord {
        &self.record
    }

    pub fn get_hash(&self) -> Hash {
        self.hash
    }

    pub fn get_total_seats(&self) -> Seats {
        self.record.seat_holders.len() as Seats
    }

    pub fn get_quorum(&self) -> Seats {
        compute_quorum(self.get_total_seats())
    }

    /// Returns how many of the available members can fail, largest first, before the rest are no quorum.
    /// `None` if they are no quorum now.
    pub fn count_tolerated_failures(
        &self,
        is_available: impl Fn(&Member) -> bool,
    ) -> Option<usize> {
        let available = self.record.members.iter().filter(|member| is_available(member));
        let mut weights = Vec::from_iter(available.map(|member| member.seats));
        weights.sort_unstable();
        let mut spare_seats = weights.iter().sum::<Seats>().checked_sub(self.get_quorum())?;
        let remove_member =
            |seats: &Seats| spare_seats.checked_sub(*seats).map(|rest| spare_seats = rest);
        Some(weights.iter().rev().map_while(remove_member).count())
    }

    pub fn covers_height(&self, height: u64) -> bool {
        (self.record.first_height..=self.record.last_height).contains(&height)
    }

    pub fn find_member(&self, key: &PublicKey) -> Option<MemberIndex> {
        let index = self.record.members.binary_search_by_key(&key, |member| &member.public_key);
        index.ok().map(|index| index as MemberIndex)
    }

    pub fn get_member(&self, index: MemberIndex) -> Result<&Member, VerifyError> {
        let members = &self.record.members;
        let error = VerifyError::UnknownSigner { index: index.into(), member_count: members.len() };
        members.get(usize::from(index)).ok_or(error)
    }

    pub fn count_seats(&self, signers: &SignerSet) -> Result<Seats, VerifyError> {
        signers.iter().map(|index| Ok(self.get_member(index)?.seats)).sum()
    }

    pub(crate) fn collect_keys(&self, signers: &SignerSet) -> Result<Vec<&PublicKey>, VerifyError> {
        signers.iter().map(|index| Ok(&self.get_member(index)?.public_key)).collect()
    }

    /// Checks that `signers` hold a quorum. Every path that accepts a quorum calls this.
    pub(crate) fn check_weight(&self, signers: &SignerSet) -> Result<(), VerifyError> {
        let (actual, quorum) = (self.count_seats(signers)?, self.get_quorum());
        if actual < quorum { Err(VerifyError::BelowQuorum { actual, quorum }) } else { Ok(()) }
    }

    /// Checks that `signature` aggregates the signatures of `signers` on `message`, of any weight.
    pub fn verify_aggregate(
        &self,
        scheme: &dyn SignatureScheme,
        signers: &SignerSet,
        message: &Hash,
        signature: &Signature,
    ) -> Result<(), VerifyError> {
        if scheme.verify_aggregate(&self.collect_keys(signers)?, &message.0, signature) {
            Ok(())
        } else {
            Err(VerifyError::InvalidSignature("the aggregate signature"))
        }
    }

    /// Checks weight and signature.
    pub fn verify_quorum(
        &self,
        scheme: &dyn SignatureScheme,
        signers: &SignerSet,
        message: &Hash,
        signature: &Signature,
    ) -> Result<(), VerifyError> {
        self.check_weight(signers)?;
        self.verify_aggregate(scheme, signers, message, signature)
    }
}
