//! `pawl testnet init`.

use std::{path::PathBuf, process::ExitCode, time::Duration};

use anyhow::ensure;
use pawl_testnet::{
    hosts::Hosts,
    layout::{DEFAULT_STAKE, Layout, MAX_NODE_COUNT, Network, NodeLayout},
    scenario::Chain,
    work_chain::{WorkChain, WorkChainKind},
};

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory to create; it must be empty or missing
    directory: PathBuf,
    /// Number of nodes; each mines and serves RPC
    #[arg(long, default_value_t = 4)]
    nodes: usize,
    /// The first this many nodes get equal stake [default: all, up to the number of seats]
    #[arg(long)]
    signers: Option<usize>,
    /// How long a block must be on the pivot chain before it is certified
    #[arg(long, default_value = "180s", value_parser = humantime::parse_duration)]
    confirmation_delay: Duration,
    /// How long after the confirmation delay a block that miners leave out becomes overdue
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
    inclusion_grace: Duration,
    /// Checkpoints per term
    #[arg(long, default_value_t = Chain::default().term_length)]
    term_length: u64,
    /// Terms for which stake stays locked after its last seat
    #[arg(long, default_value_t = Chain::default().evidence_terms)]
    evidence_terms: u64,
    /// Certified time for which stake also stays locked after its last seat
    #[arg(long, default_value = "14days", value_parser = humantime::parse_duration)]
    lock_time: Duration,
    /// Seats of the committee
    #[arg(long, default_value_t = Chain::default().seat_count)]
    seats: u32,
    /// Blocks per second of all nodes together
    #[arg(long, default_value_t = Chain::default().blocks_per_s)]
    block_rate: f64,
    /// Expected hashes per block
    #[arg(long, default_value_t = Chain::default().difficulty)]
    difficulty: u64,
    /// Number of test accounts to fund with 10^12 units each
    #[arg(long, default_value_t = Chain::default().account_count)]
    accounts: u64,
    /// The first port; each node takes two, for peers and for RPC, and its --work-chain node three
    #[arg(long, default_value_t = 7400)]
    base_port: u16,
    /// A file with one host name or address per line, over which the nodes are spread
    #[arg(long, value_name = "FILE")]
    hosts: Option<PathBuf>,
    /// Determines the keys and the chain id [default: random]
    #[arg(long)]
    seed: Option<u64>,
    /// Run beside unmodified regtest nodes of `litecoin` or `bitcoin` [default: the built-in chain]
    #[arg(long, value_name = "CHAIN")]
    work_chain: Option<WorkChainKind>,
    /// The work chain's node [default: litecoind or bitcoind on PATH]
    #[arg(long, value_name = "FILE", requires = "work_chain")]
    node_binary: Option<PathBuf>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let Arguments { nodes: node_count, block_rate, ref directory, .. } = arguments;
    ensure!(
        (1..=MAX_NODE_COUNT).contains(&node_count),
        "--nodes is {node_count}, not 1 to {MAX_NODE_COUNT}"
    );
    let signer_count = arguments.signers.unwrap_or(node_count.min(arguments.seats as usize));
    ensure!(
        (1..=node_count).contains(&signer_count),
        "--signers is {signer_count}, not 1 to --nodes ({node_count})"
    );
    ensure!((0.0..=1000.0).contains(&block_rate), "--block-rate is {block_rate}, not 0 to 1000");
    let chain = Chain {
        confirmation_delay: arguments.confirmation_delay,
        inclusion_grace: arguments.inclusion_grace,
        blocks_per_s: if block_rate > 0.0 { block_rate } else { Chain::default().blocks_per_s },
        difficulty: arguments.difficulty,
        seat_count: arguments.seats,
        term_length: arguments.term_length,
        evidence_terms: arguments.evidence_terms,
        lock_time: arguments.lock_time,
        ..Chain::default()
    };
    let create_node = |node_index| NodeLayout {
        stake: (node_index < signer_count).then_some(DEFAULT_STAKE),
        blocks_per_s: block_rate / node_count as f64,
        ..NodeLayout::default()
    };
    let mut layout = Layout {
        seed: arguments.seed.unwrap_or_else(pawl_testnet::layout::generate_seed),
        unix_time: std::time::UNIX_EPOCH.elapsed()?,
        parameters: chain.to_parameters(),
        account_count: arguments.accounts,
        extra_accounts: Vec::new(),
        nodes: (0..node_count).map(create_node).collect(),
        hosts: Hosts::load(arguments.hosts.as_deref())?,
        base_port: arguments.base_port,
        checkpoint_interval: None,
        work_chain: None,
    };
    if let Some(chain) = arguments.work_chain.map(WorkChain::from) {
        let binary = chain.resolve_binary(arguments.node_binary.as_deref())?;
        layout.add_work_chain(chain, binary, 0)?;
    }
    Network::derive(layout)?.write_files(directory, None)?;
    println!(
        "wrote {node_count} nodes, {signer_count} of them signers, to {}",
        directory.display()
    );
    println!("start them with: pawl testnet up {}", directory.display());
    Ok(ExitCode::SUCCESS)
}
