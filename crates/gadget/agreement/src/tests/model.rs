//! A model check of real voters and guards: four signers agree on one height.
//!
//! The adversary holds the malicious keys and the network. It can deliver any honest proposal, and
//! any quorum that the released votes and its own keys allow, to any signer, in any order and any
//! number of times; change any signer's round at will; and crash any signer any number of times. It
//! delays each sync, recorded vote and verification of a message for any time, and can lose the
//! completion of a vote after the guard has recorded it.
//!
//! Four reductions keep the model small:
//! - Time stands still. Timeout quorums are always available, which includes all that timers cause.
//! - A quorum that the adversary can form is delivered with the signer set "all but the recipient",
//!   since only its weight affects agreement.
//! - Votes and reports that completed no quorum are dropped. They can be delivered again.
//! - An action is any sequence of inputs to one signer that ends with its first new signature.
//!   Inputs stay available and other signers see only signatures, so no order is lost. For the same
//!   reason, an action is omitted if further inputs lead to its state from that of an equal action.
//!
//! The larger bound:
//! `cargo test --release -p pawl-agreement --lib three_rounds -- --ignored --nocapture`.

use std::{
    collections::{BTreeSet, HashMap, HashSet, VecDeque},
    hash::Hash,
    sync::{Arc, Mutex, RwLock},
    time::{Duration, Instant},
};

use pawl_certificate::Checkpoint;
use stateright::{Checker, HasDiscoveries, Model, Property};

use super::{
    fixtures::*,
    model_memory::{DelayedRequests, Memory},
};
use crate::*;

const SIGNER_COUNT: usize = 4;
const QUORUM: usize = 3;
const AGREEMENT: &str = "honest signers sign one checkpoint";

/// The round that created a checkpoint, and its pivot height.
type Value = (u8, u8);

/// A signature that has left a guard. The round of Sign is 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Release {
    Proposal { round: u8, value: Value, prepared_round: Option<u8> },
    Vote { signer: u8, phase: Phase, round: u8, value: Value },
    Sign { signer: u8, value: Value },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Input {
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

/// One signer: its index, its memory and its guard record.
type LocalState = (usize, Memory, Option<Vec<u8>>);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct GlobalState {
    /// For each honest signer, an index into `LocalStates::states`.
    locals: Vec<u32>,
    releases: BTreeSet<Release>,
}

#[derive(Default)]
struct LocalStates {
    states: Vec<Arc<LocalState>>,
    indexes: HashMap<Arc<LocalState>, u32>,
}

type Transition = (u32, Vec<Release>);
type Cache<K, V> = RwLock<HashMap<K, V>>;

struct AgreementModel {
    signers: Signers,
    honest_signers: Vec<usize>,
    round_count: u8,
    delayed_requests: DelayedRequests,
    locals: Mutex<LocalStates>,
    /// A voter is deterministic, so each of its transitions runs once.
    transitions: Cache<(u32, Input), Transition>,
    signing_transitions: Cache<(u32, Vec<Input>), Arc<BTreeSet<Transition>>>,
}

impl AgreementModel {
    /// The malicious signers are the proposers of `malicious_rounds`.
    fn new(round_count: u8, malicious_rounds: &[u32], delayed_requests: DelayedRequests) -> Self {
        let signers = Signers::new(&[1; SIGNER_COUNT], 100);
        let mut honest_signers = Vec::from_iter(0..SIGNER_COUNT);
        honest_signers.retain(|&index| {
            malicious_rounds.iter().all(|&round| signers.get_proposer(1, round) != index)
        });
        Self {
            signers,
            honest_signers,
            round_count,
            delayed_requests,
            locals: Mutex::default(),
            transitions: Cache::default(),
            signing_transitions: Cache::default(),
        }
    }

    fn create_checkpoint(&self, (round, pivot_height): Value) -> Checkpoint {
        self.signers.create_checkpoint(round.into(), pivot_height.into())
    }

    fn list_values(&self) -> impl Iterator<Item = Value> + use<> {
        (0..self.round_count).flat_map(|round| [(round, 1), (round, 2)])
    }

    fn has_quorum(&self, state: &GlobalState, create_release: impl Fn(u8) -> Release) -> bool {
        let honest_signers = self.honest_signers.iter();
        let absent_count = honest_signers
            .filter(|&&signer| !state.releases.contains(&create_release(signer as u8)))
            .count();
        SIGNER_COUNT - absent_count >= QUORUM
    }

    fn has_votes(&self, state: &GlobalState, phase: Phase, round: u8, value: Value) -> bool {
        self.has_quorum(state, |signer| Release::Vote { signer, phase, round, value })
    }

    fn list_inputs(&self, state: &GlobalState) -> Vec<Input> {
        let mut inputs = vec![
            Input::Crash,
            Input::Reports { pivot_height: 1 },
            Input::Reports { pivot_height: 2 },
        ];
        inputs.extend((0..self.round_count - 1).map(|round| Input::Timeouts { round }));
        let is_malicious = |round: &u8| {
            !self.honest_signers.contains(&self.signers.get_proposer(1, (*round).into()))
        };
        for value in self.list_values() {
            if is_malicious(&value.0) {
                inputs.push(Input::Proposal { round: value.0, value, prepared_round: None });
            }
            for round in value.0..self.round_count {
                if self.has_votes(state, Phase::Prepare, round, value) {
                    inputs.extend([
                        Input::Quorum { phase: Phase::Prepare, round, value },
                        Input::Lock { round, value },
                    ]);
                    let later_rounds = (round + 1..self.round_count).filter(is_malicious);
                    let prepared_round = Some(round);
                    inputs.extend(later_rounds.map(|round| Input::Proposal {
                        round,
                        value,
                        prepared_round,
                    }));
                }
                if self.has_votes(state, Phase::Commit, round, value) {
                    inputs.push(Input::Quorum { phase: Phase::Commit, round, value });
                }
            }
        }
        for release in state.releases.iter() {
            if let Release::Proposal { round, value, prepared_round } = *release {
                inputs.push(Input::Proposal { round, value, prepared_round });
            }
        }
        inputs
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
            signers.create_evidence(&others, phase, round.into(), &self.create_checkpoint(value))
        };
        match input {
            Input::Reports { pivot_height } if (0..self.round_count).any(is_proposer) => {
                let eligible = self.create_checkpoint((0, pivot_height)).get_pivot();
                others
                    .iter()
                    .map(|&sender| (sender, VoterMessage::Report { height: 1, eligible }))
                    .collect()
            }
            Input::Proposal { round, value, prepared_round } => {
                let checkpoint = self.create_checkpoint(value);
                let message = signers.create_proposal(
                    &others,
                    round.into(),
                    &checkpoint,
                    prepared_round.map(u32::from),
                );
                vec![(signers.get_proposer(1, round.into()), message)]
            }
            Input::Quorum { phase, round, value } if is_proposer(round) => create_votes(
                Statement::for_checkpoint(phase, round.into(), &self.create_checkpoint(value)),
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
        let LocalStates { states, indexes } = &mut *self.locals.lock().unwrap();
        let local_index = *indexes.entry(local.clone()).or_insert_with(|| {
            states.push(local);
            states.len() as u32 - 1
        });
        (local_index, releases)
    }

    fn parse_output(&self, signer: u8, output: &VoterOutput) -> Option<Release> {
        let find_value = |hash| {
            self.list_values()
                .find(|&value| self.create_checkpoint(value).compute_hash() == hash)
                .unwrap()
        };
        match *output {
            VoterOutput::Send { message: VoterMessage::Proposal(ref proposal), .. } => {
                Some(Release::Proposal {
                    round: proposal.round as u8,
                    value: find_value(proposal.checkpoint.compute_hash()),
                    prepared_round: proposal
                        .prepare_quorum
                        .as_ref()
                        .map(|quorum| quorum.statement.round as u8),
                })
            }
            VoterOutput::Signed { kind, round, checkpoint_hash, .. } => {
                let (round, value) = (round.unwrap_or(0) as u8, find_value(checkpoint_hash));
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

    /// Extends `visited` by the states that `inputs` and completions reach from `start` without
    /// releasing a vote that the guard has not recorded before. Returns the transitions from those
    /// states that release something, nearest first.
    fn explore_states(
        &self,
        start: u32,
        inputs: &[Input],
        visited: &mut HashSet<u32>,
    ) -> Vec<Transition> {
        let mut transitions = Vec::new();
        let mut queue = VecDeque::from_iter(visited.insert(start).then_some(start));
        while let Some(local_index) = queue.pop_front() {
            let local = self.get_local(local_index);
            let completions = (0..local.1.count_requests() as u8)
                .flat_map(|index| [false, true].map(|is_lost| Input::Complete { index, is_lost }));
            for input in completions.chain(inputs.iter().copied()) {
                let (next_index, releases) = self.get_transition(local_index, input);
                if !visited.contains(&next_index)
                    && (releases.is_empty() || self.get_local(next_index).2 == local.2)
                {
                    visited.insert(next_index);
                    queue.push_back(next_index);
                }
                transitions.extend((!releases.is_empty()).then_some((next_index, releases)));
            }
        }
        transitions
    }

    /// Returns the actions of a signer in the state `start`.
    fn list_signing_transitions(&self, start: u32, inputs: &[Input]) -> BTreeSet<Transition> {
        let mut covered_states = HashMap::<Vec<Release>, HashSet<u32>>::new();
        let transitions = self.explore_states(start, inputs, &mut HashSet::new());
        let is_uncovered = |(next_index, releases): &Transition| {
            let covered = covered_states.entry(releases.clone()).or_default();
            let is_covered = covered.contains(next_index);
            self.explore_states(*next_index, inputs, covered);
            !is_covered
        };
        transitions.into_iter().filter(is_uncovered).collect()
    }

    fn get_local(&self, index: u32) -> Arc<LocalState> {
        self.locals.lock().unwrap().states[index as usize].clone()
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

/// Returns whether any two releases satisfy `is_match`.
fn has_pair(state: &GlobalState, is_match: impl Fn(Release, Release) -> bool) -> bool {
    state.releases.iter().any(|&first| state.releases.iter().any(|&second| is_match(first, second)))
}

impl Model for AgreementModel {
    type State = GlobalState;
    /// An index into `honest_signers`, and that signer's next state and signatures.
    type Action = (usize, Transition);

    fn init_states(&self) -> Vec<GlobalState> {
        let start_signer = |&index: &usize| {
            let record = pawl_signer::Signer::create_guard_record(&self.signers.get_key(index));
            self.run_voter(index, None, Some(record), Input::Crash).0
        };
        vec![GlobalState {
            locals: self.honest_signers.iter().map(start_signer).collect(),
            releases: BTreeSet::new(),
        }]
    }

    fn actions(&self, state: &GlobalState, actions: &mut Vec<Self::Action>) {
        let inputs = self.list_inputs(state);
        for (index, &local_index) in state.locals.iter().enumerate() {
            let compute = || Arc::new(self.list_signing_transitions(local_index, &inputs));
            let transitions =
                get_or_compute(&self.signing_transitions, (local_index, inputs.clone()), compute);
            let is_new = |(_, releases): &&Transition| {
                releases.iter().any(|release| !state.releases.contains(release))
            };
            actions.extend(
                transitions.iter().filter(is_new).map(|transition| (index, transition.clone())),
            );
        }
    }

    fn next_state(
        &self,
        state: &GlobalState,
        (index, (local_index, releases)): Self::Action,
    ) -> Option<GlobalState> {
        let mut state = state.clone();
        state.locals[index] = local_index;
        state.releases.extend(releases);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        use Release::{Sign, Vote};
        vec![
            Property::always(AGREEMENT, |_, state| {
                !has_pair(
                    state,
                    |first, second| matches!((first, second), (Sign { value, .. }, Sign { value: other, .. }) if value != other),
                )
            }),
            Property::always("a signer casts one vote per round and phase", |_, state| {
                !has_pair(state, |first, second| match (first, second) {
                    (Vote { signer, phase, round, .. }, Vote { value, .. }) => {
                        first != second && second == Vote { signer, phase, round, value }
                    }
                    _ => false,
                })
            }),
            Property::sometimes(
                "a checkpoint of the last round is certified",
                |model: &Self, state| {
                    model.has_quorum(state, |signer| Sign {
                        signer,
                        value: (model.round_count - 1, 1),
                    })
                },
            ),
            Property::sometimes(
                "a signer commits two checkpoints in different rounds",
                |_, state| {
                    has_pair(state, |first, second| match (first, second) {
                        (
                            Vote { signer, phase: Phase::Commit, value, .. },
                            Vote { round, value: other, .. },
                        ) => {
                            value != other
                                && second
                                    == Vote { signer, phase: Phase::Commit, round, value: other }
                        }
                        _ => false,
                    })
                },
            ),
        ]
    }
}

fn check_model(round_count: u8, malicious_round: u32, delayed: DelayedRequests) {
    let (model, start) =
        (AgreementModel::new(round_count, &[malicious_round], delayed), Instant::now());
    let thread_count = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let checker = model
        .checker()
        .threads(thread_count)
        .finish_when(HasDiscoveries::AnyFailures)
        .spawn_dfs()
        .join();
    println!(
        "{round_count} rounds, malicious proposer of round {malicious_round}, {delayed:?} delayed: \
         {} states, {} transitions, {} voter states, {:.1?}",
        checker.unique_state_count(),
        checker.state_count(),
        checker.model().locals.lock().unwrap().states.len(),
        start.elapsed(),
    );
    checker.assert_properties();
}

#[test]
fn two_rounds_are_safe_with_one_malicious_signer() {
    (0..3).for_each(|malicious_round| check_model(2, malicious_round, DelayedRequests::None));
}

#[test]
#[ignore = "takes minutes"]
fn three_rounds_are_safe_with_one_malicious_signer() {
    (0..4).for_each(|malicious_round| check_model(3, malicious_round, DelayedRequests::None));
}

#[test]
fn two_malicious_signers_break_agreement() {
    let finish_condition = HasDiscoveries::AnyOf([AGREEMENT].into());
    let checker = AgreementModel::new(2, &[0, 1], DelayedRequests::None)
        .checker()
        .finish_when(finish_condition)
        .spawn_bfs()
        .join();
    println!("{:?}", checker.assert_any_discovery(AGREEMENT).into_actions());
}

#[test]
#[ignore = "takes minutes"]
fn two_rounds_are_safe_with_delayed_and_lost_completions() {
    for delayed in [DelayedRequests::Verify, DelayedRequests::Sign, DelayedRequests::Persist] {
        (0..3).for_each(|malicious_round| check_model(2, malicious_round, delayed));
    }
}
