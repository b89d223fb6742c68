//! The cases of protocol version 5.

use pawl_certificate::{Announcement, BlockId, CommitteeRecord, Hash, Receipt};
use pawl_fixtures::{SKEWED_STAKES, TestChain, create_receipt};

use crate::Vectors;

const TIME_MS: u64 = 1_800_000_000_000;

/// Version 5 starts with term 2, at height 7.
pub fn add_cases(vectors: &mut Vectors) {
    let mut chain = TestChain::new("version 5", SKEWED_STAKES, 3);
    chain.enable_version(4, TIME_MS);
    chain.extend_sample(3);
    chain.enable_version(5, TIME_MS);
    chain.parameters.as_mut().unwrap().min_confirmation_count = 6;
    chain.extend_sample(11);
    assert_eq!([1, 2].map(|term| chain.committees[term].get_record().version), [4, 5]);

    vectors.trust_record("v4-term-1", chain.committees[1].get_record());
    let proof = chain.create_linked_proof(10, 0, 1);
    vectors.add_valid("handoffs-from-v4-to-v5", "is final at checkpoint 10", proof);

    let parameters = chain.committees[1].get_record().parameters.unwrap();
    let mut announcing = chain.certify_variant(4, |checkpoint| {
        checkpoint.announcement = Some(Announcement { version: 5, parameters }.into());
    });
    announcing.checkpoint.announcement.as_mut().unwrap().parameters.min_confirmation_count = 1;
    let explanation = "version 4 does not encode";
    vectors.add_invalid("v4-announcement-with-confirmation-count", explanation, announcing);

    let mut record = chain.committees[2].get_record().clone();
    record.parameters.as_mut().unwrap().min_confirmation_count = 1;
    vectors.trust_record("v5-changed-confirmation-count", &record);
    vectors.add_invalid("v5-changed-confirmation-count", "committee", chain.get_certificate(8));

    let record = CommitteeRecord { seed: Hash::ZERO, ..chain.committees[2].get_record().clone() };
    vectors.trust_record("v5-zero-seed", &record);
    vectors.add_invalid("v5-zero-seed", "but the draw gives", &chain.stake_table);
    let record = CommitteeRecord { seed: Hash::ZERO, ..chain.committees[1].get_record().clone() };
    vectors.trust_record("v4-zero-seed", &record);
    vectors.add_invalid("v4-zero-seed", "but the draw gives", &chain.stake_table);

    let block = Some(BlockId { height: 2_712_040, hash: Hash([9; 32]) }.into());
    chain.append_checkpoint(vec![Receipt { output_index: Some(1), block, ..create_receipt(900) }]);
    let (height, term) = (chain.entries.len() as u64, (chain.entries.len() - 1) / 3);
    vectors.trust_record("v5-receipt-block", chain.committees[term].get_record());
    let mut proof = chain.create_linked_proof(height, 0, term as _);
    vectors.add_valid("v5-receipt-block", "is final at checkpoint", &proof);
    proof.receipt.block.as_mut().unwrap().height += 1;
    vectors.add_invalid("v5-receipt-with-changed-block", "path", &proof);
    proof.receipt.block = None;
    vectors.add_invalid("v5-receipt-without-block", "path", &proof);
}
