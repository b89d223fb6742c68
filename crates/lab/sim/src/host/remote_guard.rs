//! The `pawl signer` processes, each of which serves a signer and its standbys, and their links.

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
    /// `timeout` is `None` once the node has given up the call, which the guard still carries out.
    Call {
        node: usize,
        connection: u64,
        frame: Vec<u8>,
        timeout: Option<Duration>,
    },
    Reply {
        node: usize,
        connection: u64,
        reply: Result<Vec<u8>, String>,
    },
    Close {
        node: usize,
        connection: u64,
    },
}

struct Client {
    client: GuardClient,
    /// Differs between processes, and after each failed call.
    connection: u64,
}

#[derive(Default)]
pub(super) struct RemoteGuard {
    /// By the key's owner. Each is opened at the first call after a restart.
    servers: BTreeMap<usize, GuardServer>,
    /// By the key's owner.
    paused_until: BTreeMap<usize, Duration>,
    pub reply_lags: BTreeMap<usize, Duration>,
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

    pub fn end_faults(&mut self) {
        self.paused_until.clear();
        self.reply_lags.clear();
        self.cut_nodes.clear();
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

    /// Restarts the remote guard of `node` from its disk, without its nodes noticing.
    pub fn restart_remote_guard(&mut self, node: usize) {
        self.remote_guard.servers.remove(&self.config.get_key_owner(node));
    }

    pub(super) fn pause_remote_guard(&mut self, node: usize, duration: Duration) {
        self.remote_guard.paused_until.insert(self.config.get_key_owner(node), self.now + duration);
    }

    fn is_guard_paused(&self, node: usize) -> bool {
        let end_time = self.remote_guard.paused_until.get(&self.config.get_key_owner(node));
        end_time.is_some_and(|end_time| self.now < *end_time)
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
            self.push_guard_task(LINK_DELAY, GuardTask::Close { node, connection });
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
            GuardTask::Call { node, connection, frame, mut timeout }
                if self.is_guard_paused(node) =>
            {
                if timeout.take_if(|timeout| self.now >= *timeout).is_some() {
                    let reply = Err("the call timed out".into());
                    self.run_guard_task(GuardTask::Reply { node, connection, reply });
                }
                self.push_guard_task(
                    TICK_INTERVAL,
                    GuardTask::Call { node, connection, frame, timeout },
                );
            }
            GuardTask::Call { node, connection, frame, timeout: None } => {
                self.handle_guard_call(node, connection, &frame);
                self.run_guard_task(GuardTask::Close { node, connection });
            }
            GuardTask::Close { node, connection } => {
                let owner = self.config.get_key_owner(node);
                if let Some(server) = self.remote_guard.servers.get_mut(&owner) {
                    server.release_connection(connection);
                }
            }
            GuardTask::Call { node, connection, frame, .. } => {
                let (delay, reply) = match self.remote_guard.cut_nodes.contains(&node) {
                    true => (CALL_TIMEOUT, Err("the call was lost".into())),
                    false => (LINK_DELAY, Ok(self.handle_guard_call(node, connection, &frame))),
                };
                let lag = self.remote_guard.reply_lags.get(&node).copied().unwrap_or_default();
                self.push_guard_task(delay + lag, GuardTask::Reply { node, connection, reply });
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
            let (connection, timeout) = (entry.connection, Some(self.now + CALL_TIMEOUT));
            self.push_guard_task(LINK_DELAY, GuardTask::Call { node, connection, frame, timeout });
        }
    }

    /// The guard is stored where the key's owner would store its own.
    fn handle_guard_call(&mut self, node: usize, connection: u64, frame: &[u8]) -> Vec<u8> {
        let owner_index = self.config.get_key_owner(node);
        let owner = &self.nodes[owner_index];
        let server = self.remote_guard.servers.entry(owner_index).or_insert_with(|| {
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
