//! Runs the `sh` blocks of the guides, as written and in one shell.

use std::{fs, path::Path, process::Command};

use pawl_testnet::ports::reserve_ports;

use crate::{PAWL, REPOSITORY};

/// Precedes the start of the network. Every signer approves a longer delay, and account 1 keeps paying.
const CHANGE_AND_TRAFFIC: &str = r#"
hash=$(pawl change new delay.json --genesis-file net/genesis.json --committee net/committee.json \
  --set confirmation_delay=2100ms | grep -o '0x[0-9a-f]*$' | tail -1)
for config in $(jq -r '.nodes[].config_path' net/manifest.json); do
  printf '\n[[signer.approved_changes]]\nfile = "%s"\nhash = "%s"\n' "$PWD/delay.json" "$hash" >> "net/$config"
done
(
  set +x
  while sleep 0.1; do
    pawl wallet send --rpc-url "$(jq -r '.nodes[2].rpc_url' net/manifest.json)" --test-account 1 \
      --to "$(pawl wallet address --test-account 2)" --amount 1 --wait=accepted --timeout 2s || true
  done
) &> /dev/null &
"#;
const CHANGE_CHECK: &str =
    r#"pawl status --rpc-url "$RPC_URL" --json | jq -e '.confirmation_delay_ms == 2100'"#;

/// `name` is a file of `docs`, or `FILE#HEADING` for one of its second-level sections.
fn read_blocks(name: &str) -> Vec<String> {
    let (file_name, heading) = name.split_once('#').unzip();
    let path = Path::new(REPOSITORY).join("docs").join(file_name.unwrap_or(name));
    let guide = fs::read_to_string(path).unwrap();
    let text = heading.map_or(guide.as_str(), |heading| {
        let section = guide.split("\n## ").find(|it| it.lines().next() == Some(heading));
        section.unwrap_or_else(|| panic!("the section {name} is missing"))
    });
    let blocks =
        text.split("```sh\n").skip(1).map(|block| block.split_once("```").unwrap().0.to_owned());
    let blocks = Vec::from_iter(blocks);
    assert!(!blocks.is_empty(), "{name} has no commands");
    blocks
}

fn run_script(commands: &str) {
    let script =
        format!("set -euxo pipefail\ntrap 'kill $(jobs -p) || true; wait' EXIT\n{commands}");
    let (directory, ports) = (tempfile::tempdir().unwrap(), reserve_ports(30).unwrap());
    let binary_directory = Path::new(PAWL).parent().unwrap().display();
    let output = Command::new("timeout")
        .args(["180", "bash", "-c", &script])
        .env("PATH", format!("{binary_directory}:{}", std::env::var("PATH").unwrap()))
        .env("BASE_PORT", ports.base_port.to_string())
        .env("GUIDE_DIRECTORY", Path::new(REPOSITORY).join("docs"))
        .env("PAWL_SOURCE", REPOSITORY)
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

/// Runs `script` with the next block of the guides `names` at each line `# BLOCK`.
fn run_guides_within(script: &str, names: &[&str]) {
    let parts = Vec::from_iter(script.split("\n# BLOCK"));
    let blocks = Vec::from_iter(names.iter().copied().flat_map(read_blocks));
    assert_eq!(parts.len(), blocks.len() + 1);
    let commands = blocks.iter().zip(&parts[1..]).map(|(block, part)| format!("\n{block}{part}"));
    run_script(&(parts[0].to_owned() + &String::from_iter(commands)));
}

#[test]
#[ignore = "needs curl, jq and sqlite3"]
fn the_commands_of_the_guides_succeed_under_traffic_and_a_change_of_parameters() {
    let names = ["exchange.md#On the built-in chain", "rpc.md", "verify.md", "wallet.md"];
    let commands = names.map(read_blocks).concat().concat();
    let (before, after) = commands.split_once("pawl testnet up").unwrap();
    run_script(&format!("{before}{CHANGE_AND_TRAFFIC}pawl testnet up{after}{CHANGE_CHECK}"));
}

#[test]
#[ignore = "needs curl, jq and sqlite3"]
fn the_recovery_guide_pays_and_credits_once_after_a_change_of_parameters() {
    run_guides_within(include_str!("recovery_guide.sh"), &["recovery.md#On the built-in chain"]);
}

#[test]
#[ignore = "needs curl, jq and sqlite3"]
fn the_operations_guide_credits_each_deposit_once() {
    run_guides_within(include_str!("operations_guide.sh"), &["operations.md", "configuration.md"]);
}

#[test]
#[ignore = "needs litecoind, python3-bitcoinlib, curl, jq and sqlite3"]
fn the_bitcoin_guide_credits_no_own_payment_and_recovers_from_a_conflict() {
    let names = ["bitcoin.md", "recovery.md#Beside Litecoin or Bitcoin"];
    run_guides_within(include_str!("bitcoin_guide.sh"), &names);
}

/// As [`run_guides_within`], after the functions that start Litecoin nodes.
fn run_litecoin_guide(script: &str, name: &str) {
    run_guides_within(&[include_str!("litecoin_functions.sh"), script].concat(), &[name]);
}

#[test]
#[ignore = "needs litecoind, python3, curl and jq"]
fn the_profile_guide_credits_a_deposit_on_a_fork() {
    run_litecoin_guide(include_str!("profile_guide.sh"), "profiles.md");
}

fn run_integration_guide(prefix: &str) {
    let commands = ["exchange.md#Try it", "integration.md"].map(read_blocks).concat().concat();
    run_script(&format!("{prefix}\n{commands}{}", include_str!("integration_guide.sh")));
}

#[test]
#[ignore = "needs litecoind, curl, jq, openssl and python3"]
fn the_integration_guide_pushes_each_credit_of_a_descriptor_on_sqlite() {
    run_integration_guide("");
}

#[test]
#[ignore = "needs PAWL_TEST_POSTGRES_URL, litecoind, curl, jq, openssl and python3"]
fn the_integration_guide_pushes_each_credit_of_a_descriptor_on_postgres() {
    let database = pawl_fixtures::TestDatabase::create_postgres();
    run_integration_guide(&format!("export PAWL_DATABASE='{}'", database.location));
}

#[test]
#[ignore = "needs litecoind, curl, jq and sqlite3"]
fn the_reconciliation_guide_explains_the_balance_of_real_wallets() {
    run_litecoin_guide(include_str!("reconciliation_guide.sh"), "reconciliation.md");
}

#[test]
#[ignore = "needs litecoind, curl and jq"]
fn the_staking_guide_locks_renews_and_withdraws_by_psbt_and_delegates() {
    run_litecoin_guide(include_str!("staking_guide.sh"), "staking.md");
}

#[test]
#[ignore = "needs litecoind, haproxy, python3, curl and jq"]
fn the_pool_guide_activates_a_network_and_fails_over() {
    run_litecoin_guide(include_str!("pool_guide.sh"), "pools.md");
}

#[test]
fn the_operations_guide_has_a_row_for_each_alert() {
    let read_file = |path| fs::read_to_string(Path::new(REPOSITORY).join(path)).unwrap();
    let (rules, guide) = (read_file("deploy/alerts.yml"), read_file("docs/operations.md"));
    let alerts = rules.lines().filter_map(|line| line.trim().strip_prefix("- alert: Pawl"));
    let rows = guide.lines().filter_map(|line| line.strip_prefix("| `Pawl")?.split('`').next());
    assert_eq!(Vec::from_iter(rows), Vec::from_iter(alerts));
}
