//! Links the checkpoints that the backfill reads in the cursor's term to the cursor.
//!
//! An earlier term has a history proof. Within the term, a certificate alone could be of the other history
//! of a conflict, which the cursor would never show.

use anyhow::{Result, ensure};
use futures::future::select_ok;
use pawl_api::{limits::MAX_PAGE_SIZE, methods::GetCertificates};
use pawl_certificate::Hash;
use pawl_client::{Client, StreamCursor, StreamError, VerifiedCheckpoint};

pub(crate) struct CursorAncestry {
    cursor: StreamCursor,
    /// Of the cursor's checkpoint and its ancestors, newest first.
    hashes: Vec<Hash>,
}

/// Returns the hashes of the ancestors from `first_height` of the checkpoint `hash` at `height`, newest first.
async fn fetch_ancestors(
    client: &Client,
    first_height: u64,
    (height, mut hash): (u64, Hash),
) -> Result<Vec<Hash>> {
    let count = (height - first_height) as usize;
    let query = GetCertificates { height: first_height + 1, limit: Some(count) };
    let certificates = client.call(query).await?;
    ensure!(certificates.len() == count, "the node lacks checkpoint {height}");
    let checkpoints = certificates.into_iter().rev().map(|it| it.checkpoint);
    checkpoints
        .map(|checkpoint| {
            ensure!(
                checkpoint.compute_hash() == hash,
                "checkpoint {} is of another history",
                checkpoint.height
            );
            hash = checkpoint.parent_hash;
            Ok(hash)
        })
        .collect()
}

impl CursorAncestry {
    pub fn new(cursor: StreamCursor) -> Self {
        Self { cursor, hashes: Vec::from_iter(cursor.checkpoint_hash) }
    }

    /// Returns whether the consecutive `checkpoints` are known to precede the cursor, and false if none of
    /// `clients` has the link. Fails if the cursor descends from another checkpoint at their last height.
    pub async fn verify_checkpoints(
        &mut self,
        clients: &[Client],
        checkpoints: &[VerifiedCheckpoint],
    ) -> Result<bool, StreamError> {
        let Some(VerifiedCheckpoint { certificate, .. }) = checkpoints.last() else {
            return Ok(true);
        };
        let (checkpoint, cursor_height) = (&certificate.checkpoint, self.cursor.checkpoint_height);
        if self.hashes.is_empty()
            || checkpoint.committee_hash != self.cursor.committee_hash
            || checkpoint.height > cursor_height
        {
            return Ok(true);
        }
        let index = (cursor_height - checkpoint.height) as usize;
        while self.hashes.len() <= index {
            let oldest =
                (cursor_height + 1 - self.hashes.len() as u64, self.hashes[self.hashes.len() - 1]);
            let first_height = checkpoint.height.max(oldest.0.saturating_sub(MAX_PAGE_SIZE as u64));
            let requests =
                clients.iter().map(|it| Box::pin(fetch_ancestors(it, first_height, oldest)));
            match select_ok(requests).await {
                Ok((hashes, _)) => self.hashes.extend(hashes),
                Err(error) => {
                    tracing::warn!(
                        "the backfill waits for a node with the history of the cursor: {error}"
                    );
                    return Ok(false);
                }
            }
        }
        match self.hashes[index] == certificate.checkpoint_hash {
            true => Ok(true),
            false => Err(StreamError::Conflict(Box::new(certificate.clone()))),
        }
    }
}
