//! Follows the enforcing node's block template: the transactions that an honest miner would include.

use std::{collections::BTreeMap, time::Duration};

use pawl_certificate::Hash;
use pawl_finality::inclusion::Resource;

use crate::{BlockTransaction, Context, RawTransaction, Template, inclusion::get_resource};

/// The template is read this many times per `inclusion_grace`, at most once per second.
const POLLS_PER_GRACE: u32 = 10;
const MIN_POLL_INTERVAL: Duration = Duration::from_secs(1);
const MAX_REBROADCASTS_PER_POLL: usize = 1024;
/// A lower bound on the size of a block's transactions, without witnesses.
const BLOCK_BYTES: usize = 900_000;

#[derive(Default)]
pub(crate) struct TemplateTracker {
    poll_at: Duration,
    parent_hash: Hash,
    /// For each transaction of the template, the number of earlier parents whose templates had it.
    miss_counts: BTreeMap<Hash, u32>,
    /// The transactions in the best half of a block, in order, and what each consumes.
    best_half: Vec<(Hash, Resource)>,
}

impl TemplateTracker {
    /// Returns whether the template is to be read now.
    pub(super) fn start_poll(&mut self, context: &Context) -> bool {
        let is_due = context.now >= self.poll_at && !context.checkpoints.is_behind();
        if is_due {
            let grace =
                context.checkpoints.get_election().get_context().parameters.get_inclusion_grace();
            self.poll_at = context.now + MIN_POLL_INTERVAL.max(grace / POLLS_PER_GRACE);
        }
        is_due
    }

    /// Returns the transactions that other nodes may lack, at doubling intervals of blocks.
    pub(super) fn set_template(
        &mut self,
        template: Option<Template>,
    ) -> Vec<(Hash, RawTransaction)> {
        let Some(Template { parent_hash, transactions }) = template else { return Vec::new() };
        let has_new_parent = std::mem::replace(&mut self.parent_hash, parent_hash) != parent_hash;
        let (old_counts, mut stale, mut byte_count) =
            (std::mem::take(&mut self.miss_counts), Vec::new(), 0);
        self.best_half.clear();
        for raw in transactions {
            let decoded = BlockTransaction::decode(&mut &raw.0[..]).ok();
            let Some(transaction) = decoded.filter(|it| !it.is_integration) else { continue };
            let hash = transaction.hash;
            byte_count += transaction.body.vsize();
            if byte_count <= BLOCK_BYTES / 2 {
                self.best_half.extend(get_resource(&transaction).map(|resource| (hash, resource)));
            }
            let count = old_counts.get(&hash).map_or(0, |count| count + u32::from(has_new_parent));
            self.miss_counts.insert(hash, count);
            if has_new_parent && count.is_power_of_two() && stale.len() < MAX_REBROADCASTS_PER_POLL
            {
                stale.push((hash, raw));
            }
        }
        stale
    }

    pub fn count_transactions(&self) -> usize {
        self.miss_counts.len()
    }

    pub fn get_best_half(&self) -> &[(Hash, Resource)] {
        &self.best_half
    }
}
