//! A node proves what its chain id commits to.

use std::time::Duration;

use pawl_certificate::{Address, Amount, hash_value};
use pawl_chain::{Genesis, GenesisAccount};
use pawl_client::{ChainOrigin, Client};
use pawl_disk::DiskStore;
use pawl_store::{Batch, Store, Table};
use serde_json::json;

use crate::{
    fixture::{Fixture, Node},
    payments::recover_chain,
};

#[tokio::main(flavor = "current_thread")]
pub async fn fetch_origin(node: &Node) -> ChainOrigin {
    let client = Client::new(&node.rpc_url).unwrap();
    ChainOrigin::fetch(&client, client.get_status().await.unwrap().chain_id).await.unwrap()
}

#[test]
fn large_version_1_genesis_is_proven_also_by_a_directory_that_has_only_its_summary() {
    let fixture = Fixture::new();
    let mut genesis: Genesis = serde_json::from_str(&fixture.read_file("genesis.json")).unwrap();
    (genesis.version, genesis.time_ms, genesis.parameters) =
        (1, 0, genesis.parameters.to_version(1));
    let addresses = (0..20_000u32).map(|index| Address(hash_value("test/account", &index).0));
    genesis
        .accounts
        .extend(addresses.map(|address| GenesisAccount { address, balance: Amount(1) }));
    fixture.write_file("genesis.json", &serde_json::to_string(&genesis).unwrap());
    for _ in 0..2 {
        let node = fixture.start_node();
        let version_1_delay = Some(Duration::from_millis(200));
        assert_eq!(fetch_origin(&node), ChainOrigin { version_1_delay, ..ChainOrigin::default() });
        let response =
            node.call_method("pawl_getChainIdPreimage", &json!({ "page_index": 4 })).unwrap();
        assert!(
            response["error"]["message"].as_str().unwrap().contains("less than 4"),
            "{response}"
        );
        drop(node);
        // Earlier releases stored the summary, and no preimage.
        let mut batch = Batch::default();
        batch.delete(Table::Metadata, b"rpc/chain_id_preimage");
        DiskStore::open(&fixture.get_path("data")).unwrap().write(batch).unwrap();
    }
}

#[test]
fn recovered_chain_is_proven_to_continue_the_halted_one() {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    let chain_id = node.wait_for_checkpoint(1).chain_id;
    assert_eq!(fetch_origin(&node), ChainOrigin::default());
    assert_eq!(
        fetch_origin(&recover_chain(&fixture, node)).recovery_point.unwrap().chain_id,
        chain_id
    );
}
