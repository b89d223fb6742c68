//! Copies of an MWEB payment that share its hash, and payments whose MWEB inputs never appear.

use pawl_bitcoin_model::{MwebPart, encode_transaction};

use super::*;

fn create_part(byte: u8, inputs: &[Hash]) -> MwebPart {
    let seeds = vec![Hash([byte; 32])];
    MwebPart { inputs: inputs.to_vec(), output_seeds: seeds.clone(), kernel_seeds: seeds }
}

fn encode_part(part: &MwebPart) -> RawTransaction {
    encode_transaction(None, &part.encode_for_transaction())
}

impl Network {
    /// Also returns three final MWEB outputs.
    fn with_mweb_outputs() -> (Self, [Hash; 3]) {
        let mut network = Self::with_config(|config| config.has_mweb = true);
        let ids = network.finalize_peg_in();
        (network, ids)
    }

    /// Funds the same MWEB part at each call, and returns its outputs.
    fn finalize_peg_in(&mut self) -> [Hash; 3] {
        let part = MwebPart {
            output_seeds: [1, 2, 3].map(|it| Hash([it; 32])).into(),
            ..create_part(0, &[])
        };
        let mut body = self.create_payment();
        body.output[0] = part.create_peg_in(body.output[0].value);
        self.finalize_extension(vec![body], &part);
        part.list_output_ids().try_into().unwrap()
    }

    /// Mines the mempool of the payer's node, which must have only `part`.
    fn finalize_part(&mut self, part: &MwebPart) {
        self.run_for(10);
        let node = self.simulation.get_node(PAYER, NodeRole::Enforcing);
        assert_eq!(node.create_extension(usize::MAX).as_ref(), Some(part));
        self.finalize_extension(Vec::new(), part);
        assert_eq!(self.get_part_answer(part), Answer::Final);
    }

    fn finalize_extension(&mut self, transactions: Vec<Transaction>, extension: &MwebPart) {
        let block =
            self.simulation.create_mweb_block(self.get_tip(MINER), transactions, extension.clone());
        self.simulation.call_node(MINER, NodeRole::Enforcing, |node| node.submit_block(&block));
        self.run_for(30);
    }

    fn submit_part(&mut self, part: &MwebPart) -> SubmissionResult {
        let id = self.simulation.submit_raw_transaction(
            PAYER,
            encode_part(part),
            part.list_kernel_hashes()[0],
        );
        self.wait_for_result(id)
    }

    fn count_rows(&self) -> usize {
        get_status(&self.simulation, PAYER).work_chain.unwrap().outbox_transaction_count
    }

    fn get_part_answer(&self, part: &MwebPart) -> Answer {
        self.simulation.get_answer(PAYER, &part.list_kernel_hashes()[0]).unwrap()
    }
}

#[test]
fn input_that_another_party_has_added_neither_fails_a_payment_nor_ends_its_delivery() {
    check_extended_copy(&[]);
}

#[test]
fn conflict_of_an_aggregate_does_not_fail_the_payment_whose_hash_it_has() {
    check_extended_copy(&[Hash([30; 32])]);
}

fn check_extended_copy(added_kernel_seeds: &[Hash]) {
    let (mut network, [input, added_input, _]) = Network::with_mweb_outputs();
    let (payment, mut extended) =
        (create_part(10, &[input]), create_part(10, &[input, added_input]));
    extended.kernel_seeds.extend(added_kernel_seeds);
    network.submit_part(&extended);
    assert!(matches!(network.submit_part(&payment), SubmissionResult::Unknown(_)));
    network.finalize_extension(Vec::new(), &create_part(11, &[added_input]));
    assert_eq!(network.get_part_answer(&payment), PENDING);

    assert!(matches!(network.submit_part(&payment), SubmissionResult::Acknowledged(_)));
    network.cut_power(PAYER);
    network.finalize_part(&payment);
}

#[test]
fn payment_whose_input_is_spent_is_pending_and_is_paid_once_that_input_is_created_again() {
    let (mut network, inputs) = Network::with_mweb_outputs();
    let payment = create_part(10, &inputs[..1]);
    assert!(matches!(network.submit_part(&payment), SubmissionResult::Acknowledged(_)));
    network.finalize_extension(Vec::new(), &create_part(11, &inputs));
    assert_eq!(network.get_part_answer(&payment), PENDING);
    assert!(matches!(network.submit_part(&payment), SubmissionResult::Acknowledged(_)));
    network.finalize_peg_in();
    network.finalize_part(&payment);
}

#[test]
fn payment_from_an_output_that_was_created_again_is_acknowledged_and_paid() {
    let (mut network, inputs) = Network::with_mweb_outputs();
    network.finalize_extension(Vec::new(), &create_part(11, &inputs));
    network.finalize_peg_in();
    let payment = create_part(10, &inputs[..1]);
    let result = network.submit_part(&payment);
    assert!(matches!(result, SubmissionResult::Acknowledged(_)), "{result:?}");
    network.cut_power(PAYER);
    network.finalize_part(&payment);
}

#[test]
fn forged_copy_with_a_spent_input_does_not_fail_the_hash_of_a_payment() {
    let (mut network, [input, spent_input, _]) = Network::with_mweb_outputs();
    network.finalize_extension(Vec::new(), &create_part(11, &[spent_input]));
    assert!(matches!(
        network.submit_part(&create_part(10, &[spent_input])),
        SubmissionResult::Refused(_)
    ));
    assert!(matches!(
        network.submit_part(&create_part(10, &[input])),
        SubmissionResult::Acknowledged(_)
    ));
}

#[test]
fn copy_with_an_invented_kernel_decides_only_its_own_answer() {
    let mut network = Network::with_config(|config| config.has_mweb = true);
    let payment = network.create_payment();
    let (hash, conflict) = (compute_hash(&payment), create_conflict(&payment, FEE));
    network.mine_block(vec![conflict.clone()]);
    network.run_for(20);
    let mut body = payment.clone();
    body.input.iter_mut().for_each(|input| input.witness.clear());
    let copy = encode_transaction(Some(&body), &create_part(10, &[]).encode_for_transaction());
    for _ in 0..2 {
        let id = network.simulation.submit_raw_transaction(PAYER, copy.clone(), hash);
        assert!(matches!(network.wait_for_result(id), SubmissionResult::Refused(_)));
        let expected = SubmissionResult::Failed(compute_hash(&conflict));
        assert_eq!(network.submit_transaction(&payment), expected);
        assert_eq!(network.get_answer(&payment), create_failure(&conflict));
    }
}

#[test]
fn payments_that_may_never_end_leave_a_half_full_outbox_and_stay_pending() {
    let (mut network, [first, second, third]) = Network::with_mweb_outputs();
    // Only the first keeps an unspent input.
    let parents = [create_part(10, &[first, second]), create_part(11, &[third])];
    let children = [0, 1].map(|it| create_part(20 + it as u8, &parents[it].list_output_ids()));
    parents.iter().chain(&children).for_each(|it| _ = network.submit_part(it));
    network.finalize_extension(Vec::new(), &create_part(12, &[first, third]));
    assert_eq!(network.count_rows(), 4);
    for _ in 0..43 {
        let payment = network.create_large_payment();
        network.acknowledge(&payment);
    }
    network.run_for(30);
    assert_eq!(network.count_rows(), 43);
    assert!(parents.iter().chain(&children).all(|it| network.get_part_answer(it) == PENDING));
}

#[test]
fn wallet_payment_with_a_spent_input_leaves_a_half_full_outbox_and_stays_pending() {
    let (mut network, inputs) = Network::with_mweb_outputs();
    let (payment, role) = (create_part(10, &inputs), NodeRole::FinalOnly);
    network.simulation.call_node(PAYER, role, |node| node.send_transaction(&encode_part(&payment)));
    network.run_for(5);
    network.finalize_extension(Vec::new(), &create_part(11, &inputs));
    assert_eq!(network.count_rows(), 1);
    for _ in 0..43 {
        let large_payment = network.create_large_payment();
        network.send_to_node(PAYER, role, &large_payment);
    }
    network.run_for(60);
    assert_eq!((network.count_rows(), network.get_part_answer(&payment)), (43, PENDING));
}
