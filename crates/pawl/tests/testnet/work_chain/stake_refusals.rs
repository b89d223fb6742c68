//! `pawl stake lock` strands no coins, and succeeds only for a lock that counts.

use std::{fs, path::Path, time::Duration};

use pawl_api::{
    methods::GetStatus,
    work_chain::{GetLockedStake, GetWorkChain},
};
use pawl_bitcoin::OwnerKey;
use pawl_bitcoin_driver::identify_network;
use pawl_certificate::Address;
use pawl_signer::SecretKey;
use pawl_testnet::{
    ports::{PortRange, reserve_ports},
    process::Process,
    work_chain::{WorkNode, ensure_wallet, miner::run_miner},
};
use serde_json::{Value, json};
use tempfile::TempDir;

use super::{fixture::*, operator::*};
use crate::support::*;

const LOCK: &str = "stake lock --before-genesis --registration-file first.json --amount 500000000 --duration 60days";

fn mine_blocks(node: &WorkNode, count: u32) {
    let address = call_node(node, "getnewaddress", json!(["", "bech32"]));
    call_node(node, "generatetoaddress", json!([count, address]));
}

fn count_pending(node: &WorkNode) -> Value {
    call_node(node, "getmempoolinfo", json!([]))["size"].clone()
}

/// Starts a node whose wallet has one mature coin, and registers the key `first`.
pub fn start_wallet(directory: &Path, arguments: &[&str]) -> (PortRange, WorkNode, Process) {
    let ports = reserve_ports(5).unwrap();
    let node = WorkNode::new("wallet".into(), "wallet".into(), ports.base_port + 2, 1);
    let process = start_work_node(&create_launcher(directory), &node, arguments);
    RUNTIME.block_on(async { ensure_wallet(&node.create_client(), None).await.unwrap() });
    fs::write(directory.join("password.txt"), "password").unwrap();
    register_key(directory, "first", run_with_wallet(directory, &node, "stake owner", 0).trim());
    mine_blocks(&node, 101);
    (ports, node, process)
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn lock_at_the_highest_fee_rate_is_complete_or_pays_nothing() {
    let (_slot, directory) = (acquire_network_slot(), TempDir::new().unwrap());
    let (_ports, node, _process) = start_wallet(directory.path(), &[]);
    // The length of each signature decides whether a transaction exceeds the node's limit.
    for index in 0..8 {
        let arguments = format!("{LOCK} --fee-rate 10000 --output {index}.json");
        let mut command = create_command(directory.path(), &arguments);
        let output = command.env("PAWL_WORK_CHAIN_URL", node.get_rpc_url()).output().unwrap();
        assert_eq!(count_pending(&node), 2 * u8::from(output.status.success()), "{output:?}");
        mine_blocks(&node, 1);
    }
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn nothing_is_paid_for_a_lock_that_the_node_would_refuse() {
    let _slot = acquire_network_slot();
    for (arguments, payment_count) in
        [(&["-datacarrier=0", "-acceptnonstdtxn=0"][..], 0), (&[], 24)]
    {
        let directory = TempDir::new().unwrap();
        let (_ports, node, _process) = start_wallet(directory.path(), arguments);
        for _ in 0..payment_count {
            let address = call_node(&node, "getnewaddress", json!(["", "bech32"]));
            let balance = call_node(&node, "getbalance", json!([]));
            call_node(&node, "sendtoaddress", json!([address, balance, "", "", true]));
        }
        assert_refused(directory.path(), &node, LOCK, "would refuse the lock");
        assert_eq!(count_pending(&node), payment_count);
        assert!(!directory.path().join("stake.json").exists());
    }
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn repeated_command_completes_a_lock_whose_payment_is_sent() {
    let (_slot, directory) = (acquire_network_slot(), TempDir::new().unwrap());
    let (_ports, node, _process) = start_wallet(directory.path(), &["-limitancestorcount=3"]);
    for _ in 0..2 {
        let address = call_node(&node, "getnewaddress", json!(["", "bech32"]));
        call_node(&node, "sendtoaddress", json!([address, 49.9]));
    }
    assert_refused(directory.path(), &node, LOCK, "repeat the command to complete the lock");
    mine_blocks(&node, 1);
    run_with_wallet(directory.path(), &node, LOCK, 0);
    assert_eq!(count_pending(&node), 1);
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn nothing_is_paid_for_a_lock_that_exceeds_the_descendant_limit() {
    let (_slot, directory) = (acquire_network_slot(), TempDir::new().unwrap());
    let (_ports, node, _process) = start_wallet(directory.path(), &[]);
    let create_output = |amount: f64| {
        (
            call_node(&node, "getnewaddress", json!(["", "bech32"])).as_str().unwrap().to_owned(),
            amount,
        )
    };
    call_node(
        &node,
        "sendmany",
        json!(["", Value::from_iter((0..23).map(|_| create_output(0.1)))]),
    );
    // The lock must spend the change of that transaction, which gets 23 children here.
    let coins = call_node(&node, "listunspent", json!([0]));
    for coin in coins.as_array().unwrap().iter().filter(|it| it["amount"] == 0.1) {
        let outputs = Value::from_iter([create_output(0.099)]);
        let unsigned = call_node(&node, "createrawtransaction", json!([[coin], outputs]));
        let signed = call_node(&node, "signrawtransactionwithwallet", json!([unsigned]));
        call_node(&node, "sendrawtransaction", json!([signed["hex"]]));
    }
    let coins = call_node(&node, "listunspent", json!([0, 0, [], true, { "maximumAmount": 1 }]));
    call_node(&node, "lockunspent", json!([false, coins]));
    assert_refused(directory.path(), &node, LOCK, "nothing is paid");
    assert_eq!(count_pending(&node), 24);
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn nothing_is_paid_for_a_lock_whose_fee_is_too_low() {
    if !is_litecoin() {
        return;
    }
    let (_slot, directory) = (acquire_network_slot(), TempDir::new().unwrap());
    let (_ports, node, _process) = start_wallet(directory.path(), &["-minrelaytxfee=0.00002"]);
    // The change would be dust, so it raises the payment's fee above the minimum.
    let arguments = LOCK.replace("500000000", "4999998000") + " --fee-rate 1";
    assert_refused(directory.path(), &node, &arguments, "would refuse the lock");
    assert_eq!(count_pending(&node), 0);
}

/// Launches a network whose one signer has 5 coins of stake, and returns it with its RPC URL.
fn launch_signer(directory: &Path, node: &WorkNode, ports: &PortRange) -> (Process, String) {
    run_with_wallet(directory, node, LOCK, 0);
    mine_blocks(node, 2);
    let new = "genesis new --name test --stake-file stake.json --confirmation-delay 500ms --term-length 4 \
               --set is_test_network=true --set block_interval=100ms --set stake.lock_time=1h --anchor-height 102";
    run_with_wallet(directory, node, new, 0);
    let signer = start_pawl(directory, "first", node, ports.base_port, None);
    let url = format!("http://127.0.0.1:{}", ports.base_port + 1);
    wait_until("finality has started", || {
        call_pawl(&url, GetStatus {}).is_ok_and(|it| it.checkpoint_height > 0)
    });
    (signer, url)
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn lock_below_the_share_of_one_seat_is_not_reported_as_counted() {
    let (_slot, directory) = (acquire_network_slot(), TempDir::new().unwrap());
    let (directory, (ports, node, _process)) =
        (directory.path(), start_wallet(directory.path(), &[]));
    let (_signer, url) = launch_signer(directory, &node, &ports);
    register_key(directory, "small", run_with_wallet(directory, &node, "stake owner", 0).trim());
    let lock = "stake lock --registration-file small.json --output a.json --amount 1000000 --duration 1day";
    // Without the check, as if the share had risen before the lock was mined.
    run_with_wallet(directory, &node, &format!("{lock} --before-genesis"), 0);
    mine_blocks(&node, 1);
    assert_refused(directory, &node, &format!("{lock} --rpc-url {url}"), "one seat's share");
}

/// A second key has 32% of the stake in a lock that has ended, and its signer never runs.
struct AbsentSigner {
    _processes: [Process; 2],
    _ports: PortRange,
    node: WorkNode,
    url: String,
    public_key: pawl_certificate::PublicKey,
}

impl AbsentSigner {
    fn launch_network(directory: &Path) -> Self {
        let (_ports, node, process) = start_wallet(directory, &[]);
        let run_pawl = |arguments: &str| run_with_wallet(directory, &node, arguments, 0);
        let public_key =
            register_key(directory, "absent", run_pawl("stake owner").trim()).get_public_key();
        run_pawl(&LOCK.replace("500000000", "680000000"));
        run_pawl(
            "stake lock --before-genesis --registration-file absent.json --amount 320000000 --duration 1s \
             --output absent-stake.json",
        );
        mine_blocks(&node, 2);
        let time = std::time::SystemTime::now() - Duration::from_secs(7200);
        run_pawl(&format!(
            "genesis new --name test --stake-file stake.json absent-stake.json --confirmation-delay 500ms \
             --term-length 4 --set is_test_network=true --set block_interval=100ms --set stake.lock_time=1h \
             --anchor-height 102 --time {}",
            humantime::format_rfc3339_seconds(time)
        ));
        let signer = start_pawl(directory, "first", &node, _ports.base_port, None);
        let url = format!("http://127.0.0.1:{}", _ports.base_port + 1);
        let network = Self { _processes: [signer, process], _ports, node, url, public_key };
        network.mine_until("the second term has started", || {
            call_pawl(&network.url, GetStatus {}).is_ok_and(|it| it.term > 0)
        });
        let show = "stake show --stake-file absent-stake.json";
        network.mine_until("the lock has ended", || {
            run_with_wallet(directory, &network.node, show, 0).contains("free to withdraw")
        });
        network
    }

    fn mine_until(&self, description: &str, is_done: impl Fn() -> bool) {
        wait_until(description, || {
            mine_blocks(&self.node, 1);
            is_done()
        });
    }

    /// Runs `pawl stake` while blocks are mined.
    fn run_stake_command(&self, directory: &Path, arguments: &str, expected_code: i32) -> String {
        let arguments = format!("stake {arguments} --rpc-url {}", self.url);
        std::thread::scope(|scope| {
            let command =
                scope.spawn(|| run_with_wallet(directory, &self.node, &arguments, expected_code));
            self.mine_until("the command has ended", || command.is_finished());
            command.join().unwrap()
        })
    }
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn nothing_is_locked_for_a_suspended_key() {
    let (_slot, directory) = (acquire_network_slot(), TempDir::new().unwrap());
    let (directory, network) = (directory.path(), AbsentSigner::launch_network(directory.path()));
    network.mine_until("the key is suspended", || {
        let stake = call_pawl(&network.url, GetLockedStake { public_key: network.public_key });
        stake.ok().flatten().is_some_and(|it| it.is_suspended)
    });
    let lock =
        "lock --registration-file absent.json --amount 100000000 --duration 1day --output a.json";
    let text = network.run_stake_command(directory, lock, 1);
    assert!(text.contains("is suspended") && !directory.join("a.json").exists(), "{text}");
    let text = network.run_stake_command(directory, "show --stake-file absent-stake.json", 0);
    assert!(text.contains("no; its key is suspended"), "{text}");
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn lock_is_not_reported_as_counted_while_the_stake_is_short() {
    let (_slot, directory) = (acquire_network_slot(), TempDir::new().unwrap());
    let (directory, network) = (directory.path(), AbsentSigner::launch_network(directory.path()));
    network.run_stake_command(directory, "withdraw --stake-file absent-stake.json", 0);
    network.mine_until("70% of the stake lacks 2%", || {
        call_pawl(&network.url, GetWorkChain {}).is_ok_and(|it| it.stake_shortfall.0 == 20_000_000)
    });
    register_key(
        directory,
        "new",
        run_with_wallet(directory, &network.node, "stake owner", 0).trim(),
    );
    let lock = "lock --registration-file new.json --duration 1day";
    let text = network.run_stake_command(
        directory,
        &format!("{lock} --amount 10000000 --output a.json"),
        1,
    );
    assert!(text.contains("lacks 20000000 units") && text.contains("do not count"), "{text}");
    let show = |name| network.run_stake_command(directory, &format!("show --stake-file {name}"), 0);
    assert!(show("a.json").contains("no; after large withdrawals"), "{}", show("a.json"));
    assert!(show("stake.json").contains("Counted       680000000 units"), "{}", show("stake.json"));
    network.run_stake_command(directory, &format!("{lock} --amount 10000000 --output b.json"), 0);
    assert!(show("a.json").contains("Counted       10000000 units"), "{}", show("a.json"));
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn withdrawal_is_sent_again_after_its_output_is_spent() {
    let (_slot, directory) = (acquire_network_slot(), TempDir::new().unwrap());
    let (directory, network) = (directory.path(), AbsentSigner::launch_network(directory.path()));
    let node = &network.node;
    network.run_stake_command(directory, "withdraw --stake-file absent-stake.json --psbt", 0);
    network.run_stake_command(directory, "sign absent-stake.withdrawal.psbt", 0);
    let send = "send --stake-file absent-stake.json absent-stake.withdrawal.signed.psbt";
    let text = network.run_stake_command(directory, send, 0);
    let hash = text.lines().find_map(|line| line.strip_prefix("0x")).unwrap();
    let address = call_node(node, "getnewaddress", json!([]));
    let outputs = json!({ address.as_str().unwrap(): 3.19 });
    let unsigned =
        call_node(node, "createrawtransaction", json!([[{ "txid": hash, "vout": 0 }], outputs]));
    let signed = call_node(node, "signrawtransactionwithwallet", json!([unsigned]));
    call_node(node, "sendrawtransaction", json!([signed["hex"], 0]));
    mine_blocks(node, 1);
    assert!(network.run_stake_command(directory, send, 0).contains(hash));
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn lock_that_becomes_final_too_late_to_count_is_an_error() {
    let (_slot, directory) = (acquire_network_slot(), TempDir::new().unwrap());
    let (directory, (ports, node, _process)) =
        (directory.path(), start_wallet(directory.path(), &[]));
    let (_signer, url) = launch_signer(directory, &node, &ports);
    let lock = format!(
        "stake lock --rpc-url {url} --registration-file first.json --output late.json --amount 100000000 --duration 3602s"
    );
    std::thread::scope(|scope| {
        let command =
            scope.spawn(|| assert_refused(directory, &node, &lock, "do not count as stake"));
        wait_until("the lock is sent", || count_pending(&node) == 2);
        std::thread::sleep(Duration::from_secs(4));
        let network = RUNTIME.block_on(async { identify_network(&node.create_client()).await });
        let miner =
            RUNTIME.spawn(run_miner(node.create_client(), network.unwrap(), 10.0, |_| Ok(())));
        command.join().unwrap();
        miner.abort();
    });
    let show = format!("stake show --rpc-url {url} --stake-file late.json");
    let text = run_with_wallet(directory, &node, &show, 0);
    assert!(text.contains("no; when it became final, the lock ended within"), "{text}");
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn accepted_lock_survives_a_kill_of_its_node() {
    ["--wait=accepted", "--before-genesis"].into_iter().for_each(assert_lock_survives_a_kill);
}

fn assert_lock_survives_a_kill(option: &str) {
    let (_slot, directory) = (acquire_network_slot(), TempDir::new().unwrap());
    let (directory, (ports, node, process)) =
        (directory.path(), start_wallet(directory.path(), &[]));
    let (signer, url) = launch_signer(directory, &node, &ports);
    // Flushes the node's blocks, but not its mempool.
    call_node(&node, "gettxoutsetinfo", json!([]));
    let lock = format!(
        "stake lock --rpc-url {url} --registration-file first.json --output more.json --amount 100000000 --duration 1day {option}"
    );
    let hash = run_with_wallet(directory, &node, &lock, 0);
    drop((signer, process));
    let _process = start_work_node(&create_launcher(directory), &node, &[]);
    wait_until("the mempool is loaded", || {
        call_node(&node, "getmempoolinfo", json!([]))["loaded"] == true
    });
    let mempool = call_node(&node, "getrawmempool", json!([]));
    assert!(mempool.as_array().unwrap().contains(&json!(hash[2..66])), "{hash}: {mempool}");
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn backup_from_before_the_owner_key_was_labelled_can_lock_stake() {
    let (_slot, directory) = (acquire_network_slot(), TempDir::new().unwrap());
    let (_ports, node, _process) = start_wallet(directory.path(), &[]);
    let backup_path = directory.path().join("restored");
    fs::create_dir(&backup_path).unwrap();
    call_node(&node, "backupwallet", json!([backup_path.join("wallet.dat")]));
    // This key is in the backup's key pool.
    let address = call_node(&node, "getnewaddress", json!(["pawl stake owner", "bech32"]));
    let key: OwnerKey = serde_json::from_value(
        call_node(&node, "getaddressinfo", json!([address]))["pubkey"].take(),
    )
    .unwrap();
    register_key(directory.path(), "second", &key.compute_address().to_string());
    register_key(directory.path(), "foreign", &Address([7; 32]).to_string());
    let name = call_node(&node, "listwallets", json!([]))[0].take();
    call_node(&node, "unloadwallet", json!([name]));
    call_node(&node, "loadwallet", json!([backup_path]));

    assert_refused(directory.path(), &node, &LOCK.replace("first", "foreign"), "not this wallet's");
    run_with_wallet(directory.path(), &node, &LOCK.replace("first", "second"), 0);
    assert_eq!(count_pending(&node), 2);
}
