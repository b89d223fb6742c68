//! Compares the stored history with that of a peer that cannot serve its continuation. Rule N8.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use borsh::BorshSerialize;
use pawl_certificate::{
    Certificate, CommitteeRecord, HandoffProof, SignatureScheme, compute_accumulator_leaf,
};
use pawl_finality::{
    certificate_chain::CertificateChain, leaves::LeafProof, trusted_history::CheckpointId,
};
use pawl_peers::ConnectionId;
use pawl_store::StoreResult;

use super::{Ancestor, HistoryRequest, send_request};
use crate::{Context, RETRANSMIT_DELAY};

/// How far the comparison with one peer has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ComparisonState {
    /// The peer was last asked for its checkpoint of `height` at `sent_at`.
    Pending { height: u64, sent_at: Duration },
    /// The peer has shown this node's newest checkpoint. That is no proof: any node can copy it.
    Matching,
    /// The peer has neither that checkpoint's certificate nor its leaf.
    Inconclusive,
}

/// What a peer's evidence shows about the stored checkpoint of one height.
enum Finding {
    Equal,
    /// The peer has no evidence, or this node has no such checkpoint.
    Unknown,
    /// It names another committee, so the histories already differ at an earlier handoff.
    OtherCommittee,
    /// The stored committee has not signed it.
    Invalid,
    /// The stored committee has signed this certificate, whose history has another checkpoint there.
    Conflicting(Box<Certificate>),
}

pub(crate) struct Comparisons {
    scheme: Arc<dyn SignatureScheme>,
    /// With the certified height at which each started.
    links: BTreeMap<ConnectionId, (u64, ComparisonState)>,
    /// The certified height at which a link was last inconclusive. The node closes such links to find others.
    inconclusive_height: Option<u64>,
    /// A stored checkpoint that a peer has contradicted, and that is not linked to `trusted_checkpoint`.
    pub foreign_checkpoint: Option<CheckpointId>,
}

impl Comparisons {
    pub fn new(scheme: Arc<dyn SignatureScheme>) -> Self {
        Self { scheme, links: BTreeMap::new(), inconclusive_height: None, foreign_checkpoint: None }
    }

    pub fn get_state(&self, connection: ConnectionId) -> Option<ComparisonState> {
        self.links.get(&connection).map(|(_, state)| *state)
    }

    /// Returns whether peers were asked for the checkpoint at `height`, and no open link has shown it.
    pub fn is_unconfirmed(&self, height: u64) -> bool {
        self.inconclusive_height == Some(height)
            && !self.links.values().any(|it| *it == (height, ComparisonState::Matching))
    }

    pub fn remove_peer(&mut self, connection: ConnectionId) {
        self.links.remove(&connection);
    }

    /// Compares the newest checkpoint with the peer's, unless that has been done on this link.
    pub fn start_comparison<M: BorshSerialize + Clone>(
        &mut self,
        context: &mut Context<M>,
        connection: ConnectionId,
    ) {
        let height = context.checkpoints.get_certified_height();
        if self.links.get(&connection).is_none_or(|(start_height, _)| *start_height != height) {
            self.links.insert(connection, (height, ask_peer(context, connection, height)));
        }
    }

    /// Repeats the requests that have no answer.
    pub fn handle_tick<M: BorshSerialize + Clone>(&mut self, context: &mut Context<M>) {
        for (connection, (_, state)) in &mut self.links {
            if let ComparisonState::Pending { height, sent_at } = *state
                && context.now >= sent_at + RETRANSMIT_DELAY
            {
                *state = ask_peer(context, *connection, height);
            }
        }
    }

    /// Takes an answer. It costs a pairing only if it closes the link.
    pub fn receive_ancestor<M: BorshSerialize + Clone>(
        &mut self,
        context: &mut Context<M>,
        connection: ConnectionId,
        height: u64,
        ancestor: Ancestor,
    ) -> StoreResult<()> {
        let Some(&(start_height, ComparisonState::Pending { height: asked_height, .. })) =
            self.links.get(&connection)
        else {
            return Ok(());
        };
        if height != asked_height {
            return Ok(());
        }
        let chain = &context.checkpoints.certificates;
        let finding = match ancestor {
            Ancestor::Unavailable => Finding::Unknown,
            Ancestor::Certificate(other) if other.checkpoint.height != height => Finding::Invalid,
            Ancestor::Certificate(other) => compare_certificate(chain, &*self.scheme, &other)?,
            Ancestor::Leaf(evidence) => compare_leaf(chain, &*self.scheme, height, *evidence)?,
        };
        let term_length = context.checkpoints.election.get_context().parameters.term_length;
        let previous_handoff_height = (height - 1) / term_length * term_length;
        let state = match finding {
            Finding::Equal if height == start_height => ComparisonState::Matching,
            // A peer that has pruned `height` keeps the handoff before it.
            Finding::Unknown if !height.is_multiple_of(term_length) && height > term_length => {
                ask_peer(context, connection, previous_handoff_height)
            }
            Finding::Equal | Finding::Unknown => {
                self.inconclusive_height = Some(start_height);
                ComparisonState::Inconclusive
            }
            Finding::OtherCommittee if height > term_length => {
                ask_peer(context, connection, previous_handoff_height)
            }
            _ => return self.reject_peer(context, connection, height, finding),
        };
        self.links.insert(connection, (start_height, state));
        Ok(())
    }

    /// Returns whether the peer's `certificate` agrees with the stored history. Otherwise closes the link.
    pub fn check_certificate<M: BorshSerialize + Clone>(
        &mut self,
        context: &mut Context<M>,
        connection: ConnectionId,
        certificate: &Certificate,
    ) -> StoreResult<bool> {
        let (chain, height) = (&context.checkpoints.certificates, certificate.checkpoint.height);
        match compare_certificate(chain, &*self.scheme, certificate)? {
            Finding::Equal | Finding::Unknown => Ok(true),
            finding => self.reject_peer(context, connection, height, finding).map(|()| false),
        }
    }

    /// Records that the history of the verified certificate `other` lacks the stored checkpoint at `height`.
    pub fn record_conflict<M>(
        &mut self,
        context: &mut Context<M>,
        height: u64,
        other: Certificate,
        committee: &CommitteeRecord,
    ) -> StoreResult<()> {
        let chain = &mut context.checkpoints.certificates;
        let Some(own) = chain.get_certificate(height)? else { return Ok(()) };
        if chain.is_trusted() {
            return chain.add_conflict(own, other, committee);
        }
        self.foreign_checkpoint = Some(CheckpointId::from_checkpoint(&own.checkpoint));
        Ok(())
    }

    fn reject_peer<M: BorshSerialize + Clone>(
        &mut self,
        context: &mut Context<M>,
        connection: ConnectionId,
        height: u64,
        finding: Finding,
    ) -> StoreResult<()> {
        if let Finding::Conflicting(other) = finding
            && let Some(committee) =
                context.checkpoints.certificates.get_committee(other.checkpoint.height)?
        {
            self.record_conflict(context, height, *other, committee.get_record())?;
        }
        context.peers.disconnect(connection, format!("its history differs at height {height}"));
        Ok(())
    }
}

fn ask_peer<M: BorshSerialize + Clone>(
    context: &mut Context<M>,
    connection: ConnectionId,
    height: u64,
) -> ComparisonState {
    send_request(context, connection, HistoryRequest::Ancestor { height });
    ComparisonState::Pending { height, sent_at: context.now }
}

fn compare_certificate(
    chain: &CertificateChain,
    scheme: &dyn SignatureScheme,
    other: &Certificate,
) -> StoreResult<Finding> {
    let height = other.checkpoint.height;
    let own = chain.get_certificate(height)?.filter(|_| height <= chain.get_newest().height);
    let Some(Certificate { checkpoint: own, .. }) = own else { return Ok(Finding::Unknown) };
    if own == other.checkpoint {
        return Ok(Finding::Equal);
    }
    if own.committee_hash != other.checkpoint.committee_hash {
        return Ok(Finding::OtherCommittee);
    }
    Ok(match chain.get_committee(height)? {
        Some(committee) if other.clone().verify(scheme, &committee).is_ok() => {
            Finding::Conflicting(Box::new(other.clone()))
        }
        _ => Finding::Invalid,
    })
}

fn compare_leaf(
    chain: &CertificateChain,
    scheme: &dyn SignatureScheme,
    height: u64,
    (certificate, next_record, proof): (Certificate, CommitteeRecord, LeafProof),
) -> StoreResult<Finding> {
    let Some((own, committee)) =
        chain.get_certificate(height)?.zip(chain.get_committee(height + 1)?)
    else {
        return Ok(Finding::Unknown);
    };
    if proof.leaf == compute_accumulator_leaf(&own.checkpoint_hash) {
        return Ok(Finding::Equal);
    }
    if certificate.checkpoint.committee_hash != committee.get_hash() {
        return Ok(Finding::OtherCommittee);
    }
    let handoff = HandoffProof { certificate, committee: next_record };
    let is_valid =
        proof.is_valid(height, &handoff.committee) && handoff.verify(scheme, &committee).is_ok();
    Ok(if is_valid {
        Finding::Conflicting(Box::new(handoff.certificate))
    } else {
        Finding::Invalid
    })
}
