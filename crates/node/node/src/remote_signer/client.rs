//! Carries the calls of a [`GuardClient`] over one connection, which it reopens after a failure.

use std::{future::pending, io, panic::resume_unwind, path::Path, sync::Arc, time::Duration};

use anyhow::{Context, Result, anyhow, bail};
use pawl_certificate::Hash;
use pawl_network::{Channel, ChannelKeys};
use pawl_signer::{GuardClient, TakeoverPriority};
use tokio::{
    net::TcpStream,
    task::JoinSet,
    time::{sleep, timeout},
};
use tracing::warn;

use super::{CALL_TIMEOUT, secret::SharedSecret};
use crate::BootstrapAddress;

/// The time between attempts to reach the signer at a node's start.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

type CallResult = io::Result<(Channel, Vec<u8>)>;

struct Endpoint {
    address: String,
    keys: ChannelKeys,
}

impl Endpoint {
    async fn send_call(&self, channel: Option<Channel>, frame: &[u8]) -> CallResult {
        let exchange_frames = async {
            let mut channel = match channel {
                Some(channel) => channel,
                None => self.keys.connect_channel(TcpStream::connect(&self.address).await?).await?,
            };
            channel.write_frame(frame).await?;
            let reply = channel.read_frame().await?;
            Ok((channel, reply))
        };
        timeout(CALL_TIMEOUT, exchange_frames).await?
    }
}

pub(crate) struct RemoteGuard {
    pub client: GuardClient,
    /// The seed of this node's id.
    pub transport_seed: [u8; 32],
    endpoint: Arc<Endpoint>,
    /// `None` during a call, and after a failed one.
    channel: Option<Channel>,
    call: JoinSet<CallResult>,
}

impl RemoteGuard {
    /// Waits until the signer at `address` names its key. Fails if it refuses this node.
    pub async fn connect(
        address: &BootstrapAddress,
        secret_file: &Path,
        chain_id: Hash,
    ) -> Result<Self> {
        let secret = SharedSecret::read_file(secret_file).context("signer.secret_file")?;
        let address = address.as_ref().to_owned();
        let endpoint = Endpoint { address: address.clone(), keys: secret.derive_client_keys()? };
        let (channel, reply) = loop {
            match endpoint.send_call(None, &GuardClient::create_probe(chain_id)).await {
                Ok(result) => break result,
                Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                    bail!("signer.secret_file differs from that of the process at {address}")
                }
                Err(error) => warn!(address, error = error.to_string(), "waiting for the signer"),
            }
            sleep(RETRY_INTERVAL).await;
        };
        let public_key = GuardClient::read_public_key(&reply)
            .map_err(|reason| anyhow!("the signer at {address} refuses this node: {reason}"))?;
        Ok(Self {
            client: GuardClient::new(chain_id, public_key),
            transport_seed: secret.derive_node_seed(),
            endpoint: Arc::new(endpoint),
            channel: Some(channel),
            call: JoinSet::new(),
        })
    }

    /// Starts the call that is due, if any.
    pub fn start_call(
        &mut self,
        now: Duration,
        priority: TakeoverPriority,
        approved_changes: &[Hash],
    ) {
        if let Some(frame) = self.client.poll_call(now, priority, approved_changes) {
            let (endpoint, channel) = (self.endpoint.clone(), self.channel.take());
            self.call.spawn(async move { endpoint.send_call(channel, &frame).await });
        }
    }

    /// Returns the argument of [`GuardClient::handle_reply`]. Cancel-safe.
    pub async fn wait_for_reply(&mut self) -> Result<Vec<u8>, String> {
        let Some(result) = self.call.join_next().await else { return pending().await };
        let result = result.unwrap_or_else(|error| resume_unwind(error.into_panic()));
        let (channel, reply) =
            result.map_err(|error| format!("{}: {error}", self.endpoint.address))?;
        self.channel = Some(channel);
        Ok(reply)
    }
}
