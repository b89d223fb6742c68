use std::cell::RefCell;

use bitcoin::Amount;
use pawl_bitcoin::SubmitResult;
use pawl_bitcoin_model::*;
use pawl_certificate::Hash;

#[test]
fn model_keeps_the_contract() {
    for has_replacement in [false, true] {
        let mut node = ModelNode::default();
        node.set_policy(MempoolPolicy { has_replacement, ..MempoolPolicy::default() });
        check_contract(has_replacement, |request| node.execute_request(request));
    }
}

#[test]
fn model_limits_its_announcements() {
    let node = RefCell::new(ModelNode::default());
    check_announcements(
        |it| node.borrow_mut().execute_request(it),
        || node.borrow_mut().take_announcement(),
    );
}

#[test]
fn model_keeps_the_mweb_contract() {
    let node = RefCell::new(ModelNode::default());
    let mine_block = || {
        let mut node = node.borrow_mut();
        let (transactions, extension) =
            (node.list_transactions(usize::MAX), node.create_extension(usize::MAX));
        let (_, block) =
            BlockBuilder { transactions, extension, ..BlockBuilder::new(node.get_tip(), 0) }
                .mine_block();
        assert_eq!(node.submit_block(&block), SubmitResult::Stored);
        block
    };
    let coinbases = [(); 2].map(|()| mine_block().decode_transactions().unwrap().remove(0).body);
    let create_part = |inputs, byte| MwebPart {
        inputs,
        output_seeds: vec![Hash([byte; 32])],
        kernel_seeds: vec![Hash([byte; 32])],
    };
    let deposit = create_part(Vec::new(), 1);
    let withdrawal = create_part(deposit.list_output_ids(), 2);
    let body = create_payment((Hash::ZERO, 0), vec![deposit.create_peg_in(Amount::ONE_SAT)]);
    let payments = MwebPayments {
        coinbases,
        deposit: encode_transaction(Some(&body), &deposit.encode_for_transaction()),
        withdrawal: encode_transaction(None, &withdrawal.encode_for_transaction()),
    };
    let is_paid = || node.borrow().has_mweb_output(&withdrawal.list_output_ids()[0]);
    check_mweb_contract(&payments, |it| node.borrow_mut().execute_request(it), mine_block, is_paid);
}
