//! Decides when miners may get a template, and on which block (rules B19 and B21).

use std::time::Duration;

use pawl_certificate::BlockId;

use super::{BorderLag, Step};
use crate::{ActivationSignal, NodeRole, activation::Activation};

/// A lease needs two thirds of the seats, and mining must continue without them.
const LEASE_TIMEOUT: Duration = Duration::from_secs(30);
/// How long the peers' report that no certificate exists stays evidence. It covers the outage of a pool's other stack.
const INACTIVITY_EVIDENCE_LIFETIME: Duration = Duration::from_secs(3600);

/// The block that a template must extend.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TemplateGrant {
    pub parent: BlockId,
    /// What the block should signal. `None` unless pawl is current (rule B28).
    pub signal: Option<ActivationSignal>,
}

impl TemplateGrant {
    /// Returns whether a lease shows that `parent` extends the network's newest certificate.
    pub fn is_current(&self) -> bool {
        self.signal.is_some()
    }
}

/// Why miners get no template at present.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TemplateRefusal {
    #[error("a certificate names a block that the enforcing node lacks")]
    MissingCertifiedBlock,
    #[error("the enforcing node is not connected, or is not on pawl's tip")]
    NodeNotSynchronized,
    #[error("pawl is waiting for its peers to confirm that it has the newest certificate")]
    NotCurrent,
    #[error(
        "pawl's history has expired, and a peer has a later checkpoint; set trusted_checkpoint"
    )]
    ExpiredHistory,
    #[error("pawl has no peer and no border node, so it would hear of no other miner's block")]
    NoBlockSource,
    #[error(
        "pawl has no peer, so it would hear of no certificate; check network.bootstrap_addresses and the firewall"
    )]
    Isolated,
    #[error("pawl lacks blocks that its border node has")]
    BehindBorderNode,
}

pub(crate) struct MinerAdmission {
    is_admitted: bool,
    /// Whether a trusted peer has claimed a later checkpoint since the history has expired.
    is_history_outdated: bool,
    /// When pawl last had no contact with a peer, unless it has had a lease since.
    isolated_at: Option<Duration>,
    /// When pawl last had peers, with a lease or after [`LEASE_TIMEOUT`] of contact.
    informed_at: Option<Duration>,
    /// Whether any peer has claimed a checkpoint since the start.
    has_checkpoint_claim: bool,
    grant: Result<TemplateGrant, TemplateRefusal>,
}

impl MinerAdmission {
    pub fn new() -> Self {
        let grant = Err(TemplateRefusal::NodeNotSynchronized);
        Self {
            is_admitted: false,
            is_history_outdated: false,
            isolated_at: None,
            informed_at: None,
            has_checkpoint_claim: false,
            grant,
        }
    }

    /// Unlike a grant, an admission lasts while the node switches to a new tip.
    pub fn is_admitted(&self) -> bool {
        self.is_admitted
    }

    pub fn get_grant(&self) -> Result<TemplateGrant, TemplateRefusal> {
        self.grant
    }

    pub fn reset_session(&mut self) {
        (self.is_admitted, self.grant) = (false, Err(TemplateRefusal::NodeNotSynchronized));
    }

    /// `is_synchronized` tells whether the node's tip is the mirror's.
    pub fn run_step(
        &mut self,
        step: &Step,
        activation: &Activation,
        is_synchronized: bool,
        border_lag: &BorderLag,
    ) {
        self.grant = self.decide_grant(step, activation, is_synchronized, border_lag);
    }

    fn decide_grant(
        &mut self,
        Step { context, mirror, certified, sessions, .. }: &Step,
        activation: &Activation,
        is_synchronized: bool,
        border_lag: &BorderLag,
    ) -> Result<TemplateGrant, TemplateRefusal> {
        let (checkpoints, peers) = (&context.checkpoints, &context.peers);
        // After a pause, pawl knows as little as after a start.
        self.is_admitted &= !certified.is_catching_up();
        let height = checkpoints.get_certified_height();
        let is_peer_ahead =
            || peers.iter().any(|(id, it)| it.status_height > height && peers.is_trusted(id));
        // Rule U6. Such a node accepts no certificate, and would follow any fork.
        let is_expired = checkpoints.get_certificates().get_expiry().is_some();
        self.is_history_outdated = is_expired && (self.is_history_outdated || is_peer_ahead());
        let has_lease = peers.get_leases().is_valid(context.lease_time);
        let is_isolated = !has_lease && !peers.get_leases().has_contact(context.lease_time);
        self.isolated_at =
            is_isolated.then_some(context.now).or(self.isolated_at).filter(|_| !has_lease);
        self.has_checkpoint_claim |= peers.iter().any(|(_, it)| it.status_height > 0);
        if self.isolated_at.is_none_or(|time| context.now >= time + LEASE_TIMEOUT) {
            self.informed_at = Some(context.now);
        }
        if certified.get_max_height() > Some(mirror.tree.get_base().height) {
            self.is_admitted = false;
            return Err(TemplateRefusal::MissingCertifiedBlock);
        }
        if border_lag.is_behind() {
            self.is_admitted = false;
            return Err(TemplateRefusal::BehindBorderNode);
        }
        if self.is_history_outdated {
            self.is_admitted = false;
            return Err(TemplateRefusal::ExpiredHistory);
        }
        if !is_synchronized {
            return Err(TemplateRefusal::NodeNotSynchronized);
        }
        if !self.is_admitted && certified.admits_uncertified(context) {
            self.is_admitted = checkpoints.is_halted()
                || has_lease
                || !activation.may_be_activated()
                || context.now >= certified.get_catch_up_start_time() + LEASE_TIMEOUT
                    && !peers
                        .iter()
                        .any(|(id, it)| it.certified_height > height && peers.is_trusted(id));
        }
        if !self.is_admitted {
            return Err(TemplateRefusal::NotCurrent);
        }
        // A border node supplies blocks but no certificate, so it replaces a peer only while none can exist, or
        // the peers have recently had none. An empty store is no evidence of that.
        let is_known_inactive = !self.has_checkpoint_claim
            && self
                .informed_at
                .is_some_and(|time| context.now < time + INACTIVITY_EVIDENCE_LIFETIME);
        let may_lack_certificate = activation.may_be_activated() && !is_known_inactive
            || activation.has_certified_history();
        match self.isolated_at.filter(|_| may_lack_certificate) {
            Some(_) if is_isolated => return Err(TemplateRefusal::Isolated),
            Some(time) if context.now < time + LEASE_TIMEOUT => {
                return Err(TemplateRefusal::NotCurrent);
            }
            None if is_isolated && !sessions.is_connected(NodeRole::Border) => {
                return Err(TemplateRefusal::NoBlockSource);
            }
            _ => {}
        }
        let signal =
            (has_lease && !is_expired && !checkpoints.is_halted()).then_some(mirror.signal);
        Ok(TemplateGrant { parent: mirror.tree.get_tip(), signal })
    }
}
