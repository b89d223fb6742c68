//! Authenticates old checkpoints by the accumulator of a later trusted position. Rule F21.

use std::{sync::OnceLock, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use pawl_api::{CheckpointEntry, limits::MAX_PAGE_CHECKPOINTS, methods::GetHistoryProof};
use pawl_certificate::{Bls, Committee, CommitteeRecord};

use tokio::time::sleep;

use crate::{Client, SecretUrl, StreamCursor};

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Returns the position before the checkpoint at `height`, which precedes the trusted `anchor`.
/// Waits, without a time limit, until one of `clients` proves it.
pub async fn fetch_earlier_cursor(
    clients: &[Client],
    mut anchor: StreamCursor,
    height: u64,
) -> StreamCursor {
    loop {
        anchor = fetch_nearer_cursor(clients, anchor, height).await;
        if anchor.checkpoint_height + 1 == height {
            return anchor;
        }
    }
}

/// Takes one step of [`fetch_earlier_cursor`]. Returns its result, or the anchor of the next step.
pub async fn fetch_nearer_cursor(
    clients: &[Client],
    anchor: StreamCursor,
    height: u64,
) -> StreamCursor {
    let anchor = Anchor::new(anchor);
    fetch_from_any_node(clients, "the first checkpoint to read", |client| {
        anchor.fetch_cursor(client, height)
    })
    .await
}

/// Repeats `fetch_value` on each of `clients` concurrently, and returns the first success.
pub(crate) async fn fetch_from_any_node<'a, T, F: Future<Output = anyhow::Result<T>>>(
    clients: &'a [Client],
    subject: &str,
    fetch_value: impl Fn(&'a Client) -> F,
) -> T {
    let mut requests = FuturesUnordered::new();
    for client in clients {
        let fetch_value = &fetch_value;
        requests.push(async move {
            let mut last_reason = String::new();
            loop {
                let reason = match fetch_value(client).await {
                    Ok(value) => return value,
                    Err(error) => error.to_string(),
                };
                if reason != last_reason {
                    let url = SecretUrl::new(client.get_url());
                    tracing::warn!(%url, reason, "a node has not proven {subject}");
                    last_reason = reason;
                }
                sleep(RETRY_INTERVAL).await;
            }
        });
    }
    requests.next().await.expect("clients is not empty")
}

/// Returns the position before the first checkpoint of a recovered chain, from its trusted `committee`
/// of any term. It keeps the least delay of `halted_cursor`. Waits as [`fetch_earlier_cursor`] does.
pub async fn fetch_successor_cursor(
    clients: &[Client],
    halted_cursor: StreamCursor,
    committee: &Committee,
) -> StreamCursor {
    let mut cursor = StreamCursor::from_committee(committee);
    if cursor.checkpoint_height > 0 {
        cursor = fetch_earlier_cursor(clients, cursor, 1).await;
    }
    let min_confirmation_delay_ms =
        cursor.min_confirmation_delay_ms.max(halted_cursor.min_confirmation_delay_ms);
    StreamCursor { min_confirmation_delay_ms, ..cursor }
}

pub(crate) struct Anchor {
    pub cursor: StreamCursor,
    /// The record with `cursor.committee_hash`.
    committee: OnceLock<Committee>,
}

impl Anchor {
    pub fn new(cursor: StreamCursor) -> Self {
        Self { cursor, committee: OnceLock::new() }
    }

    /// As [`Self::authenticate_entries`], for the page after `cursor`. The handoff to the anchor's record
    /// has no proof until it has a child. Its certificate, which the caller verifies, suffices if
    /// `cursor` is on the anchor's history and has not expired.
    pub async fn authenticate_page(
        &self,
        client: &Client,
        scheme: &Bls,
        cursor: StreamCursor,
        entries: &mut Vec<CheckpointEntry>,
    ) -> anyhow::Result<()> {
        let result = self.authenticate_entries(client, scheme, entries).await;
        let (Err(_), [entry]) = (&result, &entries[..]) else { return result };
        let handoff = &entry.certificate.checkpoint;
        let is_recent = cursor.get_time_ms() > 0 && cursor.check_age().is_ok();
        if !is_recent
            || self.cursor.checkpoint_hash.is_some()
            || handoff.next_committee_hash != self.cursor.committee_hash
            || Some(handoff.parent_hash) != cursor.checkpoint_hash
        {
            return result;
        }
        let certificate = client.get_certificate(cursor.checkpoint_height).await?;
        handoff.verify_parent(&certificate.checkpoint)?;
        let mut parents = vec![CheckpointEntry { certificate, receipts: Vec::new() }];
        self.authenticate_entries(client, scheme, &mut parents).await
    }

    /// Checks that `entries`, of a term before the anchor's, are on its history. May drop the last ones.
    async fn authenticate_entries(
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

    /// Returns the position before `height`, or before a later checkpoint if one proof would span several terms.
    async fn fetch_cursor(&self, client: &Client, height: u64) -> anyhow::Result<StreamCursor> {
        let height = match *self.fetch_committee(client).await?.get_record() {
            // A record of version 1 has no accumulator, so its proof has every checkpoint in between.
            CommitteeRecord { version: 1, first_height, last_height, .. }
                if height + (last_height + 1 - first_height) < first_height =>
            {
                first_height - 1
            }
            _ => height,
        };
        let certificate = client.get_certificate(height).await?;
        let checkpoint = certificate.checkpoint.clone();
        anyhow::ensure!(checkpoint.height == height, "it sent checkpoint {}", checkpoint.height);
        if checkpoint.committee_hash == self.cursor.committee_hash {
            certificate.verify(&Bls::default(), self.fetch_committee(client).await?)?;
        } else {
            let mut entries = vec![CheckpointEntry { certificate, receipts: Vec::new() }];
            self.authenticate_entries(client, &Bls::default(), &mut entries).await?;
        }
        Ok(StreamCursor {
            chain_id: self.cursor.chain_id,
            checkpoint_height: height - 1,
            checkpoint_hash: Some(checkpoint.parent_hash),
            committee_hash: checkpoint.committee_hash,
            trust: None,
            // The anchor's history is accepted with the delays that it had.
            min_confirmation_delay_ms: self.cursor.min_confirmation_delay_ms.map(|_| 0),
        })
    }

    pub async fn fetch_committee(&self, client: &Client) -> anyhow::Result<&Committee> {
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
