//! Follows the enforcing node's block template: the transactions that an honest miner would include.

use std::{collections::BTreeMap, mem, time::Duration};

use pawl_certificate::Hash;
use pawl_finality::inclusion::{DefenseContext, Resource};
use pawl_store::StoreResult;

use super::support::{BranchSizes, Support, is_overtaken};
use crate::{
    BlockTransaction, Context, RawTransaction, Template, inclusion::get_resource, mirror::Mirror,
};

/// The template is read this many times per `inclusion_grace`, at most once per second.
const POLLS_PER_GRACE: u32 = 10;
const MIN_POLL_INTERVAL: Duration = Duration::from_secs(1);
const MAX_REBROADCASTS_PER_POLL: usize = 1024;
/// A lower bound on the virtual size of a full block.
const BLOCK_BYTES: usize = 900_000;
/// The support that a transaction needs outside defense. A conflict in the miners' mempools can keep it out of
/// honest blocks, so a few stale blocks of an attacker must not be evidence.
const EVIDENCE_BLOCK_COUNT: u64 = 3;
/// Two honest blocks of one height arrive within this part of `inclusion_grace`, or within the minimum.
const RACES_PER_GRACE: u32 = 10;
const MIN_RACE_TIME: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Default)]
struct Entry {
    /// The number of earlier parents whose templates had the transaction.
    miss_count: u32,
    support: Support,
}

/// The candidates for rule B15's excluded transactions.
#[derive(Default)]
pub(crate) struct Displaced {
    pub transactions: Vec<(Hash, Resource)>,
    /// Whether some may be left out for the size of the template, or for too little support.
    pub is_truncated: bool,
}

#[derive(Default)]
pub(crate) struct TemplateTracker {
    poll_at: Duration,
    parent_hash: Hash,
    transactions: Vec<RawTransaction>,
    entries: BTreeMap<Hash, Entry>,
    /// The transactions that have support, and have left the template. A reorg or a fall in fees can return them.
    absent_entries: BTreeMap<Hash, Entry>,
    displaced: Displaced,
    /// The number of reorgs so far, at the newest request, and at the request of the newest template.
    reorg_count: u64,
    requested_reorg_count: u64,
    read_reorg_count: Option<u64>,
}

impl TemplateTracker {
    /// A reorg returns transactions to the mempool, so the template is read again at once.
    pub fn record_reorg(&mut self) {
        (self.reorg_count, self.poll_at) = (self.reorg_count + 1, Duration::ZERO);
    }

    /// Returns whether the template is to be read now.
    pub(super) fn start_poll(&mut self, context: &Context) -> bool {
        let is_due = context.now >= self.poll_at && !context.checkpoints.is_behind();
        if is_due {
            let grace =
                context.checkpoints.get_election().get_context().parameters.get_inclusion_grace();
            self.poll_at = context.now + MIN_POLL_INTERVAL.max(grace / POLLS_PER_GRACE);
            self.requested_reorg_count = self.reorg_count;
        }
        is_due
    }

    /// Returns the transactions that other nodes may lack, at doubling intervals of blocks.
    pub(super) fn set_template(
        &mut self,
        mirror: &Mirror,
        template: Option<Template>,
        defense: &DefenseContext,
    ) -> StoreResult<Vec<RawTransaction>> {
        let Some(Template { parent_hash, transactions }) = template else { return Ok(Vec::new()) };
        // The node has moved to a branch that the mirror has yet to follow, or is being probed.
        if mirror.tree.find_block(&parent_hash).is_some_and(|block| !mirror.tree.is_pivot(block)) {
            self.poll_at = Duration::ZERO;
            return Ok(Vec::new());
        }
        self.read_reorg_count = Some(self.requested_reorg_count);
        let has_new_parent = mem::replace(&mut self.parent_hash, parent_hash) != parent_hash;
        let (mut old_entries, mut stale, mut byte_count) =
            (mem::take(&mut self.entries), Vec::new(), 0);
        let mut branch_sizes = BranchSizes::new(&mirror.tree);
        let race_time =
            MIN_RACE_TIME.max(defense.parameters.get_inclusion_grace() / RACES_PER_GRACE);
        self.displaced = Displaced::default();
        self.transactions.clone_from(&transactions);
        for raw in transactions {
            let Ok(transaction) = BlockTransaction::decode(&mut &raw.0[..]) else { continue };
            let (hash, old_entry) = (transaction.hash, old_entries.remove(&transaction.hash));
            let mut entry =
                old_entry.or_else(|| self.absent_entries.remove(&hash)).unwrap_or_default();
            entry.miss_count += u32::from(has_new_parent && old_entry.is_some());
            byte_count += transaction.body.vsize();
            let blocks = mirror.list_containing_blocks(&hash)?;
            entry.support.add_blocks(&mut branch_sizes, &blocks);
            if !defense.tolerates_first_reorg
                && blocks.iter().any(|block| is_overtaken(&mirror.tree, *block, race_time))
            {
                entry.support.raise_to(&mirror.tree, EVIDENCE_BLOCK_COUNT);
            }
            // Honest miners differ on the worse half, so one stale block proves nothing there.
            let min_block_count = match defense.is_defending {
                true if byte_count <= BLOCK_BYTES / 2 => 1,
                true => 2,
                false => EVIDENCE_BLOCK_COUNT,
            };
            let block_count = entry.support.count_blocks(&mirror.tree);
            if block_count >= min_block_count {
                self.displaced.transactions.extend(get_resource(&transaction).map(|it| (hash, it)));
            }
            self.displaced.is_truncated |= (1..min_block_count).contains(&block_count);
            self.entries.insert(hash, entry);
            if has_new_parent
                && entry.miss_count.is_power_of_two()
                && stale.len() < MAX_REBROADCASTS_PER_POLL
            {
                stale.push(raw);
            }
        }
        self.displaced.is_truncated |= byte_count > BLOCK_BYTES / 2;
        self.absent_entries.append(&mut old_entries);
        self.absent_entries.retain(|_, entry| entry.support.count_blocks(&mirror.tree) > 0);
        Ok(stale)
    }

    pub(super) fn get_transactions(&self) -> &[RawTransaction] {
        &self.transactions
    }

    pub fn count_transactions(&self) -> usize {
        self.entries.len()
    }

    /// Returns `None` until the template has been read since the last reorg.
    pub fn get_displaced(&self) -> Option<&Displaced> {
        (self.read_reorg_count == Some(self.reorg_count)).then_some(&self.displaced)
    }
}
