//! Refuses, without the engine, the transactions behind one that was refused for overload.
//!
//! They cannot take effect before it, and the engine would verify and store them all the same. So until
//! the retry hint ends, a client's transactions of that sender reach the engine only in nonce order.
//! No signature is checked, so each client address has its own entries.

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use pawl_api::RpcError;
use pawl_certificate::Address;
use pawl_chain::TransactionBody;

use crate::transport::ClientId;

/// 4 MiB. Further refusals are not remembered.
const MAX_GAP_COUNT: usize = 1 << 15;
const EXPIRY_INTERVAL: Duration = Duration::from_millis(500);

struct Gap {
    /// The lowest refused nonce that has not been sent again.
    nonce: u64,
    retry_time: Instant,
}

#[derive(Default)]
pub(crate) struct NonceGaps {
    gaps: HashMap<(ClientId, Address), Gap>,
    next_expiry_time: Option<Instant>,
}

impl NonceGaps {
    /// Notes that `client` was told to send `body` again after `retry_delay`.
    pub fn record_refusal(
        &mut self,
        now: Instant,
        client: ClientId,
        body: &TransactionBody,
        retry_delay: Duration,
    ) {
        let key = (client, body.sender);
        let gap = Gap { nonce: body.nonce, retry_time: now + retry_delay };
        let has_room = self.gaps.len() < MAX_GAP_COUNT;
        match self.gaps.get_mut(&key) {
            _ if !body.action.uses_nonce() => {}
            Some(known) if known.nonce < gap.nonce && now < known.retry_time => {}
            Some(known) => *known = gap,
            None if has_room => _ = self.gaps.insert(key, gap),
            None => {}
        }
    }

    /// Fails if `body` is behind a gap. The caller passes every other transaction to the engine.
    pub fn check_transaction(
        &mut self,
        now: Instant,
        client: ClientId,
        body: &TransactionBody,
    ) -> Result<(), RpcError> {
        if self.gaps.is_empty() || !body.action.uses_nonce() {
            return Ok(());
        }
        if self.next_expiry_time.is_none_or(|time| time <= now) {
            self.gaps.retain(|_, gap| now < gap.retry_time);
            self.next_expiry_time = Some(now + EXPIRY_INTERVAL);
        }
        let gap = self.gaps.get_mut(&(client, body.sender)).filter(|gap| now < gap.retry_time);
        let Some(gap) = gap else { return Ok(()) };
        if body.nonce > gap.nonce {
            let message = format!("the node is overloaded; retry from nonce {}", gap.nonce);
            return Err(RpcError::for_overload(message, gap.retry_time - now));
        }
        gap.nonce = gap.nonce.max(body.nonce.saturating_add(1));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use pawl_certificate::{Amount, FORMAT_VERSION};
    use pawl_chain::Action;

    use super::*;

    const HINT: Duration = Duration::from_secs(2);

    fn create_body(sender_index: usize, nonce: u64) -> TransactionBody {
        let mut sender = Address::ZERO;
        sender.0[..8].copy_from_slice(&(sender_index as u64).to_le_bytes());
        let action = Action::Transfer { recipient: sender, amount: Amount(1), memo: "".into() };
        TransactionBody { version: FORMAT_VERSION, sender, nonce, action }
    }

    #[test]
    fn only_nonces_behind_a_gap_of_the_same_client_are_refused_until_the_hint_ends() {
        let [client, other] = [1, 2].map(|host| ClientId::new([127, 0, 0, host].into()));
        let (mut gaps, start) = (NonceGaps::default(), Instant::now());
        for nonce in [6, 5, 7] {
            gaps.record_refusal(start, client, &create_body(0, nonce), HINT);
        }
        let mut check = |now, client, sender_index, nonce| {
            let result = gaps.check_transaction(now, client, &create_body(sender_index, nonce));
            result.err().and_then(|error| error.get_retry_delay())
        };
        assert_eq!(check(start + HINT / 2, client, 0, 6), Some(HINT / 2));
        assert_eq!([check(start, other, 0, 6), check(start, client, 1, 6)], [None; 2]);
        let delays = [4, 6, 5, 6, 5, 8].map(|nonce| check(start, client, 0, nonce));
        assert_eq!(delays, [None, Some(HINT), None, None, None, Some(HINT)]);
        assert_eq!(check(start + HINT, client, 0, 9), None);
    }

    #[test]
    fn entries_are_bounded_and_expire() {
        let (mut gaps, start) = (NonceGaps::default(), Instant::now());
        let client = ClientId::new([127, 0, 0, 1].into());
        for sender_index in 0..=MAX_GAP_COUNT {
            gaps.record_refusal(start, client, &create_body(sender_index, 0), HINT);
        }
        assert_eq!(gaps.gaps.len(), MAX_GAP_COUNT);
        gaps.check_transaction(start + HINT, client, &create_body(0, 1)).unwrap();
        assert!(gaps.gaps.is_empty());
    }
}
