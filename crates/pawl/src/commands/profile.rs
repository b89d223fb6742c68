//! `pawl profile`, and the option `--profile`.

use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, Result, bail, ensure};
use pawl_bitcoin::{Network, Profile};
use pawl_bitcoin_driver::{check_displayed_version, check_peer_fields, check_profile};
use pawl_node::{AnyGenesis, read_any_genesis_file, read_text_file};

use crate::work_chain::WorkNodeOptions;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Print a profile as TOML
    Show {
        /// A built-in profile, such as litecoin or bitcoin-regtest, a profile file or a genesis file
        source: PathBuf,
    },
    /// Validate a profile. With --work-chain-url and --peer-address, also compare it with that node
    Check {
        /// A built-in profile, a profile file or a genesis file
        source: PathBuf,
        /// The node's peer port, such as 127.0.0.1:9333
        #[arg(long, value_name = "ADDRESS", requires = "work_chain_url")]
        peer_address: Option<SocketAddr>,
        #[command(flatten)]
        node: WorkNodeOptions,
    },
}

/// `source` is the name of a built-in profile, or the path of a profile or a genesis.
fn load_network(source: &Path) -> Result<Network> {
    if let Some(network) = source.to_str().and_then(Network::find_built_in) {
        return Ok(network);
    }
    let path = source.display();
    let names = Network::ALL.map(|network| network.to_string()).join(", ");
    ensure!(source.exists(), "{path} is no file, and none of the built-in profiles {names}");
    if source.extension().is_some_and(|extension| extension.eq_ignore_ascii_case("json")) {
        return match read_any_genesis_file(source)? {
            AnyGenesis::Bitcoin(genesis) => Ok(genesis.work_chain),
            AnyGenesis::Builtin(_) => {
                bail!("{path} is of the built-in chain, which has no profile")
            }
        };
    }
    let text = read_text_file(source).with_context(|| format!("cannot read {path}"))?;
    let network = Profile::from_toml(&text).and_then(Network::from_profile);
    network.with_context(|| format!("profile {path}"))
}

pub fn select_network(source: &Path) -> Result<()> {
    load_network(source).map(Network::select).context("--profile")
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Arguments { command }: Arguments) -> Result<ExitCode> {
    match command {
        Command::Show { source } => print!("{}", load_network(&source)?.get_profile().to_toml()),
        Command::Check { source, peer_address, node } => {
            let network = load_network(&source)?;
            if node.work_chain_url.is_none() {
                println!(
                    "The profile {network} is well-formed. --work-chain-url compares it with a node."
                );
                return Ok(ExitCode::SUCCESS);
            }
            let client = node.create_client()?;
            check_profile(&client, network).await?;
            check_displayed_version(&client, network).await?;
            let unchecked_fields = match peer_address {
                Some(address) => check_peer_fields(&client, network, address).await.map(|()| "")?,
                None => " --peer-address also checks the table `node`.",
            };
            println!("The profile {network} agrees with {client}.{unchecked_fields}");
        }
    }
    Ok(ExitCode::SUCCESS)
}
