//! The relations between parameters. Rules L1 and U3.

use pawl_certificate::{Announcement, Parameters};

const DAY_MS: u64 = 86_400_000;

fn check_change(
    version: u16,
    current: Parameters,
    change: fn(&mut Parameters),
) -> Result<(), &'static str> {
    let mut parameters = Parameters { revision: 1, ..current };
    change(&mut parameters);
    Announcement { version: 3, parameters }
        .check_succession(version, &current)
        .map_err(|error| error.field)
}

#[test]
fn genesis_and_change_refuse_the_same_values() {
    type Change = fn(&mut Parameters);
    let cases: [(&str, Change); 9] = [
        ("stake.trusting_period_ms", |it| it.stake.trusting_period_ms = 30),
        ("stake.trusting_period_ms", |it| it.block_interval_ms = 150_000),
        ("stake.lock_time_ms", |it| it.stake.lock_time_ms = 0),
        ("stake.lock_time_ms", |it| it.stake.trusting_period_ms = 14 * DAY_MS),
        ("confirmation_delay_ms", |it| it.confirmation_delay_ms = 7 * DAY_MS),
        ("inclusion_grace_ms", |it| it.inclusion_grace_ms = 7 * DAY_MS),
        ("defense_window_ms", |it| it.defense_window_ms = 24),
        ("stake.max_suspended_percent", |it| it.stake.max_suspended_percent = 100),
        ("limits.max_checkpoint_transactions", |it| it.limits.max_checkpoint_transactions = 1),
    ];
    for (field, change) in cases {
        let mut parameters = Parameters::DEFAULT;
        change(&mut parameters);
        assert_eq!(parameters.validate(3).unwrap_err().field, field);
        assert_eq!(check_change(3, Parameters::DEFAULT, change), Err(field));
        assert_eq!(Parameters { is_test_network: true, ..parameters }.validate(3), Ok(()));
    }
}

#[test]
fn version_5_allows_larger_blocks_and_checkpoints() {
    for (version, block_bytes, checkpoint_count) in [(4, 2 << 20, 1 << 17), (5, 3 << 20, 1 << 18)] {
        let validate_limits = |block_bytes, checkpoint_count| {
            let mut parameters = Parameters::DEFAULT.to_version(version);
            parameters.limits.max_block_transaction_bytes = block_bytes;
            parameters.limits.max_checkpoint_transactions = checkpoint_count;
            parameters.validate(version).map_err(|error| error.field)
        };
        assert_eq!(validate_limits(block_bytes, checkpoint_count), Ok(()));
        assert_eq!(
            validate_limits(block_bytes + 1, checkpoint_count),
            Err("limits.max_block_transaction_bytes")
        );
        assert_eq!(
            validate_limits(block_bytes, checkpoint_count + 1),
            Err("limits.max_checkpoint_transactions")
        );
    }
}

#[test]
fn no_change_turns_a_chain_into_a_test_network() {
    for version in [2, 3] {
        let current = Parameters::DEFAULT.to_version(version);
        assert_eq!(
            check_change(version, current, |it| it.is_test_network = true),
            Err("is_test_network")
        );
    }
}

#[test]
fn value_outside_a_relation_may_stay_but_not_move() {
    let mut current = Parameters::VERSION_1;
    current.stake.lock_time_ms = 60_000;
    assert_eq!(check_change(2, current, |_| {}), Ok(()));
    assert_eq!(check_change(2, current, |it| it.stake.lock_time_ms = 0), Err("stake.lock_time_ms"));
    assert_eq!(check_change(2, current, |it| it.stake.lock_time_ms = 8 * DAY_MS), Ok(()));
}

#[test]
fn no_change_releases_stake_while_an_earlier_record_is_trusted() {
    let shorten_periods = |it: &mut Parameters| {
        (it.stake.trusting_period_ms, it.stake.lock_time_ms) = (2 * DAY_MS, 3 * DAY_MS);
    };
    let mut current = Parameters::DEFAULT;
    assert_eq!(check_change(3, current, shorten_periods), Err("stake.lock_time_ms"));
    assert_eq!(check_change(3, current, |it| it.stake.trusting_period_ms = 2 * DAY_MS), Ok(()));
    current.stake.trusting_period_ms = 2 * DAY_MS;
    assert_eq!(check_change(3, current, shorten_periods), Err("stake.lock_time_ms"));
    current.is_test_network = true;
    assert_eq!(check_change(3, current, shorten_periods), Ok(()));
}

#[test]
fn trusting_period_grows_only_within_the_current_lock_time() {
    let extend_periods = |it: &mut Parameters| {
        (it.stake.trusting_period_ms, it.stake.lock_time_ms) = (30 * DAY_MS, 60 * DAY_MS);
    };
    let mut current = Parameters::DEFAULT;
    assert_eq!(check_change(3, current, extend_periods), Err("stake.trusting_period_ms"));
    assert_eq!(check_change(3, current, |it| it.stake.lock_time_ms = 60 * DAY_MS), Ok(()));
    current.stake.lock_time_ms = 60 * DAY_MS;
    assert_eq!(check_change(3, current, extend_periods), Ok(()));
}
