//! The layouts of the blocks that this node has stored last, for peers that missed their announcements.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use pawl_certificate::Hash;
use pawl_chain::batch::BodyLayout;

use crate::gossip::BATCH_RETENTION;

const MAX_LAYOUT_BYTES: usize = 16 << 20;

#[derive(Default)]
pub(crate) struct RecentLayouts {
    layouts: BTreeMap<Hash, Arc<BodyLayout>>,
    /// When each was inserted, oldest first.
    order: VecDeque<(Duration, Hash)>,
    byte_count: usize,
}

impl RecentLayouts {
    pub fn find_layout(&self, hash: &Hash) -> Option<&Arc<BodyLayout>> {
        self.layouts.get(hash)
    }

    pub(super) fn insert_layout(&mut self, now: Duration, hash: Hash, layout: &Arc<BodyLayout>) {
        if layout.has_batches() && !self.layouts.contains_key(&hash) {
            self.layouts.insert(hash, layout.clone());
            self.order.push_back((now, hash));
            self.byte_count += layout.count_memory_bytes();
        }
        while let Some((_, hash)) = self
            .order
            .pop_front_if(|it| it.0 + BATCH_RETENTION < now || self.byte_count > MAX_LAYOUT_BYTES)
        {
            self.byte_count -= self.layouts.remove(&hash).map_or(0, |it| it.count_memory_bytes());
        }
    }
}
