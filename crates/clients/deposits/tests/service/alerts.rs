//! Evaluates `deploy/alerts.yml` on the series of a node or a service.

use std::{fs, process::Command};

use serde_json::json;

const RULES_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../deploy/alerts.yml");

/// The only alert that fires or "", after this many seconds, with these series. A series has a sample
/// every 30 s, in promtool's notation, and `NAME:VALUE` sets its label `state`.
type Case = (&'static str, u64, &'static [&'static str]);

#[rustfmt::skip]
const NODE_CASES: &[Case] = &[
    ("PawlConflict", 0, &["pawl_finality_state:conflict 1"]),
    ("PawlNodeDown", 60, &["up 0x2"]),
    ("PawlFinalityPaused", 60, &["pawl_finality_state:paused 1x2"]),
    ("", 30, &["up 0x2", "pawl_finality_state:paused 1x2", "pawl_signer_state:standby 1x2"]),
    ("PawlFinalityLagging", 120, &["pawl_finality_lag_seconds 31x4", "pawl_finality_state:paused 0x4"]),
    ("PawlFinalityPaused", 120, &["pawl_finality_lag_seconds 31+30x4", "pawl_finality_state:paused 1x4"]),
    ("", 150, &["pawl_finality_lag_seconds 60x2 2 60x1"]),
    ("PawlNoCheckpoint", 330, &["pawl_checkpoint_age_seconds 0+30x11", "pawl_confirmation_delay_seconds 180x11", "pawl_block_interval_seconds 0.5x11", "pawl_checkpoint_height 7x11"]),
    ("", 2970, &["pawl_checkpoint_age_seconds 0+30x101", "pawl_confirmation_delay_seconds 600x101", "pawl_block_interval_seconds 150x101"]),
    ("PawlNoCheckpoint", 3030, &["pawl_checkpoint_age_seconds 0+30x101", "pawl_confirmation_delay_seconds 600x101", "pawl_block_interval_seconds 150x101"]),
    ("", 3030, &["pawl_checkpoint_age_seconds 0+30x101", "pawl_confirmation_delay_seconds 600x101", "pawl_block_interval_seconds 150x101", "pawl_activated 0x101"]),
    // The clock is 6 minutes ahead.
    ("", 330, &["pawl_checkpoint_age_seconds 360x11", "pawl_confirmation_delay_seconds 180x11", "pawl_checkpoint_height 7+30x11"]),
    ("PawlNodeSyncing", 600, &["pawl_finality_state:syncing 1x20"]),
    ("PawlNodeNotCurrent", 600, &["pawl_current 0x10 1x10"]),
    ("PawlSignerFailed", 0, &["pawl_signer_state:failed 1"]),
    ("PawlSignerUnused", 60, &["pawl_signer_state:standby 1x2"]),
    ("PawlNoSpareSigner", 300, &["pawl_signer_tolerated_failures 0x10"]),
    ("PawlOutboxFilling", 300, &["pawl_outbox_used_ratio 0.9x10"]),
    ("PawlStakeEnding", 0, &["pawl_signer_stake_end_time_seconds 86400"]),
    ("", 0, &["pawl_signer_stake_end_time_seconds 0"]),
    ("PawlSignerNotSigning", 300, &["pawl_signer_seats 75x10", "pawl_checkpoint_height 100+30x10", "pawl_signer_last_signed_height 0x10", "pawl_signer_state:standby 0x10"]),
    ("PawlSignerUnused", 300, &["pawl_signer_seats 75x10", "pawl_checkpoint_height 100+30x10", "pawl_signer_last_signed_height 0x10", "pawl_signer_state:standby 1x10"]),
    // With slow blocks, a term has fewer than 60 checkpoints.
    ("PawlSignerNotSigning", 300, &["pawl_signer_seats 75x10", "pawl_checkpoint_height 105x10", "pawl_signer_last_signed_height 100x10", "pawl_block_interval_seconds 150x10"]),
    ("", 300, &["pawl_signer_seats 75x10", "pawl_checkpoint_height 102x10", "pawl_signer_last_signed_height 100x10", "pawl_block_interval_seconds 600x10"]),
    // A new member waits for the first block of its term, and then misses three checkpoints.
    ("", 600, &["pawl_signer_seats 75x20", "pawl_checkpoint_height 96x20", "pawl_term_checkpoints 0x20", "pawl_signer_last_signed_height 0x20", "pawl_block_interval_seconds 150x20"]),
    ("PawlSignerNotSigning", 390, &["pawl_signer_seats 75x13", "pawl_checkpoint_height 96 97 98 99x10", "pawl_term_checkpoints 0 1 2 3x10", "pawl_signer_last_signed_height 0x13", "pawl_block_interval_seconds 150x13"]),
    // A handoff does not end the alert.
    ("PawlSignerNotSigning", 600, &["pawl_signer_seats 75x20", "pawl_checkpoint_height 119x4 120x15", "pawl_term_checkpoints 23x4 0x15", "pawl_signer_last_signed_height 0x20", "pawl_block_interval_seconds 150x20"]),
    ("PawlPruningBlocked", 900, &["pawl_pruning_blocked 1x30"]),
    ("", 900, &["pawl_pruning_blocked 1x20 0 1x9"]),
    ("PawlForkRefused", 30, &["pawl_forks_refused_total 0 1"]),
    ("PawlWorkNodeUnhealthy", 120, &["pawl_work_node_state:healthy 0x4"]),
    ("PawlWorkNodeUnhealthy", 300, &["pawl_work_node_state:healthy 0 1 0 1 0 1 0 1 0 1 0"]),
    ("", 240, &["pawl_work_node_state:healthy 1x3 0 1x4"]),
    // pawl restarts.
    ("PawlBorderDiverged", 210, &["pawl_border_state:diverged 1x2 stale _x3 1"]),
    ("", 120, &["pawl_border_state:diverged 1x3 0"]),
    ("PawlCertifiedBlockRejected", 600, &["pawl_certified_block_rejected 1 stale"]),
];

#[rustfmt::skip]
const SERVICE_CASES: &[Case] = &[
    ("PawlDepositsDown", 60, &["up 0x2"]),
    ("PawlDepositsStalled", 150, &["pawl_deposits_checkpoint_age_seconds 0+30x5", "pawl_deposits_awaiting_block 1 0x4"]),
    ("", 900, &["pawl_deposits_checkpoint_age_seconds 0+30x30", "pawl_deposits_awaiting_activation 1x30"]),
    ("PawlDepositsStalled", 900, &["pawl_deposits_checkpoint_age_seconds 0+30x30", "pawl_deposits_awaiting_activation 1x27 0x2"]),
    // Restarts reset the age.
    ("PawlDepositsStalled", 150, &["up 1x5", "pawl_deposits_checkpoint_height 7x5", "pawl_deposits_checkpoint_age_seconds 0 30 60 28 58 26"]),
    ("", 900, &["up 1x30", "pawl_deposits_checkpoint_height 7x30", "pawl_deposits_checkpoint_age_seconds 0+30x30", "pawl_deposits_awaiting_block 1x29 0"]),
    ("PawlDepositsStalled", 900, &["pawl_deposits_checkpoint_age_seconds 0+30x30", "pawl_deposits_awaiting_block 1x27 0x2"]),
    ("PawlCreditingHeld", 900, &["pawl_deposits_limit_reached 1x30", "pawl_deposits_stock_node_problem 1x30", "pawl_deposits_checkpoint_age_seconds 0+30x30", "pawl_deposits_lag_checkpoints 31x30"]),
    ("", 900, &["pawl_deposits_limit_reached 1x30", "pawl_deposits_stock_node_problem 0x30", "pawl_deposits_checkpoint_age_seconds 0+30x30"]),
    ("PawlCreditingHeld", 90, &["pawl_deposits_limit_reached 1x3", "pawl_deposits_stock_node_problem 0x3", "pawl_deposits_checkpoint_age_seconds 14400+30x3"]),
    ("PawlDepositsBehind", 600, &["pawl_deposits_lag_checkpoints 31x20"]),
    ("PawlDepositsMissingJournal", 60, &["pawl_deposits_missing_journals 1x2"]),
    ("PawlDepositsMissingRows", 30, &["pawl_deposits_missing_rows 0 1"]),
    ("", 60, &["pawl_deposits_missing_rows 0 1 0"]),
    ("PawlDepositsDisputed", 30, &["pawl_deposits_disputed_credits 0 1"]),
    ("PawlDepositsHeld", 30, &["pawl_deposits_held_transfers 0 1"]),
    ("PawlDepositsUnscanned", 300, &["pawl_deposits_unavailable_checkpoints 5x10"]),
    ("PawlDepositsBackfillStalled", 1800, &["pawl_deposits_rescan_checkpoints 5x60", "pawl_deposits_unavailable_checkpoints 0x60"]),
    ("", 1800, &["pawl_deposits_rescan_checkpoints 900-5x60", "pawl_deposits_unavailable_checkpoints 0x60"]),
    ("PawlDepositsInvalidFile", 60, &["pawl_deposits_invalid_address_files 1x2"]),
    ("PawlWebhookBehind", 360, &["pawl_deposits_webhook_lag_seconds 0+30x12"]),
    ("", 360, &["pawl_deposits_webhook_lag_seconds 0+30x8 0x4"]),
];

fn assert_case(job: &str, case @ (alert, seconds, series): &Case) {
    let series = Vec::from_iter(series.iter().map(|text| {
        let (name, values) = text.split_once(' ').unwrap();
        let series = match name.split_once(':') {
            Some((name, state)) => {
                format!("{name}{{job={job:?},state={state:?},public_key=\"key\"}}")
            }
            None => format!("{name}{{job={job:?}}}"),
        };
        json!({"series": series, "values": values})
    }));
    let expected = json!({"labels": format!("{{alertname={alert:?}}}"), "value": 1});
    let query = json!({
        "expr": "count by (alertname) (ALERTS{alertstate=\"firing\"})",
        "eval_time": format!("{seconds}s"),
        "exp_samples": Vec::from_iter((!alert.is_empty()).then_some(expected)),
    });
    let test = json!({
        "rule_files": [RULES_PATH],
        "evaluation_interval": "30s",
        "tests": [{"interval": "30s", "input_series": series, "promql_expr_test": [query]}],
    });
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, test.to_string()).unwrap();
    let output =
        Command::new("promtool").args(["test", "rules"]).arg(file.path()).output().unwrap();
    assert!(output.status.success(), "{case:?}: {output:?}");
}

#[test]
#[ignore = "needs promtool, from the Debian package prometheus"]
fn node_alerts_fire_only_for_their_faults() {
    NODE_CASES.iter().for_each(|case| assert_case("pawl", case));
}

#[test]
#[ignore = "needs promtool, from the Debian package prometheus"]
fn service_alerts_fire_only_for_their_faults() {
    SERVICE_CASES.iter().for_each(|case| assert_case("pawl-deposits", case));
}

#[test]
fn each_rule_has_a_case_in_which_it_fires() {
    let rules = fs::read_to_string(RULES_PATH).unwrap();
    for name in rules.lines().filter_map(|line| line.trim().strip_prefix("- alert: ")) {
        assert!(NODE_CASES.iter().chain(SERVICE_CASES).any(|case| case.0 == name), "{name}");
    }
}
