//! What the wallets of a Bitcoin-family node have received and paid, by their own account.

use std::collections::{HashMap, HashSet};

use pawl_certificate::{Address, Hash};

/// Amounts count the smallest unit.
#[derive(Clone, Debug, Default)]
pub struct WalletHistory {
    /// The mined transactions up to the height of the reconciliation.
    pub transactions: HashMap<Hash, WalletTransaction>,
    /// The mined transactions above that height.
    pub later_hashes: HashSet<Hash>,
    /// The balance at that height, with immature coins. It is derived from the present balance, so it is
    /// independent of `transactions`.
    pub balance: i128,
}

#[derive(Clone, Debug, Default)]
pub struct WalletTransaction {
    pub block_height: u64,
    pub is_coinbase: bool,
    /// `None` unless it spends the wallets' coins.
    pub fee: Option<i128>,
    /// The outputs to the wallets, without change.
    pub received: Vec<WalletOutput>,
    /// The outputs that the wallets have paid, without change. One to themselves is in both lists.
    pub sent: Vec<WalletOutput>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WalletOutput {
    pub id: OutputId,
    pub address: Option<String>,
    /// `None` if the output has no receipt, as in MWEB.
    pub recipient: Option<Address>,
    pub amount: i128,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum OutputId {
    Index(u32),
    Mweb(Hash),
    /// A payment out of MWEB. Its output is in the block's last transaction.
    PegOut,
}

impl WalletTransaction {
    /// Returns the change of the wallets' balance.
    pub fn compute_net_amount(&self) -> i128 {
        let sum_amounts =
            |outputs: &[WalletOutput]| outputs.iter().map(|it| it.amount).sum::<i128>();
        sum_amounts(&self.received) - sum_amounts(&self.sent) - self.fee.unwrap_or(0)
    }
}

/// The SHA-256 of the script and the amount of each output that a transaction really has, by its key. A listing
/// omits change, and names an output that pays a bare key by the address of that key.
pub type RawOutputs = HashMap<crate::TransferKey, (Address, i128)>;
