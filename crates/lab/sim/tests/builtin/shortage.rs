//! What a shortage of bandwidth or CPU time must not add to the load. `pawl simulate --shortage` is the campaign.

use std::{cell::RefCell, collections::BTreeSet, rc::Rc, time::Duration};

use pawl_engine::{LinkMessage, Message};
use pawl_sim::{Action, Config, Simulation};

#[test]
fn slow_links_carry_few_copies_of_a_transfer() {
    const NODE_COUNT: usize = 12;
    let mut simulation = Simulation::new(Config::with_relay_network(NODE_COUNT, 8, 0.0));
    simulation.run_for(Duration::from_secs(5));
    simulation.set_frame_filter(Some(Box::new(|_, _, _, _| Some(Duration::from_millis(1500)))));
    simulation.run_for(Duration::from_secs(25));
    simulation.apply_action(Action::SetDepositRate { deposits_per_second: 150.0 });
    simulation.run_for(Duration::from_secs(10));
    let outcome = simulation.finish();
    assert_eq!(outcome.list_failures(), Vec::<String>::new());
    let copy_count = outcome.compute_copy_count(NODE_COUNT);
    assert!(copy_count < 5.0, "a node has received {copy_count} copies of a transfer");
}

/// Nodes 0 to 2 are the bootstrap nodes.
#[test]
fn members_without_a_lease_open_no_relay_link_to_a_bootstrap_node() {
    let mut simulation = Simulation::new(Config::with_equal_signers(20, Duration::from_secs(60)));
    simulation.run_for(Duration::from_secs(10));
    let subscribers = Rc::new(RefCell::new(BTreeSet::new()));
    let recorded_subscribers = subscribers.clone();
    simulation.set_frame_filter(Some(Box::new(move |_, sender, receiver, message| {
        if receiver < 3
            && matches!(message, Message::Link(LinkMessage::Subscription(it)) if it.relay)
        {
            recorded_subscribers.borrow_mut().insert((sender, receiver));
        }
        let is_lease =
            matches!(message, Message::Link(LinkMessage::Lease(_)) | Message::LeaseProof(_));
        (!is_lease).then_some(Duration::ZERO)
    })));
    simulation.run_for(Duration::from_secs(3));
    let initial_subscribers = subscribers.take();
    simulation.run_for(Duration::from_secs(20));
    assert!(!simulation.query_status(10).unwrap().is_current());
    assert!(!initial_subscribers.is_empty());
    assert_eq!(subscribers.take(), initial_subscribers);
}
