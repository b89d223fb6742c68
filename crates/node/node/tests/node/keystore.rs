//! ERC-2335 keystores.

use std::{env, path::PathBuf};

use pawl_node::{
    keystore::{KdfCost, Keystore},
    read_json_file,
};
use pawl_signer::BlsSecretKey;
use serde_json::{Value, json};

fn create_keystore(password: &str) -> (BlsSecretKey, Keystore) {
    let key = BlsSecretKey::from_seed(&[1; 32]);
    let keystore = Keystore::encrypt_key(&key, password, KdfCost::Trivial);
    (key, keystore)
}

#[test]
#[ignore = "needs the ERC-2335 vectors in $PAWL_VECTORS/keystore"]
fn standard_vectors_decrypt() {
    let directory = PathBuf::from(env::var_os("PAWL_VECTORS").expect("PAWL_VECTORS is not set"));
    for name in ["scrypt.json", "pbkdf2.json"] {
        let keystore: Keystore = read_json_file(&directory.join("keystore").join(name)).unwrap();
        let key = keystore.decrypt_key("𝔱𝔢𝔰𝔱𝔭𝔞𝔰𝔰𝔴𝔬𝔯𝔡🔑").unwrap();
        let expected = "000000000019d6689c085ae165831e934ff763ae46a2a6c172b3f1b60a8ce26f";
        assert_eq!(const_hex::encode(key.to_bytes()), expected);
    }
}

#[test]
fn password_is_normalized_and_keeps_its_spaces() {
    let (key, keystore) = create_keystore("caf\u{e9} 1\n");
    for password in ["caf\u{e9} 1", "cafe\u{301} 1", "caf\u{e9} 1\r\n"] {
        assert_eq!(keystore.decrypt_key(password).unwrap().to_bytes(), key.to_bytes());
    }
    for password in ["cafe 1", "caf\u{e9}1", "caf\u{e9} 1 ", ""] {
        assert!(
            keystore.decrypt_key(password).err().unwrap().to_string().contains("wrong password")
        );
    }
}

#[test]
fn bad_field_is_named_before_any_costly_work() {
    let create_scrypt = |n: u32, r: u32| {
        let parameters = json!({ "dklen": 32, "n": n, "r": r, "p": 1, "salt": "00" });
        json!({ "function": "scrypt", "params": parameters, "message": "" })
    };
    let cases: [(&str, Value, &str); 9] = [
        ("/version", json!(3), "version is 3"),
        ("/pubkey", json!("00".repeat(48)), "pubkey does not match"),
        ("/crypto/cipher/params/iv", json!("00".repeat(16)), "key"),
        ("/crypto/kdf/params/c", json!(u32::MAX), "crypto.kdf.params.c"),
        ("/crypto/kdf/params/c", json!(0), "crypto.kdf.params.c"),
        ("/crypto/kdf/params/dklen", json!(16), "crypto.kdf.params.dklen"),
        ("/crypto/kdf", create_scrypt(1 << 30, 8), "n * r * p"),
        ("/crypto/kdf", create_scrypt(1000, 8), "crypto.kdf.params.n"),
        ("/crypto/kdf", create_scrypt(16, 0), "crypto.kdf.params"),
    ];
    for (pointer, value, expected) in cases {
        let mut json = serde_json::to_value(create_keystore("password").1).unwrap();
        *json.pointer_mut(pointer).unwrap() = value;
        let keystore: Keystore = serde_json::from_value(json).unwrap();
        let error = keystore.decrypt_key("password").err().unwrap().to_string();
        assert!(error.contains(expected), "{pointer}: {error}");
    }
}
