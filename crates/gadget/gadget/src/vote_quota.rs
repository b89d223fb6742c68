//! Charges voter messages to their senders, in time (rule S9).

use std::{collections::BTreeMap, time::Duration};

use pawl_agreement::VoterMessage;
use pawl_certificate::{Committee, MAX_SEATS, PublicKey};

/// The members together have one part in this many of the node's time reserved, divided by seats.
const RESERVED_SHARE_DIVISOR: u32 = 4;
/// A member may use its share of this much time in advance: 25 ms of work for 1 seat of 300.
const MAX_DEBT: Duration = Duration::from_secs(30);
/// Beyond the members of two committees, the entries without debt are removed.
const MAX_ENTRIES: usize = 2 * MAX_SEATS as usize;

/// Returns the estimated time to handle `message` and to reply. A member can cause other pairings
/// only once per step of the protocol, because an invalid signature excludes it (rule A9).
pub(crate) fn estimate_cost(message: &VoterMessage) -> Duration {
    match message {
        // A query reads and sends a certificate. An answer can cost a pairing each time.
        VoterMessage::Query { .. } | VoterMessage::Answer(_) => Duration::from_micros(1200),
        // Each sample reads a block's record.
        VoterMessage::PivotTimeQuery(query) => {
            Duration::from_micros(100 + 2 * query.iter_sampled_heights().count() as u64)
        }
        _ => Duration::from_micros(100),
    }
}

/// Time that only the members can use, so that no other peer's traffic displaces a vote. It is kept
/// per key, so reconnecting gains nothing.
#[derive(Default)]
pub(crate) struct MemberQuota {
    /// Each member has used its share until this time.
    busy_until: BTreeMap<PublicKey, Duration>,
}

impl MemberQuota {
    /// Charges `cost` to `key`. Returns false if `key` is not in `committee` or has used its share.
    pub fn charge_member(
        &mut self,
        now: Duration,
        committee: &Committee,
        key: &PublicKey,
        cost: Duration,
    ) -> bool {
        let Some(index) = committee.find_member(key) else { return false };
        let seats = committee.get_record().members[usize::from(index)].seats;
        if self.busy_until.len() > MAX_ENTRIES {
            self.busy_until.retain(|_, busy_until| *busy_until > now);
        }
        let busy_until = self.busy_until.entry(*key).or_default();
        let is_within_share = *busy_until < now + MAX_DEBT;
        if is_within_share {
            let debt = cost * RESERVED_SHARE_DIVISOR * committee.get_total_seats() / seats;
            *busy_until = now.max(*busy_until) + debt;
        }
        is_within_share
    }
}
