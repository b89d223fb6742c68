//! Puts the shaper between the host and the participant, and runs the node's part of the schedule.

use std::{
    collections::VecDeque,
    ops::Range,
    time::{Duration, Instant},
};

use pawl_adversary::Participant;
use pawl_engine::{Engine, EngineError, Input, Message, Output, Protocol};
use pawl_history::Event;
use pawl_node::StartContext;
use pawl_observer::describe_transfer;
use pawl_store::StoreError;

use super::{
    observer::Observer,
    participant::{Builder, Change, TimedChange},
    shaper::{Delivery, Shaper, hash_to_fraction},
};
use crate::{
    clock::get_unix_time,
    measurement::counter,
    recorder::Recorder,
    scenario::{Action, DirectoryState, Plan},
};

const MAX_VIEW_INTERVAL: Duration = Duration::from_secs(1);

/// All times are Unix times that advance with the monotonic clock, unless they are named `now`.
pub struct ScenarioNode {
    participant: Participant,
    shaper: Shaper,
    observer: Observer,
    /// An instant and its time.
    reference: (Instant, Duration),
    /// The time at which the host's monotonic clock reads zero.
    origin: Duration,
    run_start: Duration,
    changes: VecDeque<TimedChange>,
    sample_interval: Duration,
    /// Differs between nodes, so that a host's nodes do not all query and sync at one instant.
    sample_offset: Duration,
    next_sample_time: Duration,
    /// When a signer records its views: during each lag, and until its blocks are eligible.
    view_intervals: Vec<Range<Duration>>,
    next_view_time: Duration,
    /// Whether every change of the tip is recorded, because the node gets an old disk in this run.
    records_tips: bool,
    /// Whether the run has a malicious miner, whose forks may be refused.
    has_pool: bool,
    outputs: VecDeque<Output>,
    /// An error from `poll_output`, which the next input returns.
    failure: Option<EngineError>,
}

fn convert_error(error: std::io::Error) -> EngineError {
    StoreError::from_io("cannot record the history", &error).into()
}

fn measure_frame(messages: &[Message]) -> u64 {
    borsh::object_length(messages).unwrap_or(0) as u64
}

impl ScenarioNode {
    pub fn new(
        engine: Engine,
        context: &StartContext<'_>,
        plan: &Plan,
        node_index: usize,
        recorder: Recorder,
    ) -> anyhow::Result<Self> {
        let (participant, changes) =
            Builder { context, plan, node_index }.build_participant(engine)?;
        let key = context.public_key;
        let scenario = plan.get_scenario();
        let lags = plan.faults.iter().filter(|it| matches!(plan.get_action(it), Action::Lag(_)));
        let view_intervals = lags.filter(|_| key.is_some()).map(|fault| {
            let Range { start, end } = plan.get_interval(fault);
            start..end.saturating_add(scenario.chain.confirmation_delay)
        });
        let mut restarts = plan
            .iter_node_faults(node_index)
            .filter_map(|(_, it)| plan.get_action(it).get_restart());
        let mut node = Self {
            participant,
            shaper: Shaper::new(plan, node_index),
            observer: Observer::new(recorder, node_index, key),
            reference: (Instant::now(), get_unix_time()),
            origin: context.engine_config.unix_time_origin,
            run_start: plan.to_unix_time(Duration::ZERO),
            changes: changes.into(),
            sample_interval: scenario.sample_interval,
            sample_offset: scenario.sample_interval.mul_f64(hash_to_fraction(0, node_index as u64)),
            next_sample_time: Duration::ZERO,
            view_intervals: view_intervals.collect(),
            next_view_time: Duration::MAX,
            records_tips: restarts.any(|restart| restart.disk == DirectoryState::Old),
            has_pool: scenario
                .faults
                .values()
                .any(|fault| matches!(fault.action, Action::Mine { .. })),
            outputs: VecDeque::new(),
            failure: None,
        };
        node.schedule_view(node.get_time());
        Ok(node)
    }

    fn get_time(&self) -> Duration {
        self.reference.1 + self.reference.0.elapsed()
    }

    /// Returns the first time after `time` that is a multiple of `interval` from the run's start.
    fn find_next_tick(&self, time: Duration, interval: Duration) -> Duration {
        let Some(elapsed) = time.checked_sub(self.run_start) else { return self.run_start };
        self.run_start + interval * (elapsed.as_nanos() / interval.as_nanos() + 1) as u32
    }

    fn schedule_view(&mut self, time: Duration) {
        let interval = self.sample_interval.min(MAX_VIEW_INTERVAL);
        let ticks = self.view_intervals.iter().filter_map(|range| {
            Some(self.find_next_tick(time.max(range.start), interval)).filter(|it| *it < range.end)
        });
        self.next_view_time = ticks.min().unwrap_or(Duration::MAX);
    }

    fn get_task_deadline(&self) -> Duration {
        let change_time = self.changes.front().map_or(Duration::MAX, |change| change.unix_time);
        change_time.min(self.next_sample_time).min(self.next_view_time)
    }

    fn deliver_input(&mut self, input: Input) -> Result<(), EngineError> {
        let time = self.get_time();
        let protocol = &mut self.participant;
        protocol.handle_input(time.saturating_sub(self.origin), input)?;
        if self.records_tips {
            let end_time = self.get_time();
            let engine = self.participant.get_engine();
            self.observer.record_tip(end_time, end_time - time, engine);
        }
        self.collect_outputs();
        Ok(())
    }

    /// Records the participant's outputs and passes them to the shaper.
    fn collect_outputs(&mut self) {
        let time = self.get_time();
        while let Some(output) = self.participant.poll_output() {
            match &output {
                Output::Event(event) => self.observer.observe_event(time, event),
                Output::Send { messages, .. } => {
                    self.observer.sample.sent_bytes += measure_frame(messages)
                }
                Output::Dial { .. } | Output::Disconnect { .. } | Output::Job(_) => {}
            }
            self.shaper.push_output(time, output);
        }
        while let Some(report) = self.participant.poll_report() {
            self.observer.observe_activity(time, report.activity);
        }
    }

    /// Performs the deliveries that are due. No output leaves before its records are written.
    fn drain_shaper(&mut self) -> Result<(), EngineError> {
        while let Some(delivery) = self.shaper.pop_delivery(self.get_time()) {
            match delivery {
                Delivery::Input(input) => self.deliver_input(input)?,
                Delivery::Output(output) => self.outputs.push_back(output),
            }
        }
        self.observer.recorder.flush().map_err(convert_error)
    }

    fn apply_change(
        &mut self,
        time: Duration,
        TimedChange { fault_index, change, .. }: TimedChange,
    ) {
        let Observer { recorder, attack_index, skew_index, sample, .. } = &mut self.observer;
        match (&change, fault_index) {
            (Change::SetAttack(_) | Change::StartMisbehaving, Some(_)) => {
                *attack_index = fault_index
            }
            (Change::SetClockOffset { .. }, Some(_)) => *skew_index = fault_index,
            (Change::AddPrivateTransaction(transaction), _) => {
                if let Some(submission) = describe_transfer(sample.node as usize, transaction) {
                    recorder.record_event(time, Event::Submitted(submission));
                }
            }
            _ => {}
        }
        if let Some(fault_index) = fault_index {
            recorder.record_effect(time, fault_index, counter::ADJUSTED_NODES, 1);
        }
        change.apply_to(&mut self.participant, time.saturating_sub(self.origin), self.origin);
    }

    fn run_due_tasks(&mut self, time: Duration) -> Result<(), EngineError> {
        // Advances the participant's clocks, and lets an attack end before the next one replaces it.
        self.deliver_input(Input::Timer)?;
        while let Some(change) = self.changes.pop_front_if(|change| change.unix_time <= time) {
            self.apply_change(time, change);
        }
        if self.next_view_time <= time {
            let engine = self.participant.get_engine();
            self.observer.record_view(time, self.next_view_time - self.run_start, engine)?;
            self.schedule_view(time);
        }
        if self.next_sample_time <= time {
            let now = self.get_time().saturating_sub(self.origin);
            let status = self.participant.get_engine().report_status(now)?;
            self.collect_outputs();
            self.observer.record_sample(self.get_time(), &status).map_err(convert_error)?;
            for ((fault_index, counter), count) in self.shaper.take_counts() {
                self.observer.recorder.record_effect(time, fault_index, counter, count);
            }
            let tick = self.find_next_tick(time - self.sample_offset, self.sample_interval);
            self.next_sample_time = tick + self.sample_offset;
        }
        Ok(())
    }
}

impl Protocol for ScenarioNode {
    type Backend = pawl_engine::DagBackend;
    type Engine = Engine;

    fn handle_input(&mut self, _now: Duration, input: Input) -> Result<(), EngineError> {
        self.failure.take().map_or(Ok(()), Err)?;
        let time = self.get_time();
        if let Input::Received { messages, .. } = &input {
            self.observer.sample.received_bytes += measure_frame(messages);
            if self.has_pool {
                self.observer.observe_announcements(messages);
            }
        }
        if !matches!(input, Input::Timer) {
            self.shaper.push_input(time, input);
        } else if self.get_task_deadline() <= time {
            self.run_due_tasks(time)?;
        } else if self.participant.get_deadline() <= time.saturating_sub(self.origin) {
            self.deliver_input(input)?;
        }
        self.drain_shaper()
    }

    fn poll_output(&mut self) -> Option<Output> {
        if self.outputs.is_empty() && self.failure.is_none() {
            // The host may have used the engine directly.
            self.collect_outputs();
            self.failure = self.drain_shaper().err();
        }
        self.outputs.pop_front().filter(|_| self.failure.is_none())
    }

    fn get_deadline(&self) -> Duration {
        if self.failure.is_some() {
            return Duration::ZERO;
        }
        let own_time =
            self.get_task_deadline().min(self.shaper.get_deadline().unwrap_or(Duration::MAX));
        own_time.saturating_sub(self.origin).min(self.participant.get_deadline())
    }

    fn get_engine(&mut self) -> &mut Engine {
        self.participant.get_engine()
    }
}
