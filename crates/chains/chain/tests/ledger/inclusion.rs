//! The gadget's inclusion rules on the real chain, with the default parameters. Rules I1 to I8.

use std::{ops::Range, time::Duration};

use pawl_certificate::Hash;
use pawl_chain::{Parameters, Transaction, TransactionBody, inclusion::InclusionView};
use pawl_finality::inclusion::{
    DefenseContext, InclusionChain, InclusionMonitor, InclusionSource, Objection, SignerCondition,
};
use pawl_store::StoreResult;
use proptest::{collection::vec, prelude::*};

use crate::node::{BALANCE, Limits, Node, create_lock};

const STEP: Duration = Duration::from_millis(500);

/// A node, and whether it is saturated.
struct Source<'a>(&'a mut Node, bool);

impl InclusionSource for Source<'_> {
    fn count_stored_blocks(&self) -> u64 {
        self.0.dag.count_live_arrivals()
    }

    fn is_saturated(&self) -> bool {
        self.1
    }

    fn open_inclusion_chain(&mut self) -> StoreResult<Option<Box<dyn InclusionChain + '_>>> {
        InclusionView::open(&self.0.dag, &mut self.0.ledger, &mut self.0.mempool)
    }
}

struct Signer {
    node: Node,
    monitor: InclusionMonitor,
    context: DefenseContext,
    now: Duration,
    condition: SignerCondition,
    is_saturated: bool,
}

impl Signer {
    fn new(is_defending: bool) -> Self {
        let node = Node::new(Limits::default());
        let (parameters, base_hash) = (Parameters::default(), node.chain_id);
        let context =
            DefenseContext { parameters, tolerates_first_reorg: false, is_defending, base_hash };
        let (monitor, now) = Default::default();
        let mut signer = Self {
            node,
            monitor,
            context,
            now,
            condition: SignerCondition::Ready,
            is_saturated: false,
        };
        signer.mine_empty_blocks(1);
        signer
    }

    /// Returns a signer outside a window, on a chain with a `tolerated_reorg_count` of 1.
    fn create_tolerant() -> Self {
        let mut signer = Self::new(false);
        signer.context.tolerates_first_reorg = true;
        signer
    }

    /// Extends the tip for `seconds`, without references.
    fn mine_empty_blocks(&mut self, seconds: u32) {
        for _ in 0..2 * seconds {
            self.extend_tip(&[]);
            self.advance_clock();
        }
    }

    fn advance_clock(&mut self) {
        self.now += STEP;
        self.node.dag.advance_clock(self.now).unwrap();
        let source = &mut Source(&mut self.node, self.is_saturated);
        // The second reading shows the monitor that its update has ended.
        for now in [self.now, self.now + Duration::from_nanos(1)] {
            self.monitor.advance_time(source, self.context, now, || self.condition).unwrap();
        }
    }

    fn extend_tip(&mut self, body: &[Transaction]) -> Hash {
        self.node.extend(self.node.dag.get_tip().hash, 1, body)
    }

    /// Adds a child of the pivot block that is `depth` below the tip.
    fn add_side_block(&mut self, depth: u64, body: &[Transaction]) -> Hash {
        let parent = self.node.dag.get_pivot_hash(self.node.dag.get_tip().height - depth);
        self.node.extend(parent.unwrap().unwrap(), 1, body)
    }

    /// Replaces the whole pivot chain by one whose first block has `body`.
    fn replace_chain(&mut self, body: &[Transaction]) {
        let length = self.node.dag.get_tip().height as usize + 2;
        self.node.extend(self.node.chain_id, length, body);
    }

    /// Returns transfers without valid signatures, which nothing here verifies.
    fn create_transfers(&self, sender: u64, count: u64) -> Vec<Transaction> {
        let body = self.node.sign_transfer(sender, 0, sender, 0).get_body().clone();
        let create_transfer =
            |nonce| Transaction::new(TransactionBody { nonce, ..body.clone() }, [0; 64]);
        (0..count).map(create_transfer).collect()
    }

    fn check_block(&mut self, hash: Hash, round_change_count: u32) -> Result<(), Objection> {
        let context = (self.context, self.now);
        let source = &mut Source(&mut self.node, self.is_saturated);
        self.monitor.check_block(source, context, hash, round_change_count).unwrap()
    }

    fn has_evidence(&mut self) -> bool {
        let first = self.node.dag.get_pivot_hash(1).unwrap().unwrap();
        self.check_block(first, 0) != Err(Objection::NoEvidence)
    }
}

#[test]
fn signer_accepts_the_evidence_of_an_exclusion_before_a_proposer_acts_on_it() {
    for (mut signer, steps) in
        [(Signer::new(false), [13, 3, 4]), (Signer::create_tolerant(), [21, 7, 6])]
    {
        signer.add_side_block(2, &signer.create_transfers(1, 1));
        for (seconds, expected) in
            steps.into_iter().zip([(false, false), (true, false), (true, true)])
        {
            signer.mine_empty_blocks(seconds);
            assert_eq!(
                (signer.has_evidence(), signer.monitor.get_selected_block().is_some()),
                expected
            );
        }
    }
}

#[test]
fn age_does_not_run_without_a_quorum_or_for_a_transaction_that_no_block_names() {
    for is_mined in [false, true] {
        let mut signer = Signer::new(false);
        let transfer = signer.node.sign_transfer(1, 0, 2, 1);
        signer.node.submit(&transfer).unwrap();
        if is_mined {
            signer.add_side_block(2, &[transfer]);
            signer.condition = SignerCondition::WithoutQuorum;
        }
        signer.mine_empty_blocks(200);
        assert!(!signer.has_evidence(), "is_mined = {is_mined}");
    }
}

#[test]
fn age_does_not_run_while_the_signer_catches_up() {
    let mut signer = Signer::new(false);
    signer.add_side_block(2, &signer.create_transfers(1, 1));
    signer.mine_empty_blocks(2);
    signer.condition = SignerCondition::CatchingUp;
    signer.mine_empty_blocks(200);
    signer.condition = SignerCondition::Ready;
    signer.mine_empty_blocks(10);
    assert!(!signer.has_evidence());
}

#[test]
fn saturation_excuses_a_minute_of_lateness_and_no_more() {
    let mut signer = Signer::new(false);
    signer.is_saturated = true;
    signer.add_side_block(2, &signer.create_transfers(1, 1));
    signer.mine_empty_blocks(72);
    assert!(!signer.has_evidence());
    signer.mine_empty_blocks(8);
    assert!(signer.monitor.get_selected_block().is_some());
}

#[test]
fn lateness_behind_full_pivot_blocks_is_excused_unless_a_reference_suffices() {
    for (transfer_count, is_referenced, is_tolerant, is_excused) in [
        (50, false, false, false),
        (60, false, false, true),
        (60, true, false, false),
        (50, true, true, false),
        (60, true, true, true),
    ] {
        let mut signer = Signer::new(false);
        signer.context.tolerates_first_reorg = is_tolerant;
        // A body then holds 58 transfers with the longest memo.
        signer.context.parameters.limits.max_block_transaction_bytes = 1 << 14;
        signer.node.dag.set_parameters(&signer.context.parameters);
        let deposit = signer.create_transfers(1, 1);
        signer.node.observe_body(&deposit);
        signer.add_side_block(2, &deposit[..is_referenced.into()]);
        for body in signer.create_transfers(2, 80 * transfer_count).chunks(transfer_count as usize)
        {
            signer.extend_tip(body);
            signer.advance_clock();
        }
        assert_eq!(signer.has_evidence(), !is_excused);
    }
}

/// In each cycle a block names a transfer, which waits for 10 s and is then overdrawn by a reorg.
#[test]
fn transaction_that_could_not_take_effect_returns_without_its_age() {
    // Six such forks are otherwise a contest.
    let mut signer = Signer::create_tolerant();
    let spend = [signer.node.sign_transfer(1, 0, 2, BALANCE + 1)];
    for nonce in 0..6 {
        let parent = signer.node.dag.get_tip().hash;
        signer.extend_tip(&[signer.node.sign_transfer(2, nonce, 1, 1)]);
        signer.node.observe_body(&spend);
        signer.mine_empty_blocks(10);
        assert!(signer.monitor.count_tracked() as u64 >= nonce + 2);
        signer.node.extend(parent, 23, &[signer.node.sign_transfer(2, nonce, 3, 1)]);
        signer.mine_empty_blocks(1);
    }
    signer.extend_tip(&[signer.node.sign_transfer(2, 6, 1, 1)]);
    signer.node.observe_body(&spend);
    signer.mine_empty_blocks(2);
    assert!(!signer.has_evidence());
}

#[test]
fn overdue_finality_is_evidence_only_beside_a_fork_of_similar_weight() {
    for (fork_length, expected) in [(100, false), (300, true)] {
        let mut signer = Signer::new(false);
        signer.extend_tip(&signer.create_transfers(1, 1));
        signer.mine_empty_blocks(175);
        signer.node.extend(signer.node.chain_id, fork_length, &[]);
        signer.mine_empty_blocks(40);
        assert_eq!(signer.has_evidence(), expected, "fork_length = {fork_length}");
    }
}

#[test]
fn block_counts_of_the_evidence_follow_the_block_interval() {
    for (block_interval_ms, expected_count) in [(500, 16), (30_000, 6), (180_000, 2)] {
        let mut signer = Signer::new(false);
        signer.context.parameters.block_interval_ms = block_interval_ms;
        signer.add_side_block(2, &signer.create_transfers(1, 1));
        let mut block_count = 0;
        (0..80).for_each(|_| signer.advance_clock());
        while signer.monitor.get_selected_block().is_none() {
            signer.extend_tip(&[]);
            (0..2).for_each(|_| signer.advance_clock());
            block_count += 1;
        }
        assert_eq!(block_count, expected_count);
    }
}

#[test]
fn base_waits_for_a_block_of_a_lagging_miner() {
    let mut signer = Signer::new(true);
    let transfers = signer.create_transfers(1, 1);
    signer.add_side_block(1, &[]);
    signer.node.observe_body(&transfers);
    let parent = signer.node.dag.get_tip();
    signer.mine_empty_blocks(60);
    let selected = signer.monitor.get_selected_block().unwrap();
    let height = signer.node.dag.get_summary(&selected).unwrap().unwrap().header.height;
    assert!(height <= parent.height + 8, "the selected block is at height {height}");
    let newer = signer.node.dag.get_pivot_hash(parent.height + 20).unwrap().unwrap();
    assert_eq!(signer.check_block(newer, 0), Err(Objection::Premature));

    let honest = signer.node.extend(selected, 1, &transfers);
    signer.mine_empty_blocks(1);
    assert_eq!(signer.monitor.get_selected_block(), Some(honest));
    assert_eq!(signer.check_block(honest, 0), Ok(()));
}

#[test]
fn round_changes_let_only_a_fork_of_similar_weight_displace_an_old_block() {
    for (fork_length, expected) in [(1, Err(Objection::DeepFork)), (70, Ok(()))] {
        let mut signer = Signer::new(true);
        signer.mine_empty_blocks(60);
        let fork = signer.node.extend(signer.node.chain_id, fork_length, &[]);
        assert_eq!(signer.check_block(fork, 8), expected);
    }
}

#[test]
fn view_recovers_displaced_transactions_in_slices() {
    let mut signer = Signer::new(false);
    for body in signer.create_transfers(1, 12_000).chunks(3000) {
        signer.extend_tip(body);
    }
    signer.mine_empty_blocks(1);
    (0..8).fold(signer.node.chain_id, |parent, _| signer.node.insert_block(parent, &[], &[]));
    let source = &mut Source(&mut signer.node, false);
    let attempt_count = (1..).find(|_| source.open_inclusion_chain().unwrap().is_some());
    assert_eq!(attempt_count, Some(4));
}

/// Each side block has one nonce, so the order of their hashes decides whether the second is skipped.
#[test]
fn template_repeats_a_transfer_that_its_referenced_blocks_skip() {
    for sender in 1..9 {
        let mut signer = Signer::new(false);
        for transfer in signer.create_transfers(sender, 2).chunks(1) {
            signer.add_side_block(2, transfer);
        }
        signer.node.mine();
        signer.mine_empty_blocks(40);
        assert!(!signer.has_evidence(), "sender = {sender}");
    }
}

/// The pivot chain lacks the spend, so the second transfer looks funded there.
#[test]
fn transfer_that_a_referenced_double_spend_overdraws_is_not_tracked() {
    let mut signer = Signer::new(false);
    signer.node.observe_body(&[0, 1].map(|nonce| signer.node.sign_transfer(1, nonce, 2, 1)));
    signer.add_side_block(2, &[signer.node.sign_transfer(1, 0, 3, BALANCE)]);
    signer.mine_empty_blocks(1);
    assert_eq!(signer.monitor.count_tracked(), 1);
}

#[test]
fn transaction_that_no_block_consumes_delays_an_honest_block_only_until_the_base_is_overdue() {
    let mut signer = Signer::new(true);
    signer.context.base_hash = signer.node.dag.get_tip().hash;
    signer.node.observe_body(&signer.create_transfers(1, 10));
    signer.mine_empty_blocks(115);
    let honest = signer.add_side_block(2, &signer.create_transfers(2, 1));
    signer.mine_empty_blocks(15);
    assert_ne!(signer.monitor.get_selected_block(), Some(honest));
    assert_eq!(signer.check_block(honest, 0), Err(Objection::Premature));
    let decoy = signer.add_side_block(2, &signer.create_transfers(3, 1));
    signer.mine_empty_blocks(6);
    assert_eq!(signer.check_block(decoy, 0), Err(Objection::BetterBlock));
    assert_eq!(signer.monitor.get_selected_block(), Some(honest));
    assert_eq!(signer.check_block(honest, 0), Ok(()));
}

/// Each decoy consumes one named nonce, with funding that the pivot chain double-spends.
#[test]
fn best_block_is_required_above_an_overdue_base_although_none_is_sufficient() {
    let mut signer = Signer::new(true);
    let base_hash = signer.node.dag.get_tip().hash;
    signer.context.base_hash = base_hash;
    signer.extend_tip(&[signer.node.sign_transfer(2, 0, 2, 1)]);
    for sender in [1, 3] {
        signer.node.observe_body(&signer.create_transfers(sender, 1));
    }
    signer.mine_empty_blocks(115);
    let decoys = [1, 3].map(|sender| {
        let funding = signer.node.sign_transfer(2, 0, sender, 1);
        let spend = signer.node.sign_transfer(sender, 0, 2, BALANCE + 1);
        signer.node.extend(base_hash, 1, &[funding, spend])
    });
    let newer = signer.add_side_block(2, &signer.create_transfers(4, 1));
    signer.mine_empty_blocks(15);
    assert_eq!(signer.monitor.get_selected_block(), None);
    signer.mine_empty_blocks(6);
    let selected = signer.monitor.get_selected_block().unwrap();
    assert!(decoys.contains(&selected));
    assert_eq!(signer.check_block(selected, 0), Ok(()));
    assert_eq!(signer.check_block(newer, 0), Err(Objection::BetterBlock));
}

/// The base advances, so it is never overdue. Only the decoy's own funding lets it consume the oldest nonce.
fn expect_deposit_to_outweigh_decoy(deposit_age_s: u32) {
    let mut signer = Signer::new(true);
    signer.node.observe_body(&signer.create_transfers(1, 1));
    signer.mine_empty_blocks(400);
    let deposit = signer.create_transfers(4, 1);
    signer.add_side_block(2, &deposit);
    signer.mine_empty_blocks(deposit_age_s);
    let base_hash = signer.node.dag.get_tip().hash;
    signer.context.base_hash = base_hash;
    signer.extend_tip(&[signer.node.sign_transfer(2, 0, 2, 1)]);
    signer.mine_empty_blocks(3);
    let funding = signer.node.sign_transfer(2, 0, 1, 1);
    let spend = signer.node.sign_transfer(1, 0, 2, BALANCE + 1);
    let decoy = signer.node.extend(base_hash, 1, &[funding, spend]);
    let honest = signer.add_side_block(2, &deposit);
    signer.mine_empty_blocks(1);
    assert_eq!(
        signer.monitor.get_selected_block(),
        Some(honest),
        "the honest block is not selected"
    );
    assert_eq!(signer.check_block(honest, 0), Ok(()));
    assert_eq!(signer.check_block(decoy, 0), Err(Objection::Premature));
}

#[test]
fn transfer_that_only_decoys_consume_outweighs_a_deposit_for_at_most_one_delay() {
    [180, 234, 360].into_iter().for_each(expect_deposit_to_outweigh_decoy);
}

/// As above, but the decoy is on the pivot chain, so its transfer is no longer excluded.
#[test]
fn decoy_on_the_pivot_chain_outweighs_a_deposit_for_at_most_one_delay() {
    let mut signer = Signer::new(true);
    let (decoy_body, deposit) = (signer.create_transfers(1, 1), signer.create_transfers(4, 1));
    signer.node.observe_body(&decoy_body);
    signer.mine_empty_blocks(400);
    signer.add_side_block(2, &deposit);
    signer.mine_empty_blocks(180);
    let base_hash = signer.node.dag.get_tip().hash;
    signer.context.base_hash = base_hash;
    signer.extend_tip(&decoy_body);
    signer.mine_empty_blocks(1);
    let honest = signer.node.extend(base_hash, 1, &deposit);
    signer.mine_empty_blocks(1);
    assert_eq!(signer.monitor.get_selected_block(), Some(honest));
    assert_eq!(signer.check_block(honest, 0), Ok(()));
}

#[test]
fn flood_that_briefly_takes_the_room_of_a_transaction_does_not_reset_its_age() {
    let mut signer = Signer::new(false);
    let mut parameters = *signer.node.dag.get_parameters();
    parameters.limits.max_block_transaction_bytes = 8192;
    signer.node.dag.set_parameters(&parameters);
    // A low balance gives the sender's next transfer a bad rank (rule L14).
    signer.extend_tip(&[signer.node.sign_transfer(1, 0, 2, BALANCE - 1)]);
    signer.node.observe_body(&signer.create_transfers(1, 2)[1..]);
    signer.mine_empty_blocks(20);
    let flood = Vec::from_iter((0..50).map(|nonce| signer.node.sign_transfer(3, nonce, 3, 1)));
    for transfer in &flood {
        signer.node.submit(transfer).unwrap();
    }
    signer.mine_empty_blocks(2);
    signer.extend_tip(&flood);
    signer.mine_empty_blocks(15);
    assert!(signer.monitor.get_selected_block().is_some());
}

/// The past of each block exceeds the limit on references, and a flood outranks its transfer.
#[test]
fn unreferenced_blocks_are_evidence_at_a_third_of_all_blocks_and_not_at_a_tenth() {
    for (period_steps, expected) in [(2, true), (9, false)] {
        let mut signer = Signer::new(false);
        let mut parameters = *signer.node.dag.get_parameters();
        parameters.limits.max_block_transaction_bytes = 8192;
        parameters.limits.max_epoch_transactions = 1 << 14;
        signer.node.dag.set_parameters(&parameters);
        signer.extend_tip(&[signer.node.sign_transfer(1, 0, 2, BALANCE - 1)]);
        for nonce in 0..50 {
            signer.node.submit(&signer.node.sign_transfer(3, nonce, 3, 1)).unwrap();
        }
        // These are older, and take the part of a body that rule L16 reserves.
        for (nonce, sender) in (0..).zip(100..108) {
            signer.extend_tip(&[signer.node.sign_transfer(4, nonce, sender, 1)]);
            signer.node.submit(&signer.node.sign_transfer(sender, 0, 3, 1)).unwrap();
        }
        let filler = vec![signer.create_transfers(2, 2).remove(1); 2048];
        let mut references = Vec::from_iter((0..8).map(|_| signer.add_side_block(2, &filler)));
        references.sort();
        let body = signer.create_transfers(1, 2).split_off(1);
        for step in 0..200 {
            let parent = signer.node.dag.get_pivot_hash(signer.node.dag.get_tip().height - 1);
            signer.extend_tip(&[]);
            if step % period_steps == 0 {
                signer.node.insert_block(parent.unwrap().unwrap(), &references, &body);
            }
            signer.advance_clock();
        }
        assert_eq!(signer.has_evidence(), expected, "period_steps = {period_steps}");
    }
}

#[test]
fn dead_blocks_are_no_evidence() {
    for is_dead in [true, false] {
        let mut signer = Signer::new(false);
        signer.mine_empty_blocks(2);
        signer.node.finalize_tip();
        signer.context.base_hash = signer.node.dag.get_tip().hash;
        signer.extend_tip(&[]);
        signer.extend_tip(&[]);
        signer.add_side_block(2, &signer.create_transfers(1, 1));
        for _ in 0..80 {
            let parent =
                if is_dead { signer.node.chain_id } else { signer.node.dag.get_tip().hash };
            signer.node.extend(parent, 1, &[]);
            signer.advance_clock();
        }
        assert_eq!(signer.monitor.get_selected_block().is_some(), !is_dead);
    }
}

/// No block could consume both locks, nor the transfers behind the one that it skips.
#[test]
fn locks_of_two_senders_for_one_key_are_tracked_once() {
    for (second_key, expected_count) in [(41, 3), (40, 1)] {
        let mut signer = Signer::new(false);
        let amount = signer.node.dag.get_parameters().minimum_stake.0;
        let body = [
            signer.node.sign(1, 0, create_lock(40, 1, amount)),
            signer.node.sign(2, 0, create_lock(second_key, 2, amount)),
            signer.node.sign_transfer(2, 1, 3, 1),
        ];
        signer.add_side_block(2, &body);
        signer.mine_empty_blocks(1);
        assert_eq!(signer.monitor.count_tracked(), expected_count);
    }
}

#[test]
fn spam_that_cannot_take_effect_or_depends_on_a_pending_transfer_is_not_tracked() {
    let mut signer = Signer::new(false);
    let unfunded = signer.node.sign_transfer(1, 0, 2, BALANCE + 1);
    signer.add_side_block(2, &[&signer.create_transfers(2, 100)[1..], &[unfunded]].concat());
    signer.mine_empty_blocks(1);
    assert_eq!(signer.monitor.count_tracked(), 0);
    signer.node.observe_body(&signer.create_transfers(3, 13_000));
    signer.mine_empty_blocks(1);
    // Another miner may hold a conflicting transfer in place of any but the first.
    assert_eq!(signer.monitor.count_tracked(), 1);
}

/// A backlog of 100,000 mined transfers takes 50 s to drain.
#[test]
fn overload_is_no_evidence_and_the_tracker_stays_bounded() {
    let mut signer = Signer::new(false);
    let transfers = signer.create_transfers(1, 100_000);
    signer.node.observe_body(&transfers);
    for body in transfers.chunks(10_000) {
        signer.mine_empty_blocks(4);
        signer.extend_tip(body);
        signer.mine_empty_blocks(1);
        assert!((6000..=32_768).contains(&signer.monitor.count_tracked()));
    }
    signer.mine_empty_blocks(50);
    assert!(!signer.has_evidence());
    // The sample still shows the depth of a reorg.
    signer.replace_chain(&transfers[..10_000]);
    assert!(signer.has_evidence());
}

#[test]
fn one_reorg_with_a_double_spend_is_no_evidence_if_tolerated_and_a_second_one_is() {
    let mut signer = Signer::create_tolerant();
    let [first, second] = [2, 3].map(|recipient| [signer.node.sign_transfer(1, 0, recipient, 1)]);
    signer.extend_tip(&first);
    signer.mine_empty_blocks(35);
    signer.replace_chain(&second);
    signer.mine_empty_blocks(28);
    assert!(!signer.has_evidence());
    signer.replace_chain(&first);
    assert!(signer.has_evidence());
}

#[test]
fn small_latenesses_are_evidence_after_four_delays() {
    let mut signer = Signer::create_tolerant();
    for transfer in signer.create_transfers(1, 5).chunks(1) {
        assert_eq!(signer.monitor.get_selected_block(), None);
        signer.add_side_block(2, transfer);
        signer.mine_empty_blocks(18);
        signer.extend_tip(transfer);
        signer.mine_empty_blocks(150);
        let pivot = signer.node.dag.get_pivot_hash(signer.node.dag.get_tip().height - 20);
        signer.context.base_hash = pivot.unwrap().unwrap();
        signer.node.finalize(signer.context.base_hash, None);
    }
    assert!(signer.monitor.get_selected_block().is_some());
}

#[test]
fn decoy_and_block_that_skips_are_neither_selected_nor_accepted() {
    let mut signer = Signer::new(true);
    signer.extend_tip(&[signer.node.sign_transfer(2, 0, 1, BALANCE)]);
    signer.mine_empty_blocks(1);
    let mut transfers = signer.create_transfers(1, 4);
    transfers[0] = signer.node.sign_transfer(1, 0, 3, BALANCE + 1);
    let decoy = signer.add_side_block(2, &transfers[..1]);
    // This branch lacks the transfer that funds the first one.
    let skipping = signer.add_side_block(3, &transfers);
    signer.mine_empty_blocks(4);
    for hash in [decoy, skipping] {
        assert_ne!(signer.monitor.get_selected_block(), Some(hash));
    }
    assert_eq!(signer.check_block(decoy, 0), Err(Objection::LowCoverage));
    assert_eq!(signer.check_block(skipping, 0), Err(Objection::LowCoverage));

    let honest = signer.add_side_block(2, &transfers);
    signer.mine_empty_blocks(1);
    assert_eq!(signer.monitor.get_selected_block(), Some(honest));
    assert_eq!(signer.check_block(honest, 0), Ok(()));
    let tip = signer.node.dag.get_tip().hash;
    assert_eq!(signer.check_block(tip, 0), Err(Objection::Premature));
    assert_eq!(signer.check_block(decoy, 0), Err(Objection::BetterBlock));
    assert_eq!(signer.check_block(tip, 3), Ok(()));
}

#[test]
fn block_that_orphans_the_pivot_chain_is_refused_although_it_covers_everything() {
    let mut signer = Signer::new(true);
    let transfers = signer.create_transfers(1, 2);
    signer.extend_tip(&transfers[..1]);
    signer.mine_empty_blocks(4);
    let copy = signer.add_side_block(9, &transfers[..1]);
    assert_eq!(signer.check_block(copy, 0), Err(Objection::NoGain));
    signer.mine_empty_blocks(20);
    let superset = signer.add_side_block(49, &transfers);
    signer.mine_empty_blocks(4);
    assert_ne!(signer.monitor.get_selected_block(), Some(superset));
    assert_eq!(signer.check_block(superset, 0), Err(Objection::DeepFork));
}

#[test]
fn tolerated_deep_reorg_wins_unless_its_transactions_were_already_late() {
    for (is_late, has_copy) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut signer = Signer::create_tolerant();
        let transfers = signer.create_transfers(1, 1);
        signer.extend_tip(&transfers);
        if is_late {
            signer.mine_empty_blocks(80);
            signer.replace_chain(&transfers);
        }
        signer.mine_empty_blocks(170);
        let displaced = signer.node.dag.get_pivot_hash(1).unwrap();
        signer.replace_chain(&transfers[..has_copy.into()]);
        signer.mine_empty_blocks(8);
        signer.extend_tip(&transfers);
        signer.mine_empty_blocks(1);
        let selected = signer.monitor.get_selected_block().unwrap();
        let is_restored = signer.node.dag.get_ancestor(&selected, 1).unwrap() == displaced;
        assert_eq!(is_restored, is_late, "has_copy = {has_copy}");
        assert_eq!(signer.check_block(selected, 0), Ok(()));
    }
}

/// Returns a signer whose chain of `depth_s` a fork has just displaced, and the displaced block with the deposit.
fn displace_deposit(depth_s: u32, has_copy: bool) -> (Signer, Hash) {
    let mut signer = Signer::new(false);
    let deposit = signer.create_transfers(1, 1);
    let displaced = signer.extend_tip(&deposit);
    signer.mine_empty_blocks(depth_s);
    signer.replace_chain(&deposit[..has_copy.into()]);
    signer.mine_empty_blocks(1);
    (signer, displaced)
}

#[test]
fn first_reorg_is_undone_if_it_is_deeper_than_the_grace() {
    for (depth_s, has_copy) in [(31, false), (31, true), (170, false), (170, true)] {
        let (mut signer, displaced) = displace_deposit(depth_s, has_copy);
        assert_eq!(signer.monitor.get_selected_block(), Some(displaced), "depth_s = {depth_s}");
        assert_eq!(signer.check_block(displaced, 0), Ok(()));
    }
    assert!(!displace_deposit(20, true).0.has_evidence());
}

#[test]
fn fork_with_a_copy_is_undone_although_the_committee_takes_a_minute() {
    let (mut signer, displaced) = displace_deposit(170, true);
    signer.mine_empty_blocks(60);
    assert_eq!(signer.monitor.get_selected_block(), Some(displaced));
    assert_eq!(signer.check_block(displaced, 0), Ok(()));
}

#[test]
fn proposer_cannot_require_the_fork_that_has_displaced_an_older_chain() {
    let (mut signer, _) = displace_deposit(170, true);
    let tip = signer.node.dag.get_tip().hash;
    // Seven malicious proposers can follow each other.
    for round_change_count in [5, 7] {
        let result = signer.check_block(tip, round_change_count);
        assert_eq!(result, Err(Objection::PreventsRestoration));
    }
    signer.mine_empty_blocks(75);
    assert_eq!(signer.check_block(tip, 4), Err(Objection::PreventsRestoration));
    assert_eq!(signer.check_block(tip, 7), Ok(()));
}

/// The other signers may never have followed the displaced chain.
#[test]
fn reorg_that_is_too_old_to_undo_causes_no_proposal() {
    let (mut signer, _) = displace_deposit(40, true);
    signer.mine_empty_blocks(42);
    assert!(signer.monitor.get_selected_block().is_none() && signer.has_evidence());
}

#[test]
fn round_changes_do_not_let_a_withheld_fork_of_similar_weight_displace_an_old_block() {
    let mut signer = Signer::new(true);
    signer.mine_empty_blocks(100);
    let fork = signer.node.extend(signer.node.chain_id, 190, &[]);
    assert_eq!(signer.check_block(fork, 5), Err(Objection::DeepFork));
    assert_eq!(signer.check_block(fork, 6), Ok(()));
}

/// Returns a signer after `seconds` with a fork from genesis, and the tip of that fork. Each step adds a
/// pivot block, and `side_count` of every four steps add one to the fork. A member follows the fork during
/// the seconds of `reported_range`.
fn run_fork(seconds: u32, side_count: u32, reported_range: Range<u32>) -> (Signer, Hash) {
    let mut signer = Signer::new(false);
    let side_root = signer.node.extend(signer.node.chain_id, 1, &[]);
    let mut side_tip = side_root;
    for step in 0..2 * seconds {
        signer.extend_tip(&[]);
        if step % 4 < side_count {
            side_tip = signer.node.extend(side_tip, 1, &[]);
        }
        if reported_range.contains(&(step / 2)) && step % 4 == 0 {
            signer.monitor.receive_fork_report(&[side_root]);
        }
        signer.advance_clock();
    }
    (signer, side_tip)
}

#[test]
fn fork_is_evidence_only_if_it_is_old_and_heavy_and_a_member_keeps_following_it() {
    for (seconds, side_count, reported_range, expected) in [
        (32, 4, 0..32, true),
        (32, 3, 18..32, true),
        (20, 4, 0..20, false),
        (100, 1, 0..100, false),
        (100, 4, 0..0, false),
        (100, 4, 90..94, false),
    ] {
        let (mut signer, _) = run_fork(seconds, side_count, reported_range.clone());
        assert_eq!(
            signer.has_evidence(),
            expected,
            "{seconds} s, {side_count}, {reported_range:?}"
        );
        assert_eq!(signer.monitor.get_selected_block().is_some(), expected);
    }
}

#[test]
fn fork_that_the_members_have_left_within_the_grace_is_no_evidence() {
    let (mut signer, _) = run_fork(40, 4, 0..20);
    assert!(!signer.has_evidence());
}

/// The fork grows as in [`run_fork`] for `growth_steps`, and is then abandoned.
#[test]
fn short_or_unfollowed_fork_is_evidence_at_no_time() {
    for (side_count, growth_steps, is_reported) in [(4, 18, true), (2, 200, false), (4, 200, false)]
    {
        let mut signer = Signer::new(false);
        let side_root = signer.node.extend(signer.node.chain_id, 1, &[]);
        let mut side_tip = side_root;
        for step in 0..growth_steps + 60 {
            signer.extend_tip(&[]);
            if step < growth_steps && step % 4 < side_count {
                side_tip = signer.node.extend(side_tip, 1, &[]);
            }
            if is_reported && step % 4 == 0 {
                signer.monitor.receive_fork_report(&[side_root]);
            }
            signer.advance_clock();
            assert!(!signer.has_evidence(), "step {step} of {growth_steps}, {side_count}");
        }
    }
}

#[test]
fn signer_reports_a_contested_block_whose_siblings_arrive_late_and_no_stale_block() {
    let mut signer = Signer::new(false);
    signer.mine_empty_blocks(20);
    signer.add_side_block(1, &[]);
    signer.mine_empty_blocks(10);
    assert_eq!(signer.monitor.take_fork_report(), None);

    let mut side_tip = signer.node.dag.get_tip().hash;
    let contested = signer.extend_tip(&[]);
    signer.mine_empty_blocks(8);
    for _ in 0..40 {
        side_tip = signer.node.extend(side_tip, 1, &[]);
        signer.extend_tip(&[]);
        signer.advance_clock();
    }
    assert_eq!(signer.monitor.take_fork_report(), Some(vec![contested]));
}

#[test]
fn signer_accepts_a_block_of_a_disputed_fork_in_the_first_round() {
    let (mut signer, side_tip) = run_fork(35, 4, 0..35);
    assert_eq!(signer.check_block(side_tip, 0), Ok(()));
}

/// The fork's first block is as old as the pivot chain, and a malicious member reports it.
#[test]
fn late_dispute_does_not_let_a_fork_displace_an_old_chain() {
    let (mut signer, side_tip) = run_fork(150, 4, 136..150);
    for round_change_count in [0, 3, 7] {
        assert_eq!(signer.check_block(side_tip, round_change_count), Err(Objection::DeepFork));
    }
}

#[test]
fn reorg_within_the_grace_is_evidence_only_once_its_transactions_stay_excluded() {
    let mut signer = Signer::new(false);
    let deposit = signer.create_transfers(1, 1);
    signer.extend_tip(&deposit);
    signer.mine_empty_blocks(19);
    signer.replace_chain(&[]);
    signer.mine_empty_blocks(2);
    assert!(!signer.has_evidence());
    signer.mine_empty_blocks(4);
    assert!(signer.monitor.get_selected_block().is_some());
}

#[test]
fn displaced_chain_is_restored_whatever_its_execution_costs() {
    for is_filler_displaced in [false, true] {
        let mut signer = Signer::new(false);
        let filler = vec![signer.create_transfers(2, 2).remove(1); 13_000];
        for _ in (0..6).filter(|_| is_filler_displaced) {
            signer.extend_tip(&filler);
        }
        let deposit = signer.create_transfers(1, 1);
        let displaced = signer.extend_tip(&deposit);
        signer.mine_empty_blocks(100);
        signer.replace_chain(&deposit);
        for _ in (0..20).filter(|_| !is_filler_displaced) {
            signer.add_side_block(2, &filler);
        }
        for _ in 0..8 {
            signer.mine_empty_blocks(1);
            assert_eq!(signer.monitor.get_selected_block(), Some(displaced));
        }
        assert_eq!(signer.check_block(displaced, 0), Ok(()));
    }
}

#[test]
fn full_blocks_do_not_excuse_a_referenced_transfer_that_follows_an_unfinalized_one() {
    let mut signer = Signer::new(false);
    signer.context.parameters.limits.max_block_transaction_bytes = 1 << 14;
    signer.node.dag.set_parameters(&signer.context.parameters);
    let deposits = signer.create_transfers(1, 2);
    signer.extend_tip(&deposits[..1]);
    signer.mine_empty_blocks(2);
    signer.add_side_block(2, &deposits[1..]);
    for body in signer.create_transfers(2, 40 * 60).chunks(60) {
        signer.extend_tip(body);
        signer.advance_clock();
    }
    assert!(signer.monitor.get_selected_block().is_some());
}

#[test]
fn transaction_that_was_unfunded_brings_no_weight_from_before() {
    let mut signer = Signer::new(true);
    // The chain with the first funding is otherwise restored.
    signer.context.tolerates_first_reorg = true;
    let funding = signer.node.sign_transfer(2, 0, 1, 1);
    let spend = signer.node.sign_transfer(1, 0, 2, BALANCE + 1);
    signer.extend_tip(&[funding, spend.clone()]);
    signer.mine_empty_blocks(60);
    signer.replace_chain(&[signer.node.sign_transfer(2, 0, 2, 1)]);
    signer.mine_empty_blocks(20);
    let honest = signer.add_side_block(2, &signer.create_transfers(3, 1));
    signer.extend_tip(&[signer.node.sign_transfer(2, 1, 1, 1), spend]);
    signer.mine_empty_blocks(4);
    assert_eq!(signer.monitor.get_selected_block(), Some(honest));
}

#[test]
fn honest_block_is_required_although_its_epoch_exceeds_the_limit_on_transactions() {
    let mut signer = Signer::new(true);
    let filler = vec![signer.create_transfers(2, 2).remove(1); 13_000];
    let mut references = Vec::from_iter((0..11).map(|_| signer.add_side_block(2, &filler)));
    references.sort();
    // This node's own template stops before its quota falls (rule W11).
    assert_eq!(signer.node.dag.create_template().unwrap().references.len(), 8);
    let (parent, body) = (signer.node.dag.get_tip().hash, [signer.node.sign_transfer(1, 0, 2, 1)]);
    let honest = signer.node.insert_block(parent, &references, &body);
    let epoch_length = signer.node.dag.get_epoch(&honest).unwrap().unwrap().len();
    assert!(
        (epoch_length - 1) * filler.len()
            > signer.context.parameters.limits.max_epoch_transactions as usize
    );
    signer.node.extend(parent, 2, &[]);
    signer.mine_empty_blocks(4);
    assert_eq!(signer.monitor.get_selected_block(), Some(honest));
    assert_eq!(signer.check_block(honest, 0), Ok(()));
}

#[test]
fn flood_of_a_better_rank_does_not_hide_a_transfer_in_a_side_block() {
    let mut signer = Signer::new(false);
    let flood = signer.create_transfers(1, 8000);
    signer.node.observe_body(&flood);
    signer.add_side_block(2, &signer.create_transfers(2, 5000));
    signer.mine_empty_blocks(1);
    assert_eq!(signer.monitor.count_tracked(), 1 + 5000);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    /// Each step adds a branch with one sender's first transfers, and lets time pass.
    #[test]
    fn signer_accepts_the_block_that_it_would_propose(
        steps in vec((0..40_u64, 1..45_usize, 1..4_u64, 0..4_u64, 1..15_u32), 1..10),
    ) {
        let mut signer = Signer::new(true);
        for (depth, length, sender, count, seconds) in steps {
            let height = signer.node.dag.get_tip().height.saturating_sub(depth);
            let parent = signer.node.dag.get_pivot_hash(height).unwrap().unwrap();
            signer.node.extend(parent, length, &signer.create_transfers(sender, count));
            signer.mine_empty_blocks(seconds);
            if let Some(selected) = signer.monitor.get_selected_block() {
                // In the first round, a signer also weighs transactions that are not late yet.
                let result = signer.check_block(selected, 0).or(signer.check_block(selected, 1));
                prop_assert_eq!(result, Ok(()));
            }
        }
    }
}
