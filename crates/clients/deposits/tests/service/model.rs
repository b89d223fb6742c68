//! Seeded runs of the real service against an oracle that knows which transfers are customers' deposits.
//!
//! The exchange sweeps from unlisted change and from inputs without an address, pays its own customers,
//! lists addresses late and by mistake, and assigns wrong roles. Two instances crash, nodes lag, lie and
//! prune, the database is restored and loses rows, and the chain is recovered. No confirmed command may
//! be lost meanwhile. The faults then end, and the exchange follows the manual.
//!
//! `PAWL_MODEL_SEEDS=FIRST..END` selects other seeds.

use std::{
    collections::{BTreeMap, BTreeSet},
    thread,
};

use pawl_certificate::{Address, Receipt, hash_value};
use pawl_client::SecretUrl;
use pawl_deposits::{
    CheckpointName, DifferenceKind, RegistrationStart, Role, ServiceConfig, TransferKey,
    export_history, parse_transfer_key, run_service,
};
use pawl_fixtures::*;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tempfile::NamedTempFile;

use crate::{
    Setup, create_backup, get_transfer_key, open_operator,
    recovery::{RecoverySetup, recover_chain},
    restore_backup, run_with, write_addresses,
};

/// The number of checkpoints of each of the two chains. Each step makes one more final.
const CHAIN_LENGTH: u64 = 9;
/// The first chain's later checkpoints are not on the recovered history.
const RECOVERY_HEIGHT: u64 = 7;

fn create_address(kind: &str, index: u64) -> Address {
    Address(hash_value("test/model", &(kind, index)).0)
}

/// The exchange issues one before each step.
fn create_deposit_address(step: u64) -> Address {
    create_address("deposit", step)
}

/// The exchange creates one before every third step. The first is the hot wallet, which both kinds of file list.
fn create_own_address(step: u64) -> Address {
    create_address("own", step / 3)
}

/// What only the oracle knows.
#[derive(Default)]
struct Workload {
    checkpoints: Vec<Vec<Receipt>>,
    /// Deposits, and withdrawals to another customer's deposit address.
    creditable_keys: BTreeSet<TransferKey>,
}

fn generate_workload(random: &mut ChaCha8Rng, has_outputs: bool) -> Workload {
    let (mut workload, mut change_addresses) = (Workload::default(), Vec::new());
    for step in 0..2 * CHAIN_LENGTH {
        let mut receipts = Vec::new();
        for id in 10 * step..10 * step + random.random_range(0..6) {
            let [deposit, swept] =
                [(); 2].map(|()| create_deposit_address(random.random_range(0..=step)));
            let [own, paying] = [(); 2].map(|()| create_own_address(random.random_range(0..=step)));
            let [foreign, payer] =
                [(); 2].map(|()| create_address("foreign", random.random_range(0..4)));
            // A payment out of MWEB, or from an older Taproot output, shows no address.
            let opaque = has_outputs.then(|| create_address("opaque", id));
            let own_senders =
                [Some(swept), Some(paying), opaque, change_addresses.choose(random).copied()];
            let own_sender = own_senders.choose(random).unwrap().unwrap_or(paying);
            let (sender, recipient, is_withdrawal) = match random.random_range(0..13) {
                0..6 => {
                    (opaque.filter(|_| random.random_bool(0.2)).unwrap_or(payer), deposit, false)
                }
                6..9 => (own_sender, own, false),
                9 => (own_sender, foreign, true),
                10 => (own_sender, deposit, true),
                _ => (payer, foreign, false),
            };
            let receipt = Receipt {
                sender,
                recipient,
                output_index: has_outputs.then_some(0),
                ..create_receipt(id)
            };
            workload
                .creditable_keys
                .extend((recipient == deposit).then_some(get_transfer_key(&receipt)));
            receipts.push(receipt.clone());
            if has_outputs && is_withdrawal {
                change_addresses.push(create_address("change", id));
                let recipient = create_address("change", id);
                receipts.push(Receipt { recipient, output_index: Some(1), ..receipt });
            }
        }
        workload.checkpoints.push(receipts);
    }
    workload
}

/// The accounting. It follows `id`, and is idempotent on the key.
#[derive(Default)]
struct Books {
    keys: BTreeSet<TransferKey>,
    last_id: i64,
}

/// What the operator has been told is stored.
#[derive(Default)]
struct Confirmations {
    /// The registered addresses, each of which is its own label.
    addresses: BTreeSet<Address>,
    /// The last `set-role` of each address.
    roles: BTreeMap<Address, Role>,
    decided_keys: BTreeSet<TransferKey>,
}

struct Model {
    random: ChaCha8Rng,
    has_outputs: bool,
    creditable_keys: BTreeSet<TransferKey>,
    chains: RecoverySetup,
    /// For each chain, a node that lags and omits receipts.
    faulty_nodes: [MockNode; 2],
    previous_history: NamedTempFile,
    database: TestDatabase,
    /// The files of deposit and own addresses of each instance.
    files: [[NamedTempFile; 2]; 2],
    step: u64,
    /// The start with which the exchange repeats the registration of each issued address.
    issued: BTreeMap<Address, RegistrationStart>,
    /// The addresses that have had the role `deposit` by the operator's mistake.
    mistaken_addresses: BTreeSet<Address>,
    backup_count: u64,
    /// The credits whose rows were lost until a restore brought them back with their old ids. Only the
    /// comparison finds one that the accounting has passed meanwhile.
    returned_keys: BTreeSet<TransferKey>,
    has_pruned_nodes: bool,
    books: Books,
    confirmations: Confirmations,
}

impl Model {
    fn new(seed: u64, database: TestDatabase) -> Self {
        let (mut random, has_outputs) = (ChaCha8Rng::seed_from_u64(seed), seed.is_multiple_of(2));
        let Workload { mut checkpoints, creditable_keys } =
            generate_workload(&mut random, has_outputs);
        let mut later_checkpoints = checkpoints.split_off(CHAIN_LENGTH as usize);
        if has_outputs {
            // The recovered network certifies the blocks above its anchor again.
            later_checkpoints[0].extend(checkpoints[RECOVERY_HEIGHT as usize..].concat());
        }
        let mut previous = TestChain::create_sample(0);
        checkpoints.into_iter().for_each(|receipts| previous.append_checkpoint(receipts));
        let chains = RecoverySetup::with_history(previous, |previous, lines| {
            let mut chain = recover_chain(previous, RECOVERY_HEIGHT as usize, true, lines);
            if has_outputs {
                chain =
                    TestChain::with_previous_network(previous, RECOVERY_HEIGHT, SKEWED_STAKES, 3);
            }
            later_checkpoints.into_iter().for_each(|receipts| chain.append_checkpoint(receipts));
            chain
        });
        let faulty_nodes = [&chains.previous, &chains.next].map(|setup| {
            let omit_receipts = |page: &mut pawl_api::CheckpointPage| {
                page.checkpoints.iter_mut().for_each(|entry| entry.receipts.truncate(3))
            };
            let node = setup.runtime.block_on(MockNode::start(&setup.chain, omit_receipts));
            [&node, &setup.node]
                .into_iter()
                .filter(|_| has_outputs)
                .for_each(|it| it.set_network("litecoin"));
            node
        });
        let (previous, previous_history) = (&chains.previous, NamedTempFile::new().unwrap());
        let urls = [SecretUrl::new(&previous.node.url)];
        export_history(&urls, &previous.chain.committees[0], CHAIN_LENGTH, &previous_history)
            .unwrap();
        let files = [(); 2].map(|()| [(); 2].map(|()| NamedTempFile::new().unwrap()));
        files.iter().flatten().for_each(|file| write_addresses(file, [create_own_address(0)]));
        Self {
            random,
            has_outputs,
            creditable_keys,
            chains,
            faulty_nodes,
            previous_history,
            database,
            files,
            step: 0,
            issued: BTreeMap::new(),
            mistaken_addresses: BTreeSet::new(),
            backup_count: 0,
            returned_keys: BTreeSet::new(),
            has_pruned_nodes: false,
            books: Books::default(),
            confirmations: Confirmations::default(),
        }
    }

    /// Returns the index of the current chain, and its final height.
    fn get_final_position(&self) -> (usize, u64) {
        if self.step > CHAIN_LENGTH { (1, self.step - CHAIN_LENGTH) } else { (0, self.step) }
    }

    fn get_setup(&self, chain_index: usize) -> &Setup {
        [&self.chains.previous, &self.chains.next][chain_index]
    }

    fn get_chain_id(&self, chain_index: usize) -> pawl_certificate::Hash {
        self.get_setup(chain_index).chain.committees[0].get_record().chain_id
    }

    /// Returns the index of the database's chain, and its cursor's height.
    fn read_cursor(&self) -> (usize, u64) {
        let row = &self.database.query_rows("SELECT cursor FROM pawl_cursor")[0];
        let cursor: pawl_client::StreamCursor = serde_json::from_str(&row[0]).unwrap();
        (usize::from(cursor.chain_id != self.get_chain_id(0)), cursor.checkpoint_height)
    }

    fn read_keys(&self, source: &str) -> BTreeSet<TransferKey> {
        let query = format!("SELECT transaction_hash || ':' || output_index FROM {source}");
        self.database
            .query_rows(&query)
            .iter()
            .map(|row| parse_transfer_key(&row[0]).unwrap())
            .collect()
    }

    /// Returns the receipts up to the database's cursor that no recovery has lost.
    fn list_scanned_receipts(&self) -> Vec<Receipt> {
        match self.read_cursor() {
            (0, height) => self.chains.previous.list_receipts(height as usize),
            (_, height) => [
                self.chains.previous.list_receipts(RECOVERY_HEIGHT as usize),
                self.chains.next.list_receipts(height as usize),
            ]
            .concat(),
        }
    }

    fn create_config(
        &self,
        instance_index: usize,
        (chain_index, height): (usize, u64),
    ) -> ServiceConfig {
        let mut config = self.get_setup(chain_index).create_config(&self.database, height);
        config.journal_directory =
            Some(self.database.get_directory().join(instance_index.to_string()));
        config.rpc_urls.insert(0, SecretUrl::new(&self.faulty_nodes[chain_index].url));
        [config.address_file, config.own_address_file] =
            self.files[instance_index].each_ref().map(|file| Some(file.path().into()));
        if chain_index == 1 && self.has_outputs {
            config.previous_chain = Some((self.get_chain_id(0), RECOVERY_HEIGHT));
            config.previous_history_files = vec![self.previous_history.path().into()];
        } else if chain_index == 1 {
            let lost_count = ["pawl_credits", "pawl_internal_transfers"].map(|table| {
                self.read_keys(&format!("{table} WHERE checkpoint_height > {RECOVERY_HEIGHT}"))
                    .len() as u64
            });
            config.recovery =
                self.chains.create_config(&self.database, Some(lost_count.iter().sum())).recovery;
        }
        config
    }

    /// Runs both instances or one, which may crash or see a restore. Afterwards checks the invariants.
    fn run_instances(&mut self, has_faults: bool) {
        let position = self.get_final_position();
        if position.0 == 1 && self.has_outputs && self.read_cursor() < (0, RECOVERY_HEIGHT) {
            self.set_first_retained_height(0);
            run_with(self.create_config(0, (0, RECOVERY_HEIGHT)), |_| {}).unwrap();
        }
        let had_pruned_nodes = self.has_pruned_nodes;
        let configs = [0, 1].map(|index| self.create_config(index, position));
        let config = configs.choose(&mut self.random).unwrap().clone();
        let result = match self.random.random_range(0..if has_faults { 8 } else { 2 }) {
            0 | 1 => thread::scope(|scope| {
                let threads = configs.map(|config| scope.spawn(|| run_service(config, |_| Ok(()))));
                threads.map(|thread| thread.join().unwrap()).into_iter().collect()
            }),
            2 | 3 => run_service(config, |_| anyhow::bail!("crash")),
            4 => run_with(config, |commit_count| {
                if commit_count == 1 {
                    self.restore_database();
                }
            })
            .map(drop),
            _ => run_service(config, |_| Ok(())),
        };
        let all_receipts =
            [0, 1].map(|index| self.get_setup(index).list_receipts(CHAIN_LENGTH as usize));
        let credit_keys = self.read_keys("pawl_credits");
        for receipt in
            all_receipts.iter().flatten().filter(|it| credit_keys.contains(&get_transfer_key(it)))
        {
            let is_creditable = self.creditable_keys.contains(&get_transfer_key(receipt));
            assert!(
                is_creditable || self.mistaken_addresses.contains(&receipt.recipient),
                "wrong credit: {receipt:?}"
            );
        }
        assert!(
            credit_keys.is_disjoint(&self.read_keys("pawl_internal_transfers")),
            "a key has two rows"
        );
        match result.map_err(|error| format!("{error:#}")) {
            Ok(()) => {
                self.check_coverage();
                self.check_confirmations();
            }
            Err(error) if error.contains("are unscanned") && had_pruned_nodes => {}
            Err(error)
                if has_faults && (error == "crash" || error.contains("has moved from chain")) => {}
            Err(error) => panic!("the service has stopped: {error}"),
        }
    }

    /// After a successful exit, each transfer to a deposit address has a row.
    fn check_coverage(&self) {
        let addresses = self
            .database
            .query_rows("SELECT address FROM pawl_address_roles WHERE role = 'deposit'");
        let keys = &self.read_keys("pawl_credits") | &self.read_keys("pawl_internal_transfers");
        for receipt in self.list_scanned_receipts() {
            let is_covered = addresses.contains(&vec![receipt.recipient.to_string()]);
            assert!(
                !is_covered || keys.contains(&get_transfer_key(&receipt)),
                "unreported gap: {receipt:?}"
            );
        }
    }

    fn check_confirmations(&self) {
        let roles = self.database.query_rows("SELECT address, role FROM pawl_address_roles");
        for (address, role) in &self.confirmations.roles {
            assert!(
                roles.contains(&vec![address.to_string(), role.to_string()]),
                "lost role: {address} {role}"
            );
        }
        let labels = self
            .database
            .query_rows("SELECT label FROM pawl_address_changes WHERE label = address");
        for address in &self.confirmations.addresses {
            assert!(labels.contains(&vec![address.to_string()]), "lost registration: {address}");
        }
        let held_keys = self.read_keys("pawl_held_transfers");
        assert!(held_keys.is_disjoint(&self.confirmations.decided_keys), "lost decision");
    }

    fn set_first_retained_height(&mut self, height: u64) {
        self.has_pruned_nodes = height > 0;
        for chain_index in [0, 1] {
            let height = if chain_index == self.read_cursor().0 { height } else { 0 };
            self.get_setup(chain_index).node.set_first_retained_height(height);
            self.faulty_nodes[chain_index].set_first_retained_height(height);
        }
    }

    fn restore_database(&mut self) {
        self.set_first_retained_height(0);
        let index =
            self.random.random_range(self.backup_count.saturating_sub(3)..self.backup_count);
        let query =
            "SELECT CAST(id AS text), transaction_hash || ':' || output_index FROM pawl_credits";
        let previous_rows = self.database.query_rows(query);
        restore_backup(&self.database, index);
        let rows =
            self.database.query_rows(query).into_iter().filter(|row| !previous_rows.contains(row));
        self.returned_keys.extend(rows.map(|row| parse_transfer_key(&row[1]).unwrap()));
    }

    fn back_up_database(&mut self) {
        create_backup(&self.database, self.backup_count);
        self.backup_count += 1;
    }

    /// Returns `None` if the address has another role, or the database does not know the chain of `start`.
    fn register_address(
        &mut self,
        address: Address,
        role: Role,
        start: RegistrationStart,
    ) -> Option<CheckpointName> {
        let (addresses, labels) = (vec![(address, None)], vec![(address, address.to_string())]);
        match open_operator(&self.database)
            .register_labeled_addresses(addresses, labels, role, start)
        {
            Err(error)
                if ["has the role", "knows no chain"]
                    .iter()
                    .any(|it| error.to_string().contains(it)) =>
            {
                None
            }
            result => {
                self.confirmations.addresses.insert(address);
                Some(result.unwrap())
            }
        }
    }

    fn set_role(&mut self, address: Address, role: Role) {
        self.confirmations.roles.insert(address, role);
        open_operator(&self.database).set_role((address, None), role).unwrap();
    }

    fn issue_addresses(&mut self) {
        let address = create_deposit_address(self.step);
        // Otherwise the exchange issues it first, and lists it later.
        let is_registered = self.random.random_bool(0.6);
        let name = is_registered
            .then(|| self.register_address(address, Role::Deposit, RegistrationStart::Unused));
        self.issued.insert(
            address,
            name.flatten().map_or(RegistrationStart::Earliest, RegistrationStart::From),
        );
        if self.random.random_bool(0.5) {
            self.register_address(
                create_own_address(self.step),
                Role::Own,
                RegistrationStart::Earliest,
            );
        }
    }

    /// A subset of the addresses stands for an outdated or truncated file.
    fn write_files(&mut self, instance_index: usize, probability: f64) {
        let deposit_addresses = self.issued.keys().copied().collect();
        let own_addresses = (0..self.step).map(create_own_address).collect();
        for (file, mut addresses) in
            self.files[instance_index].iter().zip::<[Vec<_>; 2]>([deposit_addresses, own_addresses])
        {
            addresses.retain(|_| self.random.random_bool(probability));
            write_addresses(file, addresses.into_iter().chain([create_own_address(0)]));
        }
    }

    fn resolve_held_transfers(&mut self) {
        let disputed = "(SELECT * FROM pawl_credits JOIN pawl_credit_reviews USING (transaction_hash, output_index)
            WHERE decision = 'pending') AS disputed";
        for key in &self.read_keys("pawl_held_transfers") | &self.read_keys(disputed) {
            self.confirmations.decided_keys.insert(key);
            open_operator(&self.database)
                .resolve_transfer(key, self.creditable_keys.contains(&key))
                .unwrap();
        }
    }

    fn read_new_credits(&mut self) {
        let query = format!(
            "SELECT CAST(id AS text) AS id_text, transaction_hash || ':' || output_index FROM pawl_credits
             WHERE id > {} ORDER BY id",
            self.books.last_id
        );
        for row in self.database.query_rows(&query) {
            self.books.last_id = row[0].parse().unwrap();
            self.books.keys.insert(parse_transfer_key(&row[1]).unwrap());
        }
    }

    fn run_action(&mut self) {
        let earlier_step = self.random.random_range(0..self.step);
        let foreign_address = create_address("foreign", self.random.random_range(0..2));
        match self.random.random_range(0..24) {
            0..4 => self.write_files(earlier_step as usize % 2, 0.7),
            4..7 => self.back_up_database(),
            7 | 8 => self.restore_database(),
            9 => {
                // No pending backfill may do the repair's work.
                self.run_instances(true);
                let tables = ["pawl_credits", "pawl_internal_transfers", "pawl_address_changes"];
                let table_count = self.random.random_range(1..3);
                for table in tables.sample(&mut self.random, table_count) {
                    let column = if *table == tables[2] { "address" } else { "transaction_hash" };
                    let digit = self.random.random_range(1..8);
                    self.database
                        .execute_sql(&format!("DELETE FROM {table} WHERE {column} < '0x{digit}'"));
                }
                self.run_instances(true);
            }
            10 => self.set_first_retained_height(self.read_cursor().1),
            11 => self.set_first_retained_height(0),
            12 => {
                self.mistaken_addresses.insert(foreign_address);
                self.register_address(foreign_address, Role::Deposit, RegistrationStart::Earliest);
            }
            13 => self.set_role(foreign_address, Role::Foreign),
            14 => self.set_role(create_deposit_address(earlier_step), Role::Foreign),
            15 => self.set_role(create_deposit_address(earlier_step), Role::Own),
            16 if earlier_step >= 3 => {
                self.mistaken_addresses.insert(create_own_address(earlier_step));
                self.set_role(create_own_address(earlier_step), Role::Deposit);
            }
            17..20 => self.resolve_held_transfers(),
            _ => self.read_new_credits(),
        }
    }

    /// The faults end. The exchange repeats its registrations and corrections, and reviews the held rows.
    fn finish_run(&mut self) {
        self.set_first_retained_height(0);
        self.run_instances(false);
        for (address, start) in self.issued.clone() {
            self.register_address(address, Role::Deposit, start);
            self.set_role(address, Role::Deposit);
        }
        (0..self.step)
            .step_by(3)
            .for_each(|step| self.set_role(create_own_address(step), Role::Own));
        (0..2).for_each(|index| self.set_role(create_address("foreign", index), Role::Foreign));
        self.run_instances(false);
        self.resolve_held_transfers();
        self.read_new_credits();
        let keys = BTreeSet::from_iter(self.list_scanned_receipts().iter().map(get_transfer_key));
        let expected = &keys & &self.creditable_keys;
        assert!(
            (&expected - &self.books.keys).is_subset(&self.returned_keys),
            "a reader of `id` has lost a deposit"
        );

        let booked_keys = Vec::from_iter(self.books.keys.iter().copied());
        for difference in open_operator(&self.database).compare_keys(&booked_keys, None).unwrap() {
            let key = (difference.transaction_hash, difference.output_index);
            match difference.difference {
                DifferenceKind::Unbooked => self.books.keys.insert(key),
                _ => self.books.keys.remove(&key),
            };
        }
        assert_eq!(self.books.keys, expected, "the books are wrong");
    }

    fn run_steps(&mut self) {
        for instance_index in [0, 1] {
            run_with(self.create_config(instance_index, (0, 0)), |_| {}).unwrap();
        }
        self.back_up_database();
        while self.step < 2 * CHAIN_LENGTH {
            self.issue_addresses();
            self.step += 1;
            let (chain_index, height) = self.get_final_position();
            self.get_setup(chain_index).node.set_final_height(height);
            self.faulty_nodes[chain_index]
                .set_final_height(height.saturating_sub(self.random.random_range(0..3)));
            (0..3).for_each(|_| self.run_action());
            if self.random.random_bool(0.7) {
                self.run_instances(true);
            }
        }
        self.finish_run();
    }
}

fn run_seeds(create_database: fn() -> TestDatabase, default_seeds: &str) {
    let text = std::env::var("PAWL_MODEL_SEEDS").unwrap_or(default_seeds.into());
    let [first, end] =
        <[&str; 2]>::from(text.split_once("..").unwrap()).map(|it| it.parse().unwrap());
    let seeds = std::sync::Mutex::new(first..end);
    let run_remaining_seeds = || {
        let is_failing = |seed: &u64| {
            let builder = thread::Builder::new().name(format!("seed {seed}"));
            let run = {
                let seed = *seed;
                move || Model::new(seed, create_database()).run_steps()
            };
            builder.spawn(run).unwrap().join().is_err()
        };
        Vec::from_iter(std::iter::from_fn(|| seeds.lock().unwrap().next()).filter(is_failing))
    };
    let failing_seeds = thread::scope(|scope| {
        [(); 4].map(|()| scope.spawn(run_remaining_seeds)).map(|it| it.join().unwrap()).concat()
    });
    assert_eq!(failing_seeds, [0; 0]);
}

#[test]
fn books_equal_the_oracle_on_sqlite() {
    run_seeds(TestDatabase::create_sqlite, "0..12");
}

#[test]
#[ignore = "needs PAWL_TEST_POSTGRES_URL"]
fn books_equal_the_oracle_on_postgres() {
    run_seeds(TestDatabase::create_postgres, "12..20");
}
