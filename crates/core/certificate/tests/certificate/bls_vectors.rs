//! The ciphersuite's public test vectors, through [`Bls`]. `PAWL_VECTORS` names the directory that
//! holds `bls/`, the cases of ethereum/bls12-381-tests.
//!
//! `pawl-signer` runs `sign`. No wrapper can express the other two suites: `aggregate_verify` sums
//! signatures on distinct messages, which the protocol never does, and `hash_to_G2` has another tag.

use std::{fs, path::Path};

use pawl_certificate::{Bls, PublicKey, Signature, SignatureScheme, SignedMessage};
use serde::de::DeserializeOwned;
use serde_json::Value;

/// Compares `compute_output` with every case of `suite`.
fn check_suite(suite: &str, compute_output: impl Fn(&Value) -> Value) {
    let directory = std::env::var("PAWL_VECTORS").expect("PAWL_VECTORS is not set");
    let paths: Vec<_> =
        fs::read_dir(Path::new(&directory).join("bls").join(suite)).unwrap().collect();
    assert!(!paths.is_empty());
    for path in paths.into_iter().map(|entry| entry.unwrap().path()) {
        let case: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
        assert_eq!(compute_output(&case["input"]), case["output"], "{}", path.display());
    }
}

fn parse_field<T: DeserializeOwned>(value: &Value) -> Option<T> {
    T::deserialize(value).ok()
}

fn decode_hex(value: &Value) -> Vec<u8> {
    const_hex::decode(value.as_str().unwrap()).unwrap()
}

fn verify_case(keys: &[PublicKey], message: &Value, signature: &Value) -> bool {
    let keys: Vec<_> = keys.iter().collect();
    parse_field(signature).is_some_and(|signature| {
        Bls::default().verify_aggregate(&keys, &decode_hex(message), &signature)
    })
}

#[test]
#[ignore = "needs PAWL_VECTORS"]
fn single_signatures_match() {
    check_suite("verify", |input| {
        let key = parse_field(&input["pubkey"]).unwrap();
        verify_case(&[key], &input["message"], &input["signature"]).into()
    });
}

#[test]
#[ignore = "needs PAWL_VECTORS"]
fn aggregate_signatures_match() {
    check_suite("fast_aggregate_verify", |input| {
        let keys: Vec<_> = parse_field(&input["pubkeys"]).unwrap();
        verify_case(&keys, &input["message"], &input["signature"]).into()
    });
}

#[test]
#[ignore = "needs PAWL_VECTORS"]
fn aggregation_matches() {
    check_suite("aggregate", |input| {
        let signatures: Vec<Signature> = parse_field(input).unwrap();
        serde_json::json!(Bls::default().aggregate_signatures(&signatures))
    });
}

#[test]
#[ignore = "needs PAWL_VECTORS"]
fn batches_match() {
    check_suite("batch_verify", |input| {
        let keys: Vec<PublicKey> = parse_field(&input["pubkeys"]).unwrap();
        let signatures: Vec<Signature> = parse_field(&input["signatures"]).unwrap();
        let batch = Vec::from_iter((0..keys.len()).map(|index| SignedMessage {
            keys: vec![&keys[index]],
            message: parse_field(&input["messages"][index]).unwrap(),
            signature: &signatures[index],
        }));
        Bls::default().verify_batch(&batch).into()
    });
}

/// The vectors accept the identity as a point; it is never a valid key or signature.
fn is_identity(point: &Value, byte_count: usize) -> bool {
    decode_hex(point) == [vec![0xc0], vec![0; byte_count - 1]].concat()
}

#[test]
#[ignore = "needs PAWL_VECTORS"]
fn point_validation_matches() {
    check_suite("deserialization_G1", |input| {
        let is_valid = parse_field(&input["pubkey"]).is_some_and(|key| Bls::is_valid_key(&key));
        (is_valid != is_identity(&input["pubkey"], 48)).into()
    });
    check_suite("deserialization_G2", |input| {
        let signature = parse_field(&input["signature"]);
        let is_valid = signature.is_some_and(|signature| Bls::is_valid_signature(&signature));
        (is_valid != is_identity(&input["signature"], 96)).into()
    });
}
