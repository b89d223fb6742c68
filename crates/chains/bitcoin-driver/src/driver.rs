//! Keeps one session with each node, and executes the backend's commands in it.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    io,
    net::SocketAddr,
    sync::{
        Mutex, MutexGuard,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};

use futures::{StreamExt, future::OptionFuture, stream::FuturesUnordered};
use pawl_bitcoin::{
    ISOLATION_DELAY, Network, NodeCommand, NodeEvent, NodeReport, NodeRole, convert_hash,
};
use pawl_certificate::BlockId;
use serde::de::IgnoredAny;
use serde_json::json;
use tokio::{
    sync::{mpsc, watch},
    task::JoinSet,
    time::{sleep, sleep_until, timeout},
};
use tracing::{error, info, warn};

use crate::{
    CallBudget, CallError, PeerConnection, RpcClient,
    connection_expiry::ConnectionExpiry,
    node_check::{
        CheckedNode, SettingFaults, Severity, check_tip_serialization, find_own_peer,
        list_other_peers,
    },
    supervision::{HEARTBEAT_TIMEOUT, supervise_peer},
    wallets::resubmit_lost_payments,
};

const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// How often a persistent failure is logged.
const FAILURE_LOG_INTERVAL: Duration = Duration::from_secs(60);
const HEALTH_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// The interval while the node may have other peers, or no peer connection would show its restart.
const SHORT_HEALTH_CHECK_INTERVAL: Duration = Duration::from_millis(250);
const SETTINGS_CHECK_INTERVAL: Duration = Duration::from_secs(30);
/// A setting is wrong once this many consecutive attempts say so. One attempt can still find the
/// connection of a pawl process that has just ended, or the cookie of the node's last run.
const SETUP_ATTEMPT_COUNT: u32 = 3;
/// A replaced peer connection stays open this long, for the announcements that the node has queued on it.
const CONNECTION_OVERLAP: Duration = Duration::from_secs(1);
/// Each is a response, of which a lane has one, or an `inv` of at most 1.6 MB.
const MAX_QUEUED_EVENTS: usize = 64;

#[derive(Clone, Debug)]
pub struct NodeEndpoint {
    pub role: NodeRole,
    pub client: RpcClient,
    pub peer_address: SocketAddr,
}

/// pawl could not become the enforcing node's peer since the start, because of a wrong setting. The faults of an
/// optional node are only reported.
#[derive(Debug, thiserror::Error)]
#[error("{reason}")]
pub struct SetupError {
    pub reason: String,
}

/// Dropping it closes all connections but those of unanswered calls.
pub struct Driver {
    /// The backend has at most one outstanding command per lane, which bounds these queues.
    commands: BTreeMap<NodeRole, mpsc::UnboundedSender<NodeCommand>>,
    events: mpsc::Receiver<NodeEvent>,
    /// The newest session of the enforcing node that [`Self::wait_for_event`] has returned.
    enforcing_session: u64,
    /// That session while miners may be served in it, and otherwise 0.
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
            let other_peer_time = Mutex::default();
            let link = NodeLink {
                endpoint,
                network,
                anchor,
                user_agent,
                events,
                admitted_session,
                other_peer_time,
                faults: Mutex::default(),
                expiry: ConnectionExpiry::new(),
            };
            driver.tasks.spawn(link.run_sessions(commands));
        }
        driver
    }

    pub fn send_command(&self, command: NodeCommand) {
        // A task ends only with an error, which `wait_for_event` returns.
        drop(self.commands[&command.role].send(command));
    }

    /// Reports whether the enforcing node has caught up. Only then is the driver its peer, without
    /// which it gives miners no template on a tip that may conflict with a certificate.
    pub fn admit_miners(&self, is_admitted: bool) {
        let session = if is_admitted { self.enforcing_session } else { 0 };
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
    /// When the node last had a peer other than pawl.
    other_peer_time: Mutex<Option<Instant>>,
    faults: Mutex<Faults>,
    expiry: ConnectionExpiry,
}

/// What is wrong with a node that has a session.
#[derive(Default)]
struct Faults {
    settings: SettingFaults,
    peer_port: Option<String>,
}

/// The state of pawl's connection to the node's peer port.
#[derive(Default)]
struct PeerState {
    is_connected: AtomicBool,
    /// Whether any session has had that connection.
    was_connected: AtomicBool,
}

impl NodeLink {
    async fn run_sessions(self, mut commands: mpsc::UnboundedReceiver<NodeCommand>) -> SetupError {
        let NodeEndpoint { role, ref client, .. } = self.endpoint;
        let (mut session, mut misconfigured_count, peer) = (0, 0, PeerState::default());
        let mut log_time = Instant::now();
        let is_setup =
            || role == NodeRole::Enforcing && !peer.was_connected.load(Ordering::Relaxed);
        loop {
            let error = match self.check_node(session == 0).await {
                Ok(settings) => {
                    session += 1;
                    info!(?role, node = %client, "work-chain node connected");
                    *self.lock_faults() = Faults { settings, peer_port: None };
                    self.send_report(NodeReport::Connected { session }).await;
                    let is_isolated = self.report_isolation(None).await;
                    let Err(error) = tokio::select! {
                        result = self.maintain_connection(session, &peer, is_setup) => result,
                        result = self.execute_commands(session, &mut commands) => result,
                        result = self.check_health(&peer.is_connected, is_isolated) => result,
                        result = self.repeat_settings_check() => result,
                        never = resubmit_lost_payments(client, self.network), if role != NodeRole::Border => Ok(never),
                    };
                    warn!(?role, error = error.to_string(), "work-chain node disconnected");
                    self.send_report(NodeReport::Disconnected).await;
                    peer.is_connected.store(false, Ordering::Relaxed);
                    log_time = Instant::now() + RETRY_INTERVAL;
                    error
                }
                Err(error) => error,
            };
            self.send_report(NodeReport::Checked { fault: Some(error.to_string()) }).await;
            match error {
                CallError::Misconfigured(reason) if is_setup() => {
                    misconfigured_count += 1;
                    if misconfigured_count == SETUP_ATTEMPT_COUNT {
                        return SetupError { reason };
                    }
                }
                error if Instant::now() >= log_time => {
                    (misconfigured_count, log_time) = (0, Instant::now() + FAILURE_LOG_INTERVAL);
                    warn!(?role, error = error.to_string(), "waiting for a work-chain node");
                }
                _ => misconfigured_count = 0,
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    fn get_checked_node(&self) -> CheckedNode<'_> {
        let NodeEndpoint { role, ref client, .. } = self.endpoint;
        CheckedNode {
            client,
            role,
            network: self.network,
            anchor: self.anchor,
            user_agent: &self.user_agent,
        }
    }

    fn lock_faults(&self) -> MutexGuard<'_, Faults> {
        self.faults.lock().expect("no holder panics")
    }

    /// Fails on a fault that rules out the session, and returns the others.
    async fn check_node(&self, is_first_session: bool) -> Result<SettingFaults, CallError> {
        if is_first_session {
            return self.get_checked_node().check_requirements(Severity::FirstSession, None).await;
        }
        self.disconnect_other_peers().await?;
        self.get_checked_node().check_requirements(Severity::EverySession, None).await
    }

    async fn repeat_settings_check(&self) -> Result<Infallible, CallError> {
        loop {
            sleep(SETTINGS_CHECK_INTERVAL).await;
            let previous_faults = Some(self.lock_faults().settings.clone());
            let faults = self
                .get_checked_node()
                .check_requirements(Severity::EverySession, previous_faults)
                .await?;
            self.lock_faults().settings = faults;
        }
    }

    /// Waits until the admission of miners in `session` equals `expected`. Only the enforcing node has any.
    async fn wait_for_admission(&self, session: u64, expected: bool) {
        let is_enforcing = self.endpoint.role == NodeRole::Enforcing;
        let is_expected = |admitted: &u64| (!is_enforcing || *admitted == session) == expected;
        // The sender outlives this task.
        drop(self.admitted_session.clone().wait_for(is_expected).await);
    }

    /// Is the node's peer while miners are admitted. A failure to connect ends the session only if `is_setup`.
    async fn maintain_connection(
        &self,
        session: u64,
        peer: &PeerState,
        is_setup: impl Fn() -> bool,
    ) -> Result<Infallible, CallError> {
        loop {
            self.wait_for_admission(session, true).await;
            match self.open_connection(is_setup()).await {
                Ok((connection, peer_id)) => {
                    peer.was_connected.store(true, Ordering::Relaxed);
                    peer.is_connected.store(true, Ordering::Relaxed);
                    tokio::select! {
                        result = self.renew_connections(connection, peer_id) => return result,
                        () = self.wait_for_admission(session, false) => {}
                    }
                    peer.is_connected.store(false, Ordering::Relaxed);
                }
                // Other peers can take all of the node's connection slots.
                Err(error) if is_setup() && self.is_isolated() => return Err(error),
                Err(error) => {
                    self.lock_faults().peer_port = Some(error.to_string());
                    sleep(RETRY_INTERVAL).await;
                }
            }
        }
    }

    /// Forwards announcements. A connection to the enforcing node expires, so it is replaced before that.
    async fn renew_connections(
        &self,
        mut connection: PeerConnection,
        peer_id: u64,
    ) -> Result<Infallible, CallError> {
        let NodeEndpoint { role, ref client, .. } = self.endpoint;
        let expiry = (role == NodeRole::Enforcing)
            .then(|| self.expiry.schedule_disconnection(client, peer_id));
        let renewal_time = OptionFuture::from(expiry).await;
        connection.complete_handshake().await.map_err(convert_peer_error)?;
        let mut forwarding = Box::pin(self.forward_announcements(connection));
        let Some(mut renewal_time) = renewal_time else { return forwarding.await };
        let mut replaced = None;
        loop {
            let overlap = OptionFuture::from(replaced.map(|it| timeout(CONNECTION_OVERLAP, it)));
            let open_successor = async {
                _ = tokio::join!(overlap, sleep_until(renewal_time));
                loop {
                    // A handshake times out while the node is busy.
                    if let Ok(mut successor) = self.dial_node().await {
                        let peer_id = find_own_peer(client, &self.user_agent).await?.id;
                        let time = self.expiry.schedule_disconnection(client, peer_id).await;
                        if successor.complete_handshake().await.is_ok() {
                            break Ok((successor, time));
                        }
                    }
                    sleep(RETRY_INTERVAL).await;
                }
            };
            let (successor, next_renewal_time) = tokio::select! {
                biased;
                result = &mut forwarding => return result,
                result = open_successor => result?,
            };
            renewal_time = next_renewal_time;
            replaced = Some(std::mem::replace(
                &mut forwarding,
                Box::pin(self.forward_announcements(successor)),
            ));
        }
    }

    /// Checks the settings of the peer port. Only if `is_setup` is one an error with which a connection is possible.
    async fn open_connection(&self, is_setup: bool) -> Result<(PeerConnection, u64), CallError> {
        let NodeEndpoint { role, ref client, .. } = self.endpoint;
        if role == NodeRole::Enforcing {
            // An empty node has passed this check with block 0, which has only one serialization.
            check_tip_serialization(client).await?;
        }
        let connection = self.dial_node().await?;
        let peer = find_own_peer(client, &self.user_agent).await?;
        let is_delayed =
            role != NodeRole::FinalOnly && !peer.permissions.iter().any(|it| it == "noban");
        let mut fault = is_delayed.then(|| {
            format!("{client} delays transactions by seconds; restart it with -whitelist=noban@ and pawl's IP address")
        });
        // A connection to the enforcing node overlaps its successor.
        if role == NodeRole::Enforcing
            && let Err(error) = self.dial_node().await
        {
            if is_setup && self.is_isolated() {
                return Err(error);
            }
            fault = Some(error.to_string());
        }
        self.lock_faults().peer_port = fault;
        Ok((connection, peer.id))
    }

    async fn dial_node(&self) -> Result<PeerConnection, CallError> {
        use io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
        let NodeEndpoint { ref client, peer_address, .. } = self.endpoint;
        let result =
            PeerConnection::begin_handshake(peer_address, self.network, &self.user_agent).await;
        result.map_err(|error| {
            CallError::Misconfigured(match error.kind() {
                BrokenPipe | ConnectionReset | UnexpectedEof
                    if matches!(self.network, Network::Custom(_)) =>
                {
                    format!(
                        "{client} closes pawl's connection to peer_address {peer_address}; check node.magic and \
                         node.peer_protocol_version of the profile with `pawl profile check`, raise the node's \
                         -maxconnections, and set -whitelist=noban@"
                    )
                }
                BrokenPipe | ConnectionReset | UnexpectedEof => format!(
                    "{client} closes pawl's connection to peer_address {peer_address}; it has no free inbound \
                     slot, or has banned pawl; raise its -maxconnections, and set -whitelist=noban@"
                ),
                _ => format!(
                    "{client} answers, but its peer_address {peer_address} does not: {error}; the node \
                     needs -listen=1 and that address as -bind"
                ),
            })
        })
    }

    async fn send_report(&self, report: NodeReport) {
        // The receiver outlives this task.
        drop(self.events.send(NodeEvent { role: self.endpoint.role, report }).await);
    }

    async fn forward_announcements(
        &self,
        mut connection: PeerConnection,
    ) -> Result<Infallible, CallError> {
        self.send_report(NodeReport::BlockAnnounced(None)).await;
        let activity = connection.activity.clone();
        loop {
            let result = supervise_peer(
                connection.wait_for_announcement(),
                &activity,
                &self.endpoint.client,
            )
            .await?;
            let announcement = result.map_err(convert_peer_error)?;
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
            let response =
                self.endpoint.execute_request(self.network, &self.user_agent, request).await?;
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
    async fn check_health(
        &self,
        is_peer: &AtomicBool,
        mut is_isolated: bool,
    ) -> Result<Infallible, CallError> {
        let client = self.endpoint.client.clone().with_timeout(HEARTBEAT_TIMEOUT);
        let client = client.with_budget(CallBudget::Heartbeat);
        let mut logged_fault = None;
        loop {
            self.report_faults(&mut logged_fault).await;
            let interval = match is_isolated && is_peer.load(Ordering::Relaxed) {
                true => HEALTH_CHECK_INTERVAL,
                false => SHORT_HEALTH_CHECK_INTERVAL,
            };
            sleep(interval).await;
            let peer_count: usize = client.call("getconnectioncount", ()).await?;
            if peer_count > is_peer.load(Ordering::Relaxed).into() {
                self.disconnect_other_peers().await?;
            }
            is_isolated = self.report_isolation(Some(is_isolated)).await;
            self.send_report(NodeReport::BlockAnnounced(None)).await;
        }
    }

    /// Also logs the faults, unless they equal `logged_fault`.
    async fn report_faults(&self, logged_fault: &mut Option<String>) {
        let other_peer = (!self.is_isolated()).then(|| {
            format!("it has had another peer within {ISOLATION_DELAY:?}; let only pawl reach its peer port")
        });
        let fault = {
            let Faults { settings, peer_port } = &*self.lock_faults();
            let faults = Vec::from_iter(
                settings.values().chain(peer_port).chain(&other_peer).map(String::as_str),
            );
            (!faults.is_empty()).then(|| faults.join("; "))
        };
        if fault != *logged_fault {
            let role = self.endpoint.role;
            match &fault {
                Some(reason) => {
                    warn!(?role, reason, "a work-chain node has failed a check, and stays in use")
                }
                None => info!(?role, "a work-chain node passes all checks again"),
            }
            logged_fault.clone_from(&fault);
        }
        self.send_report(NodeReport::Checked { fault }).await;
    }

    fn is_isolated(&self) -> bool {
        let time = *self.other_peer_time.lock().expect("no holder panics");
        time.is_none_or(|time| time.elapsed() >= ISOLATION_DELAY)
    }

    /// Returns [`Self::is_isolated`], and reports it unless it equals `reported_value`.
    async fn report_isolation(&self, reported_value: Option<bool>) -> bool {
        let is_isolated = self.is_isolated();
        if Some(is_isolated) != reported_value {
            self.send_report(NodeReport::IsolationChanged { is_isolated }).await;
        }
        is_isolated
    }

    /// The session continues, and returns the node to the certified chain.
    async fn disconnect_other_peers(&self) -> Result<(), CallError> {
        let NodeEndpoint { role, ref client, .. } = self.endpoint;
        if role == NodeRole::Border {
            return Ok(());
        }
        let peers = list_other_peers(client, &self.user_agent).await?;
        let Some(peer) = peers.first() else { return Ok(()) };
        error!(
            ?role,
            address = peer.addr,
            "disconnecting a peer that can feed the node any fork; let only pawl reach its peer port"
        );
        *self.other_peer_time.lock().expect("no holder panics") = Some(Instant::now());
        let parameters = peers.iter().map(|peer| json!({ "nodeid": peer.id }));
        client.call_batch::<IgnoredAny>("disconnectnode", parameters).await?;
        Ok(())
    }
}

fn convert_peer_error(error: io::Error) -> CallError {
    CallError::Unavailable(format!("the peer connection ended: {error}"))
}
