//! The behavior of a node on which the backend relies.

use bitcoin::{Amount, Transaction, TxOut};
use pawl_bitcoin::{
    Branch, COINBASE_MATURITY, NodeRequest, NodeResponse, RawBlock, RawTransaction, SubmitResult,
    convert_hash,
};
use pawl_certificate::{BlockId, Hash};

use crate::{BlockBuilder, create_open_script, create_payment};

const UNKNOWN_HASH: Hash = Hash([7; 32]);

struct Checker<'a> {
    execute: &'a mut dyn FnMut(NodeRequest) -> NodeResponse,
    next_tag: u32,
}

/// Checks a node in regtest that has only block 0, by mining about 150 blocks on it.
///
/// # Panics
/// If a response is not the one that the backend relies on.
pub fn check_contract(mut execute: impl FnMut(NodeRequest) -> NodeResponse) {
    let mut checker = Checker { execute: &mut execute, next_tag: 0 };
    let genesis = checker.get_tip();
    let chain = checker.extend_chain(genesis, COINBASE_MATURITY + 2);
    checker.check_reads(&chain);
    let tip = checker.get_tip();
    let request = NodeRequest::GetChainWork(vec![genesis.hash, tip.hash, UNKNOWN_HASH]);
    let expected = vec![Some(2), Some(2 + 2 * u128::from(tip.height)), None];
    assert_eq!((checker.execute)(request), NodeResponse::ChainWork(expected));
    checker.check_rejections();
    checker.check_fork_choice();
    checker.check_late_validation();
    checker.check_transactions(&chain);
    assert_eq!((checker.execute)(NodeRequest::Flush), NodeResponse::Flushed);
}

fn reject(reason: &str) -> SubmitResult {
    SubmitResult::Rejected(reason.into())
}

/// Returns a payment of the reward of `block`, less `fee`.
fn spend_reward(block: &RawBlock, fee: u64) -> Transaction {
    let output = TxOut {
        value: Amount::ONE_BTC - Amount::from_sat(fee),
        script_pubkey: create_open_script(),
    };
    create_payment((block.decode_transactions().unwrap()[0].hash, 0), vec![output])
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
        assert_eq!(results, NodeResponse::Sent(vec![Some(hash), Some(hash), None, None, None]));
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
        assert_eq!(results, NodeResponse::Sent(vec![None]));
        self.request_tip(NodeRequest::InvalidateBlock(mined.hash));
        self.check_mempool(hash, Some(&raw), "a shallow invalidation returns it");
        self.request_tip(NodeRequest::ReconsiderBlock(mined.hash));
        self.extend_chain(mined, 10);
        assert_eq!(self.request_tip(NodeRequest::InvalidateBlock(mined.hash)), fork);
        self.check_mempool(hash, None, "a deep invalidation drops it");
        self.request_tip(NodeRequest::ReconsiderBlock(mined.hash));
        self.extend_chain(fork, 12);
        self.check_mempool(hash, Some(&raw), "a reorg returns it");
    }

    fn check_mempool(&mut self, hash: Hash, expected: Option<&RawTransaction>, reason: &str) {
        let found = (self.execute)(NodeRequest::GetTransactions(vec![hash]));
        assert_eq!(found, NodeResponse::Transactions(vec![expected.cloned()]), "{reason}");
    }
}
