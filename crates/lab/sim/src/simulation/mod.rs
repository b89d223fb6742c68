//! The built-in chain in the simulator. Each submodule adds one concern to [`Simulation`].

mod budget;
pub(crate) mod changes;
mod clients;
mod consumers;
mod corruption;
mod faults;
mod flood;
mod freshness;
mod healing;
mod hosting;
mod observation;
mod pruning_checks;
mod setup;
mod stake_checks;
mod voter_checks;

use std::{io::Write, sync::Arc, time::Duration};

pub use flood::Flood;
use pawl_chain::Genesis;
use pawl_engine::Engine;
use pawl_observer::NodeObserver;

use crate::{Action, Simulator, recorder::Recorder};

/// A running network of the built-in chain.
pub type Simulation = Simulator<BuiltinChain>;
type Node = crate::node::Node<BuiltinChain>;

pub enum Task {
    /// `generation` counts changes of the deposit rate.
    CreateDeposit {
        generation: u32,
    },
    Submit {
        request: usize,
    },
    ContinueFlood,
}

/// The clients, the budget of faulty seats and the checkers of a [`Simulation`].
pub struct BuiltinChain {
    genesis: Genesis,
    /// One for each node.
    observers: Vec<NodeObserver>,
    clients: clients::Clients,
    flood: flood::FloodState,
    consumers: Vec<consumers::Consumer>,
    budget: budget::Budget,
    recorder: Recorder,
    /// The greatest height that any node has finalized.
    final_height: u64,
    freshness: freshness::FreshnessChecker,
    /// The greatest height that any node has executed, which may not be durable yet.
    executed_height: u64,
    /// The height, `time_ms` and committee of the newest checkpoint in a `Finalized` event.
    /// `final_height` can be greater, since a node's status also raises it.
    final_checkpoint: Option<(u64, u64, Arc<pawl_certificate::Committee>)>,
    stake_checker: stake_checks::StakeChecker,
    pruning_checker: pruning_checks::PruningChecker,
}

impl Simulation {
    /// Writes the history to `output`. Call it before the simulation runs.
    pub fn set_history_output(&mut self, output: Box<dyn Write>) {
        self.chain.recorder.set_output(output);
    }

    pub fn schedule_action(&mut self, time: Duration, action: Action) {
        self.schedule_host_action(time, action);
    }

    /// Returns the greatest height that any node has finalized.
    pub fn get_final_height(&self) -> u64 {
        self.chain.final_height
    }

    /// `None` while the node is stopped.
    pub fn get_engine(&mut self, node: usize) -> Option<&Engine> {
        self.nodes[node].get_engine().map(|engine| &*engine)
    }
}
