//! The transactions that releases have stored. `tests/data/create_retained_transactions.py` wrote the archives.

use std::{fs, process::Command};

use pawl_api::{ErrorCode, TransactionStatus, work_chain::SendRawTransaction};
use pawl_certificate::Hash;
use pawl_disk::DiskStore;
use pawl_store::{Batch, Store, StoreReader, Table};
use pawl_testnet::process::{Process, stop_processes};
use serde_json::{Value, json};

use super::{cluster::*, fixture::*, retention::*};
use crate::support::*;

const ARCHIVE_PREFIX: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data/retained-transactions");
/// The stored origins of a peer's and of a client's transaction, and of one from the node's mempool.
const PEER_ORIGIN: u8 = 0;
const MEMPOOL_ORIGIN: u8 = 1;
const CLIENT_ORIGIN: u8 = 4;

/// Gives the signer the archive's files. Returns its `chain.json`.
fn extract_archive(cluster: &Cluster, release: &str) -> Value {
    let directory = &cluster.launcher.network_directory;
    let mut command = Command::new("tar");
    assert!(
        command
            .args(["-xzf", &format!("{ARCHIVE_PREFIX}-{release}.tar.gz")])
            .current_dir(directory)
            .status()
            .unwrap()
            .success()
    );
    let path = directory.join("nodes/node-0/config.toml");
    let config = fs::read_to_string(&path).unwrap();
    let lines = Vec::from_iter(config.lines().filter(|line| !line.starts_with("chain_id")));
    fs::write(path, lines.join("\n")).unwrap();
    serde_json::from_slice(&fs::read(directory.join("chain.json")).unwrap()).unwrap()
}

/// As [`extract_archive`], and starts the signer's node with the archive's blocks.
fn restore_archive(cluster: &Cluster, release: &str) -> (Process, Value) {
    let (node, chain) = (cluster.get_enforcing_node(0), extract_archive(cluster, release));
    let process = start_work_node(&cluster.launcher, node, &[]);
    for block in chain["blocks"].as_array().unwrap() {
        assert_eq!(call_node(node, "submitblock", json!([block])), Value::Null);
    }
    (process, chain)
}

fn open_store(cluster: &Cluster) -> DiskStore {
    DiskStore::open(&cluster.launcher.network_directory.join("nodes/node-0/data")).unwrap()
}

/// The node's mempool is empty, so pawl has the only copy of each transaction.
#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn retained_transactions_of_b94fd333_become_final_or_failed() {
    if !is_litecoin() {
        return;
    }
    let cluster = Cluster::create_files();
    let (_process, chain) = restore_archive(&cluster, "b94fd333");
    let hashes = &chain["hashes"];

    // An expiry time of 0 stands for 14 days of downtime, which the clients' rows and their ancestors
    // survive. Those ancestors are the rows of peers and the MWEB rows of the mempool.
    let (store, mut batch) = (open_store(&cluster), Batch::default());
    let mut origins = Vec::new();
    for (key, _) in store.scan(Table::RetainedTransactions, &[], 100).unwrap() {
        let (origin, _, bytes): (u8, u64, Vec<u8>) =
            (&store as &dyn Store).load(Table::RetainedTransactions, &key).unwrap().unwrap();
        let is_expired = [PEER_ORIGIN, CLIENT_ORIGIN].contains(&origin)
            || origin == MEMPOOL_ORIGIN && bytes.len() > 1000;
        let expiry_time_s = if is_expired { 0 } else { u64::from(u32::MAX) };
        batch.put(Table::RetainedTransactions, &key, &(origin, expiry_time_s, bytes));
        origins.push(origin);
    }
    assert!([0, 1, 3, 4].iter().all(|origin| origins.contains(origin)), "{origins:?}");
    store.write(batch).and_then(|()| store.sync()).unwrap();
    drop(store);

    let signer = cluster.start_pawl(0);
    assert_eq!(wait_for_failure(&cluster, 0, &hashes["failed"]), hashes["conflict"]);
    let names = ["parent", "child", "mweb_parent", "mweb_child", "displaced", "mempool"];
    mine_until_final(&cluster, &names.map(|name| hashes[name].clone()));
    wait_until("a peer's unrelated transaction is dropped", || {
        get_transaction(&cluster, 0, &hashes["peer"])
            .is_err_and(|it| it.has_code(ErrorCode::NotFound))
    });
    stop_processes(vec![signer]);

    // No earlier release opens schema version 3.
    let store = open_store(&cluster);
    let identity = (&store as &dyn Store).load::<(u16, Hash)>(Table::Metadata, b"engine/identity");
    assert_eq!(identity.unwrap().unwrap().0, 3);
    assert_eq!(store.scan(Table::RetainedTransactions, &[], 1).unwrap(), []);
    drop(store);
    let _signer = cluster.start_pawl(0);
    wait_until("the failure outlasts a restart", || {
        get_transaction(&cluster, 0, &hashes["failed"])
            .is_ok_and(|it| it.status == TransactionStatus::Failed)
    });
}

/// That release has reported all but `pending` as failed, although another transaction has made `deposit`, and
/// `withdrawal` spends that coin.
#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn failures_that_fac1b692_has_stored_decide_nothing_until_they_are_proven() {
    if !is_litecoin() {
        return;
    }
    let cluster = Cluster::create_files();
    let (_process, chain) = restore_archive(&cluster, "fac1b692");
    let (hashes, _signer) = (&chain["hashes"], cluster.start_pawl(0));
    for name in ["failed", "deposit", "withdrawal"] {
        assert_eq!(
            wait_for_info(&cluster, &hashes[name]).status,
            TransactionStatus::Pending,
            "{name}"
        );
    }
    for name in ["failed", "deposit", "withdrawal"] {
        wait_until("the payment is acknowledged or has failed", || {
            let transaction = chain["transactions"][name].as_str().unwrap().into();
            let result = call_pawl(cluster.get_rpc_url(0), SendRawTransaction { transaction });
            result.err().is_none_or(|it| it.has_code(ErrorCode::InapplicableTransaction))
        });
    }
    assert_eq!(wait_for_failure(&cluster, 0, &hashes["failed"]), hashes["conflict"]);
    mine_until_final(&cluster, &["deposit", "withdrawal", "pending"].map(|it| hashes[it].clone()));
}
