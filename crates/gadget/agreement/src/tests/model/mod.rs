//! A model check of real voters and guards: four signers agree on one height.
//!
//! The adversary holds the malicious keys and the network. It can deliver any valid proposal, since an
//! honest proposer may choose anew after a crash, and any quorum that the released votes and its own
//! keys allow, to any signer, in any order and any number of times. It can change any signer's round
//! at will, and crash any signer any number of times. For the requests that a run selects, it delays
//! each completion for any time, or loses it after the request has taken effect.
//!
//! Four reductions keep the model small:
//! - Time stands still. Timeout quorums are always available, which includes all that timers cause.
//! - A quorum that the adversary can form is delivered with the signer set "all but the recipient",
//!   since only its weight affects agreement.
//! - Votes and reports that completed no quorum are dropped. They can be delivered again.
//! - A global state is the set of votes sent so far. A signer may send whatever it can send after
//!   its own part of that set, had all inputs that are available now been available from the start.
//!   Inputs stay available, so this includes every real execution.
//!
//! The larger bounds: `cargo test --release -p pawl-agreement --lib model -- --ignored --nocapture`.

mod memory;
mod signer;

use std::{collections::BTreeSet, time::Instant};

use memory::DelayedRequests;
use signer::{Input, Release, SignerExplorer, Value, list_values};
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::Phase;

const SIGNER_COUNT: usize = 4;
const QUORUM: usize = 3;
const MAX_THREADS: usize = 6;
const AGREEMENT: &str = "honest signers sign one checkpoint";

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct GlobalState {
    honest_signers: Vec<u8>,
    releases: BTreeSet<Release>,
}

impl GlobalState {
    fn has_quorum(&self, create_release: impl Fn(u8) -> Release) -> bool {
        let is_absent = |signer: &&u8| !self.releases.contains(&create_release(**signer));
        SIGNER_COUNT - self.honest_signers.iter().filter(is_absent).count() >= QUORUM
    }

    fn has_votes(&self, phase: Phase, round: u8, value: Value) -> bool {
        self.has_quorum(|signer| Release::Vote { signer, phase, round, value })
    }

    fn list_inputs(&self, round_count: u8) -> Vec<Input> {
        let mut inputs = vec![
            Input::Crash,
            Input::Reports { pivot_height: 1 },
            Input::Reports { pivot_height: 2 },
        ];
        inputs.extend((0..round_count - 1).map(|round| Input::Timeouts { round }));
        for value in list_values(round_count) {
            inputs.push(Input::Proposal { round: value.0, value, prepared_round: None });
            for round in value.0..round_count {
                if self.has_votes(Phase::Prepare, round, value) {
                    inputs.extend([
                        Input::Quorum { phase: Phase::Prepare, round, value },
                        Input::Lock { round, value },
                    ]);
                    let later_rounds = round + 1..round_count;
                    let prepared_round = Some(round);
                    inputs.extend(later_rounds.map(|round| Input::Proposal {
                        round,
                        value,
                        prepared_round,
                    }));
                }
                if self.has_votes(Phase::Commit, round, value) {
                    inputs.push(Input::Quorum { phase: Phase::Commit, round, value });
                }
            }
        }
        inputs
    }
}

/// Returns whether any two releases satisfy `is_match`.
fn has_pair(state: &GlobalState, is_match: impl Fn(Release, Release) -> bool) -> bool {
    state.releases.iter().any(|&first| state.releases.iter().any(|&second| is_match(first, second)))
}

struct AgreementModel {
    explorer: SignerExplorer,
    /// For each initial state, the rounds whose proposers are malicious.
    malicious_rounds: Vec<Vec<u32>>,
}

impl Model for AgreementModel {
    type State = GlobalState;
    /// The next votes of one signer.
    type Action = Vec<Release>;

    fn init_states(&self) -> Vec<GlobalState> {
        let get_proposer = |round: &u32| self.explorer.signers.get_proposer(1, *round) as u8;
        let create_state = |rounds: &Vec<u32>| {
            let is_honest = |signer: &u8| rounds.iter().all(|round| get_proposer(round) != *signer);
            let honest_signers = (0..SIGNER_COUNT as u8).filter(is_honest).collect();
            GlobalState { honest_signers, releases: BTreeSet::new() }
        };
        self.malicious_rounds.iter().map(create_state).collect()
    }

    fn actions(&self, state: &GlobalState, actions: &mut Vec<Self::Action>) {
        let inputs = state.list_inputs(self.explorer.round_count);
        for &index in &state.honest_signers {
            let mut own = state.releases.clone();
            own.retain(|(Release::Vote { signer, .. } | Release::Sign { signer, .. })| {
                *signer == index
            });
            actions.extend(self.explorer.list_next_releases(index.into(), &inputs, &own));
        }
    }

    fn next_state(&self, state: &GlobalState, releases: Self::Action) -> Option<GlobalState> {
        let mut state = state.clone();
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
                |model: &Self, state: &GlobalState| {
                    state.has_quorum(|signer| Sign {
                        signer,
                        value: (model.explorer.round_count - 1, 1),
                    })
                },
            ),
            Property::sometimes(
                "a signer commits two checkpoints in different rounds",
                |model: &Self, state| {
                    model.explorer.round_count == 1
                        || has_pair(state, |first, second| match (first, second) {
                            (
                                Vote { signer, phase: Phase::Commit, value, .. },
                                Vote { round, value: other, .. },
                            ) => {
                                value != other
                                    && second
                                        == Vote {
                                            signer,
                                            phase: Phase::Commit,
                                            round,
                                            value: other,
                                        }
                            }
                            _ => false,
                        })
                },
            ),
        ]
    }
}

fn check_model(round_count: u8, delayed: DelayedRequests) {
    let (explorer, start) = (SignerExplorer::new(round_count, delayed), Instant::now());
    let thread_count = std::thread::available_parallelism().map_or(1, usize::from).min(MAX_THREADS);
    let malicious_rounds = (0..SIGNER_COUNT as u32).map(|round| vec![round]).collect();
    let checker = AgreementModel { explorer, malicious_rounds }
        .checker()
        .threads(thread_count)
        .finish_when(HasDiscoveries::AnyFailures)
        .spawn_dfs()
        .join();
    println!(
        "{round_count} rounds, {delayed:?} delayed: {} states, {} transitions, {} voter states, {:.1?}",
        checker.unique_state_count(),
        checker.state_count(),
        checker.model().explorer.count_states(),
        start.elapsed(),
    );
    checker.assert_properties();
}

#[test]
fn one_round_is_safe_with_delayed_and_lost_completions() {
    check_model(1, DelayedRequests::All);
}

#[test]
fn two_rounds_are_safe_with_one_malicious_signer() {
    check_model(2, DelayedRequests::None);
}

#[test]
#[ignore = "takes a minute"]
fn two_rounds_are_safe_with_delayed_and_lost_completions() {
    for delayed in [DelayedRequests::Sign, DelayedRequests::Verify, DelayedRequests::Persist] {
        check_model(2, delayed);
    }
}

#[test]
#[ignore = "takes minutes"]
fn three_rounds_are_safe_with_one_malicious_signer() {
    check_model(3, DelayedRequests::None);
}

#[test]
fn two_malicious_signers_break_agreement() {
    let model = AgreementModel {
        explorer: SignerExplorer::new(1, DelayedRequests::None),
        malicious_rounds: vec![vec![0, 1]],
    };
    let finish_condition = HasDiscoveries::AnyOf([AGREEMENT].into());
    let checker = model.checker().finish_when(finish_condition).spawn_dfs().join();
    println!("{:?}", checker.assert_any_discovery(AGREEMENT).into_actions());
}
