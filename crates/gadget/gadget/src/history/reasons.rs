//! Tells the operator why the node does not continue or does not prune, and what to do.

use borsh::BorshSerialize;

use super::History;
use crate::{Context, snapshot::DownloadStage};

const ARCHIVE_REMEDY: &str =
    "list a running node without history.retention in network.bootstrap_addresses";

impl<M: BorshSerialize + Clone> History<M> {
    /// Returns why the node keeps checkpoints that its retention would delete. Rule N10.
    pub fn describe_blocked_pruning(&self, context: &Context<M>) -> Option<String> {
        let height =
            self.blocked_height.filter(|_| self.archives.is_search_failing(context.lease_time))?;
        Some(match self.archives.find_missing_archive(context.lease_time, height) {
            Some(address) => format!(
                "the archive at {address} has not confirmed checkpoint {height}, and only one other has; \
                 run it without history.retention, or remove it from network.bootstrap_addresses"
            ),
            None => format!(
                "no archive has confirmed checkpoint {height}, so this node may hold its last copy; {ARCHIVE_REMEDY}"
            ),
        })
    }

    /// Returns why the node does not fetch or get the next checkpoint, if it knows a reason.
    pub fn describe_delay(&self, context: &Context<M>) -> Option<String> {
        if let Some(sync) = self.get_sync().filter(|sync| sync.is_progressing(context.now)) {
            return Some(sync.describe_progress(&context.checkpoints));
        }
        let height = self.stall.filter(|it| it.is_current(&context.checkpoints))?.height;
        Some(format!(
            "its peers have pruned checkpoint {}; {}",
            height + 1,
            self.describe_remedy(context, height)
        ))
    }

    /// Returns what continues a node whose peers have pruned the checkpoint after `height`.
    fn describe_remedy(&self, context: &Context<M>, height: u64) -> String {
        let (checkpoints, sync) = (&context.checkpoints, self.get_sync());
        let unserved_checkpoint = sync.and_then(|it| it.get_unserved_checkpoint());
        let stage = sync.and_then(|it| it.get_stage(checkpoints));
        if stage == Some(DownloadStage::Proof) {
            return format!(
                "none has proven that its snapshot contains checkpoint {height}; connect it to a node \
                 without history.retention, or keep this data_directory and start on a new one"
            );
        }
        if self.restorer.as_ref().is_some_and(|it| it.is_gap_accepted(checkpoints)) {
            if sync.is_some() && stage.is_none() && self.comparisons.is_unconfirmed(height) {
                return format!(
                    "it refuses the gap, because no peer with a snapshot has checkpoint {height} to confirm \
                     its history; connect it to a node that has both, or keep this data_directory and \
                     start on a new one"
                );
            }
            return match unserved_checkpoint {
                Some(_) => "to continue with a gap, remove trusted_checkpoint or set it to this node's last handoff",
                None => "unless one serves it, the node continues from a snapshot, with a gap",
            }
            .into();
        }
        if self.pruner.is_none() && checkpoints.get_executed().height > 0 {
            return format!(
                "connect it to a node without history.retention. If none has that checkpoint, keep \
                 data_directory and accept a gap: restart with history.retention = \"100years\" and no \
                 trusted_checkpoint above {height}"
            );
        }
        if let Some(trusted) = unserved_checkpoint {
            return format!(
                "none has served trusted_checkpoint {trusted}; keep data_directory, and set a recent \
                 trusted_checkpoint or connect it to a node without history.retention"
            );
        }
        if let Some(blocked_height) = self.blocked_height.filter(|_| sync.is_some()) {
            return format!(
                "a snapshot would delete checkpoint {blocked_height}, which no archive has confirmed; \
                 {ARCHIVE_REMEDY}, or keep this data_directory and start on a new one"
            );
        }
        "connect it to a node without history.retention, or start from a snapshot, with \
         history.retention, a new data_directory and a recent trusted_checkpoint. To keep its history, \
         restart it without history.retention"
            .into()
    }
}
