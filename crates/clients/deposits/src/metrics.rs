//! What `/metrics` and `/ready` report.

use std::{
    collections::BTreeMap,
    sync::{Mutex, MutexGuard},
    time::{Duration, Instant},
};

use pawl_api::FinalityState;
use pawl_certificate::Checkpoint;
use pawl_client::StreamHealth;
use prometheus_client::{
    encoding::prometheus_text::encode, metrics::gauge::ConstGauge, registry::Registry,
};

use crate::{
    state::{State, count_checkpoints},
    webhook::WebhookStatus,
};

/// The service is not ready while the nodes are more checkpoints ahead.
const MAX_READY_LAG: u64 = 30;
/// One block in 500 million takes more block intervals, so a longer wait is a stall.
pub(crate) const MAX_IDLE_INTERVAL_COUNT: u64 = 20;
/// For how long the nodes' report that no block is eligible counts, unless the stall timeout is shorter.
const MAX_IDLE_REPORT_AGE: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Values {
    pub state: Option<State>,
    /// When this instance last stored a new checkpoint, and that checkpoint's certified time.
    last_checkpoint: Option<(Instant, u64)>,
    /// The checkpoint heights that the nodes reported in their last answers, in ascending order.
    node_heights: Vec<u64>,
    /// The time of the last check of the nodes' answers, if most had nothing to credit.
    idle_time: Option<Instant>,
    /// Whether the nodes report that no checkpoint exists, which can last for days.
    pub is_before_activation: bool,
    /// The unscanned checkpoints that neither a node nor a file has.
    pub unavailable_count: u64,
    pub invalid_file_count: u64,
    pub limit: Option<LimitReport>,
    /// Present while a claim of a conflict, or a wallet that fails, suspends crediting.
    pub suspension_reason: Option<String>,
    pub webhook: Option<WebhookStatus>,
    /// The journals that may have commands which a restore has lost.
    pub uncompared_journals: Vec<String>,
    /// For each interface, when it has last worked, and how long it may take to do so again.
    interface_times: BTreeMap<&'static str, (Instant, Duration)>,
}

/// The state of a database's credit limit.
pub(crate) struct LimitReport {
    pub unconfirmed_amount: u64,
    /// Present while the limit holds a checkpoint.
    pub hold_reason: Option<String>,
    /// Whether the stock node is unreachable, gets no blocks, or lacks a certified block that it was asked about.
    pub has_stock_node_problem: bool,
}

pub(crate) struct Metrics {
    start_time: Instant,
    stall_timeout: Duration,
    values: Mutex<Values>,
}

impl Values {
    /// Uses the median of the nodes, so that one of three cannot falsify it.
    fn compute_lag(&self) -> Option<u64> {
        let node_height = self.node_heights.get(self.node_heights.len() / 2)?;
        Some(node_height.saturating_sub(self.state.as_ref()?.cursor.checkpoint_height))
    }
}

impl Metrics {
    pub fn new(stall_timeout: Duration) -> Self {
        Self { start_time: Instant::now(), stall_timeout, values: Mutex::default() }
    }

    pub fn lock_values(&self) -> MutexGuard<'_, Values> {
        self.values.lock().expect("no holder of the values panics")
    }

    /// Returns why the limit holds a checkpoint, unless more blocks alone will release it.
    pub fn find_abnormal_hold(&self) -> Option<String> {
        self.lock_values()
            .limit
            .as_ref()
            .filter(|it| it.has_stock_node_problem)?
            .hold_reason
            .clone()
    }

    /// Records that `interface` works. It counts as stalled after `interval` and the stall timeout without another call.
    pub fn record_working_interface(&self, interface: &'static str, interval: Duration) {
        self.lock_values().interface_times.insert(interface, (Instant::now(), interval));
    }

    pub fn find_stalled_interface(&self) -> Option<String> {
        self.lock_values().interface_times.iter().find_map(|(interface, (time, interval))| {
            (time.elapsed().saturating_sub(*interval) > self.stall_timeout)
                .then(|| format!("{interface} has not worked for {} s", time.elapsed().as_secs()))
        })
    }

    pub fn describe_uncompared_journals(&self) -> Option<String> {
        // `forget-journals` gives up all of them, so the operator must see all.
        Some(self.lock_values().uncompared_journals.join(". ")).filter(|it| !it.is_empty())
    }

    pub fn record_checkpoint(&self, checkpoint: &Checkpoint) {
        self.lock_values().last_checkpoint = Some((Instant::now(), checkpoint.time_ms));
    }

    pub fn record_health(&self, health: StreamHealth) {
        let answers = health.nodes.into_iter().filter_map(|node| node.outcome?.ok());
        let mut heights = Vec::from_iter(answers.map(|(_, height)| height));
        heights.sort_unstable();
        self.lock_values().node_heights = heights;
    }

    /// Records whether most of the current nodes have no checkpoint after the cursor, and report no pause.
    /// Call it only if no batch waits to be stored.
    pub fn record_idle_nodes(&self, health: &StreamHealth) {
        use FinalityState::*;
        let mut values = self.lock_values();
        let own_height = values.state.as_ref().map_or(0, |it| it.cursor.checkpoint_height);
        let (idle_answers, other_answers): (Vec<_>, Vec<_>) = (health.nodes.iter())
            .filter_map(|node| node.outcome.clone()?.ok())
            .filter(|(state, height)| *state != Syncing && *height >= own_height)
            .partition(|(state, height)| {
                matches!(state, Waiting | Advancing) && *height == own_height
            });
        values.idle_time = (idle_answers.len() > other_answers.len()).then(Instant::now);
    }

    fn has_idle_nodes(&self, values: &Values) -> bool {
        let max_age = self.stall_timeout.min(MAX_IDLE_REPORT_AGE);
        values.idle_time.is_some_and(|it| it.elapsed() < max_age)
    }

    /// Returns whether only the time between blocks delays the next checkpoint.
    pub fn is_awaiting_block(&self) -> bool {
        let values = self.lock_values();
        let interval_ms = values.state.as_ref().map_or(0, |it| it.block_interval_ms);
        let commit_age = values.last_checkpoint.map_or(self.start_time, |(time, _)| time).elapsed();
        commit_age < Duration::from_millis(interval_ms.saturating_mul(MAX_IDLE_INTERVAL_COUNT))
            && self.has_idle_nodes(&values)
    }

    /// Returns whether only the activation delays the first checkpoint.
    pub fn is_awaiting_activation(&self) -> bool {
        let values = self.lock_values();
        values.is_before_activation
            && values.state.as_ref().is_some_and(|it| it.cursor.checkpoint_height == 0)
            && self.has_idle_nodes(&values)
    }

    /// Returns why new deposits are not being credited promptly.
    pub fn check_readiness(&self) -> Result<(), String> {
        self.lock_values().suspension_reason.clone().map_or(Ok(()), Err)?;
        if let Some(reason) =
            self.lock_values().limit.as_ref().and_then(|it| it.hold_reason.clone())
        {
            return Err(reason);
        }
        self.describe_uncompared_journals()
            .or_else(|| self.find_stalled_interface())
            .map_or(Ok(()), Err)?;
        if self.is_awaiting_block() {
            return Ok(());
        }
        if self.is_awaiting_activation() {
            return Err("the network is not activated yet".into());
        }
        let values = self.lock_values();
        let (commit_time, _) = values.last_checkpoint.ok_or("no checkpoint since the start")?;
        if commit_time.elapsed() >= self.stall_timeout {
            return Err(format!("no checkpoint for {} s", commit_time.elapsed().as_secs()));
        }
        match values.compute_lag() {
            Some(lag) if lag > MAX_READY_LAG => Err(format!("{lag} checkpoints behind the nodes")),
            _ => Ok(()),
        }
    }

    pub fn render_text(&self) -> String {
        let (is_awaiting_block, is_awaiting_activation) =
            (self.is_awaiting_block(), self.is_awaiting_activation());
        let (is_ready, values) = (self.check_readiness().is_ok(), self.lock_values());
        let (state, checkpoint) = (values.state.as_ref(), values.last_checkpoint);
        let commit_age = checkpoint.map_or(self.start_time, |(time, _)| time).elapsed();
        let certified_time_ms = checkpoint.map(|(_, time_ms)| time_ms).filter(|it| *it > 0);
        let limit = values.limit.as_ref();
        let webhook = values.webhook.unwrap_or_default();
        let mut registry = Registry::with_prefix("pawl_deposits");
        for (name, help, value) in [
            ("ready", "1 while the service passes /ready", Some(is_ready.into())),
            (
                "awaiting_block",
                "1 while the nodes have no eligible block",
                Some(is_awaiting_block.into()),
            ),
            (
                "awaiting_activation",
                "1 while the nodes only wait for the activation",
                Some(is_awaiting_activation.into()),
            ),
            (
                "checkpoint_height",
                "Newest credited checkpoint",
                state.map(|it| it.cursor.checkpoint_height),
            ),
            (
                "checkpoint_age_seconds",
                "Time since a checkpoint was credited, or since the start",
                Some(commit_age.as_secs()),
            ),
            (
                "certified_time_seconds",
                "Unix time of the newest credited checkpoint",
                certified_time_ms.map(|it| it / 1000),
            ),
            (
                "lag_checkpoints",
                "Checkpoints by which the median node is ahead",
                values.compute_lag(),
            ),
            (
                "answering_nodes",
                "Nodes whose last answer was valid",
                Some(values.node_heights.len() as u64),
            ),
            ("credits", "Rows of pawl_credits", state.map(|it| it.credits.row_count)),
            (
                "internal_transfers",
                "Rows of pawl_internal_transfers",
                state.map(|it| it.internal_transfers.row_count),
            ),
            ("held_transfers", "Rows of pawl_held_transfers", state.map(|it| it.held_count)),
            (
                "missing_journals",
                "Journals that may have commands which the database has lost",
                Some(values.uncompared_journals.len() as u64),
            ),
            (
                "disputed_credits",
                "Credits that the exchange has paid itself, and has yet to resolve",
                state.map(|it| it.credit_reviews.pending_count),
            ),
            ("missing_rows", "Rows that were found missing", state.map(State::count_missing_rows)),
            (
                "rescan_checkpoints",
                "Checkpoints below the cursor that are unscanned",
                state.map(|it| count_checkpoints(it.unscanned.iter().cloned())),
            ),
            (
                "unavailable_checkpoints",
                "Unscanned checkpoints that neither a node nor a file has",
                Some(values.unavailable_count),
            ),
            (
                "invalid_address_files",
                "Address files that cannot be read",
                Some(values.invalid_file_count),
            ),
            (
                "watched_addresses",
                "Addresses with the role deposit or own",
                state.map(|it| it.address_count),
            ),
            (
                "underived_addresses",
                "Addresses that descriptors have yet to register",
                state.map(State::count_missing_addresses),
            ),
            (
                "webhook_lag_seconds",
                "Age of the oldest credit that the webhook's receiver has not acknowledged",
                state.map(|it| webhook.compute_lag(it.credits.last_id).as_secs()),
            ),
            (
                "webhook_failures",
                "Failed deliveries of this instance since the last acknowledged one",
                Some(webhook.failure_count.into()),
            ),
            (
                "unconfirmed_amount",
                "Credits that the stock node has yet to confirm",
                limit.map(|it| it.unconfirmed_amount),
            ),
            (
                "limit_reached",
                "1 while the credit limit holds a checkpoint",
                Some(limit.is_some_and(|it| it.hold_reason.is_some()).into()),
            ),
            (
                "stock_node_problem",
                "1 while the stock node is unreachable, is stuck or lacks a certified block",
                Some(limit.is_some_and(|it| it.has_stock_node_problem).into()),
            ),
        ] {
            if let Some(value) = value {
                registry.register(name, help, ConstGauge::new(value as f64));
            }
        }
        let mut text = String::new();
        encode(&mut text, &registry).expect("writing to a string cannot fail");
        text
    }
}

#[cfg(test)]
mod tests {
    use pawl_client::{NodeReport, SecretUrl, StreamCursor};
    use pawl_fixtures::TestChain;

    use super::*;

    fn record_heights(metrics: &Metrics, heights: [u64; 3]) {
        let create_report = |height| NodeReport {
            url: SecretUrl::new("http://node"),
            outcome: Some(Ok((FinalityState::Advancing, height))),
        };
        metrics.record_health(StreamHealth {
            checkpoint_age: Duration::ZERO,
            nodes: heights.map(create_report).into(),
        });
    }

    #[test]
    fn service_is_ready_only_while_it_credits_recent_checkpoints() {
        let checkpoint = TestChain::create_sample(1).get_certificate(1).checkpoint;
        let [metrics, stalled] = [Duration::MAX, Duration::ZERO].map(Metrics::new);
        assert!(metrics.check_readiness().is_err());
        for metrics in [&metrics, &stalled] {
            let cursor = StreamCursor::from_checkpoint(&checkpoint);
            metrics.lock_values().state = Some(State::new(cursor, crate::position::Position::MIN));
            metrics.record_checkpoint(&checkpoint);
            record_heights(metrics, [1, 2, 1000]);
        }
        assert!(metrics.check_readiness().is_ok() && stalled.check_readiness().is_err());
        record_heights(&metrics, [1, 32, 1000]);
        assert_eq!(metrics.check_readiness(), Err("31 checkpoints behind the nodes".into()));

        let (text, rules) =
            (metrics.render_text(), std::fs::read_to_string("../../../deploy/alerts.yml").unwrap());
        let names = Vec::from_iter(
            rules.split_whitespace().filter(|word| word.starts_with("pawl_deposits_")),
        );
        assert!(
            !names.is_empty() && names.iter().all(|name| text.contains(&format!("\n{name} "))),
            "{names:?}\n{text}"
        );
    }
}
