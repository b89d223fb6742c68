//! The records of a host's runner, and the progress that follows from them.

use std::{
    collections::{HashMap, HashSet},
    path::{Path, PathBuf},
    sync::{Mutex, MutexGuard},
    time::Duration,
};

use anyhow::{Context, Result};
use pawl_history::{Event, Id, Record};

use crate::{
    background::IntervalCounts,
    clock::get_unix_time,
    measurement::{Measurement, MeasurementRecord},
    recorder::{HISTORY_FILE, MEASUREMENTS_FILE, Recorder, read_records},
    scenario::Plan,
};

/// The state of a run, for display.
#[derive(Clone, Copy, Debug, Default)]
pub struct Progress {
    /// `None` before the scenario's clock starts.
    pub elapsed: Option<Duration>,
    pub submitted_count: u64,
    /// The part of `submitted_count` that is from the trace, and not from a fault.
    pub traffic_count: u64,
    /// The part of `traffic_count` that are deposits.
    pub deposit_count: u64,
    /// The transfers that an overloaded node refused before one accepted them.
    pub deferred_count: u64,
    pub credited_count: u64,
    /// The newest checkpoint that the exchange has verified.
    pub checkpoint_height: u64,
    pub last_credit_height: u64,
}

/// What earlier processes of this host have done in this run.
#[derive(Default)]
pub struct Past {
    pub is_resumed: bool,
    pub has_ended: bool,
    pub step_indexes: HashSet<usize>,
    pub submissions: HashSet<Id>,
    /// The fault and the node of each stake transaction that the exchange's node has seen.
    pub stake_changes: HashSet<(usize, usize)>,
    /// The checkpoints whose deposits are all credited, by height, and the Unix time of that.
    pub checkpoints: HashMap<u64, (Id, Duration)>,
    /// The credits of a checkpoint whose records a power loss tore.
    pub incomplete_credits: HashSet<Id>,
}

struct State {
    recorder: Recorder,
    progress: Progress,
    /// Per transfer, its submissions minus its credits; entries of zero are removed.
    balances: HashMap<Id, i32>,
    /// The positive entries of `balances`.
    uncredited_count: usize,
    /// The background transfers that have no events. A resumed run counts them all again.
    background_submissions: IntervalCounts,
    background_credits: IntervalCounts,
    background_waits: IntervalCounts,
    uncredited_background_count: i64,
    /// The clients that have yet to finish.
    open_task_count: usize,
    end_time_us: Option<u64>,
    failures: Vec<String>,
}

pub struct Journal {
    history_path: PathBuf,
    past: Past,
    state: Mutex<State>,
}

impl std::fmt::Display for Progress {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { submitted_count, credited_count, checkpoint_height, .. } = self;
        let Some(elapsed) = self.elapsed else { return write!(formatter, "starting the nodes") };
        write!(
            formatter,
            "{:3} s: {submitted_count} submitted, {credited_count} credited, checkpoint {checkpoint_height}",
            elapsed.as_secs()
        )
    }
}

impl State {
    fn add_balance(&mut self, transaction: Id, change: i32) {
        let old_balance = self.balances.remove(&transaction).unwrap_or(0);
        let balance = old_balance + change;
        self.uncredited_count += usize::from(balance > 0);
        self.uncredited_count -= usize::from(old_balance > 0);
        self.balances.extend((balance != 0).then_some((transaction, balance)));
    }

    fn count_event(&mut self, time_us: u64, event: &Event) {
        match event {
            Event::Submitted(submission) if submission.is_accepted => {
                self.progress.submitted_count += 1;
                self.progress.traffic_count += u64::from(!submission.is_double_spent);
                self.progress.deposit_count +=
                    u64::from(submission.is_deposit && !submission.is_double_spent);
                self.add_balance(submission.transaction, i32::from(!submission.is_double_spent));
            }
            &Event::Credited { transaction, checkpoint_height, .. } => {
                self.progress.credited_count += 1;
                self.progress.last_credit_height = checkpoint_height;
                self.add_balance(transaction, -1);
            }
            Event::Certificate(certificate) => self.progress.checkpoint_height = certificate.height,
            Event::Ended { .. } => self.end_time_us = Some(time_us),
            _ => {}
        }
    }
}

impl Journal {
    /// The traffic and the watcher of stake changes.
    const CLIENT_TASK_COUNT: usize = 2;

    pub fn open(directory: &Path, is_durable: bool) -> Result<Self> {
        let mut state = State {
            recorder: Recorder::open(directory, is_durable)?,
            progress: Progress::default(),
            balances: HashMap::new(),
            uncredited_count: 0,
            background_submissions: IntervalCounts::default(),
            background_credits: IntervalCounts::default(),
            background_waits: IntervalCounts::default(),
            uncredited_background_count: 0,
            open_task_count: Self::CLIENT_TASK_COUNT,
            end_time_us: None,
            failures: Vec::new(),
        };
        let mut past = Past::default();
        let history_path = directory.join(HISTORY_FILE);
        for Record { time_us, event } in read_records(&history_path)? {
            state.count_event(time_us, &event);
            match event {
                Event::Submitted(submission) => _ = past.submissions.insert(submission.transaction),
                Event::Credited { transaction, .. } => {
                    _ = past.incomplete_credits.insert(transaction)
                }
                Event::Certificate(certificate) => {
                    let time = Duration::from_micros(time_us);
                    past.checkpoints.insert(certificate.height, (certificate.checkpoint, time));
                    past.incomplete_credits.clear();
                }
                _ => {}
            }
        }
        for MeasurementRecord { measurement, .. } in
            read_records(&directory.join(MEASUREMENTS_FILE))?
        {
            match measurement {
                Measurement::HostStarted { .. } => past.is_resumed = true,
                Measurement::HostEnded { .. } => past.has_ended = true,
                Measurement::Failure { message } => state.failures.push(message),
                Measurement::StakeStatus { fault, node, .. } => {
                    past.stake_changes.insert((fault, node as usize));
                }
                Measurement::StepDone { step_index } => _ = past.step_indexes.insert(step_index),
                _ => {}
            }
        }
        Ok(Self { history_path, past, state: Mutex::new(state) })
    }

    pub fn get_past(&self) -> &Past {
        &self.past
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no code panics while it holds the journal")
    }

    /// Writes events, each with its Unix time, in one write.
    pub fn record_events(&self, events: impl IntoIterator<Item = (Duration, Event)>) -> Result<()> {
        let mut state = self.lock_state();
        for (unix_time, event) in events {
            state.count_event(unix_time.as_micros() as u64, &event);
            state.recorder.record_event(unix_time, event);
        }
        state.recorder.flush().context("cannot record the history")
    }

    pub fn record_event_at(&self, unix_time: Duration, event: Event) -> Result<()> {
        self.record_events([(unix_time, event)])
    }

    pub fn record_event(&self, event: Event) -> Result<()> {
        self.record_event_at(get_unix_time(), event)
    }

    pub fn record_measurement(&self, measurement: Measurement) -> Result<()> {
        self.record_measurement_at(get_unix_time(), measurement)
    }

    pub fn record_measurement_at(
        &self,
        unix_time: Duration,
        measurement: Measurement,
    ) -> Result<()> {
        let mut state = self.lock_state();
        if let Measurement::Failure { message } = &measurement {
            state.failures.push(message.clone());
        }
        state.recorder.record_measurement(unix_time, measurement);
        state.recorder.flush().context("cannot record a measurement")
    }

    pub fn record_effect(&self, fault: usize, counter: &str, count: u64) -> Result<()> {
        self.record_measurement(Measurement::Effect { fault, counter: counter.into(), count })
    }

    /// Returns the Unix time of the `Ended` event.
    pub fn get_end_time_us(&self) -> Option<u64> {
        self.lock_state().end_time_us
    }

    pub fn list_failures(&self) -> Vec<String> {
        self.lock_state().failures.clone()
    }

    /// Returns the transactions that have a `Submitted` event.
    pub fn read_submissions(&self) -> Result<HashSet<Id>> {
        let records = read_records::<Record>(&self.history_path)?.into_iter();
        let get_transaction = |record: Record| match record.event {
            Event::Submitted(submission) => Some(submission.transaction),
            _ => None,
        };
        Ok(records.filter_map(get_transaction).collect())
    }

    /// Counts accepted background transfers, by their scheduled Unix times.
    pub fn count_background_submissions(&self, unix_times: &[Duration]) {
        let mut state = self.lock_state();
        for time in unix_times {
            state.background_submissions.add_count(time.as_micros() as u64, 1);
        }
        state.progress.submitted_count += unix_times.len() as u64;
        state.progress.traffic_count += unix_times.len() as u64;
        state.uncredited_background_count += unix_times.len() as i64;
    }

    /// Counts the background transfers of the checkpoint at `height`, which have these excess `waits`.
    pub fn count_background_credits(&self, unix_time: Duration, height: u64, waits: &[Duration]) {
        let (mut state, count) = (self.lock_state(), waits.len() as u32);
        waits.iter().for_each(|wait| state.background_waits.add_count(wait.as_micros() as u64, 1));
        state.background_credits.add_count(unix_time.as_micros() as u64, count);
        state.progress.credited_count += u64::from(count);
        state.progress.last_credit_height = state.progress.last_credit_height.max(height);
        state.uncredited_background_count -= i64::from(count);
    }

    /// Records the counts of background transfers. Called once, at the end of the run.
    pub fn record_background_counts(&self) -> Result<()> {
        let State {
            recorder, background_submissions, background_credits, background_waits, ..
        } = &mut *self.lock_state();
        let submissions = background_submissions.0.iter().map(|(time, count)| (time, *count, 0));
        let credits = background_credits.0.iter().map(|(time, count)| (time, 0, *count));
        for (time_us, submitted_count, final_count) in submissions.chain(credits) {
            let counts = Measurement::BackgroundTransfers { submitted_count, final_count };
            recorder.record_measurement(Duration::from_micros(*time_us), counts);
        }
        if !background_waits.0.is_empty() {
            let counts = background_waits.0.clone().into_iter().collect();
            recorder.record_measurement(get_unix_time(), Measurement::BackgroundWaits { counts });
        }
        recorder.flush().context("cannot record a measurement")
    }

    pub fn add_deferred_count(&self, count: u64) {
        self.lock_state().progress.deferred_count += count;
    }

    pub fn finish_client_task(&self) {
        self.lock_state().open_task_count -= 1;
    }

    /// Returns whether the clients have finished and every accepted transfer is credited.
    pub fn is_settled(&self) -> bool {
        let state = self.lock_state();
        state.open_task_count == 0
            && state.uncredited_count == 0
            && state.uncredited_background_count == 0
    }

    pub fn get_progress(&self, plan: &Plan) -> Progress {
        let elapsed = get_unix_time().checked_sub(plan.to_unix_time(Duration::ZERO));
        Progress { elapsed, ..self.lock_state().progress }
    }
}
