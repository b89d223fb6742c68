//! The connection state and the outstanding requests of each node.

use std::collections::{BTreeMap, VecDeque};

use pawl_gadget::RESPONSE_TARGET_BYTES;

use crate::{Lane, NodeCommand, NodeRequest, NodeResponse, NodeRole, links::MAX_BLOCKS};

struct Session {
    id: u64,
    /// The outstanding request of each busy lane, and its response until that is taken.
    exchanges: BTreeMap<Lane, (NodeRequest, Option<NodeResponse>)>,
    /// The number of blocks that are expected to fill one response.
    block_batch_size: usize,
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
            Some(id) => self
                .sessions
                .insert(role, Session { id, exchanges: BTreeMap::new(), block_batch_size: 1 }),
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

    pub fn add_response(&mut self, role: NodeRole, lane: Lane, response: NodeResponse) {
        let Some(session) = self.sessions.get_mut(&role) else { return };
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
