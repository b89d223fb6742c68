//! Keeps the faulty seats of every committee within `Config::max_faulty_seats`.
//!
//! Committees are drawn at random, so no distribution of stake bounds them. Instead, as soon as the
//! next committee is drawn, the malicious keys that do not fit it become honest: their nodes restart
//! unmodified and their twins stop. They return when they fit again.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use pawl_api::SignerState;
use pawl_certificate::Committee;
use pawl_chain::Genesis;
use pawl_history::{Event, Id};
use pawl_signer::{GuardRecord, Signer};

use super::{Node, Simulation};
use crate::Action;

/// A committee, and the nodes whose keys may misbehave in it.
struct Term {
    committee: Arc<Committee>,
    malicious_owners: BTreeSet<usize>,
}

pub(super) struct Budget {
    /// The current term and, once it is drawn, the next.
    terms: Vec<Term>,
    past_terms: Vec<Term>,
    /// The nodes whose guard is missing or rolled back. Each is faulty until it is active above
    /// its height.
    lost_guards: BTreeMap<usize, u64>,
    is_quorum_lost: bool,
}

impl Budget {
    pub fn new(genesis: &Genesis) -> Self {
        let committee = genesis.create_committee(genesis.compute_chain_id());
        let term = Term { committee: Arc::new(committee), malicious_owners: BTreeSet::new() };
        Self {
            terms: vec![term],
            past_terms: Vec::new(),
            lost_guards: BTreeMap::new(),
            is_quorum_lost: false,
        }
    }

    pub fn may_misbehave(&self, owner: usize) -> bool {
        self.terms.iter().all(|term| term.malicious_owners.contains(&owner))
    }

    /// Returns the last height of the newest past term whose budget excluded `owner`. Nodes behind
    /// a partition may still be in that term.
    pub fn find_last_honest_height(&self, owner: usize) -> Option<u64> {
        let term = self.past_terms.iter().rfind(|term| !term.malicious_owners.contains(&owner))?;
        Some(term.committee.get_record().last_height)
    }

    /// Returns whether `height` is in a known term whose budget excludes `owner`.
    pub fn is_honest_at(&self, owner: usize, height: u64) -> bool {
        self.past_terms.iter().chain(&self.terms).any(|term| {
            let record = term.committee.get_record();
            (record.first_height..=record.last_height).contains(&height)
                && !term.malicious_owners.contains(&owner)
        })
    }
}

impl Simulation {
    fn count_seats<'a>(&self, term: &Term, owners: impl IntoIterator<Item = &'a usize>) -> u32 {
        let count_own_seats = |&owner: &usize| {
            let index = term.committee.find_member(&self.get_public_key(owner)?)?;
            Some(term.committee.get_record().members[usize::from(index)].seats)
        };
        owners.into_iter().filter_map(count_own_seats).sum()
    }

    fn count_faulty_seats(&self, term: &Term) -> u32 {
        self.count_seats(
            term,
            term.malicious_owners.iter().chain(self.chain.budget.lost_guards.keys()),
        )
    }

    /// Returns whether the key of `owner` can be faulty in `term`, in addition to those that are.
    fn is_within_budget(&self, term: &Term, owner: usize) -> bool {
        let seats = self.count_faulty_seats(term) + self.count_seats(term, &[owner]);
        self.config.max_faulty_seats.is_none_or(|limit| seats <= limit)
    }

    /// Fills the newest term's budget with malicious keys.
    pub(super) fn assign_malicious_keys(&mut self) {
        let mut term = self.chain.budget.terms.pop().expect("there is always a current term");
        for (owner, node) in self.nodes.iter().enumerate() {
            let is_owner = node.key.is_some() && self.config.get_key_owner(owner) == owner;
            if is_owner && !node.is_honest && self.is_within_budget(&term, owner) {
                term.malicious_owners.insert(owner);
            }
        }
        let (seats, total) = (self.count_faulty_seats(&term), term.committee.get_total_seats());
        if 10 * seats >= 3 * total {
            self.outcome.coverage.increment("terms_with_30_percent_faulty_seats");
        }
        self.chain.budget.terms.push(term);
    }

    /// Follows the committees of `node`, if it is the first to execute its height.
    pub(super) fn update_budget(&mut self, node: usize) {
        let Some(election) = self.nodes[node].get_engine().map(|it| it.get_election()) else {
            return;
        };
        let height = election.get_context().parent.height;
        if height <= self.chain.executed_height {
            return;
        }
        self.chain.executed_height = height;
        let current = election.get_context().committee.clone();
        let committees = [Some(current.clone()), election.get_upcoming_committee().cloned()];
        // Without a bound on faulty seats, nodes may be on different chains.
        let engine =
            self.nodes[node].get_engine().filter(|_| self.config.max_faulty_seats.is_some());
        if let Some((name, description)) = engine
            .and_then(|it| self.chain.stake_checker.check_handoff(it, self.chain.genesis.version))
        {
            self.report_error(name, node, description);
        }
        let owners = Vec::from_iter((0..self.nodes.len()).map(|it| self.config.get_key_owner(it)));
        let could_misbehave =
            Vec::from_iter(owners.iter().map(|&it| self.chain.budget.may_misbehave(it)));
        let get_term = |committee: &Committee| committee.get_record().term;
        for committee in committees.into_iter().flatten() {
            if self
                .chain
                .budget
                .terms
                .iter()
                .all(|term| get_term(&term.committee) < get_term(&committee))
            {
                self.chain.budget.terms.push(Term { committee, malicious_owners: BTreeSet::new() });
                self.restore_excess_guards();
                self.assign_malicious_keys();
            }
        }
        let ended_terms = self
            .chain
            .budget
            .terms
            .extract_if(.., |term| get_term(&term.committee) < get_term(&current));
        self.chain.budget.past_terms.extend(ended_terms);
        for (index, owner) in owners.into_iter().enumerate() {
            if self.chain.budget.may_misbehave(owner) != could_misbehave[index]
                && !self.nodes[index].is_honest
            {
                self.outcome.coverage.increment("malicious_role_changes");
                self.restart_with_repaired_guard(index, could_misbehave[index]);
                // A twin must not vote in a term in which its key was honest. For a malicious signer,
                // `create_process` sets the same bound.
                if index != owner
                    && !could_misbehave[index]
                    && let Some(height) = self.chain.budget.find_last_honest_height(owner)
                {
                    self.replace_guard(index, height);
                }
            }
        }
        self.record_quorum_change();
    }

    /// Repairs lost guards while they alone exceed the newest term's budget.
    fn restore_excess_guards(&mut self) {
        let limit = self.config.max_faulty_seats.unwrap_or(u32::MAX);
        while self
            .chain
            .budget
            .terms
            .last()
            .is_some_and(|term| self.count_faulty_seats(term) > limit)
            && let Some((node, _)) = self.chain.budget.lost_guards.pop_first()
        {
            self.outcome.coverage.increment("guards_repaired");
            let previous_index = self.chain.budget.terms.len() - 2;
            self.chain.budget.terms[previous_index].malicious_owners.insert(node);
            self.restart_with_repaired_guard(node, true);
        }
    }

    /// Restarts `node`. A repaired guard covers all that its key may have signed before the newest
    /// term, so that the key is faulty until then and correct from then on.
    fn restart_with_repaired_guard(&mut self, node: usize, needs_repair: bool) {
        self.stop_process(node, false);
        if let Some(term) = self.chain.budget.terms.last().filter(|_| needs_repair) {
            self.replace_guard(node, term.committee.get_record().first_height - 1);
        }
        self.schedule_action(self.now, Action::start_intact(node));
    }

    /// Gives the stopped `node` a new guard that refuses to vote up to `sign_only_height`.
    fn replace_guard(&mut self, node: usize, sign_only_height: u64) {
        let Some(key) = self.get_public_key(node) else { return };
        let record = GuardRecord::from_bytes(&Signer::create_guard_record(&key), &key);
        let record = GuardRecord { sign_only_height, ..record.expect("a new record is valid") };
        self.nodes[node].disk.lock_state().guard = Some(record.to_bytes());
    }

    /// Deletes or rolls back the guard of the stopped `node`, if the budget allows it.
    pub(super) fn lose_guard(&mut self, node: usize, is_rollback: bool) {
        let Some(key) = self.get_public_key(node).filter(|_| self.nodes[node].is_honest) else {
            return;
        };
        let replacement =
            self.nodes[node].disk.lock_state().backup_guard.clone().filter(|_| is_rollback);
        // A rolled-back guard can vote again at every height since its backup.
        let record =
            replacement.as_ref().and_then(|bytes| GuardRecord::from_bytes(bytes, &key).ok());
        let first_height = record.map_or(u64::MAX, |record| record.height);
        let is_exposed = |term: &Term| term.committee.get_record().last_height >= first_height;
        let mut terms = self
            .chain
            .budget
            .past_terms
            .iter()
            .filter(|term| is_exposed(term))
            .chain(&self.chain.budget.terms);
        if self.chain.budget.lost_guards.contains_key(&node)
            || !terms.all(|term| self.is_within_budget(term, node))
        {
            return;
        }
        for term in self.chain.budget.past_terms.iter_mut().filter(|term| is_exposed(term)) {
            term.malicious_owners.insert(node);
        }
        self.nodes[node].disk.lock_state().guard = replacement;
        // The key may have voted at the two heights after the newest that any node has executed.
        self.chain.budget.lost_guards.insert(node, self.chain.executed_height + 2);
        self.outcome.faults.increment(if is_rollback { "old_guard" } else { "missing_guard" });
        if is_rollback {
            self.chain
                .recorder
                .record_event(self.now, Event::GuardRolledBack { key: Id::from_bytes(&key.0) });
        }
    }

    /// Returns whether the blocks that are final or voted for survive the loss of the disk of
    /// `node`, because one honest node holds them all. No protocol survives the loss of the last copy.
    pub(super) fn secure_other_copy(&mut self, node: usize) -> bool {
        if self.config.max_faulty_seats.is_none() {
            return true;
        }
        let (mut height, mut blocks) = (self.chain.final_height, Vec::new());
        for record in self.nodes.iter().filter_map(Node::read_guard) {
            height = height.max(record.height.saturating_sub(1));
            let prepared = record.prepared.map(|value| value.checkpoint);
            let voted = prepared.into_iter().chain(record.lock.map(|lock| lock.checkpoint));
            // The required block of the final checkpoint is not final itself.
            let open = voted.filter(|checkpoint| checkpoint.height >= self.chain.final_height);
            blocks.extend(open.flat_map(|it| it.required_block.into_iter().chain([it.pivot_hash])));
        }
        (0..self.nodes.len()).any(|other| {
            let replica = &mut self.nodes[other];
            let is_candidate = other != node
                && replica.is_honest
                && replica.final_height >= height
                && self.config.nodes[other].retention.is_none();
            is_candidate
                && replica.get_engine().is_some_and(|engine| {
                    blocks
                        .iter()
                        .all(|hash| matches!(engine.get_dag().get_status(hash), Ok(Some(_))))
                })
                && replica.disk.lock_state().write_back()
        })
    }

    /// Returns the seats of the keys that have recovered from the loss of a guard to the budget.
    pub(super) fn release_recovered_guards(&mut self) {
        for node in Vec::from_iter(self.chain.budget.lost_guards.keys().copied()) {
            if let Some(status) = self.query_status(node)
                && status.signer.is_some_and(|signer| signer.state == SignerState::Active)
                && self
                    .chain
                    .budget
                    .lost_guards
                    .get(&node)
                    .is_some_and(|it| *it < status.checkpoint_height)
            {
                self.chain.budget.lost_guards.remove(&node);
                self.outcome.coverage.increment("guard_recoveries");
            }
        }
    }

    /// Tells the checkers whether the running nodes hold a quorum in any known committee.
    pub(super) fn record_quorum_change(&mut self) {
        let running = (0..self.nodes.len()).filter(|&node| self.nodes[node].process.is_some());
        let owners = BTreeSet::from_iter(running.map(|node| self.config.get_key_owner(node)));
        let lacks_quorum = |term: &Term| {
            3 * self.count_seats(term, &owners) <= 2 * term.committee.get_total_seats()
        };
        let is_lost = self.chain.budget.terms.iter().all(lacks_quorum);
        if std::mem::replace(&mut self.chain.budget.is_quorum_lost, is_lost) != is_lost {
            // The miners may be stopped too, so no gap between blocks is too long.
            let lost = Event::QuorumLost { max_block_gap_ms: u32::MAX.into() };
            self.chain
                .recorder
                .record_event(self.now, if is_lost { lost } else { Event::QuorumRestored });
            self.outcome
                .coverage
                .add_count("quorum_losses", (is_lost && self.chain.final_height > 0).into());
        }
    }
}
