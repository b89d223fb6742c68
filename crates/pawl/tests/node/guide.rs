//! Runs the `sh` blocks of `docs/signer.md` as written.

use std::{
    env,
    fs::{self, File},
    os::unix::process::CommandExt,
    path::Path,
    process::{Child, Command},
};

use pawl_testnet::ports::reserve_ports;

use crate::fixture::{Fixture, wait_until};

/// A shell and its background jobs, all killed when dropped.
struct ProcessGroup(Child);

impl Drop for ProcessGroup {
    fn drop(&mut self) {
        let _ = Command::new("bash").args(["-c", &format!("kill -9 -{}", self.0.id())]).status();
        let _ = self.0.wait();
    }
}

#[test]
fn signer_guide_leads_to_a_seat_and_moves_the_signer_and_rotates_its_key() {
    let fixture = Fixture::new();
    fixture.edit_file("genesis.json", "\"term_length\":3600", "\"term_length\":8");
    let founder = fixture.start_node();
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

    let height = founder.get_status().checkpoint_height;
    wait_until("a signature of the new key", || {
        let signer = fixture.get_status(&format!("http://{rpc_address}")).signer?;
        (signer.last_signed_height > height).then_some(())
    });
}
