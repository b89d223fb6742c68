//! A node on a machine with few descriptors, no DNS, an earlier suspension, or files from Windows.

use std::{
    fs,
    io::{BufRead, BufReader, Write},
    net::TcpStream,
    process::Stdio,
};

use crate::fixture::Fixture;

const UPGRADE_REQUEST: &[u8] = b"GET / HTTP/1.1\r\nhost: localhost\r\nconnection: upgrade\r\n\
    upgrade: websocket\r\nsec-websocket-version: 13\r\n\
    sec-websocket-key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n";

#[test]
fn connections_leave_descriptors_for_the_store() {
    const OPEN_FILE_LIMIT: usize = 256;
    let fixture = Fixture::new();
    let node = fixture.start_wrapped_node(&format!("ulimit -n {OPEN_FILE_LIMIT} && exec"));
    let rpc_address = node.rpc_url.trim_start_matches("http://").parse().unwrap();
    let mut sockets = Vec::new();
    for (address, request) in
        [(rpc_address, UPGRADE_REQUEST), (rpc_address, b""), (node.peer_address, b"")]
    {
        for _ in 0..OPEN_FILE_LIMIT {
            let mut socket = TcpStream::connect(address).unwrap();
            // The node may already have closed the connection.
            drop(socket.write_all(request));
            sockets.push(socket);
        }
    }
    node.wait_for_checkpoint(node.get_status().checkpoint_height + 2);
    let log = node.process.read_log();
    assert!(!log.contains("Too many open files"), "{log}");
}

/// The resolver refuses an empty label without sending a query.
#[test]
fn node_starts_although_no_bootstrap_name_resolves() {
    let fixture = Fixture::new();
    let setting = "network.bootstrap_addresses = ['a..invalid:7400']\nlog.format";
    fixture.edit_file("node.toml", "log.format", setting);
    let node = fixture.start_node();
    node.wait_for_checkpoint(1);
    assert!(node.process.read_log().contains("cannot resolve a bootstrap address"));
}

#[test]
#[ignore = "needs unshare, with user and time namespaces"]
fn suspension_before_the_start_does_not_expire_trust() {
    let (fixture, year_s) = (Fixture::new(), 365 * 24 * 3600);
    let height = fixture.start_node().wait_for_checkpoint(2).checkpoint_height;
    let prefix = format!("exec unshare --map-root-user --time --boottime {year_s} --kill-child");
    fixture.start_wrapped_node(&prefix).wait_for_checkpoint(height + 10);
}

#[test]
fn status_and_log_name_a_bootstrap_address_that_is_no_peer_port() {
    let (other_fixture, fixture) = (Fixture::new(), Fixture::new());
    let other_node = other_fixture.start_node();
    let address = other_node.rpc_url.trim_start_matches("http://");
    let setting = format!("network.bootstrap_addresses = ['{address}']\nlog.format");
    fixture.edit_file("node.toml", "log.format", &setting);
    let mut node = fixture.start_node();
    let line = node.process.wait_for_log("peer refused");
    let refusal = node.get_status().refused_peers.remove(0);
    assert_eq!(refusal.address.to_string(), address);
    assert!(refusal.reason.contains("no node accepts peers"), "{line}");
}

#[test]
fn files_in_utf_16_give_the_same_chain() {
    let fixture = Fixture::new();
    let expected = fixture.run_pawl("genesis check genesis.json");
    for name in ["node.toml", "genesis.json", "keystore.json", "password.txt"] {
        let text = format!("\u{feff}{}", fixture.read_file(name).replace('\n', "\r\n"));
        let bytes = Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
        fs::write(fixture.get_path(name), bytes).unwrap();
    }
    assert_eq!(fixture.run_pawl("genesis check genesis.json"), expected);
    assert_eq!(fixture.start_node().wait_for_checkpoint(1).chain_id.to_string(), expected.trim());
}

#[test]
fn genesis_and_config_may_come_from_a_pipe() {
    let fixture = Fixture::new();
    let run_piped = |name, arguments| {
        let (reader, mut writer) = std::io::pipe().unwrap();
        writer.write_all(fixture.read_file(name).as_bytes()).unwrap();
        drop(writer);
        let mut command = fixture.create_command(arguments);
        command.stdin(reader).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
    };
    let expected = fixture.run_pawl("genesis check genesis.json");
    for arguments in ["genesis check -", "genesis check /dev/stdin"] {
        let output = run_piped("genesis.json", arguments).wait_with_output().unwrap();
        assert_eq!(String::from_utf8(output.stdout).unwrap(), expected, "{arguments}");
    }
    let mut node = run_piped("node.toml", "node --config -");
    let first_line = BufReader::new(node.stderr.take().unwrap()).lines().next();
    node.kill().and_then(|()| node.wait()).unwrap();
    let first_line = first_line.unwrap().unwrap();
    assert!(first_line.contains("node started"), "{first_line}");
    assert!(fixture.get_path("data/chain.manifest").exists());
}

#[test]
fn path_with_a_tilde_is_below_the_home_directory() {
    let fixture = Fixture::new();
    fixture.edit_file("node.toml", "'data'", "'~/data'");
    fixture.start_wrapped_node("HOME=\"$PWD/home\" exec");
    assert!(fixture.get_path("home/data/chain.manifest").exists());
}
