//! Decides whether pawl is behind its border node's chain (rule B24). No vote depends on it.
//!
//! That node is untrusted. So its leads stop miners for at most [`MAX_WAIT`] in total per imported block.

use std::time::Duration;

use super::{border::BorderReport, health::EVIDENCE_LIFETIME};

/// Exceeds the time in which a block is read and validated. It also bounds the wait for the first view.
const LAG_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_WAIT: Duration = EVIDENCE_LIFETIME.saturating_sub(LAG_TIMEOUT);

/// The border node has blocks above the own tip that the enforcing node may accept.
struct Lead {
    /// The height of the border node's tip, and when it was last read.
    newest: (u64, Duration),
    /// The oldest such reading whose height the own tip has not reached.
    target: (u64, Duration),
    is_overdue: bool,
}

pub(crate) struct BorderLag {
    lead: Option<Lead>,
    /// The time for which pawl was behind and has waited for the border node, since the last import from it.
    wait: Duration,
    last_step_time: Duration,
    /// Set from the start until the border node has been read or has failed.
    first_view_deadline: Option<Duration>,
    /// The newest reading of the clock that also runs during a suspension.
    last_lease_time: Option<Duration>,
    /// After a pause of this process, the age of a lead that is first read before this time is unknown.
    resumption_end_time: Duration,
}

impl BorderLag {
    pub fn new(now: Duration, has_border_node: bool) -> Self {
        Self {
            lead: None,
            wait: Duration::ZERO,
            last_step_time: now,
            first_view_deadline: has_border_node.then_some(now + LAG_TIMEOUT),
            last_lease_time: None,
            resumption_end_time: Duration::ZERO,
        }
    }

    /// Precedes each [`Self::run_step`].
    pub fn detect_pause(&mut self, now: Duration, lease_time: Duration) {
        if self.last_lease_time.replace(lease_time).is_some_and(|it| lease_time > it + LAG_TIMEOUT)
        {
            self.resumption_end_time = now + LAG_TIMEOUT;
        }
    }

    /// `can_import` is false while pawl itself delays the border node's blocks.
    pub fn run_step(
        &mut self,
        now: Duration,
        own_height: u64,
        BorderReport { view, is_import_successful }: BorderReport,
        is_disconnected: bool,
        can_import: bool,
    ) {
        let elapsed = now - std::mem::replace(&mut self.last_step_time, now);
        let is_waiting = can_import && now >= self.resumption_end_time && self.is_overdue();
        self.wait = match is_import_successful {
            Some(true) => Duration::ZERO,
            Some(false) => MAX_WAIT,
            None => self.wait + elapsed * u32::from(is_waiting),
        };
        if let Some(view) = view {
            let newest = (view.tip.height, now);
            let is_overdue = self.first_view_deadline.is_some() || now < self.resumption_end_time;
            let lead = self.lead.take().unwrap_or(Lead { newest, target: newest, is_overdue });
            self.lead = view.has_admissible_blocks.then_some(Lead { newest, ..lead });
        }
        self.first_view_deadline
            .take_if(|deadline| view.is_some() || is_disconnected || now >= *deadline);
        self.lead.take_if(|lead| self.wait >= MAX_WAIT || own_height >= lead.newest.0);
        if let Some(lead) = &mut self.lead {
            let is_late = now > lead.target.1 + LAG_TIMEOUT;
            if own_height >= lead.target.0 {
                (lead.target, lead.is_overdue) = (lead.newest, is_late);
            } else {
                lead.is_overdue |= is_late;
            }
        }
    }

    fn is_overdue(&self) -> bool {
        self.lead.as_ref().is_some_and(|lead| lead.is_overdue)
    }

    pub fn is_behind(&self) -> bool {
        self.first_view_deadline.is_some() || self.is_overdue()
    }

    /// Returns a reason exactly if [`Self::is_behind`].
    pub fn describe_lag(&self, own_height: u64) -> Option<String> {
        self.is_behind().then(|| match &self.lead {
            Some(Lead { newest: (height, _), .. }) => {
                format!("at block {own_height}, behind the border node at block {height}")
            }
            None => "the border node's tip has not been read yet".into(),
        })
    }
}

#[cfg(test)]
mod tests {
    use pawl_certificate::{BlockId, Hash};

    use super::*;
    use crate::nodes::border::BorderView;

    const STEP: Duration = Duration::from_millis(250);

    fn create_report(height: u64, has_admissible_blocks: bool) -> BorderReport {
        let tip = BlockId { height, hash: Hash::ZERO };
        let view = Some(BorderView { tip, fork: None, has_admissible_blocks });
        BorderReport { view, is_import_successful: None }
    }

    /// The node fails a read of a block, falls silent, repeats its lead, or withdraws that every 10 s.
    #[test]
    fn leads_without_an_import_stop_miners_for_a_bounded_time() {
        let (lead, silence) = (create_report(1000, true), BorderReport::default());
        let failure = BorderReport { is_import_successful: Some(false), ..silence };
        let withdrawal = create_report(0, false);
        for (first, other, expected_s) in
            [(failure, lead, 0), (silence, silence, 14), (lead, lead, 14), (withdrawal, lead, 14)]
        {
            let (mut lag, mut now) = (BorderLag::new(Duration::ZERO, true), Duration::ZERO);
            let mut run_step = |report, can_import| {
                now += Duration::from_secs(1);
                lag.detect_pause(now, now);
                lag.run_step(now, 0, report, false, can_import);
                lag.is_behind()
            };
            assert!((0..100).all(|_| run_step(lead, false)));
            let reports = (0..1000).map(|index| if index % 10 == 0 { first } else { other });
            assert_eq!(reports.filter(|it| run_step(*it, true)).count(), expected_s);
            run_step(BorderReport { is_import_successful: Some(true), ..lead }, true);
            assert!((0..6).any(|_| run_step(lead, true)));
        }
    }

    #[test]
    fn lead_counts_at_once_after_a_pause_also_if_an_older_view_precedes_it() {
        for (pause_s, expected) in [(4, false), (6, true)] {
            let mut lag = BorderLag::new(Duration::ZERO, true);
            for (time_s, height) in [(0, 0), (pause_s, 0), (pause_s + 1, 3000)] {
                let now = Duration::from_secs(time_s);
                lag.detect_pause(now, now);
                lag.run_step(now, 0, create_report(height, height > 0), false, true);
            }
            assert_eq!(lag.is_behind(), expected, "after a pause of {pause_s} s");
        }
    }

    /// The own tip trails a border node that gains one block per step by each of `lag_counts` in turn.
    #[test]
    fn node_is_behind_exactly_while_it_trails_by_more_than_the_timeout() {
        let (mut lag, mut height, mut own_height) = (BorderLag::new(Duration::ZERO, true), 0u32, 0);
        assert!(lag.is_behind());
        for lag_count in [0, 1, 19, 0, 100, 22, 19, 400, 3, 22, 0] {
            for index in 0..1000 {
                height += 1;
                let old_height = own_height;
                own_height = u64::from(height - lag_count).clamp(own_height, own_height + 3);
                let report = create_report(height.into(), own_height < height.into());
                // pawl itself causes the lag.
                let is_import_successful = (own_height > old_height).then_some(true);
                let report = BorderReport { is_import_successful, ..report };
                lag.run_step(STEP * height, own_height, report, false, false);
                if index > 500 {
                    assert_eq!(
                        lag.is_behind(),
                        STEP * lag_count > LAG_TIMEOUT,
                        "{lag_count} blocks"
                    );
                }
            }
        }
    }
}
