//! `is_final_only_ready` in a conflict, and with hidden or lost blocks.

use std::{
    fs,
    time::{Duration, Instant},
};

use pawl_api::{FinalityState, work_chain::GetWorkChain};
use pawl_testnet::{files::copy_directory, process::stop_processes};
use serde_json::json;

use super::{
    cluster::*,
    enforcement::{copy_blocks, start_reconnecting_peer},
    fixture::*,
    retention::assert_within_timeout,
    side_blocks::install_call_gate,
};
use crate::support::*;

/// Finalizes one block, without which no final-only node is ready, and gives it to that node and the pool.
fn activate_network(cluster: &Cluster) {
    let (node, work_chain) = (cluster.get_enforcing_node(0), &cluster.work_chain);
    let signer = cluster.start_pawl(0);
    mine_blocks(node, 1);
    cluster.wait_for_final_tip(0, node);
    stop_processes(vec![signer]);
    for target in [&work_chain.final_only_node, &work_chain.stock_pool_node] {
        copy_blocks(node, target, work_chain.anchor_height + 1);
    }
}

#[track_caller]
fn assert_not_ready(cluster: &Cluster) {
    let mut sample_count = 0;
    wait_until("pawl has reported the connected final-only node 10 times", || {
        if let Ok(info) = call_pawl(cluster.get_rpc_url(0), GetWorkChain {}) {
            assert!(!info.is_final_only_ready);
            sample_count += usize::from(info.final_only_height.is_some());
        }
        sample_count == 10
    });
}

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

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn final_only_node_is_not_ready_with_blocks_that_an_earlier_process_has_hidden() {
    let cluster = Cluster::create_files();
    let nodes @ [node, final_only, pool] = [
        cluster.get_enforcing_node(0),
        &cluster.work_chain.final_only_node,
        &cluster.work_chain.stock_pool_node,
    ];
    let _processes = nodes.map(|it| cluster.start_node(it));
    activate_network(&cluster);
    let first_height = cluster.work_chain.anchor_height + 1;
    let first_hash = mine_blocks(pool, 1);
    let tip_hash = mine_blocks(pool, 2);
    copy_blocks(pool, final_only, first_height);
    call_node(final_only, "invalidateblock", json!([first_hash]));

    let _signer = cluster.start_pawl(0);
    let get_work_chain = || call_pawl(cluster.get_rpc_url(0), GetWorkChain {});
    assert_not_ready(&cluster);
    copy_blocks(pool, node, first_height);
    wait_until("the final-only node is ready", || get_work_chain().unwrap().is_final_only_ready);
    assert_eq!(get_tip_hash(final_only), tip_hash);
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn final_only_node_is_ready_below_a_fork_that_conflicts_with_a_final_block() {
    let cluster = Cluster::create_files();
    let (node, final_only) = (cluster.get_enforcing_node(0), &cluster.work_chain.final_only_node);
    let (_process, signer) = (cluster.start_node(node), cluster.start_pawl(0));
    let final_hash = mine_blocks(node, 1);
    cluster.wait_for_final_tip(0, node);
    stop_processes(vec![signer]);
    let _final_only = cluster.start_node(final_only);
    mine_blocks(final_only, 5);
    let _signer = cluster.start_pawl(0);
    wait_until("the final-only node is ready", || {
        get_tip_hash(final_only) == final_hash
            && call_pawl(cluster.get_rpc_url(0), GetWorkChain {}).unwrap().is_final_only_ready
    });
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn final_only_node_is_ready_once_a_final_block_conflicts_with_its_extra_headers() {
    let cluster = Cluster::create_files();
    let (node, work_chain) = (cluster.get_enforcing_node(0), &cluster.work_chain);
    let (final_only, pool) = (&work_chain.final_only_node, &work_chain.stock_pool_node);
    let _processes = [node, final_only, pool].map(|it| cluster.start_node(it));
    activate_network(&cluster);
    for _ in 0..5 {
        let header = call_node(pool, "getblockheader", json!([mine_blocks(pool, 1), false]));
        call_node(final_only, "submitheader", json!([header]));
    }
    let _signer = cluster.start_pawl(0);
    assert_not_ready(&cluster);
    let final_hash = mine_blocks(node, 1);
    wait_until("the final-only node is ready", || {
        call_pawl(cluster.get_rpc_url(0), GetWorkChain {}).unwrap().is_final_only_ready
    });
    assert_eq!(get_tip_hash(final_only), final_hash);
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn final_only_node_is_not_ready_until_it_has_the_blocks_that_were_final_at_its_start() {
    let cluster = Cluster::create_files();
    let (node, final_only) = (cluster.get_enforcing_node(0), &cluster.work_chain.final_only_node);
    let gate = install_call_gate(&cluster, final_only, vec!["\"submitblock\"".into()]);
    let _processes = (cluster.start_node(node), cluster.start_pawl(0));
    let final_hash = mine_blocks(node, 3);
    cluster.wait_for_final_tip(0, node);

    let (guard, _final_only) = (gate.lock(), cluster.start_node(final_only));
    assert_not_ready(&cluster);
    drop(guard);
    wait_until("the final-only node is ready", || {
        call_pawl(cluster.get_rpc_url(0), GetWorkChain {}).unwrap().is_final_only_ready
    });
    assert_eq!(get_tip_hash(final_only), final_hash);
}

/// Gives the final-only node the pool's five headers and its last three bodies, and finalizes the first
/// block. Then runs `check_readiness`. If `has_stale_tip`, the node starts on a sibling of that block.
fn finalize_root_of_partial_download(has_stale_tip: bool, check_readiness: impl FnOnce(&Cluster)) {
    let cluster = Cluster::create_files();
    let (node, work_chain) = (cluster.get_enforcing_node(0), &cluster.work_chain);
    let (final_only, pool) = (&work_chain.final_only_node, &work_chain.stock_pool_node);
    let _processes = [node, final_only, pool].map(|it| cluster.start_node(it));
    activate_network(&cluster);
    if has_stale_tip {
        call_node(final_only, "generatetodescriptor", json!([1, "raw(52)"]));
    }
    let hashes = [(); 5].map(|()| mine_blocks(pool, 1));
    let get_block = |index: usize| call_node(pool, "getblock", json!([hashes[index], 0]));
    for hash in &hashes {
        let header = call_node(pool, "getblockheader", json!([hash, false]));
        call_node(final_only, "submitheader", json!([header]));
    }
    for index in 2..5 {
        call_node(final_only, "submitblock", json!([get_block(index)]));
    }
    let _signer = cluster.start_pawl(0);
    assert_not_ready(&cluster);
    call_node(node, "submitblock", json!([get_block(0)]));
    wait_until("the final-only node has the first block", || get_tip_hash(final_only) == hashes[0]);
    check_readiness(&cluster);
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn final_only_node_is_not_ready_below_the_bodies_of_an_interrupted_download() {
    finalize_root_of_partial_download(false, |cluster| {
        let (work_chain, pool) = (&cluster.work_chain, &cluster.work_chain.stock_pool_node);
        assert_not_ready(cluster);
        copy_blocks(pool, cluster.get_enforcing_node(0), work_chain.anchor_height + 2);
        wait_until("the final-only node is ready", || {
            call_pawl(cluster.get_rpc_url(0), GetWorkChain {}).unwrap().is_final_only_ready
        });
        assert_eq!(get_tip_hash(&work_chain.final_only_node), get_tip_hash(pool));
    });
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn final_only_node_is_ready_once_its_second_extra_header_conflicts() {
    finalize_root_of_partial_download(false, |cluster| {
        mine_blocks(cluster.get_enforcing_node(0), 1);
        assert_within_timeout("the final-only node is ready", || {
            call_pawl(cluster.get_rpc_url(0), GetWorkChain {}).unwrap().is_final_only_ready
        });
    });
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn final_only_node_is_not_ready_below_an_interrupted_download_beside_its_stale_tip() {
    finalize_root_of_partial_download(true, assert_not_ready);
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn final_only_node_is_not_ready_below_a_header_that_arrived_while_it_had_another_peer() {
    let cluster = Cluster::create_files();
    let (node, work_chain) = (cluster.get_enforcing_node(0), &cluster.work_chain);
    let (final_only, pool) = (&work_chain.final_only_node, &work_chain.stock_pool_node);
    let _processes = [node, final_only, pool].map(|it| cluster.start_node(it));
    activate_network(&cluster);
    let _signer = cluster.start_pawl(0);
    wait_for_readiness(&cluster, true);
    let other_peer = start_reconnecting_peer(&cluster, final_only);
    wait_for_readiness(&cluster, false);
    let header = call_node(pool, "getblockheader", json!([mine_blocks(pool, 1), false]));
    call_node(final_only, "submitheader", json!([header]));
    drop(other_peer);
    // The node counts as isolated 65 s after its last other peer.
    let deadline = Instant::now() + Duration::from_secs(72);
    while Instant::now() < deadline {
        assert_not_ready(&cluster);
    }
    copy_blocks(pool, node, work_chain.anchor_height + 1);
    wait_for_readiness(&cluster, true);
}

#[track_caller]
fn wait_for_readiness(cluster: &Cluster, expected: bool) {
    wait_until(&format!("is_final_only_ready is {expected}"), || {
        call_pawl(cluster.get_rpc_url(0), GetWorkChain {})
            .is_ok_and(|info| info.is_final_only_ready == expected)
    })
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn final_only_node_is_ready_once_a_final_block_conflicts_with_its_invalidated_fork() {
    let cluster = Cluster::create_files();
    let (node, work_chain) = (cluster.get_enforcing_node(0), &cluster.work_chain);
    let (final_only, pool) = (&work_chain.final_only_node, &work_chain.stock_pool_node);
    let _processes = [node, final_only, pool].map(|it| cluster.start_node(it));
    activate_network(&cluster);
    mine_blocks(pool, 20);
    copy_blocks(pool, final_only, work_chain.anchor_height + 2);
    let _signer = cluster.start_pawl(0);
    wait_until("the fork is invalidated", || get_tip_hash(final_only) == get_tip_hash(node));
    assert_not_ready(&cluster);
    let final_hash = mine_blocks(node, 1);
    wait_for_readiness(&cluster, true);
    assert_eq!(get_tip_hash(final_only), final_hash);
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn restart_does_not_end_the_wait_after_another_peer() {
    let cluster = Cluster::create_files();
    let (node, final_only) = (cluster.get_enforcing_node(0), &cluster.work_chain.final_only_node);
    let _processes = [node, final_only].map(|it| cluster.start_node(it));
    let signer = cluster.start_pawl(0);
    mine_blocks(node, 1);
    wait_for_readiness(&cluster, true);
    let other_peer = start_reconnecting_peer(&cluster, final_only);
    wait_for_readiness(&cluster, false);
    drop(other_peer);
    stop_processes(vec![signer]);
    let (start_time, _signer) = (Instant::now(), cluster.start_pawl(0));
    let is_ready = || {
        call_pawl(cluster.get_rpc_url(0), GetWorkChain {}).is_ok_and(|it| it.is_final_only_ready)
    };
    while start_time.elapsed() < Duration::from_secs(60) && !is_ready() {
        std::thread::sleep(Duration::from_millis(200));
    }
    assert!(start_time.elapsed() >= Duration::from_secs(60), "{:?}", start_time.elapsed());
    wait_for_readiness(&cluster, true);
}
