//! Every set of parameters that rule L1 accepts keeps finalizing, from genesis and after a change.

use std::time::Duration;

use pawl_certificate::{
    Amount, Announcement, DefenseParameters, PROTOCOL_VERSION, Parameters, SizeLimits,
    StakeParameters,
};
use pawl_sim::{Config, Simulation};
use rand::{SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

const DAY_MS: u64 = 86_400_000;
const CASE_COUNT: u64 = 24;
const SIGNER_COUNT: usize = 4;

/// Draws each parameter from the ends of its range and from both sides of its relations. The delay and
/// the block interval stay short, because they set the length of the run.
fn draw_parameters(random: &mut ChaCha8Rng) -> Parameters {
    let mut draw = |values: &[u64]| *values.choose(random).unwrap();
    let max_count = u64::from(u32::MAX);
    Parameters {
        difficulty: draw(&[1, 16]),
        confirmation_delay_ms: draw(&[0, 1, 1000, 20_000]),
        inclusion_grace_ms: draw(&[0, 1, 30_000, DAY_MS / 4, 30 * DAY_MS]),
        max_epoch_blocks: draw(&[2, 20, 100, 3072]) as u32,
        seat_count: draw(&[1, 2, 300, 1024]) as u32,
        cohort_count: 1,
        term_length: draw(&[2, 3, 10, 3600, max_count]),
        evidence_terms: draw(&[0, 1, max_count]),
        minimum_stake: Amount(draw(&[1, 1_000_000])),
        revision: 0,
        limits: SizeLimits {
            max_block_transaction_bytes: draw(&[1 << 13, 2 << 20]) as u32,
            max_epoch_transactions: draw(&[1 << 14, 1 << 17]) as u32,
            max_checkpoint_transactions: draw(&[1, 1 << 12, 1 << 17]) as u32,
        },
        defense: DefenseParameters {
            lateness_percent: draw(&[1, 50, 10_000]) as u32,
            late_delay_count: draw(&[1, max_count]) as u32,
            ..DefenseParameters::DEFAULT
        },
        stake: StakeParameters {
            lock_time_ms: draw(&[0, 3 * DAY_MS, 3650 * DAY_MS]),
            trusting_period_ms: draw(&[30, 10_000, 2 * DAY_MS, 3649 * DAY_MS]),
            max_suspended_percent: draw(&[0, 20, 100]) as u32,
        },
        block_interval_ms: draw(&[100, 500, 5000]),
        defense_window_ms: draw(&[1, 100_000, 30 * DAY_MS]),
        reference_depth: draw(&[1, 256, 1 << 16]) as u32,
        min_confirmation_count: 0,
        tolerated_reorg_count: 0,
        is_test_network: false,
    }
}

fn draw_accepted(
    random: &mut ChaCha8Rng,
    accept: impl Fn(Parameters) -> Option<Parameters>,
) -> Parameters {
    std::iter::repeat_with(|| draw_parameters(random)).find_map(accept).unwrap()
}

#[test]
fn accepted_parameters_keep_finalizing() {
    let run_case = |seed| {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let first =
            draw_accepted(&mut random, |it| it.validate(PROTOCOL_VERSION).is_ok().then_some(it));
        let create_change = |parameters| Announcement { version: PROTOCOL_VERSION, parameters };
        let second = draw_accepted(&mut random, |drawn| {
            let Parameters {
                confirmation_delay_ms,
                inclusion_grace_ms,
                evidence_terms,
                defense,
                stake,
                defense_window_ms,
                ..
            } = drawn;
            let max_block_transaction_bytes = first.limits.max_block_transaction_bytes;
            let limits = SizeLimits { max_block_transaction_bytes, ..drawn.limits };
            let changed = Parameters {
                revision: 1,
                confirmation_delay_ms,
                inclusion_grace_ms,
                evidence_terms,
                limits,
                defense,
                stake,
                defense_window_ms,
                ..first
            };
            create_change(changed)
                .check_succession(PROTOCOL_VERSION, &first)
                .is_ok()
                .then_some(changed)
        });
        let mut config = Config::with_equal_signers(SIGNER_COUNT, Duration::from_secs(20));
        let block_rate = first.get_block_interval().as_secs_f64().recip() / SIGNER_COUNT as f64;
        config.nodes.iter_mut().for_each(|node| node.block_rate = block_rate);
        (config.seed, config.parameters) = (seed, first);
        config.changes.push((create_change(second), (0..SIGNER_COUNT).collect()));
        let mut simulation = Simulation::new(config);
        simulation.run_for(Duration::from_secs(90));
        let revision =
            simulation.get_engine(0).unwrap().get_election().get_context().parameters.revision;
        let outcome = simulation.finish();
        assert_eq!(outcome.list_failures(), Vec::<String>::new(), "{first:?} then {second:?}");
        let limit = second.get_confirmation_delay().max(first.get_confirmation_delay())
            + Duration::from_secs(10)
            + 10 * first.get_block_interval();
        assert!(
            outcome.heal_duration <= limit,
            "{:?} behind: {first:?} then {second:?}",
            outcome.heal_duration
        );
        u64::from(revision)
    };
    let change_count: u64 = (0..CASE_COUNT).into_par_iter().map(run_case).sum();
    assert!(change_count >= CASE_COUNT / 3, "only {change_count} changes took effect");
}

#[test]
fn final_block_has_min_confirmation_count_confirmations() {
    let mut config = Config::with_equal_signers(SIGNER_COUNT, Duration::from_secs(1));
    config.parameters.min_confirmation_count = 20;
    let mut simulation = Simulation::new(config);
    simulation.run_for(Duration::from_secs(30));
    let confirmation_counts = (0..300).map(|_| {
        simulation.run_for(Duration::from_millis(100));
        let status = simulation.get_engine(0).unwrap().create_status().unwrap();
        assert_ne!(status.finality, pawl_api::FinalityState::Paused, "{}", status.reason);
        status.tip_height + 1 - status.finalized_height
    });
    assert_eq!(confirmation_counts.min(), Some(20));
    assert_eq!(simulation.finish().list_failures(), Vec::<String>::new());
}
