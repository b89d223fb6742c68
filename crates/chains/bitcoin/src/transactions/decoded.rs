//! What the outbox reads from a transaction: its hash, and the outputs that it spends and creates.

use bitcoin::{OutPoint, ScriptBuf, Transaction, absolute::LockTime};
use pawl_certificate::{Hash, hash_value};

use crate::{RawTransaction, block::WITNESS_COMMITMENT_PREFIX, convert_hash, mweb};

/// Identifies an output, inside or outside MWEB. Two transactions that spend the same one conflict.
pub(super) type OutputId = Hash;

fn compute_output_id(transaction_hash: Hash, index: u32) -> OutputId {
    hash_value("pawl/outpoint", &(transaction_hash, index))
}

pub(super) fn compute_height_id(height: i64) -> OutputId {
    hash_value("pawl/block-height", &height)
}

/// Returns whether no block of another height than `height` can have the coinbase `body`.
///
/// One from before BIP 34 can seem to name any height, and has no witness commitment. Neither has a model's.
pub(super) fn is_bound_to_height(body: &Transaction, height: u64, is_regtest: bool) -> bool {
    let prefix = ScriptBuf::builder().push_int(height as i64).into_bytes();
    let mut scripts = body.output.iter().map(|it| it.script_pubkey.as_bytes());
    body.input[0].script_sig.as_bytes().starts_with(&prefix)
        && (is_regtest || scripts.any(|it| it.starts_with(WITNESS_COMMITMENT_PREFIX)))
}

/// A coinbase spends a pseudo-output for the height that it names (BIP 34), so two for one height conflict.
pub(super) fn list_input_ids(body: &Transaction) -> Vec<OutputId> {
    if body.is_coinbase() {
        let height =
            body.input[0].script_sig.instructions().next().and_then(|it| it.ok()?.script_num());
        return Vec::from_iter(height.map(compute_height_id));
    }
    let compute_id = |OutPoint { txid, vout }| compute_output_id(convert_hash(txid), vout);
    body.input.iter().map(|input| compute_id(input.previous_output)).collect()
}

pub(super) struct DecodedTransaction {
    /// The hash by which a node knows it.
    pub hash: Hash,
    /// The fields outside MWEB.
    pub body: Transaction,
    pub mweb_inputs: Vec<OutputId>,
    pub mweb_outputs: Vec<OutputId>,
    pub mweb_kernels: Vec<Hash>,
}

impl DecodedTransaction {
    pub fn decode(transaction: &RawTransaction) -> Option<Self> {
        let (body, mweb_part) = transaction.decode_parts()?;
        let mweb_kernels = mweb_part.and_then(mweb::list_transaction_kernels).unwrap_or_default();
        let hash = match mweb_part.is_some() && body.input.is_empty() && body.output.is_empty() {
            true => *mweb_kernels.first()?,
            false => convert_hash(body.compute_txid()),
        };
        let mweb_inputs = mweb_part.and_then(mweb::list_spent_outputs).unwrap_or_default();
        let mweb_outputs = mweb_part.and_then(mweb::list_created_outputs).unwrap_or_default();
        Some(Self { hash, body, mweb_inputs, mweb_outputs, mweb_kernels })
    }

    /// Returns whether it has only an MWEB part, so that its hash is that of a kernel.
    pub fn is_inside_mweb(&self) -> bool {
        self.mweb_kernels.first() == Some(&self.hash)
    }

    /// A block's copy has these too, although it lacks the MWEB part.
    pub fn list_peg_in_kernels(&self) -> Vec<Hash> {
        let scripts = self.body.output.iter().map(|it| it.script_pubkey.as_bytes());
        scripts.filter_map(mweb::find_peg_in_kernel).collect()
    }

    /// Returns the kernels that every copy with its hash has or funds.
    pub fn list_covered_kernels(&self) -> Vec<Hash> {
        if self.is_inside_mweb() { vec![self.hash] } else { self.list_peg_in_kernels() }
    }

    /// Anyone can add such a kernel to a copy, also an invalid one.
    pub fn has_uncovered_kernel(&self) -> bool {
        let covered_kernels = self.list_covered_kernels();
        self.mweb_kernels.iter().any(|it| !covered_kernels.contains(it))
    }

    pub fn iter_inputs(&self) -> impl Iterator<Item = OutputId> {
        list_input_ids(&self.body).into_iter().chain(self.mweb_inputs.iter().copied())
    }

    /// Yields its outputs outside MWEB, which no other transaction can create.
    pub fn iter_outpoints(&self) -> impl Iterator<Item = OutputId> {
        (0..self.body.output.len() as u32).map(|it| compute_output_id(self.hash, it))
    }

    pub fn iter_outputs(&self) -> impl Iterator<Item = OutputId> {
        self.iter_outpoints().chain(self.mweb_outputs.iter().copied())
    }

    /// Yields the transactions whose outputs outside MWEB it spends.
    pub fn iter_parent_hashes(&self) -> impl Iterator<Item = Hash> {
        self.body.input.iter().map(|it| convert_hash(it.previous_output.txid))
    }

    /// Yields the keys by which its children refer to it.
    pub fn iter_keys(&self) -> impl Iterator<Item = Hash> {
        self.mweb_outputs.iter().copied().chain([self.hash])
    }

    /// Yields one of [`Self::iter_keys`] of each parent.
    pub fn iter_parent_keys(&self) -> impl Iterator<Item = Hash> {
        self.iter_parent_hashes().chain(self.mweb_inputs.iter().copied())
    }

    /// Returns the least height of a tip at which a mempool can accept it.
    pub fn get_min_tip_height(&self) -> u64 {
        match self.body.lock_time {
            _ if self.body.is_coinbase() => u64::MAX,
            LockTime::Blocks(height) if self.body.is_lock_time_enabled() => {
                height.to_consensus_u32().into()
            }
            _ => 0,
        }
    }
}
