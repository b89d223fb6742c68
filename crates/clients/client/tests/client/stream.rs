//! The deposit stream against mock nodes that lie, lag, hang and stop.

use std::{
    future::Future,
    time::{Duration, UNIX_EPOCH},
};

use pawl_api::{
    CheckpointEntry, CheckpointPage, ConflictEvidence, FinalityState, limits::MAX_PAGE_RECEIPTS,
};
use pawl_certificate::{
    Amount, Bls, Certificate, Hash, RecoveryLink, RecoveryPoint, compute_receipts_root,
};
use pawl_client::{
    ChainOrigin, Client, DepositStream, NodeReport, StreamCursor, StreamError, TrustPolicy,
    fetch_chain_origin,
};
use pawl_fixtures::*;
use tokio::{net::TcpListener, time::timeout};

async fn require_completion<T>(future: impl Future<Output = T>) -> T {
    timeout(Duration::from_secs(30), future).await.expect("the stream is stuck")
}

fn start_stream(chain: &TestChain, urls: &[&String]) -> DepositStream {
    DepositStream::new(urls, StreamCursor::from_committee(&chain.committees[0])).unwrap()
}

/// Asserts that the stream delivers exactly the entries of `chain` from its cursor to `height`.
async fn receive_until(stream: &mut DepositStream, chain: &TestChain, height: u64) {
    for expected in &chain.entries[stream.get_cursor().checkpoint_height as usize..height as usize]
    {
        let actual = require_completion(stream.receive_checkpoint()).await.unwrap();
        assert_eq!(
            (&actual.certificate, &actual.receipts),
            (&expected.certificate, &expected.receipts)
        );
        if let Some(proof) = actual.create_proof(0) {
            proof.verify(&Bls::default(), &actual.committee).unwrap();
        }
    }
}

/// Drives the stream until the report of its first node satisfies `is_expected`. Nothing may be delivered.
async fn wait_for_report(stream: &mut DepositStream, is_expected: impl Fn(&NodeReport) -> bool) {
    require_completion(async {
        while !is_expected(&stream.get_health().nodes[0]) {
            let result = timeout(Duration::from_millis(10), stream.receive_checkpoint()).await;
            assert!(result.is_err(), "the stream delivered {result:?}");
        }
    })
    .await;
}

#[tokio::test]
async fn stream_follows_handoffs_and_resumes_from_every_stored_cursor() {
    let chain = TestChain::create_sample(10);
    let node = MockNode::start_honest(&chain).await;
    let mut stream = start_stream(&chain, &[&node.url]);
    for height in 1..=10 {
        let text = serde_json::to_string(&stream.get_cursor()).unwrap();
        let mut resumed =
            DepositStream::new(&[&node.url], serde_json::from_str(&text).unwrap()).unwrap();
        receive_until(&mut resumed, &chain, 10).await;
        receive_until(&mut stream, &chain, height).await;
    }
    let cursor = StreamCursor::from_committee(&chain.committees[2]);
    assert_eq!(cursor.checkpoint_height, 6);
    receive_until(&mut DepositStream::new(&[&node.url], cursor).unwrap(), &chain, 10).await;
}

/// Asserts that a node which applies `falsify` to each page gets nothing delivered and is reported
/// with `reason`, and that it does not hold the stream back once an honest node is listed.
async fn check_lie(
    reason: &str,
    falsify: impl Fn(&TestChain, &mut CheckpointPage) + Send + Sync + 'static,
) {
    let chain = TestChain::create_sample(7);
    let malicious_chain = chain.clone();
    let change_page = move |page: &mut CheckpointPage| {
        if page.checkpoints.first().is_some_and(|entry| entry.certificate.checkpoint.height == 2) {
            falsify(&malicious_chain, page);
        }
    };
    let (malicious, honest) =
        (MockNode::start(&chain, change_page).await, MockNode::start_honest(&chain).await);
    let cursor = StreamCursor::from_checkpoint(&chain.get_certificate(1).checkpoint);
    let mut stream = DepositStream::new(&[&malicious.url], cursor).unwrap();
    wait_for_report(&mut stream, |report| matches!(report.outcome, Some(Err(_)))).await;
    let health = stream.get_health().to_string();
    assert!(health.contains(reason), "{health}");
    let urls = [&malicious.url, &malicious.url, &malicious.url, &honest.url];
    receive_until(&mut DepositStream::new(&urls, cursor).unwrap(), &chain, 7).await;
}

#[tokio::test]
async fn changed_receipts_are_refused() {
    let reason = "the root of the receipts";
    check_lie(reason, |_, page| page.checkpoints[0].receipts[0].amount = Amount(1)).await;
    check_lie(reason, |_, page| page.checkpoints[0].receipts.reverse()).await;
    check_lie(reason, |_, page| drop(page.checkpoints[0].receipts.remove(0))).await;
    check_lie("receipt_count is 2", |_, page| {
        page.checkpoints[0].receipts.push(create_receipt(99))
    })
    .await;
}

#[tokio::test]
async fn a_skipped_checkpoint_is_refused() {
    check_lie("height is 3, expected 2", |_, page| drop(page.checkpoints.remove(0))).await;
}

#[tokio::test]
async fn a_certificate_of_200_seats_is_refused() {
    check_lie("hold 200 seats", |chain, page| {
        let CheckpointEntry { certificate, receipts } = &mut page.checkpoints[0];
        let (committee, mut checkpoint) = (&chain.committees[0], certificate.checkpoint.clone());
        receipts[0] = create_receipt(99);
        checkpoint.receipts_root = compute_receipts_root(receipts);
        *certificate = chain.sign_checkpoint(committee, select_signers(committee, 200), checkpoint);
    })
    .await;
}

#[tokio::test]
async fn a_committee_of_the_node_s_own_is_refused() {
    check_lie("committee record is missing", |_, page| {
        let mut forged = TestChain::new("sample", &[1], 3);
        (0..2).for_each(|_| forged.append_checkpoint(create_receipts(98..100)));
        page.committee = Some(forged.committees[0].get_record().clone());
        page.checkpoints = forged.entries.split_off(1);
    })
    .await;
}

#[tokio::test]
async fn an_uncertified_receipt_count_starts_no_download() {
    check_lie("checkpoint_hash is", |_, page| {
        page.checkpoints[0].certificate.checkpoint.receipt_count = u32::MAX
    })
    .await;
}

#[tokio::test]
async fn nodes_that_hang_lag_or_claim_to_be_caught_up_are_passed_over() {
    let chain = TestChain::create_sample(7);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let hanging_url = format!("http://{}", listener.local_addr().unwrap());
    let lagging = MockNode::start_honest(&chain).await;
    lagging.set_final_height(1);
    let withholding = MockNode::start(&chain, |page| page.checkpoints.clear()).await;
    let first_entry = chain.entries[0].clone();
    let replaying =
        MockNode::start(&chain, move |page| page.checkpoints = vec![first_entry.clone()]).await;
    let honest = MockNode::start_honest(&chain).await;
    let urls =
        [&hanging_url, &hanging_url, &lagging.url, &withholding.url, &replaying.url, &honest.url];
    receive_until(&mut start_stream(&chain, &urls), &chain, 7).await;
}

#[tokio::test]
async fn stream_fails_over_to_a_node_that_has_resynced() {
    let chain = TestChain::create_sample(9);
    let (second, first) =
        (MockNode::start_honest(&chain).await, MockNode::start_honest(&chain).await);
    first.set_final_height(5);
    second.set_final_height(0);
    let mut stream = start_stream(&chain, &[&second.url, &first.url]);
    receive_until(&mut stream, &chain, 5).await;
    drop(first);
    second.set_final_height(2);
    wait_for_report(&mut stream, |report| {
        report.outcome == Some(Ok((FinalityState::Advancing, 2)))
    })
    .await;
    second.set_final_height(9);
    receive_until(&mut stream, &chain, 9).await;
}

#[tokio::test]
async fn a_checkpoint_larger_than_a_page_arrives_complete() {
    let mut chain = TestChain::create_sample(0);
    chain.append_checkpoint(create_receipts(0..2 * MAX_PAGE_RECEIPTS as u64 + 1));
    chain.append_checkpoint(Vec::new());
    let node = MockNode::start_honest(&chain).await;
    receive_until(&mut start_stream(&chain, &[&node.url]), &chain, 2).await;
}

#[tokio::test]
async fn a_certified_fork_stops_the_stream() {
    let (chain, mut fork) = (TestChain::create_sample(2), TestChain::create_sample(1));
    (0..2).for_each(|_| fork.append_checkpoint(create_receipts(98..100)));
    let node = MockNode::start_honest(&fork).await;
    let cursor = StreamCursor::from_checkpoint(&chain.get_certificate(2).checkpoint);
    let mut stream = DepositStream::new(&[&node.url], cursor).unwrap();
    for _ in 0..2 {
        let result = require_completion(stream.receive_checkpoint()).await;
        assert!(
            matches!(result, Err(StreamError::Conflict(certificate)) if *certificate == fork.get_certificate(3))
        );
    }
    assert_eq!(stream.get_cursor(), cursor);
}

/// Returns a stream after `height` whose last of four nodes serves only `evidence`, and the nodes.
async fn start_with_evidence(
    chain: &TestChain,
    height: u64,
    evidence: Option<ConflictEvidence>,
) -> (DepositStream, [MockNode; 2]) {
    let (source, observer) =
        (MockNode::start_honest(chain).await, MockNode::start_honest(chain).await);
    observer.set_final_height(0);
    observer.set_conflict(evidence);
    let cursor = StreamCursor::from_checkpoint(&chain.get_certificate(height).checkpoint);
    let urls = [&source.url, &source.url, &source.url, &observer.url];
    (DepositStream::new(&urls, cursor).unwrap(), [source, observer])
}

/// Returns evidence in which the checkpoint at `height` has another parent.
fn create_parent_conflict(chain: &TestChain, height: u64) -> ConflictEvidence {
    ConflictEvidence {
        own: chain.get_certificate(height - 1),
        other: chain.certify_variant(height, |checkpoint| checkpoint.parent_hash = Hash::ZERO),
        ..chain.create_conflict(height)
    }
}

#[tokio::test]
async fn proof_from_any_node_stops_the_stream_before_its_first_delivery() {
    let chain = TestChain::create_sample(10);
    let same_height = [1, 6, 7, 9].map(|height| chain.create_conflict(height));
    let two_heights = [4, 5, 7, 9].map(|height| create_parent_conflict(&chain, height));
    for evidence in same_height.into_iter().chain(two_heights) {
        let (mut stream, _nodes) = start_with_evidence(&chain, 7, Some(evidence.clone())).await;
        let result = require_completion(stream.receive_checkpoint()).await;
        assert!(
            matches!(&result, Err(StreamError::Conflict(certificate)) if **certificate == evidence.other),
            "height {}",
            evidence.other.checkpoint.height
        );
    }
}

#[tokio::test]
async fn proof_of_a_later_term_stops_the_stream_at_that_term() {
    let chain = TestChain::create_sample(10);
    let (mut stream, _nodes) = start_with_evidence(&chain, 1, Some(chain.create_conflict(8))).await;
    receive_until(&mut stream, &chain, 6).await;
    require_completion(stream.receive_checkpoint()).await.unwrap_err();
}

#[tokio::test]
async fn proof_stops_a_waiting_stream_permanently() {
    let chain = TestChain::create_sample(10);
    let (mut stream, [source, observer]) = start_with_evidence(&chain, 1, None).await;
    source.set_final_height(9);
    receive_until(&mut stream, &chain, 9).await;
    observer.set_conflict(Some(chain.create_conflict(2)));
    require_completion(stream.receive_checkpoint()).await.unwrap_err();
    observer.set_conflict(None);
    source.set_final_height(10);
    require_completion(stream.receive_checkpoint()).await.unwrap_err();
}

/// Returns what a node at checkpoint 1 has if its peers have pruned all but `handoff`, the last of that term.
fn create_leaf_conflict(chain: &TestChain, handoff: Certificate) -> ConflictEvidence {
    ConflictEvidence { other: handoff, ..chain.create_conflict(1) }
}

#[tokio::test]
async fn certificate_that_no_node_links_to_the_cursor_suspends_the_stream_until_it_is_decided() {
    let chain = TestChain::create_sample(10);
    let forked = chain.certify_variant(3, |checkpoint| checkpoint.parent_hash = Hash::ZERO);
    for (handoff, is_conflict) in [(forked, true), (chain.get_certificate(3), false)] {
        let evidence = create_leaf_conflict(&chain, handoff);
        let (mut stream, [source, _observer]) =
            start_with_evidence(&chain, 1, Some(evidence)).await;
        source.set_final_height(if is_conflict { 2 } else { 1 });
        let quiet_period = std::time::Duration::from_secs(2);
        tokio::time::timeout(quiet_period, stream.receive_checkpoint()).await.unwrap_err();
        source.set_final_height(10);
        if is_conflict {
            let result = require_completion(stream.receive_checkpoint()).await;
            assert!(matches!(result, Err(StreamError::Conflict(_))));
        } else {
            receive_until(&mut stream, &chain, 10).await;
        }
    }
}

#[tokio::test]
async fn conflict_from_a_leaf_stops_a_stream_that_has_passed_its_certificate() {
    let chain = TestChain::create_sample(10);
    let forked = chain.certify_variant(3, |checkpoint| checkpoint.parent_hash = Hash::ZERO);
    let evidence = create_leaf_conflict(&chain, forked);
    let (mut stream, _nodes) = start_with_evidence(&chain, 7, Some(evidence)).await;
    let result = require_completion(stream.receive_checkpoint()).await;
    assert!(matches!(result, Err(StreamError::Conflict(_))));
}

#[tokio::test]
async fn an_unproven_claim_does_not_stop_the_stream() {
    let (chain, mut forged) = (TestChain::create_sample(10), TestChain::new("sample", &[1], 3));
    (0..8).for_each(|_| forged.append_checkpoint(Vec::new()));
    let (valid, committee) = (chain.create_conflict(2), chain.get_committee(2));
    let sign_checkpoint = |certificate: &Certificate, seats| {
        chain.sign_checkpoint(
            committee,
            select_signers(committee, seats),
            certificate.checkpoint.clone(),
        )
    };
    let replace_certificates = |own, other| ConflictEvidence { own, other, ..valid.clone() };
    for evidence in [
        forged.create_conflict(2),
        forged.create_conflict(8),
        replace_certificates(valid.own.clone(), sign_checkpoint(&valid.own, 201)),
        replace_certificates(valid.own.clone(), sign_checkpoint(&valid.other, 200)),
        replace_certificates(sign_checkpoint(&valid.other, 200), valid.own.clone()),
        replace_certificates(chain.get_certificate(7), chain.get_certificate(8)),
        replace_certificates(chain.get_certificate(7), chain.get_certificate(9)),
        replace_certificates(forged.get_certificate(6), chain.get_certificate(7)),
    ] {
        let (mut stream, _nodes) = start_with_evidence(&chain, 7, Some(evidence)).await;
        receive_until(&mut stream, &chain, 10).await;
        stream.check_for_conflict().await.unwrap();
    }
}

#[tokio::test]
async fn nodes_on_two_chains_stop_the_stream_although_neither_reports_a_conflict() {
    let (chain, mut fork) = (TestChain::create_sample(14), TestChain::create_sample(1));
    fork.stake_table.entries.truncate(1);
    (0..9).for_each(|_| fork.append_checkpoint(Vec::new()));
    assert_ne!(chain.get_committee(10), fork.get_committee(10));
    let (node, forked_node) =
        (MockNode::start_honest(&chain).await, MockNode::start_honest(&fork).await);
    forked_node.set_final_height(1);
    let mut stream = start_stream(&chain, &[&node.url, &forked_node.url]);
    receive_until(&mut stream, &chain, 14).await;
    forked_node.set_final_height(10);
    require_completion(stream.receive_checkpoint()).await.unwrap_err();
}

#[tokio::test]
async fn proof_of_an_earlier_term_is_decided_before_a_late_node_delivers() {
    let chain = TestChain::create_sample(10);
    let (source, observer) =
        (MockNode::start_honest(&chain).await, MockNode::start_honest(&chain).await);
    observer.set_final_height(2);
    observer.set_conflict(Some(chain.create_conflict(2)));
    for cursor in [
        StreamCursor::from_committee(&chain.committees[2]),
        StreamCursor::from_checkpoint(&chain.get_certificate(7).checkpoint),
    ] {
        source.set_final_height(0);
        let mut stream = DepositStream::new(&[&source.url, &observer.url], cursor).unwrap();
        stream.check_for_conflict().await.unwrap();
        source.set_final_height(10);
        require_completion(stream.receive_checkpoint()).await.unwrap_err();
    }
}

#[tokio::test]
async fn a_committee_whose_stake_may_be_released_cannot_stop_the_stream() {
    let mut chain = TestChain::new("long", &[1], 1);
    (0..340).for_each(|_| chain.append_checkpoint(Vec::new()));
    for (height, is_proof) in [(3, false), (4, true)] {
        let (mut stream, _nodes) =
            start_with_evidence(&chain, 339, Some(chain.create_conflict(height))).await;
        assert_eq!(require_completion(stream.receive_checkpoint()).await.is_err(), is_proof);
    }
}

fn get_unix_time_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

/// Returns a version 2 chain of 4 checkpoints that have expired. Later checkpoints are current.
fn create_expired_chain() -> TestChain {
    let mut chain = TestChain::new("expired", SKEWED_STAKES, 3);
    chain.enable_version_2(1);
    chain.parameters.as_mut().unwrap().evidence_terms = 1;
    chain.extend_sample(4);
    chain.time_ms = get_unix_time_ms();
    chain
}

#[tokio::test]
async fn expired_cursor_needs_an_anchor_and_then_accepts_nothing_from_retired_keys() {
    let (mut honest, mut forged) = (create_expired_chain(), create_expired_chain());
    forged.append_checkpoint(create_receipts(9000..9001));
    honest.extend_sample(14);
    let cursor = StreamCursor::from_checkpoint(&honest.get_certificate(4).checkpoint);
    let node = MockNode::start_honest(&honest).await;
    node.set_conflict(Some(honest.create_conflict(5)));
    let result = DepositStream::new(&[&node.url], cursor);
    assert!(matches!(result, Err(StreamError::Expired { height: 4, .. })));

    // The attacker has the true records and proofs. Its page ends with the forged entry, or a true one.
    let policy = TrustPolicy::from_committee(&honest.committees[4]);
    for (entry_count, reason) in [(1, "does not lead to the trusted record"), (2, "parent_hash")] {
        let entry = forged.entries[4].clone();
        let attacker = MockNode::start(&honest, move |page| {
            page.checkpoints[0] = entry.clone();
            page.checkpoints.truncate(entry_count);
        })
        .await;
        let mut stream = DepositStream::with_policy(&[&attacker.url], cursor, policy).unwrap();
        let is_refusal =
            |it: &NodeReport| matches!(&it.outcome, Some(Err(error)) if error.contains(reason));
        wait_for_report(&mut stream, is_refusal).await;
    }
    let mut stream = DepositStream::with_policy(&[&node.url], cursor, policy).unwrap();
    receive_until(&mut stream, &honest, 14).await;
}

#[tokio::test]
async fn handoff_without_a_child_needs_a_recent_cursor_on_the_history_of_the_anchor() {
    let (mut recent, mut forged) = (create_expired_chain(), create_expired_chain());
    let mut expired = create_expired_chain();
    expired.time_ms = 1;
    forged.append_checkpoint(create_receipts(9000..9001));
    for chain in [&mut recent, &mut forged, &mut expired] {
        chain.extend_sample(6);
    }
    let mut handoff = forged.get_certificate(6).checkpoint.clone();
    handoff.next_committee_hash = recent.committees[2].get_hash();
    let signers = select_signers(&forged.committees[1], 300);
    forged.entries[5].certificate = forged.sign_checkpoint(&forged.committees[1], signers, handoff);
    forged.committees[2] = recent.committees[2].clone();
    for (chain, is_delivered) in [(recent, true), (forged, false), (expired, false)] {
        let node = MockNode::start_honest(&chain).await;
        let cursor = StreamCursor::from_checkpoint(&chain.get_certificate(5).checkpoint);
        let mut policy = TrustPolicy::from_committee(&chain.committees[2]);
        policy.anchor = policy.anchor.map(|anchor| anchor.apply_pin(Some(anchor.get_pin_hash())));
        let mut stream = DepositStream::with_policy(&[&node.url], cursor, policy).unwrap();
        if is_delivered {
            receive_until(&mut stream, &chain, 6).await;
        } else {
            wait_for_report(&mut stream, |report| matches!(report.outcome, Some(Err(_)))).await;
        }
    }
}

#[tokio::test]
async fn age_is_checked_before_each_delivery_with_the_period_of_the_record() {
    let mut chain = create_expired_chain();
    chain.time_ms -= 120_000;
    chain.extend_sample(7);
    chain.parameters.as_mut().unwrap().stake.trusting_period_ms = 60_000;
    chain.extend_sample(10);
    let node = MockNode::start_honest(&chain).await;
    let cursor = StreamCursor::from_committee(&chain.committees[2]);
    let mut stream = DepositStream::new(&[&node.url], cursor).unwrap();
    receive_until(&mut stream, &chain, 9).await;
    let result = require_completion(stream.receive_checkpoint()).await;
    assert!(matches!(result, Err(StreamError::Expired { height: 9, .. })));
}

#[tokio::test]
async fn conflict_counts_for_the_evidence_terms_of_the_record() {
    let mut chain = create_expired_chain();
    chain.extend_sample(14);
    let node = MockNode::start_honest(&chain).await;
    for (height, expects_conflict) in [(9, false), (10, true)] {
        node.set_conflict(Some(chain.create_conflict(height)));
        let cursor = StreamCursor::from_committee(&chain.committees[4]);
        let mut stream = DepositStream::new(&[&node.url], cursor).unwrap();
        let result = require_completion(stream.receive_checkpoint()).await;
        assert_eq!(matches!(result, Err(StreamError::Conflict(_))), expects_conflict);
    }
}

#[tokio::test]
async fn conflict_before_the_anchor_stops_the_stream_at_its_term() {
    let mut chain = TestChain::new("anchored", SKEWED_STAKES, 3);
    chain.enable_version_2(get_unix_time_ms());
    chain.extend_sample(14);
    let node = MockNode::start_honest(&chain).await;
    let cursor = StreamCursor::from_checkpoint(&chain.get_certificate(4).checkpoint);
    let policy = TrustPolicy::from_committee(&chain.committees[4]);
    for (conflict_height, last_height) in [(2, 4), (5, 4), (8, 6), (14, 4)] {
        node.set_conflict(Some(chain.create_conflict(conflict_height)));
        let mut stream = DepositStream::with_policy(&[&node.url], cursor, policy).unwrap();
        receive_until(&mut stream, &chain, last_height).await;
        let result = require_completion(stream.receive_checkpoint()).await;
        assert!(matches!(result, Err(StreamError::Conflict(_))), "height {conflict_height}");
    }
}

#[tokio::test]
async fn successor_cursor_precedes_the_first_checkpoint_for_a_record_of_any_term() {
    let mut chain = TestChain::new("successor", SKEWED_STAKES, 3);
    chain.enable_version_2(get_unix_time_ms());
    chain.extend_sample(8);
    let node = MockNode::start_honest(&chain).await;
    let clients = [pawl_client::Client::new(&node.url).unwrap()];
    let halted_cursor = StreamCursor::from_committee(&TestChain::create_sample(0).committees[0])
        .apply_min_confirmation_delay(Duration::from_millis(1));
    for committee in &chain.committees[..3] {
        let cursor = pawl_client::fetch_successor_cursor(&clients, halted_cursor, committee).await;
        assert_eq!(cursor.checkpoint_height, 0);
        assert!(cursor.min_confirmation_delay_ms >= Some(1));
        let policy = TrustPolicy::from_committee(committee);
        let mut stream = DepositStream::with_policy(&[&node.url], cursor, policy).unwrap();
        receive_until(&mut stream, &chain, 8).await;
    }
}

/// Returns a node that has the checkpoints of `chain`, and the genesis of `other`.
async fn start_node_with_genesis(chain: &TestChain, other: &TestChain) -> MockNode {
    let mut chain = chain.clone();
    chain.chain_id_preimage = other.chain_id_preimage.clone();
    MockNode::start(&chain, |_| {}).await
}

#[tokio::test]
async fn no_node_can_hide_a_recovery() {
    let point = RecoveryPoint {
        chain_id: Hash([1; 32]),
        checkpoint_height: 2,
        checkpoint_hash: Hash([3; 32]),
    };
    let link = RecoveryLink { point, genesis_hash: Hash::ZERO, tree: None };
    let (chain, chain_id) =
        (TestChain::with_recovery(&link, SKEWED_STAKES, 3), link.compute_chain_id());
    let nodes = [
        start_node_with_genesis(&chain, &TestChain::create_sample(0)).await,
        MockNode::start(&chain, |_| {}).await,
    ];
    let clients = nodes.each_ref().map(|node| Client::new(&node.url).unwrap());
    let error = ChainOrigin::fetch(&clients[0], chain_id).await.unwrap_err();
    assert!(error.to_string().contains("its genesis hashes to"), "{error}");
    assert_eq!(
        require_completion(fetch_chain_origin(&clients, chain_id)).await.recovery_point,
        Some(point)
    );
}

#[tokio::test]
async fn no_node_can_understate_the_delay_of_a_version_1_chain() {
    let [mut chain, understated] = [200_000u64, 1].map(|delay_ms| {
        TestChain::with_origin(
            "pawl/genesis",
            &(1u16, "n".repeat(64), 7u64, delay_ms),
            SKEWED_STAKES,
            3,
        )
    });
    // The upgrade also shortens the delay, to 180 s.
    chain.extend_sample(1);
    chain.enable_version_2(UNIX_EPOCH.elapsed().unwrap().as_millis() as u64);
    chain.extend_sample(4);
    let nodes = [
        start_node_with_genesis(&chain, &understated).await,
        MockNode::start(&chain, |_| {}).await,
    ];
    let mut stream = start_stream(&chain, &[&nodes[0].url]);
    wait_for_report(&mut stream, |report| matches!(report.outcome, Some(Err(_)))).await;

    let mut stream = start_stream(&chain, &[&nodes[0].url, &nodes[1].url]);
    receive_until(&mut stream, &chain, 3).await;
    assert_eq!(stream.get_cursor().min_confirmation_delay_ms, Some(200_000));
    let result = require_completion(stream.receive_checkpoint()).await;
    assert!(matches!(result, Err(StreamError::DelayTooShort { term: 1, .. })), "{result:?}");
}
