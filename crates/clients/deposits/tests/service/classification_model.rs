//! Seeded histories of deposits, sweeps, additions, prunings, rescans, restores, repairs and a recovery.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
};

use pawl_certificate::{Address, Hash, Receipt, hash_value};
use pawl_deposits::{RescanRequest, ServiceConfig};
use pawl_fixtures::*;

use crate::{
    Setup,
    recovery::{RecoverySetup, edit_state, recover_chain},
    run_with,
};

/// The number of checkpoints of each chain.
const CHAIN_LENGTH: u64 = 12;
/// The exchange owns the addresses from 1 on. Address `n` is first used in step `3 * n - 2`.
const OUTSIDE_ADDRESS: u8 = 0;
/// In [`Workload::FundedWallets`], a customer's own address that the operator lists by mistake.
const EXTERNAL_ADDRESS: u8 = 3;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Workload {
    /// Both files list each address before its first use, and only one with a row is pruned.
    TimelyListing,
    LateListing,
    /// As `LateListing`, and the odd addresses above 1 pay without an earlier payment to them.
    FundedWallets,
}

struct Random(Hash);

impl Random {
    fn sample_below(&mut self, bound: u64) -> u64 {
        self.0 = hash_value("test/model", &self.0);
        u64::from(self.0.0[0]) % bound
    }
}

fn count_used_addresses(step: u64) -> u64 {
    step.div_ceil(3)
}

/// Returns the transfers of each step.
fn generate_transfers(random: &mut Random, workload: Workload) -> Vec<Vec<Receipt>> {
    let mut senders = vec![OUTSIDE_ADDRESS];
    let mut create_transfer = |step, id| {
        if workload == Workload::FundedWallets {
            let sender = Address([[0, 3, 5, 7][random.sample_below(4) as usize]; 32]);
            let recipient = Address([[1, 2, 4, 6, 8, 3][random.sample_below(6) as usize]; 32]);
            return Receipt { sender, recipient, ..create_receipt(id) };
        }
        let index = random.sample_below(2) * random.sample_below(senders.len() as u64);
        let sender = Address([senders[index as usize]; 32]);
        let recipient = 1 + random.sample_below(count_used_addresses(step)) as u8;
        senders.push(recipient);
        Receipt { sender, recipient: Address([recipient; 32]), ..create_receipt(id) }
    };
    let steps = 1..=2 * CHAIN_LENGTH;
    steps.map(|step| [0, 1].map(|index| create_transfer(step, 2 * step + index)).into()).collect()
}

struct Model {
    chains: RecoverySetup,
    transfers: Vec<Vec<Receipt>>,
    database: TestDatabase,
    workload: Workload,
    /// The addresses in the file of each instance.
    files: [BTreeSet<u8>; 2],
    step: u64,
    /// The senders whose credits the operator has reversed, after an error.
    reversed_senders: BTreeSet<Address>,
    external_senders: Vec<Address>,
    /// The values of `--accept-internal-transfers`, which the operator never removes.
    accepted_internal_transfers: Vec<(Hash, u32)>,
    /// Whether each row that the next run must repair was a credit.
    deleted_rows: BTreeMap<Hash, bool>,
    stop_count: usize,
}

impl Model {
    fn get_chain(&self) -> (&Setup, u64) {
        match self.step.checked_sub(CHAIN_LENGTH) {
            Some(height @ 1..) => (&self.chains.next, height),
            _ => (&self.chains.previous, self.step),
        }
    }

    /// Returns whether the row of each transaction is a credit.
    fn read_rows(&self) -> BTreeMap<Hash, bool> {
        let read_table = |(table, is_credit)| {
            let rows = self.database.read_transfers(table).into_iter();
            rows.map(move |row| (row.transaction_hash, is_credit))
        };
        let tables = [("pawl_credits", true), ("pawl_internal_transfers", false)];
        tables.into_iter().flat_map(read_table).collect()
    }

    /// Returns the step and the transfer of the first transaction that `error` names.
    fn find_named_transfer(&self, error: &str) -> (usize, Receipt) {
        let text = error.split_once("transaction ").expect(error).1.split(' ').next().unwrap();
        let mut transfers = self.transfers.iter().flatten().enumerate();
        let (index, transfer) =
            transfers.find(|(_, it)| it.transaction_hash.to_string() == text).expect(error);
        (index / 2 + 1, transfer.clone())
    }

    /// Returns the actions of `address` in `pawl_address_changes`, oldest first.
    fn read_actions(&self, address: Address) -> Vec<String> {
        let query = format!(
            "SELECT action FROM pawl_address_changes WHERE address = '{address}' ORDER BY id"
        );
        self.database.query_rows(&query).concat()
    }

    /// Counts the deleted rows of the halted chain whose recipient was not watched at their checkpoint.
    fn count_deleted_late_rows(&self) -> usize {
        let mut last_id = 0;
        edit_state(&self.database, |state| {
            last_id = state["previous_chain_last_change_id"].as_i64().unwrap();
        });
        let is_late = |height: u64, Receipt { recipient, .. }: &Receipt| {
            let query = format!(
                "SELECT action FROM pawl_address_changes WHERE address = '{recipient}' \
                 AND id <= {last_id} AND first_height <= {height} ORDER BY id DESC LIMIT 1"
            );
            self.database.query_rows(&query).concat() != ["add"]
        };
        (1..=CHAIN_LENGTH)
            .zip(&self.transfers)
            .flat_map(|(height, transfers)| transfers.iter().filter(move |it| is_late(height, it)))
            .filter(|it| self.deleted_rows.contains_key(&it.transaction_hash))
            .count()
    }

    fn run_instance(&mut self, index: usize, should_prune_addresses: bool, is_rescan: bool) {
        self.run_with_remedies(index, should_prune_addresses, is_rescan);
        self.assert_invariants(index, is_rescan);
    }

    /// Runs the instance `index` up to the current step, and follows the advice of each error.
    fn run_with_remedies(&mut self, index: usize, should_prune_addresses: bool, is_rescan: bool) {
        let (setup, height) = self.get_chain();
        setup.node.set_final_height(height);
        self.write_file(index);
        let recovery = self.chains.create_config(&self.database, None).recovery;
        let mut config = ServiceConfig {
            should_prune_addresses,
            external_senders: self.external_senders.clone(),
            accepted_internal_transfers: self.accepted_internal_transfers.clone(),
            rescan: is_rescan.then_some(RescanRequest::Complete),
            recovery: recovery.filter(|_| self.step > CHAIN_LENGTH),
            ..setup.create_config(&self.database, height)
        };
        println!(
            "step {}: {:?}, pruning={should_prune_addresses}, rescan={is_rescan}",
            self.step, self.files[index]
        );
        let mut decided_rows = BTreeMap::new();
        while let Err(error) = run_with(config.clone(), |_| {}) {
            let error = format!("{error:#}");
            println!("{error}");
            let find_value = |prefix| error.split_once(prefix)?.1.split([',', ' ']).next();
            // The service cannot tell a rewritten late row of a halted chain from a new one.
            if let Some(count) = find_value("--accept-missing-rows ") {
                assert!(
                    error.contains("precede a recovery")
                        && config.accepted_missing_row_count.is_none(),
                    "{error}"
                );
                assert!(
                    count.parse::<usize>().unwrap() <= self.count_deleted_late_rows(),
                    "{error}"
                );
                config.accepted_missing_row_count = count.parse().ok();
                continue;
            }
            let (step, Receipt { transaction_hash, sender, recipient, .. }) =
                self.find_named_transfer(&error);
            let (byte, actions) = (sender.0[0], self.read_actions(sender));
            assert!(!self.read_rows().contains_key(&transaction_hash), "{error}");
            if error.contains(&format!("is from the pruned address {sender},")) {
                let is_removed = actions.last().expect(&error) == "remove";
                assert!(is_removed || config.should_prune_addresses, "{error}");
                assert!(!self.files[index].contains(&byte), "{error}");
                if self.is_external(&sender) {
                    assert!(config.external_senders.is_empty(), "{error}");
                    config.external_senders.push(sender);
                } else {
                    self.files[index].insert(byte);
                    self.write_file(index);
                }
                decided_rows.insert(transaction_hash, self.is_external(&sender));
                continue;
            }
            if error.contains("is both watched and in --external-senders") {
                assert_eq!(config.external_senders, [sender], "{error}");
                assert!(
                    self.files[index].contains(&byte) || !config.should_prune_addresses,
                    "{error}"
                );
                self.files.iter_mut().for_each(|file| file.retain(|it| *it != byte));
                // The pruning must not also remove a recipient that only the other file lists.
                self.files[index].insert(recipient.0[0]);
                self.write_file(index);
                config.should_prune_addresses = true;
                decided_rows.insert(transaction_hash, true);
                continue;
            }
            if let Some((_, texts)) = error.split_once("--reversed-senders ") {
                for sender in texts.split(' ').map(|text| text.parse().unwrap()) {
                    assert!(
                        self.workload != Workload::TimelyListing
                            && !config.reversed_senders.contains(&sender),
                        "{error}"
                    );
                    config.reversed_senders.push(sender);
                }
                self.stop_count += 1;
                continue;
            }
            assert!(self.workload != Workload::TimelyListing, "{error}");
            if error.contains("may have been in either table") {
                assert!(!self.deleted_rows.is_empty(), "{error}");
            } else {
                assert!(error.contains("has no earlier deposit"), "{error}");
            }
            assert!(!actions.is_empty() || self.files[index].contains(&byte), "{error}");
            let height = (step as u64 - 1) % CHAIN_LENGTH + 1;
            assert!(error.contains(&format!("in checkpoint {height} ")), "{error}");
            let (_, keys) = error.split_once("--accept-internal-transfers ").expect(&error);
            assert!(keys.starts_with(&transaction_hash.to_string()), "{error}");
            for key in keys.split(' ') {
                let hash = key.strip_suffix(":0").expect(&error).parse().unwrap();
                assert!(!self.read_rows().contains_key(&hash), "{error}");
                assert!(!config.accepted_internal_transfers.contains(&(hash, 0)), "{error}");
                config.accepted_internal_transfers.push((hash, 0));
                decided_rows.insert(hash, false);
            }
            self.stop_count += 1;
        }
        self.accepted_internal_transfers = config.accepted_internal_transfers;
        self.assert_rows(decided_rows);
        self.external_senders = config.external_senders;
        self.reversed_senders.extend(config.reversed_senders);
    }

    fn write_file(&self, index: usize) {
        self.get_chain().0.watch_recipients(&Vec::from_iter(self.files[index].clone()));
    }

    fn is_external(&self, address: &Address) -> bool {
        self.workload == Workload::FundedWallets && address.0[0] == EXTERNAL_ADDRESS
    }

    /// Each deleted row is in its table again, and each other row of `decided_rows` follows the remedy.
    /// A deleted credit becomes internal only if an error has listed that transfer.
    fn assert_rows(&mut self, mut expected_rows: BTreeMap<Hash, bool>) {
        for (hash, was_credit) in std::mem::take(&mut self.deleted_rows) {
            let is_accepted = self.workload == Workload::FundedWallets
                && self.accepted_internal_transfers.contains(&(hash, 0))
                && expected_rows.get(&hash) == Some(&false);
            expected_rows.insert(hash, was_credit && !is_accepted);
        }
        let rows = self.read_rows();
        for transfer @ Receipt { transaction_hash, .. } in self.transfers.iter().flatten() {
            if let Some(expected) = expected_rows.get(transaction_hash) {
                assert_eq!(rows.get(transaction_hash), Some(expected), "{transfer:?}");
            }
        }
    }

    fn assert_invariants(&self, index: usize, is_rescan: bool) {
        let (rows, mut paid_addresses) = (self.read_rows(), BTreeSet::new());
        for (step, transfers) in (1..=self.step).zip(&self.transfers) {
            for transfer @ Receipt { sender, recipient, .. } in transfers {
                let is_credit = rows.get(&transfer.transaction_hash).copied();
                // Only a requested rescan covers the halted chain.
                let is_scanned = is_rescan || self.step <= CHAIN_LENGTH || step > CHAIN_LENGTH;
                if is_scanned && self.files[index].contains(&recipient.0[0]) {
                    assert!(is_credit.is_some(), "no row in step {step}: {transfer:?}");
                }
                if sender.0[0] == OUTSIDE_ADDRESS {
                    assert_ne!(is_credit, Some(false), "a deposit in step {step}: {transfer:?}");
                } else if self.workload == Workload::TimelyListing
                    || (paid_addresses.contains(sender)
                        && !self.external_senders.contains(sender)
                        && !self.reversed_senders.contains(sender))
                {
                    assert_ne!(is_credit, Some(true), "a sweep in step {step}: {transfer:?}");
                }
                paid_addresses.extend(is_credit.map(|_| *recipient));
            }
        }
    }

    fn prune_address(&mut self, index: usize, byte: u8) {
        let has_credit = self.database.read_credits().iter().any(|it| it.recipient.0[0] == byte);
        if byte > 1 && (has_credit || self.workload != Workload::TimelyListing) {
            self.files.iter_mut().for_each(|file| file.retain(|it| *it != byte));
            self.run_instance(index, true, false);
        }
    }

    /// Adds `byte` at the stored cursor, and then advances that cursor before the automatic rescan runs.
    /// The remedy of an error in that rescan therefore applies from a later height.
    fn add_address_with_delayed_rescan(&mut self, index: usize, byte: u8) {
        let mut first_height = 0.into();
        // No rescan is scheduled while the range of the database starts after its cursor.
        edit_state(&self.database, |state| {
            let next_height = state["checkpoint_height"].as_u64().unwrap() + 1;
            first_height = std::mem::replace(&mut state["first_height"], next_height.into());
        });
        let query = "SELECT CAST(max(id) + 1 AS text) FROM pawl_address_changes";
        let change_id: i64 = self.database.query_rows(query)[0][0].parse().unwrap();
        self.files[index].insert(byte);
        self.run_with_remedies(index, false, false);
        edit_state(&self.database, |state| {
            state["first_height"] = first_height;
            state["first_unscanned_change_id"] = change_id.into();
        });
        self.run_instance(index, false, false);
    }

    fn repair_rows(&mut self, index: usize, id_remainder: u64) {
        self.run_instance(index, false, true);
        let all_rows = self.read_rows();
        let senders =
            Vec::from_iter(self.reversed_senders.iter().map(|it| format!("'{it}'"))).join(",");
        for table in ["pawl_credits", "pawl_internal_transfers"] {
            self.database.execute_sql(&format!(
                "DELETE FROM {table} WHERE id % 2 = {id_remainder} AND sender NOT IN ({senders})"
            ));
        }
        let remaining_rows = self.read_rows();
        self.deleted_rows = all_rows;
        self.deleted_rows.retain(|hash, _| !remaining_rows.contains_key(hash));
        println!("repair");
        self.run_instance(index, false, true);
        let rows = self.read_rows();
        for transfer @ Receipt { transaction_hash, .. } in self.transfers.iter().flatten() {
            if let Some(is_credit) = remaining_rows.get(transaction_hash) {
                assert_eq!(rows.get(transaction_hash), Some(is_credit), "{transfer:?}");
            }
        }
    }
}

/// Returns the number of errors that needed the operator's decision about a late listing.
fn run_history(seed: u64, workload: Workload) -> usize {
    let is_listing_timely = workload == Workload::TimelyListing;
    println!("seed {seed}");
    let random = &mut Random(hash_value("test/seed", &seed));
    let transfers = generate_transfers(random, workload);
    let (halted_transfers, later_transfers) = transfers.split_at(CHAIN_LENGTH as usize);
    let mut halted_chain = TestChain::create_sample(0);
    halted_transfers.iter().for_each(|it| halted_chain.append_checkpoint(it.clone()));
    let chains = RecoverySetup::with_history(halted_chain, |halted_chain, lines| {
        let mut chain = recover_chain(halted_chain, CHAIN_LENGTH as usize, true, lines);
        later_transfers.iter().for_each(|it| chain.append_checkpoint(it.clone()));
        chain
    });
    [&chains.previous, &chains.next].iter().for_each(|setup| setup.node.enable_status());
    let mut model = Model {
        chains,
        transfers,
        database: TestDatabase::create_sqlite(),
        workload,
        files: [[1].into(), [1].into()],
        step: 1,
        reversed_senders: BTreeSet::new(),
        external_senders: Vec::new(),
        accepted_internal_transfers: Vec::new(),
        deleted_rows: BTreeMap::new(),
        stop_count: 0,
    };
    model.run_instance(0, false, false);
    let (mut backup, mut backup_step) = (fs::read(&model.database.location).unwrap(), 1);
    if workload == Workload::FundedWallets {
        // A retired hot wallet.
        model.files[0].insert(5);
        model.run_instance(0, false, false);
        model.step = 2;
        model.prune_address(0, 5);
    }
    for step in 2..=2 * CHAIN_LENGTH {
        model.step = step;
        let index = random.sample_below(2) as usize;
        let address_count = count_used_addresses(match workload {
            Workload::FundedWallets => 2 * CHAIN_LENGTH,
            _ => step,
        });
        let byte = 1 + random.sample_below(address_count) as u8;
        if !is_listing_timely {
            model.files[index].insert(1 + random.sample_below(address_count + 1) as u8);
        } else if step % 3 == 1 {
            model.files.iter_mut().for_each(|file| file.extend([address_count as u8]));
        }
        match random.sample_below(9) {
            0 | 1 => model.prune_address(index, byte),
            2 => model.run_instance(index, false, true),
            3 => model.repair_rows(index, random.sample_below(2)),
            4 => {
                model.run_instance(index, false, false);
                (backup, backup_step) = (fs::read(&model.database.location).unwrap(), step);
            }
            5 => {
                println!("restore of step {backup_step}");
                fs::write(&model.database.location, &backup).unwrap();
                if is_listing_timely {
                    let lost_addresses =
                        count_used_addresses(backup_step) as u8 + 1..=address_count as u8;
                    model.files.iter_mut().for_each(|file| file.extend(lost_addresses.clone()));
                }
                model.run_instance(index, random.sample_below(2) == 0, false);
            }
            6 => {
                model.files.iter_mut().for_each(|file| file.extend([byte]));
                model.run_instance(index, false, false);
            }
            _ if workload == Workload::FundedWallets && step <= CHAIN_LENGTH => {
                model.add_address_with_delayed_rescan(index, 2 * byte.div_ceil(2));
            }
            _ => {}
        }
    }
    if workload == Workload::FundedWallets {
        (0..2).for_each(|id_remainder| model.repair_rows(0, id_remainder));
    }
    model.run_instance(0, false, true);
    model.stop_count
}

const SEED_COUNT: u64 = 16;

#[test]
fn timely_listing_credits_exactly_the_deposits_and_stops_only_for_pruned_senders() {
    (0..SEED_COUNT).for_each(|seed| assert_eq!(run_history(seed, Workload::TimelyListing), 0));
}

#[test]
fn late_listing_stops_before_it_credits_coins_twice() {
    assert!(
        (0..SEED_COUNT).map(|seed| run_history(seed, Workload::LateListing)).sum::<usize>() > 0
    );
}

#[test]
fn repair_keeps_the_table_of_a_transfer_from_a_wallet_without_rows_or_stops() {
    assert!(
        (0..SEED_COUNT).map(|seed| run_history(seed, Workload::FundedWallets)).sum::<usize>() > 0
    );
}
