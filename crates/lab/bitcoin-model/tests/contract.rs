use std::cell::RefCell;

use pawl_bitcoin_model::{MempoolPolicy, ModelNode, check_announcements, check_contract};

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
