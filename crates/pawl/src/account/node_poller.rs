//! Sends a transaction to one node until that node has it, and reports what the node says.

use std::{cell::Cell, pin::pin, time::Duration};

use anyhow::{Result, ensure};
use pawl_api::{
    BlockSelector, ErrorCode::*, StateSelector, TransactionInfo, TransactionStatus, methods::*,
};
use pawl_certificate::{Bls, Committee, Hash, encode};
use pawl_chain::{Action, Transaction};
use pawl_client::{ClientError, StreamCursor};
use tokio::time::{Instant, sleep, timeout};

use super::{
    account_lock::AccountLock,
    node_pool::{OTHER_ANSWERS_TIMEOUT, Transport},
    payment::Intent,
    tracking::{Tracker, WaitLevel},
};

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(25);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(250);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(10);
/// The pivot blocks above a mined transaction after which concurrent blocks are ordered.
const CONFIRMATION_DEPTH: usize = 2;
/// A block's epoch is sought this many pivot heights below and above its own height. If it is not there,
/// the command waits for finality.
const EPOCH_SEARCH_RADIUS: u64 = 32;

/// What one node says of the transaction.
#[derive(Clone, Debug)]
pub enum Report {
    /// A call has failed or is slow, or the node is not current.
    Unavailable {
        reason: String,
        has_answered: bool,
    },
    /// The node lacks the history that has the outcome, or has no proof of it.
    Inconclusive(String),
    /// The node lacks the transaction, and the command has only its hash.
    Unknown(String),
    Refused(ClientError),
    /// The node lacks the transaction, and will get it again. Has the error of the last send.
    Deferred(Option<ClientError>),
    /// The node has just stored the transaction.
    Accepted,
    Unfinalized(TransactionStatus),
    /// The transaction is below [`CONFIRMATION_DEPTH`] blocks.
    Confirmed(TransactionInfo),
    /// An unrelated final transaction has the nonce.
    Failed,
    /// A transaction of the payment is final. With a trusted record, its proof has been verified.
    Final(Intent, TransactionInfo),
}

struct NodePoller<'a, C> {
    tracker: &'a Tracker<'a, C>,
    index: usize,
    publish_report: &'a dyn Fn(usize, Report),
    /// The sends of all pollers that no node has refused or deferred.
    unrefused_send_count: &'a Cell<usize>,
    is_stored: bool,
    /// The node's answer to the last send, if that failed, and the time of the next one.
    send_error: Option<(ClientError, Instant)>,
}

fn lacks_history(error: &ClientError) -> bool {
    error.has_code(Pruned) || error.has_code(MissingRecoveryHistory)
}

fn is_deferral(error: &ClientError) -> bool {
    [Syncing, Conflict, MempoolFull].iter().any(|it| error.has_code(*it))
}

fn is_refusal(error: &ClientError) -> bool {
    [InvalidParams, InvalidTransaction, DeclinedTransaction].iter().any(|it| error.has_code(*it))
}

pub fn create_send(transaction: &Transaction) -> SendTransaction {
    SendTransaction { transaction: const_hex::encode_prefixed(encode(transaction)) }
}

/// Polls the node at `index`, and never returns.
pub async fn poll_repeatedly<C: Transport>(
    tracker: &Tracker<'_, C>,
    index: usize,
    publish_report: &dyn Fn(usize, Report),
    unrefused_send_count: &Cell<usize>,
) {
    let mut poller = NodePoller {
        tracker,
        index,
        publish_report,
        unrefused_send_count,
        is_stored: false,
        send_error: None,
    };
    let start_time = Instant::now();
    loop {
        let report = poller.poll_node().await.unwrap_or_else(|error| {
            let has_answered = error.downcast_ref().is_some_and(is_deferral);
            Report::Unavailable { reason: format!("{error:#}"), has_answered }
        });
        publish_report(index, report);
        sleep((start_time.elapsed() / 20).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL)).await;
    }
}

impl<C: Transport> NodePoller<'_, C> {
    /// Reports the node as unavailable while `call` is slow.
    async fn await_call<T>(&self, call: impl Future<Output = T>) -> T {
        let mut call = pin!(call);
        if let Ok(result) = timeout(OTHER_ANSWERS_TIMEOUT, &mut call).await {
            return result;
        }
        let reason =
            format!("{} does not answer", self.tracker.pool.get_client(self.index).get_url());
        (self.publish_report)(self.index, Report::Unavailable { reason, has_answered: false });
        call.await
    }

    async fn call<M: Method>(&self, parameters: M) -> Result<M::Output, ClientError> {
        self.await_call(self.tracker.pool.get_client(self.index).call(parameters)).await
    }

    async fn poll_node(&mut self) -> Result<Report> {
        let chain_id = self.await_call(self.tracker.pool.check_chain(self.index)).await?;
        let subject = &self.tracker.subject;
        self.send_transaction().await;
        let send_error = self.send_error.as_ref().map(|(error, _)| error.clone());
        if send_error
            .as_ref()
            .is_some_and(|it| it.has_code(InapplicableTransaction) || lacks_history(it))
        {
            return self.identify_final_transaction(chain_id).await;
        }
        let lookup_error = match self.call(GetTransaction { transaction_hash: subject.hash }).await
        {
            Ok(info) => {
                return match info.status {
                    TransactionStatus::Final => {
                        self.report_final(subject.intent, subject.hash, info).await
                    }
                    TransactionStatus::Failed => self.identify_final_transaction(chain_id).await,
                    // Behind a load balancer, the next call can reach a node that lacks the block.
                    _ if self.is_confirmed(&info).await.unwrap_or(false) => {
                        Ok(Report::Confirmed(info))
                    }
                    status => {
                        if status == TransactionStatus::Pending {
                            // The next poll repeats it after an error.
                            drop(self.cancel_inapplicable_action(chain_id).await);
                        }
                        Ok(Report::Unfinalized(status))
                    }
                };
            }
            Err(error) if error.has_code(NotFound) || lacks_history(&error) => error,
            Err(error) => return Err(error.into()),
        };
        // The node may have lost its disk, or be one of several behind a load balancer.
        self.is_stored = false;
        Ok(match send_error {
            Some(error) if is_refusal(&error) && !self.awaits_counterpart(chain_id).await => {
                Report::Refused(error)
            }
            // Error 1007 does not show that the node is current.
            Some(error) if lacks_history(&lookup_error) && !error.has_code(MempoolFull) => {
                return Err(error.into());
            }
            None if subject.transaction.is_some() && lacks_history(&lookup_error) => {
                Report::Unavailable { reason: lookup_error.to_string(), has_answered: true }
            }
            error if subject.transaction.is_some() => Report::Deferred(error),
            _ if lacks_history(&lookup_error) => Report::Inconclusive(lookup_error.to_string()),
            _ => Report::Unknown(lookup_error.to_string()),
        })
    }

    /// Sends the cancellation of a pending stake transaction whose stake was unlocked, forfeited or taken
    /// before it. It would never use its nonce, and so block the account's later transactions.
    async fn cancel_inapplicable_action(&self, chain_id: Hash) -> Result<(), ClientError> {
        let Some(payment) = self.tracker.subject.payment else { return Ok(()) };
        let public_key = match &payment.action {
            Action::LockStake { registration, .. } => registration.public_key,
            Action::UnlockStake { public_key } => *public_key,
            _ => return Ok(()),
        };
        let (address, block) = (payment.account_key.get_address(), Some(StateSelector::Latest));
        let pool = self.tracker.pool;
        let is_inapplicable_on = async |index| {
            let client = pool.get_client(index);
            let stake = client.call(GetStake { public_key, block }).await?;
            Ok::<_, ClientError>(
                stake.is_some_and(|it| it.owner != address || it.is_forfeited || it.release_term.is_some())
                    // The account is read last, because the transaction itself may have unlocked the stake.
                    && client.call(GetAccount { address, block }).await?.nonce == payment.nonce,
            )
        };
        // A signed cancellation cannot be withdrawn, so it rests on every listed node.
        for index in
            [self.index].into_iter().chain(pool.iter_indexes().filter(|it| *it != self.index))
        {
            if !self.await_call(is_inapplicable_on(index)).await? {
                return Ok(());
            }
        }
        // The node offers the same nonce to the account's next command.
        let _lock = AccountLock::acquire(chain_id, address).await;
        if self.call(GetAccount { address, block }).await?.next_nonce == payment.nonce {
            self.call(create_send(&payment.sign_transaction(Intent::Cancel, &chain_id))).await?;
        }
        Ok(())
    }

    /// Returns whether the node has the payment's other transaction, whose finality decides the command.
    async fn awaits_counterpart(&self, chain_id: Hash) -> bool {
        let Tracker { subject, level, .. } = self.tracker;
        let Some(payment) = subject.payment.filter(|_| *level == WaitLevel::Final) else {
            return false;
        };
        let intent = if subject.intent == Intent::Pay { Intent::Cancel } else { Intent::Pay };
        let transaction_hash = payment.sign_transaction(intent, &chain_id).get_hash();
        let result = self.call(GetTransaction { transaction_hash }).await;
        result.is_ok_and(|info| info.status != TransactionStatus::Failed)
    }

    /// Sends the transaction if the node may lack it, and the retry delay has passed.
    async fn send_transaction(&mut self) {
        let is_due = self.send_error.as_ref().is_none_or(|(_, time)| *time <= Instant::now());
        let subject = &self.tracker.subject;
        let Some(transaction) = subject.transaction.as_ref().filter(|_| is_due && !self.is_stored)
        else {
            return;
        };
        self.unrefused_send_count.update(|count| count + 1);
        let Err(error) = self.call(create_send(transaction)).await else {
            (self.is_stored, self.send_error) = (true, None);
            return (self.publish_report)(self.index, Report::Accepted);
        };
        if is_refusal(&error) || is_deferral(&error) {
            self.unrefused_send_count.update(|count| count - 1);
        }
        let delay = error.get_retry_delay().unwrap_or(MAX_POLL_INTERVAL).min(MAX_RETRY_DELAY);
        // The jitter spreads the retries of commands that were deferred together.
        let jitter_factor = 1.0 + f64::from(subject.hash.0[0]) / 512.0;
        self.send_error = Some((error, Instant::now() + delay.mul_f64(jitter_factor)));
    }

    /// Finds out whether the final transaction with the nonce is one of the payment's.
    async fn identify_final_transaction(&self, chain_id: Hash) -> Result<Report> {
        let subject = &self.tracker.subject;
        let mut report = Report::Failed;
        if let Some(payment) = subject.payment {
            let address = payment.account_key.get_address();
            let account =
                self.call(GetAccount { address, block: Some(StateSelector::Finalized) }).await?;
            ensure!(
                account.nonce > payment.nonce,
                "no final transaction has nonce {}",
                payment.nonce
            );
            let recovery = self.call(GetRecovery {}).await?;
            let mut chain_ids = vec![chain_id];
            for link in recovery.links.iter().rev() {
                ensure!(
                    chain_ids.ends_with(&[link.compute_chain_id()]),
                    "pawl_getRecovery has an invalid link"
                );
                chain_ids.push(link.point.chain_id);
            }
            if !recovery.has_history && !recovery.links.is_empty() {
                report = Report::Inconclusive("the node lacks the history of a recovery".into());
            }
            for (chain_id, intent) in
                chain_ids.iter().flat_map(|id| [(id, Intent::Pay), (id, Intent::Cancel)])
            {
                let transaction_hash = payment.sign_transaction(intent, chain_id).get_hash();
                match self.call(GetTransaction { transaction_hash }).await {
                    Ok(info) if info.status == TransactionStatus::Final => {
                        return self.report_final(intent, transaction_hash, info).await;
                    }
                    Ok(info) => {
                        ensure!(info.status == TransactionStatus::Failed, "the node is behind")
                    }
                    Err(error) if lacks_history(&error) => {
                        report = Report::Inconclusive(error.to_string())
                    }
                    // Behind a load balancer, this call can reach a node that lacks that checkpoint.
                    Err(ClientError::Rpc(error)) if error.has_code(NotFound) => {
                        let height = error.data.and_then(|data| data.checkpoint_height);
                        ensure!(height >= Some(account.checkpoint_height), "the node is behind");
                    }
                    Err(error) => return Err(error.into()),
                }
            }
        } else if let Some((error, _)) = self.send_error.as_ref().filter(|it| lacks_history(&it.0))
        {
            report = Report::Inconclusive(error.to_string());
        }
        Ok(match report {
            Report::Failed if self.tracker.committee.is_some() => Report::Inconclusive(
                "the nodes say that it is an unrelated one, which has no proof".into(),
            ),
            report => report,
        })
    }

    async fn report_final(
        &self,
        intent: Intent,
        transaction_hash: Hash,
        info: TransactionInfo,
    ) -> Result<Report> {
        let mut info = TransactionInfo { transaction_hash, ..info };
        if let Some(committee) = self.tracker.committee {
            let trusted_term = Some(committee.get_record().term);
            let proof = match self
                .call(GetDepositProof { transaction_hash, output_index: None, trusted_term })
                .await
            {
                Err(error) if lacks_history(&error) || error.has_code(InvalidParams) => {
                    return Ok(Report::Inconclusive(format!("the nodes give no proof: {error}")));
                }
                result => result?,
            };
            let proven_hash = proof.receipt.transaction_hash;
            ensure!(proven_hash == transaction_hash, "the proof is of transaction {proven_hash}");
            proof
                .verify(&Bls::default(), committee)
                .map_err(|it| anyhow::anyhow!("the proof is invalid: {it}"))?;
            check_record_age(committee)?;
            let checkpoint = proof.certificate.checkpoint;
            info.checkpoint_height = Some(checkpoint.height);
            info.halted_chain_id = proof.recovery.map(|_| checkpoint.chain_id);
        }
        Ok(Report::Final(intent, info))
    }

    /// Until the transaction is below [`CONFIRMATION_DEPTH`] blocks, a concurrent block with another
    /// transaction of its nonce can precede it.
    async fn is_confirmed(&self, info: &TransactionInfo) -> Result<bool> {
        let Some(block_hash) = info.block_hash.filter(|_| self.tracker.level == WaitLevel::Mined)
        else {
            return Ok(false);
        };
        let block = BlockSelector::Hash(block_hash);
        let height = self.call(GetBlock { block, allow_stale: None }).await?.header.height;
        // One answer has the block and those above it, because each call may reach another node.
        let query = GetDag {
            height: Some(height.saturating_sub(EPOCH_SEARCH_RADIUS)),
            limit: Some(2 * EPOCH_SEARCH_RADIUS as usize),
            allow_stale: None,
        };
        let blocks = self.call(query).await?.blocks;
        // An epoch ends with its pivot block.
        let successors = blocks.iter().skip_while(|it| it.hash != block_hash);
        // The newest blocks may have arrived after `info` was read.
        let query = GetTransaction { transaction_hash: self.tracker.subject.hash };
        Ok(successors.filter(|it| it.is_pivot).count() > CONFIRMATION_DEPTH
            && self.call(query).await?.block_hash == Some(block_hash))
    }
}

/// Rule F21. Members whose stake is free can sign anything.
pub fn check_record_age(committee: &Committee) -> Result<()> {
    ensure!(
        StreamCursor::from_committee(committee).check_age().is_ok(),
        "the record of --committee is older than the trusting period; get a recent one from a source that you trust"
    );
    Ok(())
}
