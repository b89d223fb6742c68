//! The connection state and the outstanding requests of each node.

use std::collections::{BTreeMap, VecDeque};

use pawl_certificate::Hash;
use pawl_gadget::RESPONSE_TARGET_BYTES;
use tracing::error;

use crate::{Lane, NodeCommand, NodeRequest, NodeResponse, NodeRole, RawBlock, links::MAX_BLOCKS};

struct Session {
    id: u64,
    /// The outstanding request of each busy lane, and its response until that is taken.
    exchanges: BTreeMap<Lane, (NodeRequest, Option<NodeResponse>)>,
    /// The number of blocks that are expected to fill one response.
    block_batch_size: usize,
    /// The newest block whose copy was damaged, until the node returns an intact one.
    damaged_hash: Option<Hash>,
}

impl Session {
    /// Rule B1. Removes `copy` unless its header commits to it. A node does not check what it reads from its disk.
    fn discard_damaged_copy(&mut self, copy: &mut Option<RawBlock>) {
        let hash = copy.as_ref().and_then(RawBlock::compute_hash);
        if copy.take_if(|block| !block.matches_commitments()).is_none() {
            self.damaged_hash.take_if(|damaged_hash| Some(*damaged_hash) == hash);
        } else if let Some(hash) = hash
            && self.damaged_hash.replace(hash).is_none()
        {
            error!(%hash, "the enforcing node returns a damaged copy of a block; check its disk");
        }
    }
}

#[derive(Default)]
pub(crate) struct Sessions {
    sessions: BTreeMap<NodeRole, Session>,
    commands: VecDeque<NodeCommand>,
    /// Keeps the enforcing node's next `InvalidateBlock` in `commands`, while its mempool is read (rule O5).
    pub is_invalidation_held: bool,
}

fn is_invalidation(command: &NodeCommand) -> bool {
    command.role == NodeRole::Enforcing
        && matches!(command.request, NodeRequest::InvalidateBlock(_))
}

impl Sessions {
    /// Starts the session `id`, or with `None` only ends the current one.
    pub fn set_session(&mut self, role: NodeRole, id: Option<u64>) {
        self.commands.retain(|command| command.role != role);
        match id {
            Some(id) => {
                let exchanges = BTreeMap::new();
                let session = Session { id, exchanges, block_batch_size: 1, damaged_hash: None };
                self.sessions.insert(role, session)
            }
            None => self.sessions.remove(&role),
        };
    }

    pub fn is_connected(&self, role: NodeRole) -> bool {
        self.sessions.contains_key(&role)
    }

    /// Returns whether the node is connected, and `lane` can take a request.
    pub fn is_idle(&self, role: NodeRole, lane: Lane) -> bool {
        self.sessions.get(&role).is_some_and(|session| !session.exchanges.contains_key(&lane))
    }

    /// Returns how many blocks one `GetBlocks` should name.
    pub fn get_block_batch_size(&self, role: NodeRole) -> usize {
        self.sessions.get(&role).map_or(1, |session| session.block_batch_size)
    }

    /// Returns a predicate of which the enforcing node is the subject, if it has returned a damaged block.
    pub fn describe_damage(&self) -> Option<String> {
        let hash = self.sessions.get(&NodeRole::Enforcing)?.damaged_hash?;
        Some(format!(
            "returns a damaged copy of block {hash}; check its disk, and replace its data directory"
        ))
    }

    /// # Panics
    /// Unless [`Self::is_idle`].
    pub fn send_request(&mut self, role: NodeRole, lane: Lane, request: NodeRequest) {
        let session = self.sessions.get_mut(&role).expect("the node is connected");
        let previous = session.exchanges.insert(lane, (request.clone(), None));
        assert!(previous.is_none(), "lane {lane:?} of the {role:?} node is busy");
        self.commands.push_back(NodeCommand { role, session: session.id, lane, request });
    }

    pub fn has_queued_invalidation(&self) -> bool {
        self.commands.iter().any(is_invalidation)
    }

    pub fn poll_command(&mut self) -> Option<NodeCommand> {
        let is_ready = |command| !self.is_invalidation_held || !is_invalidation(command);
        self.commands.remove(self.commands.iter().position(is_ready)?)
    }

    pub fn add_response(&mut self, role: NodeRole, lane: Lane, mut response: NodeResponse) {
        let Some(session) = self.sessions.get_mut(&role) else { return };
        let copies = match (session.exchanges.get_mut(&lane), &mut response) {
            (Some((NodeRequest::GetBlocks(hashes), _)), NodeResponse::Blocks(blocks)) => {
                // The lane's owner asks again for those that did not fit.
                hashes.truncate(blocks.len());
                blocks.as_mut_slice()
            }
            (_, NodeResponse::Imported { block, .. }) => std::slice::from_mut(block),
            _ => &mut [],
        };
        // The enforcing node validates what the other nodes return.
        if role == NodeRole::Enforcing {
            copies.iter_mut().for_each(|copy| session.discard_damaged_copy(copy));
        }
        if let NodeResponse::Blocks(blocks) = &response
            && let Some(byte_count) = blocks.iter().flatten().map(|block| block.0.len()).max()
        {
            let max_size = (2 * blocks.len()).max(session.block_batch_size).min(MAX_BLOCKS);
            session.block_batch_size =
                (RESPONSE_TARGET_BYTES / byte_count.max(1)).clamp(1, max_size);
        }
        session.exchanges.entry(lane).and_modify(|exchange| exchange.1 = Some(response));
    }

    /// Returns the answered request of `lane`, which thereby becomes idle.
    pub fn take_response(
        &mut self,
        role: NodeRole,
        lane: Lane,
    ) -> Option<(NodeRequest, NodeResponse)> {
        let exchanges = &mut self.sessions.get_mut(&role)?.exchanges;
        let response = exchanges.get_mut(&lane)?.1.take()?;
        Some((exchanges.remove(&lane)?.0, response))
    }
}
