//! Checks the values of a scenario and the names by which its parts refer to each other.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use pawl_adversary::Strategy;

use super::{Action, DirectoryState, Fault, Group, Peak, Role, Scenario, Target};
use crate::layout::MAX_NODE_COUNT;

const MAX_DURATION: Duration = Duration::from_secs(7 * 24 * 3600);
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
const MIN_PEAK_PERIOD: Duration = Duration::from_secs(1);
const MAX_SITE_COUNT: usize = 256;
const MAX_REPEAT_COUNT: u32 = 1000;
const MAX_DOUBLE_SPEND_COUNT: u32 = 10_000;

fn require_range(field: &str, value: f64, max: f64) -> Result<()> {
    ensure!((0.0..=max).contains(&value), "{field} is {value}, not 0 to {max}");
    Ok(())
}

impl Scenario {
    pub(crate) fn validate(&self) -> Result<()> {
        let Self { duration, sample_interval, .. } = *self;
        ensure!(duration <= MAX_DURATION, "duration is {duration:?}, above {MAX_DURATION:?}");
        ensure!(
            (MIN_SAMPLE_INTERVAL..=duration).contains(&sample_interval),
            "sample_interval is {sample_interval:?}, not {MIN_SAMPLE_INTERVAL:?} to duration"
        );
        require_range("chain.blocks_per_s", self.chain.blocks_per_s, 1000.0)?;
        self.validate_sites().context("sites")?;
        ensure!(
            self.work_chain.is_none() || self.sites.round_trips_ms.is_empty(),
            "sites.round_trips_ms exists only on the built-in chain"
        );
        for (name, group) in &self.groups {
            self.validate_group(group).with_context(|| format!("groups.{name}"))?;
        }
        let node_count: usize = self.groups.values().map(|group| group.count).sum();
        ensure!(node_count <= MAX_NODE_COUNT, "groups: {node_count} nodes exceed {MAX_NODE_COUNT}");
        let total_share: f64 = self.groups.values().map(|group| group.hash_share).sum();
        ensure!(
            (total_share - 1.0).abs() < 1e-6,
            "groups: hash_share sums to {total_share}, not 1"
        );
        self.validate_traffic().context("traffic")?;
        self.require_groups([&self.consumer.group]).context("consumer.group")?;
        for (name, fault) in &self.faults {
            self.validate_fault(fault).with_context(|| format!("faults.{name}"))?;
        }
        for (name, window) in &self.windows {
            ensure!(window.start < window.end, "windows.{name}: start is not before end");
            ensure!(window.end <= duration, "windows.{name}: end is after the run's duration");
            if let Some(capacity) = window.capacity_per_s {
                ensure!(
                    capacity.is_finite() && capacity > 0.0,
                    "windows.{name}: capacity_per_s is {capacity}, not a positive number"
                );
            }
        }
        for (path, bounds) in &self.expectations {
            ensure!(bounds.min.or(bounds.max).is_some(), "expectations.{path}: needs min or max");
            for bound in bounds.min.into_iter().chain(bounds.max) {
                ensure!(bound.is_finite(), "expectations.{path}: the bound {bound} is not finite");
            }
        }
        Ok(())
    }

    fn validate_sites(&self) -> Result<()> {
        let (site_count, matrix) = (self.sites.names.len(), &self.sites.round_trips_ms);
        ensure!(site_count <= MAX_SITE_COUNT, "names has more than {MAX_SITE_COUNT} entries");
        let is_square =
            matrix.len() == site_count && matrix.iter().all(|row| row.len() == site_count);
        ensure!(
            matrix.is_empty() || is_square,
            "round_trips_ms needs {site_count} rows of {site_count} values, one per name"
        );
        for (row, column) in (0..matrix.len()).flat_map(|row| (0..row).map(move |it| (row, it))) {
            ensure!(
                matrix[row][column] == matrix[column][row],
                "round_trips_ms is not symmetric at row {row}, column {column}"
            );
        }
        Ok(())
    }

    fn require_groups<'a>(&self, names: impl IntoIterator<Item = &'a String>) -> Result<()> {
        names.into_iter().try_for_each(|name| {
            self.groups.get(name).map(drop).with_context(|| format!("there is no group {name:?}"))
        })
    }

    fn require_sites(&self, names: &[String]) -> Result<()> {
        names.iter().try_for_each(|name| {
            ensure!(self.sites.names.contains(name), "there is no site {name:?}");
            Ok(())
        })
    }

    fn validate_group(&self, group: &Group) -> Result<()> {
        let count = group.count;
        ensure!(
            (1..=MAX_NODE_COUNT).contains(&count),
            "count is {count}, not 1 to {MAX_NODE_COUNT}"
        );
        require_range("hash_share", group.hash_share, 1.0)?;
        require_range("stake_skew", group.stake_skew, 4.0)?;
        ensure!(
            self.work_chain.is_none() || group.retention.is_none(),
            "retention exists only on the built-in chain"
        );
        self.require_sites(&group.sites)?;
        self.require_groups(&group.bootstrap_group)
    }

    fn validate_traffic(&self) -> Result<()> {
        let traffic = &self.traffic;
        ensure!(!traffic.entry_groups.is_empty(), "entry_groups is empty");
        self.require_groups(&traffic.entry_groups)?;
        require_range("deposits_per_hour", traffic.deposits_per_hour, 1e9)?;
        ensure!(
            traffic.duration.saturating_add(self.chain.confirmation_delay) < self.duration,
            "a transfer at {:?} cannot be final within the duration of the run, {:?}",
            traffic.duration,
            self.duration
        );
        if let Some(background) = &traffic.background {
            require_range("background.transfers_per_s", background.transfers_per_s, 1e7)?;
            let max_sender_count = self.chain.account_count.saturating_sub(2);
            ensure!(
                !background.has_own_senders
                    || background.sender_count.is_some_and(|count| count <= max_sender_count),
                "background.has_own_senders needs a sender_count of at most {max_sender_count}, \
                 which leaves 2 accounts for deposits"
            );
            ensure!(
                background.has_own_senders
                    || !background.ignores_refusals && background.retry_until.is_none(),
                "background.ignores_refusals and background.retry_until need has_own_senders"
            );
            self.validate_peak(background.peak.as_ref()).context("background")?;
        }
        self.validate_peak(traffic.peak.as_ref())
    }

    fn validate_peak(&self, peak: Option<&Peak>) -> Result<()> {
        let Some(peak) = peak else { return Ok(()) };
        ensure!(
            peak.start < peak.end && peak.end <= self.traffic.duration,
            "peak needs start < end <= duration"
        );
        let min_period = (peak.end - peak.start).max(MIN_PEAK_PERIOD);
        ensure!(
            peak.period.is_none_or(|period| period >= min_period),
            "peak.period is below {min_period:?}"
        );
        require_range("peak.factor", peak.factor, 1e6)
    }

    fn validate_target(&self, target: &Target) -> Result<()> {
        ensure!(target.seats.zip(target.node_count).is_none(), "has both seats and node_count");
        self.require_groups(&target.groups)?;
        self.require_sites(&target.sites)
    }

    fn validate_fault(&self, fault: &Fault) -> Result<()> {
        let Fault { action, target, .. } = fault;
        self.validate_target(target).context("target")?;
        ensure!(
            action.has_target() != (*target == Target::default()),
            "target is required, except for stock_fork and an action on the consumer, which take none"
        );
        ensure!(
            !action.is_instantaneous() || fault.duration.is_none(),
            "this action has no duration"
        );
        let duration = fault.duration.unwrap_or_default();
        let mut last_end = fault.start.saturating_add(duration);
        if let Some(repeat) = &fault.repeat {
            let count = repeat.count;
            ensure!(
                (1..=MAX_REPEAT_COUNT).contains(&count),
                "repeat.count is {count}, not 1 to {MAX_REPEAT_COUNT}"
            );
            ensure!(
                action.is_instantaneous() || fault.duration.is_some(),
                "repeat needs a duration"
            );
            ensure!(repeat.interval >= duration, "repeat.interval is shorter than duration");
            last_end = last_end.saturating_add(repeat.interval.saturating_mul(count - 1));
        }
        ensure!(last_end < self.duration, "it ends at {last_end:?}, not before the run's duration");
        self.validate_work_chain_fault(fault)
            .and_then(|()| self.validate_action(fault))
            .context("action")
    }

    fn validate_action(&self, fault: &Fault) -> Result<()> {
        let is_on_signers = |target: &Target| {
            let has_keys = target.groups.iter().all(|name| self.groups[name].role == Role::Signer);
            target.seats.is_some() || (has_keys && !target.groups.is_empty())
        };
        if let Some((field, side)) = fault.action.get_other_side() {
            self.validate_target(side).context(field)?;
        }
        match &fault.action {
            Action::Kill(restart) | Action::PowerLoss(restart) => {
                ensure!(
                    !restart.needs_snapshot() || restart.snapshot_at <= fault.start,
                    "snapshot_at is after start"
                );
                let keeps_guard = restart.guard == DirectoryState::Same;
                ensure!(
                    keeps_guard || is_on_signers(&fault.target),
                    "guard needs signers as target"
                );
            }
            Action::Lag(lag) => {
                let total = lag.delay.saturating_add(lag.spread).saturating_add(lag.jitter);
                ensure!(
                    !total.is_zero() && total <= self.duration,
                    "delay, spread and jitter sum to {total:?}, not above 0 and within the run"
                );
            }
            Action::ScaleHashRate { factor } => require_range("factor", *factor, 1000.0)?,
            Action::LockStake(change) | Action::UnlockStake(change) => {
                ensure!(is_on_signers(&fault.target), "the target must be groups of signers");
                if let Some(name) = change.branch.get_fork_name() {
                    let action = self.faults.get(name).map(|fork| &fork.action);
                    ensure!(
                        matches!(
                            action,
                            Some(
                                Action::Mine { strategy: Strategy::PrivateFork(_), .. }
                                    | Action::StockFork(_)
                            )
                        ),
                        "branch: there is no fault {name:?} that mines a private_fork"
                    );
                }
            }
            Action::Mine { strategy, double_spend_count, rented_hash_share } => {
                require_range("rented_hash_share", *rented_hash_share, 1000.0)?;
                let is_fork = matches!(strategy, Strategy::PrivateFork(_));
                let limit = if is_fork { MAX_DOUBLE_SPEND_COUNT } else { 0 };
                require_range("double_spend_count", (*double_spend_count).into(), limit.into())?;
            }
            Action::Misbehave { behaviors, toward } => {
                ensure!(
                    toward.as_ref().is_none_or(is_on_signers),
                    "toward must be groups of signers"
                );
                ensure!(!behaviors.is_empty(), "behaviors is empty");
                ensure!(is_on_signers(&fault.target), "the target must be groups of signers");
            }
            Action::Pause {}
            | Action::Partition { .. }
            | Action::StockFork(_)
            | Action::EmptyBlocks { .. }
            | Action::ClockSkew { .. }
            | Action::PauseConsumer {}
            | Action::RestartConsumer { .. } => {}
        }
        Ok(())
    }
}
