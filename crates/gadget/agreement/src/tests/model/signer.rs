//! Finds every sequence of votes that a real voter and guard can send, given a set of inputs.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    hash::Hash,
    sync::{Arc, OnceLock, RwLock},
    time::Duration,
};

use pawl_certificate::Checkpoint;

use super::{
    SIGNER_COUNT,
    memory::{DelayedRequests, Memory},
};
use crate::{tests::fixtures::*, *};

/// A bound of the model.
const MAX_PENDING_REQUESTS: usize = 2;

/// The round that created a checkpoint, and its pivot height.
pub type Value = (u8, u8);

/// A signature that has left a guard. The round of Sign is 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Release {
    Vote { signer: u8, phase: Phase, round: u8, value: Value },
    Sign { signer: u8, value: Value },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Input {
    /// Reports from all others.
    Reports {
        pivot_height: u8,
    },
    Proposal {
        round: u8,
        value: Value,
        prepared_round: Option<u8>,
    },
    /// Single votes to the round's proposer, which aggregates them; an aggregate to any other.
    Quorum {
        phase: Phase,
        round: u8,
        value: Value,
    },
    /// A prepare quorum that a timeout carries, also to a proposer.
    Lock {
        round: u8,
        value: Value,
    },
    Timeouts {
        round: u8,
    },
    /// Carries out the pending request at `index`. If `is_lost`, it times out without its completion.
    Complete {
        index: u8,
        is_lost: bool,
    },
    Crash,
}

/// For each set of votes that a signer can have sent, what it can send next.
pub type Behavior = HashMap<BTreeSet<Release>, BTreeSet<Vec<Release>>>;

/// One signer: its index, its memory and its guard record.
type LocalState = (usize, Memory, Option<Vec<u8>>);
/// An index into `LocalStates::states`, and the votes that were sent on the way.
type Transition = (u32, Vec<Release>);
type Cache<K, V> = RwLock<HashMap<K, V>>;

#[derive(Default)]
struct LocalStates {
    states: Vec<Arc<LocalState>>,
    indexes: HashMap<Arc<LocalState>, u32>,
}

pub struct SignerExplorer {
    pub signers: Signers,
    pub round_count: u8,
    delayed_requests: DelayedRequests,
    checkpoints: HashMap<Value, Checkpoint>,
    values: HashMap<pawl_certificate::Hash, Value>,
    locals: RwLock<LocalStates>,
    /// A voter is deterministic, so each of its transitions runs once.
    transitions: Cache<(u32, Input), Transition>,
    behaviors: Cache<(usize, Vec<Input>), Arc<OnceLock<Behavior>>>,
}

pub fn list_values(round_count: u8) -> impl Iterator<Item = Value> {
    (0..round_count).flat_map(|round| [(round, 1), (round, 2)])
}

impl SignerExplorer {
    pub fn new(round_count: u8, delayed_requests: DelayedRequests) -> Self {
        // In a term of this length, height 1 needs no `vrf_proof`.
        let signers = Signers::new(&[1; SIGNER_COUNT], 1000);
        let create_entry =
            |value: Value| (value, signers.create_checkpoint(value.0.into(), value.1.into()));
        let checkpoints: HashMap<_, _> = list_values(round_count).map(create_entry).collect();
        Self {
            values: checkpoints.iter().map(|(value, it)| (it.compute_hash(), *value)).collect(),
            checkpoints,
            signers,
            round_count,
            delayed_requests,
            locals: RwLock::default(),
            transitions: Cache::default(),
            behaviors: Cache::default(),
        }
    }

    pub fn count_states(&self) -> usize {
        self.locals.read().unwrap().states.len()
    }

    /// Returns what signer `index` can send next, after it has sent exactly `releases`.
    pub fn list_next_releases(
        &self,
        index: usize,
        inputs: &[Input],
        releases: &BTreeSet<Release>,
    ) -> BTreeSet<Vec<Release>> {
        let cell = get_or_compute(&self.behaviors, (index, inputs.to_vec()), Arc::default);
        let behavior = cell.get_or_init(|| self.explore_signer(index, inputs));
        behavior.get(releases).expect("fewer inputs have led to these votes").clone()
    }

    /// Applies `inputs` and completions to a new signer, in every order and any number of times.
    fn explore_signer(&self, index: usize, inputs: &[Input]) -> Behavior {
        let record = pawl_signer::Signer::create_guard_record(&self.signers.get_key(index));
        let (start, _) = self.run_voter(index, None, Some(record), Input::Crash);
        let mut behavior = Behavior::new();
        // The states in which each set of votes is first complete. Smaller sets come first.
        let mut entries = BTreeMap::from([((0, BTreeSet::new()), HashSet::from([start]))]);
        while let Some(((_, sent), mut visited)) = entries.pop_first() {
            let (mut pending, mut next_releases) =
                (Vec::from_iter(visited.clone()), BTreeSet::new());
            while let Some(local_index) = pending.pop() {
                let request_count = self.get_local(local_index).1.count_requests();
                if request_count > MAX_PENDING_REQUESTS {
                    continue;
                }
                let completions = (0..request_count as u8).flat_map(|index| {
                    [false, true].map(|is_lost| Input::Complete { index, is_lost })
                });
                for input in completions.chain(inputs.iter().copied()) {
                    let (next_index, mut releases) = self.get_transition(local_index, input);
                    releases.retain(|release| !sent.contains(release));
                    if releases.is_empty() {
                        pending.extend(visited.insert(next_index).then_some(next_index));
                    } else {
                        let all = BTreeSet::from_iter(sent.iter().chain(&releases).copied());
                        entries.entry((all.len(), all)).or_default().insert(next_index);
                        next_releases.insert(releases);
                    }
                }
            }
            behavior.insert(sent, next_releases);
        }
        behavior
    }

    /// Returns the senders and messages of `input` for signer `index`.
    fn create_messages(&self, index: usize, input: Input) -> Vec<(usize, VoterMessage)> {
        let signers = &self.signers;
        let others: Vec<_> = (0..SIGNER_COUNT).filter(|&other| other != index).collect();
        let is_proposer = |round: u8| signers.get_proposer(1, round.into()) == index;
        let create_votes = |statement| {
            let create_message = |sender| VoterMessage::Vote {
                vote: signers.create_vote(sender, statement),
                prepared: None,
            };
            others.iter().map(|&sender| (sender, create_message(sender))).collect()
        };
        let create_evidence = |phase, round: u8, value| {
            signers.create_evidence(&others, phase, round.into(), &self.checkpoints[&value])
        };
        match input {
            Input::Reports { pivot_height } if (0..self.round_count).any(is_proposer) => {
                let eligible = self.checkpoints[&(0, pivot_height)].get_pivot();
                others
                    .iter()
                    .map(|&sender| {
                        (sender, VoterMessage::Report { height: 1, eligible, is_skipped: false })
                    })
                    .collect()
            }
            Input::Proposal { round, value, prepared_round } => {
                let checkpoint = &self.checkpoints[&value];
                let message = signers.create_proposal(
                    &others,
                    round.into(),
                    checkpoint,
                    prepared_round.map(u32::from),
                );
                vec![(signers.get_proposer(1, round.into()), message)]
            }
            Input::Quorum { phase, round, value } if is_proposer(round) => create_votes(
                Statement::for_checkpoint(phase, round.into(), &self.checkpoints[&value]),
            ),
            Input::Quorum { phase, round, value } => {
                vec![(others[0], VoterMessage::Quorum(create_evidence(phase, round, value)))]
            }
            Input::Lock { round, value } => {
                vec![(
                    others[0],
                    VoterMessage::Quorum(create_evidence(Phase::Prepare, round, value)),
                )]
            }
            Input::Timeouts { round } => {
                let quorum =
                    signers.create_quorum(&others, Statement::for_timeout(1, round.into()));
                vec![(others[0], VoterMessage::TimeoutQuorum(Box::new(quorum)))]
            }
            Input::Reports { .. } | Input::Complete { .. } | Input::Crash => Vec::new(),
        }
    }

    /// Returns the state of signer `index` after `input`, or after a start if `memory` is `None`.
    fn run_voter(
        &self,
        index: usize,
        memory: Option<Memory>,
        record: Option<Vec<u8>>,
        input: Input,
    ) -> Transition {
        let (mut node, mut outputs) = match memory {
            Some(memory) => memory.into_node(&self.signers, index, record),
            None => {
                let mut node = Node::new(&self.signers, index, create_eligible_chain(2));
                node.guard.lock_disk().record = record;
                node.restart_voter(&self.signers);
                // Verifies the recorded quorums.
                node.advance_to(Duration::ZERO);
                (node, Vec::new())
            }
        };
        node.is_deferred = self.delayed_requests.to_predicate();
        if let Input::Complete { index, is_lost } = input {
            let (id, completion) = node.execute_request(outputs.remove(index.into()));
            if is_lost {
                node.voter.outbox.requests.complete_request(id);
            } else {
                outputs.extend(node.deliver_completion((id, completion)));
            }
        }
        outputs.extend(node.advance_to(to_seconds(1)));
        for (sender, message) in self.create_messages(index, input) {
            outputs.extend(node.deliver_message(self.signers.get_key(sender), message));
        }
        assert_eq!(node.voter.get_status().state, VoterState::Active);
        let releases =
            outputs.iter().filter_map(|output| self.parse_output(index as u8, output)).collect();
        let memory = Memory::from_node(&mut node, &outputs);
        let local = Arc::new((index, memory, node.guard.lock_disk().record.clone()));
        let LocalStates { states, indexes } = &mut *self.locals.write().unwrap();
        let local_index = *indexes.entry(local.clone()).or_insert_with(|| {
            states.push(local);
            states.len() as u32 - 1
        });
        (local_index, releases)
    }

    fn parse_output(&self, signer: u8, output: &VoterOutput) -> Option<Release> {
        match *output {
            VoterOutput::Signed { kind, round, checkpoint_hash, .. } => {
                let (round, value) = (round.unwrap_or(0) as u8, self.values[&checkpoint_hash]);
                match kind {
                    VoteKind::Propose => None,
                    VoteKind::Prepare => {
                        Some(Release::Vote { signer, phase: Phase::Prepare, round, value })
                    }
                    VoteKind::Commit => {
                        Some(Release::Vote { signer, phase: Phase::Commit, round, value })
                    }
                    VoteKind::Sign => Some(Release::Sign { signer, value }),
                }
            }
            VoterOutput::Misbehavior { ref reason, .. } => panic!("the model {reason}"),
            _ => None,
        }
    }

    fn get_transition(&self, local_index: u32, input: Input) -> Transition {
        get_or_compute(&self.transitions, (local_index, input), || {
            let (index, memory, record) = (*self.get_local(local_index)).clone();
            self.run_voter(index, (input != Input::Crash).then_some(memory), record, input)
        })
    }

    fn get_local(&self, index: u32) -> Arc<LocalState> {
        self.locals.read().unwrap().states[index as usize].clone()
    }
}

fn get_or_compute<K: Eq + Hash, V: Clone>(
    cache: &Cache<K, V>,
    key: K,
    compute: impl FnOnce() -> V,
) -> V {
    let cached = cache.read().unwrap().get(&key).cloned();
    cached.unwrap_or_else(|| {
        let value = compute();
        cache.write().unwrap().insert(key, value.clone());
        value
    })
}
