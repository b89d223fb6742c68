//! The property of runs with standbys: once the faults end, every key votes again.

use std::collections::BTreeSet;

use pawl_api::{SignerState, SignerStatus};

use super::Simulation;
use crate::Action;

/// A key with at most this many seats is far from being needed for a quorum, in any term.
const MAX_STOPPABLE_SEATS: u32 = 60;

impl Simulation {
    /// Ends all faults. Within `heal_timeout`, each key must have a ready node that has signed a later
    /// checkpoint, and that can stop if its key is small: the others' voting nodes are then linked.
    pub(crate) fn check_keys_vote(&mut self) {
        self.apply_action(Action::Heal);
        // The faults may have left signatures for the next height.
        let min_height = self.chain.executed_height + 2;
        let is_voting = |signer: SignerStatus| {
            signer.state == SignerState::Active
                && signer.is_ready
                && signer.last_signed_height >= min_height
                && (signer.can_stop || signer.seats > MAX_STOPPABLE_SEATS)
        };
        let owners = Vec::from_iter((0..self.nodes.len()).map(|it| self.config.get_key_owner(it)));
        let mut silent_owners = BTreeSet::from_iter(owners.iter().copied());
        let has_all_voted = self.wait_until(self.config.heal_timeout, |simulation| {
            for (node, owner) in owners.iter().enumerate() {
                if silent_owners.contains(owner)
                    && simulation.query_status(node).and_then(|it| it.signer).is_some_and(is_voting)
                {
                    silent_owners.remove(owner);
                }
            }
            silent_owners.is_empty()
        });
        if !has_all_voted {
            let description = self.describe_nodes();
            self.outcome.errors.push(format!(
                "SilentKey: the keys of nodes {silent_owners:?} at {:.1?}:{description}",
                self.now
            ));
        }
    }
}
