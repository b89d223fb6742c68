//! The healed phase that ends a run.

use std::time::Duration;

use pawl_api::SignerState;
use pawl_chain::{Action as ChainAction, ledger::StateView};
use pawl_history::Event;

use super::Simulation;
use crate::{Action, Outcome};

/// The whole ledger is read back from at most this many nodes.
const MAX_AUDITED_NODES: usize = 12;

impl Simulation {
    /// Ends all faults, sends one last deposit, and runs until every deposit is credited and final
    /// on every honest node, for at most `heal_timeout`. Adversaries continue throughout.
    pub fn finish(mut self) -> Outcome {
        let healed_at = self.now;
        self.apply_action(Action::Heal);
        self.correct_wall_clocks();
        self.set_deposit_rate(0.0);
        self.send_deposit(self.config.traffic.account_count - 1, false);
        let honest_nodes =
            Vec::from_iter((0..self.nodes.len()).filter(|&it| self.nodes[it].is_honest));
        let (mut credited_count, mut final_height) = (0, None);
        let is_settled = self.wait_until(self.config.heal_timeout, |simulation| {
            if !simulation.is_everything_credited(&mut credited_count) {
                return false;
            }
            let height = *final_height.get_or_insert(simulation.chain.final_height);
            honest_nodes.iter().all(|&node| simulation.is_recovered(node, height))
        });
        if !is_settled && self.outcome.errors.is_empty() {
            let description = self.describe_nodes();
            self.outcome.errors.push(format!("Stall: at {:.1?}:{description}", self.now));
        }
        self.outcome.heal_duration = self.now - healed_at;
        for &node in honest_nodes.iter().take(MAX_AUDITED_NODES) {
            self.audit_ledger(node);
        }
        let live_nodes = honest_nodes.into_iter().map(|node| node as u32).collect();
        let consumer_count = self.chain.consumers.len() as u32;
        self.chain.recorder.record_event(self.now, Event::Ended { live_nodes, consumer_count });
        self.create_outcome()
    }

    /// Stops the deposits, and runs until all are credited, without ending a fault. It is a failure of the
    /// run if that takes longer than `timeout`.
    pub fn wait_for_credits(&mut self, timeout: Duration) {
        self.set_deposit_rate(0.0);
        let mut credited_count = 0;
        if !self.wait_until(timeout, |it| it.is_everything_credited(&mut credited_count)) {
            let request_count = self.chain.clients.requests.len();
            self.outcome.errors.push(format!(
                "Stall: request {credited_count} of {request_count} is not credited after {timeout:?}"
            ));
        }
    }

    /// Judges the run so far, without a healed phase. P6 is then reported as violated.
    pub fn create_outcome(mut self) -> Outcome {
        self.outcome.report = self.chain.recorder.checker.create_report();
        self.outcome.duration = self.now;
        self.outcome.fingerprint = self.chain.recorder.fingerprint;
        self.outcome
    }

    /// Returns how many of the clients' requests the first consumer has not credited.
    pub(crate) fn count_uncredited_deposits(&self) -> usize {
        self.chain.clients.requests.len() - self.chain.consumers[0].credited.len()
    }

    /// `credited_count` is the length of the prefix of the requests that is known to be settled.
    fn is_everything_credited(&self, credited_count: &mut usize) -> bool {
        let settled = self.chain.clients.requests[*credited_count..].iter().take_while(|request| {
            let (hash, body) = (request.transaction.get_hash(), request.transaction.get_body());
            request.is_double_spent
                || !matches!(body.action, ChainAction::Transfer { .. })
                || self.chain.consumers.iter().all(|consumer| consumer.credited.contains_key(&hash))
        });
        *credited_count += settled.count();
        *credited_count == self.chain.clients.requests.len()
    }

    /// Returns whether `node` has finalized `height` and, if its key has stake, votes again.
    fn is_recovered(&mut self, node: usize, height: u64) -> bool {
        self.nodes[node].final_height >= height
            && self.query_status(node).is_some_and(|status| {
                status.signer.is_none_or(|signer| {
                    let ledger = self.get_engine(node).map(|engine| engine.get_ledger());
                    let stake = ledger.map(|it| it.get_stake(&signer.public_key, StateView::Final));
                    matches!(signer.state, SignerState::Active | SignerState::Standby)
                        || stake == Some(Ok(None))
                })
            })
    }

    /// Returns one line of status per node.
    pub fn describe_nodes(&mut self) -> String {
        let node_count = self.nodes.len();
        let describe_node = |node: usize| {
            let role = if self.nodes[node].is_honest { "honest" } else { "malicious" };
            let Some(status) = self.query_status(node) else {
                return format!("\n  node {node} ({role}): not running");
            };
            let signer = status.signer.map_or(String::new(), |signer| {
                let (state, round, seats) = (signer.state, signer.round, signer.seats);
                format!(
                    "; {state:?} in round {round}, {seats} seats, {} reachable",
                    signer.reachable_seats
                )
            });
            format!(
                "\n  node {node} ({role}): {:?}, checkpoint {} of {} at block {}, tip {} {:?}, \
                 required {:?}, {} peers, {} pending{signer}",
                status.finality,
                status.checkpoint_height,
                status.certified_height,
                status.finalized_height,
                status.tip_height,
                status.tip_hash,
                status.required_block,
                status.peer_count,
                status.pending_transaction_count,
            )
        };
        (0..node_count).map(describe_node).collect()
    }
}
