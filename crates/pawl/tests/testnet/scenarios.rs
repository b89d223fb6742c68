//! The small scenarios and the demo pass, and the checks behind them can fail.

use std::{fs, path::Path};

use pawl_testnet::{
    hosts::Hosts,
    scenario::{Plan, RUN_VERSION, Role, RunSettings, Scenario},
};
use tempfile::TempDir;

use crate::support::*;

/// Runs `NAME-small.toml` into `output` in a new directory, and asserts the exit code.
fn run_scenario(name: &str, overrides: &[&str], expected_code: i32) -> (RunDirectory, String) {
    let (_slot, directory) = (acquire_network_slot(), RunDirectory::new());
    let mut command = create_command(directory.path(), "testnet run --output-directory output");
    command.arg(get_scenario_directory().join(format!("{}-small.toml", name.replace('_', "-"))));
    command.args(overrides.iter().flat_map(|assignment| ["--set", assignment]));
    let text = run_command(&mut command, expected_code);
    (directory, text)
}

fn assert_scenario_passes(name: &str) -> RunDirectory {
    let (directory, _) = run_scenario(name, &[], 0);
    let report = read_json(&directory.path().join("output/report.json"));
    assert!(report["deposit_count"].as_u64() > Some(100), "{report}");
    assert_eq!(report["credited_count"], report["deposit_count"]);
    directory
}

macro_rules! define_scenario_tests {
    ($($name:ident),*) => {$(
        #[test]
        fn $name() {
            assert_scenario_passes(stringify!($name));
        }
    )*};
}

define_scenario_tests!(
    split_votes,
    handoff_reorg,
    handoff_reorg_restored,
    deep_fork,
    peak_attack,
    shallow_fork,
    shallow_fork_restored,
    censor,
    outscore,
    signer_faults,
    targeted_attacks,
    restart_then_malice,
    rolling_restart,
    signer_move,
    slow_proposers,
    committee_capture,
    quorum_loss,
    quorum_backlog,
    site_outage,
    ten_thousand,
    thousand_machines
);

/// Asserts that the check fails with `expected` once `edit` has changed the history's lines.
fn assert_rejected(directory: &Path, expected: &str, edit: impl Fn(&mut Vec<String>)) {
    assert_file_rejected(directory, "history.jsonl", expected, edit);
}

fn assert_file_rejected(
    directory: &Path,
    file_name: &str,
    expected: &str,
    edit: impl Fn(&mut Vec<String>),
) {
    let path = directory.join("output").join(file_name);
    let original = fs::read_to_string(&path).unwrap();
    let mut lines = original.lines().map(String::from).collect();
    edit(&mut lines);
    fs::write(&path, lines.join("\n") + "\n").unwrap();
    let text = run_command(&mut create_command(directory, "testnet check output"), 1);
    assert!(text.contains(expected), "{text}");
    fs::write(&path, original).unwrap();
}

#[test]
fn calm_passes_and_its_edited_history_fails() {
    let (directory, _) = run_scenario("calm", &[], 0);
    let find_event = |lines: &[String], name: &str| {
        lines.iter().position(|line| line.contains(&format!(r#""event":"{name}""#))).unwrap()
    };
    assert_rejected(directory.path(), "credited twice", |lines| {
        let index = find_event(lines, "credited");
        lines.insert(index, lines[index].clone());
    });
    assert_rejected(directory.path(), "never credited", |lines| {
        lines.remove(find_event(lines, "credited"));
    });
    assert_rejected(directory.path(), "are both final at height 1", |lines| {
        let index = find_event(lines, "finalized");
        let mut record: serde_json::Value = serde_json::from_str(&lines[index]).unwrap();
        record["checkpoint"] = "0123456789abcdef".into();
        lines[index] = record.to_string();
    });
}

#[test]
fn mixed_faults_passes_and_its_kills_do_not_excuse_an_edited_history() {
    let directory = assert_scenario_passes("mixed_faults");
    let directory = directory.path();
    for (pattern, expected) in [
        (r#""event":"certificate","height":2,"#, "is final without a certificate"),
        (r#""event":"certificate""#, "the exchange verified no certificate"),
        (r#""event":"committee""#, "names an unknown committee"),
        (r#""event":"submitted""#, "was credited and never submitted"),
        (r#""event":"signed""#, "which did not sign it"),
        (r#""event":"block_mined""#, "no miner produced pivot"),
    ] {
        assert_rejected(directory, expected, |lines| lines.retain(|line| !line.contains(pattern)));
    }
    assert_rejected(directory, "an outsider cannot verify", |lines| {
        let line = lines.iter_mut().find(|line| line.contains("is_signature_valid")).unwrap();
        *line = line.replace("true", "false");
    });
    assert_file_rejected(directory, "measurements.jsonl", "node 1 recorded no sample", |lines| {
        lines.retain(|line| !line.contains(r#""kind":"sample","node":1,"#));
    });
    assert_file_rejected(directory, "run.json", "no proof was verified", |lines| {
        lines[0] = lines[0].replace(r#""samples_proofs":false"#, r#""samples_proofs":true"#);
    });
}

#[test]
fn fault_without_effect_and_missed_expectation_fail_the_run() {
    // The exchange's nodes have no hash rate, so as a pool they release nothing.
    let fault = r#"faults.idle = { start = "1s", duration = "1s", target = { groups = ["exchange"] }, action = { kind = "mine", strategy = { kind = "censor" } } }"#;
    let paths = ["excess_wait_s.p99", "max_checkpoint_gap_s", "pivot_wait_s.max"];
    let bounds = paths.map(|path| format!("expectations.'windows.empty.{path}'.max = 1000"));
    let window = "windows.empty = { start = '500us', end = '501us' }";
    let mut assignments = vec![fault, window, "expectations.handoff_count.min = 1000"];
    assignments.extend(bounds.iter().map(String::as_str));
    let (_, text) = run_scenario("calm", &assignments, 1);
    for path in paths {
        assert!(text.contains(&format!("expectation: windows.empty.{path} is")), "{text}");
    }
    assert!(text.contains("fault idle at 1s was not injected"), "{text}");
    assert!(text.contains("expectation: handoff_count is"), "{text}");
}

#[test]
fn trace_replaces_the_traffic_and_funds_its_senders() {
    let directory = TempDir::new().unwrap();
    let create_line = |index: u64| {
        let transfer = serde_json::json!({
            "at_ms": 100 * index, "sender_index": 9000 + index % 3, "recipient_index": 1,
            "amount": 5, "is_deposit": index.is_multiple_of(2), "entry_node_index": index,
        });
        format!("{transfer}\n")
    };
    let path = directory.path().join("trace.jsonl");
    fs::write(&path, (0..20).map(create_line).collect::<String>()).unwrap();
    let (directory, _) = run_scenario("calm", &[&format!("traffic.trace = {path:?}")], 0);
    let report = read_json(&directory.path().join("output/report.json"));
    assert_eq!((&report["deposit_count"], &report["credited_count"]), (&10.into(), &10.into()));
}

#[test]
fn transfers_that_no_node_answers_fail_the_run() {
    let assignments = [
        "duration = '16s'",
        "traffic.entry_groups = ['relays']",
        "faults.a = { start = '2s', target = { groups = ['relays'] }, action = { kind = 'kill' } }",
    ];
    let (_, text) = run_scenario("calm", &assignments, 1);
    assert!(text.contains("transfers when the run ended"), "{text}");
}

#[test]
fn flood_that_gives_up_fails_no_run_and_the_report_has_its_figures() {
    let flood = "traffic.background = { transfers_per_s = 300, sender_count = 2, has_own_senders = true, \
        ignores_refusals = true, retry_until = '2s' }";
    let window = "windows.flood = { start = '1s', end = '6s', capacity_per_s = 100 }";
    let pause = "faults.pause = { start = '4s', duration = '1s', action = { kind = 'pause' }, \
        target = { groups = ['relays'], node_count = 1 } }";
    let (directory, _) = run_scenario("calm", &[flood, window, pause], 0);
    let report = read_json(&directory.path().join("output/report.json"));
    let (window, deposit_count) =
        (&report["windows"]["flood"], report["deposit_count"].as_u64().unwrap());
    assert!(report["transfer_count"].as_u64().unwrap() - deposit_count < 2000, "{report}");
    assert!(window["overload"]["offered_load_factor"].as_f64() > Some(3.0), "{window}");
    assert!(window["signers"]["disk_growth_mib"]["max"].is_number(), "{window}");
    assert!(report["faults"]["pause"]["current_after_s"].is_number(), "{report}");
}

#[test]
fn node_with_a_short_retention_runs_on_a_chain_with_valid_parameters() {
    let overrides = [
        "groups.relays.retention = '10m'",
        "chain.term_length = 20",
        "chain.confirmation_delay = '8s'",
        "expectations.handoff_count.min = 0",
    ];
    let (directory, _) = run_scenario("calm", &overrides, 0);
    let genesis = read_json(&directory.path().join("output/network/genesis.json"));
    assert_eq!(genesis["parameters"]["is_test_network"], true);
}

#[test]
fn invalid_scenario_is_refused_with_its_field() {
    for (assignment, expected) in [
        ("groups.relays.hash_share = 0.6", "hash_share sums to 1.1"),
        ("groups.relays.cuont = 1", "unknown field `cuont`"),
        ("consumer.group = 'bank'", "consumer.group: there is no group \"bank\""),
        ("expectations.block_count.max = inf", "the bound inf is not finite"),
        ("traffic.duration = '44s'", "cannot be final within the duration"),
        ("chain.max_block_transaction_bytes = 1", "limits.max_block_transaction_bytes"),
        ("chain.account_count = 1_000_000_000_000", "10 nodes need about"),
        (
            "faults.a = { start = '1s', target = { seats = 50 }, action = { kind = 'misbehave', behaviors = ['silent'], toward = { groups = ['relays'] } } }",
            "toward must be groups of signers",
        ),
        (
            "faults.a = { start = '1s', target = { seats = 7 }, action = { kind = 'kill' } }",
            "faults.a: target: found no nodes with exactly 7 seats",
        ),
    ] {
        let directory = TempDir::new().unwrap();
        let mut command = create_command(directory.path(), "testnet run --output-directory output");
        command.arg(get_scenario_directory().join("calm-small.toml")).args(["--set", assignment]);
        let text = run_command(&mut command, 1);
        assert!(text.contains(expected), "{text}");
    }
}

#[test]
fn full_scenarios_resolve_at_full_size() {
    let paths = fs::read_dir(get_scenario_directory()).unwrap().map(|entry| entry.unwrap().path());
    let paths: Vec<_> =
        paths.filter(|path| !path.to_string_lossy().ends_with("-small.toml")).collect();
    assert!(paths.len() >= 10);
    for path in paths {
        let (scenario, hosts) = (Scenario::load(&path, &[]).unwrap(), Hosts::load(None).unwrap());
        let settings = RunSettings {
            version: RUN_VERSION,
            scenario,
            seed: 1,
            hosts,
            base_port: 7400,
            start_unix_ms: 0,
            history: None,
        };
        let (plan, _) = Plan::derive(settings).unwrap();
        let signers =
            (0..plan.nodes.len()).filter(|&index| plan.get_group(index).role == Role::Signer);
        let (node_count, signer_count) = match path.file_stem().unwrap().to_str().unwrap() {
            "baseline" | "slow-proposers" => (400, 300),
            "committee-capture" => (43, 40),
            "rolling-restart" | "signer-move" => (40, 5),
            "standard" | "hour" | "machines" | "site-outage" => (2000, 300),
            "ten-thousand" | "thousand-machines" => (10_000, 300),
            "outscore" => (100, 30),
            name if name.starts_with("capacity-") => (5, 4),
            "throughput" => (16, 10),
            "overload-rate" | "overload-recovery" => (12, 4),
            "transfer-cost" | "engine-cost" => (3, 1),
            name if name.starts_with("litecoin-") => (320, 300),
            _ => (1000, 300),
        };
        assert!(plan.nodes.len() >= node_count && signers.count() >= signer_count, "{path:?}");
    }
}

#[test]
fn demo_refuses_the_fork_and_its_proof_verifies() {
    let (_slot, directory) = (acquire_network_slot(), TempDir::new().unwrap());
    let text =
        run_command(&mut create_command(directory.path(), "demo --output-directory demo"), 0);
    assert!(text.contains("Nothing credited was reverted."), "{text}");
    let printed_command = text.lines().find(|line| line.contains(" verify --committee ")).unwrap();
    run_command(std::process::Command::new("sh").args(["-c", printed_command]), 0);
}
