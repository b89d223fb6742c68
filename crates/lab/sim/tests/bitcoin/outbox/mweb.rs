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
        let part = MwebPart {
            output_seeds: [1, 2, 3].map(|it| Hash([it; 32])).into(),
            ..create_part(0, &[])
        };
        let mut body = network.create_payment();
        body.output[0] = part.create_peg_in(body.output[0].value);
        network.finalize_extension(vec![body], &part);
        (network, part.list_output_ids().try_into().unwrap())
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
    network.run_for(10);
    let node = network.simulation.get_node(PAYER, NodeRole::Enforcing);
    assert_eq!(node.create_extension(usize::MAX), Some(payment.clone()));
    network.finalize_extension(Vec::new(), &create_part(12, &[input]));
    assert!(matches!(
        network.get_part_answer(&payment),
        Answer::Unfinalized(TransactionState::Failed(_))
    ));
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
fn payments_that_may_never_end_leave_a_half_full_outbox_and_stay_pending() {
    let (mut network, [first, second, third]) = Network::with_mweb_outputs();
    // The first keeps an unspent input, and the second fails.
    let parents = [create_part(10, &[first, second]), create_part(11, &[third])];
    let children = [0, 1].map(|it| create_part(20 + it as u8, &parents[it].list_output_ids()));
    parents.iter().chain(&children).for_each(|it| _ = network.submit_part(it));
    network.finalize_extension(Vec::new(), &create_part(12, &[first, third]));
    let count_rows = |network: &Network| {
        get_status(&network.simulation, PAYER).work_chain.unwrap().outbox_transaction_count
    };
    assert_eq!(count_rows(&network), 3);
    for _ in 0..43 {
        let payment = network.create_large_payment();
        network.acknowledge(&payment);
    }
    network.run_for(30);
    assert_eq!(count_rows(&network), 43);
    assert_eq!(
        [&parents[0], &children[0], &children[1]].map(|it| network.get_part_answer(it)),
        [PENDING; 3]
    );
}
