//! The blocks that members have reported to a proposer. Rule A4.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
};

use pawl_certificate::{BlockId, Hash, MemberIndex, Seats};
use pawl_finality::{BlockState, WorkChain};
use pawl_store::StoreResult;

use super::fetcher::BlockFetcher;
use crate::{outbox::Outbox, view::View};

#[derive(Debug, Default)]
pub(super) struct ReportTable {
    /// Each member's newest report.
    reports: BTreeMap<MemberIndex, BlockId>,
    /// The members whose newest report skips this proposer.
    skipping_members: BTreeSet<MemberIndex>,
    /// The block that each member would require.
    selections: BTreeMap<MemberIndex, Hash>,
    has_new_selection: bool,
    fetcher: BlockFetcher,
}

impl ReportTable {
    pub fn add_report(&mut self, member: MemberIndex, block: BlockId, is_skipped: bool) {
        self.reports.insert(member, block);
        if is_skipped {
            self.skipping_members.insert(member);
        } else {
            self.skipping_members.remove(&member);
        }
    }

    pub fn add_selection(&mut self, member: MemberIndex, hash: Hash) {
        self.has_new_selection |= self.selections.insert(member, hash) != Some(hash);
    }

    /// Fetches a block that other members would require. Without it, this proposer would propose nothing,
    /// or a block that rules it out. Rule A12.
    pub fn fetch_selected_block(
        &mut self,
        view: &View,
        chain: &dyn WorkChain,
        outbox: &mut Outbox,
    ) -> StoreResult<()> {
        if mem::take(&mut self.has_new_selection) {
            let selections = self.selections.iter().map(|(member, hash)| (*member, *hash));
            weigh_blocks(view, chain, selections, &mut self.fetcher, outbox)?;
        }
        Ok(())
    }

    /// Returns whether a quorum may be skipping this proposer. Its proposal would then race the next
    /// one, and could lock half of the members on each.
    pub fn may_be_skipped(&self, view: &View) -> bool {
        let get_seats = |member: &MemberIndex| view.get_seats(*member);
        let skipping_seats: Seats = self.skipping_members.iter().map(get_seats).sum();
        skipping_seats > view.get_max_faulty_seats()
            && self.reports.keys().map(get_seats).sum::<Seats>() - skipping_seats
                <= view.get_max_faulty_seats()
    }

    /// Returns the newest block that is the reported block, or an ancestor of it, for a quorum.
    /// A member without a report counts for `default_block`, if any.
    pub fn find_covered_block(
        &mut self,
        view: &View,
        chain: &dyn WorkChain,
        default_block: Option<BlockId>,
        outbox: &mut Outbox,
    ) -> StoreResult<Option<BlockId>> {
        let blocks = self.weigh_reported_blocks(view, chain, default_block, outbox)?;
        let quorum = view.committee.get_quorum();
        let mut seats = 0;
        let reaches_quorum = |(_, block_seats): &(&BlockId, &Seats)| {
            seats += **block_seats;
            seats >= quorum
        };
        let Some((block, _)) = blocks.iter().rev().find(reaches_quorum) else { return Ok(None) };
        // A binary search, since the parent of a covered block is covered. Without a fork among
        // the reports, the first probe succeeds.
        let (mut lowest, mut highest) = (view.context.get_parent_pivot().height + 1, block.height);
        let (mut height, mut covered_block) = (highest, None);
        while lowest <= highest {
            let mut ancestor_seats = BTreeMap::<Hash, Seats>::new();
            for (block, seats) in blocks.range(BlockId { height, hash: Hash::ZERO }..) {
                if let Some(hash) = chain.get_ancestor(&block.hash, height)? {
                    *ancestor_seats.entry(hash).or_default() += seats;
                }
            }
            if let Some((hash, _)) = ancestor_seats.into_iter().find(|(_, seats)| *seats >= quorum)
            {
                covered_block = Some(BlockId { height, hash });
                lowest = height + 1;
            } else {
                highest = height - 1;
            }
            height = lowest.midpoint(highest);
        }
        Ok(covered_block)
    }

    /// Returns the live reported blocks with their seats, once the reports have quorum weight.
    /// The live `default_block` gets all other seats.
    fn weigh_reported_blocks(
        &mut self,
        view: &View,
        chain: &dyn WorkChain,
        default_block: Option<BlockId>,
        outbox: &mut Outbox,
    ) -> StoreResult<BTreeMap<BlockId, Seats>> {
        let reported_seats: Seats = self.reports.keys().map(|&member| view.get_seats(member)).sum();
        if reported_seats < view.committee.get_quorum() && default_block.is_none() {
            return Ok(BTreeMap::new());
        }
        let reports = self.reports.iter().map(|(member, block)| (*member, block.hash));
        let mut blocks = weigh_blocks(view, chain, reports, &mut self.fetcher, outbox)?;
        if let Some(block) = default_block {
            *blocks.entry(block).or_default() += view.committee.get_total_seats() - reported_seats;
        }
        Ok(blocks)
    }
}

/// Returns the live ones of `named_blocks` with their seats. If an honest member has named a missing
/// block, it fetches the missing one with the most seats.
fn weigh_blocks(
    view: &View,
    chain: &dyn WorkChain,
    named_blocks: impl Iterator<Item = (MemberIndex, Hash)>,
    fetcher: &mut BlockFetcher,
    outbox: &mut Outbox,
) -> StoreResult<BTreeMap<BlockId, Seats>> {
    let mut weighted_blocks = BTreeMap::new();
    for (member, hash) in named_blocks {
        weighted_blocks.entry(hash).or_insert((0, member)).0 += view.get_seats(member);
    }
    let (mut live_blocks, mut missing_blocks) = (BTreeMap::new(), Vec::new());
    for (hash, (seats, member)) in weighted_blocks {
        match chain.get_block_state(&hash)? {
            BlockState::Live { height, .. } => {
                live_blocks.insert(BlockId { height, hash }, seats);
            }
            BlockState::Missing => missing_blocks.push((seats, hash, member)),
            BlockState::NotLive => {}
        }
    }
    let missing_seats: Seats = missing_blocks.iter().map(|(seats, ..)| seats).sum();
    if missing_seats > view.get_max_faulty_seats()
        && let Some((_, hash, member)) = missing_blocks.into_iter().max()
    {
        fetcher.fetch_block(view, hash, member, outbox);
    }
    Ok(live_blocks)
}
