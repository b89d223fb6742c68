//! What a host supplies to start an engine.

use std::{
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use pawl_agreement::VoterConfig;
use pawl_certificate::{Announcement, Hash, PublicKey, SignatureScheme};
use pawl_gadget::GadgetConfig;
use pawl_peers::LinkConfig;
use pawl_signer::{GuardClient, Signer};
use pawl_store::Store;

use crate::{CheckpointId, NodeId};

/// Local settings. Only `trusted_checkpoint`, `trust_confirmed_at` and `approved_changes` affect safety.
#[derive(Clone, Debug)]
pub struct EngineConfig {
    pub node_id: NodeId,
    /// Where other nodes can dial this one.
    pub advertised_address: SocketAddr,
    pub bootstrap_addresses: Vec<SocketAddr>,
    /// Inbound links from these addresses are trusted (rule S21).
    pub reserved_addresses: Vec<IpAddr>,
    /// Simulated hashes per second; blocks per second times the difficulty. Zero does not mine.
    pub hash_rate: f64,
    /// Outbound relay links to maintain.
    pub outbound_peer_count: usize,
    /// Upper bound on inbound links, not counting those of committee members.
    pub max_inbound_peer_count: usize,
    /// The host refuses inbound connections while this many links exist.
    pub max_link_count: usize,
    /// How long relayed transactions wait to share a frame.
    pub transaction_batch_delay: Duration,
    /// How many links get a frame when that time is over. The others wait for their next message.
    pub transaction_push_count: usize,
    /// From a sustained rate of this many transactions per second, they are announced by short id and requested once.
    /// Below it, duplicates cost less than the frames of the requests.
    pub max_transaction_push_rate: usize,
    /// Whether jobs do the work on the ledger and the mempool also at a low load. It only costs thread wakeups
    /// there, and lets tests with little traffic cover the jobs (`journal/voter-thread.md`).
    pub always_uses_state_jobs: bool,
    pub voter: VoterConfig,
    /// The signing key, if its guard is in another process. The node then starts as a standby (rule G11).
    pub remote_signer: Option<PublicKey>,
    /// The node refuses every history without this checkpoint (rule C13).
    pub trusted_checkpoint: Option<CheckpointId>,
    /// The Unix time at which the operator knew that checkpoint to be recent, or zero (rule U6).
    pub trust_confirmed_at: Duration,
    /// The changes that this signer proposes and prepares (rule U3).
    pub approved_changes: Vec<Announcement>,
    /// For how long, in certified time, the node keeps history. `None` keeps all of it (rule N1).
    pub retention: Option<Duration>,
    /// Whether it deletes only what a bootstrap peer without a retention has confirmed (rule N10).
    pub requires_archive: bool,
    /// Seeds mining times and peer selection. Must differ between nodes and between starts.
    pub random_seed: [u8; 32],
    /// Unix time at monotonic time zero. Used for block timestamps only.
    pub unix_time_origin: Duration,
}

impl EngineConfig {
    /// Returns the defaults for a node that does not mine and has no bootstrap address.
    pub fn new(node_id: NodeId, advertised_address: SocketAddr, random_seed: [u8; 32]) -> Self {
        Self {
            node_id,
            advertised_address,
            bootstrap_addresses: Vec::new(),
            reserved_addresses: Vec::new(),
            hash_rate: 0.0,
            outbound_peer_count: 4,
            max_inbound_peer_count: 32,
            max_link_count: usize::MAX,
            transaction_batch_delay: Duration::from_millis(200),
            transaction_push_count: 2,
            max_transaction_push_rate: 256,
            always_uses_state_jobs: false,
            voter: VoterConfig::default(),
            remote_signer: None,
            trusted_checkpoint: None,
            retention: None,
            requires_archive: true,
            approved_changes: Vec::new(),
            trust_confirmed_at: Duration::ZERO,
            random_seed,
            unix_time_origin: Duration::ZERO,
        }
    }

    /// Returns the settings that every work chain has.
    pub fn into_gadget_config(
        self,
        chain_id: Hash,
        Resources { store, scheme, signer }: &Resources,
    ) -> GadgetConfig {
        let remote_guard = self.remote_signer.map(GuardClient::create_initial_state);
        let guard = remote_guard.or(signer.as_ref().map(Signer::get_state));
        GadgetConfig {
            allows_expired_genesis: false,
            links: LinkConfig {
                chain_id,
                node_id: self.node_id,
                signer: guard.as_ref().map(|guard| guard.public_key),
                advertised_address: self.advertised_address,
                bootstrap_addresses: self.bootstrap_addresses,
                reserved_addresses: self.reserved_addresses,
                outbound_peer_count: self.outbound_peer_count,
                max_inbound_peer_count: self.max_inbound_peer_count,
                max_link_count: self.max_link_count,
            },
            voter: self.voter,
            trusted_checkpoint: self.trusted_checkpoint,
            retention: self.retention,
            requires_archive: self.requires_archive,
            approved_changes: self.approved_changes,
            trust_confirmed_at: self.trust_confirmed_at,
            unix_time_origin: self.unix_time_origin,
            random_seed: self.random_seed,
            store: store.clone(),
            scheme: scheme.clone(),
            guard,
        }
    }
}

/// The host's store, signature scheme and signer.
pub struct Resources {
    pub store: Arc<dyn Store>,
    pub scheme: Arc<dyn SignatureScheme>,
    pub signer: Option<Signer>,
}
