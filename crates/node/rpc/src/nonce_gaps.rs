//! Refuses, without the engine, the transactions behind one that timed out in the server's queue.
//!
//! They cannot take effect before it, and the engine, which never saw the overload, would spend its time
//! verifying them. So until the retry hint ends, a client's transactions of that sender reach the engine
//! only in nonce order. No signature is checked, so each client address has its own entries.

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use pawl_api::RpcError;
use pawl_certificate::Address;
use pawl_chain::Transaction;

use crate::{submission::SubmissionResults, transport::ClientId};

/// 4 MiB. Further refusals are not remembered.
const MAX_GAP_COUNT: usize = 1 << 15;
const EXPIRY_INTERVAL: Duration = Duration::from_millis(500);

struct Gap {
    /// The lowest refused nonce that has not reached the engine since.
    nonce: u64,
    retry_time: Instant,
}

#[derive(Default)]
pub(crate) struct NonceGaps {
    gaps: HashMap<(ClientId, Address), Gap>,
    next_expiry_time: Option<Instant>,
}

/// Returns the sender and the nonce, unless the transaction uses no nonce.
fn get_position(transaction: &Transaction) -> Option<(Address, u64)> {
    let body = transaction.get_body();
    body.action.uses_nonce().then_some((body.sender, body.nonce))
}

impl NonceGaps {
    /// Notes that `client` was told to send `transactions` again after `retry_delay`.
    pub fn record_refusals(
        &mut self,
        now: Instant,
        client: ClientId,
        transactions: &[Transaction],
        retry_delay: Duration,
    ) {
        if self.next_expiry_time.is_none_or(|time| time <= now) {
            self.gaps.retain(|_, gap| now < gap.retry_time);
            self.next_expiry_time = Some(now + EXPIRY_INTERVAL);
        }
        for (sender, nonce) in transactions.iter().filter_map(get_position) {
            let gap = Gap { nonce, retry_time: now + retry_delay };
            let has_room = self.gaps.len() < MAX_GAP_COUNT;
            match self.gaps.get_mut(&(client, sender)) {
                Some(known) if known.nonce < nonce && now < known.retry_time => {}
                Some(known) => *known = gap,
                None if has_room => _ = self.gaps.insert((client, sender), gap),
                None => {}
            }
        }
    }

    /// Notes that `transactions` have reached the engine.
    pub fn record_submissions<'a>(
        &mut self,
        client: ClientId,
        transactions: impl Iterator<Item = &'a Transaction>,
    ) {
        if self.gaps.is_empty() {
            return;
        }
        for (sender, nonce) in transactions.filter_map(get_position) {
            if let Some(gap) = self.gaps.get_mut(&(client, sender)).filter(|it| it.nonce == nonce) {
                gap.nonce = nonce.saturating_add(1);
            }
        }
    }

    /// Returns an error for each transaction behind a gap that no earlier one of `transactions` fills.
    pub fn check_transactions(
        &self,
        now: Instant,
        client: ClientId,
        transactions: &[Transaction],
    ) -> SubmissionResults {
        let mut next_nonces = HashMap::new();
        let mut check_position = |(sender, nonce): (Address, u64)| {
            let gap = self.gaps.get(&(client, sender)).filter(|gap| now < gap.retry_time);
            let Some(gap) = gap else { return Ok(()) };
            let next_nonce = next_nonces.entry(sender).or_insert(gap.nonce);
            if nonce > *next_nonce {
                let message = format!("the node is overloaded; retry from nonce {next_nonce}");
                return Err(RpcError::for_overload(message, gap.retry_time - now));
            }
            *next_nonce = nonce.saturating_add(1).max(*next_nonce);
            Ok(())
        };
        transactions.iter().map(|it| get_position(it).map_or(Ok(()), &mut check_position)).collect()
    }
}

#[cfg(test)]
mod tests {
    use pawl_certificate::{Amount, FORMAT_VERSION};
    use pawl_chain::{Action, TransactionBody};

    use super::*;

    const HINT: Duration = Duration::from_secs(2);

    fn create_transfer(sender_index: usize, nonce: u64) -> Transaction {
        let mut sender = Address::ZERO;
        sender.0[..8].copy_from_slice(&(sender_index as u64).to_le_bytes());
        let action = Action::Transfer { recipient: sender, amount: Amount(1), memo: "".into() };
        Transaction::new(
            TransactionBody { version: FORMAT_VERSION, sender, nonce, action },
            [0; 64],
        )
    }

    #[test]
    fn only_nonces_behind_a_gap_of_the_same_client_are_refused_until_the_hint_ends() {
        let [client, other] = [1, 2].map(|host| ClientId::new([127, 0, 0, host].into()));
        let (mut gaps, start) = (NonceGaps::default(), Instant::now());
        gaps.record_refusals(start, client, &[6, 5, 7].map(|it| create_transfer(0, it)), HINT);
        let list_hints = |gaps: &NonceGaps, now, client, sender_index, nonces: &[u64]| {
            let transfers =
                Vec::from_iter(nonces.iter().map(|it| create_transfer(sender_index, *it)));
            let results = gaps.check_transactions(now, client, &transfers).into_iter();
            Vec::from_iter(results.map(|result| result.err()?.get_retry_delay()))
        };
        assert_eq!(list_hints(&gaps, start + HINT / 2, client, 0, &[6]), [Some(HINT / 2)]);
        assert_eq!(list_hints(&gaps, start + HINT, client, 0, &[6]), [None]);
        assert_eq!(list_hints(&gaps, start, other, 0, &[6]), [None]);
        assert_eq!(list_hints(&gaps, start, client, 1, &[6]), [None]);
        let hints = list_hints(&gaps, start, client, 0, &[4, 6, 5, 6, 5, 8]);
        assert_eq!(hints, [None, Some(HINT), None, None, None, Some(HINT)]);
        gaps.record_submissions(client, [create_transfer(0, 5)].iter());
        assert_eq!(list_hints(&gaps, start, client, 0, &[7, 6]), [Some(HINT), None]);
    }

    #[test]
    fn entries_are_bounded_and_expire() {
        let (mut gaps, start) = (NonceGaps::default(), Instant::now());
        let client = ClientId::new([127, 0, 0, 1].into());
        let transfers = Vec::from_iter((0..=MAX_GAP_COUNT).map(|it| create_transfer(it, 0)));
        gaps.record_refusals(start, client, &transfers, HINT);
        assert_eq!(gaps.gaps.len(), MAX_GAP_COUNT);
        gaps.record_refusals(start + HINT, client, &transfers[..1], HINT);
        assert_eq!(gaps.gaps.len(), 1);
    }
}
