//! The state of one link.

use std::{net::SocketAddr, time::Duration};

use pawl_certificate::{Hash, PublicKey};
use rand::RngExt;

use crate::{
    Endpoint, Hello, NodeId, SignedAddressRecord, Subscription, eviction::draw_eviction_rank,
};

/// A standby names its role within this time after a link has opened: one tick and one round trip.
const ROLE_TIMEOUT: Duration = Duration::from_secs(3);

/// Ignores the IPv6 scope, which the encoding of an address omits.
pub(crate) fn is_same_address(first: SocketAddr, second: SocketAddr) -> bool {
    (first.ip(), first.port()) == (second.ip(), second.port())
}

/// A link whose handshake is complete.
pub struct Peer {
    pub node_id: NodeId,
    pub instance_id: u64,
    pub approved_changes: Vec<Hash>,
    /// The address that was dialed, or else the one that the peer advertises.
    pub address: SocketAddr,
    /// The other end of the connection.
    pub(crate) remote_address: SocketAddr,
    /// Whether a dial of `address` has reached `node_id`.
    pub(crate) is_address_confirmed: bool,
    /// The dialed address, unless it is the acceptor's advertised one. Whoever owns it may forward the
    /// connection and drop its frames, so such a link never replaces a direct one (rule S1).
    pub(crate) indirect_address: Option<SocketAddr>,
    pub is_outbound: bool,
    /// Whether either end has subscribed to blocks and transactions.
    pub is_relay: bool,
    /// Whether the peer is a member, or has a bootstrap or reserved address. Any other costs nothing to create.
    pub is_trusted: bool,
    /// Whether the operator has named the peer, by a bootstrap address.
    pub is_bootstrap: bool,
    /// Whether the link holds one of the slots of a reserved address (rule S21).
    pub(crate) is_reserved: bool,
    /// The staked key whose verified address record names this peer.
    pub signer: Option<PublicKey>,
    /// The record in the peer's `Hello`, until `signer` is set.
    pub(crate) unverified_record: Option<Box<SignedAddressRecord>>,
    pub own_subscription: Subscription,
    /// The part of the peer's subscription that this node serves.
    pub remote_subscription: Subscription,
    /// This node's certified height at the peer's last status, which the next should have reached. A new
    /// subscription to `finality` raises it to the maximum, since the peer has missed the announcements.
    pub expected_height: u64,
    /// Until this time the peer refuses to relay for this node, and this node for the peer.
    pub(crate) relay_refused_until: Duration,
    pub(crate) evicted_until: Duration,
    /// The newest checkpoint that the peer claims to have. Not verified.
    pub certified_height: u64,
    /// The height in its newest status. Unlike `certified_height`, no failed fetch resets it.
    pub status_height: u64,
    pub(crate) address_digest: u64,
    pub opened_at: Duration,
    /// Of one source's links, a full node evicts the least rank. The peer cannot observe it.
    pub(crate) eviction_rank: Duration,
    /// The same for its newest subscription to `relay`.
    pub(crate) relay_rank: Duration,
    pub last_received_at: Duration,
    /// When the peer last sent a message that no standby sends (rule G11).
    pub(crate) voted_at: Option<Duration>,
    /// Whether the peer has since said that it is a standby.
    pub is_standby: bool,
    /// When the peer last was the first to deliver a live block. Unlike a claim, that cannot be forged.
    pub block_delivered_at: Option<Duration>,
    /// The unknown block in the peer's `Hello`, and when it was mined, if no other link has shown it.
    pub(crate) shown_block: Option<(Hash, Duration)>,
    pub(crate) status_sent_at: Duration,
    pub(crate) is_status_scheduled: bool,
    /// The times of the first and the last of consecutive pings.
    pub(crate) ping_times: Option<(Duration, Duration)>,
    /// When the peer's next `Addresses` message is accepted.
    pub(crate) addresses_due_at: Duration,
}

impl Peer {
    pub(crate) fn new(
        now: Duration,
        endpoint: Endpoint,
        hello: &Hello,
        own_address: SocketAddr,
        rng: &mut impl RngExt,
    ) -> Self {
        let Endpoint { node_id, address: remote_address, is_outbound } = endpoint;
        let (dialed_address, acceptor_address) = match is_outbound {
            true => (Some(remote_address), hello.advertised_address),
            false => (hello.dialed_address, own_address),
        };
        let is_indirect = |it: &SocketAddr| !is_same_address(*it, acceptor_address);
        Self {
            node_id,
            instance_id: hello.instance_id,
            approved_changes: hello.approved_changes.clone(),
            address: if is_outbound { remote_address } else { hello.advertised_address },
            remote_address,
            is_address_confirmed: is_outbound,
            indirect_address: dialed_address.filter(is_indirect),
            is_outbound,
            is_relay: false,
            is_trusted: false,
            is_bootstrap: false,
            is_reserved: false,
            signer: None,
            unverified_record: hello.address_record.clone().map(Box::new),
            own_subscription: Subscription::default(),
            remote_subscription: Subscription::default(),
            expected_height: 0,
            relay_refused_until: Duration::ZERO,
            evicted_until: Duration::ZERO,
            certified_height: hello.status.checkpoint_height,
            status_height: hello.status.checkpoint_height,
            address_digest: hello.status.address_digest,
            opened_at: now,
            eviction_rank: draw_eviction_rank(now, rng),
            relay_rank: Duration::ZERO,
            last_received_at: now,
            voted_at: None,
            is_standby: false,
            block_delivered_at: None,
            shown_block: None,
            status_sent_at: now,
            is_status_scheduled: false,
            ping_times: None,
            addresses_due_at: now,
        }
    }

    /// Records a message that shows whether the peer is a standby (rule G11).
    pub fn record_role(&mut self, now: Duration, is_standby: bool) {
        self.is_standby = is_standby;
        self.voted_at = (!is_standby).then_some(now).or(self.voted_at);
    }

    /// Returns when the peer was last heard while it may have had a guard (rule G7). Like a stopped
    /// process, a standby signs nothing before it has queried the members (rule G6).
    pub fn get_voter_time(&self, now: Duration) -> Option<Duration> {
        let is_role_pending = self.voted_at.is_none() && now < self.opened_at + ROLE_TIMEOUT;
        if self.is_standby || is_role_pending { self.voted_at } else { Some(self.last_received_at) }
    }

    pub fn has_subscription(&self) -> bool {
        self.is_relay || self.own_subscription.finality || self.remote_subscription.finality
    }

    /// Returns whether this node sends the peer its own blocks and transactions, and follows its tip.
    /// That includes a member that has no relay slot for this node.
    pub fn carries_blocks(&self) -> bool {
        self.is_relay || self.own_subscription.finality
    }

    /// Returns whether this is a link between signers on which this node follows no blocks.
    pub fn is_vote_link(&self) -> bool {
        self.is_trusted && self.signer.is_some() && !self.carries_blocks()
    }

    /// Returns `ping_times`, unless a message has arrived since the first ping.
    pub(crate) fn get_ping_times(&self) -> Option<(Duration, Duration)> {
        self.ping_times.filter(|times| times.0 > self.last_received_at)
    }
}
