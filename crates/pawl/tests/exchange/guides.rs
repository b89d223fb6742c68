//! Runs the `sh` blocks of the guides, as written and in one shell.

use std::{fs, path::Path, process::Command};

use pawl_testnet::ports::reserve_ports;

use crate::{PAWL, REPOSITORY};

#[test]
#[ignore = "needs curl, jq and sqlite3"]
fn the_commands_of_the_guides_succeed() {
    let mut script = String::from("set -euxo pipefail\ntrap 'kill $(jobs -p); wait' EXIT\n");
    for name in ["exchange.md", "rpc.md", "verify.md"] {
        let guide = fs::read_to_string(Path::new(REPOSITORY).join("docs").join(name)).unwrap();
        let blocks: Vec<_> = guide.split("```sh\n").skip(1).collect();
        assert!(!blocks.is_empty(), "{name} has no commands");
        script.extend(blocks.iter().map(|block| block.split_once("```").unwrap().0));
    }
    let (directory, ports) = (tempfile::tempdir().unwrap(), reserve_ports(8).unwrap());
    let binary_directory = Path::new(PAWL).parent().unwrap().display();
    let output = Command::new("timeout")
        .args(["180", "bash", "-c", &script])
        .env("PATH", format!("{binary_directory}:{}", std::env::var("PATH").unwrap()))
        .env("BASE_PORT", ports.base_port.to_string())
        .env_remove("PAWL_DATABASE")
        .current_dir(&directory)
        .output()
        .unwrap();
    let [stdout, stderr] =
        [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    println!("{stdout}");
    assert!(output.status.success(), "{stderr}");
}
