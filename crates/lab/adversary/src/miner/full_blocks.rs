//! Fills each block with own transfers that take effect, because a full tip excuses lateness (rule I3).

use std::time::Duration;

use pawl_certificate::Amount;
use pawl_chain::{AccountKey, ledger::StateView};

use super::{
    Attack, MinerResult,
    context::{Context, Fork},
    payload::sign_self_transfer,
};

/// A block counts as full with as many transfers as fit at this size.
const MAX_TRANSFER_BYTES: u64 = 279;

pub(super) struct FullBlocks {
    key: AccountKey,
    withholding_time: Duration,
    /// The unreleased blocks, and when the last release was.
    fork: Option<(Fork, Duration)>,
    next_nonce: u64,
}

impl FullBlocks {
    pub fn new(account: u64, withholding_time: Duration) -> Self {
        let key = AccountKey::derive_test_key(account);
        Self { key, withholding_time, fork: None, next_nonce: 0 }
    }
}

impl Attack for FullBlocks {
    fn mine_block(&mut self, context: &mut Context) -> MinerResult {
        let (fork, start_time) = match &mut self.fork {
            Some(entry) if context.is_viable(entry.0.base)? => entry,
            slot => {
                context
                    .engine
                    .call_backend(context.now, |backend, it| backend.update_latest(it))?;
                let ledger = context.engine.get_ledger();
                self.next_nonce =
                    ledger.get_account(&self.key.get_address(), StateView::Latest)?.nonce;
                slot.insert((Fork::new(context.get_dag().get_tip()), context.now))
            }
        };
        let max_bytes = u64::from(context.parameters.limits.max_block_transaction_bytes);
        let nonces = self.next_nonce..self.next_nonce + max_bytes / MAX_TRANSFER_BYTES;
        self.next_nonce = nonces.end;
        let body = nonces.map(|it| sign_self_transfer(&self.key, &context.chain_id, it, Amount(1)));
        context.extend_fork_with_body(fork, body.collect());
        if context.now >= *start_time + self.withholding_time {
            *start_time = context.now;
            context.release_fork(fork)?;
        }
        Ok(())
    }

    fn release_blocks(&mut self, _context: &mut Context) -> MinerResult {
        Ok(())
    }
}
