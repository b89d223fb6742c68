//! Seeded histories of locks and withdrawals, against the guarantees of rule C21.

use std::{collections::BTreeMap, sync::Arc};

use pawl_certificate::{Amount, Bls, Hash, Parameters, PublicKey, StakeTable};
use pawl_finality::{election::Handoff, sortition::remove_small_new_keys};
use pawl_store::{Batch, MemoryStore, Store};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::stakes::{StakeEvent, StakeOutput, Stakes};
use crate::{BitcoinGenesis, GenesisStake, StakeLock};

/// A term takes a day, and a period 14.
const DAY_MS: u64 = 24 * 3600 * 1000;
const PERIOD_DAYS: u64 = 14;
/// The keys from this index on are the attacker's.
const FIRST_ATTACKER_KEY: u8 = 100;

struct Network {
    genesis: BitcoinGenesis,
    store: MemoryStore,
    stakes: Stakes,
    day: u64,
    output_count: u32,
    /// The newest table that has stake, which therefore holds the seats.
    seated_table: StakeTable,
    handoff: Handoff,
}

fn create_key(index: u8) -> PublicKey {
    PublicKey([index; 48])
}

fn open_stakes(store: &MemoryStore, genesis: &BitcoinGenesis) -> Stakes {
    Stakes::open(store, Arc::new(Bls::default()), genesis, std::iter::empty()).unwrap()
}

impl Network {
    /// Each of `locks` is a key's index, its amount, and the day on which its lock ends.
    fn new(version: u16, locks: &[(u8, u64, u64)]) -> Self {
        let mut genesis = BitcoinGenesis { version, ..crate::genesis::tests::create_genesis() };
        let template = genesis.stakes[0].clone();
        let stakes = (0..).zip(locks).map(|(output_index, &(index, amount, end_day))| {
            let mut stake =
                GenesisStake { output_index, amount: Amount(amount), ..template.clone() };
            stake.registration.public_key = create_key(index);
            stake.lock.lock_time = ((genesis.time_ms + end_day * DAY_MS) / 1000) as u32;
            stake
        });
        genesis.stakes = stakes.collect();
        let (store, table) = (MemoryStore::default(), genesis.create_gadget_genesis().stake_table);
        let handoff = Handoff {
            version,
            parameters: Parameters::DEFAULT,
            time_ms: genesis.time_ms,
            drawn_table: table.clone(),
            ..Handoff::default()
        };
        let (stakes, output_count) = (open_stakes(&store, &genesis), locks.len() as u32);
        Self { genesis, store, stakes, day: 0, output_count, seated_table: table, handoff }
    }

    fn lock_coins(&mut self, index: u8, amount: u64, day_count: u64) {
        let lock_time = ((self.handoff.time_ms + day_count * DAY_MS) / 1000) as u32;
        let output = StakeOutput {
            transaction_hash: Hash::ZERO,
            output_index: self.output_count,
            public_key: create_key(index),
            amount: Amount(amount),
            staked_amount: Amount(amount),
            lock: StakeLock { lock_time, ..self.genesis.stakes[0].lock },
        };
        self.output_count += 1;
        let mut batch = Batch::default();
        self.stakes.add_output(output, &mut batch);
        self.store.write(batch).unwrap();
    }

    /// Spends the outputs of the keys that `is_selected`, if their locks have ended. Returns their sum.
    fn withdraw_coins(&mut self, mut is_selected: impl FnMut(u8) -> bool) -> u64 {
        let time_ms = self.handoff.time_ms;
        let ended = self.stakes.iter_outputs().filter(|it| !it.lock.is_locked_until(time_ms));
        let outputs = Vec::from_iter(ended.filter(|it| is_selected(it.public_key.0[0])).cloned());
        let events =
            outputs.iter().map(|it| StakeEvent::Spent((it.transaction_hash, it.output_index)));
        let mut batch = Batch::default();
        self.stakes.apply_events(events.collect(), &Parameters::DEFAULT, time_ms, &mut batch);
        self.store.write(batch).unwrap();
        outputs.iter().map(|it| it.amount.0).sum()
    }

    /// Executes a handoff as the election does, and restarts.
    fn end_day(&mut self) {
        (self.day, self.handoff.time_ms) = (self.day + 1, self.handoff.time_ms + DAY_MS);
        self.handoff.seated_keys =
            self.seated_table.entries.iter().map(|it| it.public_key).collect();
        let mut batch = Batch::default();
        let mut table = self.stakes.start_term(&self.handoff, &mut batch);
        self.store.write(batch).unwrap();
        self.stakes = open_stakes(&self.store, &self.genesis);
        remove_small_new_keys(&mut table, &self.handoff.drawn_table, 300);
        if table.sum_amounts() > 0 {
            self.seated_table = table.clone();
        }
        self.handoff.drawn_table = table;
    }

    fn run_until(&mut self, day: u64) {
        (self.day..day).for_each(|_| self.end_day());
    }

    /// Returns the share of the seats that the keys which `is_selected` hold.
    fn compute_share(&self, is_selected: impl Fn(u8) -> bool) -> f64 {
        let entries = self.seated_table.entries.iter().filter(|it| is_selected(it.public_key.0[0]));
        entries.map(|it| it.amount.0 as f64).sum::<f64>() / self.seated_table.sum_amounts() as f64
    }

    fn is_backed_by_coins(&self) -> bool {
        let mut coins = BTreeMap::new();
        for output in self.stakes.iter_outputs() {
            *coins.entry(output.public_key).or_insert(0) += output.amount.0;
        }
        let mut entries = self.seated_table.entries.iter();
        entries.all(|it| it.amount.0 <= *coins.get(&it.public_key).unwrap_or(&0))
    }
}

/// The honest locks stop counting from day 16 to 30, and their owners lock nothing again. An attacker with
/// `percent` of the first total moves its coins between keys. Runs while `observe` returns true.
fn play_attack(
    version: u16,
    seed: u64,
    percent: u64,
    withdrawal_rate: f64,
    mut observe: impl FnMut(&Network) -> bool,
) {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let (key_count, last_end_day) = (rng.random_range(1..20), rng.random_range(30..45));
    let mut locks = Vec::from_iter((0..key_count).map(|index| {
        (index, 1_000_000 << rng.random_range(0..5), rng.random_range(30..=last_end_day))
    }));
    let mut free_amount = locks.iter().map(|it| it.1).sum::<u64>() * percent / (100 - percent);
    locks.push((FIRST_ATTACKER_KEY, std::mem::take(&mut free_amount), rng.random_range(15..60)));
    let mut network = Network::new(version, &locks);
    while observe(&network) {
        network
            .withdraw_coins(|index| index < FIRST_ATTACKER_KEY && rng.random_bool(withdrawal_rate));
        free_amount +=
            network.withdraw_coins(|index| index >= FIRST_ATTACKER_KEY && rng.random_bool(0.7));
        if free_amount > 0 && rng.random_bool(0.7) {
            let amount = free_amount.div_ceil(rng.random_range(1..3));
            network.lock_coins(
                rng.random_range(FIRST_ATTACKER_KEY..110),
                amount,
                rng.random_range(16..200),
            );
            free_amount -= amount;
        }
        network.end_day();
    }
}

fn compute_attacker_share(network: &Network) -> f64 {
    network.compute_share(|index| index >= FIRST_ATTACKER_KEY)
}

/// Returns the number of times that the lasting stake can have fallen.
fn count_periods(network: &Network) -> i32 {
    (network.day / PERIOD_DAYS) as i32
}

#[test]
fn attacker_stays_below_a_third_while_honest_coins_are_unspent() {
    for (seed, percent) in (0..300).zip([1, 5, 20].into_iter().cycle()) {
        play_attack(5, seed, percent, 0.0, |network| {
            // The lasting stake can fall twice before the last honest lock stops counting.
            let bound = percent as f64 / 80.0 / 0.9_f64.powi(count_periods(network).min(2));
            assert!(compute_attacker_share(network) <= bound, "seed {seed}, day {}", network.day);
            // A larger attacker can withdraw enough for the previous table to be read again.
            assert!(
                percent > 5 || network.is_backed_by_coins(),
                "seed {seed}, day {}",
                network.day
            );
            network.day < 300
        });
    }
}

#[test]
fn withdrawals_at_most_double_the_share_of_an_attacker_per_period() {
    for (seed, rate) in (0..200).zip([0.02, 0.2, 1.0].into_iter().cycle()) {
        play_attack(5, seed, 1, rate, |network| {
            // No honest lock ends in the first two periods.
            let decay = 0.9_f64.powi(2) * 0.5_f64.powi((count_periods(network) - 2).max(0));
            let bound = 1.0 / 70.0 / decay;
            assert!(compute_attacker_share(network) <= bound, "seed {seed}, day {}", network.day);
            network.day < 150
        });
    }
}

/// Prints the table of `journal/stake-floor.md`.
#[test]
fn attacker_gets_a_third_later_than_in_version_4() {
    for (percent, rate) in [1, 5, 20].into_iter().flat_map(|it| [(it, 0.0), (it, 1.0)]) {
        let [earlier_day, day] = [4, 5].map(|version| {
            let mut first_day = 1000;
            for seed in 0..20 {
                play_attack(version, seed, percent, rate, |network| {
                    if compute_attacker_share(network) >= 1.0 / 3.0 {
                        first_day = first_day.min(network.day);
                    }
                    network.day < first_day
                });
            }
            first_day
        });
        println!(
            "{percent}%, withdrawal rate {rate}: day {earlier_day} in version 4, day {day} in 5"
        );
        // The first withdrawal is on day 31.
        assert!(earlier_day < 20 && day > if rate > 0.0 { 31 } else { 999 }, "{percent}%: {day}");
    }
}

#[test]
fn lock_that_counts_for_less_than_a_period_leaves_when_it_ends() {
    for first_day in 1..30 {
        let mut network = Network::new(5, &[(0, 1000, 1000), (1, 1000, 1000)]);
        network.run_until(first_day);
        network.lock_coins(2, 1_000_000_000, 2 * PERIOD_DAYS - 1);
        network.end_day();
        assert!(network.compute_share(|index| index == 2) > 0.99);
        network.run_until(first_day + PERIOD_DAYS);
        assert_eq!(network.compute_share(|index| index == 2), 0.0, "first day {first_day}");
    }
}

#[test]
fn dominant_key_leaves_after_its_withdrawal_or_once_it_is_replaced() {
    let create_network = || {
        let mut network = Network::new(5, &[(0, 1000, 1000), (1, 1_000_000, 30)]);
        network.run_until(31);
        assert!(network.compute_share(|index| index == 1) > 0.99 && network.is_backed_by_coins());
        network
    };
    let mut network = create_network();
    network.lock_coins(2, 800_000, 1000);
    network.end_day();
    assert_eq!(network.compute_share(|index| index == 1), 0.0);

    let mut network = create_network();
    network.withdraw_coins(|_| true);
    network.run_until(31 + 9 * PERIOD_DAYS);
    assert!(network.compute_share(|index| index == 1) > 0.99);
    network.run_until(33 + 10 * PERIOD_DAYS);
    assert_eq!(network.compute_share(|index| index == 1), 0.0);
}

#[test]
fn small_key_gains_nothing_while_all_others_renew_their_locks() {
    let mut network =
        Network::new(5, &[(0, 1000, 30), (1, 1000, 30), (FIRST_ATTACKER_KEY, 10, 1000)]);
    network.run_until(31);
    let share = compute_attacker_share(&network);
    network.withdraw_coins(|_| true);
    for day in 31..60 {
        if day == 31 + PERIOD_DAYS - 1 {
            (0..2).for_each(|index| network.lock_coins(index, 1000, 180));
        }
        network.end_day();
        assert!(compute_attacker_share(&network) <= share, "day {day}");
    }
    assert!(network.is_backed_by_coins());
}

#[test]
fn stake_that_the_table_omits_retires_no_ended_lock() {
    let mut network = Network::new(5, &[(0, 30_300, 20)]);
    (1..=255).for_each(|index| network.lock_coins(index, 100, 1000));
    network.run_until(10);
    assert_eq!(network.seated_table.sum_amounts(), 30_300);
}

#[test]
fn excluded_key_leaves_a_table_that_is_read_again() {
    let mut network = Network::new(5, &[(0, 1000, 1000), (1, 1000, 1000)]);
    network.end_day();
    let kind = pawl_certificate::StakeUpdateKind::Exclude;
    let update = pawl_certificate::StakeUpdate { public_key: create_key(1), kind };
    network.stakes.apply_updates(&[update], &mut Batch::default());
    network.end_day();
    assert_eq!(network.compute_share(|index| index == 1), 0.0);
}

/// The large lock stops counting on day 17. Version 4 then leaves the seats with their holders.
#[test]
fn upgrade_from_version_4_gives_no_seats_to_a_trivial_stake() {
    for upgrade_day in [10, 20] {
        let mut network = Network::new(4, &[(0, 1_000_000, 30), (FIRST_ATTACKER_KEY, 1000, 1000)]);
        network.run_until(upgrade_day);
        (network.genesis.version, network.stakes.version, network.handoff.version) = (5, 5, 5);
        network.run_until(upgrade_day + 9 * PERIOD_DAYS);
        assert!(compute_attacker_share(&network) < 0.001, "upgrade on day {upgrade_day}");
        // A lock that version 4 has retired does not return, and so counts as withdrawn.
        network.run_until(upgrade_day + 12 * PERIOD_DAYS);
        assert_eq!(compute_attacker_share(&network) == 1.0, upgrade_day == 20);
    }
}
