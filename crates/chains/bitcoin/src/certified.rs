//! Tracks the blocks that certificates name and this node lacks (rules B3 and B7).

use std::{
    collections::{BTreeSet, VecDeque},
    ops::Range,
    time::Duration,
};

use pawl_certificate::{BlockId, Hash};
use pawl_store::StoreResult;

use crate::{
    Context, RawHeader,
    certified_bodies::CertifiedBodies,
    links::MAX_HEADERS,
    mirror::{BlockTree, Mirror},
};

/// The number of unexecuted certificates whose pivot blocks are fetched.
const MAX_PIVOTS: usize = 256;
/// How long a node that may lack certificates waits for evidence that it does not.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(5);
/// A node with more unexecuted certificates than this may not have received the newest.
const MAX_NORMAL_LAG: u64 = 16;

/// What to fetch next. Any source may supply it: hashes authenticate a header, and the node a body.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Need {
    /// The headers at `heights`, of the ancestors of `tip`, or else of the anchor.
    Headers {
        tip: Option<Hash>,
        heights: Range<u64>,
    },
    Bodies(Vec<Hash>),
}

pub(crate) struct CertifiedBlocks {
    /// The checkpoint height and the pivot block of the oldest unexecuted certificates. While `signed_block`
    /// is above the base, it comes first, with the executed height.
    pivots: VecDeque<(u64, BlockId)>,
    /// [`crate::BitcoinRecovery::signed_block`], which counts as certified (rule B18).
    signed_block: Option<BlockId>,
    /// Those of `pivots` that do not descend from the base.
    conflicting_hashes: BTreeSet<Hash>,
    /// The blocks from the child of the base to one of `pivots`.
    path: VecDeque<BlockId>,
    pub bodies: CertifiedBodies,
    /// Whether this node may lack certificates that the network has.
    is_catching_up: bool,
    catch_up_start_time: Duration,
    last_lease_time: Duration,
}

impl CertifiedBlocks {
    pub fn new(now: Duration, signed_block: Option<BlockId>) -> Self {
        Self {
            pivots: VecDeque::new(),
            signed_block,
            conflicting_hashes: BTreeSet::new(),
            path: VecDeque::new(),
            bodies: CertifiedBodies::default(),
            is_catching_up: true,
            catch_up_start_time: now,
            last_lease_time: now,
        }
    }

    /// Reads the new certificates, and moves the base to the newest stored block that they fix.
    pub fn update_base(&mut self, context: &Context, mirror: &mut Mirror) -> StoreResult<()> {
        let (checkpoints, tree) = (&context.checkpoints, &mut mirror.tree);
        let (executed, certificates) = (checkpoints.get_executed(), checkpoints.get_certificates());
        while self.pivots.pop_front_if(|(height, _)| *height <= executed.height).is_some() {}
        if let Some(block) = self.get_missing_signed_block(tree) {
            self.pivots.push_front((executed.height, block));
        }
        let next_height = self.pivots.back().map_or(executed.height, |(height, _)| *height) + 1;
        if checkpoints.is_halted() {
            self.pivots.clear();
            self.path.clear();
        } else if certificates.is_trusted() && next_height <= checkpoints.get_certified_height() {
            let new =
                certificates.scan_certificates(next_height, MAX_PIVOTS - self.pivots.len())?;
            self.pivots
                .extend(new.iter().map(|it| (it.checkpoint.height, it.checkpoint.get_pivot())));
        }
        let stored_path = self.path.iter().map_while(|block| tree.find_block(&block.hash)).last();
        let stored_pivot = self.pivots.iter().rev().find_map(|(_, it)| tree.find_block(&it.hash));
        let required = executed.required_block.and_then(|hash| tree.find_block(&hash));
        if let Some(base) = stored_path.max(stored_pivot).max(required) {
            tree.set_base(base);
        }
        self.apply_signed_block(tree);
        while self.path.pop_front_if(|block| block.height <= tree.get_base().height).is_some() {}
        self.update_catch_up(context);
        Ok(())
    }

    /// Returns the signed block of a recovery, until it is the base or an ancestor of the base.
    pub fn get_missing_signed_block(&self, tree: &BlockTree) -> Option<BlockId> {
        self.signed_block.filter(|it| it.height > tree.get_base().height)
    }

    fn apply_signed_block(&self, tree: &mut BlockTree) {
        if let Some(block) = self.signed_block.and_then(|it| tree.find_block(&it.hash)) {
            tree.set_base(block);
        }
    }

    /// Rule I9. Makes the checkpoint the base, and forgets what was derived from the withdrawn one.
    pub fn withdraw_requirement(&mut self, mirror: &mut Mirror) {
        mirror.tree.reset_base();
        self.apply_signed_block(&mut mirror.tree);
        self.conflicting_hashes.clear();
        self.path.clear();
    }

    fn update_catch_up(&mut self, Context { now, lease_time, checkpoints, peers, .. }: &Context) {
        let was_paused = *lease_time
            > std::mem::replace(&mut self.last_lease_time, *lease_time) + CATCH_UP_TIMEOUT;
        if was_paused || checkpoints.count_unexecuted() > MAX_NORMAL_LAG && !checkpoints.is_halted()
        {
            (self.is_catching_up, self.catch_up_start_time) = (true, *now);
        }
        let height = checkpoints.get_certified_height();
        let is_current = || {
            peers.get_leases().is_valid(*lease_time)
                && !checkpoints.is_behind()
                && peers
                    .iter()
                    .all(|(id, it)| it.certified_height <= height || !peers.is_trusted(id))
        };
        self.is_catching_up = self.is_catching_up
            && *now < self.catch_up_start_time + CATCH_UP_TIMEOUT
            && (was_paused || !is_current());
    }

    /// Returns whether this node may lack certificates, after a start, a pause or a lag.
    pub fn is_catching_up(&self) -> bool {
        self.is_catching_up
    }

    /// Returns the time of the newest start, pause or lag.
    pub fn get_catch_up_start_time(&self) -> Duration {
        self.catch_up_start_time
    }

    /// Returns whether the enforcing node may receive blocks that no certificate covers (rule B3).
    pub fn admits_uncertified(&self, context: &Context) -> bool {
        let checkpoints = &context.checkpoints;
        !self.is_catching_up
            && (checkpoints.is_halted()
                || !checkpoints.is_behind() && !checkpoints.is_below_trusted_checkpoint())
    }

    /// Returns the greatest height that the known certificates cover, if any is unexecuted.
    pub fn get_max_height(&self) -> Option<u64> {
        self.pivots.iter().map(|(_, pivot)| pivot.height).max()
    }

    pub fn is_conflicting(&self, hash: &Hash) -> bool {
        self.conflicting_hashes.contains(hash)
    }

    /// Returns the hash of the certified or required block at `height`, if it is known.
    pub fn get_hash(&self, mirror: &Mirror, height: u64) -> StoreResult<Option<Hash>> {
        let tree = &mirror.tree;
        Ok(match height.checked_sub(tree.get_base().height + 1) {
            Some(index) => self.path.get(index as usize).map(|block| block.hash),
            None if height <= tree.get_checkpoint().height => mirror.get_chain_hash(height)?,
            None => tree.iter_blocks(height).next().map(|block| block.hash),
        })
    }

    /// Returns what to fetch next, and the checkpoint height that a source must have for it.
    pub fn get_need(&self, context: &Context, mirror: &Mirror) -> Option<(Need, u64)> {
        let heights = mirror.final_chain.get_missing_heights(MAX_HEADERS as u64);
        if !heights.is_empty() {
            return Some((Need::Headers { tip: None, heights }, 0));
        }
        let base_height = mirror.tree.get_base().height;
        let hashes = self.bodies.list_needed_hashes();
        if let Some(first_hash) = hashes.first() {
            let is_certified = self.path.back().is_some_and(|it| Some(*it) != self.signed_block);
            let height = context.checkpoints.get_executed().height + u64::from(is_certified);
            // One response is held while the node validates the one before it.
            return self
                .bodies
                .find_copy(first_hash)
                .is_none()
                .then_some((Need::Bodies(hashes), height));
        }
        let heights = base_height + 1..=base_height + MAX_HEADERS as u64;
        let (checkpoint_height, pivot) = self.pivots.iter().rev().find(|(_, pivot)| {
            self.path.is_empty()
                && heights.contains(&pivot.height)
                && !self.is_conflicting(&pivot.hash)
        })?;
        let heights = base_height + 1..pivot.height + 1;
        Some((Need::Headers { tip: Some(pivot.hash), heights }, *checkpoint_height))
    }

    /// Takes the answer to a [`Need::Headers`] with `tip`. Returns whether it was of use.
    pub fn add_headers(
        &mut self,
        mirror: &mut Mirror,
        tip: Option<Hash>,
        headers: &[RawHeader],
    ) -> StoreResult<bool> {
        let Some(tip) = tip else { return mirror.final_chain.add_ancestors(headers) };
        let Some(&(_, pivot)) = self.pivots.iter().find(|(_, pivot)| pivot.hash == tip) else {
            return Ok(false);
        };
        let (base, mut block, mut path) = (mirror.tree.get_base(), pivot, VecDeque::new());
        for header in headers.iter().rev() {
            if block.height <= base.height || header.compute_hash() != block.hash {
                break;
            }
            path.push_front(block);
            block = BlockId { height: block.height - 1, hash: header.get_parent_hash() };
        }
        if block == base {
            self.path = path;
        } else if block.height == base.height {
            self.conflicting_hashes.insert(tip);
        }
        Ok(block.height <= base.height)
    }
}
