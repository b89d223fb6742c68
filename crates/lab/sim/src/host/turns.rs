//! Schedules each node's turns. A turn takes simulated time, during which further inputs queue up.

use std::time::Duration;

use pawl_gadget::{Input, Protocol};

use super::{SimulatedChain, Simulator, Task};
use crate::{cost, input_queue::Turn};

/// More consecutive timer inputs than this that leave the deadline in the past are a busy loop.
const MAX_OVERDUE_TIMER_COUNT: u32 = 20_000;

impl<C: SimulatedChain> Simulator<C> {
    /// Gives `turn` to the running process of `node` at `time`, unless it has ended by then.
    pub(crate) fn schedule_delivery(&mut self, time: Duration, node: usize, turn: Turn<C>) {
        let incarnation = self.nodes[node].incarnation;
        self.queue.push(time, Task::Deliver { node, incarnation, turn });
    }

    /// Runs `turn` now if the process is idle, and otherwise queues it.
    pub(crate) fn request_turn(&mut self, node: usize, turn: Turn<C>) {
        let machine = &mut self.nodes[node];
        if machine.inputs.is_empty() && machine.get_ready_time() <= self.now {
            self.run_turn(node, turn);
        } else {
            machine.inputs.push_turn(turn);
            self.schedule_turn(node);
        }
    }

    pub(super) fn schedule_turn(&mut self, node: usize) {
        let machine = &mut self.nodes[node];
        let time = machine.get_ready_time().max(self.now);
        if !machine.inputs.is_empty() && machine.turn_at.is_none_or(|turn_at| time < turn_at) {
            machine.turn_at = Some(time);
            self.queue.push(time, Task::Turn { node });
        }
    }

    pub(super) fn run_queued_turn(&mut self, node: usize) {
        let (machine, now) = (&mut self.nodes[node], self.now);
        if machine.turn_at.take_if(|turn_at| *turn_at == now).is_some()
            && machine.get_ready_time() <= now
            && let Some(turn) = machine.inputs.pop_turn(machine.cpu.total_time, &mut self.rng)
        {
            self.run_turn(node, turn);
        }
        self.schedule_turn(node);
    }

    fn run_turn(&mut self, node: usize, turn: Turn<C>) {
        self.nodes[node].meter.add_cost(cost::INPUT, 1);
        match turn {
            Turn::Input(input) => self.deliver_input(node, input),
            Turn::Submissions(requests) => C::deliver_requests(self, node, &requests),
            Turn::Driver(event) => {
                self.print_trace(node, &event);
                self.call_process(node, |process, reading| {
                    process.get_gadget().handle_event(reading, event)
                });
            }
        }
    }

    fn deliver_input(&mut self, node: usize, input: super::Input<C>) {
        match &input {
            Input::Received { connection, .. } | Input::Disconnected { connection }
                if !self.transport.is_open(*connection) =>
            {
                return;
            }
            Input::Disconnected { connection } => _ = self.transport.remove_endpoint(*connection),
            Input::Received { messages, .. } => self.nodes[node].meter.add_frame(messages),
            _ => {}
        }
        self.print_trace(node, &input);
        C::observe_input(self, node, &input);
        let is_timer = matches!(input, Input::Timer);
        self.call_process(node, |process, reading| process.handle_input(reading, input));
        if is_timer {
            self.detect_busy_loop(node);
        }
    }

    fn detect_busy_loop(&mut self, node: usize) {
        let is_due = self.compute_deadline(node) == Some(self.now);
        let overdue_count = &mut self.nodes[node].overdue_timer_count;
        *overdue_count = if is_due { *overdue_count + 1 } else { 0 };
        if *overdue_count > MAX_OVERDUE_TIMER_COUNT {
            self.report_error("BusyLoop", node, "the deadline does not advance");
        }
    }

    fn compute_deadline(&self, node: usize) -> Option<Duration> {
        let machine = &self.nodes[node];
        let reading = machine.process.as_ref()?.get_deadline();
        Some(machine.clock.find_time(reading).max(self.now))
    }

    /// Queues a timer event, unless one that is no later is queued already.
    pub(super) fn set_timer(&mut self, node: usize) {
        let Some(deadline) = self.compute_deadline(node) else { return };
        if self.nodes[node].timer_at.is_none_or(|timer_at| deadline < timer_at) {
            self.nodes[node].timer_at = Some(deadline);
            self.queue.push(deadline, Task::Timer { node });
        }
    }

    pub(super) fn fire_timer(&mut self, node: usize) {
        let now = self.now;
        if self.nodes[node].timer_at.take_if(|timer_at| *timer_at == now).is_none() {
            return;
        }
        if self.compute_deadline(node) == Some(now) {
            self.request_turn(node, Turn::Input(Input::Timer));
        } else {
            self.set_timer(node);
        }
    }

    /// Ends a pause that is over.
    pub(super) fn resume_node(&mut self, node: usize) {
        let now = self.now;
        self.nodes[node].paused_until.take_if(|end| *end <= now);
        self.schedule_turn(node);
    }
}
