//! Fetches the proofs of a bundle, each from the first node that answers.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use anyhow::{Context, Result, anyhow, ensure};
use pawl_api::{ErrorCode, PreimagePage, methods::*};
use pawl_audit::BundleDeposit;
use pawl_certificate::{
    Certificate, Checkpoint, CommitteeRecord, DepositProof, HandoffProof, HistoryProof, Receipt,
    RecoveryProof, encode, merkle::MerkleTree,
};
use pawl_client::{Client, ClientError, SecretUrl};

use crate::{TransferRow, failure::TemporaryFailure, state::State};

/// A node takes about as long for one proof as to send this many receipts.
const RECEIPTS_PER_PROOF: usize = 256;
/// A genesis with 300 stakes has about 100 kB.
const MAX_GENESIS_PAGES: u32 = 30;

/// The proofs of one checkpoint's credits, in ledger order.
pub(crate) struct CheckpointProofs {
    pub certificate: Certificate,
    pub history: Option<HistoryProof>,
    pub recovery: Option<Box<RecoveryProof>>,
    pub deposits: Vec<BundleDeposit>,
}

pub(crate) struct ProofSource {
    clients: Vec<Client>,
    /// The client that answered last.
    client_index: AtomicUsize,
    /// The term of the verifier's record, and its first height.
    trusted_term: (u64, u64),
    has_previous_network: bool,
}

fn is_receipt_of(receipt: &Receipt, row: &TransferRow) -> bool {
    (receipt.transaction_hash, receipt.output_index.unwrap_or(0)) == row.get_key()
        && receipt.recipient == row.recipient
        && receipt.amount.to_string() == row.amount
}

impl ProofSource {
    pub fn new(urls: &[SecretUrl], trusted: &CommitteeRecord, state: &State) -> Result<Self> {
        let clients = urls.iter().map(|url| Client::new(url.expose_secret()));
        Ok(Self {
            clients: clients.collect::<Result<_, _>>()?,
            client_index: AtomicUsize::new(0),
            trusted_term: (trusted.term, trusted.first_height),
            has_previous_network: state.has_previous_network,
        })
    }

    /// The error is a temporary failure unless every node has refused the call for good.
    async fn call_nodes<M: Method + Clone>(&self, parameters: M) -> Result<M::Output> {
        let (first_index, mut errors) = (self.client_index.load(Relaxed), Vec::new());
        for index in (0..self.clients.len()).map(|it| (first_index + it) % self.clients.len()) {
            match self.clients[index].call(parameters.clone()).await {
                Ok(output) => {
                    self.client_index.store(index, Relaxed);
                    return Ok(output);
                }
                Err(error) => errors.push(error),
            }
        }
        let is_temporary = |error: &ClientError| {
            let codes = [ErrorCode::Syncing, ErrorCode::NotFinal, ErrorCode::Unavailable];
            matches!(error, ClientError::Transport { .. })
                || codes.into_iter().any(|it| error.has_code(it))
        };
        let reasons = Vec::from_iter(errors.iter().map(ClientError::to_string)).join("; ");
        let message = format!("no node has answered {}: {reasons}", M::NAME);
        Err(if errors.iter().any(is_temporary) {
            TemporaryFailure(message).into()
        } else {
            anyhow!(message)
        })
    }

    /// Returns the preimage of the chain id in hexadecimal parts, or none on the built-in chain.
    pub async fn fetch_bitcoin_genesis(&self) -> Result<Vec<String>> {
        let (mut parts, domain) =
            (Vec::new(), const_hex::encode_prefixed(encode(&"pawl/bitcoin-genesis")));
        for page_index in 0..MAX_GENESIS_PAGES {
            let PreimagePage { data, page_count } =
                self.call_nodes(GetChainIdPreimage { page_index: Some(page_index) }).await?;
            parts.push(data);
            if !parts[0].starts_with(&domain) {
                return Ok(Vec::new());
            }
            if page_index + 1 >= page_count {
                return Ok(parts);
            }
        }
        anyhow::bail!("the genesis exceeds {MAX_GENESIS_PAGES} pages")
    }

    /// `last_height` ends a term.
    pub async fn fetch_handoff(&self, last_height: u64) -> Result<HandoffProof> {
        let (certificate, committee) = tokio::try_join!(
            self.call_nodes(GetCertificate { height: Some(last_height) }),
            self.call_nodes(GetCommittee { height: Some(last_height + 1) })
        )?;
        Ok(HandoffProof { certificate, committee })
    }

    /// Returns the proof of a checkpoint of the current chain that precedes the trusted term.
    async fn fetch_history(&self, height: u64) -> Result<Option<HistoryProof>> {
        let (trusted_term, first_height) = self.trusted_term;
        if height >= first_height {
            return Ok(None);
        }
        self.call_nodes(GetHistoryProof { height, trusted_term }).await.map(Some)
    }

    /// Returns the proofs of a checkpoint of the current chain, without deposits.
    pub async fn fetch_checkpoint(&self, height: u64) -> Result<CheckpointProofs> {
        let certificate = self.call_nodes(GetCertificate { height: Some(height) }).await?;
        let history = self.fetch_history(height).await?;
        Ok(CheckpointProofs { certificate, history, recovery: None, deposits: Vec::new() })
    }

    async fn fetch_proof(&self, row: &TransferRow) -> Result<DepositProof> {
        let (transaction_hash, output_index) = row.get_key();
        let request = GetDepositProof {
            transaction_hash,
            output_index: Some(output_index),
            trusted_term: None,
        };
        let proof = self.call_nodes(request).await.with_context(|| {
            let advice = match self.has_previous_network {
                true => "; if it is of the halted network, give a later time as --from",
                false => "",
            };
            format!("the credit {transaction_hash}:{output_index} has no proof{advice}")
        })?;
        let Receipt { recipient, amount, .. } = proof.receipt;
        ensure!(
            is_receipt_of(&proof.receipt, row),
            "the credit {transaction_hash}:{output_index} is {} to {} in the database, but {amount} to {recipient} in the node's proof",
            row.amount,
            row.recipient
        );
        Ok(proof)
    }

    async fn fetch_receipts(&self, checkpoint: &Checkpoint) -> Result<Vec<Receipt>> {
        let (height, mut receipts) = (checkpoint.height, Vec::new());
        while receipts.len() < checkpoint.receipt_count as usize {
            let page =
                self.call_nodes(GetReceipts { height, index: Some(receipts.len() as u32) }).await?;
            ensure!(!page.is_empty(), "a node has given too few receipts of checkpoint {height}");
            receipts.extend(page);
        }
        Ok(receipts)
    }

    /// `rows` have one `checkpoint_height`, and come with their `receipt_index`. After a recovery, they may
    /// be of several chains.
    pub async fn fetch_proofs(
        self: Arc<Self>,
        rows: Vec<(u32, TransferRow)>,
    ) -> Result<Vec<CheckpointProofs>> {
        let mut checkpoints: Vec<CheckpointProofs> = Vec::new();
        // The index in `checkpoints`, the receipts and the tree of the current chain's checkpoint.
        let mut download: Option<(usize, Vec<Receipt>, MerkleTree)> = None;
        for &(index, ref row) in &rows {
            if let Some((checkpoint_index, receipts, tree)) = &download
                && let Some(receipt) =
                    receipts.get(index as usize).filter(|it| is_receipt_of(it, row))
            {
                let (receipt, path) = (receipt.clone(), tree.get_path(index as usize));
                checkpoints[*checkpoint_index].deposits.push(BundleDeposit {
                    address: None,
                    receipt,
                    index,
                    path,
                });
                continue;
            }
            let DepositProof { receipt, index, path, certificate, recovery, .. } =
                self.fetch_proof(row).await?;
            let deposit = BundleDeposit { address: None, receipt, index, path };
            let is_same = |it: &&mut CheckpointProofs| {
                it.certificate.checkpoint_hash == certificate.checkpoint_hash
            };
            if let Some(proofs) = checkpoints.iter_mut().find(is_same) {
                proofs.deposits.push(deposit);
                continue;
            }
            let checkpoint = &certificate.checkpoint;
            let history = match recovery {
                Some(_) => None,
                None => self.fetch_history(checkpoint.height).await?,
            };
            if recovery.is_none()
                && (rows.len() - 1) * RECEIPTS_PER_PROOF > checkpoint.receipt_count as usize
            {
                let receipts = self.fetch_receipts(checkpoint).await?;
                let tree = MerkleTree::new(receipts.iter().map(Receipt::compute_hash).collect());
                download = Some((checkpoints.len(), receipts, tree));
            }
            checkpoints.push(CheckpointProofs {
                certificate,
                history,
                recovery,
                deposits: vec![deposit],
            });
        }
        Ok(checkpoints)
    }
}
