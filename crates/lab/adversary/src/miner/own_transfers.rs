//! Transfers between the miner's own accounts, whose effect depends on a separate funding transfer.

use std::sync::LazyLock;

use pawl_certificate::{Address, Amount, Hash};
use pawl_chain::{AccountKey, Action, Transaction, ledger::StateView};

use super::{MinerResult, context::Context};

/// A test account that no genesis funds.
const SPENDER_ACCOUNT_INDEX: u64 = u64::MAX - 1;

/// A funded account, the funder, and an empty one, the spender, with the next nonce of each.
pub(super) struct OwnTransfers {
    funder: AccountKey,
    spender: AccountKey,
    pub funder_nonce: u64,
    pub spender_nonce: u64,
}

/// Returns the address that sends or receives each transfer between a malicious miner's accounts.
pub fn get_spender_address() -> Address {
    static ADDRESS: LazyLock<Address> =
        LazyLock::new(|| AccountKey::derive_test_key(SPENDER_ACCOUNT_INDEX).get_address());
    *ADDRESS
}

fn create_transfer(recipient: Address, amount: u64) -> Action {
    Action::Transfer { recipient, amount: Amount(amount), memo: String::new() }
}

impl OwnTransfers {
    pub fn new(funder_account: u64) -> Self {
        Self {
            funder: AccountKey::derive_test_key(funder_account),
            spender: AccountKey::derive_test_key(SPENDER_ACCOUNT_INDEX),
            funder_nonce: 0,
            spender_nonce: 0,
        }
    }

    /// Sets both nonces to those at the public pivot tip.
    pub fn load_nonces(&mut self, context: &mut Context) -> MinerResult {
        context.engine.call_backend(context.now, |backend, it| backend.update_latest(it))?;
        let ledger = context.engine.get_ledger();
        let get_account =
            |key: &AccountKey| ledger.get_account(&key.get_address(), StateView::Latest);
        self.funder_nonce = get_account(&self.funder)?.nonce;
        self.spender_nonce = get_account(&self.spender)?.nonce;
        Ok(())
    }

    /// Returns the funder's next transfer, which covers exactly `spend_count` spends.
    pub fn sign_funding(&self, chain_id: &Hash, spend_count: u64) -> Transaction {
        let action = create_transfer(self.spender.get_address(), spend_count);
        self.funder.sign_transaction(chain_id, self.funder_nonce, action)
    }

    /// Returns a double spend of [`Self::sign_funding`] that leaves the spender empty.
    pub fn sign_double_spend(&self, chain_id: &Hash) -> Transaction {
        let action = create_transfer(self.funder.get_address(), 1);
        self.funder.sign_transaction(chain_id, self.funder_nonce, action)
    }

    /// Returns the spender's next `spend_count` transfers, of one unit each.
    pub fn sign_spends(&self, chain_id: &Hash, spend_count: u64) -> Vec<Transaction> {
        let action = create_transfer(self.funder.get_address(), 1);
        let nonces = self.spender_nonce..self.spender_nonce + spend_count;
        nonces.map(|nonce| self.spender.sign_transaction(chain_id, nonce, action.clone())).collect()
    }

    /// Returns a funding transfer and `spend_count` spends, and advances the nonces past them.
    pub fn take_funded_spends(&mut self, chain_id: &Hash, spend_count: u64) -> Vec<Transaction> {
        let mut body = vec![self.sign_funding(chain_id, spend_count)];
        body.extend(self.sign_spends(chain_id, spend_count));
        self.funder_nonce += 1;
        self.spender_nonce += spend_count;
        body
    }
}
