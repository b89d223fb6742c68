//! Starting, signalling, monitoring and stopping a node.

use std::{
    fs::{self, File},
    net::TcpListener,
    process::Command,
};

use crate::fixture::{Fixture, wait_until};

const START_NODE: &str = "node --config node.toml";

#[test]
fn node_resumes_after_each_kind_of_stop() {
    let fixture = Fixture::new();
    let mut height = 0;
    for (signal, expected_code) in [("TERM", Some(0)), ("KILL", None), ("INT", Some(0))] {
        let mut node = fixture.start_node();
        assert!(node.get_status().checkpoint_height >= height);
        height = node.wait_for_checkpoint(height + 2).checkpoint_height;
        node.process.send_signal(signal);
        assert_eq!(node.process.wait_for_exit().code(), expected_code);
        let log = node.process.read_log();
        assert!(!log.contains("block mined") && !log.contains("ERROR"), "{log}");
    }
}

#[test]
fn hangup_reloads_the_hash_rate_and_survives_a_bad_file() {
    let fixture = Fixture::new();
    fixture.edit_file("node.toml", "hash_rate = 20000", "hash_rate = 0");
    let mut node = fixture.start_node();
    fixture.edit_file("node.toml", "hash_rate = 0", "hash_rate = -20000");
    node.process.send_signal("HUP");
    let line = node.process.wait_for_log("config not reloaded");
    assert!(line["error"].as_str().unwrap().contains("miner.hash_rate"));
    assert_eq!(node.get_status().tip_height, 0);

    fixture.edit_file("node.toml", "-20000", "20000");
    node.process.send_signal("HUP");
    node.wait_for_checkpoint(1);
}

#[test]
fn second_process_on_one_guard_or_data_directory_is_refused() {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    let config = fixture.read_file("node.toml");
    fixture.write_file("twin.toml", &config.replace("'data'", "'twin'"));
    fixture.expect_failure("node --config twin.toml", "guard: locked by another process");
    fixture.expect_failure("key export-guard export.json", "locked by another process");
    fixture.write_file("twin.toml", config.split_once("[signer]").unwrap().0);
    fixture.expect_failure("node --config twin.toml", "data: locked by another process");
    node.wait_for_checkpoint(node.get_status().checkpoint_height + 1);
}

#[test]
fn bad_file_stops_the_node_with_its_name() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let used_address = format!("rpc.listen_address = '{}'", listener.local_addr().unwrap());
    for (file, old, new, expected_error) in [
        ("node.toml", "hash_rate", "hashrate", "miner.hashrate"),
        ("node.toml", "genesis.json", "absent.json", "genesis_file"),
        ("node.toml", "password.txt", "absent.txt", "password_file"),
        ("node.toml", "rpc.listen_address = '127.0.0.1:0'", &used_address, "rpc.listen_address"),
        ("genesis.json", ":1024", ":\"high\"", "parameters.difficulty"),
        ("node.toml", "genesis.json", "/dev/zero", "expected value"),
        ("node.toml", "keystore.json", "/dev/zero", "exceeds 1048576 bytes"),
        ("node.toml", "password.txt", "/dev/zero", "exceeds 1048576 bytes"),
        ("genesis.json", ":1024", ":0", "difficulty"),
        ("password.txt", "password", "Password", "wrong password"),
        ("keystore.json", "aes-128-ctr", "aes-256-gcm", "crypto.cipher.function"),
    ] {
        let fixture = Fixture::new();
        fixture.edit_file(file, old, new);
        fixture.expect_failure(START_NODE, expected_error);
    }
}

#[test]
fn failed_write_stops_the_node_and_a_restart_resumes() {
    let fixture = Fixture::new();
    // Without a signer, only data_directory can reach the limit on file size.
    let config = fixture.read_file("node.toml");
    let miner_config = config.split_once("[signer]").unwrap().0;
    fixture.write_file("miner.toml", &miner_config.replace("20000", "1000000"));
    let script = "trap '' XFSZ; ulimit -f 600; exec timeout 60 \"$0\" node --config miner.toml";
    let mut command = Command::new("bash");
    command.args(["-c", script, env!("CARGO_BIN_EXE_pawl")]).current_dir(fixture.get_path(""));
    let output = command.output().unwrap();
    let log = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(1) && log.contains("stopping after an error"), "{log}");
    assert!(log.contains("data_directory"), "{log}");

    fixture.start_node().wait_for_checkpoint(1);
}

#[test]
fn corrupt_guard_stops_the_node() {
    let fixture = Fixture::new();
    fixture.write_file("guard/guard.sqlite", "");
    fixture.expect_failure(START_NODE, "guard.sqlite is corrupt");
}

#[test]
fn full_disk_is_not_reported_as_a_corrupt_guard() {
    let fixture = Fixture::new();
    let height = fixture.start_node().wait_for_checkpoint(1).checkpoint_height;
    // An existing store would fail first.
    std::fs::rename(fixture.get_path("data"), fixture.get_path("saved-data")).unwrap();
    for arguments in [START_NODE, "key export-guard export.json"] {
        let script = format!("trap '' XFSZ; ulimit -f 0; exec timeout 60 \"$0\" {arguments}");
        let mut command = Command::new("bash");
        command.args(["-c", &script, env!("CARGO_BIN_EXE_pawl")]).current_dir(fixture.get_path(""));
        let output = command.output().unwrap();
        let log = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(1), "{log}");
        assert!(log.contains("Keep its files") && !log.contains("corrupt"), "{log}");
    }
    std::fs::rename(fixture.get_path("saved-data"), fixture.get_path("data")).unwrap();
    fixture.start_node().wait_for_checkpoint(height + 1);
}

#[test]
fn data_and_guard_of_another_chain_are_refused() {
    let fixture = Fixture::new();
    fixture.start_node().wait_for_checkpoint(1);
    fixture.edit_file("genesis.json", "\"test\"", "\"other\"");
    fixture.expect_failure(START_NODE, "the guard record is for chain");
    fs::remove_dir_all(fixture.get_path("guard")).unwrap();
    fixture.expect_failure(START_NODE, "incompatible");
}

#[test]
fn status_describes_a_signer_and_an_unreachable_node() {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    let chain_id = node.wait_for_checkpoint(1).chain_id.to_string();
    let command = format!("status --rpc-url {}", node.rpc_url);
    let text = fixture.run_pawl(&command);
    assert!(text.contains(&chain_id) && text.contains("300 held"), "{text}");
    let rpc_url = node.rpc_url.clone();
    drop(node);
    fixture.expect_failure(&command, &rpc_url);
}

const ALERT_RULES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/alerts.yml");

#[test]
fn alert_rules_and_guide_name_only_metrics_that_exist() {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    // `pawl_signer_tolerated_failures` is absent until the ready members are a quorum.
    wait_until("signer.is_ready", || node.get_status().signer?.is_ready.then_some(()));
    let metrics = node.get_metrics();
    let text =
        fs::read_to_string(ALERT_RULES).unwrap() + include_str!("../../../../docs/signer.md");
    let words =
        text.split(|character: char| !character.is_ascii_alphanumeric() && character != '_');
    // The crediting service's metrics and views, and RPC methods.
    let other_prefixes =
        ["pawl_deposits_", "pawl_held_transfers", "pawl_invalid_credits", "pawl_get"];
    let is_other = |word: &str| other_prefixes.iter().any(|prefix| word.starts_with(prefix));
    let names = Vec::from_iter(words.filter(|word| word.starts_with("pawl_") && !is_other(word)));
    assert!(!names.is_empty());
    // A test beside litecoind checks the metrics of this guide.
    let work_chain_guide = include_str!("../../../../docs/bitcoin.md");
    for name in names.into_iter().filter(|it| !work_chain_guide.contains(&format!("| `{it}`"))) {
        assert!(metrics.lines().any(|line| line.split([' ', '{']).next() == Some(name)), "{name}");
    }
}

#[test]
#[ignore = "needs promtool, from the Debian package prometheus"]
fn promtool_accepts_the_metrics_and_alert_rules() {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    node.wait_for_checkpoint(1);
    fixture.write_file("metrics.txt", &node.get_metrics());
    for arguments in [&["check", "metrics"][..], &["check", "rules", ALERT_RULES]] {
        let metrics = File::open(fixture.get_path("metrics.txt")).unwrap();
        let output = Command::new("promtool").args(arguments).stdin(metrics).output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }
}
