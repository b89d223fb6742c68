//! Runs the `sh` blocks of the guides, as written and in one shell.

use std::{fs, path::Path, process::Command};

use pawl_testnet::ports::reserve_ports;

use crate::{PAWL, REPOSITORY};

fn read_blocks(name: &str) -> Vec<String> {
    let guide = fs::read_to_string(Path::new(REPOSITORY).join("docs").join(name)).unwrap();
    let blocks =
        guide.split("```sh\n").skip(1).map(|block| block.split_once("```").unwrap().0.to_owned());
    let blocks = Vec::from_iter(blocks);
    assert!(!blocks.is_empty(), "{name} has no commands");
    blocks
}

fn run_script(commands: &str) {
    let script =
        format!("set -euxo pipefail\ntrap 'kill $(jobs -p) || true; wait' EXIT\n{commands}");
    let (directory, ports) = (tempfile::tempdir().unwrap(), reserve_ports(10).unwrap());
    let binary_directory = Path::new(PAWL).parent().unwrap().display();
    let output = Command::new("timeout")
        .args(["180", "bash", "-c", &script])
        .env("PATH", format!("{binary_directory}:{}", std::env::var("PATH").unwrap()))
        .env("BASE_PORT", ports.base_port.to_string())
        .env("XDG_DATA_HOME", directory.path())
        .env_remove("PAWL_DATABASE")
        .current_dir(&directory)
        .output()
        .unwrap();
    let [stdout, stderr] =
        [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    println!("{stdout}");
    assert!(output.status.success(), "{stderr}");
}

#[test]
#[ignore = "needs curl, jq and sqlite3"]
fn the_commands_of_the_guides_succeed() {
    run_script(
        &["exchange.md", "rpc.md", "verify.md", "wallet.md"].map(read_blocks).concat().concat(),
    );
}

#[test]
#[ignore = "needs curl, jq and sqlite3"]
fn the_recovery_guide_pays_and_credits_once_after_a_change_of_parameters() {
    let (parts, blocks) = (
        Vec::from_iter(include_str!("recovery_guide.sh").split("\n# BLOCK")),
        read_blocks("recovery.md"),
    );
    assert_eq!(parts.len(), blocks.len() + 1);
    let commands = blocks.iter().zip(&parts[1..]).map(|(block, part)| format!("\n{block}{part}"));
    run_script(&(parts[0].to_owned() + &String::from_iter(commands)));
}
