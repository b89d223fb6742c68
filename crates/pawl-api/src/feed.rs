//! The feed of final deposits.

use pawl_certificate::Receipt;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deposit {
    #[serde(flatten)]
    pub receipt: Receipt,
    pub checkpoint_height: u64,
    /// Position among the receipts of its checkpoint.
    pub index: u32,
}
