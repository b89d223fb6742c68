//! The steps of `docs/bitcoin.md`, from a chain that has a history to a recovery.

use std::{fs, path::Path};

use pawl_api::{
    methods::{GetCommittee, GetStatus},
    work_chain::{GetLockedStake, SendRawTransaction},
};
use pawl_bitcoin::Network;
use pawl_bitcoin_driver::identify_network;
use pawl_node::{
    NodeConfig,
    config::{RpcConfig, WorkChainConfig},
    keystore::KdfCost,
    signer_files::create_signer_files,
};
use pawl_signer::{BlsSecretKey, SecretKey};
use pawl_testnet::{
    ports::reserve_ports,
    process::Process,
    work_chain::{WorkNode, ensure_wallet, miner::run_miner},
};
use serde_json::json;
use tempfile::TempDir;

use super::fixture::*;
use crate::support::*;

/// Runs `pawl` with the node's wallet, asserts the exit code and returns all that it printed.
#[track_caller]
pub fn run_with_wallet(
    directory: &Path,
    node: &WorkNode,
    arguments: &str,
    expected_code: i32,
) -> String {
    let mut command = create_command(directory, arguments);
    run_command(command.env("PAWL_WORK_CHAIN_URL", node.get_rpc_url()), expected_code)
}

#[track_caller]
pub fn assert_refused(directory: &Path, node: &WorkNode, arguments: &str, expected: &str) {
    let text = run_with_wallet(directory, node, arguments, 1);
    assert!(text.contains(expected), "{text}");
}

/// Creates `NAME/keystore.json`, its guard and `NAME.json`, its registration.
pub fn register_key(directory: &Path, name: &str, owner: &str) -> BlsSecretKey {
    let (key, path) = (BlsSecretKey::from_seed(&rand::random()), directory.join(name));
    create_signer_files(
        &key,
        "password",
        KdfCost::Trivial,
        &path.join("keystore.json"),
        &path.join("guard"),
    )
    .unwrap();
    let arguments = format!(
        "key register --keystore-file {name}/keystore.json --password-file password.txt --owner {owner} --output {name}.json"
    );
    run_command(&mut create_command(directory, &arguments), 0);
    key
}

/// Starts pawl beside `node`, with its peer port at `port` and its RPC at the next one.
pub fn start_pawl(
    directory: &Path,
    name: &str,
    node: &WorkNode,
    port: u16,
    bootstrap_port: Option<u16>,
) -> Process {
    let get_address = |port| std::net::SocketAddr::from(([127, 0, 0, 1], port));
    let mut config = NodeConfig::new("genesis.json", format!("{name}/data"));
    config.network.listen_address = get_address(port);
    config.network.bootstrap_addresses.extend(bootstrap_port.map(|port| get_address(port).into()));
    config.rpc = Some(RpcConfig { listen_address: get_address(port + 1), ..RpcConfig::default() });
    let enforcing_node = node.create_config(Path::new("."));
    config.work_chain = Some(WorkChainConfig {
        serves_miners: false,
        allow_forget_transaction: false,
        enforcing_node,
        border_node: None,
        final_only_node: None,
    });
    let signer = format!(
        "keystore_file = '{name}/keystore.json'\npassword_file = 'password.txt'\nguard_directory = '{name}/guard'"
    );
    fs::write(
        directory.join(format!("{name}.toml")),
        format!("{}\n[signer]\n{signer}", config.to_toml().unwrap()),
    )
    .unwrap();
    spawn_pawl(directory, &format!("node --config {name}.toml"), &format!("{name}.log"))
}

fn launch_network(directory: &Path, node: &WorkNode) {
    let address = call_node(node, "getnewaddress", json!(["", "bech32"]));
    let mine_blocks = |count| call_node(node, "generatetoaddress", json!([count, address]));
    mine_blocks(110);
    let lock = "stake lock --before-genesis --registration-file first.json --amount 2000000000 --duration 60days";
    let hash = run_with_wallet(directory, node, lock, 0)
        .lines()
        .find(|it| it.starts_with("0x"))
        .unwrap()
        .to_owned();
    assert!(run_with_wallet(directory, node, lock, 0).contains(&hash));
    assert_eq!(call_node(node, "getrawmempool", json!([])).as_array().unwrap().len(), 2);
    assert_refused(
        directory,
        node,
        &lock.replace("2000000000", "5000000"),
        "records another stake",
    );

    let new = "genesis new --name test --stake-file stake.json --confirmation-delay 500ms --term-length 4 \
               --set is_test_network=true --set block_interval=100ms --set stake.lock_time=1s --anchor-height";
    assert_refused(directory, node, &format!("{new} 110"), "is not mined yet");
    mine_blocks(2);
    assert_refused(directory, node, &format!("{new} 110"), "is in block 111, after the anchor");
    let created = run_with_wallet(directory, node, &format!("{new} 111"), 0);
    assert!(
        run_with_wallet(directory, node, "genesis check", 0)
            .contains(created.lines().next().unwrap())
    );
    let inflated = fs::read_to_string(directory.join("genesis.json"))
        .unwrap()
        .replace("\"2000000000\"", "\"3000000000\"");
    fs::write(directory.join("inflated.json"), inflated).unwrap();
    assert_refused(directory, node, "genesis check inflated.json", "holds 2000000000 units");
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn stakers_launch_a_network_join_it_leave_it_and_recover_it() {
    let (_slot, directory, ports) =
        (acquire_network_slot(), TempDir::new().unwrap(), reserve_ports(10).unwrap());
    let (directory, base_port) = (directory.path(), ports.base_port);
    let launcher = create_launcher(directory);
    let [node, late_node] = [("old", 4), ("late", 7)]
        .map(|(name, offset)| WorkNode::new(name.into(), name.into(), base_port + offset, 1));
    let _processes = [&node, &late_node].map(|node| start_work_node(&launcher, node, &[]));
    let network: Network = RUNTIME.block_on(async {
        ensure_wallet(&node.create_client(), None).await.unwrap();
        identify_network(&node.create_client()).await.unwrap()
    });
    fs::write(directory.join("password.txt"), "password").unwrap();
    let owner = run_with_wallet(directory, &node, "stake owner", 0);
    assert_eq!(run_with_wallet(directory, &node, "stake owner", 0), owner);
    register_key(directory, "first", owner.trim());
    launch_network(directory, &node);

    let first = start_pawl(directory, "first", &node, base_port, None);
    let miner = RUNTIME.spawn(run_miner(node.create_client(), network, 10.0, |_| Ok(())));
    let [url, late_url] = [1, 3].map(|offset| format!("http://127.0.0.1:{}", base_port + offset));
    wait_until("finality has started", || {
        call_pawl(&url, GetStatus {}).is_ok_and(|it| it.checkpoint_height > 0)
    });
    let record = call_pawl(&url, GetCommittee { height: Some(1) }).unwrap();
    fs::write(directory.join("record.json"), json!(record).to_string()).unwrap();
    let change = "change new delay.json --committee record.json --set confirmation_delay=200ms";
    let text = run_with_wallet(directory, &node, change, 0);
    let hash = text.lines().find(|line| line.starts_with("0x")).unwrap();
    let config = fs::read_to_string(directory.join("first.toml")).unwrap();
    let approval = format!("\n[[signer.approved_changes]]\nfile = 'delay.json'\nhash = '{hash}'\n");
    fs::write(directory.join("first.toml"), config + &approval).unwrap();
    drop(first);
    let first = spawn_pawl(directory, "node --config first.toml", "first.log");
    wait_until("the change is in force", || {
        call_pawl(&url, GetStatus {}).is_ok_and(|it| it.confirmation_delay_ms == 200)
    });

    // The second signer's node starts with an empty chain, and its key has no stake yet.
    let public_key = register_key(directory, "second", owner.trim()).get_public_key();
    let second = start_pawl(directory, "second", &late_node, base_port + 2, Some(base_port));
    let lock = format!("stake lock --rpc-url {url} --registration-file second.json");
    assert_refused(
        directory,
        &node,
        &format!("{lock} --output a.json --amount 1000000 --duration 1h"),
        "one seat's share",
    );
    assert_refused(
        directory,
        &node,
        &format!("{lock} --output a.json --amount 100000000 --duration 1s"),
        "is never drawn",
    );
    run_with_wallet(
        directory,
        &node,
        &format!("{lock} --output long.json --amount 100000000 --duration 1h"),
        0,
    );
    run_with_wallet(
        directory,
        &node,
        &format!("{lock} --output short.json --amount 50000000 --duration 12s"),
        0,
    );
    let get_stake = || call_pawl(&late_url, GetLockedStake { public_key }).ok().flatten();
    wait_until("the key has a seat", || get_stake().is_some_and(|stake| stake.seats > 0));
    assert_eq!(
        call_node(&late_node, "getblockhash", json!([50])),
        call_node(&node, "getblockhash", json!([50]))
    );
    let show = |name| {
        run_with_wallet(
            directory,
            &node,
            &format!("stake show --rpc-url {url} --stake-file {name}"),
            0,
        )
    };
    assert!(show("long.json").contains("Counted       100000000 units"), "{}", show("long.json"));
    let withdraw = format!("stake withdraw --rpc-url {url} --stake-file");
    assert_refused(directory, &node, &format!("{withdraw} long.json"), "the stake is locked until");

    wait_until("the short lock has ended", || show("short.json").contains("free to withdraw"));
    wait_until("it no longer counts", || {
        get_stake().is_some_and(|stake| stake.amount.0 == 100_000_000)
    });
    let renew = format!(
        "stake renew --rpc-url {url} --stake-file short.json --output renewed.json --duration 12s"
    );
    run_with_wallet(directory, &node, &renew, 0);
    assert!(show("short.json").contains("spent"));
    wait_until("the renewed lock has ended", || show("renewed.json").contains("free to withdraw"));
    let text = run_with_wallet(directory, &node, &format!("{withdraw} renewed.json"), 0);
    let hash = text.lines().find_map(|line| line.strip_prefix("0x")).unwrap();
    let amount = call_node(&node, "gettransaction", json!([hash]))["amount"].as_f64().unwrap();
    assert!((0.49..0.5).contains(&amount), "{amount}");
    wait_until("only the long lock remains", || {
        get_stake().is_some_and(|stake| stake.outputs.len() == 1)
    });

    // The node no longer recognizes a transaction whose outputs are all spent.
    let transaction =
        read_json(&directory.join("renewed.json"))["transactions"][0].as_str().unwrap().into();
    call_pawl(&url, SendRawTransaction { transaction }).unwrap();
    super::recovery::recover_network(directory, [(&node, first), (&late_node, second)], &late_url);
    miner.abort();
}
