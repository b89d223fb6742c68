//! Asks the exchange's wallets which transfers they have paid. A receipt does not show who owns unlisted change or an
//! MWEB coin, but the wallet that has spent it knows.
//!
//! Invariant: with a wallet, no transfer to a deposit address is scanned before each wallet has answered for it. The
//! wallets are asked outside the database's lock.

use std::{collections::HashMap, fmt::Debug, mem, sync::Arc};

use anyhow::Result;
use futures::future::BoxFuture;
use pawl_certificate::{BlockId, Receipt};

use crate::{Role, TransferKey, registry::load_entries, state::State, store::Store};

/// Receipts of the blocks from `first_block_height`.
#[derive(Clone, Debug, Default)]
pub struct WalletQuery {
    pub receipts: Vec<Receipt>,
    pub first_block_height: u64,
    /// The wallet must have processed this certified block. `None` for a halted built-in chain.
    pub last_block: Option<BlockId>,
}

pub type WalletAnswers<'a> = BoxFuture<'a, Result<Vec<bool>>>;

pub trait Wallet: Debug + Send + Sync {
    /// Returns for each receipt of `query` whether the wallet has paid it.
    fn find_payments<'a>(&'a self, query: &'a WalletQuery) -> WalletAnswers<'a>;
}

fn get_key(receipt: &Receipt) -> TransferKey {
    (receipt.transaction_hash, receipt.output_index.unwrap_or(0))
}

#[derive(Default)]
pub(crate) struct WalletCheck {
    wallets: Vec<Arc<dyn Wallet>>,
    /// Whether a wallet has paid the transfer.
    answers: HashMap<TransferKey, bool>,
    queries: Vec<WalletQuery>,
    /// Why the last queries have failed.
    pub problem: Option<String>,
}

impl WalletCheck {
    pub fn new(wallets: Vec<Arc<dyn Wallet>>) -> Self {
        Self { wallets, ..Self::default() }
    }

    /// Returns whether `receipts` may be scanned in this transaction. Otherwise queues a query.
    pub fn admit_receipts<'a>(
        &mut self,
        store: &mut Store,
        state: &State,
        receipts: impl Iterator<Item = &'a Receipt> + Clone,
        first_block_height: u64,
        last_block: Option<BlockId>,
    ) -> Result<bool> {
        if self.wallets.is_empty() {
            return Ok(true);
        }
        let receipts = receipts.filter(|it| !self.answers.contains_key(&get_key(it)));
        let entries = load_entries(store, state, receipts.clone().map(|it| it.recipient))?;
        let is_deposit =
            |it: &&Receipt| entries.get(&it.recipient).is_some_and(|it| it.role == Role::Deposit);
        let receipts = Vec::from_iter(receipts.filter(is_deposit).cloned());
        let is_answered = receipts.is_empty();
        self.queries.extend((!is_answered).then_some(WalletQuery {
            receipts,
            first_block_height,
            last_block,
        }));
        Ok(is_answered)
    }

    pub fn is_own_payment(&self, receipt: &Receipt) -> bool {
        self.answers.get(&get_key(receipt)) == Some(&true)
    }

    /// Call it while no checkpoint waits for its scan.
    pub fn clear_answers(&mut self) {
        self.answers.clear();
    }

    async fn run_query(&mut self, query: &WalletQuery) -> Result<()> {
        let mut are_paid = vec![false; query.receipts.len()];
        for wallet in &self.wallets {
            let answers = wallet.find_payments(query).await?;
            are_paid.iter_mut().zip(answers).for_each(|(is_paid, answer)| *is_paid |= answer);
        }
        self.answers.extend(query.receipts.iter().map(get_key).zip(are_paid));
        Ok(())
    }

    /// Runs the queued queries, and returns whether any got its answers.
    pub async fn run_queries(&mut self) -> bool {
        let mut has_answers = false;
        self.problem = None;
        for query in mem::take(&mut self.queries) {
            match self.run_query(&query).await {
                Ok(()) => has_answers = true,
                Err(error) => {
                    self.problem = Some(format!("crediting waits for --wallet-url: {error:#}"))
                }
            }
        }
        has_answers
    }
}
