//! A network in which only node 0 keeps all history, while transfers are being submitted.

use std::{fs, time::Duration};

use pawl_node::config::HistoryConfig;

use crate::network::{Network, TERM_LENGTH, wait_until};

#[tokio::test]
async fn empty_and_outdated_signers_vote_after_a_snapshot_and_a_new_database_gets_every_deposit() {
    let mut network = Network::create_with(4, 4, |parameters| {
        (parameters.is_test_network, parameters.reference_depth) = (true, 64);
    });
    for index in 1..4 {
        let history =
            Some(HistoryConfig { retention: Duration::from_secs(1), require_archive: false });
        network.edit_config(index, |config| config.history = history);
    }
    network.start_nodes(0..4).await;
    network.run_load(1, 1).await;
    let deposit_height = network.get_status(1).await.checkpoint_height;
    wait_until("node 1 has pruned deposits", async || {
        network.get_status(1).await.first_retained_height > deposit_height
    })
    .await;

    // Without node 0, the history is nowhere, and a quorum needs node 3.
    network.kill_nodes([3]);
    fs::remove_dir_all(network.get_data_directory(3)).unwrap();
    network.wait_for_height(1..3, network.get_status(1).await.checkpoint_height + 1).await;
    network.kill_nodes([0]);
    let peer_address = network.manifest.nodes[1].peer_address;
    network.edit_config(3, |config| config.network.bootstrap_addresses = vec![peer_address.into()]);
    let paused_height = network.get_status(1).await.checkpoint_height;
    network.start_nodes([3]).await;
    network.wait_for_height(1..4, paused_height + 1).await;
    // Finality pauses meanwhile, so that nothing is pruned that node 0 lacks.
    network.kill_nodes([2]);
    network.start_nodes([0]).await;
    let stopped_height = network.get_status(3).await.checkpoint_height;
    network.run_load(3, 1).await;

    // Node 2 returns after its peers have pruned its next checkpoint.
    network.wait_for_height([1, 3], stopped_height + 5 * TERM_LENGTH).await;
    network.kill_nodes([0]);
    network.edit_config(2, |config| config.network.bootstrap_addresses = vec![peer_address.into()]);
    let paused_height = network.get_status(1).await.checkpoint_height;
    network.start_nodes([2]).await;
    network.wait_for_height(1..4, paused_height + 2).await;
    network.kill_nodes([2]);
    network.start_nodes([0]).await;
    let balance = network.wait_for_balance(3).await;

    let urls = [3, 1, 0].map(|index| network.manifest.nodes[index].rpc_url.as_str()).join(",");
    let (committee, height) =
        (network.manifest.committee_path.display(), network.get_status(3).await.checkpoint_height);
    let arguments = format!("--rpc-url {urls} --committee {committee} --until-height {height}");
    network.run_pawl(&format!("deposits --all-addresses --database a.sqlite {arguments}")).unwrap();
    assert_eq!(network.sum_credits("a.sqlite"), balance);
}

#[tokio::test]
async fn signers_keep_the_history_of_an_archive_outage_and_the_archive_credits_it() {
    let mut network = Network::create_with(3, 2, |parameters| {
        (parameters.is_test_network, parameters.reference_depth) = (true, 64);
    });
    let addresses = Vec::from_iter(network.manifest.nodes.iter().map(|it| it.peer_address.into()));
    for index in 0..2 {
        network.edit_config(index, |config| {
            config.history = Some(serde_json::from_str(r#"{"retention": "1s"}"#).unwrap());
            config.network.bootstrap_addresses.clone_from(&addresses);
        });
    }
    network.start_nodes(0..3).await;
    wait_until("node 0 has pruned", async || network.get_status(0).await.first_retained_height > 1)
        .await;

    network.kill_nodes([2]);
    let archived_height = network.get_status(0).await.checkpoint_height + 1;
    network.run_load(0, 1).await;
    let deposit_height = network.get_status(0).await.checkpoint_height;
    network.wait_for_height(0..2, deposit_height + 4 * TERM_LENGTH).await;
    for index in 0..2 {
        wait_until("the signer reports that pruning is blocked", async || {
            network.get_status(index).await.pruning_blocked_reason.is_some()
        })
        .await;
        assert!(network.get_status(index).await.first_retained_height <= archived_height + 1);
    }

    network.start_nodes([2]).await;
    wait_until("node 0 has pruned the deposits", async || {
        let status = network.get_status(0).await;
        status.first_retained_height > deposit_height && status.pruning_blocked_reason.is_none()
    })
    .await;
    let balance = network.wait_for_balance(2).await;
    let (url, committee) =
        (&network.manifest.nodes[2].rpc_url, network.manifest.committee_path.display());
    let height = network.get_status(2).await.checkpoint_height;
    let arguments = format!("--rpc-url {url} --committee {committee} --until-height {height}");
    network.run_pawl(&format!("deposits --all-addresses --database a.sqlite {arguments}")).unwrap();
    assert_eq!(network.sum_credits("a.sqlite"), balance);
}
