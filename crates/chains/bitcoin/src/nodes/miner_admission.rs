//! Decides when the enforcing node may give miners a template (rule B19).

use std::time::Duration;

use super::Step;

/// A lease needs over a third of the seats, and mining must continue without them.
const LEASE_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) struct MinerAdmission {
    is_admitted: bool,
    /// Until this time, admission requires a lease.
    lease_deadline: Duration,
}

impl MinerAdmission {
    pub fn new(now: Duration) -> Self {
        Self { is_admitted: false, lease_deadline: now + LEASE_TIMEOUT }
    }

    pub fn is_admitted(&self) -> bool {
        self.is_admitted
    }

    pub fn reset_session(&mut self) {
        self.is_admitted = false;
    }

    /// `is_synchronized` tells whether the node's tip is the mirror's.
    pub fn run_step(
        &mut self,
        Step { context, mirror, certified, .. }: &Step,
        is_synchronized: bool,
    ) {
        let (checkpoints, peers) = (&context.checkpoints, &context.peers);
        if certified.get_max_height() > Some(mirror.tree.get_base().height) {
            self.is_admitted = false;
        } else if !self.is_admitted && is_synchronized && certified.admits_uncertified(context) {
            let height = checkpoints.get_certified_height();
            self.is_admitted = checkpoints.is_halted()
                || peers.get_leases().is_valid(context.lease_time)
                || context.now >= self.lease_deadline
                    && !peers
                        .iter()
                        .any(|(id, it)| it.certified_height > height && peers.is_trusted(id));
        }
    }
}
