//! The crediting service on each database, against a mock node.

mod added_addresses;
mod addresses;
mod alerts;
mod classification_model;
mod credits;
mod migration;
mod min_delay;
mod monitoring;
mod open_defects;
mod postgres_sessions;
mod recovery;
mod repaired_tables;

use std::{fmt::Debug, fs, sync::mpsc, thread, time::Duration};

use anyhow::Result;
use pawl_certificate::{Address, Hash, Receipt};
use pawl_client::{SecretUrl, StreamCursor};
use pawl_deposits::{RescanRequest, ServiceConfig, run_service};
use pawl_fixtures::*;
use tempfile::NamedTempFile;
use tokio::runtime::Runtime;

struct Setup {
    chain: TestChain,
    node: MockNode,
    address_file: NamedTempFile,
    _runtime: Runtime,
}

impl Setup {
    fn new(chain: TestChain) -> Self {
        let runtime = Runtime::new().unwrap();
        let node = runtime.block_on(MockNode::start_honest(&chain));
        let setup =
            Self { chain, node, address_file: NamedTempFile::new().unwrap(), _runtime: runtime };
        setup.watch_recipients(&[0, 1, 2, 3]);
        setup
    }

    fn watch_recipients(&self, bytes: &[u8]) {
        let lines: String =
            bytes.iter().map(|&byte| format!("{}\n", Address([byte; 32]))).collect();
        fs::write(&self.address_file, lines).unwrap();
    }

    fn list_receipts(&self, until_height: usize) -> Vec<Receipt> {
        self.chain.entries[..until_height].iter().flat_map(|entry| entry.receipts.clone()).collect()
    }

    fn create_config(&self, database: &TestDatabase, until_height: u64) -> ServiceConfig {
        ServiceConfig {
            rpc_urls: vec![SecretUrl::new(&self.node.url)],
            database: SecretUrl::new(&database.location),
            schema: None,
            address_file: Some(self.address_file.path().into()),
            should_prune_addresses: false,
            should_defer_indexes: false,
            initial_cursor: StreamCursor::from_committee(&self.chain.committees[0]),
            initial_block_interval_ms: 0,
            pin_hash: None,
            min_confirmation_delay: None,
            start_height: None,
            accepted_missing_row_count: None,
            accepted_internal_transfers: Vec::new(),
            external_senders: Vec::new(),
            reversed_senders: Vec::new(),
            metrics_address: None,
            rescan: None,
            recovery: None,
            previous_chain: None,
            until_height: Some(until_height),
            stall_timeout: Duration::from_secs(30),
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

fn get_transfer_key(receipt: &Receipt) -> (Hash, u32) {
    (receipt.transaction_hash, receipt.output_index.unwrap_or(0))
}
