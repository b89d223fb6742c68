use pawl_engine::{DagMessage, NodeId};

use super::*;
use crate::scenario::{RUN_VERSION, RunSettings, Scenario};

/// Node 0 is in the east and node 1 in the west.
const SCENARIO: &str = r#"
    version = 1
    description = ""
    duration = "200s"
    chain.account_count = 0
    sites = { names = ["east", "west"], round_trips_ms = [[0, 200], [200, 0]] }
    groups.signers = { role = "signer", count = 2, hash_share = 1 }
    traffic.entry_groups = ["signers"]
    consumer.group = "signers"

    [faults.cut]
    start = "10s"
    duration = "10s"
    target.sites = ["east"]
    action = { kind = "partition", one_way = true }

    [faults.lag]
    start = "30s"
    duration = "10s"
    target.sites = ["east"]
    action = { kind = "lag", traffic = "blocks", delay = "3s" }

    [faults.outside_lag]
    start = "50s"
    duration = "10s"
    target.sites = ["east"]
    action = { kind = "lag", from = {}, delay = "3s" }
"#;
const CONNECTION: ConnectionId = ConnectionId(1);

/// Returns the shaper of a node that has dialed the other one.
fn create_shaper(node_index: usize) -> Shaper {
    let (scenario, hosts) =
        (Scenario::parse_toml(SCENARIO, &[]).unwrap(), Hosts::load(None).unwrap());
    let [address, _] = hosts.get_node_addresses(1 - node_index, 7400);
    let settings = RunSettings {
        version: RUN_VERSION,
        scenario,
        seed: 1,
        hosts,
        base_port: 7400,
        start_unix_ms: 0,
        history: None,
    };
    let mut shaper = Shaper::new(&Plan::derive(settings).unwrap().0, node_index);
    let input = Input::Connected {
        connection: CONNECTION,
        node_id: NodeId([0; 32]),
        address,
        is_outbound: true,
    };
    shaper.push_input(Duration::ZERO, input);
    shaper.pop_delivery(Duration::ZERO).unwrap();
    shaper
}

/// Empties the queue, and returns the release times in milliseconds.
fn drain_release_times(shaper: &mut Shaper) -> Vec<u128> {
    let pop_time = || {
        let deadline = shaper.get_deadline()?;
        assert!(shaper.pop_delivery(deadline - Duration::from_nanos(1)).is_none());
        shaper.pop_delivery(deadline).map(|_| deadline.as_millis())
    };
    std::iter::from_fn(pop_time).collect()
}

fn receive_frame(shaper: &mut Shaper, time_s: u64, messages: Vec<Message>) {
    shaper.push_input(
        Duration::from_secs(time_s),
        Input::Received { connection: CONNECTION, messages },
    );
}

#[test]
fn one_way_partition_drops_only_what_its_target_sends() {
    for (node_index, expected) in [(0, &[5100, 16_000, 20_100][..]), (1, &[5100, 15_100, 20_100])] {
        let mut shaper = create_shaper(node_index);
        for time_s in [5, 15, 20] {
            let output = Output::Send { connection: CONNECTION, messages: Vec::new() };
            shaper.push_output(Duration::from_secs(time_s), output);
        }
        receive_frame(&mut shaper, 16, vec![Message::Chain(DagMessage::Batches(Vec::new()))]);
        assert_eq!(drain_release_times(&mut shaper), expected);
        assert_eq!(shaper.take_counts(), BTreeMap::from([((0, DROPPED_FRAMES), 1)]));
    }
}

#[test]
fn lag_delays_only_its_class_and_keeps_that_class_in_order() {
    let mut shaper = create_shaper(0);
    let block_message = Message::Chain(DagMessage::Response {
        id: 0,
        response: pawl_engine::Response::NoCommonAncestor,
    });
    receive_frame(
        &mut shaper,
        39,
        vec![block_message.clone(), Message::Chain(DagMessage::Batches(Vec::new()))],
    );
    receive_frame(&mut shaper, 41, vec![block_message.clone()]);
    receive_frame(&mut shaper, 43, vec![block_message]);
    assert_eq!(drain_release_times(&mut shaper), [39_000, 42_000, 42_000, 43_000]);
}

#[test]
fn lag_from_other_nodes_spares_the_remaining_links() {
    let mut shaper = create_shaper(0);
    let messages = vec![Message::Chain(DagMessage::Batches(Vec::new()))];
    receive_frame(&mut shaper, 51, messages.clone());
    assert_eq!(drain_release_times(&mut shaper), [54_000]);
    shaper.links.get_mut(&CONNECTION).unwrap().peer_index = Some(0);
    receive_frame(&mut shaper, 55, messages);
    assert_eq!(drain_release_times(&mut shaper), [55_000]);
}
