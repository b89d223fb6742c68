//! The fields of a checkpoint that depend on a signer's wall clock and operator. Rules U1 to U4.

use std::{
    cmp::Ordering,
    fmt::Display,
    time::{Duration, UNIX_EPOCH},
};

use pawl_certificate::{Announcement, Checkpoint, ProtocolVersion};

use crate::election::HeightContext;

/// How far a certified time may be ahead of a signer's clock.
const MAX_TIME_LEAD_MS: u64 = 10 * 60 * 1000;
const MAX_SCHEDULE_LEAD_MS: u64 = 30 * 24 * 3600 * 1000;
/// By how much a certified time may trail a signer's clock.
pub const MAX_TIME_LAG: Duration = Duration::from_secs(24 * 3600);
const MAX_TIME_LAG_MS: u64 = MAX_TIME_LAG.as_millis() as u64;
/// Later rounds propose no change, so one that lacks a quorum costs at most this many rounds per term.
const CHANGE_ROUND_COUNT: u32 = 3;

#[derive(Clone, Debug, Default)]
pub struct SignerPolicy {
    /// The Unix time at which the monotonic clock reads zero.
    pub unix_time_origin: Duration,
    pub approved_changes: Vec<Announcement>,
}

/// Why this signer does not prepare a checkpoint. Its proposer may be honest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum PolicyViolation {
    #[error(
        "the proposed certified time is {}, after {}, but this signer's wall clock reads {}",
        format_time(*.time_ms), format_time(*.parent_time_ms), format_time(*.clock_ms)
    )]
    Time { time_ms: u64, parent_time_ms: u64, clock_ms: u64 },
    #[error(
        "signer.approved_changes lacks the proposed change to version {version}, revision {revision}"
    )]
    UnapprovedChange { version: u16, revision: u32 },
}

/// Refuses a genesis time that is ahead of `clock_ms`. Every checkpoint would repeat it, and trust and
/// locks would count from it. With an anchor it schedules the activation, and may be 30 days ahead. Rule U1.
pub fn check_genesis_time(
    time_ms: u64,
    has_anchor: bool,
    clock_ms: u64,
) -> Result<(), FutureGenesis> {
    match time_ms <= clock_ms + if has_anchor { MAX_SCHEDULE_LEAD_MS } else { MAX_TIME_LEAD_MS } {
        true => Ok(()),
        false => Err(FutureGenesis { time_ms, has_anchor, clock_ms }),
    }
}

#[derive(Debug, thiserror::Error)]
#[error(
    "the time of the genesis is {}, which is {}in the future: this machine's clock reads {}",
    format_time(*.time_ms), if *.has_anchor { "over 30 days " } else { "" }, format_time(*.clock_ms)
)]
pub struct FutureGenesis {
    time_ms: u64,
    has_anchor: bool,
    clock_ms: u64,
}

/// Formats a Unix time in RFC 3339, which ends with the year 9999.
pub fn format_time(time_ms: u64) -> impl Display {
    const MAX_TIME_MS: u64 = 253_402_300_799_000;
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(time_ms.min(MAX_TIME_MS)))
}

impl SignerPolicy {
    /// Adds the time and an approved change to a result of [`HeightContext::create_checkpoint`].
    /// `may_disagree` is false after so many failed rounds that the signers' clocks may be the cause.
    pub fn complete_checkpoint(
        &self,
        context: &HeightContext,
        mut checkpoint: Checkpoint,
        may_disagree: bool,
        now: Duration,
    ) -> Checkpoint {
        let change =
            self.iter_changes(context).next().filter(|_| checkpoint.round < CHANGE_ROUND_COUNT);
        let mut next_version = context.get_version();
        if !ProtocolVersion(next_version).has_announcements() {
            next_version = change.map_or(1, |change| change.version);
        } else {
            let clock_ms = self.read_clock_ms(now);
            let age_ms = clock_ms.saturating_sub(checkpoint.time_ms);
            // Every block of the checkpoint has waited for the delay, so a more recent time follows its transfers.
            let may_precede_transfers = age_ms > context.parameters.confirmation_delay_ms;
            if checkpoint.round == 0
                || may_disagree && may_precede_transfers
                || context.successor.is_some() && age_ms > MAX_TIME_LAG_MS / 2
            {
                checkpoint.time_ms += age_ms;
            }
            checkpoint.announcement = change.copied().map(Box::new);
        }
        checkpoint.next_committee_hash =
            context.create_next_committee(next_version, checkpoint.time_ms).get_hash();
        checkpoint
    }

    /// Checks the time of a proposed child of `context.parent`, and the change that it makes.
    pub fn check_checkpoint(
        &self,
        context: &HeightContext,
        checkpoint: &Checkpoint,
        now: Duration,
    ) -> Result<(), PolicyViolation> {
        let change = if !ProtocolVersion(context.get_version()).has_announcements() {
            let next = context.find_next_committee(checkpoint);
            let version = next
                .map(|next| next.get_record().version)
                .filter(|&version| ProtocolVersion(version).has_announcements());
            version.map(|version| Announcement { version, parameters: context.parameters })
        } else {
            let (time_ms, parent_time_ms, clock_ms) =
                (checkpoint.time_ms, context.get_parent_time_ms(), self.read_clock_ms(now));
            let is_recent = clock_ms.saturating_sub(time_ms) <= MAX_TIME_LAG_MS;
            let is_valid = match time_ms.cmp(&parent_time_ms) {
                Ordering::Less => false,
                Ordering::Equal => is_recent || context.successor.is_none(),
                Ordering::Greater => is_recent && time_ms <= clock_ms + MAX_TIME_LEAD_MS,
            };
            if !is_valid {
                return Err(PolicyViolation::Time { time_ms, parent_time_ms, clock_ms });
            }
            checkpoint.announcement.as_deref().copied()
        };
        match change.filter(|change| self.iter_changes(context).all(|approved| approved != change))
        {
            Some(Announcement { version, parameters }) => {
                Err(PolicyViolation::UnapprovedChange { version, revision: parameters.revision })
            }
            None => Ok(()),
        }
    }

    /// Returns whether this signer's clock accepts the newest certified time, if there is one.
    pub fn accepts_certified_time(&self, context: &HeightContext, now: Duration) -> bool {
        let (time_ms, clock_ms) = (context.parent.time_ms, self.read_clock_ms(now));
        let accepted_times = clock_ms.saturating_sub(MAX_TIME_LAG_MS)..=clock_ms + MAX_TIME_LEAD_MS;
        time_ms == 0 || accepted_times.contains(&time_ms)
    }

    /// Yields the approved changes that the next checkpoint may make.
    fn iter_changes(&self, context: &HeightContext) -> impl Iterator<Item = &Announcement> {
        let record = context.committee.get_record();
        let height = if ProtocolVersion(record.version).has_announcements() {
            record.first_height
        } else {
            record.last_height
        };
        self.approved_changes.iter().filter(move |change| {
            context.parent.height + 1 == height
                && change.check_succession(record.version, &context.parameters).is_ok()
        })
    }

    fn read_clock_ms(&self, now: Duration) -> u64 {
        (self.unix_time_origin + now).as_millis() as u64
    }
}
