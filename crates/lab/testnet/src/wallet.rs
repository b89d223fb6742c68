//! The transactions of a run, by index. A transfer is signed whenever it is sent, so that one which
//! waits needs no memory besides its line of the trace.

use std::{collections::HashMap, sync::Arc, time::Duration};

use pawl_certificate::{Address, Amount, FORMAT_VERSION, Hash};
use pawl_chain::{AccountKey, Action, GenesisAccount, Transaction, TransactionBody};

use crate::{
    test_signer::{TestSigner, UnsignedTransaction},
    trace::Transfer,
};

/// When, by whom and to which node a transaction is sent.
#[derive(Clone, Copy)]
pub struct Submission {
    pub unix_time: Duration,
    /// Equal for the transactions of one sender, whose nonces ascend with their indexes.
    pub sender_id: u64,
    /// Taken modulo the number of nodes.
    pub entry_node_index: usize,
}

pub struct Wallet {
    signer: TestSigner,
    trace: Arc<Vec<Transfer>>,
    /// For each transfer, the number of earlier ones of its sender.
    nonce_offsets: Vec<u32>,
    /// The Unix time from which `at_ms` counts.
    pub start: Duration,
    /// A prefix of the test accounts. The addresses of the others are derived.
    pub known_accounts: Arc<Vec<GenesisAccount>>,
    /// The nonce of each sender's first transfer, by account index, unless it is zero.
    pub first_nonces: HashMap<u64, u64>,
    /// Signed transactions of other accounts, with their Unix times. Their indexes follow the trace's.
    pub extra_transactions: Vec<(Duration, Transaction)>,
}

/// Returns the address of the test account `index`. `known_accounts` is a prefix of those accounts.
pub fn get_test_address(known_accounts: &[GenesisAccount], index: u64) -> Address {
    let known = known_accounts.get(index as usize).map(|account| account.address);
    known.unwrap_or_else(|| AccountKey::derive_test_key(index).get_address())
}

impl Wallet {
    pub fn new(chain_id: Hash, trace: Arc<Vec<Transfer>>, start: Duration) -> Self {
        let sender_count = trace.iter().map(|it| it.sender_index as usize + 1).max().unwrap_or(0);
        let mut transfer_counts = vec![0; sender_count];
        let count_transfer = |transfer: &Transfer| {
            let count = &mut transfer_counts[transfer.sender_index as usize];
            std::mem::replace(count, *count + 1)
        };
        Self {
            signer: TestSigner::new(chain_id, trace.len()),
            nonce_offsets: trace.iter().map(count_transfer).collect(),
            trace,
            start,
            known_accounts: Arc::default(),
            first_nonces: HashMap::new(),
            extra_transactions: Vec::new(),
        }
    }

    pub fn get_submission(&self, index: usize) -> Submission {
        if let Some(&Transfer { at_ms, sender_index, entry_node_index, .. }) = self.trace.get(index)
        {
            let unix_time = self.start + Duration::from_millis(at_ms);
            return Submission { unix_time, sender_id: sender_index, entry_node_index };
        }
        let (unix_time, ref transaction) = self.extra_transactions[index - self.trace.len()];
        let prefix = transaction.get_body().sender.0.first_chunk().expect("it has 32 bytes");
        Submission { unix_time, sender_id: u64::from_le_bytes(*prefix), entry_node_index: index }
    }

    fn prepare_transfer(&self, index: usize) -> Option<UnsignedTransaction> {
        let &Transfer { sender_index, recipient_index, amount, .. } = self.trace.get(index)?;
        let [sender, recipient] =
            [sender_index, recipient_index].map(|it| get_test_address(&self.known_accounts, it));
        let first_nonce = self.first_nonces.get(&sender_index).unwrap_or(&0);
        let body = TransactionBody {
            version: FORMAT_VERSION,
            sender,
            nonce: first_nonce + u64::from(self.nonce_offsets[index]),
            action: Action::Transfer { recipient, amount: Amount(amount), memo: String::new() },
        };
        Some(UnsignedTransaction { index, sender_index, body })
    }

    /// Returns the transactions at `indexes`. An index always gives the same one.
    pub fn create_transactions(&self, indexes: &[usize]) -> Vec<Transaction> {
        let unsigned = indexes.iter().filter_map(|&index| self.prepare_transfer(index));
        let mut transfers = self.signer.sign_batch(unsigned.collect()).into_iter();
        let take_transaction = |index: &usize| match index.checked_sub(self.trace.len()) {
            Some(extra_index) => self.extra_transactions[extra_index].1.clone(),
            None => transfers.next().expect("each transfer is signed"),
        };
        indexes.iter().map(take_transaction).collect()
    }
}
