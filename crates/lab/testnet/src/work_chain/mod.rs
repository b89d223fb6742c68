//! Unmodified Bitcoin-family nodes in regtest: their processes, their chain's history, and miners.

pub mod coins;
mod history;
mod layout;
pub mod miner;
mod node;
pub mod stock_pool;
mod supervisor;

use std::{
    path::{Path, PathBuf},
    str::FromStr,
};

pub use history::{ChainHistory, HISTORY_DIRECTORY};
pub use layout::{BORDER_OWNER_INDEX, WorkChainLayout, WorkChainManifest, count_work_chain_ports};
pub(crate) use node::MINING_PASSWORD_FILE;
pub use node::{NodeLauncher, PORTS_PER_WORK_NODE, WorkNode, ensure_wallet};
use pawl_bitcoin::Network;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WorkChainKind {
    Litecoin,
    /// Bitcoin Core or Bitcoin Knots.
    Bitcoin,
}

/// The consensus rules of a test chain.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WorkChain {
    pub kind: WorkChainKind,
    /// Whether Litecoin's extension blocks are active. Their history is random.
    #[serde(default)]
    pub mweb: bool,
}

impl FromStr for WorkChainKind {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "litecoin" => Ok(Self::Litecoin),
            "bitcoin" => Ok(Self::Bitcoin),
            _ => Err("expected litecoin or bitcoin"),
        }
    }
}

impl From<WorkChainKind> for WorkChain {
    fn from(kind: WorkChainKind) -> Self {
        Self { kind, mweb: true }
    }
}

impl WorkChain {
    pub fn get_network(self) -> Network {
        match self.kind {
            WorkChainKind::Litecoin => Network::LitecoinRegtest,
            WorkChainKind::Bitcoin => Network::BitcoinRegtest,
        }
    }

    pub fn has_mweb(self) -> bool {
        self.mweb && self.kind == WorkChainKind::Litecoin
    }

    /// Returns `path` as an absolute path, or else the name of the program to find on `PATH`.
    pub fn resolve_binary(self, path: Option<&Path>) -> std::io::Result<PathBuf> {
        match (path, self.kind) {
            (Some(path), _) => std::path::absolute(path),
            (None, WorkChainKind::Litecoin) => Ok("litecoind".into()),
            (None, WorkChainKind::Bitcoin) => Ok("bitcoind".into()),
        }
    }

    /// Returns the flags that every node of this chain needs.
    pub fn list_consensus_arguments(self) -> Vec<String> {
        let disables_mweb = self.kind == WorkChainKind::Litecoin && !self.mweb;
        // A start time of -2 means never. Without the two heights, Litecoin Core reads uninitialized ones.
        let arguments =
            ["-regtest"].into_iter().chain(disables_mweb.then_some("-vbparams=mweb:-2:0:0:0"));
        arguments.map(Into::into).collect()
    }
}
