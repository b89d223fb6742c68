//! Authenticates old checkpoints by the accumulator of a later trusted position. Rule F21.

use std::sync::OnceLock;

use pawl_api::{CheckpointEntry, limits::MAX_PAGE_CHECKPOINTS, methods::GetHistoryProof};
use pawl_certificate::{Bls, Committee};

use crate::{Client, StreamCursor};

pub(crate) struct Anchor {
    pub cursor: StreamCursor,
    /// The record with `cursor.committee_hash`.
    committee: OnceLock<Committee>,
}

impl Anchor {
    pub fn new(cursor: StreamCursor) -> Self {
        Self { cursor, committee: OnceLock::new() }
    }

    /// Checks that `entries`, of a term before the anchor's, are on its history. May drop the last ones.
    pub async fn authenticate_entries(
        &self,
        client: &Client,
        scheme: &Bls,
        entries: &mut Vec<CheckpointEntry>,
    ) -> anyhow::Result<()> {
        entries.truncate(MAX_PAGE_CHECKPOINTS);
        // The proof of the checkpoint that names the anchor's record needs a child, which may not exist yet.
        if entries.len() > 1 {
            let hash = self.cursor.committee_hash;
            entries.pop_if(|last| last.certificate.checkpoint.next_committee_hash == hash);
        }
        let Some(CheckpointEntry { certificate, .. }) = entries.last() else { return Ok(()) };
        for pair in entries.windows(2) {
            pair[1].certificate.checkpoint.verify_parent(&pair[0].certificate.checkpoint)?;
        }
        if self.cursor.checkpoint_hash == Some(certificate.checkpoint.compute_hash()) {
            return Ok(());
        }
        let trusted = self.fetch_committee(client).await?;
        let (height, trusted_term) = (certificate.checkpoint.height, trusted.get_record().term);
        let proof = client.call(GetHistoryProof { height, trusted_term }).await?;
        Ok(proof.verify(scheme, trusted, certificate)?)
    }

    async fn fetch_committee(&self, client: &Client) -> anyhow::Result<&Committee> {
        if let Some(committee) = self.committee.get() {
            return Ok(committee);
        }
        let height = self.cursor.checkpoint_height + 1;
        let committee = Committee::new(client.get_committee(height).await?)?;
        anyhow::ensure!(
            committee.get_hash() == self.cursor.committee_hash,
            "its committee record for height {height} is not the trusted one"
        );
        Ok(self.committee.get_or_init(|| committee))
    }
}
