use pawl_bitcoin_model::{ModelNode, check_contract};

#[test]
fn model_keeps_the_contract() {
    let mut node = ModelNode::default();
    check_contract(|request| node.execute_request(request));
}
