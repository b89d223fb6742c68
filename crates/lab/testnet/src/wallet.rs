//! Signs the transfers of a trace on other threads, shortly before they are due.

use std::{
    collections::{HashMap, VecDeque},
    iter,
    sync::mpsc::{Receiver, sync_channel},
    time::Duration,
};

use pawl_certificate::{Address, Amount, Hash};
use pawl_chain::{AccountKey, Action, GenesisAccount};

use crate::{submitter::Submission, trace::Transfer};

const CHUNK_TRANSFERS: usize = 256;
/// Signing runs this far ahead in the trace, which covers a burst.
const LOOKAHEAD_MS: u64 = 3000;

pub struct Wallet<'a> {
    pub chain_id: Hash,
    /// A prefix of the test accounts. The addresses of the others are derived.
    pub known_accounts: &'a [GenesisAccount],
    /// The next nonce of each sender, by index, unless it is zero.
    pub nonces: HashMap<u64, u64>,
}

struct UnsignedTransfer {
    index: usize,
    transfer: Transfer,
    nonce: u64,
    recipient: Option<Address>,
}

fn sign_transfers(
    chain_id: Hash,
    start: Duration,
    chunk: Vec<UnsignedTransfer>,
) -> Vec<Submission> {
    let mut keys = HashMap::new();
    let sign_transfer = |UnsignedTransfer { index, transfer, nonce, recipient }| {
        let Transfer { sender_index, recipient_index, .. } = transfer;
        let recipient =
            recipient.unwrap_or_else(|| AccountKey::derive_test_key(recipient_index).get_address());
        let action =
            Action::Transfer { recipient, amount: Amount(transfer.amount), memo: String::new() };
        let key =
            keys.entry(sender_index).or_insert_with(|| AccountKey::derive_test_key(sender_index));
        Submission {
            index,
            unix_time: start + Duration::from_millis(transfer.at_ms),
            transaction: key.sign_transaction(&chain_id, nonce, action),
            entry_node_index: transfer.entry_node_index,
        }
    };
    chunk.into_iter().map(sign_transfer).collect()
}

impl Wallet<'_> {
    fn prepare_transfer(&mut self, index: usize, transfer: Transfer) -> UnsignedTransfer {
        let next_nonce = self.nonces.entry(transfer.sender_index).or_default();
        *next_nonce += 1;
        let recipient = self.known_accounts.get(transfer.recipient_index as usize);
        let recipient = recipient.map(|account| account.address);
        UnsignedTransfer { index, transfer, nonce: *next_nonce - 1, recipient }
    }

    /// Signs the transfers that `is_selected`. Each is due `at_ms` after the Unix time `start`.
    pub fn into_submissions(
        mut self,
        trace: &[Transfer],
        start: Duration,
        is_selected: impl Fn(&Transfer) -> bool,
    ) -> impl Iterator<Item = Submission> {
        let mut chunks =
            (0..).step_by(CHUNK_TRANSFERS).zip(trace.chunks(CHUNK_TRANSFERS)).peekable();
        // The time of the last transfer of each chunk that is being signed, and its result.
        let mut jobs = VecDeque::<(u64, Receiver<Vec<Submission>>)>::new();
        let receive_chunk = move || {
            while let Some((first_index, chunk)) = chunks.next_if(|(_, chunk)| {
                jobs.front()
                    .is_none_or(|(end_ms, _)| chunk[0].at_ms <= end_ms.saturating_add(LOOKAHEAD_MS))
            }) {
                let transfers = (first_index..).zip(chunk);
                let unsigned = transfers.map(|(index, it)| self.prepare_transfer(index, *it));
                let unsigned = unsigned.filter(|it| is_selected(&it.transfer)).collect();
                let ((sender, receiver), chain_id) = (sync_channel(1), self.chain_id);
                rayon::spawn(move || drop(sender.send(sign_transfers(chain_id, start, unsigned))));
                jobs.push_back((chunk[chunk.len() - 1].at_ms, receiver));
            }
            Some(jobs.pop_front()?.1.recv().expect("each job sends its result"))
        };
        iter::from_fn(receive_chunk).flatten()
    }
}
