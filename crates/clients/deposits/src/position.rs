//! Orders the checkpoints of a chain and of the halted chains that it continues.

use std::{fmt, str::FromStr};

use anyhow::Context;
use pawl_certificate::Hash;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Position {
    /// 0 for the chain on which the database was created or migrated, and negative for its predecessors.
    pub chain_index: i64,
    pub height: u64,
}

impl Position {
    /// Precedes every checkpoint, also of a halted chain that the database does not know yet.
    pub const MIN: Self = Self::new(i64::MIN, 0);
    pub const MAX: Self = Self::new(i64::MAX, 0);

    pub const fn new(chain_index: i64, height: u64) -> Self {
        Self { chain_index, height }
    }

    pub const fn get_successor(self) -> Self {
        Self::new(self.chain_index, self.height + 1)
    }
}

/// A position as the operator writes it: `CHAIN_ID:HEIGHT`, or `HEIGHT` on the current chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CheckpointName {
    pub chain_id: Option<Hash>,
    pub height: u64,
}

impl From<u64> for CheckpointName {
    fn from(height: u64) -> Self {
        Self { chain_id: None, height }
    }
}

impl FromStr for CheckpointName {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (chain_id, height) = match text.split_once(':') {
            Some((id, height)) => (Some(id.parse().map_err(anyhow::Error::msg)?), height),
            None => (None, text),
        };
        let height = height.parse().ok().filter(|height| i64::try_from(*height).is_ok());
        Ok(Self { chain_id, height: height.context("expected HEIGHT or CHAIN_ID:HEIGHT")? })
    }
}

impl fmt::Display for CheckpointName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.chain_id {
            Some(chain_id) => write!(formatter, "{chain_id}:{}", self.height),
            None => write!(formatter, "{}", self.height),
        }
    }
}
