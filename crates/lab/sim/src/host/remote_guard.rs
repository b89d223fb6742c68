//! A `pawl signer` process that serves a signer and its standby, and its links to them.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use pawl_gadget::{Completion, EngineError, Input, Protocol};
use pawl_signer::{GuardClient, GuardEvent, GuardServer, SignRequest, Signer};

use super::{SimulatedChain, Simulator, Task};

const LINK_DELAY: Duration = Duration::from_millis(2);
/// The time after which a node gives up a call that was lost.
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// The resolution of the clients' timers.
const TICK_INTERVAL: Duration = Duration::from_millis(10);

pub(super) enum GuardTask {
    Tick,
    Call { node: usize, connection: u64, frame: Vec<u8> },
    Reply { node: usize, connection: u64, reply: Result<Vec<u8>, String> },
    Close { connection: u64 },
}

struct Client {
    client: GuardClient,
    /// Differs between processes, and after each failed call.
    connection: u64,
}

#[derive(Default)]
pub(super) struct RemoteGuard {
    /// Opened at the first call after a restart.
    server: Option<GuardServer>,
    clients: BTreeMap<usize, Client>,
    cut_nodes: BTreeSet<usize>,
    connection_count: u64,
}

impl RemoteGuard {
    /// Delivers the guard's events to the process of `node`. Precedes each other call of it.
    pub fn deliver_events(
        &mut self,
        node: usize,
        process: &mut impl Protocol,
        now: Duration,
    ) -> Result<(), EngineError> {
        let Some(Client { client, .. }) = self.clients.get_mut(&node) else { return Ok(()) };
        client.expire_lease(now);
        while let Some(event) = client.poll_event() {
            match event {
                GuardEvent::Response(response) => {
                    process.handle_input(now, Input::Completed(Completion::Signed(response)))?;
                }
                GuardEvent::State(state) => process.get_gadget().set_guard_state(now, state)?,
            }
        }
        Ok(())
    }

    fn allocate_connection(&mut self) -> u64 {
        self.connection_count += 1;
        self.connection_count
    }
}

impl<C: SimulatedChain> Simulator<C> {
    /// Drops, or again delivers, all frames between `node` and the remote guard.
    pub fn set_guard_link_cut(&mut self, node: usize, is_cut: bool) {
        if is_cut {
            self.remote_guard.cut_nodes.insert(node);
        } else {
            self.remote_guard.cut_nodes.remove(&node);
        }
    }

    /// Restarts the remote guard from its disk, without its nodes noticing.
    pub fn restart_remote_guard(&mut self) {
        self.remote_guard.server = None;
    }

    /// Called for each new process of a node that uses the remote guard.
    pub(super) fn add_guard_client(&mut self, node: usize) {
        let public_key = self.get_public_key(node).expect("the node has a key");
        let client = GuardClient::new(self.chain_id, public_key);
        let connection = self.remote_guard.allocate_connection();
        self.remote_guard.clients.insert(node, Client { client, connection });
        if connection == 1 {
            self.push_guard_task(Duration::ZERO, GuardTask::Tick);
        }
    }

    /// A kill closes the connection, after the call in transit. After a power loss the server waits for
    /// the lease to end.
    pub(super) fn remove_guard_client(&mut self, node: usize, is_power_loss: bool) {
        if let Some(Client { connection, .. }) = self.remote_guard.clients.remove(&node)
            && !is_power_loss
            && !self.remote_guard.cut_nodes.contains(&node)
        {
            self.push_guard_task(LINK_DELAY, GuardTask::Close { connection });
        }
    }

    pub(super) fn submit_guard_request(&mut self, node: usize, request: SignRequest) {
        let gadget = self.nodes[node].get_gadget().expect("the process is running");
        let committee = gadget.get_checkpoints().get_committee().clone();
        let entry = self.remote_guard.clients.get_mut(&node).expect("the process has a client");
        entry.client.submit_request(request, committee);
    }

    pub(super) fn run_guard_task(&mut self, task: GuardTask) {
        match task {
            GuardTask::Tick => {
                self.push_guard_task(TICK_INTERVAL, GuardTask::Tick);
                for node in Vec::from_iter(self.remote_guard.clients.keys().copied()) {
                    if self.nodes[node].is_responsive() {
                        self.start_guard_call(node);
                    }
                }
            }
            GuardTask::Close { connection } => {
                if let Some(server) = &mut self.remote_guard.server {
                    server.release_connection(connection);
                }
            }
            GuardTask::Call { node, connection, frame } => {
                let (delay, reply) = match self.remote_guard.cut_nodes.contains(&node) {
                    true => (CALL_TIMEOUT, Err("the call was lost".into())),
                    false => (LINK_DELAY, Ok(self.handle_guard_call(node, connection, &frame))),
                };
                self.push_guard_task(delay, GuardTask::Reply { node, connection, reply });
            }
            GuardTask::Reply { node, connection, reply: Ok(_) }
                if self.remote_guard.cut_nodes.contains(&node) =>
            {
                let reply = Err("the reply was lost".into());
                self.push_guard_task(CALL_TIMEOUT, GuardTask::Reply { node, connection, reply });
            }
            GuardTask::Reply { node, .. } if self.nodes[node].paused_until.is_some() => {
                self.push_guard_task(TICK_INTERVAL, task);
            }
            GuardTask::Reply { node, connection, reply } => {
                let (now, new_connection) = (
                    self.nodes[node].read_clock(self.now),
                    self.remote_guard.allocate_connection(),
                );
                let entry = self.remote_guard.clients.get_mut(&node);
                if let Some(entry) = entry.filter(|entry| entry.connection == connection) {
                    entry.connection = if reply.is_ok() { connection } else { new_connection };
                    entry.client.handle_reply(now, reply);
                    self.start_guard_call(node);
                }
            }
        }
    }

    fn start_guard_call(&mut self, node: usize) {
        let read_call = |process: &mut C::Process, now| {
            let gadget = process.get_gadget();
            Ok((gadget.get_takeover_priority(now), gadget.get_approved_changes().to_vec()))
        };
        let Some((priority, approved_changes)) = self.call_process(node, read_call) else { return };
        let now = self.nodes[node].read_clock(self.now);
        let entry = self.remote_guard.clients.get_mut(&node).expect("the process has a client");
        if let Some(frame) = entry.client.poll_call(now, priority, &approved_changes) {
            let connection = entry.connection;
            self.push_guard_task(LINK_DELAY, GuardTask::Call { node, connection, frame });
        }
    }

    /// The guard is stored where the key's owner would store its own.
    fn handle_guard_call(&mut self, node: usize, connection: u64, frame: &[u8]) -> Vec<u8> {
        let owner = &self.nodes[self.config.get_key_owner(node)];
        let server = self.remote_guard.server.get_or_insert_with(|| {
            let key = Arc::clone(owner.key.as_ref().expect("the owner has a key"));
            let signer = Signer::open(key, Box::new(owner.disk.clone()), self.chain_id);
            GuardServer::new(signer.expect("the disk has no fault"), self.scheme.clone(), self.now)
        });
        server.handle_call(self.now, connection, frame)
    }

    fn push_guard_task(&mut self, delay: Duration, task: GuardTask) {
        self.queue.push(self.now + delay, Task::Guard(task));
    }
}
