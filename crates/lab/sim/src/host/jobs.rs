//! Runs the engines' jobs. A job has its effect halfway to its completion, so that a crash can come
//! before or after the effect.

use std::time::Duration;

use pawl_gadget::{Completion, Input, Job, Priority};
use pawl_signer::SignRequest;
use rand::RngExt;

use super::{SimulatedChain, Simulator, Task};
use crate::{cost, input_queue::Turn};

/// Models a large state, so that checkpoints and crashes occur while its root is computed.
const BACKGROUND_JITTER_FACTOR: u32 = 100;
const MAX_BACKGROUND_JITTER: Duration = Duration::from_secs(5);

pub(super) struct ScheduledJob {
    node: usize,
    incarnation: u32,
    job: Job,
    /// The number of batches that were written before the job.
    write_position: u64,
    completion_time: Duration,
}

impl<C: SimulatedChain> Simulator<C> {
    /// Makes the local guard of `node` complete no request for `duration`. The store is unaffected.
    pub fn block_guard(&mut self, node: usize, duration: Duration) {
        self.nodes[node].guard_idle_at = self.now + duration;
    }

    /// Starts `job` at the end of the turn that requested it.
    pub(super) fn schedule_job(&mut self, node: usize, job: Job) {
        let job = match job {
            Job::Sign(request) if self.config.has_remote_guard(node) => {
                return self.submit_guard_request(node, request);
            }
            job => job,
        };
        let machine = &mut self.nodes[node];
        let (hardware, start) = (machine.hardware, machine.finish_turn(self.now));
        let jitter = self.rng.random_range(Duration::ZERO..=hardware.job_jitter);
        let completion_time = match &job {
            Job::Persist => start + jitter + hardware.sync_latency,
            Job::Sign(request) => {
                let is_recorded = !matches!(
                    request,
                    SignRequest::Timeout { .. }
                        | SignRequest::VrfProof { .. }
                        | SignRequest::AddressRecord { .. }
                        | SignRequest::Resume { .. }
                        | SignRequest::Lease { .. }
                );
                let latency = jitter + hardware.sync_latency * u32::from(is_recorded);
                let signed_at =
                    machine.cpu.run_foreground(start, cost::BLS_SIGNATURE, hardware.cpu_share);
                machine.guard_idle_at = machine.guard_idle_at.max(signed_at) + latency;
                machine.guard_idle_at
            }
            Job::Verify(verification) => {
                let (cpu, cost) = (&mut machine.cpu, verification.cost);
                let end = match verification.priority {
                    Priority::Vote => cpu.run_foreground(start, cost, hardware.cpu_share),
                    Priority::Chain => cpu.run_chain_job(start, cost, hardware.cpu_share),
                    Priority::Admission => cpu.run_background(start, cost, hardware.cpu_share),
                    // Its thread takes no time from the others.
                    Priority::State => start + cost,
                    Priority::Background => {
                        cpu.run_background(start, cost, hardware.cpu_share)
                            + (jitter * BACKGROUND_JITTER_FACTOR).min(MAX_BACKGROUND_JITTER)
                    }
                };
                end + jitter
            }
        };
        let (incarnation, write_position) =
            (machine.incarnation, machine.disk.lock_state().write_position);
        let job = ScheduledJob { node, incarnation, job, write_position, completion_time };
        self.queue.push((start + completion_time) / 2, Task::RunJob(Box::new(job)));
    }

    /// Without a prepare quorum, an honest signer prepares only durable blocks (rule A6).
    fn check_vote_durability(&mut self, node: usize, job: &Job) {
        let Job::Sign(SignRequest::Prepare { checkpoint, round, prepare_quorum: None, .. }) = job
        else {
            return;
        };
        let (machine, vote) = (&mut self.nodes[node], (checkpoint.compute_hash(), *round));
        // A signer that restarts with a replaced disk repeats the vote that its guard has recorded.
        // An old guard has an earlier vote than the last.
        if !machine.prepare_votes.insert(vote) {
            return;
        }
        let mut blocks = checkpoint.required_block.iter().chain([&checkpoint.pivot_hash]);
        let unsynced_block = blocks.find(|hash| machine.disk.lock_state().is_block_unsynced(hash));
        if let Some(hash) = unsynced_block.filter(|_| machine.is_honest) {
            let message =
                format!("prepared block {hash:?} at height {} before its sync", checkpoint.height);
            self.report_error("UnsyncedVote", node, message);
        }
    }

    pub(super) fn run_job(&mut self, job: ScheduledJob) {
        let ScheduledJob { node, incarnation, job, write_position, completion_time } = job;
        if self.nodes[node].incarnation != incarnation {
            return self.outcome.faults.increment("crash_before_job_effect");
        }
        self.check_vote_durability(node, &job);
        let machine = &mut self.nodes[node];
        let uncharged_cost = machine.meter.take_cost();
        let completion = match job {
            Job::Persist => {
                Completion::Persisted(machine.disk.lock_state().sync_to(write_position))
            }
            job => machine.job_runner.as_ref().expect("the process is running").run_job(job),
        };
        // `schedule_job` has charged the job.
        machine.meter.take_cost();
        machine.meter.add_cost(uncharged_cost, 1);
        let turn = Turn::Input(Input::Completed(completion));
        self.queue.push(completion_time, Task::Deliver { node, incarnation, turn });
        self.stop_after_power_loss(node);
    }
}
