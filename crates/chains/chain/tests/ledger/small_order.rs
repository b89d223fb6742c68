//! Addresses that are points of small order.

use pawl_certificate::*;
use pawl_chain::{ledger::*, *};

use crate::{mempool::assert_refused, node::*};

/// Returns a transfer to account 2 whose signature needs no key: the identity and the scalar 0.
fn forge_transfer(node: &Node, sender: Address) -> Transaction {
    let body = TransactionBody { sender, ..node.sign_transfer(1, 0, 2, 5).get_body().clone() };
    Transaction::new(body, std::array::from_fn(|index| u8::from(index == 0)))
}

#[test]
fn exactly_the_addresses_with_forgeable_signatures_have_small_order() {
    let node = Node::new(Limits::default());
    let templates = [
        "0000000000000000000000000000000000000000000000000000000000000000",
        "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
        "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
        "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
    ];
    let mut forgeable_count = 0;
    for template in templates {
        for (offset, sign) in (-3..=3).flat_map(|offset| [(offset, 0), (offset, 0x80)]) {
            let mut address: Address = template.parse().unwrap();
            address.0[0] = address.0[0].wrapping_add_signed(offset);
            address.0[31] |= sign;
            let is_forgeable = node.verify_body(&[forge_transfer(&node, address)]).is_ok();
            assert_eq!(has_small_order(&address), is_forgeable, "{address}");
            forgeable_count += u32::from(is_forgeable);
        }
    }
    // The number of encodings that ZIP 215 lists.
    assert_eq!(forgeable_count, 14);
}

#[test]
fn a_small_order_address_spends_only_in_version_1() {
    for (version, expected_amount) in [(1, 5), (2, 0)] {
        let mut node = Node::new(Limits::default());
        node.ledger.set_parameters(version, &create_genesis().parameters).unwrap();
        let (recipient, amount, memo) = (Address::ZERO, Amount(5), String::new());
        let funding = node.sign(1, 0, Action::Transfer { recipient, amount, memo });
        let forged = forge_transfer(&node, recipient);
        assert_refused(node.submit(&forged), if version == 1 { "balance" } else { "small order" });
        node.extend(node.chain_id, 1, &[funding, forged]);
        node.finalize_tip();
        assert_eq!(node.get_balance(2, StateView::Final), BALANCE + expected_amount);
    }
}
