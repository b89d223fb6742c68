//! Evaluates `deploy/alerts.yml` on the series of a service.

use std::{fs, process::Command};

use serde_json::json;

/// Asserts whether `PawlDepositsStalled` fires after 150 s, with a sample every 30 s and a constant height.
fn assert_stall_alert(ages: &str, is_firing: bool) {
    let series = [
        ("up", "1+0x5"),
        ("pawl_deposits_checkpoint_height", "7+0x5"),
        ("pawl_deposits_checkpoint_age_seconds", ages),
    ]
    .map(|(name, values)| json!({"series": format!("{name}{{job=\"pawl-deposits\"}}"), "values": values}));
    let query = json!({
        "expr": "count(ALERTS{alertname=\"PawlDepositsStalled\", alertstate=\"firing\"}) or vector(0)",
        "eval_time": "150s",
        "exp_samples": [{"labels": "{}", "value": u8::from(is_firing)}],
    });
    let test = json!({
        "rule_files": [concat!(env!("CARGO_MANIFEST_DIR"), "/../../../deploy/alerts.yml")],
        "evaluation_interval": "30s",
        "tests": [{"interval": "30s", "input_series": series, "promql_expr_test": [query]}],
    });
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, test.to_string()).unwrap();
    let output =
        Command::new("promtool").args(["test", "rules"]).arg(file.path()).output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[test]
#[ignore = "needs promtool, from the Debian package prometheus"]
fn a_stall_fires_its_alert_although_restarts_reset_the_age() {
    assert_stall_alert("0 30 60 28 58 26", true);
}

#[test]
#[ignore = "the rule and /ready assume a checkpoint every few seconds"]
fn open_defect_a_block_interval_of_150_s_is_no_stall() {
    assert_stall_alert("0+30x5", false);
}
