//! Batch verification accepts exactly what single verification accepts.

use blst::min_pk::SecretKey;
use pawl_certificate::*;

type Item = (Vec<PublicKey>, Hash, Signature);

fn create_item(index: u32) -> Item {
    let message = hash_value("test", &index);
    let key = SecretKey::key_gen(&message.0, &[]).unwrap();
    let signature = Signature(key.sign(&message.0, SIGNATURE_CIPHERSUITE, &[]).compress());
    (vec![PublicKey(key.sk_to_pk().compress())], message, signature)
}

fn verify_items(items: &[Item]) -> bool {
    let batch = items.iter().map(|(keys, message, signature)| SignedMessage {
        keys: keys.iter().collect(),
        message: *message,
        signature,
    });
    Bls::default().verify_batch(&Vec::from_iter(batch))
}

#[test]
fn one_invalid_element_fails_a_batch_of_any_size() {
    assert!(verify_items(&[]));
    let mut identity = Signature::ZERO;
    identity.0[0] = 0xc0;
    for item_count in [1, 2, 70] {
        let items = Vec::from_iter((0..item_count).map(create_item));
        assert!(verify_items(&items));
        for index in [0, items.len() - 1] {
            let (keys, message, signature) = items[index].clone();
            let mut negated_key = keys[0];
            negated_key.0[0] ^= 0x20;
            for invalid in [
                (keys.clone(), Hash::ZERO, signature),
                (keys.clone(), message, identity),
                (Vec::new(), message, signature),
                (vec![keys[0], negated_key], message, identity),
                (vec![keys[0], negated_key], message, signature),
            ] {
                let mut items = items.clone();
                items[index] = invalid;
                assert!(!verify_items(&items), "element {index} of {item_count}");
            }
        }
    }
}

/// The sum of the signatures is unchanged, so a check without weights would pass.
#[test]
fn swapped_signatures_fail() {
    let [mut first, mut second] = [0, 1].map(create_item);
    std::mem::swap(&mut first.2, &mut second.2);
    assert!(!verify_items(&[first, second]));
}
