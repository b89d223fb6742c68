//! The crediting service on each database, against a mock node.

mod alerts;
mod comparison;
mod credit_limit;
mod credits;
mod descriptors;
mod export;
mod http_api;
mod migration;
mod min_delay;
mod model;
mod monitoring;
mod network_recovery;
mod node_claims;
mod open_defects;
mod own_coins;
mod pending;
mod postgres_sessions;
mod push;
mod reconciliation;
mod recovery;
mod registration;
mod registration_model;
mod replay;
mod restore;
mod roles;
mod wallet_exports;

use std::{fmt::Debug, fs, sync::mpsc, thread};

use anyhow::Result;
use pawl_certificate::{Address, Receipt};
use pawl_client::SecretUrl;
use pawl_deposits::{
    CheckpointName, DatabaseConfig, MaxUnconfirmedAmount, Operator, RegistrationStart,
    RescanRequest, Role, ServiceConfig, TransferKey, TransferRow, run_service,
};
use pawl_fixtures::*;
use tempfile::NamedTempFile;
use tokio::runtime::Runtime;

struct Setup {
    chain: TestChain,
    node: MockNode,
    address_file: NamedTempFile,
    own_address_file: NamedTempFile,
    runtime: Runtime,
}

impl Setup {
    fn new(chain: TestChain) -> Self {
        let runtime = Runtime::new().unwrap();
        let node = runtime.block_on(MockNode::start_honest(&chain));
        let [address_file, own_address_file] = [(); 2].map(|()| NamedTempFile::new().unwrap());
        let setup = Self { chain, node, address_file, own_address_file, runtime };
        setup.watch_recipients(&[0, 1, 2, 3]);
        setup
    }

    fn watch_recipients(&self, bytes: &[u8]) {
        write_addresses(&self.address_file, bytes.iter().map(|byte| Address([*byte; 32])));
    }

    fn list_own_addresses(&self, bytes: &[u8]) {
        write_addresses(&self.own_address_file, bytes.iter().map(|byte| Address([*byte; 32])));
    }

    fn list_receipts(&self, until_height: usize) -> Vec<Receipt> {
        self.chain.entries[..until_height].iter().flat_map(|entry| entry.receipts.clone()).collect()
    }

    fn create_config(&self, database: &TestDatabase, until_height: u64) -> ServiceConfig {
        let urls = vec![SecretUrl::new(&self.node.url)];
        ServiceConfig {
            address_file: Some(self.address_file.path().into()),
            own_address_file: Some(self.own_address_file.path().into()),
            until_height: Some(until_height),
            journal_directory: Some(database.get_directory().join("pawl-journals")),
            max_unconfirmed_amount: Some(MaxUnconfirmedAmount::Unlimited),
            ..ServiceConfig::new(urls, create_database_config(database), &self.chain.committees[0])
        }
    }

    fn run_until(&self, database: &TestDatabase, until_height: u64) -> Result<Vec<Receipt>> {
        run_with(self.create_config(database, until_height), |_| {})
    }

    fn run_rescan(&self, database: &TestDatabase, until_height: u64) -> Result<Vec<Receipt>> {
        let rescan = Some(RescanRequest::Complete);
        run_with(ServiceConfig { rescan, ..self.create_config(database, until_height) }, |_| {})
    }
}

/// Returns the reported credits. After each commit, the service waits for `after_commit`, which
/// takes the number of commits so far. While it catches up, each commit covers one term.
fn run_with(config: ServiceConfig, mut after_commit: impl FnMut(usize)) -> Result<Vec<Receipt>> {
    let ((group_sender, groups), (resume_sender, resume)) = (mpsc::channel(), mpsc::channel());
    let service = thread::spawn(|| {
        run_service(config, move |credits| {
            group_sender.send(credits.to_vec())?;
            Ok(resume.recv()?)
        })
    });
    let mut receipts = Vec::new();
    for (commit_count, group) in (1..).zip(groups) {
        receipts.extend(group.into_iter().map(|credit| credit.deposit.receipt));
        after_commit(commit_count);
        resume_sender.send(()).unwrap();
    }
    service.join().unwrap().map(|()| receipts)
}

#[track_caller]
fn assert_error(result: Result<impl Debug>, expected: &str) {
    let error = format!("{:#}", result.unwrap_err());
    assert!(error.contains(expected), "{error}");
}

fn sort_receipts(mut receipts: Vec<Receipt>) -> Vec<Receipt> {
    receipts.sort_by_key(|receipt| receipt.transaction_hash);
    receipts
}

fn get_transfer_key(receipt: &Receipt) -> TransferKey {
    (receipt.transaction_hash, receipt.output_index.unwrap_or(0))
}

fn write_addresses(file: &NamedTempFile, addresses: impl IntoIterator<Item = Address>) {
    fs::write(file, String::from_iter(addresses.into_iter().map(|it| format!("{it}\n")))).unwrap();
}

fn enable_wildcard(config: ServiceConfig) -> ServiceConfig {
    ServiceConfig { address_file: None, has_wildcard: true, ..config }
}

fn create_database_config(database: &TestDatabase) -> DatabaseConfig {
    DatabaseConfig { location: SecretUrl::new(&database.location), schema: None }
}

fn open_operator(database: &TestDatabase) -> Operator {
    Operator::open(&create_database_config(database)).unwrap()
}

fn register(
    database: &TestDatabase,
    byte: u8,
    role: Role,
    start: RegistrationStart,
) -> Result<CheckpointName> {
    open_operator(database).register_addresses(vec![(Address([byte; 32]), None)], role, start)
}

fn set_role(database: &TestDatabase, byte: u8, role: Role) -> Vec<TransferRow> {
    open_operator(database).set_role((Address([byte; 32]), None), role).unwrap()
}

fn read_state(database: &TestDatabase) -> serde_json::Value {
    serde_json::from_str(&database.query_rows("SELECT cursor FROM pawl_cursor")[0][0]).unwrap()
}

fn edit_state(database: &TestDatabase, edit: impl FnOnce(&mut serde_json::Value)) {
    let mut state = read_state(database);
    edit(&mut state);
    database.execute_sql(&format!("UPDATE pawl_cursor SET cursor = '{state}'"));
}

const TABLES: [&str; 9] = [
    "pawl_repeated_credits",
    "pawl_queued_registrations",
    "pawl_commands",
    "pawl_cursor",
    "pawl_credit_reviews",
    "pawl_credits",
    "pawl_internal_transfers",
    "pawl_address_changes",
    "pawl_staged_addresses",
];

fn create_backup(database: &TestDatabase, index: u64) {
    let statements =
        TABLES.map(|it| format!("CREATE TABLE backup_{index}_{it} AS SELECT * FROM {it};"));
    database.execute_sql(&statements.concat());
}

/// Keeps the connections of running instances, as a failover behind a connection pool does.
fn restore_backup(database: &TestDatabase, index: u64) {
    let clause = if database.is_postgres() { "OVERRIDING SYSTEM VALUE" } else { "" };
    let statements = TABLES.map(|it| {
        format!("DELETE FROM {it}; INSERT INTO {it} {clause} SELECT * FROM backup_{index}_{it};")
    });
    database.execute_sql(&format!("BEGIN; {} COMMIT", statements.concat()));
}

/// Also loses the later commands, as a restore after the loss of every instance's disk does.
fn restore_backup_without_journal(database: &TestDatabase, index: u64) {
    restore_backup(database, index);
    delete_journal_commands(database);
}

fn delete_journal_commands(database: &TestDatabase) {
    let entries = fs::read_dir(database.get_directory().join("pawl-journals")).unwrap();
    for path in
        entries.map(|it| it.unwrap().path()).filter(|it| it.extension().unwrap() == "commands")
    {
        rusqlite::Connection::open(path).unwrap().execute_batch("DELETE FROM commands").unwrap();
    }
}

/// Deletes the credit of `create_receipt(id)`.
fn delete_credit(database: &TestDatabase, id: u64) {
    let hash = create_receipt(id).transaction_hash;
    database.execute_sql(&format!("DELETE FROM pawl_credits WHERE transaction_hash = '{hash}'"));
}
