//! The final stake outputs, and each key's stake (rules B12, B13 and C21).

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::{
    Amount, Hash, Parameters, ProtocolVersion, PublicKey, Seats, SignatureScheme, StakeEntry,
    StakeRegistration, StakeTable, StakeUpdate, StakeUpdateKind, encode,
};
use pawl_finality::{
    election::Handoff,
    sortition::remove_small_new_keys,
    stake::{Stake, start_term},
};
use pawl_store::{Batch, Store, StoreResult, Table, decode_value};
use serde::{Deserialize, Serialize};
use tracing::warn;

use super::stake_floor::LastingStake;
use crate::{BitcoinGenesis, BlockTransaction, StakeLock, convert_hash, stake_script::parse_lock};

/// Key of the current term.
const TERM_KEY: &[u8] = b"bitcoin/term";
/// Key of the greatest recent total of a stake table, and its certified time.
const PEAK_TOTAL_KEY: &[u8] = b"bitcoin/peak_total";
const LASTING_STAKE_KEY: &[u8] = b"bitcoin/lasting_stake";
/// Key of the outputs that were locked during a suspension, each with its `suspended_term`.
const TOP_UPS_KEY: &[u8] = b"bitcoin/top_ups";

/// A transaction hash and an output index.
type Outpoint = (Hash, u32);

/// A final stake output that no final transaction has spent.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct StakeOutput {
    pub transaction_hash: Hash,
    pub output_index: u32,
    pub public_key: PublicKey,
    pub amount: Amount,
    /// The part of `amount` that counts as stake. Zero once the output is retired (rules B13 and C21).
    pub staked_amount: Amount,
    pub lock: StakeLock,
}

pub(crate) enum StakeEvent {
    Locked(Box<(StakeOutput, StakeRegistration)>),
    Spent(Outpoint),
}

impl StakeEvent {
    pub fn extract_events(transaction: &BlockTransaction) -> impl Iterator<Item = Self> {
        // Spending a stake output takes a signature and a script.
        let inputs = transaction.body.input.iter().filter(|input| input.witness.len() == 2);
        let outpoints =
            inputs.map(|it| (convert_hash(it.previous_output.txid), it.previous_output.vout));
        let lock = parse_lock(&transaction.body).map(|(lock, registration)| {
            let amount = Amount(transaction.body.output[0].value.to_sat());
            let output = StakeOutput {
                transaction_hash: transaction.hash,
                output_index: 0,
                public_key: registration.public_key,
                amount,
                staked_amount: amount,
                lock,
            };
            Self::Locked(Box::new((output, registration)))
        });
        outpoints.map(Self::Spent).chain(lock)
    }
}

/// The `amount` of each key's stake is the sum of the `staked_amount` of its outputs.
pub(crate) struct Stakes {
    scheme: Arc<dyn SignatureScheme>,
    /// The protocol version of the current term.
    pub version: u16,
    term: u64,
    stakes: BTreeMap<PublicKey, Stake>,
    outputs: BTreeMap<Outpoint, StakeOutput>,
    /// The value at [`PEAK_TOTAL_KEY`], from the first handoff of version 4.
    peak_total: Option<(u128, u64)>,
    /// From the first handoff of version 5.
    lasting_stake: Option<LastingStake>,
    genesis_total: u128,
    /// The value at [`TOP_UPS_KEY`], from version 4.
    top_ups: BTreeMap<Outpoint, u64>,
}

/// Returns whether the lock of `output` outlasts the evidence period of the term that `handoff` starts.
fn is_locked(output: &StakeOutput, handoff: &Handoff) -> bool {
    output
        .lock
        .is_locked_until(handoff.time_ms.saturating_add(handoff.parameters.stake.lock_time_ms))
}

fn load_rows<T: BorshDeserialize>(store: &dyn Store, table: Table) -> StoreResult<Vec<T>> {
    let rows = store.scan(table, &[], u32::MAX as usize)?;
    rows.iter().map(|(key, value)| decode_value(table, key, value)).collect()
}

impl Stakes {
    /// Resumes from `store`, or writes the stake of `genesis`, whose first committee has `seated_keys`.
    pub fn open(
        store: &dyn Store,
        scheme: Arc<dyn SignatureScheme>,
        genesis: &BitcoinGenesis,
        seated_keys: impl Iterator<Item = PublicKey>,
    ) -> StoreResult<Self> {
        let mut state = Self {
            scheme,
            version: genesis.version,
            term: 0,
            stakes: BTreeMap::new(),
            outputs: BTreeMap::new(),
            peak_total: store.load(Table::Metadata, PEAK_TOTAL_KEY)?,
            lasting_stake: store.load(Table::Metadata, LASTING_STAKE_KEY)?,
            top_ups: store.load(Table::Metadata, TOP_UPS_KEY)?.unwrap_or_default(),
            genesis_total: genesis.stakes.iter().map(|stake| u128::from(stake.amount.0)).sum(),
        };
        if let Some(term) = store.load(Table::Metadata, TERM_KEY)? {
            let (stakes, outputs) =
                (load_rows(store, Table::Stakes)?, load_rows(store, Table::StakeOutputs)?);
            state.term = term;
            state.stakes.extend(stakes.into_iter().map(|it: Stake| (it.public_key, it)));
            state.outputs.extend(
                outputs
                    .into_iter()
                    .map(|it: StakeOutput| ((it.transaction_hash, it.output_index), it)),
            );
            return Ok(state);
        }
        let mut batch = Batch::default();
        for stake in &genesis.stakes {
            let output = StakeOutput {
                transaction_hash: stake.transaction_hash,
                output_index: stake.output_index,
                public_key: stake.registration.public_key,
                amount: stake.amount,
                staked_amount: stake.amount,
                lock: stake.lock,
            };
            state.add_output(output, &mut batch);
        }
        for key in seated_keys {
            state.edit_stake(&key, &mut batch, |stake| stake.last_seated_term = Some(0));
        }
        batch.put(Table::Metadata, TERM_KEY, &state.term);
        store.write(batch).map(|()| state)
    }

    pub fn get_stake(&self, key: &PublicKey) -> Option<&Stake> {
        self.stakes.get(key)
    }

    pub fn iter_outputs(&self) -> impl Iterator<Item = &StakeOutput> {
        self.outputs.values()
    }

    /// Returns the Unix time, in seconds, after which less than half of the stake of `key` is locked.
    /// If no output counts, that is the end of its last lock.
    pub fn find_lock_end(&self, key: &PublicKey) -> Option<u32> {
        let outputs = self.outputs.values().filter(|output| output.public_key == *key);
        let mut locks = Vec::from_iter(outputs.map(|it| (it.lock.lock_time, it.staked_amount.0)));
        locks.sort_unstable();
        let (total, mut ended_amount) = (locks.iter().map(|lock| lock.1).sum::<u64>(), 0);
        let lock = locks.iter().find(|(_, amount)| {
            ended_amount += amount;
            ended_amount > total / 2
        });
        lock.or(locks.last()).map(|(lock_time, _)| *lock_time)
    }

    fn edit_stake(&mut self, key: &PublicKey, batch: &mut Batch, edit: impl FnOnce(&mut Stake)) {
        if let Some(stake) = self.stakes.get_mut(key) {
            edit(stake);
            batch.put(Table::Stakes, &key.0, stake);
        }
    }

    pub(super) fn add_output(&mut self, output: StakeOutput, batch: &mut Batch) {
        let (key, owner) = (output.public_key, output.lock.owner_key.compute_address());
        self.stakes.entry(key).or_insert_with(|| Stake::new(key, owner, Amount(0)));
        self.edit_stake(&key, batch, |stake| {
            stake.amount.0 += output.staked_amount.0;
            stake.unlocked_term = None;
        });
        let outpoint = (output.transaction_hash, output.output_index);
        if let Some(term) =
            self.stakes[&key].suspended_term.filter(|_| ProtocolVersion(self.version).has_top_ups())
        {
            self.top_ups.retain(|outpoint, _| self.outputs.contains_key(outpoint));
            self.top_ups.insert(outpoint, term);
            batch.put(Table::Metadata, TOP_UPS_KEY, &self.top_ups);
        }
        batch.put(Table::StakeOutputs, &encode(&outpoint), &output);
        self.outputs.insert(outpoint, output);
    }

    /// Returns whether the output at `outpoint` was locked during its key's current suspension.
    fn is_top_up(&self, outpoint: &Outpoint) -> bool {
        let stake = self.outputs.get(outpoint).and_then(|it| self.stakes.get(&it.public_key));
        let suspended_term = stake.and_then(|stake| stake.suspended_term);
        suspended_term.is_some_and(|term| self.top_ups.get(outpoint) == Some(&term))
    }

    /// Stops counting the output at `outpoint` as stake.
    fn retire_output(&mut self, outpoint: &Outpoint, batch: &mut Batch) {
        let reduces_suspension =
            ProtocolVersion(self.version).has_top_ups() && !self.is_top_up(outpoint);
        let Some(output) = self.outputs.get_mut(outpoint).filter(|it| it.staked_amount.0 > 0)
        else {
            return;
        };
        let (key, amount, term) =
            (output.public_key, std::mem::take(&mut output.staked_amount), self.term);
        batch.put(Table::StakeOutputs, &encode(outpoint), output);
        self.edit_stake(&key, batch, |stake| {
            stake.amount.0 -= amount.0;
            // A suspension must not pass from an ended lock to a later one.
            if reduces_suspension {
                stake.reduce_suspension(stake.suspended_amount.0.saturating_sub(amount.0));
            }
            stake.suspended_amount = stake.suspended_amount.min(stake.amount);
            if stake.amount.0 == 0 {
                stake.unlocked_term = Some(term);
            }
        });
    }

    /// Applies the `events` of a checkpoint with the certified `time_ms`.
    pub fn apply_events(
        &mut self,
        events: Vec<StakeEvent>,
        parameters: &Parameters,
        time_ms: u64,
        batch: &mut Batch,
    ) {
        for event in events {
            match event {
                StakeEvent::Spent(outpoint) => {
                    self.retire_output(&outpoint, batch);
                    if self.outputs.remove(&outpoint).is_some() {
                        batch.delete(Table::StakeOutputs, &encode(&outpoint));
                    }
                }
                StakeEvent::Locked(lock) => {
                    let (output, registration) = *lock;
                    let (owner_key, version) =
                        (output.lock.owner_key, ProtocolVersion(self.version));
                    // The pairings come last, so that each costs a locked minimum stake.
                    if output.amount >= parameters.minimum_stake
                        && output
                            .lock
                            .is_locked_until(time_ms.saturating_add(parameters.stake.lock_time_ms))
                        && owner_key
                            .verify_registration(&registration, &*self.scheme, version)
                            .is_ok()
                    {
                        self.add_output(output, batch);
                    }
                }
            }
        }
    }

    /// Rule B17.
    pub fn apply_updates(&mut self, updates: &[StakeUpdate], batch: &mut Batch) {
        for StakeUpdate { public_key, kind } in updates {
            self.edit_stake(public_key, batch, |stake| match kind {
                StakeUpdateKind::Exclude => stake.is_forfeited = true,
                StakeUpdateKind::Resume => stake.end_suspension(),
            });
        }
    }

    fn retire_ended_outputs(&mut self, handoff: &Handoff, batch: &mut Batch) {
        let ended = self.outputs.iter().filter(|(_, output)| !is_locked(output, handoff));
        for outpoint in Vec::from_iter(ended.map(|(outpoint, _)| *outpoint)) {
            self.retire_output(&outpoint, batch);
        }
    }

    /// Returns the total that the next table would have before suspensions, with the outputs that `is_counted`.
    fn sum_listed_outputs(
        &self,
        drawn_table: &StakeTable,
        seat_count: Seats,
        is_counted: impl Fn(&StakeOutput) -> bool,
    ) -> u128 {
        let mut amounts = BTreeMap::new();
        for output in self.outputs.values().filter(|output| is_counted(output)) {
            *amounts.entry(output.public_key).or_insert(0) += output.staked_amount.0;
        }
        amounts.retain(|key, _| self.stakes.get(key).is_some_and(|stake| !stake.is_forfeited));
        let entries = amounts
            .into_iter()
            .map(|(public_key, amount)| StakeEntry { public_key, amount: Amount(amount) });
        let mut table = StakeTable { entries: entries.collect() };
        remove_small_new_keys(&mut table, drawn_table, seat_count);
        table.sum_amounts()
    }

    /// Returns the stake that must be locked before a handoff stops repeating `drawn_table`. Rule C21.
    pub fn compute_shortfall(&self, drawn_table: &StakeTable, seat_count: Seats) -> Amount {
        let total = self.sum_listed_outputs(drawn_table, seat_count, |_| true);
        let shortfall = self.lasting_stake.map_or(0, |it| it.compute_shortfall(total));
        Amount(shortfall.try_into().unwrap_or(u64::MAX))
    }

    /// Returns the total that the seats' holders had when they were last drawn.
    fn get_drawn_total(&self, handoff: &Handoff) -> u128 {
        match handoff.drawn_table.sum_amounts() {
            // The seats have kept their holders, by the rule of version 4 or because no stake was left.
            0 => self.peak_total.map_or(self.genesis_total, |(total, _)| total),
            drawn_total => drawn_total,
        }
    }

    /// Applies `handoff`, and returns the stake that the next draw reads.
    pub fn start_term(&mut self, handoff: &Handoff, batch: &mut Batch) -> StakeTable {
        if !ProtocolVersion(self.version).has_stake_floor() {
            self.retire_ended_outputs(handoff, batch);
            let stake_table = self.update_stakes(handoff, batch);
            return self.apply_peak(stake_table, handoff, batch);
        }
        let mut lasting_stake = (self.lasting_stake)
            .unwrap_or_else(|| LastingStake::new(self.get_drawn_total(handoff), handoff.time_ms));
        let (drawn_table, seat_count) = (&handoff.drawn_table, handoff.parameters.seat_count);
        let locked_total =
            self.sum_listed_outputs(drawn_table, seat_count, |it| is_locked(it, handoff));
        if lasting_stake.allows_retirement(locked_total) {
            self.retire_ended_outputs(handoff, batch);
        }
        let total = self.sum_listed_outputs(drawn_table, seat_count, |_| true);
        let stake_table = self.update_stakes(handoff, batch);
        let is_drawn = lasting_stake.is_sufficient(total);
        if !is_drawn {
            let lasting_stake = lasting_stake.get_amount();
            warn!(
                total,
                lasting_stake,
                "much stake was withdrawn, so the draw reads the previous stake table"
            );
        }
        lasting_stake.record_total(total, handoff.time_ms, handoff.parameters.stake.lock_time_ms);
        batch.put(Table::Metadata, LASTING_STAKE_KEY, self.lasting_stake.insert(lasting_stake));
        if is_drawn {
            return stake_table;
        }
        let mut previous_table = handoff.drawn_table.clone();
        let is_forfeited = |key| self.stakes.get(&key).is_some_and(|stake| stake.is_forfeited);
        previous_table.entries.retain(|entry| !is_forfeited(entry.public_key));
        previous_table
    }

    /// Applies rules C14 to C17, and returns the table of the stake that remains.
    fn update_stakes(&mut self, handoff: &Handoff, batch: &mut Batch) -> StakeTable {
        self.term += 1;
        batch.put(Table::Metadata, TERM_KEY, &self.term);
        let top_ups =
            BTreeSet::from_iter(self.top_ups.keys().copied().filter(|it| self.is_top_up(it)));
        let previous_stakes = self.stakes.clone();
        let stake_table = start_term(&mut self.stakes, self.term, handoff).stake_table;
        let mut released_amounts = BTreeMap::new();
        for (key, previous) in previous_stakes {
            let stake = self.stakes.get(&key);
            released_amounts.insert(key, previous.amount.0 - stake.map_or(0, |it| it.amount.0));
            match stake {
                None => batch.delete(Table::Stakes, &key.0),
                Some(stake) if *stake == previous => {}
                Some(stake) => batch.put(Table::Stakes, &key.0, stake),
            }
        }
        // Stake that stayed suspended no longer counts (rule C17), although its coins stay locked.
        let mut outputs = Vec::from_iter(&mut self.outputs);
        if ProtocolVersion(self.version).has_top_ups() {
            outputs.sort_by_key(|(outpoint, output)| {
                (top_ups.contains(outpoint), output.lock.lock_time)
            });
        }
        for (outpoint, output) in outputs {
            let Some(remainder) = released_amounts.get_mut(&output.public_key) else { continue };
            let amount = output.staked_amount.0.min(*remainder);
            if amount > 0 {
                *remainder -= amount;
                output.staked_amount.0 -= amount;
                batch.put(Table::StakeOutputs, &encode(outpoint), output);
            }
        }
        stake_table
    }

    /// In version 4, empties `stake_table` if it is below one seat's share of its peak. Rule B13.
    fn apply_peak(
        &mut self,
        mut stake_table: StakeTable,
        handoff: &Handoff,
        batch: &mut Batch,
    ) -> StakeTable {
        if !ProtocolVersion(self.version).has_stake_peak() {
            return stake_table;
        }
        remove_small_new_keys(
            &mut stake_table,
            &handoff.drawn_table,
            handoff.parameters.seat_count,
        );
        let total = stake_table.sum_amounts();
        let previous_total = self.get_drawn_total(handoff);
        let (peak_total, peak_time_ms) =
            self.peak_total.get_or_insert((previous_total, handoff.time_ms));
        let is_drawn = total * u128::from(handoff.parameters.seat_count) >= *peak_total;
        let peak_age_ms = handoff.time_ms.saturating_sub(*peak_time_ms);
        if is_drawn
            && (total >= *peak_total || peak_age_ms >= handoff.parameters.stake.lock_time_ms)
        {
            (*peak_total, *peak_time_ms) = (total, handoff.time_ms);
        }
        batch.put(Table::Metadata, PEAK_TOTAL_KEY, &(*peak_total, *peak_time_ms));
        if !is_drawn {
            // Rule C5.
            warn!(
                total,
                peak_total = *peak_total,
                "the stake is below one seat's share of its peak, so the seats keep their holders"
            );
            stake_table.entries.clear();
        }
        stake_table
    }
}

#[cfg(test)]
mod tests {
    use pawl_certificate::Bls;
    use pawl_store::MemoryStore;

    use super::*;

    /// Returns the amounts in the first table of version 4. The genesis has a lock of 3,000 units that
    /// has ended. Each pair of `amounts` is another key's stake, and its amount in the previous table.
    fn list_drawn_amounts(ended_drawn_amount: u64, amounts: &[(u64, u64)]) -> Vec<u64> {
        let mut genesis = BitcoinGenesis { version: 4, ..crate::genesis::tests::create_genesis() };
        let lock = StakeLock { lock_time: u32::MAX, ..genesis.stakes[0].lock };
        genesis.stakes.truncate(1);
        genesis.stakes[0].amount = Amount(3000);
        genesis.stakes[0].lock.lock_time = (genesis.time_ms / 1000) as u32;
        let (store, scheme) = (MemoryStore::default(), Arc::new(Bls::default()));
        let mut stakes = Stakes::open(&store, scheme, &genesis, std::iter::empty()).unwrap();
        let mut drawn_amounts =
            BTreeMap::from([(genesis.stakes[0].registration.public_key, ended_drawn_amount)]);
        for (output_index, &(amount, drawn_amount)) in (100..).zip(amounts) {
            let (mut public_key, amount) =
                (genesis.stakes[0].registration.public_key, Amount(amount));
            public_key.0.fill(output_index as u8);
            let transaction_hash = Hash::ZERO;
            let output = StakeOutput {
                transaction_hash,
                output_index,
                public_key,
                amount,
                staked_amount: amount,
                lock,
            };
            stakes.add_output(output, &mut Batch::default());
            drawn_amounts.insert(public_key, drawn_amount);
        }
        let entries = (drawn_amounts.into_iter().filter(|(_, amount)| *amount > 0))
            .map(|(public_key, amount)| StakeEntry { public_key, amount: Amount(amount) });
        let handoff = Handoff {
            version: 4,
            parameters: Parameters { seat_count: 300, ..genesis.parameters },
            time_ms: genesis.time_ms,
            drawn_table: StakeTable { entries: entries.collect() },
            ..Handoff::default()
        };
        let table = stakes.start_term(&handoff, &mut Batch::default());
        table.entries.iter().map(|entry| entry.amount.0).collect()
    }

    #[test]
    fn open_registration_locks_stake_from_version_5() {
        let key = pawl_signer::BlsSecretKey::from_seed(&[1; 32]);
        let other_owner = crate::OwnerKey([3; 33]).compute_address();
        for (version, owner, expected_count) in
            [(4, crate::ANY_OWNER, 0), (5, crate::ANY_OWNER, 1), (5, other_owner, 0)]
        {
            let genesis = BitcoinGenesis { version, ..crate::genesis::tests::create_genesis() };
            let (store, scheme) = (MemoryStore::default(), Arc::new(Bls::default()));
            let mut stakes = Stakes::open(&store, scheme, &genesis, std::iter::empty()).unwrap();
            let registration = pawl_signer::create_registration(&key, &owner);
            let crate::GenesisStake { transaction_hash, amount, lock, .. } = genesis.stakes[0];
            let public_key = registration.public_key;
            let output = StakeOutput {
                transaction_hash,
                output_index: 9,
                public_key,
                amount,
                staked_amount: amount,
                lock,
            };
            let events = [StakeEvent::Locked(Box::new((output, registration)))];
            stakes.apply_events(
                events.into(),
                &genesis.parameters,
                genesis.time_ms,
                &mut Batch::default(),
            );
            assert_eq!(
                stakes.outputs.len(),
                genesis.stakes.len() + expected_count,
                "{version} {owner}"
            );
        }
    }

    #[test]
    fn trivial_stake_is_not_drawn_if_all_locks_have_ended_in_version_3() {
        assert_eq!(list_drawn_amounts(0, &[(9, 0)]), [0u64; 0]);
        assert_eq!(list_drawn_amounts(0, &[(10, 0)]), [10]);
    }

    /// An empty table would leave all seats with the first key.
    #[test]
    fn draws_continue_if_a_small_stake_has_won_the_seats_in_version_3() {
        assert_eq!(list_drawn_amounts(0, &[(5, 5), (1, 0)]), [5, 1]);
    }

    #[test]
    fn lock_that_the_table_omits_does_not_count_against_the_peak() {
        assert_eq!(list_drawn_amounts(3000, &[(3, 3), (9, 0)]), [0u64; 0]);
        assert_eq!(list_drawn_amounts(3000, &[(3, 3), (9, 9)]), [3, 9]);
    }
}
