//! The shortcuts of [`Bls`] for shares of one message change no result.

use blst::min_pk::SecretKey;
use pawl_certificate::*;
use proptest::prelude::*;

const MESSAGE: Hash = Hash([1; 32]);
const OTHER_MESSAGE: Hash = Hash([2; 32]);
const SIGN_BIT: u8 = 0x20;

type Share = (PublicKey, Signature);

fn create_share(index: u8, message: &Hash) -> Share {
    let key = SecretKey::key_gen(&[index; 32], &[]).unwrap();
    let signature = Signature(key.sign(&message.0, SIGNATURE_CIPHERSUITE, &[]).compress());
    (PublicKey(key.sk_to_pk().compress()), signature)
}

fn negate_share((mut key, mut signature): Share) -> Share {
    key.0[0] ^= SIGN_BIT;
    signature.0[0] ^= SIGN_BIT;
    (key, signature)
}

fn create_identity() -> Signature {
    let mut identity = Signature::ZERO;
    identity.0[0] = 0xc0;
    identity
}

fn create_point_outside_subgroup() -> Signature {
    let create_candidate = |x| {
        let mut signature = Signature::ZERO;
        (signature.0[0], signature.0[95]) = (0x80, x);
        signature
    };
    let is_point =
        |signature: &Signature| Bls::default().aggregate_signatures(&[*signature]).is_some();
    let point = (1..=255).map(create_candidate).find(is_point).unwrap();
    assert!(!Bls::is_valid_signature(&point));
    point
}

fn find_invalid_shares(shares: &[Share]) -> Vec<usize> {
    let shares = Vec::from_iter(shares.iter().map(|(key, signature)| (key, *signature)));
    Bls::default().find_invalid_shares(&shares, &MESSAGE)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn exactly_the_invalid_shares_are_found(kinds in prop::collection::vec(0..12_u8, 0..20)) {
        let shares = Vec::from_iter((0..).zip(&kinds).map(|(index, kind)| {
            let (key, valid) = create_share(index, &MESSAGE);
            (key, match kind {
                0 => Signature::ZERO,
                1 => create_identity(),
                2 => create_point_outside_subgroup(),
                3 => negate_share((key, valid)).1,
                4 => create_share(index, &OTHER_MESSAGE).1,
                _ => valid,
            })
        }));
        let expected = Vec::from_iter((0..kinds.len()).filter(|&index| kinds[index] < 5));
        prop_assert_eq!(find_invalid_shares(&shares), expected);
    }
}

#[test]
fn keys_or_signatures_that_cancel_get_no_valid_share_accused() {
    let [first, second] = [0, 1].map(|index| create_share(index, &MESSAGE));
    let (negated, invalid) = (negate_share(first), create_share(2, &OTHER_MESSAGE));
    assert_eq!(find_invalid_shares(&[first, negated]), [0; 0]);
    assert_eq!(find_invalid_shares(&[first, negated, second, invalid]), [3]);
    assert_eq!(find_invalid_shares(&[first, (negated.0, invalid.1), second, invalid]), [1, 3]);
    assert_eq!(find_invalid_shares(&[first, (invalid.0, negated.1), second, invalid]), [1, 3]);
}

#[test]
fn remembered_own_signature_changes_no_result() {
    let [own, first, second] = [0, 1, 2].map(|index| create_share(index, &MESSAGE));
    let (negated, other) = (negate_share(first), create_share(1, &OTHER_MESSAGE));
    let sum = Bls::default().aggregate_signatures(&[first.1, second.1]).unwrap();
    let cases = [
        (vec![&first.0, &second.0], MESSAGE, sum, true),
        (vec![&own.0], MESSAGE, own.1, true),
        (vec![&first.0], OTHER_MESSAGE, other.1, true),
        (vec![&first.0], OTHER_MESSAGE, first.1, false),
        (vec![&first.0], MESSAGE, other.1, false),
        (vec![&first.0], MESSAGE, own.1, false),
        (vec![&first.0], MESSAGE, sum, false),
        (vec![&first.0], MESSAGE, negated.1, false),
        (vec![&first.0], MESSAGE, create_point_outside_subgroup(), false),
        (vec![&first.0, &negated.0], MESSAGE, create_identity(), false),
        (vec![&first.0, &negated.0], MESSAGE, first.1, false),
    ];
    let schemes = [Bls::default(), Bls::default()];
    schemes[1].remember_own_signature(&own.0, &MESSAGE, &own.1);
    for (index, (keys, message, signature, expected)) in cases.iter().enumerate() {
        let results =
            schemes.each_ref().map(|bls| bls.verify_aggregate(keys, &message.0, signature));
        assert_eq!(results, [*expected; 2], "case {index}");
    }
}
