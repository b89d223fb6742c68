//! A chain adopts pawl, and an exchange bounds what it credits ahead of a stock node.

use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
    path::PathBuf,
    thread::sleep,
    time::Duration,
};

use pawl_api::{FinalityState, work_chain::GetWorkChain};
use pawl_bitcoin_driver::NodeHash;
use pawl_node::NodeConfig;
use pawl_testnet::{
    ports::{PortRange, reserve_ports},
    process::{Process, stop_processes},
    work_chain::{WorkNode, coins::derive_wallet_key, ensure_wallet},
};
use serde_json::{Value, json};

use super::{
    cluster::*,
    enforcement::copy_blocks,
    fixture::*,
    mining::*,
    node_faults::{mine_taproot_coin, mine_unsigned_spend, start_outdated_node},
};
use crate::support::*;

const COIN: u64 = 100_000_000;
const PUBLIC_SETTINGS: &str = "[signer]\nis_activation_approved = false\nmin_signal_percent = 80\n";
/// Several confirmation delays, for a test that expects no certificate or no credit.
const QUIET_PERIOD: Duration = Duration::from_secs(4);

/// One `pawl deposits`, with a database of its own.
struct Exchange {
    process: Process,
    log_path: PathBuf,
    metrics_port: PortRange,
}

impl Exchange {
    fn start(cluster: &Cluster, name: &str, options: &str) -> Self {
        let (directory, metrics_port) =
            (&cluster.launcher.network_directory, reserve_ports(1).unwrap());
        fs::write(directory.join("addresses.txt"), create_deposit_address(cluster) + "\n").unwrap();
        fs::write(directory.join("own-addresses.txt"), "").unwrap();
        let arguments = format!(
            "deposits --committee committee.json --addresses addresses.txt --own-addresses own-addresses.txt \
             --database {name}.sqlite --rpc-url {} --metrics-address 127.0.0.1:{} {options}",
            cluster.get_rpc_url(0),
            metrics_port.base_port
        );
        let log_name = format!("{name}.log");
        let process = spawn_pawl(directory, arguments.trim_end(), &log_name);
        Self { process, log_path: directory.join(log_name), metrics_port }
    }

    /// Returns the credited amounts in coins, in order.
    fn list_credits(&self) -> Vec<u64> {
        let text = fs::read_to_string(&self.log_path).unwrap();
        let credits = text.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
        credits.map(|it| it["amount"].as_str().unwrap().parse::<u64>().unwrap() / COIN).collect()
    }

    #[track_caller]
    fn wait_for_credits(&self, expected: &[u64]) {
        wait_until("the deposits are credited", || self.list_credits().len() >= expected.len());
        assert_eq!(self.list_credits(), expected);
    }

    /// Returns the whole response, or nothing before the service listens.
    fn read_route(&self, path: &str) -> String {
        let mut response = String::new();
        if let Ok(mut stream) = TcpStream::connect(("127.0.0.1", self.metrics_port.base_port)) {
            write!(stream, "GET {path} HTTP/1.0\r\n\r\n").unwrap();
            stream.read_to_string(&mut response).unwrap();
        }
        response
    }

    /// Waits for the state in which `PawlCreditingHeld` fires.
    #[track_caller]
    fn wait_until_held(&self) {
        wait_until("the limit holds a checkpoint that the stock node lacks", || {
            let metrics = self.read_route("/metrics");
            ["limit_reached 1", "stock_node_problem 1"]
                .iter()
                .all(|it| metrics.contains(&format!("\npawl_deposits_{it}")))
        });
        let response = self.read_route("/ready");
        assert!(response.contains(" 503 ") && response.contains("stock node"), "{response}");
    }
}

fn format_limit(cluster: &Cluster, coin_count: u64) -> String {
    let (url, amount) = (cluster.work_chain.stock_pool_node.get_rpc_url(), coin_count * COIN);
    format!("--stock-node-url {url} --min-confirmation-count 3 --max-unconfirmed-amount {amount}")
}

fn create_deposit_address(cluster: &Cluster) -> String {
    let script = bitcoin::ScriptBuf::from_bytes(vec![0x52]).to_p2wsh();
    cluster.launcher.chain.get_network().format_address(&script).unwrap()
}

pub fn open_customer_wallet(cluster: &Cluster, node: &WorkNode) {
    let key = Some(derive_wallet_key(cluster.work_chain.seed));
    RUNTIME.block_on(async { ensure_wallet(&node.create_client(), key).await }).unwrap();
}

/// Pays a deposit from the wallet of `node`, and mines it there. Returns once that block is final.
fn finalize_deposit(cluster: &Cluster, node: &WorkNode, coin_count: u64) {
    call_node(node, "sendtoaddress", json!([create_deposit_address(cluster), coin_count]));
    mine_blocks(node, 1);
    cluster.wait_for_final_tip(0, node);
}

fn edit_signer_config(cluster: &Cluster, old: &str, new: &str) {
    let path = cluster.launcher.network_directory.join("nodes/node-0/config.toml");
    let text = fs::read_to_string(&path).unwrap();
    assert!(text.contains(old), "{text}");
    fs::write(path, text.replace(old, new)).unwrap();
}

/// Mines one block through the gateway of `node`, and returns its hash.
fn mine_at_gateway(cluster: &Cluster, node: &WorkNode) -> Value {
    let block = solve_template(cluster, &wait_for_template(cluster, node));
    assert_eq!(submit_block(node, &block), None);
    json!(NodeHash(block.id.hash))
}

fn count_confirmations(node: &WorkNode, hash: &Value) -> i64 {
    call_node(node, "getblockheader", json!([hash]))["confirmations"].as_i64().unwrap()
}

/// Two stock miners find a block at one height. The border node has the one with a deposit of 10 coins, which
/// then loses to the other, with a conflicting payment. The next block has a deposit of 7 coins.
fn lose_race_with_deposit(cluster: &Cluster) {
    let (border, stock) = (&cluster.work_chain.border_node, &cluster.work_chain.stock_pool_node);
    open_customer_wallet(cluster, border);
    let coins = call_node(border, "listunspent", json!([]));
    let mut coins =
        coins.as_array().unwrap().iter().filter(|it| it["amount"].as_f64() > Some(11.0));
    let sign_payment = |coin: &Value, address: Value, coin_count: u64| {
        let change = format!("{:.8}", coin["amount"].as_f64().unwrap() - coin_count as f64 - 0.001);
        let outputs = json!([{ address.as_str().unwrap(): coin_count }, { coin["address"].as_str().unwrap(): change }]);
        let inputs = json!([{ "txid": coin["txid"], "vout": coin["vout"] }]);
        let unsigned = call_node(border, "createrawtransaction", json!([inputs, outputs]));
        json!([call_node(border, "signrawtransactionwithwallet", json!([unsigned]))["hex"]])
    };
    let (address, coin) = (json!(create_deposit_address(cluster)), coins.next().unwrap());
    let own_address = call_node(border, "getnewaddress", json!([]));
    call_node(stock, "sendrawtransaction", sign_payment(coin, own_address, 10));
    call_node(border, "sendrawtransaction", sign_payment(coin, address.clone(), 10));
    mine_blocks(border, 1);
    mine_blocks(stock, 1);
    cluster.wait_for_tip(0, border);
    sleep(QUIET_PERIOD);
    call_node(stock, "sendrawtransaction", sign_payment(coins.next().unwrap(), address, 7));
    mine_blocks(stock, 21);
    copy_blocks(stock, border, cluster.work_chain.anchor_height + 1);
    cluster.wait_for_tip(0, stock);
}

fn start_slow_chain() -> (Cluster, [Process; 3]) {
    let cluster = Cluster::create_with_options("--confirmation-delay 1s --block-rate 0.01");
    let work_chain = &cluster.work_chain;
    let nodes =
        [cluster.get_enforcing_node(0), &work_chain.border_node, &work_chain.stock_pool_node];
    let processes = nodes.map(|it| cluster.start_node(it));
    (cluster, processes)
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn nobody_loses_before_the_activation_and_its_first_checkpoints_credit_the_public_chain() {
    let (cluster, _processes) = start_slow_chain();
    let (node, work_chain) = (cluster.get_enforcing_node(0), &cluster.work_chain);
    let (border, stock) = (&work_chain.border_node, &work_chain.stock_pool_node);
    edit_signer_config(&cluster, "[signer]\n", PUBLIC_SETTINGS);
    let (signer, exchange) = (cluster.start_pawl(0), Exchange::start(&cluster, "exchange", ""));
    lose_race_with_deposit(&cluster);

    // A pool with a third of the hash rate enforces alone.
    let pool_hashes = [(); 6].map(|()| {
        let height = call_node(stock, "getblockcount", json!([])).as_u64().unwrap() + 1;
        let hash = mine_at_gateway(&cluster, node);
        wait_until("the border node has the block", || get_tip_hash(border) == hash);
        copy_blocks(border, stock, height);
        mine_blocks(stock, 2);
        copy_blocks(stock, border, height);
        cluster.wait_for_tip(0, stock);
        hash
    });
    assert!(pool_hashes.iter().all(|hash| count_confirmations(stock, hash) > 0));
    let assert_waiting = |expected_reason: &str, expected_percent| {
        sleep(QUIET_PERIOD);
        let status = cluster.get_status(0).unwrap();
        assert_eq!((status.checkpoint_height, status.finality), (0, FinalityState::Waiting));
        assert!(status.reason.contains(expected_reason), "{}", status.reason);
        let info = call_pawl(cluster.get_rpc_url(0), GetWorkChain {}).unwrap();
        assert_eq!((info.is_activated, info.signal_percent), (false, Some(expected_percent)));
        assert_eq!(exchange.list_credits(), [0; 0]);
    };
    assert_waiting("signer.is_activation_approved and signer.min_signal_percent", 0);

    stop_processes(vec![signer]);
    edit_signer_config(&cluster, "is_activation_approved = false", "is_activation_approved = true");
    let _signer = cluster.start_pawl(0);
    (pool_hashes.len()..1612).for_each(|_| drop(mine_at_gateway(&cluster, node)));
    assert_waiting("waits for signer.min_signal_percent of 80", 79);
    mine_at_gateway(&cluster, node);
    exchange.wait_for_credits(&[7]);
    let info = call_pawl(cluster.get_rpc_url(0), GetWorkChain {}).unwrap();
    assert_eq!((info.is_activated, info.signal_percent), (true, None));
    assert!(!fs::read_to_string(cluster.get_log_path(0)).unwrap().contains("does not signal"));
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn pool_is_served_from_30_days_before_the_genesis_time_and_after_its_expiry() {
    const DAY_MS: i64 = 24 * 3600 * 1000;
    let cluster = Cluster::create_files();
    let (node, directory) = (cluster.get_enforcing_node(1), &cluster.launcher.network_directory);
    let _processes = [node, &cluster.work_chain.border_node].map(|it| cluster.start_node(it));
    let mut genesis = read_json(&directory.join("genesis.json"));
    let (time_ms, config_path) =
        (genesis["time_ms"].as_i64().unwrap(), directory.join("nodes/node-1/config.toml"));
    let mut config = NodeConfig::load(&config_path).unwrap();
    config.chain_id = None;
    let border_node = cluster.work_chain.border_node.create_config(directory);
    config.work_chain.as_mut().unwrap().border_node = Some(border_node);
    let mut write_files = |day_count: i64, config: &NodeConfig| {
        genesis["time_ms"] = json!(time_ms + day_count * DAY_MS);
        fs::write(directory.join("genesis.json"), genesis.to_string()).unwrap();
        let data_directory = directory.join(format!("data-{day_count}"));
        fs::write(&config_path, NodeConfig { data_directory, ..config.clone() }.to_toml().unwrap())
            .unwrap();
    };
    // After the genesis time, the pool's other stack is its peer.
    let peer_path = directory.join("nodes/node-0/config.toml");
    let peer_config =
        NodeConfig { chain_id: None, signer: None, ..NodeConfig::load(&peer_path).unwrap() };
    fs::write(&peer_path, peer_config.to_toml().unwrap()).unwrap();
    for day_count in [30, -8] {
        write_files(day_count, &config);
        let _peer = (day_count < 0).then(|| cluster.start_pawl(0));
        let _pool = cluster.start_pawl(1);
        mine_at_gateway(&cluster, node);
    }
    for (day_count, expected) in [(31, "over 30 days in the future"), (-8, "trusted_checkpoint")] {
        write_files(day_count, &NodeConfig { mining: None, ..config.clone() });
        let output = run_command(
            &mut create_command(directory, "node --config nodes/node-1/config.toml"),
            1,
        );
        assert!(output.contains(expected), "{output}");
    }
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn block_that_loses_a_race_is_not_certified_on_a_chain_with_slow_blocks() {
    let (cluster, _processes) = start_slow_chain();
    let (_signer, exchange) = (cluster.start_pawl(0), Exchange::start(&cluster, "exchange", ""));
    lose_race_with_deposit(&cluster);
    exchange.wait_for_credits(&[7]);
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn heavier_fork_is_refused_and_holds_only_the_exchange_with_a_limit() {
    let cluster = Cluster::create_files();
    let (work_chain, node) = (&cluster.work_chain, cluster.get_enforcing_node(0));
    let (border, stock) = (&work_chain.border_node, &work_chain.stock_pool_node);
    let first_height = work_chain.anchor_height + 1;
    let _processes = [node, border, stock].map(|it| cluster.start_node(it));
    let signer = cluster.start_pawl(0);
    open_customer_wallet(&cluster, node);
    let unlimited = Exchange::start(&cluster, "unlimited", "--max-unconfirmed-amount unlimited");
    let limited = Exchange::start(&cluster, "limited", &format_limit(&cluster, 5));
    finalize_deposit(&cluster, node, 2);
    finalize_deposit(&cluster, node, 3);
    limited.wait_for_credits(&[2, 3]);

    let fork_tip = mine_blocks(stock, 7);
    copy_blocks(stock, border, first_height);
    finalize_deposit(&cluster, node, 1);
    unlimited.wait_for_credits(&[2, 3, 1]);
    limited.wait_until_held();
    assert_eq!(get_tip_hash(border), fork_tip);
    assert_eq!(wait_for_template(&cluster, node)["previousblockhash"], get_tip_hash(node));
    assert!(try_call_node(node, "getblockheader", json!([fork_tip])).is_err());

    // The database remembers the limit and what counts against it, and pawl the divergence.
    stop_processes(vec![signer, limited.process]);
    let _signer = cluster.start_pawl(0);
    let mut without_node = Exchange::start(&cluster, "limited", "");
    wait_until("the service exits", || without_node.process.get_exit_status().unwrap().is_some());
    wait_for_line(&without_node.log_path, "pass --stock-node-url");
    let limited =
        Exchange::start(&cluster, "limited", &format!("--stock-node-url {}", stock.get_rpc_url()));
    limited.wait_until_held();
    let info = call_pawl(cluster.get_rpc_url(0), GetWorkChain {}).unwrap();
    assert_eq!(json!(info.border_state), "diverged");
    assert_eq!(limited.list_credits(), [2, 3]);

    mine_blocks(node, 5);
    copy_blocks(node, stock, first_height);
    limited.wait_for_credits(&[2, 3, 1]);
    wait_until("the service is ready", || limited.read_route("/ready").contains(" 200 "));
}

/// Half of the hash rate signals from stock nodes, and leaves after the activation. The public chain then
/// has no deposit of the certified one.
#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn loss_after_false_signals_is_within_the_limit() {
    let cluster = Cluster::create_files();
    let (work_chain, node) = (&cluster.work_chain, cluster.get_enforcing_node(0));
    let (border, stock) = (&work_chain.border_node, &work_chain.stock_pool_node);
    let _processes = [node, border, stock].map(|it| cluster.start_node(it));
    edit_signer_config(&cluster, "[signer]\n", "[signer]\nmin_signal_percent = 1\n");
    let _signer = cluster.start_pawl(0);
    open_customer_wallet(&cluster, node);
    let exchanges = [0, 6]
        .map(|it| Exchange::start(&cluster, &format!("limit-{it}"), &format_limit(&cluster, it)));
    for _ in 0..11 {
        mine_at_gateway(&cluster, node);
        let block = solve_template(&cluster, &wait_for_template(&cluster, node));
        wait_until("the border node has the tip", || get_tip_hash(border) == get_tip_hash(node));
        RUNTIME.block_on(async { block.submit_to(&border.create_client()).await }).unwrap();
        cluster.wait_for_tip(0, border);
    }
    cluster.wait_for_final_tip(0, node);
    copy_blocks(node, stock, work_chain.anchor_height + 1);

    mine_blocks(stock, 30);
    copy_blocks(stock, border, work_chain.anchor_height + 1);
    [4, 1, 3, 1].into_iter().for_each(|coin_count| finalize_deposit(&cluster, node, coin_count));
    exchanges[1].wait_for_credits(&[4, 1]);
    sleep(QUIET_PERIOD);
    exchanges.iter().for_each(Exchange::wait_until_held);
    assert_eq!(exchanges.each_ref().map(Exchange::list_credits), [vec![], vec![4, 1]]);

    // Without public peers, a node that pawl feeds would confirm everything.
    let options = format_limit(&cluster, 0).replace(&stock.get_rpc_url(), &node.get_rpc_url());
    let mut misconfigured = Exchange::start(&cluster, "misconfigured", &options);
    wait_until("the service exits", || misconfigured.process.get_exit_status().unwrap().is_some());
    wait_for_line(&misconfigured.log_path, "has pawl as its peer");
    assert_eq!(misconfigured.list_credits(), [0; 0]);
}

#[test]
#[ignore = "needs litecoind, from the Debian package of that name"]
fn limit_of_zero_credits_nothing_from_a_branch_that_only_outdated_signers_accept() {
    if !is_litecoin() {
        return;
    }
    let cluster = Cluster::create_files();
    let [outdated, upgraded] = [0, 1].map(|it| cluster.get_enforcing_node(it));
    let stock = &cluster.work_chain.stock_pool_node;
    let _outdated = start_outdated_node(&cluster, outdated);
    let _processes = (
        [upgraded, stock].map(|it| cluster.start_node(it)),
        [0, 1].map(|it| cluster.start_pawl(it)),
    );
    open_customer_wallet(&cluster, outdated);
    let limited = Exchange::start(&cluster, "limited", &format_limit(&cluster, 0));
    let unlimited = Exchange::start(&cluster, "unlimited", "");
    finalize_deposit(&cluster, outdated, 2);
    mine_unsigned_spend(&cluster, outdated, &mine_taproot_coin(outdated));
    finalize_deposit(&cluster, outdated, 9);
    mine_blocks(outdated, 5);
    copy_blocks(outdated, stock, cluster.work_chain.anchor_height + 1);
    wait_until("the upgraded node rejects a certified block", || {
        call_pawl(cluster.get_rpc_url(1), GetWorkChain {})
            .is_ok_and(|it| it.is_certified_block_rejected)
    });
    unlimited.wait_for_credits(&[2, 9]);
    limited.wait_for_credits(&[2]);
    sleep(QUIET_PERIOD);
    limited.wait_until_held();
    assert_eq!(limited.list_credits(), [2]);
}
