//! Limits of the frame decoder.

use pawl_chain::batch::EncodedTransactions;
use pawl_engine::*;
use proptest::prelude::*;

#[test]
fn lists_above_their_limit_are_refused() {
    let create_frame = |body_count| {
        let response = Response::Bodies(vec![EncodedTransactions::new(&[]); body_count]);
        encode_frame(&[Message::Chain(DagMessage::Response { id: 0, response })])
    };
    assert!(decode_frame(&create_frame(MAX_BODIES)).is_ok());
    assert!(decode_frame(&create_frame(MAX_BODIES + 1)).is_err());
    let messages = vec![Message::Link(LinkMessage::Addresses(Vec::new())); MAX_FRAME_MESSAGES + 1];
    assert!(decode_frame(&encode_frame(&messages[1..])).is_ok());
    assert!(decode_frame(&encode_frame(&messages)).is_err());
}

#[test]
fn trailing_bytes_are_refused() {
    let mut frame = encode_frame(&[Message::Link(LinkMessage::Addresses(Vec::new()))]);
    frame.push(0);
    assert!(decode_frame(&frame).unwrap_err().to_string().contains("trailing"));
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..ProptestConfig::with_cases(20_000) })]

    #[test]
    fn every_accepted_frame_has_one_encoding(variant in 0..12_u8, body in prop::collection::vec(0..3_u8, 0..24)) {
        let frame = [&[1, 0, 0, 0, variant], &body[..]].concat();
        if let Ok(messages) = decode_frame(&frame) {
            prop_assert_eq!(encode_frame(&messages), frame);
        }
    }
}
