//! The number of live blocks that branch off the pivot chain at each height, with suffix sums.

use std::{collections::VecDeque, sync::Arc};

use pawl_store::{Batch, Store, StoreResult, Table};

use super::cache::CachedTable;

const PAGE_HEIGHTS: u64 = 64;
const CACHE_BYTES: usize = 64 << 10;

type Page = [u32; PAGE_HEIGHTS as usize];

pub struct SideWeights {
    pages: CachedTable<u64, Page>,
    first_page: u64,
    /// The sum of each page from `first_page` on: 22 KiB per day without finality.
    page_sums: VecDeque<u64>,
}

fn sum_weights(weights: &[u32]) -> u64 {
    weights.iter().copied().map(u64::from).sum()
}

impl SideWeights {
    /// Loads the sums for the heights from `checkpoint_height` to `tip_height`.
    pub fn open(
        store: Arc<dyn Store>,
        checkpoint_height: u64,
        tip_height: u64,
    ) -> StoreResult<Self> {
        let pages = CachedTable::<u64, Page>::new(store, Table::SideWeights, CACHE_BYTES);
        let first_page = checkpoint_height / PAGE_HEIGHTS;
        let page_sums = (first_page..=tip_height / PAGE_HEIGHTS)
            .map(|number| Ok(pages.get(number)?.map_or(0, |page| sum_weights(&*page))))
            .collect::<StoreResult<_>>()?;
        Ok(Self { pages, first_page, page_sums })
    }

    pub fn get(&self, height: u64) -> StoreResult<u64> {
        let page = self.pages.get(height / PAGE_HEIGHTS)?;
        Ok(page.map_or(0, |page| page[(height % PAGE_HEIGHTS) as usize].into()))
    }

    pub fn set(&mut self, height: u64, weight: u64) -> StoreResult<()> {
        let number = height / PAGE_HEIGHTS;
        let mut page = self.pages.get(number)?.map_or([0; PAGE_HEIGHTS as usize], |page| *page);
        let slot = &mut page[(height % PAGE_HEIGHTS) as usize];
        if u64::from(*slot) == weight {
            return Ok(());
        }
        *slot = u32::try_from(weight).expect("2^32 blocks take decades to mine");
        let offset = (number - self.first_page) as usize;
        self.page_sums.resize(self.page_sums.len().max(offset + 1), 0);
        self.page_sums[offset] = sum_weights(&page);
        self.pages.put(number, page);
        Ok(())
    }

    /// Returns the sum over `height` and all greater heights.
    pub fn sum_from(&self, height: u64) -> StoreResult<u64> {
        let number = height / PAGE_HEIGHTS;
        let offset = (number - self.first_page) as usize;
        let later_sum: u64 = self.page_sums.iter().skip(offset + 1).sum();
        let page = self.pages.get(number)?;
        let start = (height % PAGE_HEIGHTS) as usize;
        Ok(later_sum + page.map_or(0, |page| sum_weights(&page[start..])))
    }

    /// Deletes the pages that lie entirely below `checkpoint_height`.
    pub fn prune(&mut self, checkpoint_height: u64) {
        while self.first_page < checkpoint_height / PAGE_HEIGHTS {
            self.pages.delete(self.first_page);
            self.page_sums.pop_front();
            self.first_page += 1;
        }
    }

    pub fn flush(&mut self, batch: &mut Batch) {
        self.pages.flush(batch);
    }
}
