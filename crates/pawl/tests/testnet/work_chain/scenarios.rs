//! The small scenarios and the demo.

use tempfile::TempDir;

use super::fixture::*;
use crate::support::*;

fn assert_scenario_passes(name: &str) {
    let (_slot, directory) = (acquire_network_slot(), TempDir::new().unwrap());
    let mut command = create_command(directory.path(), "testnet run --output-directory output");
    command.arg(
        get_scenario_directory().join(format!("litecoin-{}-small.toml", name.replace('_', "-"))),
    );
    let kind = select_node_binary(&mut command);
    run_command(command.args(["--set", &format!("work_chain.kind = '{kind}'")]), 0);
    let report = read_json(&directory.path().join("output/report.json"));
    assert!(report["deposit_count"].as_u64() > Some(100), "{report}");
    assert!(report["checked_tip_change_count"].as_u64() > Some(0), "{report}");
    assert_eq!(report["credited_count"], report["deposit_count"]);
}

macro_rules! define_scenario_tests {
    ($($name:ident),*) => {$(
        #[test]
        #[ignore = "needs litecoind, from the Debian package of that name"]
        fn $name() {
            assert_scenario_passes(stringify!($name));
        }
    )*};
}

define_scenario_tests!(calm, deep_fork, censor, handoff_reorg, faults);

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn demo_keeps_the_deposit_that_the_border_node_loses() {
    let (_slot, directory) = (acquire_network_slot(), TempDir::new().unwrap());
    let text = run_command(
        &mut create_work_chain_command(directory.path(), "demo --output-directory demo"),
        0,
    );
    assert!(text.contains("The border node has followed the fork"), "{text}");
    assert!(text.contains("Nothing credited was reverted."), "{text}");
}

#[test]
fn missing_node_binary_is_named_with_its_package() {
    let directory = TempDir::new().unwrap();
    let arguments = "testnet init network --work-chain litecoin --node-binary missing";
    let text = run_command(&mut create_command(directory.path(), arguments), 1);
    assert!(text.contains("apt-get install litecoind") && text.contains("missing"), "{text}");
}

#[test]
fn action_of_the_other_chain_is_refused() {
    for (name, action, expected) in [
        ("calm", "empty_blocks", "need a work_chain"),
        ("litecoin-calm", "empty_blocks", "mweb = false"),
        ("litecoin-calm", "partition", "only on the built-in chain"),
    ] {
        let directory = TempDir::new().unwrap();
        let mut command = create_command(directory.path(), "testnet run --output-directory output");
        command.arg(get_scenario_directory().join(format!("{name}-small.toml"))).arg("--set");
        command.arg(format!(
            "faults.a = {{ start = '1s', target = {{ groups = ['signers'] }}, action = {{ kind = '{action}' }} }}"
        ));
        let text = run_command(&mut command, 1);
        assert!(text.contains(expected), "{text}");
    }
}
