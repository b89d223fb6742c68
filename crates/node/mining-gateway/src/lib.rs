//! Serves the mining RPC of a Bitcoin-family node, so that a pool changes only its URL. `docs/mining.md`
//! is its manual.
//!
//! The server runs on a thread of its own and decides nothing. For each template and block it asks the
//! backend, through the event loop, so it gives no template while that loop hangs.

mod backend_handle;
mod http_server;
mod json_rpc;
mod methods;
mod templates;

use std::{collections::BTreeMap, io, net::TcpListener, thread, time::Duration};

use backend_handle::{BackendHandle, Grant, Operation};
use http_server::HttpServer;
use methods::Methods;
use pawl_bitcoin::{BitcoinBackend, MinedBlockResult, Network, SubmissionId, TemplateRefusal};
use pawl_bitcoin_driver::RpcClient;
use pawl_gadget::{EngineError, Gadget};
use tokio::sync::{mpsc, oneshot, watch};

/// For each of the two queues to the event loop.
const MAX_QUEUED_REQUESTS: usize = 16;

pub struct GatewayConfig {
    pub listener: TcpListener,
    pub user: String,
    pub password: String,
    /// A client for the enforcing node that no other runtime uses.
    pub node_client: RpcClient,
    pub network: Network,
    pub max_connection_count: usize,
}

/// What [`MiningGateway::wait_for_request`] returns.
pub struct GatewayRequest(Operation);

/// The event loop's end of the gateway. Dropping it stops the server.
pub struct MiningGateway {
    grant_requests: mpsc::Receiver<GatewayRequest>,
    submissions: mpsc::Receiver<GatewayRequest>,
    grant: watch::Sender<Grant>,
    pending_submissions: BTreeMap<SubmissionId, oneshot::Sender<MinedBlockResult>>,
}

impl MiningGateway {
    pub fn start(config: GatewayConfig) -> io::Result<Self> {
        let (request_sender, grant_requests) = mpsc::channel(MAX_QUEUED_REQUESTS);
        let (submission_sender, submissions) = mpsc::channel(MAX_QUEUED_REQUESTS);
        let (grant, grant_receiver) = watch::channel(Err(TemplateRefusal::NodeNotSynchronized));
        let backend = BackendHandle::new(request_sender, submission_sender, grant_receiver);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        config.listener.set_nonblocking(true)?;
        let listener = {
            let _context = runtime.enter();
            tokio::net::TcpListener::from_std(config.listener)?
        };
        let methods = Methods::new(backend.clone(), config.node_client, config.network);
        let server = HttpServer::new(methods, &config.user, &config.password);
        thread::Builder::new().name("mining-gateway".into()).spawn(move || {
            runtime.block_on(async {
                tokio::select! {
                    () = backend.wait_until_closed() => {}
                    () = server.accept_connections(listener, config.max_connection_count) => {}
                }
            })
        })?;
        Ok(Self { grant_requests, submissions, grant, pending_submissions: BTreeMap::new() })
    }

    /// Cancel-safe.
    pub async fn wait_for_request(&mut self) -> GatewayRequest {
        let request = tokio::select! {
            request = self.submissions.recv() => request,
            request = self.grant_requests.recv() => request,
        };
        request.expect("the server runs until these receivers are dropped")
    }

    pub fn handle_request(
        &mut self,
        gadget: &mut Gadget<BitcoinBackend>,
        now: Duration,
        GatewayRequest(operation): GatewayRequest,
    ) -> Result<(), EngineError> {
        match operation {
            Operation::DecideGrant(reply) => {
                // The client may have disconnected.
                _ = reply.send(gadget.call_backend(now, BitcoinBackend::decide_template_grant)?);
            }
            Operation::SubmitBlock(block, reply) => {
                let id =
                    gadget.call_backend(now, |backend, _| backend.submit_mined_block(block))?;
                self.pending_submissions.insert(id, reply);
            }
        }
        Ok(())
    }

    /// Answers submissions and wakes held calls. The event loop calls it after each turn.
    pub fn publish_state(&mut self, backend: &mut BitcoinBackend) {
        while let Some((id, result)) = backend.poll_mined_block_result() {
            let reply = self.pending_submissions.remove(&id).expect("each id has one result");
            drop(reply.send(result));
        }
        let grant = backend.get_last_template_grant();
        self.grant.send_if_modified(|last| std::mem::replace(last, grant) != grant);
    }
}

#[cfg(test)]
mod tests;
