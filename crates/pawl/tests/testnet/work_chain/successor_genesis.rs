//! A genesis that continues or replaces a network: `docs/recovery.md` and `docs/activation.md`.

use std::{
    fs,
    path::Path,
    time::{Duration, SystemTime},
};

use pawl_api::{
    methods::{GetCertificate, GetStatus},
    work_chain::GetLockedStake,
};
use pawl_testnet::{
    ports::{PortRange, reserve_ports},
    process::Process,
    work_chain::WorkNode,
};
use serde_json::{Value, json};
use tempfile::TempDir;

use super::{
    enforcement::copy_blocks, fixture::*, operator::*, recovery::wait_for_finality,
    stake_refusals::start_wallet,
};
use crate::support::*;

const NEW_GENESIS: &str = "genesis new --name test --confirmation-delay 500ms";

/// The key `first`, whose lock is `first-stake.json`, is the only signer of `genesis.json`.
struct SoleSigner {
    _process: Process,
    node: WorkNode,
    ports: PortRange,
    url: String,
    directory: TempDir,
}

impl SoleSigner {
    /// Locks the stake of `first`, and of `second`, which the genesis omits, for `duration`.
    fn new(duration: &str) -> Self {
        let directory = TempDir::new().unwrap();
        let (ports, node, _process) = start_wallet(directory.path(), &[]);
        let url = format!("http://127.0.0.1:{}", ports.base_port + 1);
        let network = Self { _process, node, ports, url, directory };
        register_key(network.get_path(), "second", network.run_pawl("stake owner").trim());
        for (name, amount) in [("first", 600_000_000), ("second", 400_000_000)] {
            network.run_pawl(&format!(
                "stake lock --before-genesis --registration-file {name}.json --amount {amount} \
                 --duration {duration} --output {name}-stake.json"
            ));
            network.mine_blocks(1);
        }
        network.run_pawl(&format!(
            "{NEW_GENESIS} --stake-file first-stake.json --anchor-height 103 --time {} \
             --set is_test_network=true --set stake.lock_time=1s",
            humantime::format_rfc3339_seconds(SystemTime::now() - Duration::from_secs(3600))
        ));
        network
    }

    fn get_path(&self) -> &Path {
        self.directory.path()
    }

    #[track_caller]
    fn run_pawl(&self, arguments: &str) -> String {
        run_with_wallet(self.get_path(), &self.node, arguments, 0)
    }

    #[track_caller]
    fn assert_refused(&self, arguments: &str, expected: &str) {
        assert_refused(self.get_path(), &self.node, arguments, expected);
    }

    fn mine_blocks(&self, count: u64) -> Value {
        let address = call_node(&self.node, "getnewaddress", json!([]));
        call_node(&self.node, "generatetoaddress", json!([count, address]))
    }

    fn start_signer(&self) -> Process {
        start_pawl(self.get_path(), "first", &self.node, self.ports.base_port, None)
    }

    fn finalize_block(&self) -> Value {
        let hash = self.mine_blocks(1)[0].take();
        wait_for_finality(&self.node, &self.url);
        hash
    }

    /// Starts the signer, and finalizes a block. Returns the command that recovers from that certificate.
    fn certify_anchor(&self) -> (Process, String) {
        let signer = self.start_signer();
        self.finalize_block();
        (signer, self.save_certificate(1).1)
    }

    /// Returns the pivot height of the checkpoint at `height`, and the command that recovers from it.
    fn save_certificate(&self, height: u64) -> (u64, String) {
        let certificate = call_pawl(&self.url, GetCertificate { height: Some(height) }).unwrap();
        fs::write(self.get_path().join("last.json"), json!(certificate).to_string()).unwrap();
        let anchor_height = certificate.checkpoint.pivot_height;
        let options = format!("--last-certificate last.json --anchor-height {anchor_height}");
        (anchor_height, format!("{NEW_GENESIS} {options} --stake-file first-stake.json"))
    }

    /// Renews the guard of `first` for the genesis `name`, and gives its node that file and no data.
    fn select_genesis(&self, name: &str) {
        self.run_pawl(&format_key_command("first", &format!("renew-guard {name}")));
        fs::copy(self.get_path().join(name), self.get_path().join("genesis.json")).unwrap();
        let data_directory = self.get_path().join("first/data");
        if data_directory.exists() {
            fs::remove_dir_all(data_directory).unwrap();
        }
    }
}

fn format_key_command(name: &str, arguments: &str) -> String {
    format!("key {arguments} --keystore-file {name}/keystore.json --guard-directory {name}/guard")
}

#[test]
#[ignore = "needs litecoind"]
fn recovery_keeps_a_signed_block_against_a_heavier_fork() {
    let (_slot, network) = (acquire_network_slot(), SoleSigner::new("60days"));
    let (directory, node, url) = (network.get_path(), &network.node, &network.url);
    let (signer, command) = network.certify_anchor();
    // The survivor has signed this block, and its certificate is lost.
    let signed_hash = network.finalize_block();
    drop(signer);
    network.run_pawl(&format_key_command("first", "export-guard export.json"));
    network.run_pawl(&format!("{command} --guard export.json --output recovered.json"));
    // A replacement keeps the block too, although the renewed guard no longer records it.
    network.select_genesis("recovered.json");
    network.run_pawl(&format_key_command("first", "export-guard renewed.json"));
    network.run_pawl(&format!(
        "{command} --guard renewed.json --replaces recovered.json --output replaced.json"
    ));
    network.select_genesis("replaced.json");

    let ports = reserve_ports(8).unwrap();
    let other_node = WorkNode::new("other".into(), "other".into(), ports.base_port + 2, 1);
    let _other_process = start_work_node(&create_launcher(directory), &other_node, &[]);
    copy_blocks(node, &other_node, 1);
    call_node(node, "invalidateblock", json!([signed_hash]));
    network.mine_blocks(3);
    // The signer's node gets the fork, and never the signed block.
    let signer_node = WorkNode::new("forked".into(), "forked".into(), ports.base_port + 5, 1);
    let _forked_process = start_work_node(&create_launcher(directory), &signer_node, &[]);
    copy_blocks(node, &signer_node, 1);

    let _signer = start_pawl(directory, "first", &signer_node, network.ports.base_port, None);
    wait_until("the signer has read the fork", || {
        call_pawl(url, GetStatus {}).is_ok_and(|it| it.tip_height == 107)
    });
    // Several confirmation delays.
    std::thread::sleep(Duration::from_secs(3));
    assert_eq!(call_pawl(url, GetStatus {}).unwrap().checkpoint_height, 0);

    let bootstrap_port = Some(network.ports.base_port);
    let _peer = start_pawl(directory, "second", &other_node, ports.base_port, bootstrap_port);
    wait_until("the network has a certificate", || {
        call_pawl(url, GetStatus {}).is_ok_and(|it| it.checkpoint_height > 0)
    });
    assert_eq!(call_node(&signer_node, "getbestblockhash", json!([])), signed_hash);
    let address = call_node(node, "getnewaddress", json!([]));
    call_node(&signer_node, "generatetoaddress", json!([1, address]));
    wait_for_finality(&signer_node, url);
}

#[test]
#[ignore = "needs litecoind"]
fn recovery_reads_its_signed_block_from_a_side_branch() {
    let (_slot, network) = (acquire_network_slot(), SoleSigner::new("60days"));
    drop(network.certify_anchor());
    // These are mined while the signer is stopped, so that a checkpoint covers several blocks.
    let signed_hash = network.mine_blocks(3)[2].take();
    let signer = network.start_signer();
    wait_for_finality(&network.node, &network.url);
    let height = call_pawl(&network.url, GetStatus {}).unwrap().checkpoint_height;
    let (anchor_height, command) = network.save_certificate(height - 1);
    let first_hash = call_node(&network.node, "getblockhash", json!([anchor_height + 1]));
    drop(signer);
    network.run_pawl(&format_key_command("first", "export-guard export.json"));
    network.run_pawl(&format!("{command} --guard export.json --output recovered.json"));
    network.select_genesis("recovered.json");
    call_node(&network.node, "invalidateblock", json!([first_hash]));
    network.mine_blocks(5);
    call_node(&network.node, "reconsiderblock", json!([first_hash]));
    assert_ne!(call_node(&network.node, "getbestblockhash", json!([])), signed_hash);

    let _signer = network.start_signer();
    wait_until("the network has a certificate", || {
        call_pawl(&network.url, GetStatus {}).is_ok_and(|it| it.checkpoint_height > 0)
    });
    assert_eq!(call_node(&network.node, "getbestblockhash", json!([])), signed_hash);
    network.finalize_block();
}

#[test]
#[ignore = "needs litecoind"]
fn recovery_reports_an_unsigned_export_and_refuses_one_for_another_time() {
    let (_slot, network) = (acquire_network_slot(), SoleSigner::new("60days"));
    let (signer, command) = network.certify_anchor();
    drop(signer);
    let [cancelled_time, time] = [60, 0]
        .map(|age| humantime::format_rfc3339_seconds(SystemTime::now() - Duration::from_secs(age)));
    let format_signing = |time| format!("--password-file password.txt --recovery-time {time}");
    let export_guard = |name: &str, options: &str| {
        network.run_pawl(&format_key_command("first", &format!("export-guard {name} {options}")));
        format!("{command} --time {time} --guard {name} --output {name}.json")
    };
    let report = network.run_pawl(&export_guard("unsigned", ""));
    assert!(report.contains("UNSIGNED"), "{report}");
    let report = network.run_pawl(&export_guard("signed", &format_signing(&time)));
    assert!(!report.contains("UNSIGNED"), "{report}");
    let arguments = export_guard("cancelled", &format_signing(&cancelled_time));
    network.assert_refused(&arguments, "is signed for the recovery at");
}

#[test]
#[ignore = "needs litecoind"]
fn recovery_admits_a_lost_guard_and_is_replaced_if_it_gets_no_certificate() {
    let (_slot, network) = (acquire_network_slot(), SoleSigner::new("60days"));
    let (signer, command) = network.certify_anchor();
    drop(signer);
    network.run_pawl(&format_key_command("first", "export-guard export.json"));
    let both = format!("{command} second-stake.json --output both.json --guard export.json");
    network.assert_refused(&both, "have 180 seats, and the network needs 201");

    let guard_directory = network.get_path().join("second/guard");
    let export_lost_guard = |name: &str| {
        fs::remove_dir_all(&guard_directory).unwrap();
        fs::create_dir(&guard_directory).unwrap();
        network.run_pawl(&format_key_command("second", &format!("export-guard {name}")));
    };
    export_lost_guard("lost.json");
    network.run_pawl(&format!("{both} lost.json"));
    let renew_second = format_key_command("second", "renew-guard both.json");
    network.run_pawl(&renew_second);
    // The key may have signed on that chain before this second loss.
    export_lost_guard("lost-again.json");
    network.assert_refused(&renew_second, "lists no export");
    network.assert_refused(&format!("{both} lost.json lost-again.json"), "two guard exports");

    network.select_genesis("both.json");
    network.run_pawl(&format_key_command("first", "export-guard renewed.json"));
    let command = format!("{command} --guard renewed.json --output alone.json");
    network.assert_refused(&command, "give its genesis as --replaces");
    network.run_pawl(&format!("{command} --replaces both.json"));
    network.select_genesis("alone.json");
    let signer = network.start_signer();
    network.finalize_block();
    drop(signer);
    network.run_pawl(&format_key_command("first", "export-guard final.json"));
    network
        .assert_refused(&format_key_command("first", "renew-guard both.json"), "lists no export");
}

#[test]
#[ignore = "needs litecoind"]
fn recovery_counts_an_ended_lock_also_if_it_was_renewed_during_the_halt() {
    let (_slot, network) = (acquire_network_slot(), SoleSigner::new("1s"));
    let (signer, command) = network.certify_anchor();
    drop(signer);
    network.run_pawl(&format_key_command("first", "export-guard export.json"));
    let command = format!("{command} --guard export.json --output");
    let chain_id = network.run_pawl(&format!("{command} unspent.json"));

    wait_until("the lock has ended", || {
        network.mine_blocks(1);
        network.run_pawl("stake show --stake-file first-stake.json").contains("free to withdraw")
    });
    network.run_pawl(
        "stake renew --before-genesis --stake-file first-stake.json --output new-stake.json --duration 60days",
    );
    let find_chain_id = |text: &str| text.lines().find(|it| it.starts_with("0x")).map(String::from);
    for name in ["pending.json", "mined.json"] {
        let text = network.run_pawl(&format!("{command} {name}"));
        assert_eq!(find_chain_id(&text).unwrap(), find_chain_id(&chain_id).unwrap());
        network.mine_blocks(1);
    }
    let mut file = read_json(&network.get_path().join("first-stake.json"));
    file["stake"]["amount"] = json!("900000000");
    fs::write(network.get_path().join("inflated.json"), file.to_string()).unwrap();
    let inflated = command.replace("first-stake.json", "inflated.json");
    network.assert_refused(&format!("{inflated} other.json"), "is spent");

    network.select_genesis("mined.json");
    let _signer = network.start_signer();
    network.finalize_block();
    let file = read_json(&network.get_path().join("new-stake.json"));
    let public_key =
        serde_json::from_value(file["stake"]["registration"]["public_key"].clone()).unwrap();
    wait_until("only the new lock counts", || {
        let stake = call_pawl(&network.url, GetLockedStake { public_key }).ok().flatten();
        stake.is_some_and(|it| json!(it.amount) == file["stake"]["amount"])
    });
}

#[test]
#[ignore = "needs litecoind"]
fn guard_moves_to_a_later_genesis_and_never_back() {
    let (_slot, network) = (acquire_network_slot(), SoleSigner::new("60days"));
    drop(network.certify_anchor());
    fs::rename(network.get_path().join("genesis.json"), network.get_path().join("0.json")).unwrap();
    let start_time = SystemTime::now();
    for index in [1, 2] {
        let time = humantime::format_rfc3339_seconds(start_time + Duration::from_secs(index));
        network.run_pawl(&format!(
            "{NEW_GENESIS} --stake-file first-stake.json --anchor-height 104 --time {time} --output {index}.json"
        ));
    }
    let renew = |arguments| format_key_command("first", &format!("renew-guard {arguments}"));
    // A move leaves an exported directory behind, which must not become a second guard.
    network.run_pawl(&format_key_command("first", "export-guard export-0.json"));
    network.assert_refused(&renew("1.json"), "another one may sign");
    network.run_pawl(&format_key_command("first", "import-guard export-0.json"));
    network.select_genesis("1.json");

    // This genesis expires before the signer has voted.
    for arguments in ["0.json", "2.json", "2.json --previous-genesis 0.json"] {
        network.assert_refused(&renew(arguments), "records no vote");
    }
    network.assert_refused(&renew("0.json --previous-genesis 1.json"), "may have signed");
    network.run_pawl(&renew("2.json --previous-genesis 1.json"));
    fs::copy(network.get_path().join("2.json"), network.get_path().join("genesis.json")).unwrap();
    let signer = network.start_signer();
    network.finalize_block();
    drop(signer);

    for arguments in ["0.json", "1.json"] {
        network.assert_refused(&renew(arguments), "may have signed");
    }
    network.assert_refused(&renew("2.json"), "already belongs");
}
