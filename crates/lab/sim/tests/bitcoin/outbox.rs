//! The delivery of transactions (rules O1 to O6). Only a test mines blocks here.

mod divergence;
mod mweb;
mod open_defects;

use std::time::Duration;

use bitcoin::{ScriptBuf, Transaction, Witness};
use divergence::expect_failure_after_divergence;
use pawl_bitcoin::{
    BitcoinMessage, NodeRequest, NodeResponse, NodeRole, RawTransaction, SubmissionResult,
    TransactionState, convert_hash,
};
use pawl_bitcoin_model::MempoolPolicy;
use pawl_certificate::{BlockId, Hash};
use pawl_sim::{
    Medium,
    bitcoin::{
        Answer, BitcoinAction, BitcoinConfig, BitcoinSimulation, NodeDisk, create_child,
        create_conflict,
    },
};

use crate::{create_config, get_status, seconds};

/// Machines 0 to 3 sign. This one has a border and a final-only node.
const PAYER: usize = 4;
const MINER: usize = 0;
const FEE: u64 = 1000;
const PENDING: Answer = Answer::Unfinalized(TransactionState::Pending);
const ABSENT: Answer = Answer::Unfinalized(TransactionState::Absent);
const FULL_MEMPOOL: MempoolPolicy = MempoolPolicy { min_fee_rate: 1000, has_replacement: false };

fn compute_hash(transaction: &Transaction) -> Hash {
    convert_hash(transaction.compute_txid())
}

fn create_failure(conflict: &Transaction) -> Answer {
    Answer::Unfinalized(TransactionState::Failed(compute_hash(conflict)))
}

struct Network {
    simulation: BitcoinSimulation,
}

impl Network {
    fn new() -> Self {
        Self::with_history_payments(0)
    }

    fn with_history_payments(payment_count: u64) -> Self {
        Self::with_config(|config| {
            config.history_payment_count = payment_count;
            config.anchor_height += payment_count;
        })
    }

    fn with_config(edit_config: impl FnOnce(&mut BitcoinConfig)) -> Self {
        let mut config = create_config(seconds(10), 1);
        edit_config(&mut config);
        config.base.nodes.iter_mut().for_each(|node| node.block_rate = 0.0);
        config.base.traffic.deposits_per_second = 0.0;
        config.base.hardware.sync_latency = Duration::from_millis(50);
        config.machines[PAYER].has_border_node = true;
        config.machines[PAYER].has_final_only_node = true;
        let mut network = Self { simulation: BitcoinSimulation::new(config) };
        network.run_for(10);
        network
    }

    fn run_for(&mut self, duration_s: u64) {
        self.simulation.run_for(seconds(duration_s));
        get_status(&self.simulation, MINER);
    }

    fn get_tip(&self, machine: usize) -> BlockId {
        self.simulation.get_node(machine, NodeRole::Enforcing).get_tip()
    }

    /// Returns a payment with a wallet's lock time: the height of the payer's tip.
    fn create_payment(&mut self) -> Transaction {
        self.simulation.create_payment(FEE, self.get_tip(PAYER).height)
    }

    /// 86 of these fill the outbox's capacity for one origin.
    fn create_large_payment(&mut self) -> Transaction {
        let mut payment = self.simulation.create_payment(4 << 20, 0);
        payment.output[0].script_pubkey = ScriptBuf::from_bytes(vec![0; 3 << 20]);
        payment
    }

    fn submit_transaction(&mut self, transaction: &Transaction) -> SubmissionResult {
        let id = self.simulation.submit_transaction(PAYER, transaction);
        self.wait_for_result(id)
    }

    fn wait_for_result(&mut self, id: usize) -> SubmissionResult {
        let deadline = self.simulation.get_time() + seconds(10);
        while self.simulation.get_submission_result(id).is_none() {
            assert!(self.simulation.get_time() < deadline, "pawl_sendTransaction has no answer");
            self.simulation.run_for(Duration::from_millis(1));
        }
        self.simulation.get_submission_result(id).unwrap().clone()
    }

    #[track_caller]
    fn acknowledge(&mut self, transaction: &Transaction) {
        let expected = SubmissionResult::Acknowledged(compute_hash(transaction));
        assert_eq!(self.submit_transaction(transaction), expected);
    }

    fn send_to_node(&mut self, machine: usize, role: NodeRole, transaction: &Transaction) {
        let raw = RawTransaction::encode(transaction);
        self.simulation.call_node(machine, role, |node| node.send_transaction(&raw)).unwrap();
    }

    fn is_in_mempool(&self, machine: usize, transaction: &Transaction) -> bool {
        let node = self.simulation.get_node(machine, NodeRole::Enforcing);
        node.has_transaction(&compute_hash(transaction))
    }

    fn get_answer(&self, transaction: &Transaction) -> Answer {
        self.simulation.get_answer(PAYER, &compute_hash(transaction)).unwrap()
    }

    /// Gives a node one child of `parent` for each of `bodies`, and returns the last.
    fn mine_branch(
        &mut self,
        (machine, role): (usize, NodeRole),
        mut parent: BlockId,
        bodies: impl IntoIterator<Item = Vec<Transaction>>,
    ) -> BlockId {
        for transactions in bodies {
            let block;
            (parent, block) = self.simulation.create_block(parent, transactions);
            self.simulation.call_node(machine, role, |node| node.submit_block(&block));
        }
        parent
    }

    fn mine_block(&mut self, transactions: Vec<Transaction>) -> BlockId {
        self.mine_branch((MINER, NodeRole::Enforcing), self.get_tip(MINER), [transactions])
    }

    /// Mines an empty block, and gives the payer's enforcing node a sibling of it with `transactions`.
    fn mine_side_block(&mut self, transactions: Vec<Transaction>) {
        let parent = self.get_tip(MINER);
        self.mine_block(Vec::new());
        self.run_for(1);
        self.mine_branch((PAYER, NodeRole::Enforcing), parent, [transactions]);
        // A new session lists the inactive tips.
        self.stop_pawl(PAYER);
        self.start_pawl(PAYER);
    }

    /// Mines the miner's mempool in `block_count` blocks, 3 s apart, and waits until they are final.
    fn finalize_mempool(&mut self, block_count: usize) {
        for _ in 0..block_count {
            self.run_for(3);
            let node = self.simulation.get_node(MINER, NodeRole::Enforcing);
            self.mine_block(node.list_transactions(usize::MAX));
        }
        self.run_for(20);
    }

    fn set_policy(&mut self, policy: MempoolPolicy) {
        for machine in 0..=PAYER {
            self.simulation.apply_action(BitcoinAction::SetMempoolPolicy { machine, policy });
        }
        self.simulation.call_node(PAYER, NodeRole::Border, |node| node.set_policy(policy));
    }

    fn stop_pawl(&mut self, machine: usize) {
        self.simulation.apply_action(BitcoinAction::Kill { machine, is_power_loss: true });
    }

    fn start_pawl(&mut self, machine: usize) {
        self.simulation.apply_action(BitcoinAction::Start { machine, disk: Medium::Intact });
    }

    /// Restarts pawl and the enforcing node, which loses its mempool.
    fn cut_power(&mut self, machine: usize) {
        let role = NodeRole::Enforcing;
        self.stop_pawl(machine);
        self.simulation.apply_action(BitcoinAction::KillNode { machine, role });
        self.simulation.apply_action(BitcoinAction::StartNode {
            machine,
            role,
            disk: NodeDisk::Flushed,
        });
        self.start_pawl(machine);
    }

    fn restart_node_without_pawl(&mut self, role: NodeRole, disk: NodeDisk) {
        self.stop_pawl(PAYER);
        self.simulation.apply_action(BitcoinAction::KillNode { machine: PAYER, role });
        self.simulation.apply_action(BitcoinAction::StartNode { machine: PAYER, role, disk });
    }

    /// Returns the ancestor of the miner's tip that has `depth` descendants, and their payments, oldest first.
    fn read_history(&self, depth: u64) -> (BlockId, Vec<Transaction>) {
        let node = self.simulation.get_node(MINER, NodeRole::Enforcing);
        let get_hash = |height| node.get_active_hash(height).unwrap();
        let height = node.get_tip().height - depth;
        let payments = (height + 1..=height + depth)
            .map(|it| self.simulation.list_transactions(&get_hash(it)).remove(1).body);
        (BlockId { height, hash: get_hash(height) }, payments.collect())
    }

    /// Runs for 20 s, and checks that the payer never reports one of `payments` as pending and then drops them.
    #[track_caller]
    fn expect_absence(&mut self, payments: &[Transaction]) {
        for _ in 0..20_000 {
            self.simulation.run_for(Duration::from_millis(1));
            for payment in payments {
                let answer = self.simulation.get_answer(PAYER, &compute_hash(payment));
                assert_ne!(answer, Some(PENDING));
            }
        }
        get_status(&self.simulation, PAYER);
        payments.iter().for_each(|it| assert_eq!(self.get_answer(it), ABSENT));
    }

    /// Stops the payer's pawl, finalizes a block with `transactions`, and gives the payer's node with
    /// `role` a heavier fork with `bodies`.
    fn mine_unread_fork(
        &mut self,
        role: NodeRole,
        transactions: Vec<Transaction>,
        bodies: Vec<Vec<Transaction>>,
    ) {
        let parent = self.get_tip(PAYER);
        self.stop_pawl(PAYER);
        self.mine_block(transactions);
        self.run_for(20);
        self.mine_branch((PAYER, role), parent, bodies);
    }
}

#[test]
fn acknowledged_payment_and_its_parent_survive_a_power_loss_at_the_answer() {
    let mut network = Network::new();
    (0..PAYER).for_each(|machine| {
        network
            .simulation
            .apply_action(BitcoinAction::SetMempoolPolicy { machine, policy: FULL_MEMPOOL })
    });
    network.simulation.call_node(PAYER, NodeRole::Border, |node| node.set_policy(FULL_MEMPOOL));
    let parent = network.create_payment();
    let child = create_child(&parent, FEE, 0);
    network.send_to_node(PAYER, NodeRole::Enforcing, &parent);
    network.acknowledge(&child);
    network.cut_power(PAYER);
    assert_eq!([&parent, &child].map(|it| network.get_answer(it)), [PENDING; 2]);
    network.set_policy(MempoolPolicy::default());
    network.finalize_mempool(5);
    assert_eq!(network.get_answer(&child), Answer::Final);
    assert_eq!(
        network.simulation.get_gadget(PAYER).unwrap().get_backend().list_outbox(None, 1),
        []
    );
}

#[test]
fn payment_is_pending_until_a_conflict_is_final_and_then_stays_failed() {
    let mut network = Network::new();
    let payment = network.create_payment();
    let (child, conflict) = (create_child(&payment, FEE, 0), create_conflict(&payment, FEE));
    network.acknowledge(&payment);
    network.acknowledge(&child);
    let expected = SubmissionResult::Refused("txn-mempool-conflict".into());
    assert_eq!(network.submit_transaction(&conflict), expected);
    network.mine_block(vec![conflict.clone()]);
    network.run_for(9);
    assert_eq!([&payment, &child].map(|it| network.get_answer(it)), [PENDING; 2]);
    network.run_for(10);
    network.cut_power(PAYER);
    network.run_for(5);
    assert_eq!([&payment, &child].map(|it| network.get_answer(it)), [create_failure(&conflict); 2]);
    assert_eq!(
        network.submit_transaction(&child),
        SubmissionResult::Failed(compute_hash(&conflict))
    );
}

/// The miner chooses, so neither the order of the acknowledgements nor the fee does.
#[test]
fn conflicts_that_two_nodes_acknowledge_end_as_one_final_and_one_failed() {
    const OTHER: usize = 1;
    for mined_index in 0..2 {
        let mut network = Network::new();
        let payment = network.create_payment();
        let sent = [(PAYER, payment.clone()), (OTHER, create_conflict(&payment, FEE))];
        let ids = sent
            .each_ref()
            .map(|(machine, it)| network.simulation.submit_transaction(*machine, it));
        network.run_for(5);
        for (id, (_, transaction)) in ids.into_iter().zip(&sent) {
            let expected = SubmissionResult::Acknowledged(compute_hash(transaction));
            assert_eq!(network.simulation.get_submission_result(id), Some(&expected));
        }
        let get_answer = |network: &Network, (machine, transaction): &(usize, Transaction)| {
            network.simulation.get_answer(*machine, &compute_hash(transaction)).unwrap()
        };
        let (winner, loser) = (&sent[mined_index], &sent[1 - mined_index]);
        network.mine_block(vec![winner.1.clone()]);
        network.run_for(9);
        assert_eq!(get_answer(&network, loser), PENDING);
        network.finalize_mempool(2);
        assert_eq!(get_answer(&network, winner), Answer::Final);
        assert_eq!(get_answer(&network, loser), create_failure(&winner.1));
    }
}

#[test]
fn payment_is_paid_if_the_block_of_its_conflict_is_displaced() {
    let mut network = Network::new();
    let (payment, parent) = (network.create_payment(), network.get_tip(MINER));
    // Its fee is too low for a mempool.
    let mut conflict = payment.clone();
    conflict.output[0].value += bitcoin::Amount::from_sat(FEE);
    network.acknowledge(&payment);
    network.mine_block(vec![conflict.clone()]);
    network.run_for(5);
    network.mine_branch((MINER, NodeRole::Enforcing), parent, [vec![], vec![]]);
    network.finalize_mempool(3);
    assert_eq!(network.get_answer(&payment), Answer::Final);
    assert_eq!(network.get_answer(&conflict), create_failure(&payment));
}

#[test]
fn full_outbox_refuses_a_payment_and_evicts_none() {
    let mut network = Network::new();
    let mut payments = Vec::new();
    loop {
        let payment = network.create_large_payment();
        if network.submit_transaction(&payment) == SubmissionResult::Overloaded {
            assert!(!network.is_in_mempool(PAYER, &payment));
            break;
        }
        payments.push(compute_hash(&payment));
        assert!(payments.len() < 100, "the outbox has no limit");
    }
    network.set_policy(FULL_MEMPOOL);
    network.run_for(10);
    let payment = network.create_payment();
    assert_eq!(network.submit_transaction(&payment), SubmissionResult::Overloaded);
    assert_eq!(payments.len(), 86);
    assert_eq!(get_status(&network.simulation, PAYER).work_chain.unwrap().outbox_used_percent, 100);
    assert!(payments.iter().all(|it| network.simulation.get_answer(PAYER, it) == Some(PENDING)));
}

#[test]
fn large_border_fork_takes_bounded_storage_and_displaces_no_acknowledged_payment() {
    let mut network = Network::new();
    let payment = network.create_payment();
    network.acknowledge(&payment);
    network.set_policy(FULL_MEMPOOL);
    let bodies = Vec::from_iter((0..100).map(|_| vec![network.create_large_payment()]));
    network.mine_unread_fork(NodeRole::Border, Vec::new(), bodies);
    network.start_pawl(PAYER);
    network.run_for(30);
    let status = get_status(&network.simulation, PAYER).work_chain.unwrap();
    // 86 blocks are read. The coinbase of the first has failed, and each other one has a row.
    assert_eq!((status.outbox_transaction_count, status.outbox_used_percent), (1 + 86 + 85, 0));
    network.set_policy(MempoolPolicy::default());
    let later_payment = network.simulation.create_payment(FEE, 0);
    network.acknowledge(&later_payment);
    network.run_for(10);
    assert_eq!([&payment, &later_payment].map(|it| network.is_in_mempool(MINER, it)), [true; 2]);
}

#[test]
fn answer_is_unknown_only_if_the_node_may_have_the_payment() {
    let mut network = Network::new();
    let (payment, role) = (network.create_payment(), NodeRole::Enforcing);
    network.simulation.apply_action(BitcoinAction::PauseNode {
        machine: PAYER,
        role,
        duration: seconds(5),
    });
    let time = network.simulation.get_time() + seconds(1);
    network.simulation.schedule_action(time, BitcoinAction::KillNode { machine: PAYER, role });
    assert!(matches!(network.submit_transaction(&payment), SubmissionResult::Unknown(_)));
    assert_eq!(network.submit_transaction(&payment), SubmissionResult::NodeUnavailable);
    network.simulation.apply_action(BitcoinAction::StartNode {
        machine: PAYER,
        role,
        disk: NodeDisk::Flushed,
    });
    network.run_for(2);
    network.acknowledge(&payment);
    network.simulation.apply_action(BitcoinAction::KillNode { machine: PAYER, role });
    network.acknowledge(&payment);
}

/// Returns 30 blocks with one payment each, a child of the previous one. Each has a wallet's lock time.
fn create_chained_blocks(network: &mut Network) -> Vec<Vec<Transaction>> {
    let height = network.get_tip(PAYER).height;
    let mut payments = vec![network.create_payment()];
    (1..30).for_each(|index| {
        payments.push(create_child(&payments[index - 1], FEE, height + index as u64))
    });
    payments.into_iter().map(|it| vec![it]).collect()
}

#[test]
fn payments_of_a_fork_that_pawl_never_read_become_final() {
    for role in [NodeRole::Enforcing, NodeRole::Border] {
        let mut network = Network::new();
        let bodies = create_chained_blocks(&mut network);
        network.mine_unread_fork(role, Vec::new(), bodies.clone());
        network.start_pawl(PAYER);
        network.finalize_mempool(35);
        assert!(bodies.iter().all(|it| network.get_answer(&it[0]) == Answer::Final), "{role:?}");
    }
}

#[test]
fn invalidated_branch_is_read_after_a_power_loss_at_the_invalidation() {
    let mut network = Network::new();
    let bodies = create_chained_blocks(&mut network);
    network.mine_unread_fork(NodeRole::Enforcing, Vec::new(), bodies.clone());
    network.start_pawl(PAYER);
    while network.get_tip(PAYER).height > network.get_tip(MINER).height {
        network.simulation.run_for(Duration::from_micros(100));
    }
    network.stop_pawl(PAYER);
    network.start_pawl(PAYER);
    assert_eq!(
        network.get_answer(&bodies[29][0]),
        Answer::Unfinalized(TransactionState::Undecided)
    );
    network.finalize_mempool(35);
    assert!(bodies.iter().all(|it| network.get_answer(&it[0]) == Answer::Final));
}

#[test]
fn payment_of_a_border_fork_fails_by_a_conflict_that_was_final_before_it_was_read() {
    let mut network = Network::new();
    let (payment, parent) = (network.create_payment(), network.get_tip(PAYER));
    let (child, conflict) = (create_child(&payment, FEE, 0), create_conflict(&payment, FEE));
    network.mine_block(vec![conflict.clone()]);
    network.finalize_mempool(3);
    // The flush at the start deletes the mirror's bodies, so the scan reads them from the node.
    network.stop_pawl(PAYER);
    network.start_pawl(PAYER);
    network.run_for(20);
    let descendants = std::iter::successors(Some(child), |it| Some(create_child(it, FEE, 0)));
    let descendants = Vec::from_iter(descendants.take(140));
    let child = descendants[139].clone();
    let bodies = [vec![], vec![], vec![], vec![payment.clone()], descendants];
    network.mine_branch((PAYER, NodeRole::Border), parent, bodies);
    network.run_for(5);
    expect_failure_after_divergence(&mut network, &[&payment, &child], &conflict);
}

/// A recovery leaves such forks. The one that is 300 deep exceeds a request for ancestors.
#[test]
fn payments_of_a_fork_from_below_the_anchor_are_compared_with_the_blocks_up_to_it() {
    for role in [NodeRole::Enforcing, NodeRole::Border] {
        // The payments are in the fork's last block: below the anchor's height, at it, or above it.
        for (depth, fork_length) in [(2, 2), (9, 3), (9, 12), (300, 2), (300, 310)] {
            let mut network = Network::with_history_payments(depth);
            let (parent, history) = network.read_history(depth);
            let (paid, spent) = (history[depth as usize - 1].clone(), &history[0]);
            let (conflict, unpaid) = (create_conflict(spent, FEE), create_child(&paid, FEE, 0));
            let mut bodies = vec![Vec::new(); fork_length - 1];
            bodies.push(vec![paid.clone(), conflict.clone(), unpaid.clone()]);
            println!("{role:?} node, depth {depth}, fork_length {fork_length}");
            network.finalize_mempool(1);
            network.restart_node_without_pawl(role, NodeDisk::Flushed);
            network.mine_branch((PAYER, role), parent, bodies);
            network.start_pawl(PAYER);
            network.expect_absence(&[paid]);
            network.finalize_mempool(2);
            assert_eq!(network.get_answer(&unpaid), Answer::Final);
            if network.simulation.get_node(PAYER, role).get_tip() == network.get_tip(MINER) {
                assert_eq!(network.get_answer(&conflict), create_failure(spent));
            } else {
                expect_failure_after_divergence(&mut network, &[&conflict], spent);
            }
        }
    }
}

#[test]
fn mempool_of_an_enforcing_node_on_a_discarded_history_leaves_no_final_payment_pending() {
    let (mut network, role) = (Network::with_history_payments(5), NodeRole::Enforcing);
    let (parent, history) = network.read_history(5);
    network.finalize_mempool(1);
    network.restart_node_without_pawl(role, NodeDisk::Flushed);
    network.mine_branch((PAYER, role), parent, vec![Vec::new(); 8]);
    history.iter().for_each(|it| network.send_to_node(PAYER, role, it));
    network.start_pawl(PAYER);
    network.expect_absence(&history);
}

/// The node has lost blocks, so its wallet has returned their payments to the mempool.
#[test]
fn mempool_of_a_final_only_node_below_the_anchor_leaves_no_final_payment_pending() {
    let (mut network, role) = (Network::with_history_payments(5), NodeRole::FinalOnly);
    let (parent, history) = network.read_history(5);
    network.restart_node_without_pawl(role, NodeDisk::Empty);
    for height in 1..=parent.height {
        let response = network.simulation.call_node(MINER, NodeRole::Enforcing, |node| {
            node.execute_request(NodeRequest::GetBlocks(Vec::from_iter(
                node.get_active_hash(height),
            )))
        });
        let NodeResponse::Blocks(mut blocks) = response else { panic!("expected blocks") };
        let block = blocks.remove(0).unwrap();
        network.simulation.call_node(PAYER, role, |node| node.submit_block(&block));
    }
    history.iter().for_each(|it| network.send_to_node(PAYER, role, it));
    network.start_pawl(PAYER);
    network.expect_absence(&history);
}

/// A node stores a side block without a check of its inputs. Each further spender would rewrite a longer row.
#[test]
fn side_block_adds_one_spender_of_each_output() {
    let mut network = Network::new();
    network.set_policy(FULL_MEMPOOL);
    let [payment, other_payment] = [(); 2].map(|()| network.create_payment());
    let mut transactions = vec![payment.clone()];
    for index in 1..=100 {
        let mut copy = payment.clone();
        copy.input[0].witness = Witness::from_slice(&[[index]]);
        transactions.extend([create_conflict(&payment, index.into()), copy]);
    }
    transactions.push(other_payment.clone());
    network.mine_side_block(transactions);
    network.finalize_mempool(1);
    let status = get_status(&network.simulation, PAYER).work_chain.unwrap();
    assert_eq!(status.outbox_transaction_count, 2);
    assert_eq!([&payment, &other_payment].map(|it| network.get_answer(it)), [PENDING; 2]);
}

#[test]
fn side_block_leaves_no_payment_from_before_the_anchor_pending() {
    let mut network = Network::with_history_payments(1);
    let (_, history) = network.read_history(1);
    network.mine_side_block(history.clone());
    network.finalize_mempool(2);
    let answer = network.get_answer(&history[0]);
    assert_ne!(answer, PENDING, "a payment from before the anchor is pending");
    assert_eq!(answer, ABSENT);
}

#[test]
fn payment_fails_by_a_conflict_that_was_final_before_a_lost_disk() {
    let mut network = Network::new();
    let payment = network.create_payment();
    let conflict = create_conflict(&payment, FEE);
    network.acknowledge(&payment);
    network.mine_block(vec![conflict.clone()]);
    network.run_for(20);
    assert_eq!(network.get_answer(&payment), create_failure(&conflict));
    network.stop_pawl(PAYER);
    network.simulation.apply_action(BitcoinAction::Start { machine: PAYER, disk: Medium::Empty });
    network.run_for(20);
    assert_eq!(network.get_answer(&conflict), Answer::Final);
    let result = network.submit_transaction(&payment);
    network.finalize_mempool(2);
    assert_eq!(
        network.get_answer(&payment),
        create_failure(&conflict),
        "the payment has not failed on the new data directory, which answered {result:?}"
    );
}

#[test]
fn double_spend_of_a_border_fork_does_not_precede_an_acknowledged_payment() {
    let mut network = Network::new();
    let payment = network.create_payment();
    let conflict = create_conflict(&payment, FEE);
    network.acknowledge(&payment);
    network.mine_unread_fork(NodeRole::Border, Vec::new(), vec![vec![conflict.clone()], vec![]]);
    network.start_pawl(PAYER);
    network.run_for(10);
    network.set_policy(FULL_MEMPOOL);
    network.set_policy(MempoolPolicy::default());
    network.cut_power(PAYER);
    network.finalize_mempool(5);
    assert_eq!(network.get_answer(&conflict), create_failure(&payment));
}

#[test]
fn spend_of_a_displaced_coinbase_fails_by_the_final_one() {
    let mut network = Network::new();
    let parent = network.get_tip(PAYER);
    let final_block = network.mine_block(Vec::new());
    network.run_for(20);
    let payment = network.simulation.create_payment(FEE, 0);
    let root = network.mine_branch((PAYER, NodeRole::Border), parent, [vec![payment]]);
    let [final_coinbase, coinbase] =
        [final_block, root].map(|it| network.simulation.list_transactions(&it.hash).remove(0).body);
    let spend = create_child(&coinbase, FEE, 0);
    network.mine_branch((PAYER, NodeRole::Border), root, [vec![spend.clone()]]);
    network.run_for(5);
    expect_failure_after_divergence(&mut network, &[&spend], &final_coinbase);
}

/// As one from before BIP 34 can, the coinbase names the height of another final block.
#[test]
fn coinbase_outside_a_block_of_its_height_fails_no_descendant() {
    for is_from_client in [true, false] {
        let mut network = Network::new();
        let block = network.mine_block(Vec::new());
        network.run_for(20);
        let mut coinbase = network.simulation.list_transactions(&block.hash).remove(0).body;
        coinbase.output[0].value -= bitcoin::Amount::from_sat(1);
        if is_from_client {
            assert!(matches!(network.submit_transaction(&coinbase), SubmissionResult::Refused(_)));
        } else {
            let parent = network.get_tip(MINER);
            network.mine_block(Vec::new());
            network.run_for(20);
            let bodies = [vec![coinbase.clone(), network.create_payment()], Vec::new()];
            network.mine_branch((PAYER, NodeRole::Border), parent, bodies);
            network.finalize_mempool(3);
        }
        assert_eq!(network.get_answer(&coinbase), ABSENT);
        let result = network.submit_transaction(&create_child(&coinbase, FEE, 0));
        assert!(matches!(result, SubmissionResult::Refused(_)), "{result:?}");
    }
}

#[test]
fn original_is_withheld_while_its_acknowledged_replacement_is_non_final() {
    let mut network = Network::new();
    let (original, parent) = (network.create_payment(), network.get_tip(PAYER));
    network.acknowledge(&original);
    network.run_for(1);
    network.stop_pawl(PAYER);
    network.mine_block(Vec::new());
    network.run_for(20);
    // The payer's node is on a longer branch, and cannot hear of the final one.
    let sides = Vec::from_iter((0..=PAYER).map(|it| (it == PAYER).into()));
    let partition = pawl_sim::Partition { sides, is_one_way: false, holds_frames: false };
    network.simulation.apply_action(BitcoinAction::SetPartition(Some(partition)));
    let tip = network.mine_branch((PAYER, NodeRole::Enforcing), parent, vec![Vec::new(); 5]);
    let policy = MempoolPolicy { has_replacement: true, ..MempoolPolicy::default() };
    network.simulation.call_node(PAYER, NodeRole::Enforcing, |node| node.set_policy(policy));
    network.start_pawl(PAYER);
    network.run_for(10);
    let mut replacement = create_conflict(&original, FEE);
    replacement.lock_time = bitcoin::absolute::LockTime::from_consensus(tip.height as u32);
    network.acknowledge(&replacement);

    network.simulation.apply_action(BitcoinAction::SetPartition(None));
    network.run_for(60);
    let message = BitcoinMessage::Transactions(vec![RawTransaction::encode(&original)]);
    network.simulation.apply_action(BitcoinAction::SendMessage { machine: PAYER, message });
    network.run_for(5);
    assert_eq!(network.get_tip(PAYER), network.get_tip(MINER));
    assert_eq!([&original, &replacement].map(|it| network.is_in_mempool(PAYER, it)), [false; 2]);
    assert_eq!([&original, &replacement].map(|it| network.get_answer(it)), [PENDING; 2]);
    // The miner has had the original all along.
    network.finalize_mempool(1);
    expect_failure_after_divergence(&mut network, &[&replacement], &original);
}

#[test]
fn newest_acknowledged_conflict_is_restored_and_a_refused_one_blocks_no_other() {
    let mut network = Network::new();
    network.set_policy(MempoolPolicy { has_replacement: true, ..MempoolPolicy::default() });
    let original = network.create_payment();
    let replacement = create_conflict(&original, FEE);
    network.acknowledge(&original);
    network.acknowledge(&replacement);
    // A repetition does not make it newer.
    network.acknowledge(&original);
    network.cut_power(PAYER);
    network.run_for(10);
    assert!(network.is_in_mempool(PAYER, &replacement));

    let expensive = network.simulation.create_payment(1000 * FEE, 0);
    let mut cheap = expensive.clone();
    cheap.output[0].value += bitcoin::Amount::from_sat(999 * FEE);
    network.acknowledge(&expensive);
    network.set_policy(MempoolPolicy { min_fee_rate: u32::MAX.into(), has_replacement: false });
    network.set_policy(MempoolPolicy::default());
    network.acknowledge(&cheap);
    network.set_policy(FULL_MEMPOOL);
    network.run_for(20);
    assert!(network.is_in_mempool(PAYER, &expensive));
}

/// The mempools are full for each of several durations, so that they empty at any phase of the retries.
#[test]
fn original_is_not_submitted_once_the_mempool_would_accept_its_refused_replacement() {
    for duration_s in [3, 10, 13, 45] {
        let mut network = Network::new();
        network.set_policy(MempoolPolicy { has_replacement: true, ..MempoolPolicy::default() });
        let original = network.create_payment();
        let replacement = create_conflict(&original, FEE);
        network.acknowledge(&original);
        network.acknowledge(&replacement);
        network.run_for(2);
        network.set_policy(FULL_MEMPOOL);
        network.run_for(8 + duration_s);
        network.set_policy(MempoolPolicy::default());
        network.finalize_mempool(5);
        assert_eq!(network.get_answer(&replacement), Answer::Final, "after {duration_s} s");
    }
}

#[test]
fn payment_that_is_acknowledged_when_mined_is_paid_after_its_block_is_displaced() {
    let mut network = Network::new();
    let (parent, fork) = (network.create_payment(), network.get_tip(PAYER));
    let child = create_child(&parent, FEE, 0);
    network.mine_block(vec![parent.clone(), child.clone()]);
    network.run_for(1);
    network.acknowledge(&child);
    network.cut_power(PAYER);
    network.set_policy(FULL_MEMPOOL);
    network.mine_branch((MINER, NodeRole::Enforcing), fork, [vec![], vec![]]);
    network.run_for(30);
    assert_eq!([&parent, &child].map(|it| network.get_answer(it)), [PENDING; 2]);
    network.set_policy(MempoolPolicy::default());
    network.finalize_mempool(5);
    assert_eq!(network.get_answer(&child), Answer::Final);
}

#[test]
fn payment_of_a_final_only_wallet_survives_an_invalidation_and_a_power_loss() {
    let mut network = Network::new();
    let payment = network.create_payment();
    network.mine_unread_fork(NodeRole::Enforcing, Vec::new(), vec![Vec::new(); 5]);
    network.send_to_node(PAYER, NodeRole::FinalOnly, &payment);
    network.set_policy(FULL_MEMPOOL);
    network.start_pawl(PAYER);
    network.run_for(10);
    network
        .simulation
        .apply_action(BitcoinAction::KillNode { machine: PAYER, role: NodeRole::FinalOnly });
    network.cut_power(PAYER);
    assert_eq!(network.get_answer(&payment), PENDING);
    network.set_policy(MempoolPolicy::default());
    network.finalize_mempool(5);
    assert_eq!(network.get_answer(&payment), Answer::Final);
}

#[test]
fn unannounced_payments_that_an_invalidation_evicts_become_final() {
    let mut network = Network::new();
    network.mine_unread_fork(NodeRole::Enforcing, Vec::new(), vec![Vec::new(); 5]);
    let payments = Vec::from_iter((0..10_000).map(|_| network.create_payment()));
    payments.iter().for_each(|it| network.send_to_node(PAYER, NodeRole::Enforcing, it));
    network.start_pawl(PAYER);
    network.run_for(10);
    assert!(!network.is_in_mempool(PAYER, &payments[0]));
    network.finalize_mempool(15);
    assert!(payments.iter().all(|it| network.get_answer(it) == Answer::Final));
}

/// Returns a network and a payment that only the payer's enforcing node has accepted.
fn create_unshared_payment() -> (Network, Transaction) {
    let mut network = Network::new();
    network.set_policy(FULL_MEMPOOL);
    let policy = MempoolPolicy::default();
    network.simulation.apply_action(BitcoinAction::SetMempoolPolicy { machine: PAYER, policy });
    let payment = network.create_payment();
    network.send_to_node(PAYER, NodeRole::Enforcing, &payment);
    (network, payment)
}

#[test]
fn payment_that_has_left_the_memory_cache_survives_a_loss_of_the_mempool() {
    let ((mut network, payment), role) = (create_unshared_payment(), NodeRole::Enforcing);
    for _ in 0..12 {
        let large_payment = network.create_large_payment();
        network.send_to_node(PAYER, role, &large_payment);
        network.run_for(1);
    }
    network.simulation.apply_action(BitcoinAction::KillNode { machine: PAYER, role });
    network.simulation.apply_action(BitcoinAction::StartNode {
        machine: PAYER,
        role,
        disk: NodeDisk::Flushed,
    });
    network.run_for(10);
    assert!(network.is_in_mempool(PAYER, &payment));
}

#[test]
#[ignore = "pawl cannot tell such a loss from a cancellation while it was down"]
#[should_panic(expected = "the relayed payment is lost")]
fn open_defect_relayed_payment_that_no_peer_has_survives_a_loss_of_both_processes() {
    let (mut network, payment) = create_unshared_payment();
    network.run_for(10);
    network.cut_power(PAYER);
    network.run_for(10);
    assert!(network.is_in_mempool(PAYER, &payment), "the relayed payment is lost");
}

/// That restart is how an operator cancels a payment.
#[test]
fn payment_that_a_restart_of_the_node_has_dropped_while_pawl_was_down_is_not_restored() {
    let (mut network, payment) = create_unshared_payment();
    network.run_for(10);
    network.restart_node_without_pawl(NodeRole::Enforcing, NodeDisk::Flushed);
    network.start_pawl(PAYER);
    network.run_for(10);
    assert_eq!(
        (network.get_answer(&payment), network.is_in_mempool(PAYER, &payment)),
        (ABSENT, false)
    );
}

#[test]
fn payment_that_a_running_node_has_dropped_is_not_restored_after_a_restart_of_pawl() {
    let (mut network, payment) = create_unshared_payment();
    network.run_for(10);
    network.stop_pawl(PAYER);
    network.set_policy(FULL_MEMPOOL);
    network.set_policy(MempoolPolicy::default());
    network.start_pawl(PAYER);
    network.run_for(10);
    assert_eq!(
        (network.get_answer(&payment), network.is_in_mempool(PAYER, &payment)),
        (ABSENT, false)
    );
}

#[test]
fn clients_that_fill_the_outbox_leave_space_for_the_final_only_wallet() {
    let mut network = Network::new();
    for _ in 0..86 {
        let payment = network.create_large_payment();
        network.acknowledge(&payment);
    }
    let payment = network.create_payment();
    assert_eq!(network.submit_transaction(&payment), SubmissionResult::Overloaded);
    network.send_to_node(PAYER, NodeRole::FinalOnly, &payment);
    network.run_for(2);
    assert!(network.is_in_mempool(PAYER, &payment));
}

#[test]
#[ignore = "all clients share one capacity, and no acknowledged payment that can be mined is evicted"]
#[should_panic(expected = "a payment with a high fee is refused")]
fn open_defect_clients_that_fill_the_outbox_leave_space_for_a_high_fee() {
    let mut network = Network::new();
    for _ in 0..86 {
        let payment = network.create_large_payment();
        network.acknowledge(&payment);
    }
    network.set_policy(FULL_MEMPOOL);
    let payment = network.simulation.create_payment(1000 * FEE, 0);
    assert_ne!(
        network.submit_transaction(&payment),
        SubmissionResult::Overloaded,
        "a payment with a high fee is refused"
    );
}

#[test]
fn invalidation_at_the_start_loses_no_payment_of_a_large_mempool() {
    let mut network = Network::new();
    network.mine_unread_fork(NodeRole::Enforcing, Vec::new(), vec![Vec::new(); 5]);
    let payments = Vec::from_iter((0..100_000).map(|_| network.create_payment()));
    payments.iter().for_each(|it| network.send_to_node(PAYER, NodeRole::Enforcing, it));
    network.start_pawl(PAYER);
    network.run_for(30);
    assert!(
        payments.iter().all(|it| network.get_answer(it) == PENDING),
        "an evicted payment is lost"
    );
}

#[test]
fn acknowledged_coinbase_leaves_no_row() {
    let mut network = Network::new();
    let block = network.mine_block(Vec::new());
    network.run_for(20);
    let coinbase = network.simulation.list_transactions(&block.hash).remove(0).body;
    network.acknowledge(&coinbase);
    assert_eq!(
        network.simulation.get_gadget(PAYER).unwrap().get_backend().list_outbox(None, 1),
        []
    );
}

#[test]
fn burst_reaches_every_mempool_without_a_block() {
    for role in [NodeRole::Enforcing, NodeRole::Border] {
        let mut network = Network::new();
        let payments = Vec::from_iter((0..20_000).map(|_| network.create_payment()));
        let request =
            NodeRequest::SendTransactions(payments.iter().map(RawTransaction::encode).collect());
        network.simulation.call_node(PAYER, role, |node| node.execute_request(request));
        network.run_for(90);
        let nodes =
            (0..=PAYER).map(|it| (it, NodeRole::Enforcing)).chain([(PAYER, NodeRole::Border)]);
        for (machine, target_role) in nodes {
            let node = network.simulation.get_node(machine, target_role);
            let count =
                payments.iter().filter(|it| node.has_transaction(&compute_hash(it))).count();
            assert_eq!(
                count,
                payments.len(),
                "from the {role:?} node to the {target_role:?} node of {machine}"
            );
        }
    }
}

#[test]
fn relayed_payment_returns_from_a_link_after_a_power_loss() {
    let mut network = Network::new();
    let payment = network.create_payment();
    network.send_to_node(PAYER, NodeRole::Enforcing, &payment);
    network.run_for(2);
    network.cut_power(MINER);
    assert!(!network.is_in_mempool(MINER, &payment));
    network.run_for(10);
    assert!(network.is_in_mempool(MINER, &payment));
}
