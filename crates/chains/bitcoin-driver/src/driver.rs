//! Keeps one session with each node, and executes the backend's commands in it.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    net::SocketAddr,
    sync::atomic::{AtomicBool, Ordering},
    time::{Duration, Instant},
};

use futures::{StreamExt, stream::FuturesUnordered};
use pawl_bitcoin::{Network, NodeCommand, NodeEvent, NodeReport, NodeRole, convert_hash};
use pawl_certificate::BlockId;
use serde::de::IgnoredAny;
use serde_json::json;
use tokio::{
    sync::{mpsc, watch},
    task::JoinSet,
    time::sleep,
};
use tracing::{error, info, warn};

use crate::{
    CallError, PeerConnection, RpcClient, execute_request,
    node_check::{check_chain, check_isolation, check_own_peer, list_other_peers},
};

const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// How often a persistent failure is logged.
const FAILURE_LOG_INTERVAL: Duration = Duration::from_secs(60);
const HEALTH_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// The health check takes no lock that block validation holds, so only a stalled node exceeds this.
const HEALTH_CHECK_TIMEOUT: Duration = Duration::from_secs(10);
/// A setting is wrong once this many consecutive attempts say so. One attempt can still find the
/// connection of a pawl process that has just ended, or the cookie of the node's last run.
const SETUP_ATTEMPT_COUNT: u32 = 3;
/// After this time, a wrong setting of an optional node no longer stops pawl.
const OPTIONAL_NODE_SETUP_PERIOD: Duration = Duration::from_secs(30);
/// Each is a response, of which a lane has one, or an `inv` of at most 1.6 MB.
const MAX_QUEUED_EVENTS: usize = 64;

#[derive(Clone, Debug)]
pub struct NodeEndpoint {
    pub role: NodeRole,
    pub client: RpcClient,
    pub peer_address: SocketAddr,
}

/// A node whose peer pawl could not become since the start, because of a wrong setting.
#[derive(Debug, thiserror::Error)]
#[error("{reason}")]
pub struct SetupError {
    pub role: NodeRole,
    pub reason: String,
}

/// Dropping it closes all connections.
pub struct Driver {
    /// The backend has at most one outstanding command per lane, which bounds these queues.
    commands: BTreeMap<NodeRole, mpsc::UnboundedSender<NodeCommand>>,
    events: mpsc::Receiver<NodeEvent>,
    /// The newest session of the enforcing node that [`Self::wait_for_event`] has returned.
    enforcing_session: u64,
    /// The newest of those in which miners may be served.
    admitted_session: watch::Sender<u64>,
    tasks: JoinSet<SetupError>,
}

impl Driver {
    /// Starts to connect, on the current runtime. `anchor` is that of the genesis.
    pub fn start(network: Network, anchor: BlockId, endpoints: Vec<NodeEndpoint>) -> Self {
        let (event_sender, events) = mpsc::channel(MAX_QUEUED_EVENTS);
        let mut driver = Self {
            commands: BTreeMap::new(),
            events,
            enforcing_session: 0,
            admitted_session: watch::Sender::new(0),
            tasks: JoinSet::new(),
        };
        let user_agent =
            format!("/pawl:{}({:08x})/", env!("CARGO_PKG_VERSION"), rand::random::<u32>());
        for endpoint in endpoints {
            let (sender, commands) = mpsc::unbounded_channel();
            driver.commands.insert(endpoint.role, sender);
            let (events, user_agent) = (event_sender.clone(), user_agent.clone());
            let admitted_session = driver.admitted_session.subscribe();
            let link = NodeLink { endpoint, network, anchor, user_agent, events, admitted_session };
            driver.tasks.spawn(link.run_sessions(commands));
        }
        driver
    }

    pub fn send_command(&self, command: NodeCommand) {
        // A task ends only with an error, which `wait_for_event` returns.
        drop(self.commands[&command.role].send(command));
    }

    /// Reports that the enforcing node has caught up. Only then does the driver become its peer, without
    /// which it gives miners no template on a tip that may conflict with a certificate.
    pub fn admit_miners(&self) {
        let session = self.enforcing_session;
        self.admitted_session
            .send_if_modified(|admitted| std::mem::replace(admitted, session) != session);
    }

    /// Cancel-safe.
    pub async fn wait_for_event(&mut self) -> Result<NodeEvent, SetupError> {
        tokio::select! {
            Some(event) = self.events.recv() => {
                if let NodeEvent { role: NodeRole::Enforcing, report: NodeReport::Connected { session } } = event {
                    self.enforcing_session = session;
                }
                Ok(event)
            }
            Some(result) = self.tasks.join_next() => Err(result.expect("no task is aborted")),
        }
    }
}

struct NodeLink {
    endpoint: NodeEndpoint,
    network: Network,
    anchor: BlockId,
    /// Identifies this process among the node's peers.
    user_agent: String,
    events: mpsc::Sender<NodeEvent>,
    admitted_session: watch::Receiver<u64>,
}

impl NodeLink {
    async fn run_sessions(self, mut commands: mpsc::UnboundedReceiver<NodeCommand>) -> SetupError {
        let NodeEndpoint { role, ref client, .. } = self.endpoint;
        let (start_time, mut log_time) = (Instant::now(), Instant::now());
        let (mut session, mut misconfigured_count, mut was_peer) = (0, 0, false);
        loop {
            let mut result = self.check_node().await;
            if result.is_ok() {
                session += 1;
                info!(?role, node = %client, "work-chain node connected");
                self.send_report(NodeReport::Connected { session }).await;
                let is_peer = AtomicBool::new(false);
                let Err(error) = tokio::select! {
                    result = self.forward_announcements(session, &is_peer) => result,
                    result = self.execute_commands(session, &mut commands) => result,
                    result = self.check_health(&is_peer) => result,
                };
                warn!(?role, error = error.to_string(), "work-chain node disconnected");
                self.send_report(NodeReport::Disconnected).await;
                was_peer |= is_peer.into_inner();
                (result, log_time) = (Err(error), Instant::now() + RETRY_INTERVAL);
            }
            let is_setup = !was_peer
                && (role == NodeRole::Enforcing
                    || start_time.elapsed() < OPTIONAL_NODE_SETUP_PERIOD);
            match result {
                Err(CallError::Misconfigured(reason)) if is_setup => {
                    misconfigured_count += 1;
                    if misconfigured_count == SETUP_ATTEMPT_COUNT {
                        return SetupError { role, reason };
                    }
                }
                Err(error) if Instant::now() >= log_time => {
                    (misconfigured_count, log_time) = (0, Instant::now() + FAILURE_LOG_INTERVAL);
                    warn!(?role, error = error.to_string(), "waiting for a work-chain node");
                }
                _ => misconfigured_count = 0,
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    async fn check_node(&self) -> Result<(), CallError> {
        let NodeEndpoint { role, ref client, .. } = self.endpoint;
        check_chain(client, role, self.network, self.anchor).await?;
        match role {
            NodeRole::Border => Ok(()),
            NodeRole::Enforcing | NodeRole::FinalOnly => {
                check_isolation(client, &self.user_agent).await
            }
        }
    }

    async fn open_connection(&self, session: u64) -> Result<PeerConnection, CallError> {
        let NodeEndpoint { role, ref client, peer_address } = self.endpoint;
        if role == NodeRole::Enforcing {
            // The sender outlives this task.
            drop(self.admitted_session.clone().wait_for(|admitted| *admitted == session).await);
        }
        let connection = PeerConnection::connect(peer_address, self.network, &self.user_agent);
        let connection = connection.await.map_err(|error| {
            CallError::Misconfigured(format!(
                "{client} answers, but its peer_address {peer_address} does not: {error}; the node \
                 needs -listen=1 and that address as -bind"
            ))
        })?;
        check_own_peer(client, role, &self.user_agent).await?;
        Ok(connection)
    }

    async fn send_report(&self, report: NodeReport) {
        // The receiver outlives this task.
        drop(self.events.send(NodeEvent { role: self.endpoint.role, report }).await);
    }

    async fn forward_announcements(
        &self,
        session: u64,
        is_peer: &AtomicBool,
    ) -> Result<Infallible, CallError> {
        let mut connection = self.open_connection(session).await?;
        is_peer.store(true, Ordering::Relaxed);
        self.send_report(NodeReport::BlockAnnounced(None)).await;
        loop {
            let announcement = connection.wait_for_announcement().await.map_err(|error| {
                CallError::Unavailable(format!("the peer connection ended: {error}"))
            })?;
            if let Some(&hash) = announcement.blocks.last() {
                self.send_report(NodeReport::BlockAnnounced(Some(convert_hash(hash)))).await;
            }
            if !announcement.transactions.is_empty() {
                let hashes = announcement.transactions.into_iter().map(convert_hash).collect();
                self.send_report(NodeReport::TransactionsAnnounced(hashes)).await;
            }
        }
    }

    async fn execute_commands(
        &self,
        session: u64,
        commands: &mut mpsc::UnboundedReceiver<NodeCommand>,
    ) -> Result<Infallible, CallError> {
        let execute_command = async |NodeCommand { lane, request, .. }| {
            let response = execute_request(&self.endpoint.client, self.network, request).await?;
            self.send_report(NodeReport::Response { lane, response }).await;
            Ok::<_, CallError>(())
        };
        let mut calls = FuturesUnordered::new();
        loop {
            tokio::select! {
                Some(command) = commands.recv() => if command.session == session {
                    calls.push(execute_command(command));
                },
                Some(result) = calls.next() => result?,
                else => std::future::pending().await,
            }
        }
    }

    /// Also reports a possible change of the tip, which a node announces only if it gains work.
    async fn check_health(&self, is_peer: &AtomicBool) -> Result<Infallible, CallError> {
        let client = self.endpoint.client.clone().with_timeout(HEALTH_CHECK_TIMEOUT);
        loop {
            sleep(HEALTH_CHECK_INTERVAL).await;
            let peer_count: usize = client.call("getconnectioncount", ()).await?;
            if peer_count > is_peer.load(Ordering::Relaxed).into()
                && self.endpoint.role != NodeRole::Border
            {
                self.disconnect_other_peers().await?;
            }
            self.send_report(NodeReport::BlockAnnounced(None)).await;
        }
    }

    /// Fails if there was one, so that the next session reconciles the node with the certificates.
    async fn disconnect_other_peers(&self) -> Result<(), CallError> {
        let NodeEndpoint { role, ref client, .. } = self.endpoint;
        let peers = list_other_peers(client, &self.user_agent).await?;
        let Some(peer) = peers.first() else { return Ok(()) };
        error!(
            ?role,
            address = peer.addr,
            "disconnecting a peer that can feed the node any fork; let only pawl reach its peer port"
        );
        let parameters = peers.iter().map(|peer| json!({ "nodeid": peer.id }));
        client.call_batch::<IgnoredAny>("disconnectnode", parameters).await?;
        Err(CallError::Unavailable(format!("{client} had other peers")))
    }
}
