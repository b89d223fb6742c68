//! Carries a deposit stream from a halted chain to its recovered successor. Rules V7 and V8.

use std::{
    collections::HashSet,
    io::{self, BufRead},
    mem,
    path::Path,
};

use pawl_api::{Deposit, RecoveredEntry, RecoveryLine};
use pawl_certificate::{Hash, RecoveredTree, RecoveryLink, RecoveryPoint, VerifyError};
use pawl_text_file::TextFile;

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
    #[error("the entries are not those that the chain id commits to")]
    WrongTree,
    #[error("the cursor is for chain {actual}, but the history is of chain {expected}")]
    WrongChain { actual: Hash, expected: Hash },
    /// Deposits that the stream has delivered may be missing from the new chain.
    #[error("the cursor at checkpoint {0} is not on the recovered history")]
    CursorNotOnHistory(u64),
    #[error(
        "release 0.2.0 wrote this history, and omitted any chain before {0}; if there is one, prepend the \
         history.jsonl of each earlier recovery, oldest first; then put the genesis of the first chain beside the file, as first-genesis.json"
    )]
    UnknownFirstChain(Hash),
}

/// The history of one halted chain.
struct Segment {
    link: RecoveryLink,
    /// The position of its first entry among those of the file.
    first_index: usize,
    /// For each height from 0, the hash of the checkpoint and of the next one's committee.
    hashes: Vec<(Hash, Hash)>,
}

/// The history file of `pawl genesis recover`, verified against the new chain's id alone.
pub struct RecoveryHistory {
    file: TextFile,
    /// Oldest first, and not empty.
    segments: Vec<Segment>,
    /// One for each entry.
    leaves: Vec<Hash>,
}

fn read_lines(file: &TextFile) -> io::Result<impl Iterator<Item = io::Result<String>> + use<>> {
    let lines = file.create_reader()?.lines();
    Ok(lines.filter(|line| !line.as_ref().is_ok_and(|line| line.trim().is_empty())))
}

fn parse_line(line: io::Result<String>) -> Result<RecoveryLine, RecoveryError> {
    Ok(serde_json::from_str(line?.trim_start_matches('\u{feff}'))?)
}

impl RecoveryHistory {
    /// Verifies that the file at `path` holds the history that the trusted `new_chain_id` continues.
    pub fn open(path: &Path, new_chain_id: Hash) -> Result<Self, RecoveryError> {
        let history = Self::open_until(path, |link| link.compute_chain_id() == new_chain_id)?;
        history.ok_or(RecoveryError::WrongSuccessor(new_chain_id))
    }

    /// Reads the file at `path` up to the first link that `is_last` accepts, if it has one. Checks only
    /// that the entries lead to that link, so the caller must authenticate the result.
    pub fn open_until(
        path: &Path,
        is_last: impl Fn(&RecoveryLink) -> bool,
    ) -> Result<Option<Self>, RecoveryError> {
        let mut history =
            Self { file: TextFile::open(path)?, segments: Vec::new(), leaves: Vec::new() };
        let (mut hashes, mut has_transaction_hashes) = (Vec::new(), false);
        for line in read_lines(&history.file)? {
            match parse_line(line)? {
                RecoveryLine::Entry(entry) => {
                    let checkpoint = &entry.checkpoint;
                    checkpoint.check_version()?;
                    let parent = (checkpoint.parent_hash, checkpoint.committee_hash);
                    if hashes.is_empty() {
                        hashes.push(parent);
                    }
                    if hashes.last() != Some(&parent) {
                        return Err(RecoveryError::InvalidEntry(hashes.len() as u64));
                    }
                    hashes.push((checkpoint.compute_hash(), checkpoint.next_committee_hash));
                    has_transaction_hashes |= !entry.transaction_hashes.is_empty();
                    history.leaves.push(entry.compute_leaf());
                }
                RecoveryLine::Link(link) => {
                    history.append_segment(link, mem::take(&mut hashes))?;
                    if !is_last(&link) {
                        continue;
                    }
                    let is_complete = match link.tree {
                        Some(tree) => tree == RecoveredTree::new(history.leaves.clone()),
                        None => !has_transaction_hashes,
                    };
                    return is_complete.then_some(Some(history)).ok_or(RecoveryError::WrongTree);
                }
            }
        }
        Ok(None)
    }

    fn append_segment(
        &mut self,
        link: RecoveryLink,
        mut hashes: Vec<(Hash, Hash)>,
    ) -> Result<(), RecoveryError> {
        let RecoveryPoint { chain_id, checkpoint_height, checkpoint_hash } = link.point;
        if self.segments.last().is_some_and(|last| last.link.compute_chain_id() != chain_id) {
            return Err(RecoveryError::WrongSuccessor(chain_id));
        }
        if hashes.is_empty() {
            hashes.push((checkpoint_hash, Hash::ZERO));
        }
        let entry_count = hashes.len() - 1;
        if (entry_count as u64, hashes[entry_count].0) != (checkpoint_height, checkpoint_hash) {
            return Err(RecoveryError::InvalidEntry(checkpoint_height));
        }
        self.segments.push(Segment { link, first_index: self.leaves.len() - entry_count, hashes });
        Ok(())
    }

    /// Returns the point of the newest recovery.
    pub fn get_point(&self) -> RecoveryPoint {
        self.segments.last().expect("a history has a link").link.point
    }

    /// Returns the link of each recovery, oldest first.
    pub fn list_links(&self) -> Vec<RecoveryLink> {
        self.segments.iter().map(|segment| segment.link).collect()
    }

    /// Fails unless no chain precedes this history. A link of release 0.2.0 does not show that, so it
    /// needs `first_chain_id`, the id of a genesis that continues no chain.
    pub fn check_first_chain(&self, first_chain_id: Option<Hash>) -> Result<(), RecoveryError> {
        let RecoveryLink { point, tree, .. } = self.segments[0].link;
        (tree.is_some() || first_chain_id == Some(point.chain_id))
            .then_some(())
            .ok_or(RecoveryError::UnknownFirstChain(point.chain_id))
    }

    /// Returns the leaves of the newest link's tree.
    pub fn get_leaves(&self) -> &[Hash] {
        &self.leaves
    }

    fn find_segment(&self, chain_id: Hash) -> Result<&Segment, RecoveryError> {
        let segment = self.segments.iter().find(|segment| segment.link.point.chain_id == chain_id);
        segment.ok_or(RecoveryError::WrongChain {
            actual: chain_id,
            expected: self.get_point().chain_id,
        })
    }

    /// Fails unless every checkpoint up to `cursor` is part of this history.
    pub fn check_cursor(&self, cursor: &StreamCursor) -> Result<(), RecoveryError> {
        let is_match = |(hash, committee_hash): &(Hash, Hash)| {
            cursor
                .checkpoint_hash
                .map_or(cursor.committee_hash == *committee_hash, |it| it == *hash)
        };
        let hashes = &self.find_segment(cursor.chain_id)?.hashes;
        (hashes.get(cursor.checkpoint_height as usize).is_some_and(is_match))
            .then_some(())
            .ok_or(RecoveryError::CursorNotOnHistory(cursor.checkpoint_height))
    }

    /// Yields the deposits of each checkpoint between `cursor` and the newest recovery point. After
    /// them, the stream continues from the new chain's record of term 0.
    pub fn read_deposits_after(
        &self,
        cursor: &StreamCursor,
    ) -> Result<impl Iterator<Item = Result<Vec<Deposit>, RecoveryError>> + use<'_>, RecoveryError>
    {
        self.check_cursor(cursor)?;
        self.read_deposits_from(cursor.chain_id, cursor.checkpoint_height + 1)
    }

    /// Yields the deposits of each checkpoint of the newest halted chain from `first_height`.
    pub fn read_deposits(
        &self,
        first_height: u64,
    ) -> Result<impl Iterator<Item = Result<Vec<Deposit>, RecoveryError>> + use<'_>, RecoveryError>
    {
        self.read_deposits_from(self.get_point().chain_id, first_height)
    }

    /// Yields the deposits of each checkpoint of `chain_id` from `first_height`, and of each later halted chain.
    pub fn read_deposits_from(
        &self,
        chain_id: Hash,
        first_height: u64,
    ) -> Result<impl Iterator<Item = Result<Vec<Deposit>, RecoveryError>> + use<'_>, RecoveryError>
    {
        let list_deposits = |RecoveredEntry { checkpoint, receipts, .. }| {
            (0..).zip(receipts).map(|(index, it)| Deposit::new(&checkpoint, index, it)).collect()
        };
        let entries = self.read_entries_from(chain_id, first_height)?;
        Ok(entries.map(move |entry| entry.map(list_deposits)))
    }

    /// Yields the verified entries of `chain_id` from `first_height`, and of each later halted chain.
    pub fn read_entries_from(
        &self,
        chain_id: Hash,
        first_height: u64,
    ) -> Result<impl Iterator<Item = Result<RecoveredEntry, RecoveryError>> + use<'_>, RecoveryError>
    {
        let Segment { link, first_index, .. } = self.find_segment(chain_id)?;
        let skipped_count = first_height.saturating_sub(1).min(link.point.checkpoint_height);
        self.read_entries(first_index + skipped_count as usize)
    }

    /// Yields the verified entries from the position `first_index` among those of the file.
    pub fn read_entries(
        &self,
        first_index: usize,
    ) -> Result<impl Iterator<Item = Result<RecoveredEntry, RecoveryError>> + use<'_>, RecoveryError>
    {
        let is_skipped = |it: &&Segment| it.first_index + it.hashes.len() - 1 <= first_index;
        let link_count = self.segments.iter().filter(is_skipped).count();
        let lines = read_lines(&self.file)?.skip(first_index + link_count).map(parse_line);
        let mut lines = lines.filter(|line| !matches!(line, Ok(RecoveryLine::Link(_))));
        Ok(self.leaves.iter().skip(first_index).map(move |leaf| {
            match lines.next().transpose()? {
                Some(RecoveryLine::Entry(entry)) if entry.compute_leaf() == *leaf => {
                    entry.checkpoint.check_version()?;
                    entry.checkpoint.verify_receipts(&entry.receipts)?;
                    Ok(*entry)
                }
                _ => Err(io::Error::other("the file has changed since it was opened").into()),
            }
        }))
    }

    /// Returns those of `transaction_hashes` that did not take effect in this history.
    pub fn find_lost_transactions(
        &self,
        mut transaction_hashes: HashSet<Hash>,
    ) -> Result<HashSet<Hash>, RecoveryError> {
        for entry in self.read_entries(0)? {
            let entry = entry?;
            let receipt_hashes = entry.receipts.iter().map(|receipt| &receipt.transaction_hash);
            for hash in receipt_hashes.chain(&entry.transaction_hashes) {
                transaction_hashes.remove(hash);
            }
        }
        Ok(transaction_hashes)
    }
}
