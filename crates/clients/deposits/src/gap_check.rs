//! Finds the checkpoints after the cursor that every listed node has pruned, which only `skip` gives up.

use std::ops::Range;

use futures::FutureExt;
use pawl_client::StreamHealth;
use tokio::{runtime::Handle, task::JoinHandle};

use crate::{nodes::Nodes, position::Position, state::State};

#[derive(Default)]
pub(crate) struct GapCheck {
    request: Option<JoinHandle<Range<Position>>>,
}

impl GapCheck {
    /// Asks the nodes in the background while all of them fail the stream. Returns a new value for `state.gap`.
    /// A gap has no checkpoint above `trusted_height`, which precedes the committee record: a false claim
    /// would otherwise let `skip` give up future deposits.
    pub fn find_update(
        &mut self,
        state: &State,
        trusted_height: u64,
        health: &StreamHealth,
        nodes: &Nodes,
        runtime: &Handle,
    ) -> Option<Range<Position>> {
        let Some(request) = &mut self.request else {
            let (start, nodes) = (state.get_next_position(), nodes.clone());
            let find_gap = async move {
                let claimed_end = nodes.find_sources(start.height).await.pruned_end;
                start..Position { height: claimed_end.min(trusted_height + 1), ..start }
            };
            let is_stalled = start.height <= trusted_height
                && health.nodes.iter().all(|it| matches!(it.outcome, Some(Err(_))));
            self.request = is_stalled.then(|| runtime.spawn(find_gap));
            return None;
        };
        let gap = request.now_or_never()?.ok();
        self.request = None;
        gap.filter(|it| !it.is_empty() && state.gap.as_ref() != Some(it))
    }
}
