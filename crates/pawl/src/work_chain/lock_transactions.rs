//! Tests and sends the two transactions of a lock: the payment, and the one that creates the stake.

use std::{
    collections::{BTreeSet, HashMap},
    path::Path,
};

use anyhow::{Context, Result, bail, ensure};
use bitcoin::{Amount, OutPoint, Transaction, TxIn, consensus::encode::deserialize_hex};
use pawl_bitcoin::{GenesisStake, convert_hash};
use pawl_bitcoin_driver::{CallError, NodeHash, RpcClient};
use serde::{Deserialize, de::IgnoredAny};

use super::{StakeFile, find_output, wallet::MempoolInfo};

/// What `testmempoolaccept` reports once a transaction has passed the checks that need no inputs.
const MISSING_INPUTS: &str = "missing-inputs";

/// The node's default `limitancestorcount`, which includes the transaction itself.
const MAX_ANCESTOR_COUNT: usize = 25;
/// The same for `limitdescendantcount`.
const MAX_DESCENDANT_COUNT: usize = 25;
/// The default `limitancestorsize` and `limitdescendantsize`, in virtual bytes.
const MAX_PACKAGE_SIZE: usize = 101_000;

pub struct LockTransactions<'a> {
    client: &'a RpcClient,
    stake: &'a GenesisStake,
    payment: &'a str,
    lock: &'a str,
    is_from_psbt: bool,
}

impl<'a> LockTransactions<'a> {
    pub fn new(client: &'a RpcClient, file: &'a StakeFile) -> Result<Self> {
        ensure!(
            file.unsigned_lock.is_none() || !file.transactions.is_empty(),
            "the stake file is from --psbt; pass its signed files to `pawl stake send`"
        );
        let [payment, lock] = &file.transactions[..] else {
            bail!("the stake file has {} transactions, expected 2", file.transactions.len());
        };
        Ok(Self {
            client,
            stake: &file.stake,
            payment,
            lock,
            is_from_psbt: file.unsigned_lock.is_some(),
        })
    }

    /// Returns whether the node lacks the payment and would accept it, so that sending moves coins.
    pub async fn is_payment_unsent(&self) -> Result<bool> {
        Ok(find_reject_reason(self.client, self.payment).await?.is_none())
    }

    fn get_funding_outpoint(&self) -> Result<OutPoint> {
        let inputs = deserialize_hex::<Transaction>(self.lock)?.input;
        Ok(inputs.last().context("the lock has no input")?.previous_output)
    }

    /// Returns whether the node has the payment, and nothing spends its output with the amount.
    pub async fn is_funding_unspent(&self) -> Result<bool> {
        let OutPoint { txid, vout } = self.get_funding_outpoint()?;
        let output: Option<IgnoredAny> =
            self.client.call("gettxout", (NodeHash(convert_hash(txid)), vout)).await?;
        Ok(output.is_some())
    }

    /// Fails if the node would refuse either transaction. Litecoin Core cannot test a transaction
    /// together with its parent, so the lock's fee and ancestors are checked here.
    pub async fn check_acceptance(&self) -> Result<()> {
        if let Some(reason) = find_reject_reason(self.client, self.payment).await? {
            bail!("nothing is paid, because the node would refuse the payment: {reason}");
        }
        let reason = find_reject_reason(self.client, self.lock).await?;
        if let Some(reason) = reason.filter(|reason| reason != MISSING_INPUTS) {
            bail!("nothing is paid, because the node would refuse the lock: {reason}");
        }
        let (payment, lock) = (deserialize_hex(self.payment)?, deserialize_hex(self.lock)?);
        self.check_lock_fee(&payment, &lock).await?;
        self.check_package_limits(&payment, payment.vsize() + lock.vsize()).await
    }

    /// The payment can have a higher fee rate than the lock, if its change would be dust.
    async fn check_lock_fee(&self, payment: &Transaction, lock: &Transaction) -> Result<()> {
        let get_value = |input: &TxIn| {
            let output = payment.output.get(input.previous_output.vout as usize);
            output.map(|it| it.value.to_sat()).context("the payment lacks the lock's input")
        };
        let total = lock.input.iter().map(get_value).sum::<Result<u64>>()?;
        let fee = total.saturating_sub(self.stake.amount.0);
        let MempoolInfo { mempoolminfee } = self.client.call("getmempoolinfo", ()).await?;
        let min_fee =
            (Amount::from_btc(mempoolminfee)?.to_sat() * lock.vsize() as u64).div_ceil(1000);
        ensure!(
            fee >= min_fee,
            "nothing is paid, because the node would refuse the lock: its fee of {fee} units is below {min_fee}; raise --fee-rate"
        );
        Ok(())
    }

    /// `added_size` is the virtual size of both transactions.
    async fn check_package_limits(&self, payment: &Transaction, added_size: usize) -> Result<()> {
        #[derive(Deserialize)]
        struct MempoolEntry {
            vsize: usize,
            descendantcount: usize,
            descendantsize: usize,
        }
        let mut ancestors: HashMap<NodeHash, MempoolEntry> = HashMap::new();
        for txid in
            BTreeSet::from_iter(payment.input.iter().map(|input| input.previous_output.txid))
        {
            let hash = NodeHash(convert_hash(txid));
            match self.client.call("getmempoolentry", [hash]).await {
                Err(CallError::Refused { .. }) => continue,
                result => ancestors.insert(hash, result?),
            };
            match self
                .client
                .call::<HashMap<NodeHash, MempoolEntry>>("getmempoolancestors", (hash, true))
                .await
            {
                Err(CallError::Refused { .. }) => {}
                result => ancestors.extend(result?),
            }
        }
        let ancestor_count = ancestors.len();
        let ancestor_size: usize = ancestors.values().map(|it| it.vsize).sum();
        let has_capacity = |it: &MempoolEntry| {
            it.descendantcount + 2 <= MAX_DESCENDANT_COUNT
                && it.descendantsize + added_size <= MAX_PACKAGE_SIZE
        };
        ensure!(
            ancestor_count + 2 <= MAX_ANCESTOR_COUNT
                && ancestor_size + added_size <= MAX_PACKAGE_SIZE
                && ancestors.values().all(has_capacity),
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
        let OutPoint { txid, vout } = self.get_funding_outpoint()?;
        let is_funding_unspent = self.is_funding_unspent().await.with_context(describe_retry)?;
        if find_output(self.client, self.stake).await.with_context(describe_retry)?.is_some() {
            return Ok(());
        }
        ensure!(
            !is_funding_unspent,
            "the amount is paid into output {txid}:{vout}, but the node refused the lock: \
             {lock_refusal}; keep {path}, and repeat the command to complete the lock"
        );
        ensure!(
            !self.is_from_psbt,
            "the node has no output of {path}, and refused the lock: {lock_refusal}; another transaction has \
             spent an input of the payment or of the lock, the stake is withdrawn, or the node is behind. \
             If the wallet still has the coins, prepare a new lock with another --output"
        );
        bail!(
            "the node has no output of {path}, and refused its payment: {payment_refusal}; the stake \
             may be withdrawn, its coins spent elsewhere, or the node behind. Keep the file: a \
             command with another --output pays the amount again"
        )
    }
}

/// Returns why the node would refuse the hexadecimal `transaction`, if it would.
async fn find_reject_reason(
    client: &RpcClient,
    transaction: &str,
) -> Result<Option<String>, CallError> {
    #[derive(Deserialize)]
    struct TestResult {
        #[serde(rename = "reject-reason")]
        reject_reason: Option<String>,
    }
    let [result]: [TestResult; 1] = client.call("testmempoolaccept", [[transaction]]).await?;
    Ok(result.reject_reason)
}
