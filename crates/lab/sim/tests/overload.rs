//! A burst beyond the CPU capacity does not outlast its backlog.

use std::time::Duration;

use pawl_sim::Overload;

#[test]
fn finality_continues_through_a_burst_and_recovers_from_it() {
    let result = Overload::default().run();
    assert_eq!(result.outcome.list_failures(), Vec::<String>::new());
    let (waits_s, gap) = ([result.initial_wait_s, result.final_wait_s], result.max_checkpoint_gap);
    assert!(waits_s.iter().all(|&wait_s| wait_s <= 5.0), "p99 before and after: {waits_s:?}");
    assert!(gap <= Duration::from_secs(10), "no checkpoint for {gap:?}");
    assert_eq!(result.outcome.defense_start, None);
    assert!(result.copy_count <= 2.0, "{} blocks held each transfer", result.copy_count);
}
