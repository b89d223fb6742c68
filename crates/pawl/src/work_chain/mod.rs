//! What the commands `stake` and `genesis` do on a Bitcoin-family chain.

pub mod genesis;
mod lock_transactions;
mod psbt;
pub mod psbt_signer;
mod psbt_summary;
pub mod recovery;
pub mod stake;
pub mod stock_node;
pub mod unsigned_stake;
mod wallet;
pub mod wallet_history;
pub mod wallet_payments;
mod withheld_coins;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use pawl_bitcoin::GenesisStake;
use pawl_bitcoin_driver::{Credentials, NodeHash, RpcClient};
use pawl_certificate::{Bls, PROTOCOL_VERSION, ProtocolVersion};
use pawl_client::SecretUrl;
use pawl_node::read_json_file;
use serde::{Deserialize, Serialize};

#[derive(clap::Args)]
pub struct WorkNodeOptions {
    /// The RPC URL of a Bitcoin-family node, with its user name and password unless --cookie-file is
    /// given. The path /wallet/NAME selects one of several wallets
    #[arg(
        long,
        global = true,
        value_name = "URL",
        env = "PAWL_WORK_CHAIN_URL",
        hide_env_values = true
    )]
    pub work_chain_url: Option<SecretUrl>,
    /// That node's cookie file
    #[arg(long, global = true, value_name = "FILE", requires = "work_chain_url")]
    cookie_file: Option<PathBuf>,
}

impl WorkNodeOptions {
    pub fn create_client(&self) -> Result<RpcClient> {
        let url = self.work_chain_url.as_ref().context("this command needs --work-chain-url")?;
        let credentials = self.cookie_file.clone().map(Credentials::CookieFile);
        RpcClient::new(url.expose_secret(), credentials).context("--work-chain-url")
    }
}

/// The file that `pawl stake lock` writes. It holds no secret.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StakeFile {
    pub stake: GenesisStake,
    /// The signed transactions that create the output, in hexadecimal.
    #[serde(default)]
    transactions: Vec<String>,
    /// Instead of those, with `--psbt`: the transaction that creates the output, without the owner's signature.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    unsigned_lock: Option<String>,
}

/// An entry of a node's set of unspent outputs.
#[derive(Deserialize)]
struct UnspentOutput {
    bestblock: NodeHash,
    confirmations: u64,
    value: f64,
    #[serde(rename = "scriptPubKey")]
    script: OutputScript,
}

#[derive(Deserialize)]
struct OutputScript {
    hex: String,
}

impl StakeFile {
    /// Reads the file at `path` and verifies its registration.
    pub fn load(path: &Path) -> Result<Self> {
        let file: Self = read_json_file(path)?;
        let (GenesisStake { lock, registration, .. }, version) =
            (&file.stake, ProtocolVersion(PROTOCOL_VERSION));
        let result = lock.owner_key.verify_registration(registration, &Bls::default(), version);
        result.with_context(|| format!("stake file {}", path.display()))?;
        Ok(file)
    }
}

/// Returns the output of `stake` if it is unspent, also in the mempool. Fails if it is not that stake.
async fn find_output(client: &RpcClient, stake: &GenesisStake) -> Result<Option<UnspentOutput>> {
    let GenesisStake { transaction_hash, output_index, amount, lock, .. } = *stake;
    let output: Option<UnspentOutput> =
        client.call("gettxout", (NodeHash(transaction_hash), output_index)).await?;
    if let Some(output) = &output {
        let actual = bitcoin::Amount::from_btc(output.value)?.to_sat();
        ensure!(
            actual == amount.0,
            "output {transaction_hash}:{output_index} holds {actual} units, not {amount}"
        );
        ensure!(
            output.script.hex == lock.create_output_script().to_hex_string(),
            "output {transaction_hash}:{output_index} does not have the script of this owner_key and lock_time"
        );
    }
    Ok(output)
}
