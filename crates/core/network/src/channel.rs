//! One framed connection between two processes that know each other's key.

use std::io;

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};
use tokio_rustls::TlsStream;

use crate::tls::{Identity, TransportKey, get_peer_key};

/// Holds a committee record of the greatest size, with room to spare.
const MAX_FRAME_BYTES: u32 = 1 << 20;

/// One side's key, and the only key that it accepts from the other.
pub struct ChannelKeys {
    identity: Identity,
    peer_key: TransportKey,
}

impl ChannelKeys {
    pub fn from_seeds(own_seed: &[u8; 32], peer_seed: &[u8; 32]) -> io::Result<Self> {
        let derive_identity = |seed| Identity::from_seed(seed).map_err(io::Error::other);
        Ok(Self { identity: derive_identity(own_seed)?, peer_key: derive_identity(peer_seed)?.key })
    }

    /// Runs the client's handshake. Another key gives [`io::ErrorKind::PermissionDenied`].
    pub async fn connect_channel(&self, socket: TcpStream) -> io::Result<Channel> {
        let server_name = socket.peer_addr()?.ip().into();
        self.authenticate_peer(self.identity.connector.connect(server_name, socket).await?.into())
    }

    /// Runs the server's handshake. Another key gives [`io::ErrorKind::PermissionDenied`].
    pub async fn accept_channel(&self, socket: TcpStream) -> io::Result<Channel> {
        self.authenticate_peer(self.identity.acceptor.accept(socket).await?.into())
    }

    fn authenticate_peer(&self, stream: TlsStream<TcpStream>) -> io::Result<Channel> {
        let (socket, state) = stream.get_ref();
        socket.set_nodelay(true)?;
        if get_peer_key(state).map_err(io::Error::other)? != self.peer_key {
            return Err(io::Error::new(
                io::ErrorKind::PermissionDenied,
                "the peer has another key",
            ));
        }
        Ok(Channel(Box::new(stream)))
    }
}

/// No method is cancel-safe: after a timeout or an error, drop the channel.
pub struct Channel(Box<TlsStream<TcpStream>>);

impl Channel {
    pub async fn write_frame(&mut self, frame: &[u8]) -> io::Result<()> {
        let length = u32::try_from(frame.len()).map_err(io::Error::other)?;
        self.0.write_all(&[&length.to_le_bytes(), frame].concat()).await?;
        self.0.flush().await
    }

    pub async fn read_frame(&mut self) -> io::Result<Vec<u8>> {
        let length = self.0.read_u32_le().await?;
        if length > MAX_FRAME_BYTES {
            let message = format!("a frame has {length} bytes, above {MAX_FRAME_BYTES}");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        let mut frame = vec![0; length as usize];
        self.0.read_exact(&mut frame).await?;
        Ok(frame)
    }
}
