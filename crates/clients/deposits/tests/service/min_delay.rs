//! Only the option lowers the stored least confirmation delay. Rule F22.

use std::time::{Duration, UNIX_EPOCH};

use pawl_client::StreamCursor;
use pawl_deposits::ServiceConfig;
use pawl_fixtures::*;

use crate::{Setup, assert_error, run_with};

test_on_each_database!(an_instance_applies_the_minimum_that_another_has_stored);

fn an_instance_applies_the_minimum_that_another_has_stored(database: TestDatabase) {
    let mut chain = TestChain::create_sample(0);
    chain.enable_version_2(UNIX_EPOCH.elapsed().unwrap().as_millis() as u64);
    let delay_ms = chain.parameters.unwrap().confirmation_delay_ms;
    // Terms 1 and 2 have twice the delay of terms 0 and 3.
    for (factor, height) in [(2, 6), (1, 11)] {
        chain.parameters.as_mut().unwrap().confirmation_delay_ms = factor * delay_ms;
        chain.extend_sample(height);
    }
    let setup = Setup::new(chain);
    let run_second = |commit_count| {
        if commit_count == 1 {
            let initial_cursor = StreamCursor::from_committee(&setup.chain.committees[1]);
            run_with(ServiceConfig { initial_cursor, ..setup.create_config(&database, 5) }, |_| {})
                .unwrap();
        }
    };
    let config = setup.create_config(&database, 11);
    assert_error(run_with(config.clone(), run_second), "the confirmation delay of term 3");
    assert_eq!(database.read_credits(), setup.list_receipts(9));
    let min_confirmation_delay = Some(Duration::from_millis(delay_ms));
    run_with(ServiceConfig { min_confirmation_delay, ..config }, |_| {}).unwrap();
    assert_eq!(database.read_credits(), setup.list_receipts(11));
}
