//! The result of a reconciliation: from the wallets' opening balance to their closing balance.

use std::{collections::BTreeMap, fmt};

use pawl_audit::format_coins;
use pawl_certificate::Hash;
use serde::{Serialize, Serializer};

use crate::TransferKey;

/// A cause of a change of the balance, in the order of the statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Category {
    /// The valid rows of `pawl_credits`.
    Credits,
    /// Those that the wallets have paid, so that no coin came in.
    CreditsPaidByWallet,
    /// Payments from outside that are internal transfers or invalid credits.
    OtherIncome,
    /// Payments into the wallets' MWEB addresses, and other outputs that have no receipt.
    IncomeWithoutReceipt,
    /// The change of the coinbase outputs that have yet to get their receipt.
    ImmatureCoinbase,
    Withdrawals,
    /// Payments to registered own addresses that the wallets lack.
    TransfersToOtherWallets,
    Fees,
    /// The sum of [`Statement::unexplained`].
    Unexplained,
}

impl Category {
    const LABELS: [(Self, &str); 9] = [
        (Self::Credits, "Credits"),
        (Self::CreditsPaidByWallet, "Credits that the wallet paid"),
        (Self::OtherIncome, "Income that is no credit"),
        (Self::IncomeWithoutReceipt, "Income without a receipt"),
        (Self::ImmatureCoinbase, "Immature coinbase outputs"),
        (Self::Withdrawals, "Withdrawals"),
        (Self::TransfersToOtherWallets, "Transfers to other own wallets"),
        (Self::Fees, "Fees"),
        (Self::Unexplained, "Unexplained"),
    ];
}

/// Amounts are decimal strings, as in the RPC.
fn serialize_amount<S: Serializer>(amount: &i128, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(amount)
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Total {
    pub count: u64,
    #[serde(serialize_with = "serialize_amount")]
    pub amount: i128,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    UnregisteredAddress,
    MissingRow,
    AbsentFromWallet,
    DifferentRow,
    WalletBalance,
}

impl Cause {
    fn get_description(self) -> &'static str {
        match self {
            Self::UnregisteredAddress => {
                "the wallet received it at an address that is unregistered or foreign"
            }
            Self::MissingRow => "the wallet received it at a registered address, but it has no row",
            Self::AbsentFromWallet => "it is credited, but the wallet did not receive it",
            Self::DifferentRow => "its row has another amount, recipient or block than the wallet",
            Self::WalletBalance => "the wallet's balance differs from the sum of its transactions",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Discrepancy {
    pub cause: Cause,
    pub transaction_hash: Option<Hash>,
    pub output_index: Option<u32>,
    pub address: Option<String>,
    /// By how much it raises the wallets' balance over the explained one.
    #[serde(serialize_with = "serialize_amount")]
    pub amount: i128,
}

/// A valid credit that the wallets have paid.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct OwnPayment {
    pub transaction_hash: Hash,
    pub output_index: u32,
    pub address: Option<String>,
    #[serde(serialize_with = "serialize_amount")]
    pub amount: i128,
}

/// `opening_balance` and all `totals` add up to `closing_balance`. Amounts count the smallest unit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Statement {
    pub unit: String,
    pub first_block_height: u64,
    pub last_block_height: u64,
    #[serde(serialize_with = "serialize_amount")]
    pub opening_balance: i128,
    pub totals: BTreeMap<Category, Total>,
    #[serde(serialize_with = "serialize_amount")]
    pub closing_balance: i128,
    pub unexplained: Vec<Discrepancy>,
    pub own_payments: Vec<OwnPayment>,
}

impl Statement {
    pub(crate) fn new(
        unit: &str,
        [first_block_height, last_block_height]: [u64; 2],
        closing_balance: i128,
    ) -> Self {
        Self {
            unit: unit.into(),
            first_block_height,
            last_block_height,
            opening_balance: 0,
            totals: Category::LABELS.map(|(category, _)| (category, Total::default())).into(),
            closing_balance,
            unexplained: Vec::new(),
            own_payments: Vec::new(),
        }
    }

    pub(crate) fn add_amount(&mut self, category: Category, amount: i128) {
        let total = self.totals.entry(category).or_default();
        *total = Total { count: total.count + 1, amount: total.amount + amount };
    }

    pub(crate) fn add_own_payment(
        &mut self,
        key: TransferKey,
        address: Option<String>,
        amount: i128,
    ) {
        self.add_amount(Category::CreditsPaidByWallet, -amount);
        let (transaction_hash, output_index) = key;
        self.own_payments.push(OwnPayment { transaction_hash, output_index, address, amount });
    }

    pub(crate) fn add_discrepancy(&mut self, discrepancy: Discrepancy) {
        self.add_amount(Category::Unexplained, discrepancy.amount);
        self.unexplained.push(discrepancy);
    }
}

impl fmt::Display for Statement {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { unit, first_block_height, last_block_height, .. } = self;
        let mut write_row = |label: &str, count: &str, amount| {
            writeln!(formatter, "{label:36} {count:>9} {:>20} {unit}", format_coins(amount))
        };
        write_row(&format!("Wallet before block {first_block_height}"), "", self.opening_balance)?;
        for (category, label) in Category::LABELS {
            let Total { count, amount } = self.totals[&category];
            write_row(label, &count.to_string(), amount)?;
        }
        write_row(&format!("Wallet after block {last_block_height}"), "", self.closing_balance)?;
        for OwnPayment { transaction_hash, output_index, address, amount } in &self.own_payments {
            let amount = format_coins(*amount);
            write!(
                formatter,
                "paid by the wallet: {amount} {unit} in {transaction_hash}:{output_index}"
            )?;
            writeln!(
                formatter,
                "{}",
                address.as_ref().map_or(String::new(), |it| format!(" to {it}"))
            )?;
        }
        for Discrepancy { cause, transaction_hash, output_index, address, amount } in
            &self.unexplained
        {
            write!(formatter, "unexplained: {} {unit}", format_coins(*amount))?;
            if let Some((hash, index)) = transaction_hash.zip(*output_index) {
                write!(formatter, " in {hash}:{index}")?;
            }
            address.as_ref().map_or(Ok(()), |address| write!(formatter, " to {address}"))?;
            writeln!(formatter, ": {}", cause.get_description())?;
        }
        Ok(())
    }
}
