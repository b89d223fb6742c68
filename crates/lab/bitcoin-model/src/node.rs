//! The block index, fork choice and requests of the model. Every block has the same work.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    sync::Arc,
};

use bitcoin::{Amount, Block, Transaction, consensus::deserialize_partial};
use pawl_bitcoin::{
    Branch, NodeReport, NodeRequest, NodeResponse, RawBlock, RawTransaction, Refusal, SubmitResult,
    Template,
};
use pawl_certificate::{BlockId, Hash};

use crate::{
    BlockBuilder,
    builder::has_model_work,
    mempool::{MISSING_INPUT_REASON, Mempool, MempoolPolicy, ModelTransaction, SpendSet},
    mweb::{MwebPart, read_extension},
};

/// Bytes after the transactions are kept as an extension block if they start with this one.
pub const EXTENSION_MARKER: u8 = 1;
/// A copy of a block that ends with these bytes fails to connect, and is then discarded without a mark. Litecoin
/// Core 0.21.5 is meant to treat an altered MWEB input so. The contract test does not cover it.
pub const ALTERED_EXTENSION: [u8; 8] = *b"\x01altered";
/// That of every block in regtest.
const BLOCK_WORK: u128 = 2;
const MAX_REWARD: Amount = Amount::from_int_btc(100);
/// `invalidateblock` returns only the transactions of this many blocks to the mempool.
const MAX_RETURNED_BLOCKS: usize = 10;
/// A node sends one announcement of up to this many transactions per pass of its message thread.
pub const MAX_ANNOUNCED_TRANSACTIONS: usize = 35;
const MAX_TEMPLATE_BYTES: usize = 1_000_000;

/// One step of the active chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TipChange {
    Connected(BlockId),
    Disconnected(BlockId),
}

struct StoredBlock {
    id: BlockId,
    parent_hash: Hash,
    /// Among blocks of equal height, the one with the least number wins.
    sequence: usize,
    raw: RawBlock,
    transactions: Vec<ModelTransaction>,
    has_valid_reward: bool,
}

/// What a node has on disk after a flush.
#[derive(Clone, Default)]
struct Index {
    blocks: BTreeMap<Hash, Arc<StoredBlock>>,
    /// Parents and children.
    edges: BTreeSet<(Hash, Hash)>,
    /// The blocks that are not marked invalid, best first.
    candidates: BTreeSet<(Reverse<u64>, usize, Hash)>,
    /// These and their descendants are no candidates until another copy is submitted.
    discarded_hashes: BTreeSet<Hash>,
}

impl StoredBlock {
    fn get_rank(&self) -> (Reverse<u64>, usize, Hash) {
        (Reverse(self.id.height), self.sequence, self.id.hash)
    }
}

impl Index {
    fn iter_children(&self, hash: Hash) -> impl Iterator<Item = Hash> {
        self.edges.range((hash, Hash::ZERO)..=(hash, Hash([0xff; 32]))).map(|(_, child)| *child)
    }

    fn get_data(&self, hash: &Hash) -> Option<RawBlock> {
        self.blocks
            .get(hash)
            .filter(|_| !self.discarded_hashes.contains(hash))
            .map(|it| it.raw.clone())
    }

    fn is_invalid(&self, hash: &Hash) -> bool {
        !self.candidates.contains(&self.blocks[hash].get_rank())
    }

    /// Sets the mark of the block `hash` and of its descendants.
    fn set_invalid(&mut self, hash: Hash, is_invalid: bool) {
        let mut hashes = vec![hash];
        while let Some(hash) = hashes.pop() {
            let rank = self.blocks[&hash].get_rank();
            _ = if is_invalid {
                self.candidates.remove(&rank)
            } else {
                self.candidates.insert(rank)
            };
            hashes.extend(self.iter_children(hash));
        }
    }
}

pub struct ModelNode {
    index: Index,
    flushed_index: Index,
    active: Vec<Arc<StoredBlock>>,
    spends: SpendSet,
    mempool: Mempool,
    /// The MWEB transactions that the mempool has had, in that order. No block can restore one.
    mweb_cache: Vec<(Hash, ModelTransaction)>,
    deprioritized_hashes: Vec<Hash>,
    tip_changes: Vec<TipChange>,
    reports: Vec<NodeReport>,
    unannounced_hashes: VecDeque<Hash>,
}

impl Default for ModelNode {
    /// Returns a node that has only block 0.
    fn default() -> Self {
        let (id, raw) = BlockBuilder::new(BlockId { height: 0, hash: Hash::ZERO }, 0).mine_block();
        let id = BlockId { height: 0, ..id };
        let genesis = StoredBlock {
            id,
            parent_hash: Hash::ZERO,
            sequence: 0,
            raw,
            transactions: Vec::new(),
            has_valid_reward: true,
        };
        let mut index = Index::default();
        index.candidates.insert(genesis.get_rank());
        index.blocks.insert(id.hash, Arc::new(genesis));
        Self::open(index)
    }
}

impl ModelNode {
    fn open(index: Index) -> Self {
        let genesis = index.blocks.values().find(|block| block.id.height == 0).cloned();
        let mut node = Self {
            flushed_index: index.clone(),
            index,
            active: Vec::from_iter(genesis),
            spends: SpendSet::default(),
            mempool: Mempool::default(),
            mweb_cache: Vec::new(),
            deprioritized_hashes: Vec::new(),
            tip_changes: Vec::new(),
            reports: Vec::new(),
            unannounced_hashes: VecDeque::new(),
        };
        node.activate_best_chain();
        (node.tip_changes, node.reports) = Default::default();
        node
    }

    /// Returns the node as it starts after being killed: without its mempool, and without the blocks
    /// and the invalid marks since its last flush.
    pub fn restart_after_crash(&self) -> Self {
        Self::open(self.flushed_index.clone())
    }

    /// Returns the node as it starts with `-reindex`: with all its blocks, and no invalid mark.
    pub fn restart_with_reindex(&self) -> Self {
        let candidates = self.index.blocks.values().map(|block| block.get_rank()).collect();
        Self::open(Index { candidates, ..self.index.clone() })
    }

    pub fn get_tip(&self) -> BlockId {
        self.active.last().expect("block 0 is never disconnected").id
    }

    pub fn get_active_hash(&self, height: u64) -> Option<Hash> {
        self.active.get(height as usize).map(|block| block.id.hash)
    }

    /// Returns whether the node has stored the block `hash` and has not marked it invalid.
    pub fn is_candidate(&self, hash: &Hash) -> bool {
        self.index.blocks.contains_key(hash) && !self.index.is_invalid(hash)
    }

    pub fn count_blocks(&self) -> usize {
        self.index.blocks.len()
    }

    pub fn has_transaction(&self, hash: &Hash) -> bool {
        self.mempool.get_transaction(hash).is_some()
    }

    /// Returns what a block has of up to `limit` transactions of the mempool, oldest first, outside MWEB.
    pub fn list_transactions(&self, limit: usize) -> Vec<Transaction> {
        self.mempool
            .transactions
            .iter()
            .take(limit)
            .filter_map(ModelTransaction::decode_body)
            .collect()
    }

    /// Returns the extension block for [`Self::list_transactions`], if they need one.
    pub fn create_extension(&self, limit: usize) -> Option<MwebPart> {
        let mut extension = None::<MwebPart>;
        for part in self.mempool.transactions.iter().take(limit).flat_map(|it| &it.mweb_part) {
            extension.get_or_insert_default().extend(part);
        }
        extension
    }

    /// Returns whether the active chain has the MWEB output `id`, spent or not.
    pub fn has_mweb_output(&self, id: &Hash) -> bool {
        let parts =
            self.active.iter().filter_map(|block| block.transactions.last()?.mweb_part.as_ref());
        parts.flat_map(|it| it.list_output_ids()).any(|it| it == *id)
    }

    /// Puts the transaction `hash` last in templates, as the lowest fee would.
    pub fn deprioritize_transaction(&mut self, hash: Hash) {
        self.deprioritized_hashes.push(hash);
    }

    fn create_template(&self) -> Template {
        let mut transactions = Vec::from_iter(&self.mempool.transactions);
        transactions
            .sort_by_key(|it| self.deprioritized_hashes.iter().rposition(|hash| *hash == it.hash));
        let mut byte_count = 0;
        let strip_mweb_part = |it: &&ModelTransaction| match it.mweb_part {
            Some(_) => it.decode_body().as_ref().map(RawTransaction::encode),
            None => Some(it.raw.clone()),
        };
        let transactions = transactions.iter().filter_map(strip_mweb_part).take_while(|raw| {
            byte_count += raw.0.len();
            byte_count <= MAX_TEMPLATE_BYTES
        });
        Template { parent_hash: self.get_tip().hash, transactions: transactions.collect() }
    }

    pub fn take_tip_changes(&mut self) -> Vec<TipChange> {
        mem::take(&mut self.tip_changes)
    }

    /// Evicts the transactions that `policy` refuses, as a full mempool does. A restart resets it.
    pub fn set_policy(&mut self, policy: MempoolPolicy) {
        self.mempool.policy = policy;
        self.mempool.rebuild((&self.spends, self.get_tip().height), [].into_iter());
    }

    /// Returns the next announcement of transactions. One that has left the mempool is skipped.
    pub fn take_announcement(&mut self) -> Vec<Hash> {
        let hashes = std::iter::from_fn(|| self.unannounced_hashes.pop_front());
        let hashes = hashes.filter(|hash| self.mempool.get_transaction(hash).is_some());
        hashes.take(MAX_ANNOUNCED_TRANSACTIONS).collect()
    }

    pub fn has_announcements(&self) -> bool {
        !self.unannounced_hashes.is_empty()
    }

    /// A node queues announcements per connection, so a new one has none.
    pub fn discard_announcements(&mut self) {
        self.unannounced_hashes.clear();
    }

    /// Returns the blocks that the node has announced to its peers since the last call.
    pub fn take_reports(&mut self) -> Vec<NodeReport> {
        mem::take(&mut self.reports)
    }

    pub fn execute_request(&mut self, request: NodeRequest) -> NodeResponse {
        match request {
            NodeRequest::GetTip => NodeResponse::Tip(self.get_tip()),
            NodeRequest::GetHeaders(heights) => {
                let get_header = |height: u64| self.active.get(height as usize)?.raw.get_header();
                NodeResponse::Headers(heights.into_iter().map(get_header).collect())
            }
            NodeRequest::GetBlocks(hashes) => {
                NodeResponse::Blocks(hashes.iter().map(|hash| self.index.get_data(hash)).collect())
            }
            NodeRequest::SubmitBlocks(blocks) => {
                let results = blocks.iter().map(|block| self.submit_block(block)).collect();
                NodeResponse::Submitted { results, tip: self.get_tip() }
            }
            NodeRequest::ImportBlock(block) => {
                let result = self.submit_block(&block);
                let block = block.compute_hash().and_then(|hash| self.index.get_data(&hash));
                NodeResponse::Imported { result, tip: self.get_tip(), block }
            }
            NodeRequest::InvalidateBlock(hash) => {
                self.invalidate_block(hash);
                NodeResponse::Tip(self.get_tip())
            }
            NodeRequest::ReconsiderBlock(hash) => {
                self.reconsider_block(hash);
                NodeResponse::Tip(self.get_tip())
            }
            NodeRequest::ListBranches { min_tip_height, root_heights } => {
                let mut branches = self.list_branches(min_tip_height);
                branches.retain(|branch| root_heights.contains(&branch.root.height));
                NodeResponse::Branches(branches)
            }
            NodeRequest::GetChainWork(hashes) => {
                let get_work = |hash| {
                    Some(BLOCK_WORK * u128::from(self.index.blocks.get(hash)?.id.height + 1))
                };
                NodeResponse::ChainWork(hashes.iter().map(get_work).collect())
            }
            NodeRequest::ListTips { min_height } => {
                NodeResponse::Tips(self.list_branches(min_height).iter().map(|it| it.tip).collect())
            }
            NodeRequest::GetAncestors { hash, count } => {
                let get_parent = |hash: &Hash| Some(self.index.blocks.get(hash)?.parent_hash);
                let hashes = std::iter::successors(get_parent(&hash), get_parent);
                NodeResponse::Hashes(hashes.filter(|it| *it != Hash::ZERO).take(count).collect())
            }
            NodeRequest::ListMempool => {
                NodeResponse::Hashes(self.mempool.transactions.iter().map(|it| it.hash).collect())
            }
            NodeRequest::AdmitTransactions(transactions) => {
                let results =
                    Vec::from_iter(transactions.iter().map(|it| self.accept_transaction(it)));
                NodeResponse::Admitted {
                    refusals: results.iter().map(|it| it.err().map(String::from)).collect(),
                    transactions: self.mempool.list_packages(results.iter().flatten().copied()),
                    tip: self.get_tip(),
                }
            }
            NodeRequest::GetTransactions(hashes) => {
                let get_transaction = |hash| Some(self.mempool.get_transaction(hash)?.raw.clone());
                NodeResponse::Transactions(hashes.iter().map(get_transaction).collect())
            }
            NodeRequest::GetLocalTransactions(hashes) => {
                let is_local =
                    |hash: &Hash| self.mempool.get_transaction(hash).is_some_and(|it| it.is_local);
                NodeResponse::LocalTransactions(
                    self.mempool.list_packages(hashes.into_iter().filter(is_local)),
                )
            }
            NodeRequest::SendTransactions(transactions) => NodeResponse::Sent(
                transactions.iter().map(|it| self.submit_transaction(it)).collect(),
            ),
            NodeRequest::GetTemplate => NodeResponse::Template(Some(self.create_template())),
            NodeRequest::Flush => {
                self.flushed_index = self.index.clone();
                NodeResponse::Flushed
            }
        }
    }

    /// Returns the hash of `raw` if the mempool now has those bytes.
    pub fn send_transaction(&mut self, raw: &RawTransaction) -> Option<Hash> {
        self.submit_transaction(raw).ok()
    }

    fn submit_transaction(&mut self, raw: &RawTransaction) -> Result<Hash, Refusal> {
        match self.accept_transaction(raw) {
            Ok(hash) if self.mempool.get_transaction(&hash).is_some_and(|it| it.raw == *raw) => {
                Ok(hash)
            }
            Err(MISSING_INPUT_REASON) => Err(Refusal::MissingInput),
            _ => Err(Refusal::Other),
        }
    }

    /// Any witness is accepted for a hash that the mempool has.
    fn accept_transaction(&mut self, raw: &RawTransaction) -> Result<Hash, &'static str> {
        let transaction = ModelTransaction::decode(raw).ok_or("TX decode failed")?;
        let hash = transaction.hash;
        if !self.mempool.mark_local(&hash) {
            let kernel_hash = transaction.mweb_part.as_ref().map(|it| it.list_kernel_hashes()[0]);
            let cache_entry = kernel_hash.map(|it| (it, transaction.clone()));
            self.mempool.submit_transaction((&self.spends, self.get_tip().height), transaction)?;
            self.mweb_cache.extend(cache_entry);
            self.mempool.mark_local(&hash);
            self.unannounced_hashes.push_back(hash);
        }
        Ok(hash)
    }

    pub fn submit_block(&mut self, raw: &RawBlock) -> SubmitResult {
        match self.store_block(raw) {
            Err(reason) => SubmitResult::Rejected(reason.into()),
            Ok(hash) => match self.activate_best_chain().contains(&hash) {
                true => SubmitResult::Rejected("bad-block".into()),
                false => SubmitResult::Stored,
            },
        }
    }

    fn store_block(&mut self, raw: &RawBlock) -> Result<Hash, &'static str> {
        let (block, length, extension) = match deserialize_partial::<Block>(&raw.0) {
            Ok((block, length)) => (block, length, None),
            Err(_) => {
                let (block, extension) = read_extension(raw).ok_or("Block decode failed")?;
                (block, raw.0.len(), Some(extension))
            }
        };
        let header = raw.get_header().expect("a decoded block has a header");
        let (hash, parent_hash, index) =
            (header.compute_hash(), header.get_parent_hash(), &mut self.index);
        if index.get_data(&hash).is_some() {
            return if index.is_invalid(&hash) { Err("duplicate-invalid") } else { Ok(hash) };
        }
        has_model_work(&header).then_some(()).ok_or("high-hash")?;
        block.check_merkle_root().then_some(()).ok_or("bad-txnmrklroot")?;
        let parent = index.blocks.get(&parent_hash).ok_or("prev-blk-not-found")?;
        (!index.is_invalid(&parent_hash)).then_some(()).ok_or("bad-prevblk")?;
        let mut transactions = Vec::from_iter(block.txdata.iter().map(ModelTransaction::from));
        transactions
            .last_mut()
            .zip(extension)
            .into_iter()
            .for_each(|(it, part)| it.set_mweb_part(part));
        let is_final = transactions.iter().all(|it| it.min_tip_height <= parent.id.height);
        is_final.then_some(()).ok_or("bad-txns-nonfinal")?;
        let block = StoredBlock {
            id: BlockId { height: parent.id.height + 1, hash },
            parent_hash,
            sequence: index.blocks.len(),
            raw: if raw.0.get(length).is_none_or(|byte| *byte == EXTENSION_MARKER) {
                raw.clone()
            } else {
                RawBlock(raw.0[..length].into())
            },
            transactions,
            has_valid_reward: block.txdata[0].output.iter().map(|it| it.value).sum::<Amount>()
                <= MAX_REWARD,
        };
        index.edges.insert((parent_hash, hash));
        index.blocks.insert(hash, Arc::new(block));
        index.discarded_hashes.remove(&hash);
        index.set_invalid(hash, false);
        Ok(hash)
    }

    fn is_active(&self, block: BlockId) -> bool {
        self.get_active_hash(block.height) == Some(block.hash)
    }

    fn invalidate_block(&mut self, hash: Hash) {
        let Some(id) = self.index.blocks.get(&hash).map(|block| block.id) else { return };
        let mut disconnected = Vec::new();
        while self.is_active(id) {
            disconnected.push(self.disconnect_tip());
        }
        // The mempool follows the lower tip before the node switches to another branch.
        if !disconnected.is_empty() {
            disconnected.truncate(MAX_RETURNED_BLOCKS);
            self.return_transactions(&disconnected);
        }
        self.index.set_invalid(hash, true);
        self.activate_best_chain();
    }

    fn reconsider_block(&mut self, hash: Hash) {
        let mut ancestor = self.index.blocks.get(&hash).cloned();
        ancestor.iter().for_each(|_| self.index.set_invalid(hash, false));
        while let Some(block) = ancestor.filter(|block| !self.is_active(block.id)) {
            self.index.candidates.insert(block.get_rank());
            ancestor = self.index.blocks.get(&block.parent_hash).cloned();
        }
        self.activate_best_chain();
    }

    /// Returns the blocks that lead from the active chain to the block `hash`, newest first.
    fn list_side_path(&self, hash: &Hash) -> Vec<Arc<StoredBlock>> {
        let ancestors = std::iter::successors(self.index.blocks.get(hash), |it| {
            self.index.blocks.get(&it.parent_hash)
        });
        ancestors.take_while(|block| !self.is_active(block.id)).cloned().collect()
    }

    fn list_branches(&self, min_height: u64) -> Vec<Branch> {
        let tips = self.index.blocks.values().map(|block| block.id);
        let tips = tips.filter(|it| {
            it.height >= min_height && self.index.iter_children(it.hash).next().is_none()
        });
        let create_branch = |tip: BlockId| {
            let path = self.list_side_path(&tip.hash);
            let hashes = path.iter().map(|block| block.id.hash).collect();
            Some(Branch { root: path.last()?.id, tip, hashes })
        };
        tips.filter_map(create_branch).collect()
    }

    fn disconnect_tip(&mut self) -> Arc<StoredBlock> {
        let block = self.active.pop().expect("block 0 is never disconnected");
        block
            .transactions
            .iter()
            .for_each(|transaction| self.spends.remove_transaction(transaction));
        self.tip_changes.push(TipChange::Disconnected(block.id));
        block
    }

    /// Returns whether the child `block` of the tip is valid.
    fn connect_block(&mut self, block: &Arc<StoredBlock>) -> bool {
        let empty = SpendSet::default();
        let count = block
            .transactions
            .iter()
            .take_while(|it| self.spends.add_transaction(&empty, it).is_ok())
            .count();
        let is_altered = block.raw.0.ends_with(&ALTERED_EXTENSION);
        self.index.discarded_hashes.extend(is_altered.then_some(block.id.hash));
        let is_valid = block.has_valid_reward && count == block.transactions.len() && !is_altered;
        if is_valid {
            self.active.push(block.clone());
            self.tip_changes.push(TipChange::Connected(block.id));
        } else {
            block.transactions[..count].iter().for_each(|it| self.spends.remove_transaction(it));
        }
        is_valid
    }

    /// Returns the blocks that were found to be invalid.
    fn activate_best_chain(&mut self) -> Vec<Hash> {
        let (old_tip, mut invalid_hashes, mut disconnected) =
            (self.get_tip(), Vec::new(), Vec::new());
        loop {
            let (.., best_hash) = *self.index.candidates.first().expect("block 0 is valid");
            let path = self.list_side_path(&best_hash);
            let Some(root) = path.last() else { break };
            while self.get_tip().height >= root.id.height {
                disconnected.push(self.disconnect_tip());
            }
            if let Some(invalid) = path.iter().rev().find(|block| !self.connect_block(block)) {
                self.index.set_invalid(invalid.id.hash, true);
                invalid_hashes.push(invalid.id.hash);
            }
        }
        if self.get_tip() != old_tip {
            self.reports.push(NodeReport::BlockAnnounced(Some(self.get_tip().hash)));
        }
        if self.get_tip() != old_tip || !disconnected.is_empty() {
            self.return_transactions(&disconnected);
        }
        invalid_hashes
    }

    /// Updates the mempool for the new tip. `disconnected` is newest first.
    fn return_transactions(&mut self, disconnected: &[Arc<StoredBlock>]) {
        let mut returned = Vec::new();
        for transaction in disconnected.iter().rev().flat_map(|block| &block.transactions) {
            match transaction.mweb_part.as_ref().map(|it| it.list_kernel_hashes()) {
                Some(hashes) => {
                    let cached = self.mweb_cache.iter().filter(|(hash, _)| hashes.contains(hash));
                    returned.extend(cached.map(|(_, it)| it.clone()));
                }
                None => returned.push(transaction.clone()),
            }
        }
        self.mempool.rebuild((&self.spends, self.get_tip().height), returned.into_iter());
    }
}
