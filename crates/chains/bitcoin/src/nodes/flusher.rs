//! Decides when the enforcing node writes its blocks and its invalid marks to disk (rule B8).

use std::time::Duration;

use super::Step;
use crate::{Lane, NodeRequest, NodeRole};

const ROLE: NodeRole = NodeRole::Enforcing;
/// The node is asked to flush after this much time or this many final bytes.
const FLUSH_INTERVAL: Duration = Duration::from_secs(3600);
const MAX_UNFLUSHED_BYTES: usize = 256 << 20;
/// A flush also reads the whole set of unspent outputs, and defense invalidates blocks often.
const MIN_FLUSH_GAP: Duration = Duration::from_secs(10);

/// The first flush is due at the start. The mirror has no copy of the anchor and its ancestors, and a
/// process that restarts within each interval would otherwise never delete a body.
#[derive(Default)]
pub(super) struct Flusher {
    due_at: Duration,
    earliest_start: Duration,
    /// The newest final block that the outstanding flush covers.
    flushing_height: Option<u64>,
}

impl Flusher {
    pub fn request_flush(&mut self) {
        self.due_at = Duration::ZERO;
    }

    /// Repeats a flush whose session has ended.
    pub fn reset_session(&mut self) {
        if self.flushing_height.take().is_some() {
            self.request_flush();
        }
    }

    /// `is_synchronized` tells whether the node's tip is the mirror's.
    pub fn run_step(
        &mut self,
        Step { context, mirror, sessions, .. }: &mut Step,
        is_synchronized: bool,
    ) {
        let now = context.now;
        if sessions.take_response(ROLE, Lane::Flush).is_some() {
            mirror.flushed_height =
                mirror.flushed_height.max(self.flushing_height.take().unwrap_or(0));
            self.earliest_start = now + MIN_FLUSH_GAP;
        }
        let is_due = now >= self.due_at || mirror.finalized_bytes >= MAX_UNFLUSHED_BYTES;
        if is_due
            && is_synchronized
            && now >= self.earliest_start
            && sessions.is_idle(ROLE, Lane::Flush)
        {
            (mirror.finalized_bytes, self.due_at) = (0, now + FLUSH_INTERVAL);
            self.earliest_start = now + MIN_FLUSH_GAP;
            self.flushing_height = Some(mirror.tree.get_checkpoint().height);
            sessions.send_request(ROLE, Lane::Flush, NodeRequest::Flush);
        }
    }
}
