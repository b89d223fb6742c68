//! What one node's engine and adversary report.

use pawl_adversary::Activity;
use pawl_api::Status;
use pawl_certificate::{Hash, PublicKey};
use pawl_engine::Event as EngineEvent;
use pawl_history::{Event, Id, NodeIndex, VoteKind};

use crate::to_id;

pub struct NodeObserver {
    node: NodeIndex,
    key: Option<Id>,
    /// The committee of the last `CommitteeAdopted` event.
    committee: Option<Id>,
}

fn convert_vote_kind(kind: pawl_agreement::VoteKind) -> VoteKind {
    match kind {
        pawl_agreement::VoteKind::Propose => VoteKind::Propose,
        pawl_agreement::VoteKind::Prepare => VoteKind::Prepare,
        pawl_agreement::VoteKind::Commit => VoteKind::Commit,
        pawl_agreement::VoteKind::Sign => VoteKind::Sign,
    }
}

impl NodeObserver {
    pub fn new(node_index: usize, key: Option<PublicKey>) -> Self {
        let key = key.map(|key| Id::from_bytes(&key.0));
        Self { node: node_index as NodeIndex, key, committee: None }
    }

    /// See [`Event::ProcessStarted`].
    pub fn describe_start(&self) -> Event {
        Event::ProcessStarted { node: self.node, key: self.key }
    }

    /// Returns no event if no checker needs `event`.
    pub fn describe_event(&mut self, event: &EngineEvent) -> Vec<Event> {
        let node = self.node;
        match event {
            EngineEvent::BlockMined { hash, header, .. } => {
                vec![self.describe_block(hash, &header.parent_hash, header.height)]
            }
            EngineEvent::Finalized { certificate, committee } => {
                let (term, committee) = (committee.get_record().term, to_id(&committee.get_hash()));
                let is_new = self.committee.replace(committee) != Some(committee);
                let adoption = is_new.then_some(Event::CommitteeAdopted { node, term, committee });
                let (height, checkpoint) =
                    (certificate.checkpoint.height, to_id(&certificate.checkpoint_hash));
                adoption
                    .into_iter()
                    .chain([Event::Finalized { node, height, checkpoint }])
                    .collect()
            }
            &EngineEvent::Signed { kind, height, round, ref checkpoint_hash } => {
                vec![self.describe_vote(convert_vote_kind(kind), height, round, checkpoint_hash)]
            }
            EngineEvent::Conflict { .. } => vec![Event::Conflict { node }],
            _ => Vec::new(),
        }
    }

    /// Describes a block or a signature that an adversary made outside its engine.
    pub fn describe_activity(&self, activity: &Activity) -> Option<Event> {
        match activity {
            Activity::BlockMined { block, parent_hash, .. } => {
                Some(self.describe_block(&block.hash, parent_hash, block.height))
            }
            Activity::CheckpointSigned { height, checkpoint_hash } => {
                Some(self.describe_vote(VoteKind::Sign, *height, None, checkpoint_hash))
            }
            _ => None,
        }
    }

    pub fn describe_status(&self, status: &Status) -> Event {
        Event::Status {
            node: self.node,
            checkpoint_height: status.checkpoint_height,
            checkpoint: to_id(&status.checkpoint_hash),
            tip: to_id(&status.tip_hash),
        }
    }

    pub fn describe_block(&self, hash: &Hash, parent_hash: &Hash, height: u64) -> Event {
        Event::BlockMined {
            node: self.node,
            block: to_id(hash),
            parent: to_id(parent_hash),
            height,
        }
    }

    fn describe_vote(&self, kind: VoteKind, height: u64, round: Option<u32>, hash: &Hash) -> Event {
        let key = self.key.expect("only a node with a key signs");
        Event::Signed { key, kind, height, round, checkpoint: to_id(hash) }
    }
}
