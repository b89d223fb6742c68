//! A copy of a node's unfinalized transfers. An update reads only the blocks and transactions that are new.

use std::collections::{HashMap, HashSet};

use anyhow::{Result, ensure};
use pawl_api::{ErrorCode, limits::MAX_PAGE_SIZE, unconfirmed::*};
use pawl_certificate::{Address, Hash};
use pawl_client::Client;

/// One update reads no further block or transaction after this many transfers.
const MAX_NEW_TRANSFERS: usize = 200_000;
/// The same once this many transfers are to deposit addresses.
const MAX_DEPOSITS: usize = 100_000;
/// Above it, the transfers to other addresses are forgotten. A later registration then misses them.
const MAX_TRANSFERS: usize = 1_000_000;
/// No mempool or chain has as many pages of hashes, blocks or one block's transfers.
const MAX_PAGES: usize = 256;

struct Candidate {
    transfer: UnconfirmedTransfer,
    /// Whether its recipient is a deposit address. `None` until that is looked up.
    is_deposit: Option<bool>,
}

impl From<UnconfirmedTransfer> for Candidate {
    fn from(transfer: UnconfirmedTransfer) -> Self {
        Self { transfer, is_deposit: None }
    }
}

#[derive(Default)]
pub(super) struct NodeView {
    /// The blocks of all pages.
    pub listing: UnfinalizedBlockPage,
    /// By the hash of the pending transaction.
    mempool: HashMap<Hash, Vec<Candidate>>,
    /// By the hash of the block.
    blocks: HashMap<Hash, Vec<Candidate>>,
}

async fn fetch_hashes(client: &Client) -> Result<HashSet<Hash>> {
    let (mut hashes, mut index) = (HashSet::new(), None);
    for _ in 0..MAX_PAGES {
        let page = client.call(GetPendingHashes { index }).await?;
        hashes
            .extend(page.transaction_hashes.into_iter().take(pawl_api::limits::MAX_PAGE_RECEIPTS));
        index = page.next_index;
        if index.is_none() {
            break;
        }
    }
    Ok(hashes)
}

async fn fetch_listing(client: &Client) -> Result<UnfinalizedBlockPage> {
    let mut listing = client.call(GetUnfinalizedBlocks { height: None }).await?;
    for _ in 0..MAX_PAGES {
        let Some(height) = listing.next_height else { break };
        let page = client.call(GetUnfinalizedBlocks { height: Some(height) }).await?;
        listing.blocks.extend(page.blocks.into_iter().take(MAX_PAGE_SIZE));
        listing.next_height = page.next_height;
    }
    Ok(listing)
}

/// Returns `None` if the block has become final or has left the pivot chain.
async fn fetch_block(client: &Client, block_hash: Hash) -> Result<Option<Vec<Candidate>>> {
    let (mut candidates, mut index) = (Vec::new(), None);
    for _ in 0..MAX_PAGES {
        let page = match client.call(GetMinedTransfers { block_hash, index }).await {
            Err(error) if error.has_code(ErrorCode::NotFound) => return Ok(None),
            result => result?,
        };
        candidates.extend(page.transfers.into_iter().map(Candidate::from));
        index = page.next_index;
        if index.is_none() || candidates.len() >= MAX_TRANSFERS {
            break;
        }
    }
    Ok(Some(candidates))
}

impl NodeView {
    fn iter_candidates(&mut self) -> impl Iterator<Item = &mut Candidate> {
        self.mempool.values_mut().chain(self.blocks.values_mut()).flatten()
    }

    /// The mempool is listed before the blocks, so a transaction that is mined meanwhile is in one of them.
    pub async fn update(&mut self, client: &Client) -> Result<()> {
        let hashes = fetch_hashes(client).await?;
        self.mempool.retain(|hash, _| hashes.contains(hash));
        let new_hashes =
            Vec::from_iter(hashes.into_iter().filter(|it| !self.mempool.contains_key(it)));
        let capacity =
            if self.iter_deposits().count() < MAX_DEPOSITS { MAX_NEW_TRANSFERS } else { 0 };
        let (mut remaining, mut new_count) = (&new_hashes[..], 0);
        while !remaining.is_empty() && new_count < capacity / 2 {
            let transaction_hashes = remaining[..remaining.len().min(MAX_PAGE_SIZE)].to_vec();
            let requested_count = transaction_hashes.len();
            let page = client.call(GetPendingTransfers { transaction_hashes }).await?;
            let count = page.next_index.map_or(requested_count, |it| it as usize);
            ensure!(
                (1..=requested_count).contains(&count),
                "next_index is {count}, expected 1 to {requested_count}"
            );
            self.mempool.extend(remaining[..count].iter().map(|hash| (*hash, Vec::new())));
            (remaining, new_count) = (&remaining[count..], new_count + page.transfers.len());
            for transfer in page.transfers {
                if let Some(candidates) = self.mempool.get_mut(&transfer.transaction_hash) {
                    candidates.push(transfer.into());
                }
            }
        }

        self.listing = fetch_listing(client).await?;
        let hashes = HashSet::<_>::from_iter(self.listing.blocks.iter().map(|block| block.hash));
        self.blocks.retain(|hash, _| hashes.contains(hash));
        for &UnfinalizedBlock { hash, .. } in self.listing.blocks.iter().rev() {
            if new_count < capacity
                && !self.blocks.contains_key(&hash)
                && let Some(candidates) = fetch_block(client, hash).await?
            {
                new_count += candidates.len();
                self.blocks.insert(hash, candidates);
            }
        }
        Ok(())
    }

    /// Makes the next [`Self::classify_recipients`] look up again the recipients that `has_changed` selects.
    pub fn reset_recipients(&mut self, has_changed: impl Fn(&Address) -> bool) {
        let changed =
            self.iter_candidates().filter(|it| has_changed(&it.transfer.unconfirmed_recipient));
        changed.for_each(|candidate| candidate.is_deposit = None);
    }

    /// `select_deposits` returns the deposit addresses among those that it gets.
    pub fn classify_recipients(
        &mut self,
        select_deposits: impl FnOnce(Vec<Address>) -> Result<HashSet<Address>>,
    ) -> Result<()> {
        let mut unknown =
            Vec::from_iter(self.iter_candidates().filter(|it| it.is_deposit.is_none()));
        let addresses =
            select_deposits(unknown.iter().map(|it| it.transfer.unconfirmed_recipient).collect())?;
        for candidate in &mut unknown {
            candidate.is_deposit =
                Some(addresses.contains(&candidate.transfer.unconfirmed_recipient));
        }
        if self.iter_candidates().count() > MAX_TRANSFERS {
            for candidates in self.mempool.values_mut().chain(self.blocks.values_mut()) {
                candidates.retain(|candidate| candidate.is_deposit == Some(true));
                candidates.shrink_to_fit();
            }
        }
        Ok(())
    }

    /// Yields the transfers to deposit addresses, each with its block. A mined one may first come as pending.
    pub fn iter_deposits(
        &self,
    ) -> impl Iterator<Item = (&UnconfirmedTransfer, Option<&UnfinalizedBlock>)> {
        let pending = self.mempool.values().map(|candidates| (candidates, None));
        let mined = self
            .listing
            .blocks
            .iter()
            .filter_map(|it| Some((self.blocks.get(&it.hash)?, Some(it))));
        pending.chain(mined).flat_map(|(candidates, block)| {
            candidates
                .iter()
                .filter(|it| it.is_deposit == Some(true))
                .map(move |it| (&it.transfer, block))
        })
    }
}
