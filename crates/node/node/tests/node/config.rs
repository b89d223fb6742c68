//! Loading of config files.

use std::{fs, os::unix::fs::symlink, path::Path, time::Duration};

use pawl_engine::{EngineConfig, NodeId};
use pawl_node::{NodeConfig, config::DEFAULT_RPC_ADDRESS};
use tempfile::tempdir;

const MINIMAL: &str = "version = 1\ngenesis_file = 'genesis.json'\ndata_directory = 'data'\n";

fn load_text(directory: &Path, text: &str) -> Result<NodeConfig, String> {
    let path = directory.join("node.toml");
    fs::write(&path, text).unwrap();
    NodeConfig::load(&path).map_err(|error| format!("{error:#}"))
}

#[test]
fn minimal_file_has_no_role_and_paths_relative_to_itself() {
    let directory = tempdir().unwrap();
    let base = directory.path().canonicalize().unwrap();
    let expected = NodeConfig::new(base.join("genesis.json"), base.join("data"));
    assert_eq!(load_text(&base, MINIMAL).unwrap(), expected);
    let windows_text = format!("\u{feff}{}", MINIMAL.replace('\n', "\r\n"));
    assert_eq!(load_text(&base, &windows_text).unwrap(), expected);
}

#[test]
fn listeners_default_to_loopback() {
    let config = load_text(tempdir().unwrap().path(), &format!("{MINIMAL}[rpc]")).unwrap();
    assert!(config.rpc.unwrap().listen_address.ip().is_loopback());
    assert!(config.network.listen_address.ip().is_loopback());
}

#[test]
fn documented_example_has_every_role_and_survives_a_round_trip() {
    let reference = include_str!("../../../../../docs/configuration.md");
    let example = reference.split_once("```toml").unwrap().1.split_once("```").unwrap().0;
    let directory = tempdir().unwrap();
    let config = load_text(directory.path(), example).unwrap();
    assert!(config.miner.is_some() && config.signer.is_some() && config.rpc.is_some());
    let text = config.to_toml().unwrap();
    assert_eq!(load_text(directory.path(), &text).unwrap(), config);
    for (field, _) in text.lines().filter_map(|line| line.split_once(" = ")) {
        assert!(reference.contains(&format!("{field}`")), "{field} is not documented");
    }
}

#[test]
fn documented_defaults_are_the_engines() {
    let reference = include_str!("../../../../../docs/configuration.md");
    let engine = EngineConfig::new(NodeId([0; 32]), DEFAULT_RPC_ADDRESS, [0; 32]);
    let format_duration = |duration: Duration| format!("`\"{duration:?}\"`");
    for (field, default) in [
        ("network.outbound_peer_count", engine.outbound_peer_count.to_string()),
        ("network.max_inbound_peer_count", engine.max_inbound_peer_count.to_string()),
        ("network.transaction_batch_delay", format_duration(engine.transaction_batch_delay)),
        ("signer.checkpoint_interval", format_duration(engine.voter.checkpoint_interval)),
    ] {
        let row = format!("| `{field}` | {default} |");
        assert!(reference.contains(&row), "docs/configuration.md lacks {row}");
    }
}

#[test]
fn error_names_the_field() {
    let signer = "[signer]\nkeystore_file = 'keystore.json'\n";
    let sections = [
        ("datadirectory = 'x'", "datadirectory"),
        ("[network]\nlisten_adress = '127.0.0.1:1'", "network.listen_adress"),
        ("[network]\nlisten_address = 7400", "network.listen_address"),
        ("[network]\nlisten_address = '0.0.0.0:7400'", "network.advertised_address"),
        ("[network]\nbootstrap_addresses = ['127.0.0.1']", "network.bootstrap_addresses[0]"),
        ("[network]\nbootstrap_addresses = ['127.0.0.1:0']", "network.bootstrap_addresses"),
        ("[network]\nbootstrap_addresses = ['localhost']", "network.bootstrap_addresses[0]"),
        ("[network]\nbootstrap_addresses = ['localhost:0']", "network.bootstrap_addresses[0]"),
        ("[network]\nbootstrap_addresses = ['http://a:1']", "network.bootstrap_addresses[0]"),
        ("[network]\nbootstrap_addresses = ['127.0.1:1']", "network.bootstrap_addresses[0]"),
        ("[network]\nreserved_addresses = ['192.0.2.1:7400']", "network.reserved_addresses[0]"),
        ("[network]\nreserved_addresses = ['0.0.0.0']", "network.reserved_addresses"),
        ("[network]\noutbound_peer_count = -1", "network.outbound_peer_count"),
        ("[network]\nmax_inbound_peer_count = 9999", "network.max_inbound_peer_count"),
        ("[network]\ntransaction_batch_delay = 100", "network.transaction_batch_delay"),
        ("[network]\ntransaction_batch_delay = '1h'", "network.transaction_batch_delay"),
        ("[network]\nmax_peer_bytes_per_second = 0", "network.max_peer_bytes_per_second"),
        ("[miner]", "miner: missing field `hash_rate`"),
        ("[miner]\nhash_rate = nan", "miner.hash_rate"),
        ("[miner]\nhash_rate = -1", "miner.hash_rate"),
        ("[mining]\nrpc_user = 'pool'", "mining: missing field `password_file`"),
        (
            "[mining]\nrpc_user = 'pool'\npassword_file = 'a'",
            "mining serves the pools of a work_chain",
        ),
        (&format!("{signer}guard_directory = 'a'\nmin_signal_percent = 80"), "need a work_chain"),
        ("[log]\nlevel = 'loud'", "log.level"),
        ("[rpc\n", "line 4"),
        (signer, "signer: missing field `guard_directory`"),
        (&format!("{signer}guard_directory = 'data/guard'"), "signer.guard_directory must be"),
        (&format!("{signer}guard_directory = 'link/guard'"), "signer.guard_directory must be"),
        (&format!("{signer}guard_directory = 'x/../data'"), "signer.guard_directory must be"),
    ];
    let replacements = [
        ("version = 1", "version = 2\nfuture = 1", "version must be 1"),
        ("version = 1", "", "version must be 1"),
        ("'data'", "'$HOME/data'", "data_directory: cannot expand \"$HOME\""),
        ("'data'", "'.'", "the config file must be outside data_directory"),
        ("'genesis.json'", "'data/genesis.json'", "genesis_file must be outside"),
    ];
    let directory = tempdir().unwrap();
    fs::create_dir(directory.path().join("data")).unwrap();
    symlink("data", directory.path().join("link")).unwrap();
    let appended = sections.map(|(section, expected)| (format!("{MINIMAL}{section}"), expected));
    let replaced = replacements.map(|(old, new, expected)| (MINIMAL.replace(old, new), expected));
    for (text, expected) in appended.into_iter().chain(replaced) {
        let error = load_text(directory.path(), &text).expect_err(&text);
        assert!(error.contains(expected) && error.contains("node.toml"), "{text}\n{error}");
    }
}

#[test]
fn error_does_not_quote_a_file_that_is_no_config() {
    let error = load_text(tempdir().unwrap().path(), "my secret password\n").unwrap_err();
    assert!(error.contains("line 1") && !error.contains("secret"), "{error}");
}
