//! Requests that complete late, out of order or never. Rule A18.

use pawl_signer::SignRequest;
use rand::RngExt;

use super::{agreement::corrupt_third, fixtures::*, network::Network, restart::create_answer};
use crate::{requests::REQUEST_TIMEOUT, *};

/// Returns the one request in `outputs`, which must have no signature.
#[track_caller]
fn take_request(outputs: Vec<VoterOutput>) -> VoterOutput {
    assert_eq!(list_signed(&outputs), []);
    let requests = Vec::from_iter(outputs.into_iter().filter(is_request));
    let [request] = requests.try_into().unwrap();
    request
}

/// One of four members, which proposes in neither round 0 nor round 1.
struct Harness {
    signers: Signers,
    node: Node,
    others: Vec<usize>,
}

impl Harness {
    fn new(is_deferred: fn(&VoterOutput) -> bool) -> Self {
        let signers = Signers::new(&[1; 4], 100);
        let mut node = Node::new_active(&signers, signers.get_proposer(1, 3), 2);
        node.is_deferred = is_deferred;
        Self { others: (0..4).filter(|&index| index != node.index).collect(), signers, node }
    }

    fn deliver_proposal(&mut self, round: u32) -> Vec<VoterOutput> {
        let checkpoint = self.signers.create_checkpoint(round, 1);
        let message = self.signers.create_proposal(&self.others, round, &checkpoint, None);
        self.node
            .deliver_message(self.signers.get_key(self.signers.get_proposer(1, round)), message)
    }

    /// Delivers a quorum of round 0 from `others[sender_index]`.
    fn deliver_quorum(&mut self, phase: Phase, sender_index: usize) -> Vec<VoterOutput> {
        let checkpoint = self.signers.create_checkpoint(0, 1);
        let evidence = self.signers.create_evidence(&self.others, phase, 0, &checkpoint);
        let sender = self.signers.get_key(self.others[sender_index]);
        self.node.deliver_message(sender, VoterMessage::Quorum(evidence))
    }

    /// Returns the request to sign Prepare in round 0.
    fn request_prepare(&mut self) -> VoterOutput {
        let persist = take_request(self.deliver_proposal(0));
        take_request(self.node.complete_request(persist))
    }
}

#[test]
fn first_vote_of_a_height_waits_for_the_store_and_then_for_the_guard() {
    for kind in [VoteKind::Prepare, VoteKind::Commit, VoteKind::Sign] {
        let mut harness = Harness::new(is_disk_request);
        let persist = take_request(match kind {
            VoteKind::Commit => harness.deliver_quorum(Phase::Prepare, 0),
            VoteKind::Sign => harness.deliver_quorum(Phase::Commit, 0),
            _ => harness.deliver_proposal(0),
        });
        assert!(matches!(persist, VoterOutput::Persist { .. }), "{persist:?}");
        let sign = take_request(harness.node.complete_request(persist));
        assert_eq!(list_signed(&harness.node.complete_request(sign)), [kind]);
    }
}

#[test]
fn sync_for_an_earlier_proposal_does_not_cover_a_later_one() {
    let mut harness = Harness::new(is_disk_request);
    let [first, second] = [0, 1].map(|round| take_request(harness.deliver_proposal(round)));
    assert_eq!(harness.node.complete_request(first), []);
    let sign = take_request(harness.node.complete_request(second));
    assert_eq!(list_signed(&harness.node.complete_request(sign)), [VoteKind::Prepare]);
}

#[test]
fn signature_of_an_earlier_round_is_not_taken_for_the_current_vote() {
    let mut harness = Harness::new(is_disk_request);
    let first_sign = harness.request_prepare();
    let persist = take_request(harness.deliver_proposal(1));
    assert_eq!(harness.node.complete_request(persist), []);
    let second_sign = take_request(harness.node.complete_request(first_sign));
    let outputs = harness.node.complete_request(second_sign);
    assert!(matches!(outputs[0], VoterOutput::Signed { round: Some(1), .. }), "{outputs:?}");
}

#[test]
fn slow_guard_skips_a_vote_that_a_quorum_has_made_unnecessary() {
    let mut harness = Harness::new(is_disk_request);
    let prepare = harness.request_prepare();
    for phase in [Phase::Prepare, Phase::Commit] {
        assert_eq!(harness.deliver_quorum(phase, 0), []);
    }
    harness.node.is_deferred = |_| false;
    let kinds = list_signed(&harness.node.complete_request(prepare));
    assert_eq!(kinds, [VoteKind::Prepare, VoteKind::Sign]);
}

#[test]
fn request_is_repeated_after_its_timeout_and_takes_effect_once() {
    let mut harness = Harness::new(is_disk_request);
    let (first, node) = (harness.request_prepare(), &mut harness.node);
    let timeout = node.chain.now + REQUEST_TIMEOUT;
    assert!(!node.advance_to(timeout - to_millis(1)).iter().any(is_request));
    let second = take_request(node.advance_to(timeout));
    assert_eq!(list_signed(&node.complete_request(first)), [VoteKind::Prepare]);
    assert_eq!(node.complete_request(second), []);
    assert_eq!(node.guard.lock_disk().write_count, 1);
}

#[test]
fn copies_of_a_quorum_cost_one_verification_and_have_no_effect_before_it() {
    let mut harness = Harness::new(|output| matches!(output, VoterOutput::Verify { .. }));
    let verify = take_request(harness.deliver_quorum(Phase::Commit, 0));
    for sender_index in 0..3 {
        assert_eq!(harness.deliver_quorum(Phase::Commit, sender_index), []);
    }
    let outputs = harness.node.complete_request(verify);
    assert_eq!(list_signed(&outputs), [VoteKind::Sign]);
    assert!(!outputs.iter().any(is_request), "{outputs:?}");
}

#[test]
fn no_vote_is_cast_while_evidence_of_a_stale_guard_is_verified_or_recorded() {
    let mut harness = Harness::new(|_| true);
    let Harness { signers, node, others } = &mut harness;
    let sign_vote = signers.create_sign_vote(node.index, &signers.create_checkpoint(0, 2));
    let answer = create_answer(|answer| answer.sign_vote = Some(sign_vote));
    let verify = take_request(node.deliver_message(signers.get_key(others[0]), answer));
    node.is_deferred =
        |output| matches!(output, VoterOutput::Sign { request: SignRequest::MarkStale, .. });
    assert_eq!(list_signed(&harness.deliver_quorum(Phase::Commit, 0)), []);
    let mark_stale = take_request(harness.node.complete_request(verify));
    assert_eq!(harness.node.voter.get_status().state, VoterState::Recovering);
    assert_eq!(list_signed(&harness.node.complete_request(mark_stale)), []);
    assert_eq!(harness.node.guard.lock_disk().write_count, 1);
}

#[test]
fn slow_disks_of_all_members_cause_no_round_change() {
    for delay_ms in [100, 800] {
        let mut network = Network::with_equal_seats(7, 1);
        network.delay_requests(to_millis(delay_ms), is_disk_request);
        network.expect_checkpoints(20, to_seconds(90));
        assert!(
            network.certificates.iter().all(|value| value.checkpoint.round == 0),
            "{delay_ms} ms"
        );
    }
}

#[test]
fn delayed_and_lost_completions_with_crashes_and_a_malicious_third_only_cost_time() {
    for seed in 0..30 {
        let mut network = Network::new(Signers::new(&[1; 7], 100), seed);
        corrupt_third(&mut network);
        network.delay_requests(to_millis([10, 200, 1500][seed as usize % 3]), |_| true);
        (network.completion_loss_rate, network.jitter) = (0.1, to_millis(200));
        for _ in 0..60 {
            let (index, running_time) =
                (network.random.random_range(0..7), network.random.random_range(0..5000));
            network.run_for(to_millis(running_time));
            network.start_nodes([index]);
        }
        network.completion_loss_rate = 0.0;
        network.expect_checkpoints(3, to_seconds(300));
    }
}

#[test]
fn recovery_and_handoffs_survive_delayed_and_lost_completions() {
    for seed in 0..20 {
        let mut network = Network::new(Signers::new(&[30; 10], 4), seed);
        network.delay_requests(to_millis(100), |_| true);
        network.completion_loss_rate = 0.1;
        network.expect_checkpoints(3, to_seconds(120));
        network.nodes[0].guard.lock_disk().record = None;
        network.start_nodes([0]);
        network.expect_checkpoints(12, to_seconds(600));
        assert!(
            network.run_until(to_seconds(60), |network| network.get_state(0) == VoterState::Active)
        );
    }
}

#[test]
fn guard_that_refuses_a_valid_vote_is_reported() {
    let mut harness = Harness::new(is_disk_request);
    let request = harness.request_prepare();
    let (id, mut completion) = harness.node.execute_request(request);
    let VoterCompletion::Signed(response) = &mut completion else { panic!("expected Signed") };
    response.result = Err(pawl_signer::GuardError::WrongQuorum);
    harness.node.deliver_completion((id, completion));
    let get_status = |node: &Node| {
        let has_reason =
            node.voter.get_status().reason.is_some_and(|it| it.contains("pawl signer"));
        (!node.voter.has_guard_error(), has_reason)
    };
    assert_eq!(get_status(&harness.node), (false, true));
    harness.node.is_deferred = |_| false;
    assert_eq!(list_signed(&harness.deliver_proposal(1)), [VoteKind::Prepare]);
    assert_eq!(get_status(&harness.node), (true, false));
}

/// Completes the request to sign the decided checkpoint with `error`, and returns the outputs.
fn refuse_sign(harness: &mut Harness, error: pawl_signer::GuardError) -> Vec<VoterOutput> {
    let persist = take_request(harness.deliver_quorum(Phase::Commit, 0));
    let request = take_request(harness.node.complete_request(persist));
    let (id, mut completion) = harness.node.execute_request(request);
    let VoterCompletion::Signed(response) = &mut completion else { panic!("expected Signed") };
    response.result = Err(error);
    harness.node.is_deferred = |_| false;
    harness.node.deliver_completion((id, completion))
}

#[test]
fn request_that_an_earlier_guard_lease_cancelled_is_repeated_at_once() {
    let mut harness = Harness::new(is_disk_request);
    let outputs = refuse_sign(&mut harness, pawl_signer::GuardError::Standby);
    assert_eq!(list_signed(&outputs), [VoteKind::Sign]);
}

#[test]
fn refused_request_is_repeated_after_the_request_timeout() {
    use pawl_signer::GuardError::{NeedsRecovery, WrongParent, WrongQuorum};
    for error in [NeedsRecovery, WrongParent, WrongQuorum] {
        let mut harness = Harness::new(is_disk_request);
        assert_eq!(list_signed(&refuse_sign(&mut harness, error)), []);
        let timeout = harness.node.chain.now + REQUEST_TIMEOUT;
        assert_eq!(list_signed(&harness.node.advance_to(timeout - to_millis(1))), []);
        assert_eq!(list_signed(&harness.node.advance_to(timeout)), [VoteKind::Sign]);
    }
}
