//! The subcommands of `pawl deposits`, their output and their exit statuses.

use std::{fs, process::Command};

use pawl_certificate::Address;
use pawl_fixtures::{MockNode, TestChain, TestDatabase, create_receipt, test_on_each_database};
use tokio::runtime::Runtime;

use crate::PAWL;

test_on_each_database!(operator_registers_corrects_skips_and_compares);

fn operator_registers_corrects_skips_and_compares(database: TestDatabase) {
    let (chain, runtime) = (TestChain::create_sample(7), Runtime::new().unwrap());
    let (node, directory) =
        (runtime.block_on(MockNode::start_honest(&chain)), tempfile::tempdir().unwrap());
    let write_file = |name, text: String| fs::write(directory.path().join(name), text).unwrap();
    let record = chain.committees[0].get_record();
    write_file("committee.json", serde_json::to_string(record).unwrap());
    // Returns standard output after a success or a difference, and otherwise standard error.
    let run_deposits = |arguments: &str, expected_status| {
        let mut command = Command::new(PAWL);
        command.arg("deposits").args(arguments.split(' ')).env("PAWL_DATABASE", &database.location);
        let output = command.current_dir(&directory).output().unwrap();
        assert_eq!(output.status.code(), Some(expected_status), "{arguments}: {output:?}");
        String::from_utf8(if [0, 3].contains(&expected_status) {
            output.stdout
        } else {
            output.stderr
        })
        .unwrap()
    };
    let service = format!("--committee committee.json --rpc-url {} --until-height", node.url);
    let [first, second] = [0, 2].map(|byte| Address([byte; 32]));
    let register_first = format!("register --role deposit --unused {first}");
    assert!(run_deposits(&register_first, 1).contains("creates it at its first start"));
    run_deposits(&format!("{service} 5"), 0);
    assert_eq!(run_deposits(&register_first, 0), format!("{}:6\n", record.chain_id));
    assert!(run_deposits("register --role deposit 0x12", 1).contains("ADDRESS 1"));
    run_deposits(&format!("register --role customer {second}"), 2);

    write_file("list.csv", format!("name,address\nAlice,{second}\n"));
    run_deposits("register --role deposit --from 2 --file list.csv", 0);
    node.set_first_retained_height(4);
    let error = run_deposits(&format!("{service} 7"), 1);
    let (_, advice) = error.split_once("`pawl deposits ").unwrap();
    assert_eq!(
        run_deposits(advice.trim_end().trim_end_matches('`'), 0),
        "skipped 2 unscanned checkpoints\n"
    );
    run_deposits(&format!("{service} 7"), 0);
    let hashes = [50, 60, 70, 72].map(|id| create_receipt(id).transaction_hash);
    write_file("keys.csv", String::from_iter(hashes.map(|hash| format!("{hash},0\n"))));
    assert_eq!(run_deposits("compare keys.csv", 0), "");
    write_file("keys.csv", String::from_iter(hashes[1..].iter().map(|hash| format!("{hash},0\n"))));
    assert_eq!(
        run_deposits("compare keys.csv", 3),
        format!(
            "{{\"difference\":\"unbooked\",\"transaction_hash\":\"{}\",\"output_index\":0}}\n",
            hashes[0]
        )
    );
    let invalid_credits = run_deposits(&format!("set-role {second} own"), 0);
    assert!(
        invalid_credits.lines().count() == 2 && invalid_credits.contains(&hashes[0].to_string())
    );

    node.set_first_retained_height(0);
    assert_eq!(run_deposits(&format!("export-history {service} 7"), 0).lines().count(), 8);
}
