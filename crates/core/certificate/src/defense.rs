//! What checkpoints and parameters say about the defense against censorship.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::version::is_default;

/// The checkpoint heights during which the required block may advance, before version 3.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DefenseWindow {
    pub first_height: u64,
    pub last_height: u64,
}

/// When defense starts, and how long it lasts. Percentages are of the confirmation delay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DefenseParameters {
    /// One transaction that is this late is evidence, after `lateness_block_count` blocks.
    pub lateness_percent: u32,
    /// The blocks of eight delays suffice, if those are fewer. Zero means 128.
    #[serde(default, skip_serializing_if = "is_default")]
    pub lateness_block_count: u32,
    /// An exclusion or a smaller lateness counts only after this many blocks, or those of one delay.
    /// Zero means 16.
    #[serde(default, skip_serializing_if = "is_default")]
    pub min_block_count: u32,
    /// Smaller latenesses are evidence once they have lasted for this many delays.
    pub late_delay_count: u32,
    /// Zero from version 3, which has [`crate::Parameters::defense_window_ms`].
    #[serde(default, skip_serializing_if = "is_default")]
    pub initial_window_heights: u32,
    #[serde(default, skip_serializing_if = "is_default")]
    pub max_window_heights: u32,
}

impl DefenseParameters {
    /// The forks of a 30-block reorg by a 70% miner hold 100 ± 15 blocks, at any block rate.
    pub const DEFAULT: Self = Self {
        lateness_percent: 50,
        lateness_block_count: 192,
        min_block_count: 0,
        late_delay_count: 4,
        initial_window_heights: 0,
        max_window_heights: 0,
    };

    /// The values of a chain whose genesis has none.
    pub const VERSION_1: Self = Self {
        lateness_percent: 50,
        lateness_block_count: 128,
        min_block_count: 16,
        late_delay_count: 4,
        initial_window_heights: 86_400,
        max_window_heights: 86_400,
    };
}
