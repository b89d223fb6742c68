//! The checks of transactions and block bodies that read no state. They can run on any thread.

use std::{
    collections::HashSet,
    ops::Range,
    sync::{Arc, OnceLock},
    time::Duration,
};

use ed25519_zebra::{VerificationKeyBytes, batch};
use pawl_certificate::{
    FORMAT_VERSION, Hash, MAX_MEMO_BYTES, SignatureScheme, VerifyError, compute_resume_hash,
    hash_value,
};
use rand_chacha::{ChaCha20Rng, rand_core::SeedableRng};

use crate::{Action, Transaction, TransactionError};

/// Upper bound on a block's transactions that cost pairings. Rule L5.
pub const MAX_BLOCK_PAIRING_TRANSACTIONS: usize = 16;
/// Signatures per batch. Bounds the verifier's memory; larger batches gain under 5%.
const MAX_BATCH_SIGNATURES: usize = 1024;
/// The estimated time to verify a sender's signature in a batch, and the BLS signatures of an action.
pub(crate) const SIGNATURE_COST: Duration = Duration::from_micros(18);
const PAIRING_TRANSACTION_COST: Duration = Duration::from_millis(2);

/// A block's body that is within the limits of rule L5.
pub struct UnverifiedBody {
    transactions: Vec<Transaction>,
    /// The distinct transactions that this node has not verified before.
    pub(crate) unverified: Vec<Transaction>,
}

/// A block's body that is valid in every state. Rule L5.
pub struct VerifiedBody(Vec<Transaction>);

/// A share of the signatures of a body, for one thread.
pub struct BodyPart {
    /// The body, and an error that any part has found.
    shared: Arc<(UnverifiedBody, OnceLock<TransactionError>)>,
    /// Into `UnverifiedBody::unverified`.
    indexes: Range<usize>,
}

impl BodyPart {
    /// Returns the estimated time of [`Verifier::verify_part`].
    pub fn estimate_cost(&self) -> Duration {
        estimate_cost(&self.shared.0.unverified[self.indexes.clone()])
    }
}

impl UnverifiedBody {
    /// Returns one part per batch of signatures, and at least one.
    pub fn split_into_parts(self) -> Vec<BodyPart> {
        let (count, shared) = (self.unverified.len(), Arc::new((self, OnceLock::new())));
        let create_part = |start: usize| BodyPart {
            shared: shared.clone(),
            indexes: start..count.min(start + MAX_BATCH_SIGNATURES),
        };
        (0..count.max(1)).step_by(MAX_BATCH_SIGNATURES).map(create_part).collect()
    }

    /// Checks the limits of a body. `is_verified` names the transactions that are known to be valid.
    pub(crate) fn new(
        transactions: Vec<Transaction>,
        max_bytes: usize,
        is_verified: impl Fn(&Transaction) -> bool,
    ) -> Result<Self, TransactionError> {
        let byte_count = transactions.iter().map(Transaction::get_byte_count).sum();
        check_limit("the body's size in bytes", byte_count, max_bytes)?;
        let actions = transactions.iter().map(|transaction| &transaction.get_body().action);
        let pairing_count = actions.filter(|action| action.needs_pairing()).count();
        let name = "the body's number of transactions with BLS signatures";
        check_limit(name, pairing_count, MAX_BLOCK_PAIRING_TRANSACTIONS)?;

        let mut hashes = HashSet::new();
        let is_new = |it: &&Transaction| !is_verified(it) && hashes.insert(it.get_hash());
        let unverified = transactions.iter().filter(is_new).cloned().collect();
        Ok(Self { transactions, unverified })
    }

    pub fn into_transactions(self) -> Vec<Transaction> {
        self.transactions
    }

    /// Returns the estimated time of [`Verifier::verify_body`]: zero if nothing is left to verify.
    pub fn estimate_cost(&self) -> Duration {
        estimate_cost(&self.unverified)
    }
}

impl VerifiedBody {
    /// Wraps transactions that this node's mempool has selected, or that a quorum has certified.
    pub fn from_trusted(transactions: Vec<Transaction>) -> Self {
        Self(transactions)
    }

    pub fn get_transactions(&self) -> &[Transaction] {
        &self.0
    }

    pub fn into_transactions(self) -> Vec<Transaction> {
        self.0
    }
}

pub(crate) fn estimate_cost(transactions: &[Transaction]) -> Duration {
    let get_cost = |transaction: &Transaction| match transaction.get_body().action.needs_pairing() {
        true => PAIRING_TRANSACTION_COST,
        false => SIGNATURE_COST,
    };
    transactions.iter().map(get_cost).sum()
}

#[derive(Clone)]
pub struct Verifier {
    scheme: Arc<dyn SignatureScheme>,
    chain_id: Hash,
}

impl Verifier {
    pub fn new(scheme: Arc<dyn SignatureScheme>, chain_id: Hash) -> Self {
        Self { scheme, chain_id }
    }

    pub fn verify_body(&self, body: UnverifiedBody) -> Result<VerifiedBody, TransactionError> {
        self.verify_transactions(&body.unverified).try_for_each(|result| result)?;
        Ok(VerifiedBody(body.transactions))
    }

    /// Returns the result of [`Self::verify_body`] if all other parts of the body are done.
    pub fn verify_part(&self, part: BodyPart) -> Option<Result<VerifiedBody, TransactionError>> {
        let (body, error) = &*part.shared;
        if error.get().is_none() {
            let mut results = self.verify_transactions(&body.unverified[part.indexes]);
            results.find_map(Result::err).map(|found| error.set(found));
        }
        let (body, error) = Arc::into_inner(part.shared)?;
        Some(error.into_inner().map_or(Ok(VerifiedBody(body.transactions)), Err))
    }

    /// Yields whether each transaction is valid (rule L4), and does no work for the results that are
    /// not consumed, beyond the current batch.
    fn verify_transactions(
        &self,
        transactions: &[Transaction],
    ) -> impl Iterator<Item = Result<(), TransactionError>> {
        let verdicts = self.verify_signatures(transactions).zip(transactions);
        verdicts
            .map(|(verdict, transaction)| verdict.and_then(|()| self.verify_proofs(transaction)))
    }

    /// Verifies what the action of `transaction` proves, which costs pairings.
    pub(crate) fn verify_proofs(&self, transaction: &Transaction) -> Result<(), TransactionError> {
        verify_action(transaction, &*self.scheme, &self.chain_id)
            .map_err(|error| TransactionError::Invalid(error.to_string()))
    }

    /// As [`Self::verify_transactions`], without [`Self::verify_proofs`].
    pub(crate) fn verify_signatures(
        &self,
        transactions: &[Transaction],
    ) -> impl Iterator<Item = Result<(), TransactionError>> {
        transactions.chunks(MAX_BATCH_SIGNATURES).flat_map(move |chunk| {
            let is_batch_valid = chunk.len() > 1 && verify_batch(chunk, &self.chain_id);
            chunk.iter().map(move |transaction| {
                check_format(transaction)?;
                if !is_batch_valid
                    && create_item(transaction, &self.chain_id).verify_single().is_err()
                {
                    let reason = "signature does not match the sender and the chain id";
                    return Err(TransactionError::Invalid(reason.into()));
                }
                Ok(())
            })
        })
    }
}

fn check_limit(name: &str, value: usize, limit: usize) -> Result<(), TransactionError> {
    if value > limit {
        return Err(TransactionError::Invalid(format!("{name} is {value}; the limit is {limit}")));
    }
    Ok(())
}

pub(crate) fn check_format(transaction: &Transaction) -> Result<(), TransactionError> {
    let body = transaction.get_body();
    if body.version != FORMAT_VERSION {
        let reason = format!("version is {}, not {FORMAT_VERSION}", body.version);
        return Err(TransactionError::Invalid(reason));
    }
    match &body.action {
        Action::Transfer { memo, .. } => {
            check_limit("the memo's size in bytes", memo.len(), MAX_MEMO_BYTES)
        }
        _ => Ok(()),
    }
}

fn create_item(transaction: &Transaction, chain_id: &Hash) -> batch::Item {
    let body = transaction.get_body();
    let signature = ed25519_zebra::Signature::from_bytes(transaction.get_signature());
    (VerificationKeyBytes::from(body.sender.0), signature, &body.compute_signing_hash(chain_id).0)
        .into()
}

/// The coefficients derive from every key, message and signature of the batch, so that a forger
/// cannot choose signatures after them and no randomness of the host is needed.
fn verify_batch(transactions: &[Transaction], chain_id: &Hash) -> bool {
    let hashes: Vec<_> = transactions.iter().map(|transaction| transaction.get_hash()).collect();
    let mut rng = ChaCha20Rng::from_seed(hash_value("pawl/signature-batch", &(chain_id, hashes)).0);
    #[cfg(feature = "vector-verifier")]
    if let Some(is_valid) = verify_vector_batch(transactions, chain_id, &mut rng) {
        return is_valid;
    }
    let mut verifier = batch::Verifier::new();
    for transaction in transactions {
        verifier.queue(create_item(transaction, chain_id));
    }
    verifier.verify(&mut rng).is_ok()
}

/// Returns `None` if the library is faster, or the CPU lacks AVX-512 IFMA. The library verifies each
/// transaction of a failed batch again, so a fault here cannot refuse a valid one.
#[cfg(feature = "vector-verifier")]
fn verify_vector_batch(
    transactions: &[Transaction],
    chain_id: &Hash,
    rng: &mut ChaCha20Rng,
) -> Option<bool> {
    const MIN_VECTOR_SIGNATURES: usize = 32;
    if transactions.len() < MIN_VECTOR_SIGNATURES {
        return None;
    }
    let create_message = |transaction: &Transaction| pawl_vector_verifier::SignedMessage {
        public_key: transaction.get_body().sender.0,
        signature: *transaction.get_signature(),
        message: transaction.get_body().compute_signing_hash(chain_id).0,
    };
    pawl_vector_verifier::verify_batch(
        &Vec::from_iter(transactions.iter().map(create_message)),
        rng,
    )
}

fn verify_action(
    transaction: &Transaction,
    scheme: &dyn SignatureScheme,
    chain_id: &Hash,
) -> Result<(), VerifyError> {
    let body = transaction.get_body();
    match &body.action {
        Action::Transfer { .. } | Action::UnlockStake { .. } => Ok(()),
        Action::LockStake { registration, .. } => registration.verify(scheme, &body.sender),
        Action::ResumeStake { public_key, suspended_term, proof } => {
            let message = compute_resume_hash(chain_id, *suspended_term);
            let is_valid = scheme.verify_signature(public_key, &message.0, proof);
            is_valid.then_some(()).ok_or(VerifyError::InvalidSignature("the proof of resume_stake"))
        }
        Action::SubmitEvidence(evidence) => evidence.verify(scheme, chain_id),
    }
}
