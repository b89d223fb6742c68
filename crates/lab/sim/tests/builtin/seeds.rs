//! Random runs: replay, a fixed set of seeds, and every seed that has ever failed.

use std::collections::BTreeSet;

use pawl_certificate::PROTOCOL_VERSION;
use pawl_sim::{Scale, Scenario, Signatures, run_campaign};
use rayon::prelude::*;

const FIXED_SEED_COUNT: u64 = 41;

/// By the protocol version that was the newest when they failed.
/// `journal/simulator-findings.md` gives the cause of each.
const REGRESSION_SEEDS: &[(u16, &[u64])] = &[
    (
        3,
        &[
            36, 40, 42, 118, 124, 145, 244, 410, 1203, 1317, 2379, 3212, 11366, 15907, 62442,
            91879, 97338, 107018, 152211, 158292, 175034, 221040, 3055286, 5161085, 5162499,
            6622925, 6644861, 6653133, 8012087, 8048910, 9079066, 31067193, 31077297,
        ],
    ),
    (4, &[102062589, 105064748]),
    (5, &[52000986, 53000829, 520001941, 88100125, 88100157]),
];

fn assert_seeds_pass(seeds: impl Iterator<Item = u64> + Send) -> pawl_sim::Campaign {
    let campaign = run_campaign(seeds, Scale::Small, |_, _| true);
    assert!(campaign.failed_seeds.is_empty(), "{:#?}", campaign.failed_seeds);
    campaign
}

#[test]
fn a_seed_replays_exactly_and_other_seeds_differ() {
    let run_seed = |seed| {
        let outcome = Scenario::from_seed(seed, Scale::Small).run(|_| {});
        (outcome.fingerprint, outcome.report, outcome.faults, outcome.coverage, outcome.messages)
    };
    // Each thread has other keys for its hash maps.
    let replays = std::thread::spawn(move || [0, 1, 2].map(run_seed));
    let runs = [0, 1, 2].map(run_seed);
    assert_eq!(runs, replays.join().unwrap());
    assert!(runs[0].0 != runs[1].0 && runs[1].0 != runs[2].0);
}

#[test]
fn fixed_seeds_pass_and_inject_every_kind_of_fault() {
    let campaign = assert_seeds_pass(0..FIXED_SEED_COUNT);
    let expected_faults = "all_signers_crash_at_once corrupted_frame vote_loss \
        connection_resets crash_after_finality_report crash_after_signature \
        crash_at_guard_save crash_at_sync crash_at_write dead_fork_release disk_error disk_full \
        duplication empty_disk guard_error kill live_fork_release loss missing_guard node_lag \
        old_disk old_guard one_way_partition partition pause power_loss reordering \
        seconds_of_jitter signer_misbehavior stake_lock stake_unlock wall_clock_step \
        slow_cpu slow_disk slow_jobs crash_before_job_effect crash_before_job_completion \
        crash_after_acceptance sybil_link false_lease";
    for name in expected_faults.split(' ') {
        assert!(campaign.faults.get_count(name) > 0, "no seed injected {name}");
    }
    for name in [
        "runs_with_slow_chain",
        "runs_with_lagging_miner",
        "handoffs",
        "upgrades",
        "parameter_changes",
        "checkpoints_after_round_change",
        "checkpoints_with_requirement",
        "stale_answers_withheld",
        "freshness_checks_with_faulty_keys",
        "sybil_peers_dialed",
        "pruned_nodes",
        "snapshots_installed",
    ] {
        assert!(campaign.coverage.get_count(name) > 0, "no seed reached {name}");
    }
}

#[test]
fn a_seed_with_real_signatures_passes() {
    let uses_bls =
        |&seed: &u64| Scenario::from_seed(seed, Scale::Small).config.signatures == Signatures::Bls;
    let campaign = assert_seeds_pass((0..).filter(uses_bls).take(1));
    assert!(campaign.coverage.get_count("checkpoints") > 0);
}

#[test]
fn regression_seeds_pass() {
    REGRESSION_SEEDS.par_iter().for_each(|&(version, seeds)| {
        seeds.par_iter().for_each(|&seed| {
            let scenario = Scenario::from_seed_and_version(seed, Scale::Small, version);
            let failures = scenario.run(|_| {}).list_failures();
            assert!(failures.is_empty(), "seed {seed} of version {version}: {failures:#?}");
        });
    });
}

#[test]
fn seeds_start_at_every_protocol_version() {
    let get_version = |seed| Scenario::from_seed(seed, Scale::Small).config.genesis_version;
    let versions: BTreeSet<_> = (0..FIXED_SEED_COUNT).map(get_version).collect();
    assert_eq!(versions, (1..=PROTOCOL_VERSION).collect());
}
