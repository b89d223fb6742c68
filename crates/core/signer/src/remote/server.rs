//! The guard's side: grants the lease and carries out its holder's requests.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use pawl_certificate::{Committee, Hash, SignatureScheme, encode};

use super::{
    LEASE_DURATION,
    wire::{Call, Reply, Response, TakeoverPriority, WIRE_VERSION},
};
use crate::{Evidence, GuardError, GuardState, SignRequest, Signer};

/// A node's priority counts for this long after its call.
const PRIORITY_DURATION: Duration = Duration::from_secs(1);

/// A [`Signer`] for several nodes. The host numbers their authenticated connections, and reuses no number.
pub struct GuardServer {
    signer: Signer,
    scheme: Arc<dyn SignatureScheme>,
    /// The connection that has the lease until `lease_end`.
    holder: Option<u64>,
    lease_end: Duration,
    /// Whether the newest reply to `holder` has made it a standby.
    is_holder_refused: bool,
    /// The changes that the node of `holder` approves.
    holder_approvals: Vec<Hash>,
    /// The newest priority of each connection's node, and when it expires.
    priorities: BTreeMap<u64, (TakeoverPriority, Duration)>,
}

impl GuardServer {
    /// `now` is a time at which no other process had the guard. A lease from an earlier one expires first.
    pub fn new(signer: Signer, scheme: Arc<dyn SignatureScheme>, now: Duration) -> Self {
        let lease_end = now + LEASE_DURATION;
        Self {
            signer,
            scheme,
            holder: None,
            lease_end,
            is_holder_refused: false,
            holder_approvals: Vec::new(),
            priorities: BTreeMap::new(),
        }
    }

    pub fn get_signer(&self) -> &Signer {
        &self.signer
    }

    /// Returns the connection that had the newest lease, unless it has given that up.
    pub fn get_holder(&self) -> Option<u64> {
        self.holder
    }

    /// Returns the reply to `frame`. Blocks for the sync of the guard, if the request needs one.
    pub fn handle_call(&mut self, now: Duration, connection: u64, frame: &[u8]) -> Vec<u8> {
        encode(&self.create_reply(now, connection, frame))
    }

    /// The host calls it only if the node has closed `connection`, and so has given up its lease or has ended.
    pub fn release_connection(&mut self, connection: u64) {
        self.priorities.remove(&connection);
        if self.holder.take_if(|holder| *holder == connection).is_some() {
            self.lease_end = Duration::ZERO;
        }
    }

    fn create_reply(&mut self, now: Duration, connection: u64, frame: &[u8]) -> Reply {
        let call = borsh::from_slice::<Call>(frame).ok().filter(|it| it.version == WIRE_VERSION);
        let call = call.ok_or("it cannot decode the request; run one release on both")?;
        let chain_id = self.signer.get_chain_id();
        if call.chain_id != chain_id {
            return Err(format!("it has chain_id {chain_id}, and the node {}", call.chain_id));
        }
        let standby_reason = self.renew_lease(now, connection, call.priority).err();
        if standby_reason.is_none() {
            self.holder_approvals = call.approved_changes;
        }
        let result = call.request.map_or(Ok(None), |(request, committee)| {
            let committee = Arc::new(Committee::new(committee).or(Err(GuardError::WrongQuorum))?);
            let request = request.verify(&*self.scheme, &committee)?;
            if matches!(request, SignRequest::Checkpoint { .. } | SignRequest::Participation { .. })
            {
                self.check_committee(&committee)?;
            }
            if standby_reason.is_some() && request.needs_guard() {
                return Err(GuardError::Standby);
            }
            self.signer.handle_request(&request).result
        });
        let state = match standby_reason {
            Some(reason) => GuardState {
                active_node_approvals: match self.holder.is_some() && now < self.lease_end {
                    true => self.holder_approvals.as_slice().into(),
                    false => Box::default(),
                },
                ..GuardState::for_standby(self.signer.get_public_key(), reason)
            },
            None => self.signer.get_state(),
        };
        Ok(Response { result, state })
    }

    /// Refuses a committee for heights that the key has signed under another. Any height could
    /// otherwise be passed off as the first of a term, and be signed again (rules G5 and G10).
    fn check_committee(&self, committee: &Committee) -> Result<(), GuardError> {
        let signed = self.signer.get_record().and_then(|record| record.signed.as_ref());
        let is_overlap = signed.is_some_and(|Evidence { checkpoint, .. }| {
            checkpoint.height >= committee.get_record().first_height
                && checkpoint.committee_hash != committee.get_hash()
        });
        if is_overlap { Err(GuardError::WrongQuorum) } else { Ok(()) }
    }

    /// Rule G10. The error says why `connection` has no lease.
    fn renew_lease(
        &mut self,
        now: Duration,
        connection: u64,
        priority: TakeoverPriority,
    ) -> Result<(), &'static str> {
        // A node sends one call at a time, so it has read that reply and given up its lease.
        if self.holder == Some(connection) && self.is_holder_refused {
            self.release_connection(connection);
        }
        self.priorities.retain(|_, (_, end)| now < *end);
        self.priorities.insert(connection, (priority, now + PRIORITY_DURATION));
        if self.priorities.values().any(|(other, _)| *other > priority) {
            self.is_holder_refused |= self.holder == Some(connection);
            return Err("this node is not ready to vote, and another node of this signer is");
        }
        if self.holder != Some(connection) && now < self.lease_end {
            return Err("another node has the signer, or had it less than 2 s ago");
        }
        (self.holder, self.lease_end) = (Some(connection), now + LEASE_DURATION);
        self.is_holder_refused = false;
        Ok(())
    }
}
