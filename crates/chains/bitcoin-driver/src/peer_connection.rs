//! A connection to a node's peer port, which listens to its announcements, and delivers only large blocks.
//!
//! It replaces ZMQ, which Debian's `litecoind` lacks. It also counts as the peer without which a
//! node gives no mining template.

use std::{io, net::SocketAddr, time::Duration};

use bitcoin::{
    BlockHash, Txid,
    consensus::{deserialize, serialize},
    hashes::{Hash as _, sha256d},
    p2p::{
        Address, Magic, ServiceFlags,
        message::{NetworkMessage, RawNetworkMessage},
        message_blockdata::Inventory,
        message_network::VersionMessage,
    },
};
use pawl_bitcoin::{Network, RawBlock};
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::TcpStream,
    time::timeout,
};

use crate::supervision::{Activity, CHECK_INTERVAL};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const HEADER_BYTES: usize = 24;
const COMMAND_RANGE: std::ops::Range<usize> = 4..16;
const LENGTH_RANGE: std::ops::Range<usize> = 16..20;
/// Holds the largest `inv`, of 50,000 entries.
const MAX_PAYLOAD_BYTES: usize = 2 << 20;
/// A node announces this many transactions per pass of its message thread, which then sleeps for 100 ms unless a
/// message arrives.
const FULL_ANNOUNCEMENT_COUNT: usize = 35;
/// A block is written in parts of this size, each of which counts as activity.
const BLOCK_PART_BYTES: usize = 64 << 10;
/// The `bitcoin` crate cannot decode every message of every chain, so all others are skipped.
const DECODED_COMMANDS: [&[u8]; 4] = [b"verack\0", b"ping\0", b"pong\0", b"inv\0"];

/// One `inv` message.
#[derive(Debug, Default)]
pub struct Announcement {
    /// The node's tip has changed.
    pub blocks: Vec<BlockHash>,
    /// These have entered the node's mempool, parents first.
    pub transactions: Vec<Txid>,
}

pub struct PeerConnection {
    stream: BufReader<TcpStream>,
    magic: Magic,
    /// Whether the handshake is complete, after which a silent node is pinged.
    is_pinging: bool,
    /// Records each received message.
    pub(crate) activity: Activity,
}

impl PeerConnection {
    fn new(stream: TcpStream, magic: Magic) -> Self {
        Self {
            stream: BufReader::new(stream),
            magic,
            is_pinging: false,
            activity: Activity::default(),
        }
    }

    /// Connects and completes the handshake. The node's `getpeerinfo` shows `user_agent`.
    pub async fn connect(
        address: SocketAddr,
        network: Network,
        user_agent: &str,
    ) -> io::Result<Self> {
        let mut connection = Self::begin_handshake(address, network, user_agent).await?;
        connection.complete_handshake().await?;
        Ok(connection)
    }

    /// Connects and sends no `verack`, so the node closes the connection after its `-peertimeout`.
    pub(crate) async fn begin_handshake(
        address: SocketAddr,
        network: Network,
        user_agent: &str,
    ) -> io::Result<Self> {
        let handshake = async {
            let stream = TcpStream::connect(address).await?;
            stream.set_nodelay(true)?;
            let profile = &network.get_profile().node;
            let mut connection = Self::new(stream, Magic::from_bytes(profile.magic));
            let endpoint = Address::new(&address, ServiceFlags::NONE);
            let version = VersionMessage {
                version: profile.peer_protocol_version,
                // The node requests no block from a peer that offers no service.
                services: ServiceFlags::NONE,
                timestamp: std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() as i64,
                receiver: endpoint.clone(),
                sender: endpoint,
                nonce: 0,
                user_agent: user_agent.into(),
                start_height: 0,
                relay: true,
            };
            connection.send_message(NetworkMessage::Version(version)).await?;
            while connection.read_message().await? != NetworkMessage::Verack {}
            Ok(connection)
        };
        timeout(HANDSHAKE_TIMEOUT, handshake).await?
    }

    /// Sends the `verack`, after which the node keeps a silent connection for 20 minutes.
    pub(crate) async fn complete_handshake(&mut self) -> io::Result<()> {
        let handshake = async {
            self.send_message(NetworkMessage::Verack).await?;
            // The node announces nothing until it has processed the `verack`, as the `pong` shows.
            self.wait_for_pong(0).await?;
            self.is_pinging = true;
            Ok(())
        };
        timeout(HANDSHAKE_TIMEOUT, handshake).await?
    }

    /// Returns once the node has processed `block`. The `bitcoin` crate cannot encode an extension block.
    pub(crate) async fn send_block(&mut self, RawBlock(bytes): &RawBlock) -> io::Result<()> {
        let (length, checksum) = ((bytes.len() as u32).to_le_bytes(), sha256d::Hash::hash(bytes));
        let header =
            [&self.magic.to_bytes()[..], b"block\0\0\0\0\0\0\0", &length, &checksum[..4]].concat();
        for part in [&header[..]].into_iter().chain(bytes.chunks(BLOCK_PART_BYTES)) {
            self.stream.write_all(part).await?;
            self.activity.record_transfer();
        }
        self.wait_for_pong(1).await
    }

    /// Sends a ping with `nonce`, which the node answers after all earlier messages.
    async fn wait_for_pong(&mut self, nonce: u64) -> io::Result<()> {
        self.send_message(NetworkMessage::Ping(nonce)).await?;
        loop {
            match self.read_message().await? {
                NetworkMessage::Pong(actual) if actual == nonce => return Ok(()),
                NetworkMessage::Ping(nonce) => {
                    self.send_message(NetworkMessage::Pong(nonce)).await?
                }
                _ => {}
            }
        }
    }

    /// Answers pings until the node announces something, and pings a silent node. Not cancel-safe.
    pub async fn wait_for_announcement(&mut self) -> io::Result<Announcement> {
        loop {
            match self.read_message().await? {
                NetworkMessage::Ping(nonce) => {
                    self.send_message(NetworkMessage::Pong(nonce)).await?
                }
                NetworkMessage::Inv(entries) => {
                    let mut announcement = Announcement::default();
                    for entry in entries {
                        match entry {
                            Inventory::Block(hash) => announcement.blocks.push(hash),
                            Inventory::Transaction(id) => announcement.transactions.push(id),
                            _ => {}
                        }
                    }
                    if announcement.transactions.len() >= FULL_ANNOUNCEMENT_COUNT {
                        self.send_message(NetworkMessage::Ping(0)).await?;
                    }
                    return Ok(announcement);
                }
                _ => {}
            }
        }
    }

    async fn send_message(&mut self, message: NetworkMessage) -> io::Result<()> {
        self.stream.write_all(&serialize(&RawNetworkMessage::new(self.magic, message))).await
    }

    async fn read_message(&mut self) -> io::Result<NetworkMessage> {
        loop {
            while self.is_pinging && timeout(CHECK_INTERVAL, self.stream.fill_buf()).await.is_err()
            {
                self.send_message(NetworkMessage::Ping(0)).await?;
            }
            let mut bytes = vec![0; HEADER_BYTES];
            self.stream.read_exact(&mut bytes).await?;
            let length = bytes[LENGTH_RANGE].try_into().expect("the field has 4 bytes");
            let length = u32::from_le_bytes(length) as usize;
            if !bytes.starts_with(&self.magic.to_bytes()) || length > MAX_PAYLOAD_BYTES {
                return Err(io::Error::other("the reply is no peer message of this network"));
            }
            bytes.resize(HEADER_BYTES + length, 0);
            self.stream.read_exact(&mut bytes[HEADER_BYTES..]).await?;
            self.activity.record_transfer();
            if DECODED_COMMANDS.iter().any(|name| bytes[COMMAND_RANGE].starts_with(name)) {
                let message: RawNetworkMessage = deserialize(&bytes).map_err(io::Error::other)?;
                return Ok(message.into_payload());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn handshake_times_out_without_a_pong() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let mut connection = PeerConnection::new(stream, Magic::REGTEST);
        let result = timeout(2 * HANDSHAKE_TIMEOUT, connection.complete_handshake()).await;
        let error = result.expect("the handshake exceeds HANDSHAKE_TIMEOUT").unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::TimedOut);
    }
}
