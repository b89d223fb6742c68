//! The description of a malicious signer in a scenario.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Outside the interval from `start` to `end` the signer is honest.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignerConfig {
    #[serde(default, with = "humantime_serde")]
    pub start: Duration,
    /// Never if absent.
    #[serde(default, with = "humantime_serde")]
    pub end: Option<Duration>,
    /// Of several behaviors that replace the same message, one is drawn for each height and round.
    pub behaviors: Vec<Behavior>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Behavior {
    /// Proposes two different valid checkpoints, each to one half of the members, or as
    /// [`crate::MaliciousSigner::set_victim_keys`] divides them.
    EquivocatingProposer,
    /// Gives Prepare, Commit and Sign for every proposal that it sees, and for a forged conflicting one.
    EquivocatingVoter,
    /// Sends no proposal.
    SilentProposer,
    /// Proposes as few blocks as it can, and holds each proposal, quorum and certificate until just
    /// before the timeout.
    SlowProposer,
    /// As `SlowProposer`, but ends each round just before it would count as slow.
    ThresholdProposer,
    /// Attests the greatest possible pivot times, or zero with a tip that no chain reaches.
    FalsePivotTimes,
    /// Sends nothing at all to other signers.
    Silent,
    /// Reports and proposes its pivot tip, and votes for every proposal, before the delay.
    EarlySigner,
    /// Sends votes whose signatures do not verify.
    BadShares,
    /// Reports blocks that do not exist, or none.
    FalseReports,
    /// Sends messages of earlier rounds and heights again, also those of other signers.
    ReplayedVotes,
    /// Shows each quorum and certificate that it aggregates to one signer only.
    SelectiveCollector,
    /// Requires no new block, its pivot tip, or the side block that displaces the most pivot blocks.
    UselessRequirement,
    /// Proposes a pivot block that does not exist.
    UnknownBlock,
    /// Proposes a valid pivot block with a required block that no peer can fetch.
    WithheldBlock,
    /// Proposes and votes for an unpublished block in place of each public one. All such signers
    /// derive the same block, so their signatures add up.
    PrivateBranch,
}

impl Behavior {
    pub const ALL: &[Self] = &[
        Self::EquivocatingProposer,
        Self::EquivocatingVoter,
        Self::SilentProposer,
        Self::SlowProposer,
        Self::ThresholdProposer,
        Self::FalsePivotTimes,
        Self::Silent,
        Self::EarlySigner,
        Self::BadShares,
        Self::FalseReports,
        Self::ReplayedVotes,
        Self::SelectiveCollector,
        Self::UselessRequirement,
        Self::UnknownBlock,
        Self::WithheldBlock,
        Self::PrivateBranch,
    ];
}
