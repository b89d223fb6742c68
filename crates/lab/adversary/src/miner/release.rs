//! Publishes the miner's blocks and measures the effect.

use std::{mem, sync::Arc, time::Duration};

use pawl_certificate::{BlockId, Hash, hash_value};
use pawl_chain::{
    Block, Transaction,
    batch::{BatchedBody, BodyLayout, split_into_batches},
};
use pawl_engine::{Announcement, DagMessage, Event, Message, Output};

use super::{
    MinerResult,
    context::{Context, Fork},
};
use crate::{Activity, Release};

/// A node keeps only the last few offers of one frame.
const ANNOUNCEMENTS_PER_FRAME: usize = 4;
const TRANSACTIONS_PER_FRAME: usize = 256;

/// Further announcements of a released tip.
pub(super) struct Replay {
    pub tip: BlockId,
    pub next_time: Duration,
    pub interval: Duration,
    pub remaining_count: u32,
}

/// The wrapped engine cannot serve a new batch, so a peer would ask for it in vain.
fn create_announcement(Block { header, transactions }: &Block) -> Announcement {
    let BatchedBody { layout, new_count, .. } = BatchedBody::new(transactions);
    let layout =
        if new_count == 0 { layout } else { BodyLayout::without_batches(layout.transaction_count) };
    Announcement { header: header.clone(), layout: layout.into() }
}

impl Context {
    /// Publishes the blocks of `fork`, which then continues from its tip.
    pub fn release_fork(&mut self, fork: &mut Fork) -> MinerResult {
        let Fork { base, blocks } = mem::replace(fork, Fork::new(fork.get_tip()));
        let (Some(first), Some(&tip)) = (blocks.first(), blocks.last()) else { return Ok(()) };
        let (fork_point, branch_root) = self.find_fork_point(base)?;
        let public_tip = self.get_dag().get_tip();
        let public_weight = self.measure_public_weight(fork_point)?;
        let is_live = self.is_extendable(base)?;

        for id in &blocks {
            let Some(own) = self.own_blocks.get_mut(&id.hash) else { continue };
            own.is_released = true;
            let dag = &mut self.engine.get_backend_mut().mirror.dag;
            if is_live
                && dag.get_status(&id.hash)?.is_none()
                && let Ok(insertion) = dag.insert_block(&own.block)?
            {
                let (transaction_count, depth) =
                    (own.block.transactions.len(), insertion.reorg_depth);
                let event = Event::BlockReceived { hash: id.hash, transaction_count };
                self.outputs.push_back(Output::Event(event));
                self.outputs.extend((depth > 0).then_some(Output::Event(Event::Reorg { depth })));
            }
        }
        let peer_count = self.announce_blocks(self.select_announced(&blocks));

        let block_count = blocks.len() as u64;
        let branch_weight = self.get_weight(&branch_root.unwrap_or(first.hash))?;
        let release = Release {
            fork_point,
            tip,
            block_count,
            fork_weight: branch_weight.max(block_count),
            public_weight,
            public_depth: public_tip.height.saturating_sub(fork_point.height),
            displaced_depth: public_tip.height - self.find_fork_point(public_tip)?.0.height,
            finalized_height: self.get_dag().get_checkpoint().height,
            is_live,
            peer_count,
        };
        self.report_activity(Activity::Released(release));
        Ok(())
    }

    /// Mines and publishes one child of the public block `base`.
    pub fn publish_block(
        &mut self,
        base: BlockId,
        references: Vec<Hash>,
        body: Vec<Transaction>,
    ) -> MinerResult<BlockId> {
        let block =
            self.mine_block(base, references, body, self.mining_time.saturating_sub(self.origin));
        self.release_fork(&mut Fork { base, blocks: vec![block] })?;
        Ok(block)
    }

    /// Sends `transactions` to every peer, bypassing the miner's mempool.
    pub fn relay_transactions(&mut self, transactions: &[Transaction]) {
        for &connection in &self.peers {
            for batch in transactions.chunks(TRANSACTIONS_PER_FRAME).flat_map(split_into_batches) {
                let messages = vec![Message::Chain(DagMessage::push_transactions(batch))];
                self.outputs.push_back(Output::Send { connection, messages });
            }
        }
    }

    /// Returns [`Release::public_weight`] for the pivot block `fork_point`.
    pub fn measure_public_weight(&self, fork_point: BlockId) -> MinerResult<u64> {
        if self.is_extendable(fork_point)? {
            return Ok(self
                .get_competing_block(fork_point)?
                .map_or(0, |competitor| competitor.weight));
        }
        let (dag, mut weight) = (self.get_dag(), 0);
        for height in fork_point.height + 1..=dag.get_tip().height {
            if let Some(hash) = dag.get_pivot_hash(height)? {
                weight += dag.get_epoch(&hash)?.map_or(0, |epoch| epoch.len() as u64);
            }
        }
        Ok(weight)
    }

    pub fn has_pending_replays(&self) -> bool {
        !self.replays.is_empty()
    }

    pub fn replay_releases(&mut self) {
        for mut replay in mem::take(&mut self.replays) {
            if replay.next_time <= self.now && replay.remaining_count > 0 {
                let peer_count = self.announce_blocks(&[replay.tip]);
                self.report_activity(Activity::Replayed { tip: replay.tip, peer_count });
                replay.next_time = self.now + replay.interval;
                replay.remaining_count -= 1;
            }
            if replay.remaining_count > 0 {
                self.replays.push(replay);
            }
        }
    }

    /// Returns the last of `blocks` if all others are in its past, because peers fetch those.
    /// Otherwise returns all, so that sibling leaves arrive after their parent and need no fetch.
    fn select_announced<'a>(&self, blocks: &'a [BlockId]) -> &'a [BlockId] {
        let is_dependency = |pair: &[BlockId]| {
            self.own_blocks.get(&pair[1].hash).is_some_and(|own| {
                own.block.header.iter_dependencies().any(|hash| *hash == pair[0].hash)
            })
        };
        if blocks.windows(2).all(is_dependency) { &blocks[blocks.len() - 1..] } else { blocks }
    }

    /// Returns the number of recipients.
    fn announce_blocks(&mut self, blocks: &[BlockId]) -> usize {
        let announcements: Vec<Message> = blocks
            .iter()
            .filter_map(|id| self.own_blocks.get(&id.hash))
            .map(|own| create_announcement(&own.block))
            .map(|announcement| Message::Chain(DagMessage::Announce(Arc::new(announcement))))
            .collect();
        let mut recipients = Vec::from_iter(self.peers.iter().copied());
        if let Some(count) = self.announced_peer_count {
            let time_ns = self.now.as_nanos();
            recipients.sort_by_cached_key(|it| hash_value("pawl/adversary", &(time_ns, it.0)));
            recipients.truncate(count);
        }
        for &connection in &recipients {
            for frame in announcements.chunks(ANNOUNCEMENTS_PER_FRAME) {
                self.outputs.push_back(Output::Send { connection, messages: frame.to_vec() });
            }
        }
        recipients.len()
    }
}
