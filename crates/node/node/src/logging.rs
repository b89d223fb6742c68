//! Structured logs on standard error.
//!
//! Text that a peer can influence is recorded as a string field, which both formats escape.

use std::{mem, panic, process, time::Duration};

use pawl_api::{FinalityState, SignerState, Status};
use pawl_engine::Event;
use tracing::{Level, debug, error, info, warn};
use tracing_subscriber::{filter::Targets, fmt, prelude::*};

use crate::{
    EXIT_FLUSH_TIMEOUT, STANDARD_ERROR,
    config::{LogConfig, LogFormat, LogLevel},
};

/// How often the status is compared with the last one logged.
const STATUS_CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// How often an unchanged status is logged.
const STATUS_LOG_INTERVAL: Duration = Duration::from_secs(60);
/// Shallower reorganizations are routine at two blocks a second.
const NOTABLE_REORG_DEPTH: u64 = 10;
/// The exit code of a Rust program that panics.
const PANIC_EXIT_CODE: i32 = 101;

/// Installs the global subscriber, unless the embedding program has one, and makes a panic on any
/// task end the process. The program must flush [`STANDARD_ERROR`] before it exits.
pub fn initialize_logging(config: &LogConfig) {
    let level = match config.level {
        LogLevel::Error => Level::ERROR,
        LogLevel::Warn => Level::WARN,
        LogLevel::Info => Level::INFO,
        LogLevel::Debug => Level::DEBUG,
        LogLevel::Trace => Level::TRACE,
    };
    let layer =
        fmt::layer().with_writer(|| &*STANDARD_ERROR).with_target(false).log_internal_errors(false);
    let layer = match config.format {
        LogFormat::Text => layer.with_ansi(false).boxed(),
        LogFormat::Json => layer.json().flatten_event(true).boxed(),
    };
    // Libraries log what any client can provoke, so only their errors pass.
    let filter = Targets::new().with_default(Level::ERROR).with_target("pawl", level);
    let _ = tracing_subscriber::registry().with(layer).with(filter).try_init();
    panic::set_hook(Box::new(|panic| {
        error!(panic = panic.to_string(), "stopping after a panic");
        STANDARD_ERROR.flush_lines(EXIT_FLUSH_TIMEOUT);
        process::exit(PANIC_EXIT_CODE);
    }));
}

/// Decides which events and changes of status are worth a line.
#[derive(Default)]
pub(crate) struct Logger {
    status_check_at: Duration,
    status_log_at: Duration,
    states: Option<(FinalityState, Option<SignerState>)>,
    /// Peers can cause these at will, so only the first of each check interval is a warning.
    has_logged_fork: bool,
    has_logged_conflict: bool,
}

impl Logger {
    pub fn log_event(&mut self, event: &Event) {
        match event {
            Event::BlockMined { hash, header, transaction_count } => {
                debug!(%hash, height = header.height, transaction_count, "block mined");
            }
            Event::BlockReceived { hash, transaction_count } => {
                debug!(%hash, transaction_count, "block received");
            }
            Event::BodiesRequested { hashes } => {
                debug!(block_count = hashes.len(), "bodies requested");
            }
            Event::Reorg { depth } if *depth >= NOTABLE_REORG_DEPTH => {
                warn!(depth, "pivot chain reorganized");
            }
            Event::Reorg { depth } => debug!(depth, "pivot chain reorganized"),
            Event::ForkRefused(fork) if mem::replace(&mut self.has_logged_fork, true) => {
                debug!(tip_hash = %fork.tip_hash, "fork from below the checkpoint refused");
            }
            Event::ForkRefused(fork) => warn!(
                tip_hash = %fork.tip_hash,
                tip_height = fork.tip_height,
                own_tip_height = fork.own_tip_height,
                "fork from below the checkpoint refused"
            ),
            Event::Finalized { certificate, .. } => debug!(
                height = certificate.checkpoint.height,
                pivot_height = certificate.checkpoint.pivot_height,
                round = certificate.checkpoint.round,
                receipt_count = certificate.checkpoint.receipt_count,
                "checkpoint finalized"
            ),
            Event::Signed { kind, height, round, checkpoint_hash } => {
                debug!(?kind, height, round, %checkpoint_hash, "signature released");
            }
            Event::MemberIgnored { member, reason } => {
                info!(%member, reason, "member ignored");
            }
            Event::ConflictIgnored { height, checkpoint_hash } => {
                if !mem::replace(&mut self.has_logged_conflict, true) {
                    warn!(height, %checkpoint_hash, "conflicting certificate of an old height ignored");
                }
            }
            Event::SnapshotInstalled { height } => info!(height, "snapshot installed"),
            Event::Conflict { reason } => error!(reason, "finality stopped by a conflict"),
        }
    }

    pub fn is_status_due(&self, now: Duration) -> bool {
        now >= self.status_check_at
    }

    pub fn log_status(&mut self, now: Duration, status: &Status) {
        self.status_check_at = now + STATUS_CHECK_INTERVAL;
        (self.has_logged_fork, self.has_logged_conflict) = (false, false);
        let signer = status.signer.as_ref();
        let states = (status.finality, signer.map(|signer| signer.state));
        if self.states.replace(states) == Some(states) && now < self.status_log_at {
            return;
        }
        self.status_log_at = now + STATUS_LOG_INTERVAL;
        info!(
            finality = format_state(status.finality),
            reason = status.reason,
            checkpoint_height = status.checkpoint_height,
            tip_height = status.tip_height,
            term = status.term,
            peer_count = status.peer_count,
            signer_state = states.1.map(format_state),
            signer_reason = signer.and_then(|signer| signer.reason.as_deref()),
            seats = signer.map(|signer| signer.seats),
            "status"
        );
        if let Some(signer) = signer.filter(|signer| signer.state == SignerState::Failed) {
            error!(reason = signer.reason, "the signer has stopped signing");
        }
    }
}

/// Returns the name that a state has in JSON.
pub fn format_state(state: impl serde::Serialize) -> String {
    let value = serde_json::to_value(state).expect("a state is a unit variant");
    value.as_str().expect("a unit variant is a JSON string").to_owned()
}
