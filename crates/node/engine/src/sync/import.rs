//! Stores blocks and certificates, and relays them.

use std::sync::Arc;

use pawl_certificate::{Certificate, Hash};
use pawl_chain::{
    Block,
    dag::{BlockError, BlockStatus},
    verifier::VerifiedBody,
};
use pawl_finality::certificate_chain::{CertificateBatch, Outcome};
use pawl_store::StoreResult;

use super::{
    Context, Synchronizer,
    dispute::{is_foreign_committee, refuse_expired_conflict},
};
use crate::{Announcement, ConnectionId, Event, Message, peers::Peers};

/// How much of a body is already known to be valid.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Provenance {
    /// Matches its header, and nothing more.
    Peer,
    /// In the past of a certified block, so a quorum has verified it.
    Certified,
    /// Taken from this node's mempool by its miner.
    Mined,
}

impl Synchronizer {
    /// Stores a block whose header and transactions root are checked.
    pub(super) fn import_block(
        &mut self,
        context: &mut Context<'_>,
        hash: Hash,
        block: &Block,
        provenance: Provenance,
    ) -> StoreResult<Result<BlockStatus, BlockError>> {
        let Context { state, peers, .. } = context;
        if let Some(status) = state.dag.get_status(&hash)? {
            return Ok(Ok(status));
        }
        let transactions = block.transactions.clone();
        let body = match provenance {
            Provenance::Peer => state
                .mempool
                .prepare_body(&state.dag, &state.ledger, transactions)
                .and_then(|body| state.verifier.verify_body(body)),
            Provenance::Certified | Provenance::Mined => {
                Ok(VerifiedBody::from_trusted(transactions))
            }
        };
        let body = match body {
            Ok(body) => body,
            Err(error) => return Ok(Err(BlockError::Invalid(error.to_string()))),
        };
        let insertion = match state.dag.insert_block(block)? {
            Ok(insertion) => insertion,
            Err(error) => return Ok(Err(error)),
        };
        let transaction_count = block.transactions.len();
        peers.emit(match provenance {
            Provenance::Mined => {
                Event::BlockMined { hash, header: block.header.clone(), transaction_count }
            }
            _ => Event::BlockReceived { hash, transaction_count },
        });
        if provenance == Provenance::Peer {
            state.mempool.observe_body(&state.ledger, &body)?;
        }
        if insertion.reorg_depth > 0 {
            peers.emit(Event::Reorg { depth: insertion.reorg_depth });
        }
        self.note_new_data();
        Ok(Ok(insertion.status))
    }

    /// Stores and announces a block that did not come from a peer.
    pub fn import_local_block(
        &mut self,
        context: &mut Context<'_>,
        block: Block,
        provenance: Provenance,
    ) -> StoreResult<()> {
        let hash = block.header.compute_hash();
        if self.import_block(context, hash, &block, provenance)? == Ok(BlockStatus::Live) {
            let announcement = Announcement::new(block.header, &block.transactions);
            self.announce_block(context.peers, hash, Arc::new(announcement));
        }
        Ok(())
    }

    /// Announces a live block to the relay peers that have not announced it themselves (rule S4).
    pub(super) fn announce_block(
        &self,
        peers: &mut Peers,
        hash: Hash,
        announcement: Arc<Announcement>,
    ) {
        peers.relay(&Message::Announce(announcement), |connection, _| {
            !self.sources.get(&connection).is_some_and(|source| source.has_offered(&hash))
        });
    }

    /// Stores and relays a certificate from `connection`, or from the guard.
    pub fn handle_certificate(
        &mut self,
        context: &mut Context<'_>,
        connection: Option<ConnectionId>,
        certificate: Arc<Certificate>,
    ) -> StoreResult<()> {
        if self.import_certificate(context, connection, (*certificate).clone())?
            == Outcome::Appended
        {
            relay_certificate(context.peers, certificate);
        }
        Ok(())
    }

    /// Stores certificates from `connection`. Returns false, and closes the link, if one is invalid.
    pub(super) fn import_batch(
        &mut self,
        context: &mut Context<'_>,
        connection: ConnectionId,
        batch: CertificateBatch,
    ) -> StoreResult<bool> {
        match context.state.certificates.append_batch(batch)? {
            Ok(Some(newest)) => {
                self.note_certified_height(context, connection, newest.checkpoint.height);
                self.note_new_data();
            }
            Ok(None) => {}
            Err(error) => {
                if context.peers.get(connection).is_some() {
                    context.peers.disconnect(connection, format!("invalid certificate: {error}"));
                }
                return Ok(false);
            }
        }
        Ok(true)
    }

    pub(super) fn import_certificate(
        &mut self,
        context: &mut Context<'_>,
        connection: Option<ConnectionId>,
        certificate: Certificate,
    ) -> StoreResult<Outcome> {
        let (height, hash) = (certificate.checkpoint.height, certificate.checkpoint_hash);
        let outcome = context.state.certificates.add_certificate(certificate)?;
        if let Some(connection) = connection {
            match &outcome {
                Outcome::Invalid(error) if height > 1 && is_foreign_committee(error) => {
                    self.sources.entry(connection).or_default().disputed_height = Some(height - 1);
                    self.wake();
                }
                Outcome::Invalid(error) => {
                    context.peers.disconnect(connection, format!("invalid certificate: {error}"));
                }
                Outcome::Expired => refuse_expired_conflict(context, connection, (height, hash)),
                _ => self.note_certified_height(context, connection, height),
            }
        }
        if outcome == Outcome::Appended {
            self.note_new_data();
        }
        Ok(outcome)
    }
}

/// Sends `certificate` to the relay peers that lack it (rule S6).
pub(crate) fn relay_certificate(peers: &mut Peers, certificate: Arc<Certificate>) {
    let height = certificate.checkpoint.height;
    peers.relay(&Message::Certificate(certificate), |_, peer| peer.certified_height < height);
}
