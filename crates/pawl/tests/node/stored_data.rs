//! Data that releases 0.1.0 to 0.3.0 wrote: its migration, and damage before and after that.

#[path = "../../../core/disk/tests/stores/file_damage.rs"]
mod file_damage;

use std::{collections::BTreeMap, fs, process::Command};

use file_damage::{Damage, DirectoryImage, get_trial_count};
use pawl_certificate::{Amount, Certificate, Hash, encode};
use pawl_chain::{AccountKey, Action};
use pawl_client::RecoveryHistory;
use pawl_disk::{DiskStore, migrate_data_directory};
use pawl_finality::{certificate_chain::Conflict, trusted_history::CheckpointId};
use pawl_signer::{BlsSecretKey, create_registration};
use pawl_store::{Batch, Store, StoreError, StoreReader, Table, Write};
use rand::{SeedableRng, rngs::StdRng};
use serde_json::{Value, json};

use crate::fixture::{Fixture, Node, wait_until};

/// The genesis, key, guard and data directory of a killed node that holds every seat, with 64
/// checkpoints and 910 transfers. `answers.jsonl` has some of that node's answers.
const ARCHIVE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data/node-0.1.0.tar.gz");
/// The same from release 0.2.0, with 99 checkpoints, 500 transfers and a change of the delay. It also
/// has that node's config, two proofs with their records, and the hash of a transfer that is pending.
const SECOND_ARCHIVE_PATH: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data/node-0.2.0.tar.gz");
/// As that, from release 0.3.0, with over 60 checkpoints, 62 transfers and a `pawl backup` of the killed node.
const THIRD_ARCHIVE_PATH: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data/node-0.3.0.tar.gz");
/// A stopped node of a chain that release 0.2.0 recovered twice, the first genesis, the outputs `first`
/// and `second` of the recoveries, and the hash of one transfer on each halted chain.
const RECOVERED_ARCHIVE_PATH: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data/twice-recovered-0.2.0.tar.gz");
/// The signer's files for a chain that release 0.2.0 recovered, and the hash of a lock on the halted chain.
const RECOVERED_STAKE_ARCHIVE_PATH: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data/recovered-stake-0.2.0.tar.gz");
const NOT_CURRENT_CODE: i64 = 1001;
const INTERNAL_ERROR_CODE: i64 = -32603;
const RECOVERY_ADVICE: &str = "start with an empty data_directory";

/// A method, its parameters, and the result or the error code.
type Answer = (&'static str, Value, Value);

pub fn extract_archive(path: &str) -> Fixture {
    let fixture = Fixture::new();
    fs::remove_dir_all(fixture.get_path("guard")).unwrap();
    assert!(
        Command::new("tar")
            .args(["-xzf", path])
            .current_dir(fixture.get_path(""))
            .status()
            .unwrap()
            .success()
    );
    fixture
}

/// The node does not mine, so its history stops growing.
fn extract_fixture() -> Fixture {
    let fixture = extract_archive(ARCHIVE_PATH);
    fixture.edit_file("node.toml", "miner.hash_rate = 20000\n", "");
    fixture
}

/// Returns the result or the error code, or `None` if the node has failed.
fn query_node(node: &Node, method: &str, parameters: &Value) -> Option<Value> {
    wait_until(method, || {
        let Some(mut response) = node.call_method(method, parameters) else { return Some(None) };
        match response["error"]["code"].as_i64() {
            Some(NOT_CURRENT_CODE) => None,
            Some(INTERNAL_ERROR_CODE) => Some(None),
            Some(code) => Some(Some(code.into())),
            None => Some(Some(response["result"].take())),
        }
    })
}

/// Compares two values, of which `actual` may have further fields in its objects.
fn contains_fields(actual: &Value, expected: &Value) -> bool {
    match (actual, expected) {
        (Value::Object(_), Value::Object(fields)) => {
            fields.iter().all(|(name, value)| contains_fields(&actual[name], value))
        }
        (Value::Array(actual), Value::Array(expected)) => {
            actual.len() == expected.len()
                && actual
                    .iter()
                    .zip(expected)
                    .all(|(actual, expected)| contains_fields(actual, expected))
        }
        _ => actual == expected,
    }
}

/// Removes the fields of a page, account or stake that describe the node at the time of the query.
fn remove_status_fields(result: &mut Value) {
    let fields = result.as_object_mut().unwrap();
    fields.retain(|name, _| !["finality", "checkpoint_height"].contains(&name.as_str()));
    fields
        .get_mut("stakes")
        .and_then(Value::as_array_mut)
        .into_iter()
        .flatten()
        .for_each(remove_status_fields);
}

fn check_recorded_answers(fixture: &Fixture) {
    let node = fixture.start_node();
    for line in fixture.read_file("answers.jsonl").lines() {
        let answer: Value = serde_json::from_str(line).unwrap();
        let result =
            query_node(&node, answer["method"].as_str().unwrap(), &answer["params"]).unwrap();
        assert!(contains_fields(&result, &answer["result"]), "{result}, expected {line}");
    }
    // Release 0.1.0 refuses a database whose `user_version`, at offset 60, is not 1.
    let placeholder = fs::read(fixture.get_path("data/chain.sqlite")).unwrap();
    assert_eq!((placeholder.len(), &placeholder[60..64]), (512, &[0, 0, 0, 3][..]));
    assert!(!fixture.get_path("data/chain.sqlite-wal").exists());
}

/// Waits until the node has certified its tip. Returns its height, or `None` if the node fails.
fn wait_for_final_tip(node: &Node) -> Option<u64> {
    wait_until("the tip to be final", || match query_node(node, "pawl_getStatus", &json!({})) {
        Some(status) if status["finalized_hash"] != status["tip_hash"] => None,
        status => Some(status.and_then(|status| status["checkpoint_height"].as_u64())),
    })
}

/// Queries all that is final, and stops the node.
fn collect_answers(fixture: &Fixture) -> Vec<Answer> {
    let (mut node, mut answers) = (fixture.start_node(), Vec::new());
    wait_for_final_tip(&node).unwrap();
    let mut record_answer = |method, parameters| {
        let mut result = query_node(&node, method, &parameters).unwrap();
        assert!(!result.is_number(), "{method} {parameters}: error {result}");
        if matches!(method, "pawl_getDeposits" | "pawl_getAccount") {
            remove_status_fields(&mut result);
        }
        answers.push((method, parameters, result.clone()));
        result
    };
    let page = record_answer("pawl_getDeposits", json!({"limit": 900}));
    for (index, deposit) in page["deposits"].as_array().unwrap().iter().enumerate() {
        let method = if index % 8 == 0 { "pawl_getDepositProof" } else { "pawl_getTransaction" };
        record_answer(method, json!({"transaction_hash": deposit["transaction_hash"]}));
    }
    let genesis: Value = serde_json::from_str(&fixture.read_file("genesis.json")).unwrap();
    for account in genesis["accounts"].as_array().unwrap() {
        record_answer(
            "pawl_getAccount",
            json!({"address": account["address"], "block": "finalized"}),
        );
    }
    for height in 1..=64 {
        for method in ["pawl_getCertificate", "pawl_getReceipts", "pawl_getCommittee"] {
            record_answer(method, json!({"height": height}));
        }
    }
    for term in 0..=4 {
        record_answer("pawl_getStakeTable", json!({"term": term}));
    }
    for height in 0..=106 {
        record_answer("pawl_getBlock", json!({"block": height}));
    }
    node.process.send_signal("TERM");
    assert!(node.process.wait_for_exit().success());
    answers
}

/// Returns whether the node reported damage and exited. Panics at a wrong answer.
fn check_damaged_node(fixture: &Fixture, answers: &[Answer], description: &str) -> bool {
    let mut process = match fixture.try_start_node() {
        Err(process) => process,
        Ok(node) => {
            let check_answer = |(method, parameters, expected): &Answer| {
                let actual = query_node(&node, method, parameters)?;
                assert!(
                    contains_fields(&actual, expected),
                    "{description}: {method} {parameters} gave {actual}, expected {expected}"
                );
                Some(())
            };
            if wait_for_final_tip(&node)
                .and_then(|_| answers.iter().try_for_each(check_answer))
                .is_some()
            {
                return false;
            }
            node.process
        }
    };
    let (code, log) = (process.wait_for_exit().code(), process.read_log());
    assert!(code == Some(1) && log.contains(RECOVERY_ADVICE), "{description}: {code:?} {log}");
    true
}

/// Damages `image` in each trial, and restores `guard_image`.
fn run_damage_trials(
    fixture: &Fixture,
    [image, guard_image]: &[DirectoryImage; 2],
    earlier_images: &[DirectoryImage],
    answers: &[Answer],
    damages: &[Damage],
) {
    let seed = std::env::var("PAWL_DAMAGE_SEED").map_or(0, |seed| seed.parse().unwrap());
    let (mut rng, mut outcome_counts) = (StdRng::seed_from_u64(seed), BTreeMap::<_, usize>::new());
    for damage in damages.iter().cycle().take(get_trial_count(12)) {
        let (damaged_image, description) = image.apply_damage(*damage, earlier_images, &mut rng);
        damaged_image.write_files(&fixture.get_path("data"));
        guard_image.write_files(&fixture.get_path("guard"));
        *outcome_counts
            .entry((damage, check_damaged_node(fixture, answers, &description)))
            .or_default() += 1;
    }
    println!("trials by damage and whether it was reported: {outcome_counts:?}");
    assert!(outcome_counts.keys().any(|(_, is_reported)| *is_reported));
}

fn read_images(fixture: &Fixture) -> [DirectoryImage; 2] {
    ["data", "guard"].map(|name| DirectoryImage::read_files(&fixture.get_path(name)))
}

/// Overwrites each row with a wrong value and restores it, so that the store has several runs and
/// stale versions of every row. Returns an image of the files after each step.
fn rewrite_rows(fixture: &Fixture) -> Vec<DirectoryImage> {
    let (directory, mut images) = (fixture.get_path("data"), Vec::new());
    for &table in Table::ALL.iter().chain(Table::ALL) {
        let store = DiskStore::open_with_memtable_bytes(&directory, 16 << 10..=16 << 10).unwrap();
        for (key, mut value) in store.scan(table, &[], usize::MAX).unwrap() {
            value.iter_mut().take(1).for_each(|byte| *byte ^= 1);
            let write = Write { table, key: key.into(), value: Some(value.into()) };
            store.write(Batch { writes: vec![write] }).unwrap();
            store.wait_for_compaction();
        }
        store.sync().unwrap();
        drop(store);
        images.push(DirectoryImage::read_files(&directory));
    }
    images
}

#[test]
fn files_of_release_0_2_0_open_whole() {
    check_release_files(&extract_archive(SECOND_ARCHIVE_PATH), 130);
}

#[test]
fn files_of_release_0_3_0_open_whole() {
    check_release_files(&extract_archive(THIRD_ARCHIVE_PATH), 100);
}

#[test]
fn backup_of_release_0_3_0_opens_whole() {
    let fixture = extract_archive(THIRD_ARCHIVE_PATH);
    DirectoryImage::read_files(&fixture.get_path("backup")).write_files(&fixture.get_path("data"));
    check_release_files(&fixture, 100);
}

fn check_release_files(fixture: &Fixture, end_height: u64) {
    fixture.run_pawl("verify --committee record.json early-proof.json");
    fixture.run_pawl("verify --committee committee.json late-proof.json");
    check_recorded_answers(fixture);
    // Releases 0.2.0 and 0.3.0 refuse a manifest whose version is above 3.
    assert_eq!(fs::read(fixture.get_path("data/chain.manifest")).unwrap()[..4], [4, 0, 0, 0]);

    let node = fixture.start_node();
    let parameters = json!({"transaction_hash": fixture.read_file("pending-transaction.txt")});
    wait_until("the pending transfer to be final", || {
        (query_node(&node, "pawl_getTransaction", &parameters)?["status"] == "final").then_some(())
    });
    // It signs across two handoffs.
    node.wait_for_checkpoint(end_height);
}

#[test]
fn damaged_store_gives_no_wrong_answer() {
    let fixture = extract_fixture();
    let answers = collect_answers(&fixture);
    let earlier_images = rewrite_rows(&fixture);
    let images = read_images(&fixture);
    assert!(!check_damaged_node(&fixture, &answers, "no damage"));
    run_damage_trials(&fixture, &images, &earlier_images, &answers, &Damage::ALL);
}

#[test]
fn damaged_database_is_not_migrated() {
    let fixture = extract_fixture();
    // SQLite takes a damaged write-ahead log for a power loss. A refused migration empties that log.
    let error = StoreError::io("the test", "refused");
    assert_eq!(
        migrate_data_directory(&fixture.get_path("data"), |_| Err(error.clone())),
        Err(error)
    );
    let images = read_images(&fixture);
    assert!(images[0].0.keys().eq(["chain.lock", "chain.sqlite"]));
    let answers = collect_answers(&fixture);
    run_damage_trials(
        &fixture,
        &images,
        &[],
        &answers,
        &[Damage::FlippedBit, Damage::FlippedBit, Damage::ZeroedPage],
    );
}

#[test]
fn migration_completes_after_a_kill_at_any_step() {
    let fixture = extract_fixture();
    let ([database_image, guard_image], directory) =
        (read_images(&fixture), fixture.get_path("data"));
    let mut images = vec![database_image];
    migrate_data_directory(&directory, |_| {
        images.push(DirectoryImage::read_files(&directory));
        Ok(())
    })
    .unwrap();
    let (mut half_copied, mut committed) = (images[1].clone(), images[1].clone());
    half_copied.0.get_mut("chain-00000000.run").unwrap().truncate(50_000);
    let marker = committed.0.remove("chain.incomplete").unwrap();
    let ambiguous = committed.clone();
    committed.0.insert("chain.migrated".into(), marker);
    let mut half_deleted = committed.clone();
    half_deleted.0.remove("chain.sqlite").unwrap();
    for image in images.into_iter().chain([half_copied, committed, half_deleted]) {
        image.write_files(&directory);
        guard_image.write_files(&fixture.get_path("guard"));
        check_recorded_answers(&fixture);
    }

    ambiguous.write_files(&directory);
    fixture.expect_failure("node --config node.toml", "holds both");
    assert!(DirectoryImage::read_files(&directory) == ambiguous);
}

/// Leaves the files of a migration that was killed after it had copied all rows.
fn interrupt_migration(fixture: &Fixture) {
    let (directory, mut image) = (fixture.get_path("data"), None);
    migrate_data_directory(&directory, |_| {
        image = Some(DirectoryImage::read_files(&directory));
        Ok(())
    })
    .unwrap();
    image.unwrap().write_files(&directory);
}

#[test]
fn backup_refuses_the_copy_of_an_abandoned_migration() {
    let fixture = extract_fixture();
    interrupt_migration(&fixture);
    fixture.expect_failure("backup --config node.toml backup", "it has no chain store");
    fs::rename(fixture.get_path("data/chain.incomplete"), fixture.get_path("data/chain.migrated"))
        .unwrap();
    fixture.expect_failure("backup --config node.toml backup", "it has no chain store");
    fs::remove_file(fixture.get_path("data/chain.migrated")).unwrap();
    fixture.expect_failure("backup --config node.toml backup", "holds both");
    assert!(!fixture.get_path("backup").exists());
}

#[test]
fn database_that_changed_after_its_migration_is_kept() {
    let fixture = extract_fixture();
    interrupt_migration(&fixture);
    fs::rename(fixture.get_path("data/chain.incomplete"), fixture.get_path("data/chain.migrated"))
        .unwrap();
    let path = fixture.get_path("data/chain.sqlite");
    let statement = "INSERT INTO Certificates (key, value) VALUES (x'0000000000000100', x'00')";
    rusqlite::Connection::open(&path).unwrap().execute(statement, []).unwrap();
    let database_bytes = fs::read(&path).unwrap();
    let error = migrate_data_directory(&fixture.get_path("data"), |_| Ok(())).unwrap_err();
    assert!(error.to_string().contains("holds both"), "{error}");
    fixture.expect_failure("node --config node.toml", "holds both");
    assert!(fs::read(&path).unwrap() == database_bytes);
}

/// Returns the command that recovers the chain with the export.
fn export_guard(fixture: &Fixture) -> String {
    let time = humantime::format_rfc3339_seconds(std::time::SystemTime::now());
    fixture.run_pawl(&format!(
        "key export-guard export.json --recovery-time {time} --password-file password.txt"
    ));
    format!("genesis recover --guard export.json --time {time}")
}

fn read_standard_error(fixture: &Fixture, command: &str) -> String {
    String::from_utf8(fixture.create_command(command).output().unwrap().stderr).unwrap()
}

#[test]
fn recovery_creates_no_file_in_a_directory_without_a_store() {
    let fixture = extract_fixture();
    let command = format!("{} --data-directory guard", export_guard(&fixture));
    let count_files = || fs::read_dir(fixture.get_path("guard")).unwrap().count();
    let expected_count = count_files();
    fixture.expect_failure(&command, "data_directory guard has no chain store");
    assert_eq!(count_files(), expected_count);
}

#[test]
fn recovery_refuses_an_empty_store() {
    let fixture = extract_fixture();
    fs::create_dir(fixture.get_path("empty")).unwrap();
    drop(DiskStore::open(&fixture.get_path("empty")).unwrap());
    let command = format!("{} --data-directory empty", export_guard(&fixture));
    fixture.expect_failure(&command, "the chain store of the data directory is empty");
}

#[test]
fn recovery_of_a_version_1_chain_keeps_the_checkpoint_that_only_a_guard_records() {
    let fixture = extract_fixture();
    let command = export_guard(&fixture);
    let chain_id = fixture.run_pawl(&command);
    let export: Value = serde_json::from_str(&fixture.read_file("export.json")).unwrap();
    let signed_height = export["record"]["signed"]["checkpoint"]["height"].as_u64().unwrap();
    for height in (signed_height - 2..=signed_height).rev() {
        let (store, mut batch) =
            (DiskStore::open(&fixture.get_path("data")).unwrap(), Batch::default());
        batch.delete(Table::Certificates, &height.to_be_bytes());
        store.write(batch).and_then(|()| store.sync()).unwrap();
        drop(store);
        let command = format!("{command} --output-directory without-{height}");
        // The export holds its signed checkpoint and the certificate before it.
        if height >= signed_height - 1 {
            assert_eq!(fixture.run_pawl(&command), chain_id);
        } else {
            fixture.expect_failure(&command, "which the history lacks");
        }
    }

    fixture.edit_file("node.toml", "'genesis.json'", "'recovery/genesis.json'");
    fixture.edit_file("node.toml", "'data'", "'recovered-data'\nminer.hash_rate = 20000");
    fixture.expect_failure("node --config node.toml", "the guard record is for chain");
    fixture.run_pawl("key import-guard export.json");
    fixture.expect_failure("key renew-guard recovery/genesis.json", "lists no export");
    fixture.run_pawl("key export-guard second-export.json");
    fixture.run_pawl("key renew-guard recovery/genesis.json");
    assert_eq!(fixture.start_node().wait_for_checkpoint(2).chain_id.to_string(), chain_id.trim());
}

#[test]
fn recovery_is_not_proven_if_the_data_directory_records_another_checkpoint() {
    let fixture = extract_fixture();
    let command = export_guard(&fixture);
    let read_report =
        |options: &str| read_standard_error(&fixture, &format!("{command} {options}"));
    let report = read_report("--output-directory unchanged");
    assert!(report.contains("PROVEN"), "{report}");
    let point = report.lines().find_map(|line| line.strip_prefix("Recovery point: ")).unwrap();

    let directory = fixture.get_path("data");
    let store = DiskStore::open(&directory).unwrap();
    let own: Certificate =
        <dyn Store>::load(&store, Table::Certificates, &1_u64.to_be_bytes()).unwrap().unwrap();
    drop(store);
    let (image, mut other) = (DirectoryImage::read_files(&directory), own.clone());
    other.checkpoint.height = 1000;
    let other_id = CheckpointId::from_checkpoint(&other.checkpoint);
    let [mut handoff, mut search, mut conflict] = [(); 3].map(|()| Batch::default());
    handoff.put(Table::Certificates, &1000_u64.to_be_bytes(), &other);
    search.put(Table::Metadata, b"trusted_history/v1/progress", &(other_id, other_id));
    let evidence = Conflict { own, other, committee: Default::default() };
    conflict.put(Table::Metadata, b"certificate_chain/v1/conflict", &evidence);
    for (name, batch) in [("conflict", conflict), ("handoff", handoff), ("search", search)] {
        image.write_files(&directory);
        DiskStore::open(&directory).unwrap().write(batch).unwrap();
        if name != "conflict" {
            fixture.expect_failure(&command, "at height 1000, but lacks the history");
        }
        let report = read_report(&format!("--output-directory {name} --checkpoint {point}"));
        assert!(
            report.contains("RESTS ON TRUST") && !report.contains("PROVEN"),
            "{name}: {report}"
        );
    }
}

#[test]
fn litecoin_genesis_of_version_4_keeps_its_chain_id() {
    let fixture = Fixture::new();
    fixture.write_file("genesis.json", include_str!("../data/litecoin-genesis-b94fd333.json"));
    let expected = "0x0fccfd26078d095ef5fd811c50c9c8e44c2b563e8e9a8deacc86e44dfb584d21";
    assert_eq!(fixture.run_pawl("genesis check").trim(), expected);
}

#[test]
fn genesis_check_refuses_a_version_2_genesis_that_ends_its_chain() {
    let fixture = extract_archive(SECOND_ARCHIVE_PATH);
    let mut genesis: Value = serde_json::from_str(&fixture.read_file("genesis.json")).unwrap();
    genesis["parameters"]["stake"]["trusting_period_ms"] = 30.into();
    fixture.write_file("genesis.json", &genesis.to_string());
    fixture.expect_failure("genesis check", "stake.trusting_period_ms: 30ms is below the minimum");
}

#[test]
fn history_of_release_0_2_0_is_complete_only_with_the_first_genesis() {
    let fixture = extract_archive(RECOVERED_ARCHIVE_PATH);
    let hashes = fixture.read_file("transactions.txt") + &Hash::ZERO.to_string();
    // Returns the answers for each hash and for the first deposit, and the exit code of `pawl deposits`.
    let query_history = || {
        let node = fixture.start_node();
        let query_field = |method, parameters, pointer| {
            let result = query_node(&node, method, &parameters).unwrap();
            result.pointer(pointer).unwrap_or(&result).clone()
        };
        let statuses = hashes.lines().map(|hash| {
            query_field("pawl_getTransaction", json!({"transaction_hash": hash}), "/status")
        });
        let amount = query_field("pawl_getDeposits", json!({}), "/deposits/0/amount");
        let command = format!(
            "deposits --all-addresses --committee second/committee.json --recovery-history second/history.jsonl --until-height 1 --rpc-url {}",
            node.rpc_url
        );
        let exit_code = fixture.create_command(&command).output().unwrap().status.code();
        Value::from_iter(statuses.chain([amount, exit_code.into()]))
    };
    assert_eq!(query_history(), json!([1014, "final", 1014, 1014, 1]));
    for (name, expected_error) in [
        ("first/genesis.json", "of a recovered chain"),
        ("genesis.json", "omitted any chain before"),
    ] {
        fixture.write_file("second/first-genesis.json", &fixture.read_file(name));
        fixture.expect_failure("node --config node.toml", expected_error);
    }
    let texts = ["first/history.jsonl", "second/history.jsonl"].map(|it| fixture.read_file(it));
    fixture.write_file("second/history.jsonl", &texts.concat());
    assert_eq!(query_history(), json!(["final", "final", 1004, "100", 0]));
    let database = rusqlite::Connection::open(fixture.get_path("deposits.sqlite")).unwrap();
    assert_eq!(
        database.query_row("SELECT count(*) FROM pawl_credits", [], |row| row.get(0)),
        Ok(2)
    );
}

#[test]
fn final_lock_is_not_said_to_have_no_effect_after_a_recovery_by_release_0_2_0() {
    let fixture = extract_archive(RECOVERED_STAKE_ARCHIVE_PATH);
    let (node, hash) = (fixture.start_node(), fixture.read_file("transactions.txt"));
    wait_until("a lease", || node.get_status().is_current().then_some(()));
    let halted_chain_id = crate::chain_origin::fetch_origin(&node).recovery_point.unwrap().chain_id;
    let track = format!("wallet track {} --rpc-url {}", hash.trim(), node.rpc_url);
    fixture.expect_exit_code(&track, 4, "release 0.2.0 kept no other transactions");

    // With the content, the node can tell a stake transaction from a transfer.
    let key = AccountKey::derive_test_key(0);
    let registration = create_registration(&BlsSecretKey::from_seed(&[2; 32]), &key.get_address());
    let file = json!({ "owner": key.get_address(), "registration": registration });
    let (amount, recipient) = (Amount(1_000_000), key.get_address());
    for (action, expected_code) in [
        (Action::LockStake { amount, registration: registration.into() }, 1014),
        (Action::Transfer { recipient, amount, memo: String::new() }, 1011),
    ] {
        let transaction = encode(&key.sign_transaction(&halted_chain_id, 0, action));
        let parameters = json!({ "transaction": const_hex::encode_prefixed(transaction) });
        assert_eq!(query_node(&node, "pawl_sendTransaction", &parameters).unwrap(), expected_code);
    }
    fixture.write_file("registration.json", &file.to_string());
    let retry = format!(
        "stake lock --amount {amount} --test-account 0 --nonce 0 --rpc-url {}",
        node.rpc_url
    );
    fixture.expect_exit_code(&retry, 7, "an earlier attempt with nonce 0 may take effect");
}

#[test]
fn recovery_commits_to_an_incomplete_history_only_on_request() {
    let fixture = extract_archive(RECOVERED_ARCHIVE_PATH);
    let command =
        export_guard(&fixture) + " --genesis-file second/genesis.json --set is_test_network=true";
    let count_recovered_links = |output_directory: &str, command: &str| {
        let chain_id =
            fixture.run_pawl(&format!("{command} --output-directory {output_directory}"));
        let path = fixture.get_path(&format!("{output_directory}/history.jsonl"));
        RecoveryHistory::open(&path, chain_id.trim().parse().unwrap()).unwrap().list_links().len()
    };
    let override_command = format!("{command} --allow-incomplete-history");
    fixture.expect_failure(&command, "--allow-incomplete-history");
    assert!(!fixture.get_path("recovery").exists());
    assert_eq!(count_recovered_links("incomplete", &override_command), 2);

    // The new chain's nodes would refuse this file beside the incomplete history.
    fixture.write_file("second/first-genesis.json", &fixture.read_file("genesis.json"));
    for command in [&command, &override_command] {
        fixture.expect_failure(command, "omitted any chain before");
    }
    let texts = ["first/history.jsonl", "second/history.jsonl"].map(|it| fixture.read_file(it));
    fixture.write_file("second/history.jsonl", &texts.concat());
    assert_eq!(count_recovered_links("complete", &command), 3);
}

#[test]
fn only_a_signed_and_unchanged_guard_export_proves_a_recovery() {
    let fixture = extract_archive(THIRD_ARCHIVE_PATH);
    let command = export_guard(&fixture);
    let report = read_standard_error(&fixture, &format!("{command} --output-directory signed"));
    assert!(report.contains("PROVEN") && !report.contains("UNSIGNED"), "{report}");

    let mut export: Value = serde_json::from_str(&fixture.read_file("export.json")).unwrap();
    export["record"]["prepared"] = Value::Null;
    export["record"]["height"] = 1.into();
    fixture.write_file("export.json", &export.to_string());
    fixture.expect_failure(&command, "the signature of the guard export is invalid");

    // Earlier releases wrote the bare record.
    fixture.write_file("export.json", &export["record"].to_string());
    let report = read_standard_error(&fixture, &command);
    assert!(report.contains("UNSIGNED") && report.contains("RESTS ON TRUST"), "{report}");
    assert!(!report.contains("PROVEN"), "{report}");
}

#[test]
fn signed_export_of_a_cancelled_recovery_proves_no_later_one() {
    let fixture = extract_archive(THIRD_ARCHIVE_PATH);
    export_guard(&fixture);
    fixture.run_pawl("key import-guard export.json");
    let time = std::time::SystemTime::now() + std::time::Duration::from_secs(1);
    let time_text = humantime::format_rfc3339_millis(time);
    let command = format!("genesis recover --guard export.json --time {time_text}");
    fixture.expect_failure(&command, "export.json is signed for the recovery at");

    let mut export: Value = serde_json::from_str(&fixture.read_file("export.json")).unwrap();
    let time_ms = time.duration_since(std::time::UNIX_EPOCH).unwrap().as_millis() as u64;
    export["recovery_time_ms"] = time_ms.into();
    fixture.write_file("export.json", &export.to_string());
    fixture.expect_failure(&command, "the signature of the guard export is invalid");
    assert!(!fixture.get_path("recovery").exists());
}

#[test]
fn chain_is_recovered_after_the_loss_of_every_guard() {
    let fixture = extract_fixture();
    fs::remove_dir_all(fixture.get_path("guard")).unwrap();
    fs::create_dir(fixture.get_path("guard")).unwrap();
    let report = read_standard_error(&fixture, &export_guard(&fixture));
    assert!(report.contains("RESTS ON TRUST") && !report.contains("PROVEN"), "{report}");
    fixture.expect_failure("key import-guard export.json --guard-directory moved", "a lost guard");
    fixture.run_pawl("key renew-guard recovery/genesis.json");
    fixture.edit_file("node.toml", "'genesis.json'", "'recovery/genesis.json'");
    fixture.edit_file("node.toml", "'data'", "'recovered-data'\nminer.hash_rate = 20000");
    fixture.start_node().wait_for_checkpoint(2);
}

#[test]
fn outdated_guard_export_does_not_prove_a_recovery() {
    let fixture = extract_archive(THIRD_ARCHIVE_PATH);
    let command = export_guard(&fixture);
    fixture.run_pawl("key import-guard export.json");
    fixture.start_node().wait_for_checkpoint(70);
    let report = read_standard_error(&fixture, &command);
    assert!(report.contains("The exports of 0 of 300 seats"), "{report}");
}

#[test]
fn history_file_with_a_field_that_no_hash_covers_is_refused() {
    let fixture = extract_fixture();
    let chain_id = fixture.run_pawl(&export_guard(&fixture)).trim().parse().unwrap();
    let path = fixture.get_path("recovery/history.jsonl");
    let history = RecoveryHistory::open(&path, chain_id).unwrap();
    fixture.edit_file(
        "recovery/history.jsonl",
        r#""checkpoint":{"#,
        r#""checkpoint":{"time_ms":1,"#,
    );
    assert!(RecoveryHistory::open(&path, chain_id).is_err());
    assert!(history.read_entries(0).unwrap().next().unwrap().is_err());
}
