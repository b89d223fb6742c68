//! The process that holds a key and its guard.

use std::{
    collections::VecDeque,
    io,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
    time::Instant,
};

use anyhow::{Context, Result};
use pawl_certificate::{Bls, Hash};
use pawl_network::{Channel, ChannelKeys};
use pawl_signer::GuardServer;
use pawl_text_file::get_base_directory;
use serde::Deserialize;
use tokio::{
    net::TcpListener,
    task::AbortHandle,
    time::{sleep, timeout},
};
use tracing::{debug, error, info, warn};

use super::{CALL_TIMEOUT, secret::SharedSecret};
use crate::{
    config::{LogConfig, parse_versioned_toml, resolve_setting},
    event_loop::Signals,
    initialize_logging,
    json_file::read_text_file,
    signer_files::open_signer,
};

/// Beyond this many, the oldest handshake is aborted, so that silent sockets keep no node out.
const MAX_HANDSHAKE_COUNT: usize = 64;

/// The file of `pawl signer`. Paths are relative to it.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ServerConfig {
    #[serde(rename = "version")]
    _version: u32,
    chain_id: Hash,
    listen_address: SocketAddr,
    secret_file: PathBuf,
    keystore_file: PathBuf,
    password_file: Option<PathBuf>,
    guard_directory: PathBuf,
    #[serde(default)]
    log: LogConfig,
}

impl ServerConfig {
    fn load(path: &Path) -> Result<Self> {
        let mut config: Self = parse_versioned_toml(&read_text_file(path)?)?;
        let base_directory = &get_base_directory(path)?;
        let paths = [
            ("secret_file", &mut config.secret_file),
            ("keystore_file", &mut config.keystore_file),
            ("guard_directory", &mut config.guard_directory),
        ];
        let password_file = config.password_file.as_mut().map(|path| ("password_file", path));
        for (field, path) in paths.into_iter().chain(password_file) {
            *path = resolve_setting(base_directory, field, path)?;
        }
        Ok(config)
    }
}

struct Server {
    guard: Mutex<GuardServer>,
    keys: ChannelKeys,
    clock_origin: Instant,
}

/// Serves the key that the file at `config_path` describes, until SIGTERM or SIGINT.
///
/// It takes over the process, as [`crate::run_node`] does.
pub fn run_signer(config_path: &Path) -> Result<()> {
    let config = ServerConfig::load(config_path)
        .with_context(|| format!("config file {}", config_path.display()))?;
    initialize_logging(&config.log);
    // This also stops a core handler that ignores the limit, and debuggers of the same user.
    #[cfg(target_os = "linux")]
    rustix::process::set_dumpable_behavior(rustix::process::DumpableBehavior::NotDumpable)?;
    let ServerConfig { keystore_file, password_file, guard_directory, secret_file, .. } = &config;
    let (_, signer) =
        open_signer("", keystore_file, password_file.as_deref(), guard_directory, config.chain_id)?;
    if !secret_file.try_exists()? {
        SharedSecret::create_file(secret_file).context("secret_file")?;
        info!(path = %secret_file.display(), "created secret_file; copy it to each node");
    }
    let (public_key, clock_origin) = (signer.get_public_key(), Instant::now());
    let guard = GuardServer::new(signer, Arc::new(Bls::default()), clock_origin.elapsed());
    let keys = SharedSecret::read_file(secret_file).context("secret_file")?.derive_server_keys()?;
    let server = Arc::new(Server { guard: Mutex::new(guard), keys, clock_origin });
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let mut signals = Signals::install()?;
        let listener = TcpListener::bind(config.listen_address).await;
        let listener = listener.with_context(|| {
            format!("cannot listen on listen_address {}", config.listen_address)
        })?;
        info!(%public_key, listen_address = %listener.local_addr()?, "signer started");
        tokio::select! {
            () = server.accept_connections(listener) => {}
            () = signals.wait_for_stop() => info!("signer stopped"),
        }
        Ok(())
    })
}

impl Server {
    async fn accept_connections(self: Arc<Self>, listener: TcpListener) {
        let mut handshakes = VecDeque::<AbortHandle>::new();
        for connection in 0.. {
            let (socket, address) = match listener.accept().await {
                Ok(accepted) => accepted,
                Err(error) => {
                    warn!(%error, "cannot accept a connection");
                    sleep(CALL_TIMEOUT / 50).await;
                    continue;
                }
            };
            handshakes.retain(|task| !task.is_finished());
            if handshakes.len() == MAX_HANDSHAKE_COUNT {
                handshakes.pop_front().inspect(|oldest| oldest.abort());
            }
            let server = self.clone();
            let task = tokio::spawn(async move {
                let handshake =
                    async { timeout(CALL_TIMEOUT, server.keys.accept_channel(socket)).await? };
                match handshake.await {
                    Ok(channel) => {
                        drop(tokio::spawn(server.serve_node(connection, address, channel)))
                    }
                    Err(error) => debug!(%address, error = error.to_string(), "handshake failed"),
                }
            });
            handshakes.push_back(task.abort_handle());
        }
    }

    async fn serve_node(
        self: Arc<Self>,
        connection: u64,
        address: SocketAddr,
        mut channel: Channel,
    ) {
        info!(%address, "node connected");
        let error: io::Error = loop {
            let serve_call = async {
                let reply = self.handle_call(connection, address, &channel.read_frame().await?);
                channel.write_frame(&reply).await
            };
            if let Err(error) = async { timeout(CALL_TIMEOUT, serve_call).await? }.await {
                break error;
            }
        };
        // After any other error the node may still count on its lease.
        if error.kind() == io::ErrorKind::UnexpectedEof {
            self.guard.lock().expect("a panic ends the process").release_connection(connection);
        }
        info!(%address, error = error.to_string(), "node disconnected");
    }

    fn handle_call(&self, connection: u64, address: SocketAddr, frame: &[u8]) -> Vec<u8> {
        let mut guard = self.guard.lock().expect("a panic ends the process");
        let (holder, had_failed) = (guard.get_holder(), guard.get_signer().get_failure().is_some());
        let reply = guard.handle_call(self.clock_origin.elapsed(), connection, frame);
        if guard.get_holder() != holder {
            info!(%address, "this node now votes");
        }
        if let Some(reason) = guard.get_signer().get_failure().filter(|_| !had_failed) {
            error!(reason, "the signer has failed");
        }
        reply
    }
}
