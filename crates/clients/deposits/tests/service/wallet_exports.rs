//! The forms in which wallets export descriptors. The addresses are derived without `miniscript`.

use std::fs;

use bitcoin::{
    NetworkKind, PrivateKey, ScriptBuf, base58,
    bip32::{DerivationPath, Xpriv, Xpub},
    opcodes::all::OP_CHECKMULTISIG,
    script::Builder,
    secp256k1::Secp256k1,
};
use pawl_bitcoin_types::Network;
use pawl_deposits::{
    Role::{self, Deposit, Own},
    read_descriptors,
};
use serde_json::json;
use tempfile::NamedTempFile;

/// The account key of the test vectors of BIP 84.
const ZPUB: &str = "zpub6rFR7y4Q2AijBEqTUquhVz398htDFrtymD9xYYfG1m4wAcvPhXNfE3EfH1r1ADqtfSdVCToUG868RvUUkgDKf31mGDtKsAYz2oz2AGutZYs";

fn create_private_key(seed: u8) -> Xpriv {
    Xpriv::new_master(NetworkKind::Test, &[seed; 32]).unwrap()
}

pub fn create_key(seed: u8) -> Xpub {
    Xpub::from_priv(&Secp256k1::new(), &create_private_key(seed))
}

pub fn derive_key(key: Xpub, branch: u32, index: u32) -> Xpub {
    let path: DerivationPath = format!("{branch}/{index}").parse().unwrap();
    key.derive_pub(&Secp256k1::verification_only(), &path).unwrap()
}

pub fn create_p2wpkh(key: Xpub) -> ScriptBuf {
    ScriptBuf::new_p2wpkh(&key.to_pub().wpubkey_hash())
}

fn change_version(bytes: [u8; 78], version: u32) -> String {
    base58::encode_check(&[&version.to_be_bytes(), &bytes[4..]].concat())
}

/// Returns the role and the script at index 7 of each descriptor of `argument`.
fn read_scripts(argument: &str) -> Vec<(Role, ScriptBuf)> {
    let descriptors =
        read_descriptors(argument, Deposit).unwrap_or_else(|it| panic!("{argument}: {it:#}"));
    let parse_address = |text: String| Network::Litecoin.parse_address(&text).unwrap();
    Vec::from_iter(
        descriptors
            .iter()
            .map(|it| (it.role, parse_address(it.derive_address(7, Network::Litecoin)))),
    )
}

fn list_wallet_scripts(create_script: impl Fn(u32) -> ScriptBuf) -> Vec<(Role, ScriptBuf)> {
    vec![(Deposit, create_script(0)), (Own, create_script(1))]
}

fn write_file(contents: impl AsRef<[u8]>) -> (NamedTempFile, String) {
    let file = NamedTempFile::new().unwrap();
    fs::write(&file, contents).unwrap();
    let path = file.path().display().to_string();
    (file, path)
}

#[test]
fn zpub_has_the_addresses_of_bip_84() {
    let descriptors = read_descriptors(&format!("main wallet={ZPUB}"), Deposit).unwrap();
    let describe = |index: usize| {
        let descriptor = &descriptors[index];
        (
            descriptor.role,
            descriptor.label.as_deref().unwrap(),
            descriptor.derive_address(0, Network::Bitcoin),
        )
    };
    assert_eq!(
        describe(0),
        (Deposit, "main wallet", "bc1qcr8te4kr609gcawutmrza0j4xv80jy8z306fyu".into())
    );
    assert_eq!(
        describe(1),
        (Own, "main wallet", "bc1q8c6fshw2dlwun7ekn9qwf37cu2rn755upcp6el".into())
    );
}

#[test]
fn each_spelling_and_script_type_has_the_wallets_addresses() {
    let (key, other_key) = (create_key(1), create_key(2));
    let [ltub, mtub, vpub, other_vpub] =
        [(key, 0x019da462), (key, 0x01b26ef6), (key, 0x045f1cf6), (other_key, 0x02575483)]
            .map(|(key, version)| change_version(key.encode(), version));
    let expected = list_wallet_scripts(|branch| create_p2wpkh(derive_key(key, branch, 7)));
    for text in [
        format!("wpkh({key}/<0;1>/*)"),
        format!(" wpkh([d34db33f/84'/1'/0']{key}/<0;1>/*)\n"),
        format!("wpkh([d34db33f/84h/1h/0h]{ltub}/<0;1>/*)"),
        format!("wpkh([D34DB33F/84H/1H/0H]{vpub}/**)"),
        format!("wpkh([d34db33f/84’/1’/0’]{key}/<0;1>/*)"),
        format!("[d34db33f/84h/1h/0h]{vpub}"),
    ] {
        assert_eq!(read_scripts(&text), expected, "{text}");
    }
    let nested = list_wallet_scripts(|branch| create_p2wpkh(derive_key(key, branch, 7)).to_p2sh());
    assert_eq!(read_scripts(&mtub), nested);
    let legacy = list_wallet_scripts(|branch| {
        ScriptBuf::new_p2pkh(&derive_key(key, branch, 7).to_pub().pubkey_hash())
    });
    assert_eq!(read_scripts(&format!("combo({key}/<0;1>/*)")), [legacy, expected, nested].concat());
    let taproot = |branch| {
        ScriptBuf::new_p2tr(&Secp256k1::new(), derive_key(key, branch, 7).to_x_only_pub(), None)
    };
    assert_eq!(read_scripts(&format!("tr({key}/<0;1>/*)")), list_wallet_scripts(taproot));
    let multisig = |branch| {
        let mut keys = [key, other_key].map(|it| derive_key(it, branch, 7).to_pub().to_bytes());
        keys.sort();
        let builder =
            Builder::new().push_int(2).push_slice(keys[0]).push_slice(keys[1]).push_int(2);
        builder.push_opcode(OP_CHECKMULTISIG).into_script().to_p2wsh()
    };
    let text =
        format!("wsh(sortedmulti(2,[d34db33f/48h/1h/0h/2h]{key}/<0;1>/*,{other_vpub}/<0;1>/*))");
    assert_eq!(read_scripts(&text), list_wallet_scripts(multisig));
}

#[test]
fn each_exported_file_names_its_change() {
    let key = create_key(1);
    let [receiving, change] =
        [0, 1].map(|branch| format!("wpkh([d34db33f/84h/1h/0h]{key}/{branch}/*)"));
    let lines =
        format!("# Receive descriptor:\r\n{receiving}\r\n\r\n# Change descriptor:\r\n{change}");
    let utf_16 =
        Vec::from_iter(format!("\u{feff}{lines}").encode_utf16().flat_map(u16::to_le_bytes));
    let documents = [
        json!({"wallet_name": "w", "descriptors": [
            {"desc": receiving, "active": true, "internal": false, "range": [0, 999], "next": 3, "next_index": 3},
            {"desc": change, "active": true, "internal": true, "range": [0, 999], "next": 0},
        ]}),
        json!([{"desc": receiving, "range": 100, "timestamp": "now"}, {"desc": change, "internal": true}]),
        json!({"result": {"descriptors": [{"desc": receiving}, {"desc": change}]}, "error": null}),
        json!({"receive": [receiving], "internal": [change]}),
        json!({"label": "w", "descriptor": format!("wpkh({key}/<0;1>/*)")}),
    ];
    for contents in
        documents.map(|it| it.to_string().into_bytes()).into_iter().chain([lines.into(), utf_16])
    {
        let (_file, path) = write_file(contents);
        assert_eq!(
            read_scripts(&path),
            list_wallet_scripts(|branch| create_p2wpkh(derive_key(key, branch, 7)))
        );
    }
    let (_file, path) = write_file(json!({"desc": change, "internal": false}).to_string());
    assert_eq!(read_scripts(&path)[0].0, Deposit);
}

#[test]
fn unusable_descriptor_is_refused_with_its_cause_and_without_its_key() {
    let (key, private_key) = (create_key(1), create_private_key(1));
    let wif = PrivateKey::new(private_key.private_key, NetworkKind::Test).to_wif();
    let zprv = change_version(private_key.encode(), 0x04b2430c);
    let (private_text, phrase) = (private_key.to_string(), ["abandon"; 12].join(" "));
    let (_file, private_path) = write_file(
        json!({"descriptors": [{"desc": format!("wpkh({private_key}/0/*)")}]}).to_string(),
    );
    let mweb = format!("mweb([73c5da0a/0h/100h/0h]{wif},{key},*)");
    let (_file, mweb_path) = write_file(json!({"descriptors": [{"desc": mweb}]}).to_string());
    let (_file, phrase_path) = write_file(&phrase);
    for (text, expected) in [
        (format!("wpkh({private_key}/84h/1h/0h/<0;1>/*)#00000000"), "private key"),
        (format!("wsh(multi(1,{key}/0/*,{wif}))"), "private key"),
        (format!("wpkh({}/0/*)", &private_text[..110]), "private key"),
        (format!("{private_key}={ZPUB}"), "private key"),
        (zprv, "private key"),
        (private_path, "private key"),
        (mweb_path, "an mweb descriptor"),
        (format!("tr({key}/2/*,sortedmulti_a(1,{key}/3/*,{key}/4/*))"), "sortedmulti_a is not"),
        (format!("wpkh({}/0/*)", &private_text[1..]), "no valid descriptor"),
        (format!("{}({key}/0/*)", &wif[1..]), "no valid descriptor"),
        (wif[1..].into(), "neither a descriptor nor a readable text file"),
        (phrase, "neither a descriptor nor a readable text file"),
        (phrase_path, "expected a descriptor"),
        (format!("wpkh({key}/0/*)#qqqqqqqq"), "checksum"),
        (format!("wpkh({key}/0/5)"), "no wildcard"),
        (format!("wpkh({key}/0h/*)"), "hardened"),
        (format!("wpkh({key}/0/*')"), "hardened"),
        (format!("pk({key}/0/*)"), "no address"),
        (format!("wpkh({key}/1/*)"), "--own-descriptor"),
        (format!("wpkh({key}/<0;1;2>/*)"), "3 paths"),
        (key.to_string(), "type of its addresses"),
        (change_version(key.encode(), 0x02aa7ed3), "multisig"),
        (format!("={ZPUB}"), "label"),
        (format!("{}{key}/0/*{}", "wsh(".repeat(3000), ")".repeat(3000)), "no valid descriptor"),
    ] {
        let error = format!("{:?}", read_descriptors(&text, Deposit).unwrap_err());
        assert!(error.contains(expected), "{text}: {error}");
        assert!(
            [&private_text[20..40], &wif[20..40], "abandon"].iter().all(|it| !error.contains(it)),
            "{error}"
        );
    }
}

#[test]
fn export_is_read_whole_or_refused() {
    let key = create_key(1);
    let [receiving, change] = [0, 1].map(|branch| format!("wpkh({key}/{branch}/*)"));
    let address = Network::Litecoin.format_address(&create_p2wpkh(key)).unwrap();
    let export = json!({
        "descriptor": receiving, "change_descriptor": change, "label": address, "name": "Trezor (vault)",
    });
    let mut scripts = read_scripts(&write_file(export.to_string()).1);
    scripts.sort_by_key(|(role, _)| *role == Own);
    assert_eq!(scripts, list_wallet_scripts(|branch| create_p2wpkh(derive_key(key, branch, 7))));
    for (element, expected) in [
        (json!({"scriptPubKey": {"address": address}}), "element 2: `scriptPubKey`"),
        (json!({"scriptPubKey": "0014"}), "element 2: `scriptPubKey`"),
        (json!({"desc": change, "addresses": [address]}), "element 2: an unknown member"),
        (json!({"desc": receiving, "change": change}), "element 2: an unknown member"),
        (
            json!({"desc": change, "cold": format!("wpkh({})", key.to_pub())}),
            "element 2: an unknown member",
        ),
        (json!({"pubkeys": ["02"]}), "element 2 holds no descriptor"),
        (json!(7), "element 2 holds no descriptor"),
    ] {
        let (_file, path) = write_file(json!([{"desc": receiving}, element]).to_string());
        let error = format!("{:#}", read_descriptors(&path, Deposit).unwrap_err());
        assert!(error.contains(expected), "{element}: {error}");
    }
}
