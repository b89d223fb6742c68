//! Carries a deposit stream from a halted chain to its recovered successor. Rules V7 and V8.

use std::{
    collections::HashSet,
    fs::File,
    io::{self, BufReader},
    path::{Path, PathBuf},
};

use pawl_api::{Deposit, RecoveryLine};
use pawl_certificate::{Checkpoint, Hash, Receipt, RecoveryPoint, VerifyError};

use crate::StreamCursor;

#[derive(Debug, thiserror::Error)]
pub enum RecoveryError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Json(#[from] serde_json::Error),
    #[error(transparent)]
    InvalidReceipts(#[from] VerifyError),
    #[error("the entry for height {0} is missing or does not lead to the recovery point")]
    InvalidEntry(u64),
    #[error("the history does not end with the link to chain {0}")]
    WrongSuccessor(Hash),
    #[error("the cursor is for chain {actual}, but the history is of chain {expected}")]
    WrongChain { actual: Hash, expected: Hash },
    /// Deposits that the stream has delivered may be missing from the new chain.
    #[error("the cursor at checkpoint {0} is not on the recovered history")]
    CursorNotOnHistory(u64),
}

/// The history file of `pawl genesis recover`, verified against the new chain's id alone.
pub struct RecoveryHistory {
    path: PathBuf,
    point: RecoveryPoint,
    /// For each height from 0, the hash of the checkpoint and of the next one's committee.
    hashes: Vec<(Hash, Hash)>,
}

fn read_lines(
    path: &Path,
) -> io::Result<impl Iterator<Item = serde_json::Result<RecoveryLine>> + use<>> {
    Ok(serde_json::Deserializer::from_reader(BufReader::new(File::open(path)?)).into_iter())
}

impl RecoveryHistory {
    /// Verifies that the file at `path` holds the history that the trusted `new_chain_id` continues.
    pub fn open(path: &Path, new_chain_id: Hash) -> Result<Self, RecoveryError> {
        let mut hashes = Vec::new();
        for line in read_lines(path)? {
            match line? {
                RecoveryLine::Entry { checkpoint, .. } => {
                    if hashes.is_empty() {
                        hashes.push((checkpoint.parent_hash, checkpoint.committee_hash));
                    }
                    if hashes.last() != Some(&(checkpoint.parent_hash, checkpoint.committee_hash)) {
                        return Err(RecoveryError::InvalidEntry(hashes.len() as u64));
                    }
                    hashes.push((checkpoint.compute_hash(), checkpoint.next_committee_hash));
                }
                RecoveryLine::Link(link) if link.compute_chain_id() == new_chain_id => {
                    let RecoveryPoint { checkpoint_height, checkpoint_hash, .. } = link.point;
                    if hashes.is_empty() {
                        hashes.push((checkpoint_hash, Hash::ZERO));
                    }
                    let last_index = hashes.len() - 1;
                    if (last_index as u64, hashes[last_index].0)
                        != (checkpoint_height, checkpoint_hash)
                    {
                        return Err(RecoveryError::InvalidEntry(checkpoint_height));
                    }
                    return Ok(Self { path: path.to_owned(), point: link.point, hashes });
                }
                RecoveryLine::Link(_) => break,
            }
        }
        Err(RecoveryError::WrongSuccessor(new_chain_id))
    }

    pub fn get_point(&self) -> RecoveryPoint {
        self.point
    }

    /// Fails unless every checkpoint up to `cursor` is part of this history.
    pub fn check_cursor(&self, cursor: &StreamCursor) -> Result<(), RecoveryError> {
        let (actual, expected) = (cursor.chain_id, self.point.chain_id);
        if actual != expected {
            return Err(RecoveryError::WrongChain { actual, expected });
        }
        let is_match = |(hash, committee_hash): &(Hash, Hash)| {
            cursor
                .checkpoint_hash
                .map_or(cursor.committee_hash == *committee_hash, |it| it == *hash)
        };
        let is_on_history =
            self.hashes.get(cursor.checkpoint_height as usize).is_some_and(is_match);
        is_on_history
            .then_some(())
            .ok_or(RecoveryError::CursorNotOnHistory(cursor.checkpoint_height))
    }

    /// Yields the deposits of each checkpoint between `cursor` and the recovery point. After them, the
    /// stream continues from the new chain's record of term 0.
    pub fn read_deposits_after(
        &self,
        cursor: &StreamCursor,
    ) -> Result<impl Iterator<Item = Result<Vec<Deposit>, RecoveryError>> + use<'_>, RecoveryError>
    {
        self.check_cursor(cursor)?;
        self.read_deposits(cursor.checkpoint_height + 1)
    }

    /// Yields the deposits of each checkpoint from `first_height`, which is at least 1.
    pub fn read_deposits(
        &self,
        first_height: u64,
    ) -> Result<impl Iterator<Item = Result<Vec<Deposit>, RecoveryError>> + use<'_>, RecoveryError>
    {
        let mut lines = read_lines(&self.path)?.skip(first_height.saturating_sub(1) as usize);
        Ok((first_height..=self.point.checkpoint_height).map(move |height| {
            match lines.next().transpose()? {
                Some(RecoveryLine::Entry { checkpoint, receipts }) => {
                    self.verify_entry(height, &checkpoint, receipts)
                }
                _ => Err(RecoveryError::InvalidEntry(height)),
            }
        }))
    }

    /// Returns those of `transaction_hashes` that have no receipt in this history.
    pub fn find_lost_transactions(
        &self,
        mut transaction_hashes: HashSet<Hash>,
    ) -> Result<HashSet<Hash>, RecoveryError> {
        for deposits in self.read_deposits(1)? {
            for deposit in deposits? {
                transaction_hashes.remove(&deposit.receipt.transaction_hash);
            }
        }
        Ok(transaction_hashes)
    }

    fn verify_entry(
        &self,
        checkpoint_height: u64,
        checkpoint: &Checkpoint,
        receipts: Vec<Receipt>,
    ) -> Result<Vec<Deposit>, RecoveryError> {
        // The file may have changed since it was opened.
        if checkpoint.compute_hash() != self.hashes[checkpoint_height as usize].0 {
            return Err(RecoveryError::InvalidEntry(checkpoint_height));
        }
        checkpoint.verify_receipts(&receipts)?;
        Ok((0..)
            .zip(receipts)
            .map(|(index, receipt)| Deposit::new(checkpoint, index, receipt))
            .collect())
    }
}
