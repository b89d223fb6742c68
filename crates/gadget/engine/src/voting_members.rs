//! Which linked members are known to vote. A link alone may lead to a signer that is syncing or hangs.

use std::{collections::BTreeMap, ops::Range};

use borsh::BorshSerialize;
use pawl_certificate::PublicKey;
use pawl_peers::ConnectionId;

use crate::Context;

/// A signer with a recovered guard casts no Prepare for this many heights (rule G7).
const SIGN_ONLY_HEIGHT_COUNT: u64 = 2;
/// A certificate omits the slowest members, but rarely the same one so often in a row.
const MAX_ABSENT_HEIGHT_COUNT: u64 = 8;

#[derive(Default)]
pub(crate) struct VotingMembers {
    /// A link to each member, and the first and last heights that it signed while that was open.
    signatures: BTreeMap<PublicKey, (ConnectionId, Range<u64>)>,
    observed_height: u64,
}

impl VotingMembers {
    /// Records the signers of the newest certificate.
    pub fn observe_certificate<M: BorshSerialize + Clone>(
        &mut self,
        Context { checkpoints, peers, .. }: &Context<M>,
    ) {
        let committee = checkpoints.get_committee();
        let Some(certificate) = checkpoints.get_certificates().get_newest_certificate() else {
            return;
        };
        let checkpoint = &certificate.checkpoint;
        if checkpoint.height <= self.observed_height
            || checkpoint.committee_hash != committee.get_hash()
        {
            return;
        }
        self.observed_height = checkpoint.height;
        self.signatures.retain(|_, (connection, _)| peers.get(*connection).is_some());
        for index in certificate.signers.iter() {
            let key = committee.get_record().members[usize::from(index)].public_key;
            if let Some((_, heights)) = self.signatures.get_mut(&key) {
                heights.end = checkpoint.height;
            } else if let Some(connection) = peers.get_signer_links(&key).first() {
                self.signatures.insert(key, (*connection, checkpoint.height..checkpoint.height));
            }
        }
    }

    pub fn is_voting<M: BorshSerialize + Clone>(
        &self,
        context: &Context<M>,
        member: &PublicKey,
    ) -> bool {
        let height = context.checkpoints.get_certified_height();
        self.signatures.get(member).is_some_and(|(connection, heights)| {
            context.peers.get(*connection).is_some()
                && heights.start + SIGN_ONLY_HEIGHT_COUNT <= height
                && height <= heights.end + MAX_ABSENT_HEIGHT_COUNT
        })
    }
}
