//! The status of each key's stake, and how a handoff changes it, for any chain. Rules C14 to C17.

use std::{cmp::Reverse, collections::BTreeMap};

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::{Address, Amount, ProtocolVersion, PublicKey, StakeEntry, StakeTable};

use crate::{
    election::{Handoff, HeightContext},
    legacy::suspend_without_cap,
};

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Stake {
    pub public_key: PublicKey,
    pub owner: Address,
    pub amount: Amount,
    /// The term in which its owner unlocked it.
    pub unlocked_term: Option<u64>,
    /// The term in which the key signed nothing, until it resumes.
    pub suspended_term: Option<u64>,
    pub last_seated_term: Option<u64>,
    pub is_forfeited: bool,
    /// The part of `amount` that no stake table has listed since `suspended_term`. This field and
    /// the next two are zero until a handoff of version 2 sets them.
    pub suspended_amount: Amount,
    /// The certified time at which the last term ended whose draw read `suspended_amount`.
    pub suspended_time_ms: u64,
    /// The certified time at which `last_seated_term` ended.
    pub last_seated_time_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StakeStatus {
    Unstaked,
    Staked,
    /// The key signed nothing in `term`. Draws omit all or part of its stake until it resumes.
    Suspended {
        term: u64,
    },
    Forfeited,
}

impl Stake {
    pub fn new(public_key: PublicKey, owner: Address, amount: Amount) -> Self {
        Self {
            public_key,
            owner,
            amount,
            unlocked_term: None,
            suspended_term: None,
            last_seated_term: None,
            is_forfeited: false,
            suspended_amount: Amount(0),
            suspended_time_ms: 0,
            last_seated_time_ms: 0,
        }
    }

    pub fn get_status(&self) -> StakeStatus {
        if self.is_forfeited {
            return StakeStatus::Forfeited;
        }
        self.suspended_term.map_or(StakeStatus::Staked, |term| StakeStatus::Suspended { term })
    }

    pub fn end_suspension(&mut self) {
        (self.suspended_term, self.suspended_amount, self.suspended_time_ms) = Default::default();
    }

    /// Lowers `suspended_amount` to at most `max_amount`. The suspension ends if nothing is left.
    pub fn reduce_suspension(&mut self, max_amount: u64) {
        self.suspended_amount = self.suspended_amount.min(Amount(max_amount));
        if self.suspended_amount.0 == 0 {
            self.end_suspension();
        }
    }

    /// Returns the first term at whose start the stake can be released, given its seats so far.
    pub fn compute_release_term(&self, evidence_terms: u64) -> Option<u64> {
        let unlocked_term = self.unlocked_term.filter(|_| !self.is_forfeited)?;
        let last_evidence_term = self.last_seated_term.map_or(0, |term| term + evidence_terms);
        Some(unlocked_term.max(last_evidence_term) + 1)
    }

    /// Returns the earliest certified time at which version 2 releases the stake after its last seat.
    pub fn compute_release_time_ms(&self, context: &HeightContext) -> Option<u64> {
        let seated_term = self
            .last_seated_term
            .filter(|_| ProtocolVersion(context.parent.version).has_certified_time())?;
        let has_ended =
            seated_term < context.committee.get_record().term && self.last_seated_time_ms > 0;
        let end_time_ms = if has_ended { self.last_seated_time_ms } else { context.parent.time_ms };
        Some(end_time_ms.saturating_add(context.parameters.stake.lock_time_ms))
    }

    fn is_bonded(&self) -> bool {
        self.unlocked_term.is_none() && !self.is_forfeited
    }
}

/// What the chain must do after [`start_term`], besides storing the stakes.
#[derive(Debug, PartialEq, Eq)]
pub struct TermStart {
    /// The amounts that return to their owners.
    pub releases: Vec<(Address, Amount)>,
    /// What the draw for the following term reads.
    pub stake_table: StakeTable,
}

/// Applies `handoff`, which starts `term`, to the final `stakes`, whose amounts total below 2^64.
pub fn start_term(
    stakes: &mut BTreeMap<PublicKey, Stake>,
    term: u64,
    handoff: &Handoff,
) -> TermStart {
    for key in &handoff.seated_keys {
        stakes.entry(*key).and_modify(|stake| stake.last_seated_term = Some(term));
    }
    let mut releases = Vec::new();
    stakes.retain(|_, stake| {
        if ProtocolVersion(handoff.version).has_certified_time() {
            record_times(stake, term, handoff.time_ms);
        }
        let Some(amount) = compute_release(stake, term, handoff) else { return true };
        releases.push((stake.owner, amount));
        stake.amount.0 -= amount.0;
        stake.end_suspension();
        stake.amount.0 > 0
    });
    let omitted_amounts = match ProtocolVersion(handoff.version).has_suspension_cap() {
        false => suspend_without_cap(stakes, term - 1, handoff),
        true => suspend_within_cap(stakes, term - 1, handoff),
    };
    let entries = stakes.values().filter(|stake| stake.is_bonded()).filter_map(|stake| {
        let amount = stake.amount.0 - omitted_amounts.get(&stake.public_key).unwrap_or(&0);
        // A suspended key stays listed, so that it does not return as a new one (rule C19).
        (amount > 0 || ProtocolVersion(handoff.version).has_new_key_minimum())
            .then_some(StakeEntry { public_key: stake.public_key, amount: Amount(amount) })
    });
    TermStart { releases, stake_table: StakeTable { entries: entries.collect() } }
}

/// Rule C14. A field that is zero belongs to a seat or a suspension from version 1.
fn record_times(stake: &mut Stake, term: u64, time_ms: u64) {
    if let Some(seated_term) = stake.last_seated_term
        && (term <= seated_term + 1 || stake.last_seated_time_ms == 0)
    {
        stake.last_seated_time_ms = time_ms;
    }
    if let Some(suspended_term) = stake.suspended_term {
        if term <= suspended_term + 2 || stake.suspended_time_ms == 0 {
            stake.suspended_time_ms = time_ms;
        }
        if stake.suspended_amount.0 == 0 {
            stake.suspended_amount = stake.amount;
        }
    }
}

/// Returns the part of `stake` that has backed no seat for the evidence period. Rules C15 and C17.
fn compute_release(stake: &Stake, term: u64, handoff: &Handoff) -> Option<Amount> {
    let parameters = &handoff.parameters;
    let has_period_passed = |last_term: u64, end_time_ms: u64| {
        let release_time_ms = end_time_ms.saturating_add(parameters.stake.lock_time_ms);
        term > last_term + parameters.evidence_terms
            && (!ProtocolVersion(handoff.version).has_certified_time()
                || handoff.time_ms >= release_time_ms)
    };
    let is_liable = stake
        .last_seated_term
        .is_some_and(|last_term| !has_period_passed(last_term, stake.last_seated_time_ms));
    if !stake.is_bonded() {
        return (!stake.is_forfeited && !is_liable).then_some(stake.amount);
    }
    let has_expired = ProtocolVersion(handoff.version).has_suspension_cap()
        && has_period_passed(stake.suspended_term? + 1, stake.suspended_time_ms);
    // A cohort of version 1 keeps its seats for several terms after the suspension.
    (has_expired && (stake.suspended_amount < stake.amount || !is_liable))
        .then_some(stake.suspended_amount)
}

/// Rule C16. Returns the amounts that the stake table omits.
fn suspend_within_cap(
    stakes: &mut BTreeMap<PublicKey, Stake>,
    absent_term: u64,
    handoff: &Handoff,
) -> BTreeMap<PublicKey, u64> {
    let mut candidates = Vec::from_iter(stakes.values_mut().filter(|stake| stake.is_bonded()));
    // Stake that never had a seat may be outside the table (rule C19), and must not raise the cap.
    candidates.retain(|stake| {
        !ProtocolVersion(handoff.version).has_new_key_minimum() || stake.last_seated_term.is_some()
    });
    let bonded_total: u128 = candidates.iter().map(|stake| u128::from(stake.amount.0)).sum();
    let cap = compute_cap(bonded_total, handoff);
    if ProtocolVersion(handoff.version).has_suspension_cut() {
        cut_suspensions(&mut candidates, cap, handoff);
    }
    let suspended_total = candidates.iter().map(|stake| stake.suspended_amount.0).sum();
    let mut budget = u64::try_from(cap).unwrap_or(u64::MAX).saturating_sub(suspended_total);

    candidates.retain(|stake| {
        stake.suspended_term.is_some() || handoff.absent_keys.contains(&stake.public_key)
    });
    candidates.sort_by_key(|stake| {
        (stake.suspended_term.unwrap_or(absent_term), Reverse(stake.amount), stake.public_key)
    });
    let allocate_budget = |stake: &mut Stake| {
        let allocation = budget.min(stake.amount.0 - stake.suspended_amount.0);
        let omitted_amount = stake.suspended_amount.0 + allocation;
        budget -= allocation;
        if stake.suspended_term.is_none() && allocation > 0 {
            (stake.suspended_term, stake.suspended_amount) =
                (Some(absent_term), Amount(allocation));
        }
        (stake.public_key, omitted_amount)
    };
    candidates.into_iter().map(allocate_budget).collect()
}

fn compute_cap(total: u128, handoff: &Handoff) -> u128 {
    total * u128::from(handoff.parameters.stake.max_suspended_percent) / 100
}

/// Returns how much must stay suspended, so that the keys that signed hold three quarters of the table.
/// A quorum needs only two thirds, but the rest may be lost keys, and another signer may fail.
fn compute_required_suspension(stakes: &[&mut Stake], handoff: &Handoff) -> u128 {
    let (mut silent_total, mut signing_total) = (0, 0);
    for stake in stakes {
        // A key without a seat cannot be absent, and an earlier cut may have ended its suspension.
        match stake.suspended_term.is_none() && handoff.credited_keys.contains(&stake.public_key) {
            true => signing_total += u128::from(stake.amount.0),
            false => silent_total += u128::from(stake.amount.0),
        }
    }
    u128::saturating_sub(silent_total, signing_total / 3)
}

/// Lowers the suspended amounts to `cap`, which shrinks when other stake leaves. What a recovery suspended
/// stays. An excess from an earlier version or cap stays as far as its keys could halt finality.
fn cut_suspensions(stakes: &mut [&mut Stake], mut cap: u128, handoff: &Handoff) {
    let suspended_total: u128 = stakes.iter().map(|it| u128::from(it.suspended_amount.0)).sum();
    let previous_cap = compute_cap(handoff.drawn_table.sum_amounts() + suspended_total, handoff);
    if suspended_total > previous_cap {
        if !ProtocolVersion(handoff.version).has_inherited_suspension_cut() {
            return;
        }
        cap = cap.max(compute_required_suspension(stakes, handoff));
    }
    // Only a member can be absent.
    let is_from_recovery = |stake: &Stake| {
        stake.suspended_term == Some(0) && !handoff.genesis_keys.contains(&stake.public_key)
    };
    let mut remainder = u64::try_from(cap).unwrap_or(u64::MAX);
    stakes.sort_by_cached_key(|it| (!is_from_recovery(it), it.suspended_term, Reverse(it.amount)));
    for stake in stakes {
        if !is_from_recovery(stake) {
            stake.reduce_suspension(remainder);
        }
        remainder = remainder.saturating_sub(stake.suspended_amount.0);
    }
}
