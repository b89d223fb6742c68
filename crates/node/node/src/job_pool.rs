//! Runs the engine's jobs on threads that start on demand and end when idle.

use std::{
    collections::VecDeque, future::pending, num::NonZero, panic::resume_unwind, sync::Arc,
    thread::available_parallelism, time::Duration,
};

use pawl_engine::{Completion, Job, JobRunner, PAIRING_COST, Priority};
use tokio::{
    runtime::{Builder, Handle, Runtime},
    task::JoinSet,
};

/// A verification up to this cost runs on the event loop, which saves two thread wakeups.
const MAX_INLINE_COST: Duration = Duration::from_micros(500);
/// The same for votes and certificates, of which a few a second each need one pairing.
const MAX_INLINE_VOTE_COST: Duration = PAIRING_COST;
/// Upper bound on the threads per priority. Eight verify more transfers than the engine can execute.
const MAX_VERIFICATION_THREADS: usize = 8;

/// What the threads that verify transactions for admission add to the nice value. On a saturated core they
/// would otherwise take the event loop's time, and admit more than a signer can store (`journal/time-at-capacity.md`).
const ADMISSION_NICE_INCREMENT: i32 = 5;

/// Jobs of one class start in order, and never wait for those of another class.
#[derive(Clone, Copy)]
enum JobClass {
    Persist,
    Sign,
    VoteVerification,
    ChainVerification,
    AdmissionVerification,
    State,
    Background,
}

struct JobQueue {
    /// The engine bounds its outstanding jobs, and with them this queue.
    waiting_jobs: VecDeque<Job>,
    free_thread_count: usize,
}

pub(crate) struct JobPool {
    runner: Arc<JobRunner>,
    /// Indexed by [`JobClass`].
    queues: [JobQueue; 7],
    running_jobs: JoinSet<(JobClass, Completion)>,
    inline_completions: VecDeque<Completion>,
    /// Its only thread runs the jobs of [`JobClass::State`], whose data thus stays in one cache and one arena.
    state_runtime: Option<Runtime>,
    /// These two queue the jobs of [`JobClass::ChainVerification`] and [`JobClass::AdmissionVerification`]
    /// themselves, so their threads keep working during a long turn of the event loop.
    chain_runtime: Option<Runtime>,
    /// A thread cannot raise its priority again.
    admission_runtime: Option<Runtime>,
}

impl Drop for JobPool {
    fn drop(&mut self) {
        // An asynchronous context may not wait for a runtime.
        let runtimes =
            [self.state_runtime.take(), self.chain_runtime.take(), self.admission_runtime.take()];
        runtimes.into_iter().flatten().for_each(Runtime::shutdown_background);
    }
}

fn count_verification_threads() -> usize {
    available_parallelism().map_or(1, NonZero::get).min(MAX_VERIFICATION_THREADS)
}

fn create_runtime(thread_name: &str, thread_count: usize, nice_increment: i32) -> Runtime {
    // Only Linux has a nice value per thread. A failed call leaves the priority of the process.
    let lower_priority = move || {
        if cfg!(target_os = "linux") {
            _ = rustix::process::nice(nice_increment);
        }
    };
    let runtime = Builder::new_current_thread()
        .max_blocking_threads(thread_count)
        .on_thread_start(lower_priority)
        .thread_name(thread_name)
        .build();
    runtime.expect("a runtime without drivers opens nothing")
}

impl JobPool {
    pub fn new(runner: JobRunner) -> Self {
        let slot_counts = [1, 1, count_verification_threads(), usize::MAX, usize::MAX, 1, 1];
        let create_queue =
            |free_thread_count| JobQueue { waiting_jobs: VecDeque::new(), free_thread_count };
        Self {
            runner: Arc::new(runner),
            queues: slot_counts.map(create_queue),
            running_jobs: JoinSet::new(),
            inline_completions: VecDeque::new(),
            state_runtime: None,
            chain_runtime: None,
            admission_runtime: None,
        }
    }

    pub fn submit_job(&mut self, job: Job) {
        let class = match &job {
            Job::Persist => JobClass::Persist,
            Job::Sign(_) => JobClass::Sign,
            Job::Verify(verification)
                if verification.cost <= get_inline_limit(verification.priority) =>
            {
                return self.inline_completions.push_back(self.runner.run_job(job));
            }
            Job::Verify(verification) => match verification.priority {
                Priority::Vote => JobClass::VoteVerification,
                Priority::Chain => JobClass::ChainVerification,
                Priority::Admission => JobClass::AdmissionVerification,
                Priority::State => JobClass::State,
                Priority::Background => JobClass::Background,
            },
        };
        self.queues[class as usize].waiting_jobs.push_back(job);
        self.start_next_job(class);
    }

    /// Cancel-safe.
    pub async fn wait_for_completion(&mut self) -> Completion {
        if let Some(completion) = self.inline_completions.pop_front() {
            return completion;
        }
        let Some(result) = self.running_jobs.join_next().await else { return pending().await };
        let (class, completion) = result.unwrap_or_else(|error| resume_unwind(error.into_panic()));
        self.queues[class as usize].free_thread_count += 1;
        self.start_next_job(class);
        completion
    }

    fn start_next_job(&mut self, class: JobClass) {
        let queue = &mut self.queues[class as usize];
        if queue.free_thread_count > 0
            && let Some(job) = queue.waiting_jobs.pop_front()
        {
            queue.free_thread_count -= 1;
            let runner = self.runner.clone();
            let run_job = move || (class, runner.run_job(job));
            let runtime = match class {
                JobClass::State => {
                    self.state_runtime.get_or_insert_with(|| create_runtime("state", 1, 0)).handle()
                }
                JobClass::ChainVerification => {
                    let create = || create_runtime("chain", count_verification_threads(), 0);
                    self.chain_runtime.get_or_insert_with(create).handle()
                }
                JobClass::AdmissionVerification => {
                    let create = || {
                        let thread_count = count_verification_threads();
                        create_runtime("admission", thread_count, ADMISSION_NICE_INCREMENT)
                    };
                    self.admission_runtime.get_or_insert_with(create).handle()
                }
                _ => &Handle::current(),
            };
            self.running_jobs.spawn_blocking_on(run_job, runtime);
        }
    }
}

fn get_inline_limit(priority: Priority) -> Duration {
    match priority {
        Priority::Vote => MAX_INLINE_VOTE_COST,
        // The engine runs this work itself unless it is busy.
        Priority::State => Duration::ZERO,
        _ => MAX_INLINE_COST,
    }
}

#[cfg(test)]
mod tests {
    use std::sync::RwLock;

    use pawl_engine::Verification;
    use pawl_store::MemoryStore;

    use super::*;

    #[test]
    #[cfg(target_os = "linux")]
    fn only_admission_is_verified_at_a_lower_priority() {
        let read_nice_value = || rustix::process::getpriority_process(None).unwrap();
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        runtime.block_on(async {
            let mut pool = JobPool::new(JobRunner::new(Arc::new(MemoryStore::default()), None));
            let (own_value, cost) = (read_nice_value(), 2 * MAX_INLINE_VOTE_COST);
            let lower_value = (own_value + ADMISSION_NICE_INCREMENT).min(19);
            for (priority, expected) in [
                (Priority::Admission, lower_value),
                (Priority::Chain, own_value),
                (Priority::Vote, own_value),
                (Priority::State, own_value),
            ] {
                pool.submit_job(Job::Verify(Verification::new(priority, cost, read_nice_value)));
                let Completion::Verified(verdict) = pool.wait_for_completion().await else {
                    panic!()
                };
                assert_eq!(verdict.downcast::<i32>().unwrap(), expected, "{priority:?}");
            }
            assert_eq!(read_nice_value(), own_value);
        });
    }

    #[test]
    fn verifications_of_transactions_start_without_the_event_loop() {
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let _context = runtime.enter();
        for priority in [Priority::Chain, Priority::Admission] {
            let mut pool = JobPool::new(JobRunner::new(Arc::new(MemoryStore::default()), None));
            let (sender, receiver) = std::sync::mpsc::channel();
            let job_count = 2 * MAX_VERIFICATION_THREADS;
            for sender in vec![sender; job_count] {
                let job = Verification::new(priority, 2 * MAX_INLINE_COST, move || sender.send(()));
                pool.submit_job(Job::Verify(job));
            }
            let receive_signal = || receiver.recv_timeout(Duration::from_secs(30)).ok();
            assert_eq!(std::iter::from_fn(receive_signal).count(), job_count, "{priority:?}");
        }
    }

    #[test]
    fn votes_and_syncs_complete_while_chain_verification_is_saturated() {
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let lock = Arc::new(RwLock::new(()));
        let _write_guard = lock.write().unwrap();
        runtime.block_on(async {
            let mut pool = JobPool::new(JobRunner::new(Arc::new(MemoryStore::default()), None));
            let cost = 2 * MAX_INLINE_VOTE_COST;
            for _ in 0..2 * MAX_VERIFICATION_THREADS {
                let lock = lock.clone();
                let wait_for_lock = move || drop(lock.read());
                pool.submit_job(Job::Verify(Verification::new(
                    Priority::Chain,
                    cost,
                    wait_for_lock,
                )));
            }
            pool.submit_job(Job::Verify(Verification::new(Priority::Vote, cost, || 7_u8)));
            let Completion::Verified(verdict) = pool.wait_for_completion().await else { panic!() };
            assert_eq!(verdict.downcast::<u8>().unwrap(), 7);
            pool.submit_job(Job::Persist);
            assert!(matches!(pool.wait_for_completion().await, Completion::Persisted(Ok(()))));
        });
    }
}
