//! The behavior of a node on which the backend relies.

use bitcoin::{Amount, Sequence, Transaction, absolute::LockTime};
use pawl_bitcoin::{
    Branch, COINBASE_MATURITY, NodeRequest, NodeResponse, RawBlock, RawTransaction, Refusal,
    SubmitResult, convert_hash,
};
use pawl_certificate::{BlockId, Hash};

use crate::{BlockBuilder, MAX_ANNOUNCED_TRANSACTIONS, create_payment};

const UNKNOWN_HASH: Hash = Hash([7; 32]);

struct Checker<'a> {
    execute: &'a mut dyn FnMut(NodeRequest) -> NodeResponse,
    next_tag: u32,
}

/// Checks a node in regtest that has only block 0, by mining about 150 blocks on it. `has_replacement` tells
/// whether its mempool replaces a transaction by a conflict with a higher fee.
///
/// # Panics
/// If a response is not the one that the backend relies on.
pub fn check_contract(has_replacement: bool, mut execute: impl FnMut(NodeRequest) -> NodeResponse) {
    let mut checker = Checker { execute: &mut execute, next_tag: 0 };
    let genesis = checker.get_tip();
    let chain = checker.extend_chain(genesis, COINBASE_MATURITY + 8);
    checker.check_reads(&chain);
    let tip = checker.get_tip();
    let request = NodeRequest::GetChainWork(vec![genesis.hash, tip.hash, UNKNOWN_HASH]);
    let expected = vec![Some(2), Some(2 + 2 * u128::from(tip.height)), None];
    assert_eq!((checker.execute)(request), NodeResponse::ChainWork(expected));
    checker.check_rejections();
    checker.check_fork_choice();
    checker.check_late_validation();
    checker.check_transactions(&chain);
    checker.check_fees(&chain[1].1, has_replacement);
    checker.check_lock_time(&chain[2].1);
    checker.check_ancestors(&chain[3].1);
    assert_eq!((checker.execute)(NodeRequest::Flush), NodeResponse::Flushed);
}

/// Checks the limit on announcements of a node that has only block 0. `take_announcement` waits for the
/// hashes of its next one.
///
/// # Panics
/// If an announcement exceeds [`MAX_ANNOUNCED_TRANSACTIONS`], or names another transaction.
pub fn check_announcements(
    mut execute: impl FnMut(NodeRequest) -> NodeResponse,
    mut take_announcement: impl FnMut() -> Vec<Hash>,
) {
    const COUNT: usize = 10 * MAX_ANNOUNCED_TRANSACTIONS;
    let mut checker = Checker { execute: &mut execute, next_tag: 0 };
    let genesis = checker.get_tip();
    let chain = checker.extend_chain(genesis, COINBASE_MATURITY + 1);
    let mut split = spend_reward(&chain[0].1, 0);
    split.output[0].value /= COUNT as u64;
    split.output = vec![split.output[0].clone(); COUNT];
    let payments =
        Vec::from_iter((0..COUNT as u32).map(|index| spend_output(&split, index, 20_000)));
    let builder =
        BlockBuilder { transactions: vec![split], ..checker.start_block(chain[chain.len() - 1].0) };
    checker.mine_block(builder, &[]);
    assert!(checker.send_transactions(&payments).iter().all(Option::is_some));
    let (mut hashes, mut max_count) = (Vec::from_iter(payments.iter().map(compute_hash)), 0);
    while !hashes.is_empty() {
        let (announcement, old_count) = (take_announcement(), hashes.len());
        hashes.retain(|hash| !announcement.contains(hash));
        assert_eq!(hashes.len() + announcement.len(), old_count);
        max_count = max_count.max(announcement.len());
    }
    assert_eq!(max_count, MAX_ANNOUNCED_TRANSACTIONS);
}

fn compute_hash(transaction: &Transaction) -> Hash {
    convert_hash(transaction.compute_txid())
}

/// Returns a payment of the output `index` of `parent`, less `fee`.
fn spend_output(parent: &Transaction, index: u32, fee: u64) -> Transaction {
    let mut output = parent.output[index as usize].clone();
    output.value -= Amount::from_sat(fee);
    create_payment((compute_hash(parent), index), vec![output])
}

fn reject(reason: &str) -> SubmitResult {
    SubmitResult::Rejected(reason.into())
}

/// Returns a payment of the reward of `block`, less `fee`.
fn spend_reward(block: &RawBlock, fee: u64) -> Transaction {
    spend_output(&block.decode_transactions().unwrap()[0].body, 0, fee)
}

impl Checker<'_> {
    fn request_tip(&mut self, request: NodeRequest) -> BlockId {
        match (self.execute)(request) {
            NodeResponse::Tip(tip) => tip,
            response => panic!("expected a tip, got {response:?}"),
        }
    }

    fn get_tip(&mut self) -> BlockId {
        self.request_tip(NodeRequest::GetTip)
    }

    fn submit_block(&mut self, block: &RawBlock) -> SubmitResult {
        match (self.execute)(NodeRequest::SubmitBlocks(vec![block.clone()])) {
            NodeResponse::Submitted { mut results, tip } => {
                assert_eq!(tip, self.get_tip());
                results.remove(0)
            }
            response => panic!("expected a result, got {response:?}"),
        }
    }

    fn start_block(&mut self, parent: BlockId) -> BlockBuilder {
        self.next_tag += 1;
        BlockBuilder::new(parent, self.next_tag)
    }

    /// Submits attempts, each followed by `suffix`, until one has the node's proof of work.
    fn mine_block(
        &mut self,
        builder: BlockBuilder,
        suffix: &[u8],
    ) -> (BlockId, RawBlock, SubmitResult) {
        let attempts = builder.iter_attempts().take(100);
        let mut results = attempts.map(|(id, block)| {
            let result = self.submit_block(&RawBlock([&block.0, suffix].concat().into()));
            (id, block, result)
        });
        results.find(|(.., result)| *result != reject("high-hash")).expect("no nonce was accepted")
    }

    fn extend_chain(&mut self, mut parent: BlockId, count: u64) -> Vec<(BlockId, RawBlock)> {
        let extend = |_| {
            let builder = self.start_block(parent);
            let (id, block, result) = self.mine_block(builder, &[]);
            assert_eq!(result, SubmitResult::Stored, "{id:?}");
            parent = id;
            (id, block)
        };
        (0..count).map(extend).collect()
    }

    fn list_branches(&mut self, min_tip_height: u64, root_height: u64) -> Vec<Branch> {
        let root_heights = root_height..root_height + 1;
        match (self.execute)(NodeRequest::ListBranches { min_tip_height, root_heights }) {
            NodeResponse::Branches(branches) => branches,
            response => panic!("expected branches, got {response:?}"),
        }
    }

    fn check_reads(&mut self, chain: &[(BlockId, RawBlock)]) {
        let (tip, block) = chain.last().unwrap();
        assert_eq!(self.get_tip(), *tip);
        let headers = (self.execute)(NodeRequest::GetHeaders(vec![1, tip.height + 1, tip.height]));
        assert_eq!(
            headers,
            NodeResponse::Headers(vec![chain[0].1.get_header(), None, block.get_header()])
        );
        assert_eq!(self.submit_block(block), SubmitResult::Stored, "a duplicate");
        let builder = self.start_block(*tip);
        let (id, block, result) = self.mine_block(builder, b"trailing bytes");
        assert_eq!(result, SubmitResult::Stored);
        let padded = RawBlock([&block.0[..], b"other bytes"].concat().into());
        assert_eq!(
            (self.execute)(NodeRequest::ImportBlock(padded)),
            NodeResponse::Imported {
                result: SubmitResult::Stored,
                tip: id,
                block: Some(block.clone())
            }
        );
        let truncated = (self.execute)(NodeRequest::ImportBlock(RawBlock([0; 10].into())));
        assert!(matches!(
            truncated,
            NodeResponse::Imported { result: SubmitResult::Rejected(_), block: None, .. }
        ));
        let blocks = (self.execute)(NodeRequest::GetBlocks(vec![UNKNOWN_HASH, id.hash]));
        assert_eq!(
            blocks,
            NodeResponse::Blocks(vec![None, Some(block)]),
            "trailing bytes are dropped"
        );
    }

    fn check_rejections(&mut self) {
        let tip = self.get_tip();
        assert_ne!(self.submit_block(&RawBlock([0; 90].into())), SubmitResult::Stored);
        let orphan = self.start_block(BlockId { hash: UNKNOWN_HASH, ..tip });
        assert_eq!(self.mine_block(orphan, &[]).2, reject("prev-blk-not-found"));
        let invalid = self.start_block(tip).with_excessive_reward();
        let (id, block, result) = self.mine_block(invalid, &[]);
        assert_ne!(result, SubmitResult::Stored);
        assert_eq!(self.submit_block(&block), reject("duplicate-invalid"));
        let child = self.start_block(id);
        assert_eq!(self.mine_block(child, &[]).2, reject("bad-prevblk"));
        for request in [NodeRequest::InvalidateBlock, NodeRequest::ReconsiderBlock] {
            assert_eq!(self.request_tip(request(UNKNOWN_HASH)), tip);
        }
    }

    fn check_fork_choice(&mut self) {
        let fork = self.get_tip();
        let (first, second) = (self.extend_chain(fork, 3), self.extend_chain(fork, 3));
        assert_eq!(self.get_tip(), first[2].0, "the first of two equal branches wins");
        let blocks = (self.execute)(NodeRequest::GetBlocks(vec![second[1].0.hash]));
        assert_eq!(blocks, NodeResponse::Blocks(vec![Some(second[1].1.clone())]));
        let hashes = second.iter().rev().map(|it| it.0.hash).collect();
        let branch = Branch { root: second[0].0, tip: second[2].0, hashes };
        assert_eq!(self.list_branches(fork.height + 3, fork.height + 1), [branch]);
        assert_eq!(self.list_branches(fork.height + 4, fork.height + 1), []);
        assert_eq!(self.list_branches(fork.height + 3, fork.height + 2), []);

        assert_eq!(self.request_tip(NodeRequest::InvalidateBlock(first[0].0.hash)), second[2].0);
        let hashes = first.iter().rev().map(|it| it.0.hash).collect();
        let branch = Branch { root: first[0].0, tip: first[2].0, hashes };
        assert_eq!(self.list_branches(fork.height + 3, fork.height + 1), [branch]);
        let tips = (self.execute)(NodeRequest::ListTips { min_height: fork.height + 3 });
        assert_eq!(tips, NodeResponse::Tips(vec![first[2].0]));
        let ancestors =
            (self.execute)(NodeRequest::GetAncestors { hash: first[2].0.hash, count: 3 });
        assert_eq!(
            ancestors,
            NodeResponse::Hashes(vec![first[1].0.hash, first[0].0.hash, fork.hash])
        );
        let ancestors = (self.execute)(NodeRequest::GetAncestors { hash: UNKNOWN_HASH, count: 1 });
        assert_eq!(ancestors, NodeResponse::Hashes(Vec::new()));
        let blocks = (self.execute)(NodeRequest::GetBlocks(vec![first[1].0.hash]));
        assert_eq!(blocks, NodeResponse::Blocks(vec![Some(first[1].1.clone())]), "a marked block");
        assert_eq!(self.submit_block(&first[1].1), reject("duplicate-invalid"));
        assert_eq!(self.request_tip(NodeRequest::ReconsiderBlock(first[0].0.hash)), first[2].0);

        // A mark on an inactive branch keeps the node from switching to it.
        assert_eq!(self.request_tip(NodeRequest::InvalidateBlock(second[0].0.hash)), first[2].0);
        assert_eq!(self.request_tip(NodeRequest::InvalidateBlock(first[1].0.hash)), first[0].0);
        assert_eq!(self.request_tip(NodeRequest::ReconsiderBlock(first[2].0.hash)), first[2].0);
    }

    /// An invalid block on a lighter branch is stored, and only a switch to that branch exposes it.
    fn check_late_validation(&mut self) {
        let fork = self.get_tip();
        let active = self.extend_chain(fork, 3);
        let (valid, _) = self.extend_chain(fork, 1).remove(0);
        let builder = self.start_block(valid).with_excessive_reward();
        assert_eq!(self.mine_block(builder, &[]).2, SubmitResult::Stored);
        assert_eq!(self.request_tip(NodeRequest::InvalidateBlock(active[0].0.hash)), valid);
        assert_eq!(self.request_tip(NodeRequest::ReconsiderBlock(active[0].0.hash)), active[2].0);
    }

    fn check_transactions(&mut self, chain: &[(BlockId, RawBlock)]) {
        let (payment, conflict) =
            (spend_reward(&chain[0].1, 20_000), spend_reward(&chain[0].1, 10_000));
        let (raw, hash) = (RawTransaction::encode(&payment), convert_hash(payment.compute_txid()));
        let orphan = create_payment((UNKNOWN_HASH, 0), payment.output.clone());
        let [conflict, orphan] = [conflict, orphan].each_ref().map(RawTransaction::encode);
        let sent = vec![raw.clone(), raw.clone(), conflict, orphan, RawTransaction([1; 9].into())];
        let results = (self.execute)(NodeRequest::SendTransactions(sent));
        let [missing_input, other] = [Refusal::MissingInput, Refusal::Other].map(Err);
        assert_eq!(
            results,
            NodeResponse::Sent(vec![Ok(hash), Ok(hash), other, missing_input, other])
        );
        assert_eq!(self.read_local_transactions(hash), std::slice::from_ref(&raw));
        let fork = self.get_tip();
        let NodeResponse::Template(Some(template)) = (self.execute)(NodeRequest::GetTemplate)
        else {
            panic!("expected a template")
        };
        assert_eq!((template.parent_hash, template.transactions), (fork.hash, vec![raw.clone()]));

        let builder = BlockBuilder { transactions: vec![payment], ..self.start_block(fork) };
        let (mined, ..) = self.mine_block(builder, &[]);
        self.check_mempool(hash, None, "it is mined");
        let results = (self.execute)(NodeRequest::SendTransactions(vec![raw.clone()]));
        assert_eq!(results, NodeResponse::Sent(vec![missing_input]));
        self.request_tip(NodeRequest::InvalidateBlock(mined.hash));
        self.check_mempool(hash, Some(&raw), "a shallow invalidation returns it");
        assert_eq!(self.read_local_transactions(hash), [], "it comes from a block");
        self.request_tip(NodeRequest::ReconsiderBlock(mined.hash));
        self.extend_chain(mined, 10);
        assert_eq!(self.request_tip(NodeRequest::InvalidateBlock(mined.hash)), fork);
        self.check_mempool(hash, None, "a deep invalidation drops it");
        self.request_tip(NodeRequest::ReconsiderBlock(mined.hash));
        self.extend_chain(fork, 12);
        self.check_mempool(hash, Some(&raw), "a reorg returns it");
    }

    fn send_transactions(&mut self, transactions: &[Transaction]) -> Vec<Option<Hash>> {
        let transactions = transactions.iter().map(RawTransaction::encode).collect();
        match (self.execute)(NodeRequest::SendTransactions(transactions)) {
            NodeResponse::Sent(hashes) => hashes.into_iter().map(Result::ok).collect(),
            response => panic!("expected hashes, got {response:?}"),
        }
    }

    fn read_local_transactions(&mut self, hash: Hash) -> Vec<RawTransaction> {
        match (self.execute)(NodeRequest::GetLocalTransactions(vec![UNKNOWN_HASH, hash])) {
            NodeResponse::LocalTransactions(transactions) => transactions,
            response => panic!("expected transactions, got {response:?}"),
        }
    }

    /// Returns the copies that the node has read back, or the reason of its refusal.
    fn admit_transaction(
        &mut self,
        transaction: &Transaction,
    ) -> Result<Vec<RawTransaction>, String> {
        let request = NodeRequest::AdmitTransactions(vec![RawTransaction::encode(transaction)]);
        match (self.execute)(request) {
            NodeResponse::Admitted { mut refusals, transactions, tip } => {
                assert_eq!(tip, self.get_tip());
                refusals.remove(0).map_or(Ok(transactions), Err)
            }
            response => panic!("expected an admission, got {response:?}"),
        }
    }

    #[track_caller]
    fn assert_refusal(&mut self, transaction: &Transaction, expected: &str) {
        let reason = self.admit_transaction(transaction).expect_err(expected);
        assert!(reason.starts_with(expected), "expected {expected:?}, got {reason:?}");
    }

    fn check_fees(&mut self, block: &RawBlock, has_replacement: bool) {
        self.assert_refusal(&spend_reward(block, 0), "min relay fee not met");
        let mut payment = spend_reward(block, 0);
        payment.output[0].value += Amount::ONE_SAT;
        self.assert_refusal(&payment, "bad-txns-in-belowout");
        let [payment, conflict] = [20_000, 400_000].map(|fee| {
            let mut payment = spend_reward(block, fee);
            payment.input[0].sequence = Sequence::ENABLE_RBF_NO_LOCKTIME;
            payment
        });
        self.admit_transaction(&payment).unwrap();
        if has_replacement {
            self.admit_transaction(&conflict).unwrap();
            self.check_mempool(compute_hash(&payment), None, "it is replaced");
            self.assert_refusal(&payment, "insufficient fee");
        } else {
            self.assert_refusal(&conflict, "txn-mempool-conflict");
        }
    }

    fn check_lock_time(&mut self, block: &RawBlock) {
        let (fork, mut payment) = (self.get_tip(), spend_reward(block, 20_000));
        payment.lock_time = LockTime::from_consensus(fork.height as u32 + 1);
        payment.input[0].sequence = Sequence::ENABLE_LOCKTIME_NO_RBF;
        self.assert_refusal(&payment, "non-final");
        let builder =
            BlockBuilder { transactions: vec![payment.clone()], ..self.start_block(fork) };
        assert_eq!(self.mine_block(builder, &[]).2, reject("bad-txns-nonfinal"));

        let (hash, raw) = (compute_hash(&payment), RawTransaction::encode(&payment));
        self.extend_chain(fork, 1);
        self.admit_transaction(&payment).unwrap();
        let active = self.extend_chain(fork, 2);
        self.check_mempool(hash, Some(&raw), "a reorg keeps it");
        self.request_tip(NodeRequest::InvalidateBlock(active[0].0.hash));
        assert_eq!(self.get_tip().height, fork.height + 1);
        self.check_mempool(hash, None, "an invalidation passes through a lower tip");
        self.admit_transaction(&payment).unwrap();
    }

    fn check_ancestors(&mut self, block: &RawBlock) {
        let spend = |parent: &Transaction| Some(spend_output(parent, 0, 20_000));
        let chain = std::iter::successors(Some(spend_reward(block, 20_000)), spend);
        let chain = Vec::from_iter(chain.take(26));
        self.assert_refusal(&chain[1], "bad-txns-inputs-missingorspent");
        assert!(self.send_transactions(&chain[..24]).iter().all(Option::is_some));
        let expected = Vec::from_iter(chain[..25].iter().map(RawTransaction::encode));
        assert_eq!(self.admit_transaction(&chain[24]).unwrap(), expected);
        assert_eq!(self.read_local_transactions(compute_hash(&chain[24])), expected);
        self.assert_refusal(&chain[25], "too-long-mempool-chain");
        let NodeResponse::Hashes(mut hashes) = (self.execute)(NodeRequest::ListMempool) else {
            panic!("expected hashes")
        };
        let expected = Vec::from_iter(chain[..25].iter().map(compute_hash));
        hashes.retain(|hash| expected.contains(hash));
        assert_eq!(hashes, expected, "parents come first");
    }

    fn check_mempool(&mut self, hash: Hash, expected: Option<&RawTransaction>, reason: &str) {
        let found = (self.execute)(NodeRequest::GetTransactions(vec![hash]));
        assert_eq!(found, NodeResponse::Transactions(vec![expected.cloned()]), "{reason}");
    }
}
