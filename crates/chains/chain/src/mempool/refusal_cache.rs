//! Repeats the mempool's refusals of nonces that are far beyond their sender's window. Rule S11.
//!
//! The rank grows with the nonce, so such a refusal also holds for every later nonce, for much longer than
//! it is kept here. A flood of them then costs the thread that owns the mempool about one check per sender
//! and second. The window depends on no field but the sender, so a forged transaction changes no answer.

use std::{collections::HashMap, time::Duration};

use pawl_certificate::Address;

use super::client_limit::MAX_RETRY_DELAY;
use crate::{Transaction, TransactionError};

const LIFETIME: Duration = Duration::from_secs(1);
/// After this time one transaction passes, so that its refusal renews the entry before that expires.
const RENEWAL_TIME: Duration = Duration::from_millis(500);
/// About 4 MiB.
const MAX_SENDERS: usize = 1 << 16;
const REFUSAL: TransactionError = TransactionError::Overloaded { retry_after: MAX_RETRY_DELAY };

struct Refusal {
    nonce: u64,
    time: Duration,
    is_renewing: bool,
}

#[derive(Default)]
pub struct RefusalCache {
    refusals: HashMap<Address, Refusal>,
    pruned_at: Duration,
}

impl RefusalCache {
    /// Fails if the mempool has just refused `transaction`'s nonce or a lower one as far too early.
    pub fn check_transaction(
        &mut self,
        now: Duration,
        transaction: &Transaction,
    ) -> Result<(), TransactionError> {
        let body = transaction.get_body();
        let refusal = self.refusals.get_mut(&body.sender).filter(|refusal| {
            body.action.uses_nonce() && body.nonce >= refusal.nonce && now < refusal.time + LIFETIME
        });
        match refusal {
            Some(refusal) if refusal.is_renewing || now < refusal.time + RENEWAL_TIME => {
                Err(REFUSAL)
            }
            Some(refusal) => {
                refusal.is_renewing = true;
                Ok(())
            }
            None => Ok(()),
        }
    }

    /// Takes the mempool's `error` for `transaction`.
    pub fn record_error(
        &mut self,
        now: Duration,
        transaction: &Transaction,
        error: &TransactionError,
    ) {
        if *error != REFUSAL {
            return;
        }
        if now >= self.pruned_at + LIFETIME {
            self.refusals.retain(|_, refusal| now < refusal.time + LIFETIME);
            self.pruned_at = now;
        }
        let body = transaction.get_body();
        let is_needed = match self.refusals.get(&body.sender) {
            Some(refusal) => body.nonce < refusal.nonce || now >= refusal.time + RENEWAL_TIME,
            None => self.refusals.len() < MAX_SENDERS,
        };
        if is_needed {
            self.refusals
                .insert(body.sender, Refusal { nonce: body.nonce, time: now, is_renewing: false });
        }
    }
}
