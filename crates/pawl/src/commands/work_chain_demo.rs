//! `pawl demo --work-chain`.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use pawl_bitcoin_driver::{NodeHash, RpcClient, get_tip, has_active_block};
use pawl_certificate::{BlockId, Hash};
use pawl_client::Client;
use pawl_testnet::{
    clock::get_unix_time,
    files::{read_text, remove_directory, write_bytes, write_json},
    hosts::Hosts,
    launcher::LocalNetwork,
    layout::{DEFAULT_STAKE, Layout, Network, NodeLayout, count_ports, generate_seed},
    manifest::Manifest,
    ports::reserve_ports,
    process::{Process, listen_for_stop_signal, read_last_error, run_to_completion},
    runner::{PROOF_COMMITTEE_FILE, PROOF_FILE},
    scenario::Chain,
    work_chain::{
        BORDER_OWNER_INDEX, HISTORY_DIRECTORY, WorkChain, WorkChainManifest, miner::MiningClock,
        stock_pool::StockPool,
    },
};
use serde_json::{Value, json};

use super::demo::print_proof_paths;

const NODE_COUNT: usize = 4;
const CONFIRMATION_DELAY: Duration = Duration::from_secs(5);
const HONEST_BLOCKS_PER_S: f64 = 1.5;
const POOL_BLOCKS_PER_S: f64 = 3.5;
/// The pool releases its fork once it has this many blocks more than the public chain.
const MIN_FORK_LEAD: u64 = 10;
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const DEMO_TIMEOUT: Duration = Duration::from_secs(300);

struct Demo<'a> {
    directory: &'a Path,
    manifest: &'a Manifest,
    work_chain: &'a WorkChainManifest,
    /// The enforcing node whose wallet pays.
    customer: RpcClient,
    /// The final-only node, whose wallet receives.
    exchange: RpcClient,
    pawl: Client,
}

/// Fails with the first step that does not hold.
pub fn run_demo(
    chain: WorkChain,
    binary: PathBuf,
    directory: &Path,
    base_port: Option<u16>,
    keeps_running: bool,
) -> Result<()> {
    let hosts = Hosts::load(None)?;
    let ports = reserve_ports(count_ports(&hosts, NODE_COUNT, true))?;
    let blocks_per_s = HONEST_BLOCKS_PER_S / NODE_COUNT as f64;
    let parameters = Chain {
        confirmation_delay: CONFIRMATION_DELAY,
        blocks_per_s: HONEST_BLOCKS_PER_S,
        ..Chain::default()
    };
    let mut layout = Layout {
        seed: generate_seed(),
        unix_time: get_unix_time(),
        parameters: parameters.to_parameters(),
        account_count: 0,
        extra_accounts: Vec::new(),
        nodes: vec![
            NodeLayout { stake: Some(DEFAULT_STAKE), blocks_per_s, ..NodeLayout::default() };
            NODE_COUNT
        ],
        hosts,
        base_port: base_port.unwrap_or(ports.base_port),
        checkpoint_interval: None,
        work_chain: None,
    };
    println!(
        "Mining a regtest chain on which {NODE_COUNT} signers have locked stake, with {}.",
        binary.display()
    );
    layout.add_work_chain(chain, binary, 0)?;
    let (network, network_directory) = (Network::derive(layout)?, directory.join("network"));
    network.write_files(&network_directory, None)?;
    let (manifest, work_chain) =
        (&network.manifest, network.manifest.work_chain.as_ref().expect("it was added"));
    let demo = Demo {
        directory,
        manifest,
        work_chain,
        customer: work_chain.enforcing_nodes[BORDER_OWNER_INDEX].0.create_client(),
        exchange: work_chain.final_only_node.create_client(),
        pawl: Client::new(&manifest.nodes[BORDER_OWNER_INDEX].rpc_url)?,
    };
    println!(
        "Starting {NODE_COUNT} pawl nodes, each with an unmodified node and a miner at its gateway, and a border node, a \
         final-only node and a pool's node, in {}",
        directory.display()
    );
    let result = run_to_completion(async {
        let mut stop_signal = Box::pin(listen_for_stop_signal()?);
        let mut nodes = LocalNetwork::new(&network_directory, manifest, None)?;
        let run_steps = async {
            nodes.start_nodes().await?;
            let _pool =
                work_chain.start_nodes(&network_directory, &[&work_chain.stock_pool_node]).await?;
            demo.run_steps(&network_directory).await
        };
        tokio::select! {
            () = &mut stop_signal => bail!("interrupted"),
            result = tokio::time::timeout(DEMO_TIMEOUT, run_steps) => result.context("the demo did not complete")??,
        }
        if keeps_running {
            println!("\nA node's web page and JSON-RPC: {}/", demo.pawl.get_url());
            println!("The nodes' RPC URLs: {}", network_directory.join("manifest.json").display());
            println!("The network keeps running. Ctrl-C stops it.");
            stop_signal.await;
        }
        Ok(())
    });
    let nodes = work_chain.list_nodes(&Vec::from_iter(0..NODE_COUNT));
    for node in nodes.into_iter().chain([&work_chain.stock_pool_node]) {
        remove_directory(&network_directory.join(&node.directory))?;
    }
    remove_directory(&network_directory.join(HISTORY_DIRECTORY))?;
    result
}

impl Demo<'_> {
    async fn run_steps(&self, network_directory: &Path) -> Result<()> {
        let mut addresses: Vec<String> = Vec::new();
        for address_type in ["bech32", "legacy"] {
            addresses.push(self.exchange.call("getnewaddress", ("", address_type)).await?);
        }
        let mut service = self.start_crediting(network_directory, &addresses)?;
        let pool = StockPool::connect(self.work_chain).await?;
        let fork_point = pool.copy_chain(&self.customer).await?;

        let payments = json!({ &addresses[0]: "1.5", &addresses[1]: "0.25" });
        let NodeHash(hash) = self.customer.call("sendmany", ("", payments)).await?;
        println!(
            "A customer's wallet pays {} and {} in transaction {hash}.",
            addresses[0], addresses[1]
        );
        pool.add_transaction(&self.sign_double_spend(&pool, hash).await?).await?;
        println!(
            "A pool with stock software and 70% of the hash rate starts a private fork, which spends it again."
        );
        let (mut fork, mut clock) = (Vec::new(), MiningClock::new(POOL_BLOCKS_PER_S));
        let mut public_count = 0;
        while self.count_credits(&mut service, hash)? < 2
            || (fork.len() as u64) < public_count + MIN_FORK_LEAD
        {
            clock.wait_for_block().await;
            fork.push(pool.mine_block().await?.id);
            public_count = get_tip(&self.customer).await?.height.saturating_sub(fork_point.height);
        }
        println!(
            "pawl deposits has credited both outputs from a verified certificate, {CONFIRMATION_DELAY:?} after their block."
        );
        self.verify_proof(hash).await?;

        println!(
            "The pool releases its {} blocks, against the public chain's {public_count}.",
            fork.len()
        );
        pool.join_network().await?;
        let border = self.work_chain.border_node.create_client();
        while !has_active_block(&border, *fork.last().expect("the fork has a lead")).await? {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        let output: Option<Value> = border.call("gettxout", (NodeHash(hash), 0)).await?;
        ensure!(output.is_none(), "the fork does not spend the deposit again");
        println!("The border node has followed the fork, and the deposit no longer exists there.");

        let NodeHash(later_hash) =
            self.customer.call("sendtoaddress", (&addresses[0], "0.5")).await?;
        while self.count_credits(&mut service, later_hash)? == 0 {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        self.check_enforcing_nodes(network_directory, &fork, hash).await?;
        let credit_counts = [
            self.count_credits(&mut service, hash)?,
            self.count_credits(&mut service, later_hash)?,
        ];
        ensure!(
            credit_counts == [2, 1],
            "the two transactions have {credit_counts:?} credits, expected [2, 1]"
        );
        println!(
            "\nBy their own logs, none of the {NODE_COUNT} enforcing nodes was on the fork for any instant."
        );
        println!("The deposit is still confirmed in the customer's wallet and in the exchange's.");
        println!("A later payment became final, and each of the 3 outputs was credited once.");
        println!("Nothing credited was reverted.");
        print_proof_paths(self.directory)
    }

    fn get_credit_log_path(&self) -> PathBuf {
        self.directory.join("deposits.log")
    }

    fn start_crediting(&self, network_directory: &Path, addresses: &[String]) -> Result<Process> {
        write_bytes(&self.directory.join("addresses.txt"), addresses.join("\n") + "\n")?;
        // The demo's exchange has no hot wallet.
        write_bytes(&self.directory.join("own-addresses.txt"), "")?;
        let mut command = Command::new(std::env::current_exe()?);
        command.current_dir(self.directory).args(["deposits", "--rpc-url", self.pawl.get_url()]);
        command.args([
            "--addresses",
            "addresses.txt",
            "--own-addresses",
            "own-addresses.txt",
            "--database",
            "deposits.sqlite",
            "--committee",
        ]);
        command.arg(network_directory.join(&self.manifest.committee_path));
        Process::spawn(command, &self.get_credit_log_path())
    }

    /// Returns how many credits of the transaction `hash` the service has printed.
    fn count_credits(&self, service: &mut Process, hash: Hash) -> Result<usize> {
        let path = self.get_credit_log_path();
        ensure!(
            service.get_exit_status()?.is_none(),
            "pawl deposits ended: {}",
            read_last_error(&path)
        );
        let text = read_text(&path)?;
        let credits = text.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
        Ok(credits.filter(|credit| credit["transaction_hash"] == json!(hash)).count())
    }

    /// Returns a transaction that pays the first input of the transaction `hash` back to the customer.
    async fn sign_double_spend(&self, pool: &StockPool, hash: Hash) -> Result<String> {
        let payment: Value =
            self.customer.call("gettransaction", (NodeHash(hash), true, true)).await?;
        let input = &payment["decoded"]["vin"][0];
        let coin: Value = pool.client.call("gettxout", (&input["txid"], &input["vout"])).await?;
        let value = coin["value"].as_f64().context("the pool's node lacks the payment's coin")?;
        let address: String = self.customer.call("getnewaddress", ()).await?;
        let inputs = json!([{ "txid": input["txid"], "vout": input["vout"] }]);
        let outputs = json!({ address: format!("{:.8}", value - 0.001) });
        let unsigned: String =
            self.customer.call("createrawtransaction", (inputs, outputs)).await?;
        // The customer's node no longer has the coin once the payment is mined.
        let spent_outputs = json!([{
            "txid": input["txid"],
            "vout": input["vout"],
            "scriptPubKey": coin["scriptPubKey"]["hex"],
            "amount": format!("{value:.8}"),
        }]);
        let signed: Value =
            self.customer.call("signrawtransactionwithwallet", (unsigned, spent_outputs)).await?;
        signed["hex"].as_str().map(Into::into).context("the wallet did not sign the double spend")
    }

    /// Writes the proof of one credited output, and runs `pawl verify` on it.
    async fn verify_proof(&self, hash: Hash) -> Result<()> {
        let transaction: Value = self.customer.call("gettransaction", [NodeHash(hash)]).await?;
        let output_index = serde_json::from_value(transaction["details"][0]["vout"].clone())?;
        let request = pawl_api::methods::GetDepositProof {
            transaction_hash: hash,
            output_index,
            trusted_term: None,
        };
        let proof = self.pawl.call(request).await?;
        let committee = self.pawl.get_committee(proof.certificate.checkpoint.height).await?;
        write_json(&self.directory.join(PROOF_FILE), &proof)?;
        write_json(&self.directory.join(PROOF_COMMITTEE_FILE), &committee)?;
        let mut command = Command::new(std::env::current_exe()?);
        command.current_dir(self.directory).args([
            "verify",
            "--committee",
            PROOF_COMMITTEE_FILE,
            PROOF_FILE,
        ]);
        let output = command.output()?;
        ensure!(
            output.status.success(),
            "pawl verify failed: {}",
            String::from_utf8_lossy(&output.stdout)
        );
        println!("pawl verify accepts its proof offline.");
        Ok(())
    }

    async fn check_enforcing_nodes(
        &self,
        network_directory: &Path,
        fork: &[BlockId],
        deposit_hash: Hash,
    ) -> Result<()> {
        let launcher = self.work_chain.create_launcher(network_directory)?;
        // A node logs the hash of every block that becomes its tip.
        let count_fork_tips = |node| {
            let log = fs::read_to_string(launcher.get_log_path(node))?;
            anyhow::Ok(
                fork.iter()
                    .filter(|block| log.contains(&block.hash.to_string()["0x".len()..]))
                    .count(),
            )
        };
        ensure!(
            count_fork_tips(&self.work_chain.border_node)? == fork.len(),
            "the border node's log lacks the fork"
        );
        let nodes = self.work_chain.enforcing_nodes.iter().map(|(node, _)| node);
        for node in nodes.chain([&self.work_chain.final_only_node]) {
            ensure!(count_fork_tips(node)? == 0, "{} was on the fork", node.name);
        }
        for wallet in [&self.customer, &self.exchange] {
            let deposit: Value = wallet.call("gettransaction", [NodeHash(deposit_hash)]).await?;
            ensure!(
                deposit["confirmations"].as_i64() > Some(0),
                "the wallet at {wallet} has lost the deposit"
            );
        }
        Ok(())
    }
}
