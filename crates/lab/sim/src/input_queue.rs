//! What waits for a node that is busy or paused.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    time::Duration,
};

use pawl_gadget::{Input, MAX_PRIORITY_TIME};
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;

use crate::host::{self, DriverEvent, SimulatedChain};

/// One call of the process.
pub(crate) enum Turn<C: SimulatedChain> {
    Input(host::Input<C>),
    Driver(DriverEvent<C>),
    /// Indexes of clients' requests.
    Submissions(Vec<usize>),
}

#[derive(Clone, Copy)]
enum Source {
    Timer,
    Clients,
    Driver,
    Jobs,
    Network,
}

/// Like the runtime's event loop, it serves frames and completions first, the sources of one priority
/// at random, and the connections round-robin.
pub(crate) struct InputQueue<C: SimulatedChain> {
    is_timer_due: bool,
    submissions: Vec<usize>,
    driver_events: VecDeque<DriverEvent<C>>,
    completions: VecDeque<host::Input<C>>,
    /// By connection id; no queue is empty.
    network_inputs: BTreeMap<u64, VecDeque<host::Input<C>>>,
    next_connection: u64,
    /// The CPU time at which a turn was first preferred to a waiting timer or client.
    preferred_since: Option<Duration>,
}

impl<C: SimulatedChain> Default for InputQueue<C> {
    fn default() -> Self {
        Self {
            is_timer_due: false,
            submissions: Vec::new(),
            driver_events: VecDeque::new(),
            completions: VecDeque::new(),
            network_inputs: BTreeMap::new(),
            next_connection: 0,
            preferred_since: None,
        }
    }
}

impl<C: SimulatedChain> InputQueue<C> {
    pub fn is_empty(&self) -> bool {
        self.iter_ready_sources().next().is_none()
    }

    pub fn push_turn(&mut self, turn: Turn<C>) {
        match turn {
            Turn::Submissions(requests) => self.submissions.extend(requests),
            Turn::Driver(event) => self.driver_events.push_back(event),
            Turn::Input(Input::Timer) => self.is_timer_due = true,
            Turn::Input(input @ Input::Completed(_)) => self.completions.push_back(input),
            Turn::Input(input) => {
                let key = match input {
                    Input::Connected { connection, .. }
                    | Input::Received { connection, .. }
                    | Input::Disconnected { connection } => connection.0,
                    _ => u64::MAX,
                };
                self.network_inputs.entry(key).or_default().push_back(input);
            }
        }
    }

    /// `cpu_time` is the node's total so far.
    pub fn pop_turn(&mut self, cpu_time: Duration, rng: &mut ChaCha8Rng) -> Option<Turn<C>> {
        let has_priority = |source: &Source| matches!(source, Source::Jobs | Source::Network);
        let priority_source = self.iter_ready_sources().filter(has_priority).choose(rng);
        let other_source = self.iter_ready_sources().filter(|it| !has_priority(it)).choose(rng);
        let since = self.preferred_since.take().unwrap_or(cpu_time);
        let source = match (priority_source, other_source) {
            (Some(source), Some(_)) if cpu_time < since + MAX_PRIORITY_TIME => {
                self.preferred_since = Some(since);
                source
            }
            _ => other_source.or(priority_source)?,
        };
        match source {
            Source::Timer => {
                self.is_timer_due = false;
                Some(Turn::Input(Input::Timer))
            }
            Source::Clients => Some(Turn::Submissions(self.take_submissions())),
            Source::Driver => self.driver_events.pop_front().map(Turn::Driver),
            Source::Jobs => self.completions.pop_front().map(Turn::Input),
            Source::Network => self.pop_network_input().map(Turn::Input),
        }
    }

    pub fn take_submissions(&mut self) -> Vec<usize> {
        mem::take(&mut self.submissions)
    }

    fn iter_ready_sources(&self) -> impl Iterator<Item = Source> + use<C> {
        let sources = [
            self.is_timer_due.then_some(Source::Timer),
            (!self.submissions.is_empty()).then_some(Source::Clients),
            (!self.driver_events.is_empty()).then_some(Source::Driver),
            (!self.completions.is_empty()).then_some(Source::Jobs),
            (!self.network_inputs.is_empty()).then_some(Source::Network),
        ];
        sources.into_iter().flatten()
    }

    fn pop_network_input(&mut self) -> Option<host::Input<C>> {
        let queues = &mut self.network_inputs;
        let key = *queues.range(self.next_connection..).chain(&*queues).next()?.0;
        self.next_connection = key.wrapping_add(1);
        let queue = queues.get_mut(&key)?;
        let input = queue.pop_front();
        if queue.is_empty() {
            queues.remove(&key);
        }
        input
    }
}
