//! The cases of protocol version 3, and of 80-byte headers.

use pawl_certificate::*;
use pawl_fixtures::TestChain;
use serde_json::json;

use crate::{Vectors, replace_field, version_2::create_upgraded_chain};

const TIME_MS: u64 = 1_800_000_000_000;
/// Two classes of several keys, one key of a class of its own, and a suspended key.
const STAKES: &[u64] = &[1000, 1013, 900, 70, 75, 64, 3, 0];
/// The first two blocks of Bitcoin, and the hash of the second.
const RAW_HEADERS: [&str; 2] = [
    "0100000000000000000000000000000000000000000000000000000000000000000000003ba3edfd7a7b12b27ac72c3e67768f617fc81bc3888a51323a9fb8aa4b1e5e4a29ab5f49ffff001d1dac2b7c",
    "010000006fe28c0ab6f1b372c1a6a246ae63f74f931e8365e15a089c68d6190000000000982051fd1e4ba744bbbe680e1fee14677ba1a3c3540bf7b1cdb606e857233e0e61bc6649ffff001d01e36299",
];
const SECOND_BLOCK_HASH: &str = "00000000839a8e6886ab5951d76f411475428afc90947ee320161bbf18eb6048";

pub fn add_cases(vectors: &mut Vectors) {
    let mut chain = TestChain::new("version 3", STAKES, 3);
    chain.enable_version_3(TIME_MS);
    chain.extend_sample(4);
    add_format_cases(vectors, &chain);
    add_header_cases(vectors, &chain);
    add_upgrade_cases(vectors);
}

fn add_format_cases(vectors: &mut Vectors, chain: &TestChain) {
    let [term_0, term_1] = [0, 1].map(|term| chain.committees[term].get_record());
    let certificates = [1, 2, 3, 4].map(|height| chain.get_certificate(height));
    vectors.trust_record("v3-term-0", term_0);
    vectors.add_valid("v3-consecutive-certificates", "hold: 4", (&certificates, term_1));
    vectors.add_valid("v3-genesis-draw", "the draw for term 0 follows", &chain.stake_table);
    let draws = (&certificates[2], term_1, &chain.stake_table);
    vectors.add_valid("v3-draws", "the draw for term 1 follows", draws);

    let complete = chain.certify_variant(2, |checkpoint| {
        let parameters = Parameters { revision: 1, is_test_network: true, ..Parameters::DEFAULT };
        checkpoint.announcement = Some(Announcement { version: 4, parameters }.into());
        checkpoint.defense_end_ms = TIME_MS + 1;
        checkpoint.stake_updates = [StakeUpdateKind::Exclude, StakeUpdateKind::Resume]
            .map(|kind| StakeUpdate { public_key: term_0.members[kind as usize].public_key, kind })
            .into();
    });
    vectors.add_valid("v3-optional-fields", "300 of 300", &complete);
    for (name, pointer, value) in [
        ("v3-changed-defense-end", "/checkpoint/defense_end_ms", json!(3)),
        ("v3-changed-stake-update", "/checkpoint/stake_updates/0/kind", json!("resume")),
        (
            "v3-changed-announcement",
            "/checkpoint/announcement/parameters/is_test_network",
            json!(false),
        ),
    ] {
        vectors.add_invalid(name, "checkpoint_hash is", replace_field(&complete, pointer, value));
    }
    let unknown = replace_field(&complete, "/checkpoint/stake_updates/0/kind", "forfeit");
    vectors.add_case("unreadable", "v3-unknown-stake-update", "unknown variant", unknown);
    let input = (&certificates[2], replace_field(term_1, "/parameters/block_interval_ms", 1));
    vectors.add_invalid("v3-changed-parameters", "no certificate hands off", input);

    let parameters = term_0.parameters.map(|parameters| parameters.to_version(2));
    vectors.trust_record(
        "v3-draw-in-v2",
        &CommitteeRecord { version: 2, parameters, ..term_0.clone() },
    );
    vectors.add_invalid("v3-draw-in-v2", "but the draw gives", &chain.stake_table);

    let empty_table = pawl_certificate::StakeTable { entries: Vec::new() };
    vectors.add_invalid("v3-uncommitted-empty-table", "no trusted committee record", &empty_table);
    let stake_table_hash = empty_table.compute_hash();
    vectors.trust_record("v3-empty-table", &CommitteeRecord { stake_table_hash, ..term_1.clone() });
    vectors.add_valid("v3-empty-table", "no seat was checked", &empty_table);
}

fn add_header_cases(vectors: &mut Vectors, chain: &TestChain) {
    vectors.trust_record("v3-term-0", chain.committees[0].get_record());
    let [first, second] =
        RAW_HEADERS.map(|text| BitcoinHeader { raw_header: text.parse().unwrap() });
    let certify_pivot = |height, hash, pivot_height| {
        chain.certify_variant(height, |it| (it.pivot_hash, it.pivot_height) = (hash, pivot_height))
    };
    let certificates = [
        certify_pivot(1, first.compute_hash(), 10),
        certify_pivot(3, SECOND_BLOCK_HASH.parse().unwrap(), 11),
    ];
    let named = json!({"raw_header": second.raw_header, "hash": SECOND_BLOCK_HASH});
    vectors.add_valid("raw-headers", "headers checked: 2", (&certificates, &first, &named));
    vectors.add_invalid("raw-header-missing", "is missing", (&certificates, &first));
    let misnamed = replace_field(&named, "/hash", first.compute_hash());
    vectors.add_invalid(
        "raw-header-with-wrong-hash",
        "but the header's is",
        (&certificates, misnamed),
    );
    let sibling = certify_pivot(1, Hash([1; 32]), 10);
    vectors.add_invalid(
        "raw-header-of-another-branch",
        "does not descend",
        (sibling, &certificates[1], &second),
    );
    let truncated = json!({"raw_header": RAW_HEADERS[0][2..]});
    vectors.add_case("unreadable", "raw-header-truncated", "160 hexadecimal digits", truncated);
}

/// Version 3 starts with term 5, at height 16.
fn add_upgrade_cases(vectors: &mut Vectors) {
    let mut chain = create_upgraded_chain();
    chain.enable_version_3(chain.time_ms);
    chain.extend_sample(19);
    vectors.trust_record("term-0", chain.committees[0].get_record());
    let proof = chain.create_linked_proof(17, 0, 0);
    vectors.add_valid("handoffs-across-two-upgrades", "is final at checkpoint 17", proof);
    vectors.trust_record("v3-upgraded-term-6", chain.committees[6].get_record());
    let proof = chain.create_linked_proof(2, 0, 6);
    vectors.add_valid("v1-deposit-from-v3-record", "is final at checkpoint 2", proof);

    vectors.trust_record("upgraded-term-2", chain.committees[2].get_record());
    let mut extended = chain.get_certificate(7);
    extended.checkpoint.defense_end_ms = 1;
    vectors.add_invalid("v2-checkpoint-with-defense-end", "version 2 does not encode", extended);
    let mut announcing = chain.certify_variant(7, |checkpoint| {
        let parameters = Parameters::VERSION_1;
        checkpoint.announcement = Some(Announcement { version: 3, parameters }.into());
    });
    announcing.checkpoint.announcement.as_mut().unwrap().parameters.block_interval_ms = 1;
    vectors.add_invalid(
        "v2-announcement-with-block-interval",
        "version 2 does not encode",
        announcing,
    );
    let mut record = chain.committees[3].get_record().clone();
    record.parameters.as_mut().unwrap().reference_depth = 1;
    let input = (chain.get_certificate(9), record);
    vectors.add_invalid("v2-record-with-reference-depth", "version 2 does not encode", input);
}
