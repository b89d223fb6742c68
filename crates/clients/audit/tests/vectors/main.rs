//! Generates the files under `vectors/`, and checks each expected result.
//!
//! `PAWL_UPDATE_VECTORS=1 cargo test -p pawl-audit --test vectors` rewrites the files.

mod recovery;
mod version_2;
mod version_3;
mod version_5;

use std::{collections::BTreeMap, fs, path::PathBuf};

use pawl_audit::{Evidence, Finding, Refusal, read_committee, verify_evidence};
use pawl_certificate::*;
use pawl_fixtures::{SKEWED_STAKES, TestChain, select_signers};
use serde::Serialize;
use serde_json::{Value, json};

#[derive(Default)]
struct Vectors {
    files: BTreeMap<String, String>,
    index: Vec<Value>,
    /// The file of the record that the following cases trust.
    committee_path: String,
}

impl Vectors {
    fn trust_record(&mut self, name: &str, record: &CommitteeRecord) {
        self.committee_path = format!("committees/{name}.json");
        self.files.insert(self.committee_path.clone(), format!("{}\n", json!(record)));
    }

    fn add_case(&mut self, expected: &str, name: &str, explanation: &str, input: Value) {
        let path = format!("{expected}/{name}.json");
        assert!(self.files.insert(path.clone(), format!("{input}\n")).is_none());
        self.index.push(json!({
            "name": name,
            "committee": self.committee_path,
            "files": [path],
            "expected": expected,
            "explanation": explanation,
        }));
    }

    fn add_valid(&mut self, name: &str, explanation: &str, input: impl Serialize) {
        self.add_case("valid", name, explanation, json!(input));
    }

    fn add_invalid(&mut self, name: &str, explanation: &str, input: impl Serialize) {
        self.add_case("invalid", name, explanation, json!(input));
    }
}

/// Returns the JSON of `object` with the value at `pointer` replaced.
fn replace_field(object: &impl Serialize, pointer: &str, value: impl Serialize) -> Value {
    let mut object = json!(object);
    *object.pointer_mut(pointer).unwrap() = json!(value);
    object
}

/// Returns the compressed point at infinity.
fn create_identity<const N: usize>() -> [u8; N] {
    std::array::from_fn(|index| if index == 0 { 0xc0 } else { 0 })
}

fn add_certificate_cases(vectors: &mut Vectors, chain: &TestChain) {
    let (committee, full) = (&chain.committees[0], chain.get_certificate(2));
    let sign = |seats| {
        chain.sign_checkpoint(committee, select_signers(committee, seats), full.checkpoint.clone())
    };
    let (quorum, minority) = (sign(201), sign(200));
    let indexes: Vec<i64> = minority.signers.iter().map(i64::from).collect();
    let add_signer =
        |index| replace_field(&minority, "/signers", [&indexes[..], &[index]].concat());
    vectors.add_valid("201-seats", "201 of 300", &quorum);
    vectors.add_valid("response", "300 of 300", json!({"jsonrpc": "2.0", "id": 1, "result": full}));
    vectors.add_valid("one-checkpoint-two-signer-sets", "201 of 300", (&quorum, &full));
    vectors.add_valid(
        "unsorted-signers",
        "300 of 300",
        replace_field(&full, "/signers", [5, 4, 3, 2, 1, 0]),
    );
    vectors.add_invalid("200-seats", "hold 200 seats", &minority);
    vectors.add_invalid("no-signers", "hold 0 seats", replace_field(&full, "/signers", [0; 0]));
    vectors.add_invalid("repeated-signer", "is repeated", add_signer(indexes[0]));
    vectors.add_invalid("unknown-signer", "index 6 is outside", add_signer(6));
    vectors.add_invalid("huge-signer", "index 65536 is outside", add_signer(65536));
    vectors.add_invalid("negative-signer", "out of range", add_signer(-1));
    let claimed = replace_field(&minority, "/signers", &quorum.signers);
    vectors.add_invalid("claimed-signer", "signature does not verify", claimed);
    let identity = replace_field(&full, "/signature", Signature(create_identity()));
    vectors.add_invalid("identity-signature", "signature does not verify", identity);
    let no_point = replace_field(&full, "/signature", Signature::ZERO);
    vectors.add_invalid("signature-is-no-point", "signature does not verify", no_point);
    let mut changed = full.clone();
    changed.checkpoint.pivot_height += 1;
    vectors.add_invalid("changed-checkpoint", "checkpoint_hash is", &changed);
    changed.checkpoint_hash = changed.checkpoint.compute_hash();
    vectors.add_invalid("changed-checkpoint-and-hash", "signature does not verify", &changed);
    let mut other_chain = TestChain::new("other", SKEWED_STAKES, 3);
    other_chain.append_checkpoint(Vec::new());
    vectors.add_invalid("wrong-chain", "chain_id is", other_chain.get_certificate(1));
    let late = Checkpoint { height: 4, ..full.checkpoint.clone() };
    let late = chain.sign_checkpoint(committee, full.signers.clone(), late);
    vectors.add_invalid("wrong-term", "beyond term 0", late);
    let variant = chain.certify_variant(2, |checkpoint| checkpoint.committee_hash = Hash::ZERO);
    vectors.add_invalid("wrong-committee-hash", "committee_hash is", variant);
    let variant = chain.certify_variant(2, |checkpoint| checkpoint.version = 2);
    vectors.add_invalid("unknown-version", "has version 2", variant);
    let conflicting = chain.certify_variant(2, |checkpoint| checkpoint.round += 1);
    let conflict =
        json!({"own": quorum, "other": conflicting, "committee": committee.get_record()});
    vectors.add_invalid("conflict", "201 of 300 seats signed both", conflict);

    let mut add_unreadable =
        |name, explanation, input| vectors.add_case("unreadable", name, explanation, input);
    add_unreadable(
        "short-signature",
        "signature: expected 0x",
        replace_field(&full, "/signature", "0x00"),
    );
    add_unreadable("text-signer", "signers[0]", replace_field(&full, "/signers/0", "0"));
    add_unreadable("empty-array", "nothing to verify", json!([]));
    add_unreadable("unknown-object", "expected a certificate", json!({"height": 2}));
    let error = json!({"jsonrpc": "2.0", "id": 1, "error": {"code": 1003, "message": "not final"}});
    add_unreadable("error-response", "JSON-RPC error", error);
}

fn add_deposit_cases(vectors: &mut Vectors, chain: &TestChain) {
    let (proof, entry) = (chain.create_proof(3, 1), &chain.entries[2]);
    vectors.add_valid("proof", "is final at checkpoint 3", &proof);
    vectors.add_valid("proof-of-odd-last-leaf", r"nul \0", chain.create_proof(3, 2));
    vectors.add_valid("proof-of-only-leaf", "is final at checkpoint 1", chain.create_proof(1, 0));
    vectors.add_valid("complete-receipts", "are complete: 3", entry);
    let long_path = [&proof.path[..], &[Hash::ZERO]].concat();
    for (name, pointer, value) in [
        ("changed-amount", "/receipt/amount", json!("999999")),
        ("changed-recipient", "/receipt/recipient", json!(Address::ZERO)),
        ("changed-memo", "/receipt/memo", json!("order 8")),
        ("changed-index", "/index", json!(0)),
        ("index-beyond-count", "/index", json!(5)),
        ("long-path", "/path", json!(long_path)),
        ("short-path", "/path", json!(proof.path[..1])),
    ] {
        vectors.add_invalid(name, "receipts_root", replace_field(&proof, pointer, value));
    }
    let unsigned =
        replace_field(&proof, "/certificate/signature", chain.get_certificate(1).signature);
    vectors.add_invalid("proof-with-wrong-signature", "signature does not verify", unsigned);
    let omitted = replace_field(entry, "/receipts", &entry.receipts[..2]);
    vectors.add_invalid("omitted-receipt", "receipt_count is 3", omitted);
    let reversed =
        replace_field(entry, "/receipts", entry.receipts.iter().rev().collect::<Vec<_>>());
    vectors.add_invalid("reordered-receipts", "the root of the receipts", reversed);
    let numeric = replace_field(&proof, "/receipt/amount", 1031);
    vectors.add_case("unreadable", "numeric-amount", "receipt.amount", numeric);
}

/// Inputs in which another JSON reader finds a receipt or certificate that no check covers.
fn add_ambiguous_cases(vectors: &mut Vectors, chain: &TestChain) {
    let (proof, certificate) = (json!(chain.create_proof(3, 1)), json!(chain.get_certificate(3)));
    let forged = replace_field(&proof, "/receipt/amount", "999999");
    let (receipts, response) = (json!([forged["receipt"]]), json!({"result": certificate}));
    let (mixed, unverified) = ("one object has both", "outside a deposit proof");
    for (name, explanation, input, pointer, field, value) in [
        ("proof-with-result", mixed, &forged, "", "result", &certificate),
        ("proof-with-params", mixed, &forged, "", "params", &response),
        ("proof-with-checkpoints", mixed, &forged, "", "checkpoints", &json!([certificate])),
        ("proof-with-receipts", mixed, &proof, "", "receipts", &receipts),
        ("response-with-certificate", mixed, &response, "", "certificate", &certificate),
        ("response-with-params", mixed, &response, "", "params", &json!({"result": forged})),
        ("proof-in-unknown-field", unverified, &response, "", "proof", &forged),
        ("receipts-in-certificate", unverified, &proof, "/certificate", "receipts", &receipts),
        ("certificate-with-amount", unverified, &certificate, "", "amount", &json!("999999")),
        ("amount-in-two-cases", "lower case", &proof, "/receipt", "Amount", &json!("999999")),
        ("capitalized-output-index", "lower case", &proof, "/receipt", "Output_Index", &json!(1)),
    ] {
        let mut input = input.clone();
        input.pointer_mut(pointer).unwrap()[field] = value.clone();
        vectors.add_case("unreadable", name, explanation, input);
    }
}

fn add_chain_cases(vectors: &mut Vectors, chain: &TestChain) {
    let [first, second, third, fourth, sixth] =
        [1, 2, 3, 4, 6].map(|height| chain.get_certificate(height));
    let [term_1, term_2] = [1, 2].map(|term| chain.committees[term].get_record());
    vectors.add_valid(
        "consecutive-certificates",
        "hold: 4",
        (&fourth, term_1, &third, &second, &first),
    );
    let handoffs = (&third, term_1, &sixth, term_2, chain.create_proof(7, 0));
    vectors.add_valid("one-certificate-per-term", "is final at checkpoint 7", handoffs);
    vectors.add_invalid("handoff-without-record", "which is missing", (&third, &fourth));
    vectors.add_invalid("handoff-without-certificate", "needs certificate 3", (term_1, &fourth));
    vectors.add_invalid("unlinked-record", "no certificate hands off", (&third, term_2));
    let skipping = Committee::new(CommitteeRecord { term: 2, ..term_1.clone() }).unwrap();
    let handoff =
        chain.certify_variant(3, |checkpoint| checkpoint.next_committee_hash = skipping.get_hash());
    vectors.add_invalid(
        "handoff-skips-term",
        "no certificate hands off",
        (handoff, skipping.get_record()),
    );
    let skipped =
        chain.certify_variant(3, |checkpoint| checkpoint.parent_hash = first.checkpoint_hash);
    vectors.add_invalid(
        "skipped-parent",
        "does not extend checkpoint 2",
        (&first, &second, skipped),
    );
    let orphan = chain.certify_variant(1, |checkpoint| checkpoint.parent_hash = Hash::ZERO);
    vectors.add_invalid("wrong-genesis", "does not extend checkpoint 0", orphan);

    let headers = &chain.headers[..6];
    vectors.add_valid("ancestry", "headers checked: 6", (&first, &third, headers));
    vectors.add_invalid("missing-header", "height 3 is missing", (&first, &third, &headers[3..]));
    vectors.add_invalid("unused-header", "is not an ancestor", (&first, &headers[..3]));
    let detached = chain.certify_variant(1, |checkpoint| checkpoint.pivot_hash = Hash::ZERO);
    vectors.add_invalid("pivot-on-fork", "does not descend", (detached, &third, &headers[2..]));

    let table = &chain.stake_table;
    vectors.add_valid("draws", "the draw for term 1 follows", (&third, term_1, table));
    let changed_table = replace_field(table, "/entries/0/amount", "7");
    vectors.add_invalid("changed-stake-table", "stake_table_hash", changed_table);
    vectors.trust_record("term-1", term_1);
    vectors.add_valid("later-term", "checkpoint 4 of term 1", &fourth);
    vectors.add_invalid("earlier-term", "outside the committee's heights", &third);
    vectors.trust_record("wrong-draw", &CommitteeRecord { seed: Hash::ZERO, ..term_1.clone() });
    vectors.add_invalid("wrong-draw", "but the draw gives", table);
}

fn add_record_cases(vectors: &mut Vectors, chain: &TestChain) {
    let (record, certificate) = (chain.committees[0].get_record(), chain.get_certificate(2));
    let mut changed = record.clone();
    changed.members[0].seats += 1;
    vectors.trust_record("changed-seats", &changed);
    vectors.add_invalid("changed-seats", "member 0 lists", &certificate);
    changed = record.clone();
    changed.members[1].public_key = changed.members[0].public_key;
    vectors.trust_record("repeated-key", &changed);
    vectors.add_invalid("repeated-key", "ascending order", &certificate);

    // The identity sorts last. It adds nothing to the sum of the keys, so the pairing would hold.
    changed = record.clone();
    changed.members.last_mut().unwrap().public_key = PublicKey(create_identity());
    vectors.trust_record("identity-key", &changed);
    let committee = Committee::new(changed).unwrap();
    let checkpoint = Checkpoint { committee_hash: committee.get_hash(), ..certificate.checkpoint };
    let certificate = chain.sign_checkpoint(&committee, certificate.signers, checkpoint);
    vectors.add_invalid("identity-key", "signature does not verify", certificate);
}

fn generate_files() -> BTreeMap<String, String> {
    let (mut vectors, chain) = (Vectors::default(), TestChain::create_sample(7));
    vectors.trust_record("term-0", chain.committees[0].get_record());
    add_certificate_cases(&mut vectors, &chain);
    add_deposit_cases(&mut vectors, &chain);
    add_ambiguous_cases(&mut vectors, &chain);
    add_chain_cases(&mut vectors, &chain);
    add_record_cases(&mut vectors, &chain);
    version_2::add_cases(&mut vectors, &chain);
    version_3::add_cases(&mut vectors);
    version_5::add_cases(&mut vectors);
    recovery::add_cases(&mut vectors, &chain);
    vectors.files.insert("index.json".into(), format!("{:#}\n", json!(vectors.index)));
    vectors.files
}

fn get_vector_path(name: &str) -> PathBuf {
    [env!("CARGO_MANIFEST_DIR"), "../../../vectors", name].iter().collect()
}

#[test]
fn committed_vectors_are_reproducible() {
    for (name, text) in generate_files() {
        let path = get_vector_path(&name);
        if std::env::var_os("PAWL_UPDATE_VECTORS").is_some() {
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(&path, &text).unwrap();
        }
        let parse = |text: &str| serde_json::from_str::<Value>(text).unwrap();
        assert_eq!(parse(&fs::read_to_string(path).unwrap()), parse(&text), "{name}");
    }
}

fn verify_case(case: &Value) -> Result<Vec<Finding>, Refusal> {
    let committee = read_committee(&get_vector_path(case["committee"].as_str().unwrap()))?;
    let mut evidence = Evidence::default();
    for name in case["files"].as_array().unwrap() {
        evidence.add_file(&get_vector_path(name.as_str().unwrap()))?;
    }
    verify_evidence(&committee, &evidence)
}

#[test]
fn every_vector_has_its_expected_result_and_explanation() {
    let index = fs::read_to_string(get_vector_path("index.json")).unwrap();
    for case in serde_json::from_str::<Vec<Value>>(&index).unwrap() {
        let (result, text) = match verify_case(&case) {
            Ok(findings) => ("valid", findings.iter().map(Finding::to_string).collect()),
            Err(Refusal::Invalid(reason)) => ("invalid", reason),
            Err(Refusal::Unreadable(reason)) => ("unreadable", reason),
        };
        assert_eq!(result, case["expected"], "{}: {text}", case["name"]);
        assert!(text.contains(case["explanation"].as_str().unwrap()), "{}: {text}", case["name"]);
    }
}

#[test]
fn changing_any_field_of_a_proof_or_record_makes_it_invalid() {
    let chain = TestChain::create_sample(7);
    let input = json!((chain.create_proof(3, 1), chain.committees[1].get_record()));
    check_every_field(&chain.committees[0], input);
    check_every_field(&chain.committees[1], json!(chain.create_linked_proof(2, 0, 1)));
}

#[test]
fn changing_any_field_of_a_version_2_proof_makes_it_invalid() {
    let chain = version_2::create_upgraded_chain();
    for (height, term) in [(7, 4), (9, 3), (10, 2)] {
        let proof = chain.create_linked_proof(height, 0, term);
        check_every_field(&chain.committees[term as usize], json!(proof));
    }
}

fn check_every_field(trusted: &Committee, input: Value) {
    fn list_leaves(value: &Value, pointer: String) -> Vec<String> {
        let visit = |(key, child): (String, &Value)| list_leaves(child, format!("{pointer}/{key}"));
        match value {
            Value::Object(fields) => {
                fields.iter().map(|(key, child)| (key.clone(), child)).flat_map(visit).collect()
            }
            Value::Array(items) => {
                (0..).map(|index: u32| index.to_string()).zip(items).flat_map(visit).collect()
            }
            _ => vec![pointer],
        }
    }
    let verify_input = |input: &Value| {
        let mut evidence = Evidence::default();
        evidence.add_text("input", &input.to_string())?;
        verify_evidence(trusted, &evidence)
    };
    verify_input(&input).unwrap();
    for pointer in list_leaves(&input, String::new()) {
        let changed = match input.pointer(&pointer).unwrap() {
            Value::String(text) => {
                let digit = if text.ends_with('0') { '1' } else { '0' };
                json!(format!("{}{digit}", text.strip_suffix(|_| true).unwrap_or("")))
            }
            Value::Null => continue,
            number => json!(number.as_u64().unwrap() + 1),
        };
        let result = verify_input(&replace_field(&input, &pointer, changed));
        assert!(matches!(result, Err(Refusal::Invalid(_))), "{pointer}: {result:?}");
    }
}
