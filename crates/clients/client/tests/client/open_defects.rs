//! Tests of known issues. Each asserts the promised behavior, and is expected to fail.

use std::time::Duration;

use pawl_api::ConflictEvidence;
use pawl_fixtures::TestChain;
use tokio::time::timeout;

use crate::stream::start_with_evidence;

/// The fork starts at checkpoint 2, and has elected another committee by its snapshot.
#[tokio::test]
#[ignore = "open defect"]
#[should_panic(expected = "the stream delivers beside a node in conflict")]
async fn open_defect_snapshot_of_an_unknown_committee_stops_crediting() {
    let (chain, mut fork) = (TestChain::create_sample(14), TestChain::create_sample(1));
    fork.stake_table.entries.truncate(1);
    (0..11).for_each(|_| fork.append_checkpoint(Vec::new()));
    assert_ne!(chain.get_committee(12), fork.get_committee(12));
    let evidence = ConflictEvidence {
        own: chain.get_certificate(2),
        other: fork.get_certificate(12),
        committee: fork.get_committee(12).get_record().clone(),
    };
    let (mut stream, _nodes) = start_with_evidence(&chain, 13, Some(evidence)).await;
    // A suspended stream does not return.
    let result = timeout(Duration::from_secs(120), stream.receive_checkpoint()).await;
    assert!(!matches!(result, Ok(Ok(_))), "the stream delivers beside a node in conflict");
}
