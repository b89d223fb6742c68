//! The cases of protocol version 2, and of proofs for a record of another term.

use pawl_certificate::*;
use pawl_fixtures::{SKEWED_STAKES, TestChain, create_receipt};
use serde_json::json;

use crate::{Vectors, replace_field};

const TIME_MS: u64 = 1_800_000_000_000;

/// Returns 14 checkpoints in terms of 3. Version 2 starts with term 2, at height 7.
pub fn create_upgraded_chain() -> TestChain {
    let mut chain = TestChain::create_sample(5);
    chain.enable_version_2(TIME_MS);
    for height in 6..=14 {
        chain.time_ms += 1000;
        chain.extend_sample(height);
    }
    chain
}

pub fn add_cases(vectors: &mut Vectors, version_1_chain: &TestChain) {
    let chain = create_upgraded_chain();
    add_format_cases(vectors);
    add_upgrade_cases(vectors, &chain);
    add_history_cases(vectors, &chain);
    add_descendant_cases(vectors, version_1_chain);
}

fn add_format_cases(vectors: &mut Vectors) {
    let mut chain = TestChain::new("version 2", SKEWED_STAKES, 3);
    chain.enable_version_2(TIME_MS);
    let create_output = |output_index| Receipt { output_index, ..create_receipt(1) };
    chain.append_checkpoint([None, Some(0), Some(7)].map(create_output).into());
    chain.time_ms += 1000;
    chain.extend_sample(4);
    let [term_0, term_1] = [0, 1].map(|term| chain.committees[term].get_record());
    let certificates = [1, 2, 3, 4].map(|height| chain.get_certificate(height));
    vectors.trust_record("v2-term-0", term_0);
    vectors.add_valid("v2-consecutive-certificates", "hold: 4", (&certificates, term_1));
    let draws = (&certificates[2], term_1, &chain.stake_table);
    vectors.add_valid("v2-draws", "the draw for term 1 follows", draws);

    let proof = chain.create_proof(1, 1);
    vectors.add_valid("v2-output-index", "is final at checkpoint 1", (&proof, &chain.entries[0]));
    for (name, index) in [("v2-changed-output-index", Some(7)), ("v2-removed-output-index", None)] {
        let changed = replace_field(&proof, "/receipt/output_index", index);
        vectors.add_invalid(name, "receipts_root", changed);
    }

    let complete = chain.certify_variant(2, |checkpoint| {
        let parameters = Parameters { revision: 1, ..Parameters::VERSION_1 };
        checkpoint.defense = Some(DefenseWindow { first_height: 2, last_height: 90 });
        checkpoint.announcement = Some(Announcement { version: 3, parameters }.into());
        checkpoint.state_root = Some(StateRoot { height: 1, root: Hash([5; 32]) });
    });
    vectors.add_valid("v2-optional-fields", "300 of 300", &complete);
    for (name, pointer) in [
        ("v2-changed-time", "/checkpoint/time_ms"),
        ("v2-changed-defense", "/checkpoint/defense/last_height"),
        ("v2-changed-announcement", "/checkpoint/announcement/parameters/stake/lock_time_ms"),
        ("v2-changed-state-root", "/checkpoint/state_root/height"),
    ] {
        vectors.add_invalid(name, "checkpoint_hash is", replace_field(&complete, pointer, 3));
    }
    let earlier = chain.certify_variant(2, |checkpoint| checkpoint.time_ms = TIME_MS - 1);
    vectors.add_invalid("v2-decreasing-time", "before the parent's", (&certificates[0], earlier));
    let unknown = chain.certify_variant(2, |checkpoint| checkpoint.version = 6);
    vectors.add_invalid("v2-unknown-version", "version is 6", unknown);
    let older = chain.certify_variant(2, |it| (it.version, it.time_ms) = (1, 0));
    vectors.add_invalid("v2-record-with-v1-checkpoint", "has version 1", older);

    let downgraded = CommitteeRecord { cohort_size: 50, ..term_1.clone().into_version_1() };
    let hash = Committee::new(downgraded.clone()).unwrap().get_hash();
    let handoff = chain.certify_variant(3, |checkpoint| checkpoint.next_committee_hash = hash);
    vectors.add_invalid("v2-handoff-to-v1", "no certificate hands off", (handoff, downgraded));
    let changed = replace_field(term_1, "/parameters/confirmation_delay_ms", 1);
    let input = (&certificates[2], changed);
    vectors.add_invalid("v2-changed-parameters", "no certificate hands off", input);

    vectors.trust_record("v2-wrong-draw", &CommitteeRecord { seed: Hash::ZERO, ..term_1.clone() });
    vectors.add_invalid("v2-wrong-draw", "but the draw gives", &chain.stake_table);
    vectors
        .trust_record("v2-no-parameters", &CommitteeRecord { parameters: None, ..term_0.clone() });
    vectors.add_invalid("v2-no-parameters", "requires parameters", &certificates[0]);
}

fn add_upgrade_cases(vectors: &mut Vectors, chain: &TestChain) {
    vectors.trust_record("term-0", chain.committees[0].get_record());
    let proof = chain.create_linked_proof(10, 1, 0);
    vectors.add_valid("handoffs-across-upgrade", "is final at checkpoint 10", &proof);
    let incomplete = replace_field(&proof, "/handoffs", &proof.handoffs[1..]);
    vectors.add_invalid("handoffs-with-gap", "needs certificate 3", incomplete);
    let mut timed = chain.get_certificate(2);
    timed.checkpoint.time_ms = TIME_MS;
    vectors.add_invalid("v1-checkpoint-with-time", "version 1 does not encode", timed);
    let record =
        CommitteeRecord { accumulator_size: 3, ..chain.committees[1].get_record().clone() };
    let input = (chain.get_certificate(3), record);
    vectors.add_invalid("v1-record-with-accumulator", "version 1 does not encode", input);
}

fn add_history_cases(vectors: &mut Vectors, chain: &TestChain) {
    const UNPROVEN: &str = "does not lead to the trusted record";
    vectors.trust_record("upgraded-term-2", chain.committees[2].get_record());
    let proof = chain.create_linked_proof(6, 0, 2);
    vectors.add_valid("history-of-upgrade-checkpoint", "is final at checkpoint 6", proof);

    vectors.trust_record("upgraded-term-4", chain.committees[4].get_record());
    let [old, last_leaf] = [2, 11].map(|height| chain.create_linked_proof(height, 1, 4));
    vectors.add_valid("history-across-upgrade", "is final at checkpoint 2", &old);
    vectors.add_valid("history-of-last-leaf", "is final at checkpoint 11", &last_leaf);
    vectors.add_invalid("history-of-other-term", UNPROVEN, chain.create_linked_proof(2, 1, 3));
    let history = old.history.as_deref().unwrap();
    let (path, child) = (&history.accumulator_path, chain.get_certificate(3));
    let other_record = json!(chain.committees[1].get_record());
    for (name, explanation, pointer, value) in [
        ("history-missing", "outside the committee's heights", "/history", json!(null)),
        ("history-short-path", UNPROVEN, "/history/accumulator_path", json!(path[1..])),
        ("history-changed-path", UNPROVEN, "/history/accumulator_path/0", json!(Hash::ZERO)),
        ("history-unused-descendant", UNPROVEN, "/history/descendants", json!([child.checkpoint])),
        ("history-changed-amount", "receipts_root", "/receipt/amount", json!("1")),
        (
            "history-wrong-record",
            "outside the committee's heights",
            "/history/committee",
            other_record,
        ),
        (
            "history-wrong-signature",
            "does not verify",
            "/certificate/signature",
            json!(child.signature),
        ),
    ] {
        vectors.add_invalid(name, explanation, replace_field(&old, pointer, value));
    }
    let unreadable = replace_field(&old, "/history/accumulator_path", "0x00");
    vectors.add_case("unreadable", "history-text-path", "history.accumulator_path", unreadable);
    vectors.add_invalid("history-forged-by-old-keys", UNPROVEN, forge_deposit(chain, &old));

    vectors.trust_record("upgraded-term-3", chain.committees[3].get_record());
    let handoff = chain.create_linked_proof(9, 0, 3);
    vectors.add_valid("history-of-handoff", "is final at checkpoint 9", &handoff);
    let forged = forge_deposit(chain, &handoff);
    vectors.add_invalid("history-of-forged-handoff", "parent_hash is", forged);
    let unused = replace_field(&handoff, "/history/accumulator_path", [Hash::ZERO]);
    vectors.add_invalid("history-unused-path", UNPROVEN, unused);
    let unsigned = replace_field(&handoff, "/history/certificate/signature", child.signature);
    vectors.add_invalid("history-with-unsigned-child", "does not verify", unsigned);
}

/// A version 1 record has no accumulator.
fn add_descendant_cases(vectors: &mut Vectors, chain: &TestChain) {
    vectors.trust_record("term-1", chain.committees[1].get_record());
    let proof = chain.create_linked_proof(1, 0, 1);
    vectors.add_valid("history-by-descendants", "is final at checkpoint 1", &proof);
    let incomplete =
        replace_field(&proof, "/history/descendants", [chain.get_certificate(3).checkpoint]);
    vectors.add_invalid("history-missing-descendant", "height is 3, expected 2", incomplete);
}

/// Returns `proof` for another receipt, in a checkpoint that the same committee has signed.
fn forge_deposit(chain: &TestChain, proof: &DepositProof) -> DepositProof {
    let receipts = [create_receipt(999)];
    let certificate = chain.certify_variant(proof.certificate.checkpoint.height, |checkpoint| {
        checkpoint.receipt_count = 1;
        checkpoint.receipts_root = compute_receipts_root(&receipts);
    });
    let forged = DepositProof::create(certificate, &receipts, 0).unwrap();
    DepositProof { history: proof.history.clone(), ..forged }
}
