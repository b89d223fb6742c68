//! Mines the blocks that a test chain has before pawl joins it.

use std::{path::Path, time::Duration};

use anyhow::{Context, Result, ensure};
use bitcoin::{
    Amount, Block, OutPoint, ScriptBuf, TxOut, Witness,
    consensus::{deserialize, encode::serialize_hex},
};
use pawl_bitcoin::{NodeRequest, NodeResponse, RawBlock, convert_hash, to_node_hash};
use pawl_bitcoin_driver::{NodeHash, RpcClient, execute_request, get_tip};
use pawl_certificate::{BlockId, Hash};
use serde::{Deserialize, Serialize, de::IgnoredAny};
use tempfile::TempDir;

use super::{
    NodeLauncher, PORTS_PER_WORK_NODE, WorkChain, WorkNode,
    coins::{
        create_input, create_key_script, create_miner_witness_script, create_transaction,
        derive_wallet_key,
    },
    ensure_wallet,
};
use crate::ports::reserve_ports;

/// The directory of a network from which a new node's data directory is copied.
pub const HISTORY_DIRECTORY: &str = "history";
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The rewards of these first blocks fund the requested outputs.
const FUNDING_BLOCK_COUNT: usize = 280;
/// Later rewards up to this height go to the wallet. The next block activates MWEB, and needs a peg-in.
const LAST_WALLET_HEIGHT: usize = 431;
/// Litecoin's regtest enforces `OP_CHECKLOCKTIMEVERIFY` from height 1,351.
const MIN_HEIGHT: usize = 1360;
/// Keeps a funding transaction below the size that nodes relay.
const OUTPUTS_PER_TRANSACTION: usize = 1500;
const FUNDING_FEE: Amount = Amount::from_sat(2_000_000);
/// A burst advances timestamps by 1 s per 6 blocks, so the history starts this long ago.
const HISTORY_AGE: Duration = Duration::from_secs(3600);

/// Without MWEB, equal inputs give equal histories on every machine.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChainHistory {
    pub chain: WorkChain,
    pub time_ms: u64,
    pub anchor: BlockId,
    funding_hashes: Vec<Hash>,
}

struct Builder {
    client: RpcClient,
    chain: WorkChain,
    block_hashes: Vec<Hash>,
}

impl ChainHistory {
    /// Returns a history that has `outputs`, and a directory that holds its [`HISTORY_DIRECTORY`].
    #[tokio::main(flavor = "current_thread")]
    pub async fn mine_blocks(
        chain: WorkChain,
        binary: &Path,
        seed: u64,
        time: Duration,
        outputs: &[TxOut],
    ) -> Result<(Self, TempDir)> {
        let (directory, ports) = (tempfile::tempdir()?, reserve_ports(PORTS_PER_WORK_NODE)?);
        let launcher = NodeLauncher {
            chain,
            binary: binary.into(),
            network_directory: directory.path().into(),
        };
        let node = WorkNode::new(
            "the node that mines the history".into(),
            HISTORY_DIRECTORY.into(),
            ports.base_port,
            seed,
        );
        let mock_time = format!("-mocktime={}", (time - HISTORY_AGE).as_secs());
        // Keeps the wallet out of the directory that every node copies.
        let wallet_directory = format!("-walletdir={}", directory.path().display());
        let mut process = launcher.start_node(&node, &[&mock_time, &wallet_directory])?;
        launcher.wait_for_height(&node, &mut process, 0).await?;
        let mut builder = Builder { client: node.create_client(), chain, block_hashes: Vec::new() };
        let miner_script = create_miner_witness_script().to_p2wsh();
        builder.mine_until(FUNDING_BLOCK_COUNT, &miner_script).await?;
        let wallet_key = derive_wallet_key(seed);
        builder.mine_until(LAST_WALLET_HEIGHT, &create_key_script(&wallet_key)).await?;
        if chain.has_mweb() {
            ensure_wallet(&builder.client, Some(wallet_key)).await?;
            let address: String = builder.client.call("getnewaddress", ("", "mweb")).await?;
            builder.client.call::<IgnoredAny>("sendtoaddress", (address, 1)).await?;
        }
        builder.mine_until(MIN_HEIGHT, &miner_script).await?;
        let funding_hashes = builder.fund_outputs(outputs, &miner_script).await?;
        let (anchor, time_ms) = (get_tip(&builder.client).await?, time.as_millis() as u64);
        builder.client.call::<IgnoredAny>("stop", ()).await?;
        while process.get_exit_status()?.is_none() {
            tokio::time::sleep(EXIT_POLL_INTERVAL).await;
        }
        Ok((Self { chain, time_ms, anchor, funding_hashes }, directory))
    }

    /// Returns where the output that was requested at `index` is.
    pub fn get_outpoint(&self, index: usize) -> OutPoint {
        let hash = self.funding_hashes[index / OUTPUTS_PER_TRANSACTION];
        OutPoint::new(to_node_hash(hash), (index % OUTPUTS_PER_TRANSACTION) as u32)
    }
}

impl Builder {
    async fn mine_until(&mut self, height: usize, script: &ScriptBuf) -> Result<()> {
        let address = self.chain.get_network().format_address(script);
        let parameters = (height - self.block_hashes.len(), address);
        let hashes: Vec<NodeHash> = self.client.call("generatetoaddress", parameters).await?;
        self.block_hashes.extend(hashes.into_iter().map(|hash| hash.0));
        Ok(())
    }

    async fn read_blocks(&self, hashes: &[Hash]) -> Result<Vec<RawBlock>> {
        let request = NodeRequest::GetBlocks(hashes.to_vec());
        let response = execute_request(&self.client, self.chain.get_network(), request).await?;
        let NodeResponse::Blocks(blocks) = response else { unreachable!("it answers GetBlocks") };
        blocks.into_iter().collect::<Option<_>>().context("the node lacks a block that it mined")
    }

    /// Mines a chain of transactions that have `outputs`, each followed by its change.
    async fn fund_outputs(&mut self, outputs: &[TxOut], script: &ScriptBuf) -> Result<Vec<Hash>> {
        let witness = Witness::from_slice(&[create_miner_witness_script()]);
        let (mut inputs, mut balance) = (Vec::new(), Amount::ZERO);
        for block in self.read_blocks(&self.block_hashes[..FUNDING_BLOCK_COUNT]).await? {
            let coinbase = &deserialize::<Block>(&block.0)?.txdata[0];
            inputs.push(create_input(OutPoint::new(coinbase.compute_txid(), 0), witness.clone()));
            balance += coinbase.output[0].value;
        }
        let chunks = outputs.chunks(OUTPUTS_PER_TRANSACTION);
        let values = outputs.iter().map(|output| u128::from(output.value.to_sat()));
        let cost =
            values.sum::<u128>() + u128::from(FUNDING_FEE.to_sat()) * (chunks.len() as u128 + 1);
        ensure!(
            cost <= balance.to_sat().into(),
            "stakes and coins need {cost} units, but the test chain has {}",
            balance.to_sat()
        );
        let mut hashes = Vec::new();
        for chunk in chunks {
            balance -= chunk.iter().map(|output| output.value).sum::<Amount>() + FUNDING_FEE;
            let change = TxOut { value: balance, script_pubkey: script.clone() };
            let transaction = create_transaction(inputs, [chunk, &[change]].concat());
            let parameters = (serialize_hex(&transaction), 0);
            self.client.call::<IgnoredAny>("sendrawtransaction", parameters).await?;
            self.mine_until(self.block_hashes.len() + 1, script).await?;
            let hash = transaction.compute_txid();
            hashes.push(convert_hash(hash));
            inputs = vec![create_input(OutPoint::new(hash, chunk.len() as u32), witness.clone())];
        }
        let mempool: Vec<IgnoredAny> = self.client.call("getrawmempool", ()).await?;
        ensure!(mempool.is_empty(), "the node did not mine {} transactions", mempool.len());
        Ok(hashes)
    }
}
