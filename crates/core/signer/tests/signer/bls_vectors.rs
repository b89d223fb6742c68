//! The ciphersuite's public `sign` vectors, through [`BlsSecretKey`]. `PAWL_VECTORS` names the
//! directory that holds `bls/`, the cases of ethereum/bls12-381-tests.

use std::{fs, path::Path};

use pawl_signer::{BlsSecretKey, SecretKey};
use serde_json::{Value, json};

#[test]
#[ignore = "needs PAWL_VECTORS"]
fn signatures_match() {
    let directory = std::env::var("PAWL_VECTORS").expect("PAWL_VECTORS is not set");
    let entries = Vec::from_iter(fs::read_dir(Path::new(&directory).join("bls/sign")).unwrap());
    assert!(!entries.is_empty());
    for path in entries.into_iter().map(|entry| entry.unwrap().path()) {
        let case: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
        let [secret, message] = ["privkey", "message"]
            .map(|field| const_hex::decode(case["input"][field].as_str().unwrap()).unwrap());
        let signature =
            BlsSecretKey::from_bytes(&secret).ok().map(|key| key.sign_message(&message));
        assert_eq!(json!(signature), case["output"], "{}", path.display());
    }
}
