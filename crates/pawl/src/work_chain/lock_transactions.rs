//! Tests and sends the two transactions of a lock: the payment, and the one that creates the stake.

use std::{collections::BTreeSet, path::Path};

use anyhow::{Context, Result, bail, ensure};
use bitcoin::{OutPoint, Transaction, consensus::encode::deserialize_hex};
use pawl_bitcoin::{GenesisStake, convert_hash};
use pawl_bitcoin_driver::{CallError, MISSING_INPUTS, NodeHash, RpcClient, find_reject_reason};
use serde::{Deserialize, de::IgnoredAny};

use super::{StakeFile, find_output};

/// The node's default `limitancestorcount`, which includes the transaction itself.
const MAX_ANCESTOR_COUNT: usize = 25;

pub struct LockTransactions<'a> {
    client: &'a RpcClient,
    stake: &'a GenesisStake,
    payment: &'a str,
    lock: &'a str,
}

impl<'a> LockTransactions<'a> {
    pub fn new(client: &'a RpcClient, file: &'a StakeFile) -> Result<Self> {
        let [payment, lock] = &file.transactions[..] else {
            bail!("the stake file has {} transactions, expected 2", file.transactions.len());
        };
        Ok(Self { client, stake: &file.stake, payment, lock })
    }

    /// Returns whether the node lacks the payment and would accept it, so that sending moves coins.
    pub async fn is_payment_unsent(&self) -> Result<bool> {
        Ok(find_reject_reason(self.client, self.payment).await?.is_none())
    }

    /// Fails if the node would refuse either transaction. Litecoin Core cannot test a transaction
    /// together with its parent, so the lock's ancestors are counted here.
    pub async fn check_acceptance(&self) -> Result<()> {
        #[derive(Deserialize)]
        struct MempoolEntry {
            ancestorcount: usize,
        }
        if let Some(reason) = find_reject_reason(self.client, self.payment).await? {
            bail!("nothing is paid, because the node would refuse the payment: {reason}");
        }
        let reason = find_reject_reason(self.client, self.lock).await?;
        if let Some(reason) = reason.filter(|reason| reason != MISSING_INPUTS) {
            bail!("nothing is paid, because the node would refuse the lock: {reason}");
        }
        let inputs = deserialize_hex::<Transaction>(self.payment)?.input;
        let mut ancestor_count = 0;
        for txid in BTreeSet::from_iter(inputs.iter().map(|input| input.previous_output.txid)) {
            let hash = NodeHash(convert_hash(txid));
            match self.client.call::<MempoolEntry>("getmempoolentry", [hash]).await {
                Err(CallError::Refused { .. }) => {}
                result => ancestor_count += result?.ancestorcount,
            }
        }
        ensure!(
            ancestor_count + 2 <= MAX_ANCESTOR_COUNT,
            "nothing is paid, because the wallet's coins have {ancestor_count} unconfirmed ancestors, \
             and the node would refuse the lock; repeat the command once they are mined"
        );
        Ok(())
    }

    /// Sends both transactions of the file at `path`, and succeeds if the node then has the stake.
    pub async fn send_transactions(&self, path: &Path) -> Result<()> {
        let path = path.display();
        let describe_retry = || format!("the stake of {path} may not be sent; repeat the command");
        // The code of a refusal does not show whether the transaction is mined, but the outputs do.
        let extract_refusal = |result: Result<IgnoredAny, CallError>| match result {
            Err(CallError::Refused { message, .. }) => Ok(message),
            Err(error) => Err(error).with_context(describe_retry),
            Ok(_) => Ok("it was accepted and then dropped".into()),
        };
        let payment_refusal =
            extract_refusal(self.client.call("sendrawtransaction", [self.payment]).await)?;
        // The payment has passed the node's `maxfeerate`. A short signature can put the lock, which
        // has the same nominal rate, just above it.
        let lock_refusal =
            extract_refusal(self.client.call("sendrawtransaction", (self.lock, 0)).await)?;
        let inputs = deserialize_hex::<Transaction>(self.lock)?.input;
        let OutPoint { txid, vout } =
            inputs.first().context("the lock has no input")?.previous_output;
        let outpoint = (NodeHash(convert_hash(txid)), vout);
        let funding_output: Option<IgnoredAny> =
            self.client.call("gettxout", outpoint).await.with_context(describe_retry)?;
        if find_output(self.client, self.stake).await.with_context(describe_retry)?.is_some() {
            return Ok(());
        }
        ensure!(
            funding_output.is_none(),
            "the amount is paid into output {txid}:{vout}, but the node refused the lock: \
             {lock_refusal}; keep {path}, and repeat the command to complete the lock"
        );
        bail!(
            "the node has no output of {path}, and refused its payment: {payment_refusal}; the stake \
             may be withdrawn, its coins spent elsewhere, or the node behind. Keep the file: a \
             command with another --output pays the amount again"
        )
    }
}
