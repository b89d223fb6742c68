//! The checks of transactions and block bodies that read no state.

use ed25519_zebra::{VerificationKeyBytes, batch};
use pawl_certificate::{
    FORMAT_VERSION, Hash, MAX_MEMO_BYTES, SignatureScheme, VerifyError, compute_resume_hash,
    hash_value,
};
use rand_chacha::{ChaCha20Rng, rand_core::SeedableRng};

use super::Ledger;
use crate::{Action, MAX_BLOCK_TRANSACTION_BYTES, Transaction, TransactionError};

/// Upper bound on a block's transactions that cost pairings, at about 2 ms each. Rule L5.
pub const MAX_BLOCK_PAIRING_TRANSACTIONS: usize = 16;
/// Signatures per batch. Bounds the verifier's memory; larger batches gain under 5%.
const MAX_BATCH_SIGNATURES: usize = 1024;

impl Ledger {
    /// Checks what makes a block's body invalid in every state: size, limits and signatures.
    /// Skips signatures that the mempool has verified. Rule L5.
    pub fn verify_body(&self, transactions: &[Transaction]) -> Result<(), TransactionError> {
        let byte_count = transactions.iter().map(Transaction::get_byte_count).sum();
        check_limit("the body's size in bytes", byte_count, MAX_BLOCK_TRANSACTION_BYTES)?;
        let actions = transactions.iter().map(|transaction| &transaction.get_body().action);
        let pairing_count = actions.filter(|action| action.needs_pairing()).count();
        let name = "the body's number of transactions with BLS signatures";
        check_limit(name, pairing_count, MAX_BLOCK_PAIRING_TRANSACTIONS)?;

        let is_unverified = |transaction: &&Transaction| {
            let hash = transaction.get_hash();
            // A failed read only costs a verification; the next write reports the failure.
            self.mempool.get_verified(&hash).is_none()
                && !matches!(self.latest_state.get_mining_block(&hash), Ok(Some(_)))
        };
        let unverified: Vec<_> = transactions.iter().filter(is_unverified).collect();
        self.verify_signatures(&unverified).try_for_each(|result| result)?;
        unverified.into_iter().try_for_each(|transaction| self.verify_proofs(transaction))
    }

    /// Checks the form and the sender's signature of each transaction, and does no work for results
    /// that are not consumed. With [`Self::verify_proofs`], rule L4.
    pub(super) fn verify_signatures(
        &self,
        transactions: &[&Transaction],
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

    /// Checks the BLS signatures in the action of `transaction`, if it has any.
    pub(super) fn verify_proofs(&self, transaction: &Transaction) -> Result<(), TransactionError> {
        verify_action(transaction, &*self.scheme, &self.chain_id)
            .map_err(|error| TransactionError::Invalid(error.to_string()))
    }
}

fn check_limit(name: &str, value: usize, limit: usize) -> Result<(), TransactionError> {
    if value > limit {
        return Err(TransactionError::Invalid(format!("{name} is {value}; the limit is {limit}")));
    }
    Ok(())
}

pub(super) fn check_format(transaction: &Transaction) -> Result<(), TransactionError> {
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
fn verify_batch(transactions: &[&Transaction], chain_id: &Hash) -> bool {
    let mut verifier = batch::Verifier::new();
    for transaction in transactions {
        verifier.queue(create_item(transaction, chain_id));
    }
    let hashes: Vec<_> = transactions.iter().map(|transaction| transaction.get_hash()).collect();
    let seed = hash_value("pawl/signature-batch", &(chain_id, hashes));
    verifier.verify(ChaCha20Rng::from_seed(seed.0)).is_ok()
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
