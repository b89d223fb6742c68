//! The totals that a bundle proves.

use std::{collections::HashMap, fmt};

use pawl_bitcoin_types::Network;
use pawl_certificate::{Address, Hash};

use crate::Period;

const COIN_DECIMALS: u32 = 8;

/// Returns `amount` in coins, without a unit. `amount` counts the smallest unit of a Bitcoin-family chain.
pub fn format_coins(amount: i128) -> String {
    let (sign, magnitude, coin) =
        (if amount < 0 { "-" } else { "" }, amount.unsigned_abs(), 10_u128.pow(COIN_DECIMALS));
    format!("{sign}{}.{:02$}", magnitude / coin, magnitude % coin, COIN_DECIMALS as usize)
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AddressTotal {
    /// In the format of the network, if the bundle has it.
    pub address: Option<Box<str>>,
    pub deposit_count: u64,
    /// In the smallest unit.
    pub amount: u128,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BundleReport {
    pub chain_id: Hash,
    /// `None` on the built-in chain.
    pub network: Option<Network>,
    pub period: Period,
    pub totals: HashMap<Address, AddressTotal>,
    /// Whether a total relies on signatures of the trusted record or of its successors.
    pub has_used_keys: bool,
}

impl BundleReport {
    fn format_amount(&self, amount: u128) -> String {
        match self.network {
            Some(network) => {
                format!("{} {}", format_coins(amount as i128), network.get_profile().unit)
            }
            None => amount.to_string(),
        }
    }

    fn format_address(&self, recipient: &Address, total: &AddressTotal) -> Box<str> {
        total.address.clone().unwrap_or_else(|| match self.network {
            Some(_) => recipient.to_string().into(),
            None => recipient.format_with_checksum().into(),
        })
    }
}

/// A title, and a table with a row for each address and one for the total.
impl fmt::Display for BundleReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let network = self.network.map_or(String::new(), |it| format!(" beside {it}"));
        writeln!(formatter, "final deposits of chain {}{network}, {}", self.chain_id, self.period)?;
        let create_row = |(recipient, total)| (self.format_address(recipient, total), total);
        let mut rows = Vec::from_iter(self.totals.iter().map(create_row));
        rows.sort_unstable_by(|a, b| a.0.cmp(&b.0));
        let deposit_count: u64 = self.totals.values().map(|it| it.deposit_count).sum();
        let sum = self.format_amount(self.totals.values().map(|it| it.amount).sum());
        let address_width = rows.iter().map(|row| row.0.len()).fold("address".len(), usize::max);
        let amount_width = sum.len().max("amount".len());
        let mut write_row = |address: &str, count: &dyn fmt::Display, amount: &str| {
            writeln!(formatter, "{address:address_width$}  {count:>9}  {amount:>amount_width$}")
        };
        write_row("address", &"deposits", "amount")?;
        for (address, total) in rows {
            write_row(&address, &total.deposit_count, &self.format_amount(total.amount))?;
        }
        write_row("total", &deposit_count, &sum)
    }
}
