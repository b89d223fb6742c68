//! A batch of transactions from a client or a peer, on its way through three steps: the checks that
//! read state, the signatures, and the insertion. The second step can run on any thread.

use std::time::Duration;

use pawl_store::{Batch, StoreResult};

use super::{
    Admission, MAX_PENDING_TRANSACTION_BYTES, Origin,
    admission::{Decision, Projection, Projections, check_admission},
    client_limit::{ClientLimit, ClientLoad},
    index::SharedSet,
    pool::Pool,
};
use crate::{
    Transaction, TransactionError,
    ledger::{Account, Ledger, execution::State},
    probe_table::PREFETCH_COUNT,
    transaction::prefetch_transactions,
    transaction_map::TransactionMap,
    verifier::{SIGNATURE_COST, Verifier, check_format, estimate_cost},
};

/// Upper bound on the transactions that cost pairings in one submission.
const MAX_PAIRING_TRANSACTIONS: usize = 64;
/// Upper bound on the transactions that await verification: 16 MiB of transfers, or 1.2 s of work.
const MAX_VERIFYING_TRANSACTIONS: usize = 1 << 16;
/// The estimated time of the checks of a transaction that is not pending, which may read the store.
const CHECK_COST: Duration = Duration::from_micros(3);
/// What [`Submission::estimate_cost`] counts for one new transfer.
pub const NEW_TRANSFER_COST: Duration = CHECK_COST.saturating_add(SIGNATURE_COST);
/// The retry hint at [`MAX_VERIFYING_TRANSACTIONS`].
const RETRY_DELAY: Duration = Duration::from_secs(1);

pub type AdmissionResult = Result<Admission, TransactionError>;

enum Slot {
    Decided(AdmissionResult),
    /// The next transaction of `Submission::unverified`.
    Unverified,
    /// Repeats the transaction at this index.
    Repeated(usize),
}

/// Transactions that have been through every check except those of signatures.
#[must_use = "the mempool regards its transactions as being verified until it is completed"]
pub struct Submission {
    origin: Origin,
    slots: Vec<Slot>,
    unverified: Vec<Transaction>,
    /// The sender of each of `unverified`, in the latest state with `ledger_revision`.
    accounts: Vec<Account>,
    ledger_revision: u64,
    check_count: u32,
}

/// A [`Submission`] with the verdicts on its signatures.
#[must_use = "the mempool regards its transactions as being verified until it is completed"]
pub struct VerifiedSubmission {
    submission: Submission,
    /// One for each of `submission.unverified`.
    verdicts: Vec<Result<(), TransactionError>>,
}

impl Submission {
    /// Returns the number of new transactions.
    pub fn count_unverified(&self) -> usize {
        self.unverified.len()
    }

    /// Returns the estimated time of all three steps, which is mostly that of [`Self::verify`].
    pub fn estimate_cost(&self) -> Duration {
        CHECK_COST * self.check_count + estimate_cost(&self.unverified)
    }

    /// An invalid transaction closes a peer's link, so no pairing follows it. The other transactions
    /// are still verified, because other peers' copies of them are being ignored.
    pub fn verify(self, verifier: &Verifier) -> VerifiedSubmission {
        let mut skips_pairings = false;
        let mut verify_proofs = |verdict: Result<(), _>, transaction: &Transaction| {
            let verdict = match verdict {
                Ok(()) if skips_pairings && transaction.get_body().action.needs_pairing() => {
                    let reason = "it follows an invalid transaction from the same peer";
                    Err(TransactionError::Inapplicable(reason.into()))
                }
                verdict => verdict.and_then(|()| verifier.verify_proofs(transaction)),
            };
            skips_pairings |= verdict.is_err() && self.origin == Origin::Peer;
            verdict
        };
        let verdicts = verifier.verify_signatures(&self.unverified).zip(&self.unverified);
        let verdicts = verdicts.map(|(verdict, it)| verify_proofs(verdict, it)).collect();
        VerifiedSubmission { submission: self, verdicts }
    }
}

/// The transactions of the submissions that are prepared and not yet completed.
#[derive(Default)]
pub(super) struct SubmissionTracker {
    pub verifying: SharedSet,
    client_limit: ClientLimit,
}

impl SubmissionTracker {
    /// `load` comes with the sequence number from which a pending transaction is recent.
    pub fn prepare_submission(
        &mut self,
        pool: &mut Pool,
        ledger: &Ledger,
        transactions: &[Transaction],
        origin: Origin,
        load: Option<(ClientLoad, u64)>,
    ) -> StoreResult<Submission> {
        let is_client = origin == Origin::Client;
        // A client can repeat a refused transfer. A peer is not told, and its earlier batch may have the funds.
        let assumes_funds = !is_client && self.verifying.lock().count_transactions() > 0;
        let mut checker = BatchChecker { assumes_funds, ..BatchChecker::default() };
        if let Some(load) = load {
            self.client_limit.start_submission(pool.get_pending(), load, transactions.len());
        }
        let (mut slots, mut batch) = (Vec::with_capacity(transactions.len()), Batch::default());
        let (mut first_indexes, mut check_count) = (TransactionMap::default(), 0);
        for (index, transaction) in transactions.iter().enumerate() {
            prefetch_senders(pool, Some(ledger), transactions, index);
            // A client needs the verdict on a transaction that is being verified; a peer does not.
            if is_client {
                if let Some(first_index) = first_indexes.get(transaction) {
                    slots.push(Slot::Repeated(*first_index));
                    continue;
                }
                first_indexes.insert(transaction, index);
            }
            let verifying_count = self.verifying.lock().count_transactions();
            let mut check_load = || match transaction.get_body().action.uses_nonce() {
                true if verifying_count >= MAX_VERIFYING_TRANSACTIONS => Ok(Err(RETRY_DELAY)),
                true if load.is_some() => {
                    let state = (pool.get_pending(), ledger);
                    self.client_limit.check_transaction(state, verifying_count, transaction)
                }
                _ => Ok(Ok(())),
            };
            let decision = if pool.get_pending().contains(transaction)
                || (!is_client && self.verifying.lock().contains(transaction))
            {
                Decision::Known
            } else if let Err(retry_after) = check_load()? {
                match ledger.is_effective(transaction)? {
                    true => Decision::Known,
                    false => Decision::Refuse(TransactionError::Overloaded { retry_after }),
                }
            } else {
                check_count += 1;
                checker.check_transaction(pool, ledger, transaction, is_client)?
            };
            slots.push(match decision {
                Decision::Admit(placement) => {
                    let may_be_skipped = !is_client
                        && !checker.accepted.is_empty()
                        && transaction.get_body().action.needs_pairing();
                    if !may_be_skipped {
                        self.verifying.lock().insert(transaction, ());
                    }
                    self.client_limit.verifying_count += usize::from(is_client);
                    checker.accepted.push((transaction.clone(), placement.account));
                    Slot::Unverified
                }
                Decision::Known if is_client => Slot::Decided(pool.acknowledge_known_transaction(
                    ledger,
                    transaction,
                    &mut batch,
                )?),
                Decision::Known => Slot::Decided(Ok(Admission::Known)),
                Decision::Refuse(error) => Slot::Decided(pool.decide_refusal(
                    ledger,
                    transaction,
                    error,
                    origin,
                    &mut batch,
                )?),
            });
        }
        pool.write_batch(batch)?;
        let (unverified, accounts) = checker.accepted.into_iter().unzip();
        let ledger_revision = ledger.get_revision();
        Ok(Submission { origin, slots, unverified, accounts, ledger_revision, check_count })
    }

    pub fn complete_submission(
        &mut self,
        pool: &mut Pool,
        ledger: &Ledger,
        VerifiedSubmission { submission, verdicts }: VerifiedSubmission,
    ) -> StoreResult<Vec<AdmissionResult>> {
        let Submission { origin, slots, unverified, accounts, ledger_revision, .. } = submission;
        if origin == Origin::Client {
            self.client_limit.verifying_count -= unverified.len();
        }
        let is_current = ledger_revision == ledger.get_revision();
        let (mut transactions, mut verdicts) =
            (unverified.iter().enumerate(), verdicts.into_iter());
        let mut results = Vec::<AdmissionResult>::with_capacity(slots.len());
        let mut batch = Batch::default();
        for slot in slots {
            results.push(match slot {
                Slot::Decided(result) => result,
                Slot::Repeated(index) => results[index].clone().map(|_| Admission::Known),
                Slot::Unverified => {
                    let (index, transaction) =
                        transactions.next().expect("each such slot has a transaction");
                    prefetch_senders(pool, (!is_current).then_some(ledger), &unverified, index);
                    match verdicts.next().expect("each transaction has a verdict") {
                        Ok(()) => {
                            let account = is_current.then(|| accounts[index]);
                            pool.admit_transaction(
                                ledger,
                                transaction,
                                account,
                                origin,
                                &mut batch,
                            )?
                        }
                        Err(error) => Err(error),
                    }
                }
            });
        }
        for chunk in unverified.chunks(PREFETCH_COUNT) {
            self.verifying.lock().update_each(chunk, TransactionMap::remove);
        }
        let verifying_count = self.verifying.lock().count_transactions();
        self.verifying.lock().shrink_table(verifying_count + unverified.len());
        pool.write_batch(batch)?;
        Ok(results)
    }
}

/// If `index` starts a chunk of `transactions`, loads what their admission reads into the CPU's cache.
fn prefetch_senders(
    pool: &Pool,
    ledger: Option<&Ledger>,
    transactions: &[Transaction],
    index: usize,
) {
    if index.is_multiple_of(PREFETCH_COUNT) {
        let chunk = &transactions[index..transactions.len().min(index + PREFETCH_COUNT)];
        prefetch_transactions(chunk);
        let senders = chunk.iter().map(Transaction::get_sender);
        pool.get_pending().get_transactions().lock().prefetch_slots(chunk);
        pool.get_pending().prefetch_queues(senders.clone());
        ledger.inspect(|ledger| ledger.prefetch_accounts(&Vec::from_iter(senders)));
    }
}

/// Checks the transactions of one submission, of which a later one may depend on the earlier ones.
#[derive(Default)]
struct BatchChecker {
    /// Whether only the completion, which follows that of the earlier submissions, checks the senders' funds.
    assumes_funds: bool,
    accepted: Vec<(Transaction, Account)>,
    /// Those of the first `projected_count` of `accepted`. Only a refusal needs them.
    projections: Projections,
    projected_count: usize,
    pairing_count: usize,
}

impl BatchChecker {
    fn check_transaction(
        &mut self,
        pool: &Pool,
        ledger: &Ledger,
        transaction: &Transaction,
        is_retained: bool,
    ) -> StoreResult<Decision> {
        if let Err(error) = check_format(transaction) {
            return Ok(Decision::Refuse(error));
        }
        let byte_count = transaction.get_byte_count();
        if byte_count > MAX_PENDING_TRANSACTION_BYTES {
            // It is valid in a block, so the peer that sent it keeps its link.
            return Ok(Decision::Refuse(TransactionError::Inapplicable(format!(
                "the transaction has {byte_count} bytes; the limit is {MAX_PENDING_TRANSACTION_BYTES}"
            ))));
        }
        let (pending, body) = (pool.get_pending(), transaction.get_body());
        let assumes_funds = self.assumes_funds && body.action.is_transfer();
        let check = |it: Projection| {
            let projection = if assumes_funds { it.assume_funds() } else { it };
            check_admission(pending, ledger, transaction, is_retained, projection, None)
        };
        let mut decision = check(Projection::default())?;
        if matches!(decision, Decision::Refuse(_)) && !self.accepted.is_empty() {
            for (earlier, account) in &self.accepted[self.projected_count..] {
                self.projections.add_transaction(pending, earlier, *account);
            }
            self.projected_count = self.accepted.len();
            decision = check(self.projections.get_projection(&body.sender))?;
        }
        if matches!(decision, Decision::Admit(_)) && body.action.needs_pairing() {
            self.pairing_count += 1;
            if self.pairing_count > MAX_PAIRING_TRANSACTIONS {
                return Ok(Decision::Refuse(TransactionError::MempoolFull));
            }
        }
        Ok(decision)
    }
}
