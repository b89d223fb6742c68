//! Protocol version 5 is frozen: a change of what it encodes, executes or draws fails here.

use serde_json::Value;

use crate::{fixture::Fixture, stored_data::extract_archive};

/// The genesis, data directory and newest checkpoint of a node that followed five signers with unequal
/// stake for 135 heights, in terms of 12. It has transfers, a stake lock, and the failed rounds of a
/// stopped signer. The draw at height 126 has its seed from a group, and the others from a score.
const ARCHIVE_PATH: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data/history-version-5.tar.gz");

const CONFIG: &str = "version = 1
genesis_file = 'genesis.json'
data_directory = 'data'
network.listen_address = '127.0.0.1:0'
rpc.listen_address = '127.0.0.1:0'
log.format = 'json'
";

#[test]
fn new_node_replays_a_stored_history_of_version_5() {
    let (source, replica) = (extract_archive(ARCHIVE_PATH), Fixture::new());
    source.write_file("node.toml", CONFIG);
    let source_node = source.start_node();
    let bootstrap = format!("network.bootstrap_addresses = ['{}']\n", source_node.peer_address);
    replica.write_file("node.toml", &(CONFIG.to_owned() + &bootstrap));
    replica.write_file("genesis.json", &source.read_file("genesis.json"));

    let expected: Value = serde_json::from_str(&source.read_file("head.json")).unwrap();
    let status =
        replica.start_node().wait_for_checkpoint(expected["checkpoint_height"].as_u64().unwrap());
    assert_eq!(status.checkpoint_hash.to_string(), expected["checkpoint_hash"]);
    assert_eq!(status.protocol_version, 5);
}
