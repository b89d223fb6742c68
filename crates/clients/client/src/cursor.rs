//! A position in the certificate chain, with all that is needed to verify what follows it.

use std::time::{Duration, UNIX_EPOCH};

use pawl_certificate::{Checkpoint, Committee, CommitteeRecord, Hash, Parameters, ProtocolVersion};
use serde::{Deserialize, Serialize};

use crate::StreamError;

/// The trust state of a [`DepositStream`](crate::DepositStream). Store it with the credits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamCursor {
    pub chain_id: Hash,
    /// The newest checkpoint that has been delivered.
    pub checkpoint_height: u64,
    /// Its hash. Unknown only at the start of a trusted record's term, other than term 0.
    pub checkpoint_hash: Option<Hash>,
    /// The hash of the committee record for the next checkpoint. Nodes supply the record.
    pub committee_hash: Hash,
    /// `None` in protocol version 1, which has no certified time.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub trust: Option<CursorTrust>,
    /// The stream ends at a term with a shorter confirmation delay. If it is `None`, the genesis
    /// sets it in protocol version 1, and otherwise the next record. Rule F22.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub min_confirmation_delay_ms: Option<u64>,
}

/// For how long the keys of a cursor's committee, and of earlier ones, are trusted. Rule F21.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CursorTrust {
    /// A Unix time at which the committee held its seats. Zero if none is known.
    pub time_ms: u64,
    pub trusting_period_ms: u64,
    pub evidence_terms: u64,
}

impl CursorTrust {
    fn new(time_ms: u64, parameters: &Parameters) -> Self {
        let Parameters { stake, evidence_terms, .. } = *parameters;
        Self { time_ms, trusting_period_ms: stake.trusting_period_ms, evidence_terms }
    }
}

fn get_unix_time_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

impl StreamCursor {
    /// Returns the position before the first checkpoint of the trusted `committee`.
    pub fn from_committee(committee: &Committee) -> Self {
        let (record, committee_hash) = (committee.get_record(), committee.get_hash());
        let genesis = Checkpoint::create_genesis(record.chain_id, committee_hash);
        Self {
            chain_id: record.chain_id,
            checkpoint_height: record.first_height.saturating_sub(1),
            checkpoint_hash: (record.term == 0).then(|| genesis.compute_hash()),
            committee_hash,
            trust: None,
            min_confirmation_delay_ms: record.parameters.map(|it| it.confirmation_delay_ms),
        }
        .apply_record(record, 0)
    }

    /// Returns the position after the trusted `checkpoint`.
    pub fn from_checkpoint(checkpoint: &Checkpoint) -> Self {
        Self {
            chain_id: checkpoint.chain_id,
            checkpoint_height: checkpoint.height,
            checkpoint_hash: Some(checkpoint.compute_hash()),
            committee_hash: checkpoint.next_committee_hash,
            trust: ProtocolVersion(checkpoint.version)
                .has_certified_time()
                .then(|| CursorTrust::new(checkpoint.time_ms, &Parameters::DEFAULT)),
            min_confirmation_delay_ms: None,
        }
    }

    /// Takes the parameters of `record`, and the latest of its time, this cursor's and `time_ms`.
    pub(crate) fn apply_record(self, record: &CommitteeRecord, time_ms: u64) -> Self {
        let time_ms = time_ms.max(record.time_ms).max(self.get_time_ms());
        let trust = record.parameters.map(|parameters| CursorTrust::new(time_ms, &parameters));
        Self { trust, ..self }
    }

    pub(crate) fn get_time_ms(&self) -> u64 {
        self.trust.map_or(0, |trust| trust.time_ms)
    }

    /// Returns the hash by which an operator pins this position: the checkpoint's, or else the record's.
    pub fn get_pin_hash(&self) -> Hash {
        self.checkpoint_hash.unwrap_or(self.committee_hash)
    }

    /// Restarts the trusting period if `pin_hash` names this position. That is safe only if finality
    /// has paused since, so that the committee's stake is still locked.
    #[must_use]
    pub fn apply_pin(self, pin_hash: Option<Hash>) -> Self {
        match self.trust {
            Some(trust) if pin_hash == Some(self.get_pin_hash()) => {
                Self { trust: Some(CursorTrust { time_ms: get_unix_time_ms(), ..trust }), ..self }
            }
            _ => self,
        }
    }

    /// Replaces the least confirmation delay that a stream accepts. Nothing else lowers it.
    #[must_use]
    pub fn apply_min_confirmation_delay(self, delay: Duration) -> Self {
        let delay_ms = delay.as_millis().try_into().unwrap_or(u64::MAX);
        Self { min_confirmation_delay_ms: Some(delay_ms), ..self }
    }

    /// Fails if this position is older than the trusting period, by the system clock.
    pub fn check_age(&self) -> Result<(), StreamError> {
        self.check_age_at(get_unix_time_ms())
    }

    /// Fails if this position was older than the trusting period at `unix_time_ms`.
    pub fn check_age_at(&self, unix_time_ms: u64) -> Result<(), StreamError> {
        let Some(trust) = self.trust.filter(|trust| trust.time_ms > 0) else { return Ok(()) };
        let age = Duration::from_millis(unix_time_ms.saturating_sub(trust.time_ms));
        let trusting_period = Duration::from_millis(trust.trusting_period_ms);
        if age <= trusting_period {
            return Ok(());
        }
        let (height, pin_hash) = (self.checkpoint_height, self.get_pin_hash());
        Err(StreamError::Expired { height, age, trusting_period, pin_hash })
    }
}
