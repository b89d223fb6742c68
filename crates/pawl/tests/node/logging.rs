//! What services log, also if their standard output and standard error are blocked, closed or on a full device.

use std::{
    fs::File,
    io::Write,
    os::{fd::OwnedFd, unix::net::UnixStream},
};

use pawl_testnet::ports::reserve_ports;

use crate::fixture::{Fixture, OWNER, wait_until};

/// Returns a blocking socket whose buffer is full, and its peer.
fn create_blocked_socket() -> (OwnedFd, UnixStream) {
    let (mut socket, peer) = UnixStream::pair().unwrap();
    socket.set_nonblocking(true).unwrap();
    while socket.write(b"\n").is_ok() {}
    socket.set_nonblocking(false).unwrap();
    (socket.into(), peer)
}

fn check_services(output: OwnedFd) {
    let (fixture, ports) = (Fixture::new(), reserve_ports(1).unwrap());
    let rpc_address = format!("127.0.0.1:{}", ports.base_port);
    let settings = format!("log.level = 'debug'\nrpc.listen_address = '{rpc_address}'");
    fixture.edit_file("node.toml", "rpc.listen_address = '127.0.0.1:0'", &settings);
    let spawn_client = |arguments: &str| {
        fixture.spawn_with_output(&format!("{arguments} --rpc-url http://{rpc_address}"), &output)
    };
    let node = fixture.spawn_with_output("node --config node.toml", &output);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let client = pawl_client::Client::new(&format!("http://{rpc_address}")).unwrap();
    wait_until("a certificate", || runtime.block_on(client.get_certificate(2)).ok());
    let committee = runtime.block_on(client.get_committee(1)).unwrap();
    fixture.write_file("committee.json", &serde_json::to_string(&committee).unwrap());

    let deposits = "deposits --committee committee.json --all-addresses";
    let service = spawn_client(&format!("{deposits} --database service.sqlite"));
    let send = format!("wallet send --test-account 0 --to {OWNER} --amount 1 --wait");
    // A payment whose nonce cannot be printed is not sent.
    assert_eq!(spawn_client(&format!("{send} --timeout 2s")).wait_for_exit().code(), Some(3));
    let mut wallet = fixture.create_command(&format!("{send} --rpc-url http://{rpc_address}"));
    // A command waits for the reader of its result, so this standard output is closed, not blocked.
    wallet.stdout(std::io::pipe().unwrap().1);
    assert_eq!(wallet.output().unwrap().status.code(), Some(0));
    let height = runtime.block_on(client.get_status()).unwrap().checkpoint_height + 2;
    let mut batch_job = spawn_client(&format!("{deposits} --until-height {height}"));
    assert_eq!(batch_job.wait_for_exit().code(), Some(0));
    wait_until("the credit", || {
        let flags = rusqlite::OpenFlags::SQLITE_OPEN_READ_ONLY;
        let database =
            rusqlite::Connection::open_with_flags(fixture.get_path("service.sqlite"), flags)
                .ok()?;
        database.query_row("SELECT 1 FROM pawl_credits", [], |_| Ok(())).ok()
    });
    for mut process in [service, node] {
        process.send_signal("TERM");
        assert_eq!(process.wait_for_exit().code(), Some(0));
    }
    let mut failing_node = fixture.spawn_with_output("node --config absent.toml", &output);
    assert_eq!(failing_node.wait_for_exit().code(), Some(1));
}

#[test]
fn services_run_and_exit_with_blocked_output() {
    let (socket, _peer) = create_blocked_socket();
    check_services(socket);
}

#[test]
fn services_run_and_exit_with_closed_output() {
    let (_, pipe) = std::io::pipe().unwrap();
    check_services(pipe.into());
}

#[test]
fn services_run_and_exit_with_output_on_a_full_device() {
    check_services(File::options().write(true).open("/dev/full").unwrap().into());
}

#[test]
fn deposits_reports_a_node_of_another_chain() {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    node.wait_for_checkpoint(1);
    let response = node.call_method("pawl_getCommittee", &serde_json::json!({ "height": 1 }));
    let mut committee = response.unwrap()["result"].take();
    committee["chain_id"] = serde_json::json!(pawl_certificate::Hash([1; 32]));
    fixture.write_file("committee.json", &committee.to_string());
    let arguments = "deposits --committee committee.json --all-addresses --rpc-url";
    let service = fixture.spawn_pawl(&format!("{arguments} {}", node.rpc_url));
    let chain_id = node.get_status().chain_id.to_string();
    let is_report = |line: &str| line.contains("is on another chain") && line.contains(&chain_id);
    wait_until("the warning", || service.read_log().lines().any(is_report).then_some(()));
}
