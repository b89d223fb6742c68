//! Decides which of the commands that `getrpcinfo` lists can belong to one request (rule B23).
//!
//! The node lists only a method and a duration. So that later calls of the same method cannot keep a request open,
//! a request of N calls matches at most N successive commands, and none that starts after its connection has closed.

use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};

use serde::Deserialize;

/// The node measures a call's duration on its own clock.
const DURATION_TOLERANCE: Duration = Duration::from_secs(1);

#[derive(Clone, Deserialize)]
pub(super) struct ActiveCommand {
    pub method: String,
    /// In microseconds.
    duration: i64,
}

pub(super) struct CommandMatcher {
    methods: BTreeSet<String>,
    send_time: Instant,
    /// A command that has started after this time is a further call of the request, or of another one.
    max_start_time: Instant,
    /// How many further commands the request can start.
    unmatched_call_count: usize,
}

impl CommandMatcher {
    pub fn new(methods: BTreeSet<String>, call_count: usize, send_time: Instant) -> Self {
        Self { methods, send_time, max_start_time: send_time, unmatched_call_count: call_count }
    }

    pub fn record_interruption(&mut self, time: Instant) {
        if std::mem::take(&mut self.unmatched_call_count) > 0 {
            self.max_start_time = time;
        }
    }

    /// The node has listed `commands` at some time between `start_time` and `end_time`.
    pub fn match_command<'a>(
        &mut self,
        commands: &'a [ActiveCommand],
        start_time: Instant,
        end_time: Instant,
    ) -> Option<&'a ActiveCommand> {
        let max_duration = end_time.duration_since(self.send_time) + DURATION_TOLERANCE;
        let min_duration = start_time.duration_since(self.max_start_time + DURATION_TOLERANCE);
        let get_duration = |it: &ActiveCommand| Duration::from_micros(it.duration.max(0) as u64);
        // Each listing has its own `getrpcinfo`, which never blocks.
        let candidates = commands.iter().filter(|it| {
            it.method != "getrpcinfo"
                && self.methods.contains(&it.method)
                && get_duration(it) <= max_duration
        });
        let oldest = candidates.max_by_key(|it| it.duration)?;
        // A negative duration is that of a call from before a backward step of the node's clock.
        if oldest.duration >= 0 && get_duration(oldest) < min_duration {
            self.unmatched_call_count = self.unmatched_call_count.checked_sub(1)?;
            self.max_start_time = end_time;
        }
        Some(oldest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns for each `(listing time, start time of its command)`, in seconds after the request, whether it matches.
    fn match_listings(
        call_count: usize,
        interruption_s: Option<u64>,
        listings: &[(u64, u64)],
    ) -> Vec<bool> {
        let send_time = Instant::now();
        let get_time = |seconds| send_time + Duration::from_secs(seconds);
        let mut matcher = CommandMatcher::new(["getblock".into()].into(), call_count, send_time);
        interruption_s.into_iter().for_each(|it| matcher.record_interruption(get_time(it)));
        let match_listing = |&(listing_s, start_s): &(u64, u64)| {
            let duration = (listing_s as i64 - start_s as i64) * 1_000_000;
            let commands = [ActiveCommand { method: "getblock".into(), duration }];
            matcher.match_command(&commands, get_time(listing_s), get_time(listing_s)).is_some()
        };
        listings.iter().map(match_listing).collect()
    }

    #[test]
    fn call_that_waited_in_the_work_queue_matches_as_long_as_it_runs() {
        assert_eq!(match_listings(1, None, &[(9, 8), (500, 8), (504, 503)]), [true, true, false]);
    }

    #[test]
    fn call_keeps_matching_after_a_backward_step_of_the_clock() {
        let listings = [(4, 0), (8, 60), (12, 60), (16, 60), (64, 60), (68, 60)];
        assert_eq!(match_listings(1, None, &listings), [true; 6]);
    }

    #[test]
    fn batch_matches_one_command_per_call() {
        let listings = [(4, 3), (8, 7), (12, 7), (16, 15)];
        assert_eq!(match_listings(2, None, &listings), [true, true, true, false]);
    }

    #[test]
    fn interrupted_batch_matches_only_a_command_from_before_the_interruption() {
        let listings = [(30, 29), (500, 29), (502, 32)];
        assert_eq!(match_listings(100, Some(30), &listings), [true, true, false]);
    }
}
