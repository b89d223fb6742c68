//! Answers beside a work-chain node after two certificates have conflicted.

use std::fs;

use pawl_api::{FinalityState, work_chain::GetWorkChain};
use pawl_testnet::{files::copy_directory, process::stop_processes};

use super::{cluster::*, fixture::*};
use crate::support::*;

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn final_only_node_is_not_ready_in_a_conflict() {
    let cluster = Cluster::create_files();
    let nodes @ [first, second, final_only] = [
        cluster.get_enforcing_node(0),
        cluster.get_enforcing_node(1),
        &cluster.work_chain.final_only_node,
    ];
    let _processes = nodes.map(|it| cluster.start_node(it));
    // With the key of node 0 and a copy of its guard, node 1 certifies another block at the same height.
    let directory = cluster.launcher.network_directory.join("nodes");
    copy_directory(&directory.join("node-0/guard"), &directory.join("node-1/guard")).unwrap();
    let config_path = directory.join("node-1/config.toml");
    let follower_config = fs::read_to_string(&config_path).unwrap();
    let signer_section = "[signer]\nkeystore_file = '../node-0/keystore.json'\n\
                          password_file = '../node-0/password.txt'\nguard_directory = 'guard'";
    fs::write(&config_path, format!("{follower_config}\n{signer_section}")).unwrap();
    let duplicate_signer = cluster.start_pawl(1);
    mine_blocks(second, 1);
    cluster.wait_for_final_tip(1, second);
    stop_processes(vec![duplicate_signer]);
    fs::write(&config_path, follower_config).unwrap();

    let (_signer, final_hash) = (cluster.start_pawl(0), mine_blocks(first, 1));
    let is_ready =
        || call_pawl(cluster.get_rpc_url(0), GetWorkChain {}).unwrap().is_final_only_ready;
    wait_until("the final-only node is ready", || {
        get_tip_hash(final_only) == final_hash && is_ready()
    });
    let _follower = cluster.start_pawl(1);
    wait_until("the signer detects the conflict", || {
        cluster.get_status(0).is_some_and(|it| it.finality == FinalityState::Conflict)
    });
    assert!(!is_ready());
}
