//! `pawl simulate`.

use std::process::{Command, Output};

fn run_simulate(arguments: &[&str]) -> Output {
    Command::new(env!("CARGO_BIN_EXE_pawl")).arg("simulate").args(arguments).output().unwrap()
}

#[test]
fn json_totals_count_the_seeds() {
    let output = run_simulate(&["--first-seed", "1", "--seed-count", "2", "--json"]);
    assert!(output.status.success(), "{output:?}");
    let totals: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(totals["seed_count"], 2);
    assert_eq!(totals["failed_seeds"], serde_json::json!([]));
    assert!(totals["coverage"]["checkpoints"].as_u64() > Some(0));
}

#[test]
fn a_replay_writes_the_same_history_each_time() {
    let directory = tempfile::tempdir().unwrap();
    let [first, second] = ["first.jsonl", "second.jsonl"].map(|name| {
        let path = directory.path().join(name);
        let output = run_simulate(&["--seed-count", "1", "--history", path.to_str().unwrap()]);
        assert!(output.status.success(), "{output:?}");
        std::fs::read_to_string(path).unwrap()
    });
    assert!(first.contains(r#""event":"credited""#));
    assert!(first == second, "the histories differ");
}

#[test]
fn invalid_arguments_are_named() {
    for (arguments, expected) in [
        (&["--seed-count", "0"][..], "--seed-count"),
        (&["--trace"], "--seed-count 1"),
        (&["--first-seed", "18446744073709551615"], "the last seed exceeds"),
    ] {
        let output = run_simulate(arguments);
        assert!(!output.status.success());
        assert!(String::from_utf8_lossy(&output.stderr).contains(expected), "{output:?}");
    }
}
