//! Runs the `sh` blocks of `docs/signer.md` as written, under traffic and after a change of parameters.

use std::{
    env,
    fs::{self, File},
    os::unix::process::CommandExt,
    path::Path,
    process::{Child, Command, Stdio},
};

use pawl_chain::AccountKey;
use pawl_testnet::ports::reserve_ports;
use serde_json::json;

use crate::fixture::{Fixture, Node, OWNER, wait_until};

/// A shell and its background jobs, all killed when dropped.
struct ProcessGroup(Child);

impl Drop for ProcessGroup {
    fn drop(&mut self) {
        let _ = Command::new("bash").args(["-c", &format!("kill -9 -{}", self.0.id())]).status();
        let _ = self.0.wait();
    }
}

/// Returns the founder's node once it has changed the confirmation delay and the block interval.
fn start_changed_network(fixture: &Fixture) -> Node<'_> {
    let node = fixture.start_node();
    let record = node.call_method("pawl_getCommittee", &json!({ "height": 1 })).unwrap();
    drop(node);
    fixture.write_file("committee.json", &record.to_string());
    let hash = fixture.run_pawl(
        "change new delay.json --committee committee.json --set confirmation_delay=210ms --set block_interval=250ms",
    );
    let approval =
        format!("[[signer.approved_changes]]\nfile = 'delay.json'\nhash = '{}'\n", hash.trim());
    fixture.write_file("node.toml", &(fixture.read_file("node.toml") + &approval));
    let node = fixture.start_node();
    wait_until("the new delay", || (node.get_status().confirmation_delay_ms == 210).then_some(()));
    node
}

#[test]
fn block_interval_metric_follows_a_change() {
    let fixture = Fixture::new();
    fixture.edit_file("genesis.json", "\"term_length\":3600", "\"term_length\":8");
    let metrics = start_changed_network(&fixture).get_metrics();
    assert!(metrics.contains("\npawl_block_interval_seconds 0.25\n"), "{metrics}");
}

#[test]
fn signer_guide_leads_to_a_seat_and_moves_the_signer_and_rotates_its_key() {
    let fixture = Fixture::new();
    fixture.edit_file("genesis.json", "\"term_length\":3600", "\"term_length\":8");
    let payer = AccountKey::derive_test_key(1).get_address();
    let founder = start_changed_network(&fixture);
    let send = format!("wallet send --rpc-url {} --test-account", founder.rpc_url);
    fixture.run_pawl(&format!("{send} 0 --to {payer} --amount 100000"));
    let traffic = format!("while sleep 0.2; do \"$0\" {send} 1 --to {OWNER} --amount 1; done");
    let mut command = Command::new("bash");
    command.args(["-c", &traffic, env!("CARGO_BIN_EXE_pawl")]).process_group(0);
    command
        .env("XDG_DATA_HOME", fixture.get_path("home"))
        .stdout(Stdio::null())
        .stderr(Stdio::null());
    let _traffic = ProcessGroup(command.spawn().unwrap());
    let directory = fixture.get_path("newcomer");
    fs::create_dir(&directory).unwrap();
    for name in ["genesis.json", "password.txt"] {
        fs::copy(fixture.get_path(name), directory.join(name)).unwrap();
    }

    let blocks = include_str!("../../../../docs/signer.md").split("```sh\n").skip(1);
    let script = String::from_iter(blocks.map(|block| block.split_once("```").unwrap().0));
    let binary_directory = Path::new(env!("CARGO_BIN_EXE_pawl")).parent().unwrap();
    let ports = reserve_ports(5).unwrap();
    let rpc_address = format!("127.0.0.1:{}", ports.base_port + 1);
    let log = File::create(fixture.get_path("guide.log")).unwrap();
    let mut command = Command::new("bash");
    command
        .args(["-exc", &script])
        .current_dir(&directory)
        .env("PATH", format!("{}:{}", binary_directory.display(), env::var("PATH").unwrap()))
        .env("BOOTSTRAP_ADDRESS", founder.peer_address.to_string())
        .env("PEER_ADDRESS", format!("127.0.0.1:{}", ports.base_port))
        .env("RPC_ADDRESS", format!("127.0.0.1:{}", ports.base_port + 3))
        .env("NEW_PEER_ADDRESS", format!("127.0.0.1:{}", ports.base_port + 4))
        .env("NEW_RPC_ADDRESS", &rpc_address)
        .env("SIGNER_ADDRESS", format!("127.0.0.1:{}", ports.base_port + 2))
        .stdout(log.try_clone().unwrap())
        .stderr(log)
        .process_group(0);
    let mut shell = ProcessGroup(command.spawn().unwrap());
    let mut printed_length = 0;
    let status = wait_until("the guide's commands", || {
        let status = shell.0.try_wait().unwrap();
        let log = fixture.read_file("guide.log");
        print!("{}", &log[printed_length..]);
        printed_length = log.len();
        status
    });
    assert!(status.success());
    let account = founder.call_method("pawl_getAccount", &json!({ "address": payer })).unwrap();
    assert!(account["result"]["nonce"].as_u64() > Some(3), "{account}");

    let height = founder.get_status().checkpoint_height;
    wait_until("a signature of the new key", || {
        let signer = fixture.get_status(&format!("http://{rpc_address}")).signer?;
        (signer.last_signed_height > height).then_some(())
    });
}
