//! The pool that mines forks on an unmodified node, and what the other nodes do when it releases one.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bitcoin::consensus::encode::serialize_hex;
use pawl_adversary::Release;
use pawl_bitcoin_driver::{NodeHash, RpcClient, get_tip, has_active_block};
use pawl_certificate::{BlockId, Hash};
use pawl_history::{Event, Submission};
use pawl_observer::to_id;
use tokio::time::sleep;

use super::{
    clients::{EntryNodes, describe_payment},
    miners::describe_block,
};
use crate::{
    clock::{get_unix_time, sleep_until},
    measurement::{Measurement, counter},
    rpc::wait_for_status,
    runner::{CLIENT_HOST_INDEX, Shared},
    scenario::{Action, CoinSpend, StockFork, compute_transaction_hash},
    work_chain::{
        BORDER_OWNER_INDEX,
        miner::{BlockTemplate, MiningClock},
        stock_pool::StockPool,
    },
};

const POLL_INTERVAL: Duration = Duration::from_millis(25);
/// The pool copies most of the public chain this long before a fork, so that the fork starts on time.
const PREPARATION_TIME: Duration = Duration::from_secs(2);
const PREMINING_BATCH_SIZE: u64 = 250;
const ADOPTION_TIMEOUT: Duration = Duration::from_secs(180);
/// How long the enforcing nodes are observed after the border node has adopted a fork.
const OBSERVATION_TIME: Duration = Duration::from_secs(2);
/// Upper bound on the enforcing nodes whose templates are requested meanwhile.
const MAX_OBSERVED_NODES: usize = 8;

struct Attack<'a> {
    shared: &'a Shared,
    pool: &'a StockPool,
    /// The enforcing node beside the border node.
    enforcing_node: RpcClient,
    fault_index: usize,
    fork_point: BlockId,
    block_hashes: Vec<Hash>,
}

pub(super) async fn mine_forks(shared: &Shared, spends: &[CoinSpend]) -> Result<()> {
    let (plan, work_chain) = (&shared.plan, shared.get_work_chain());
    for (fault_index, fault) in plan.faults.iter().enumerate() {
        let (&Action::StockFork(fork), interval) =
            (plan.get_action(fault), plan.get_interval(fault))
        else {
            continue;
        };
        sleep_until(interval.start.saturating_sub(PREPARATION_TIME)).await;
        let pool = &StockPool::connect(work_chain).await?;
        let enforcing_node = work_chain.enforcing_nodes[BORDER_OWNER_INDEX].0.create_client();
        pool.copy_chain(&enforcing_node).await?;
        sleep_until(interval.start).await;
        let fork_point = pool.copy_chain(&enforcing_node).await?;
        let mut attack = Attack {
            shared,
            pool,
            enforcing_node,
            fault_index,
            fork_point,
            block_hashes: Vec::new(),
        };
        let spends =
            Vec::from_iter(spends.iter().filter(|spend| spend.fork_index == Some(fault_index)));
        let run_attack = async {
            attack.send_transactions(&spends).await?;
            attack.mine_fork(fork, interval.end).await?;
            attack.release_fork(&spends).await
        };
        if let Err(error) = run_attack.await {
            let message = format!("fault {}: {error:#}", fault.name);
            shared.journal.record_measurement(Measurement::Failure { message })?;
        }
        pool.leave_network().await?;
    }
    Ok(())
}

impl Attack<'_> {
    fn get_tip(&self) -> BlockId {
        let height = self.fork_point.height + self.block_hashes.len() as u64;
        BlockId { height, hash: *self.block_hashes.last().unwrap_or(&self.fork_point.hash) }
    }

    /// The history names the pool by the index after the last node's.
    fn get_node_index(&self) -> usize {
        self.shared.plan.nodes.len()
    }

    fn add_blocks(&mut self, hashes: Vec<Hash>) -> Result<()> {
        let (mut events, time) = (Vec::new(), get_unix_time());
        for hash in hashes {
            let parent_hash = self.get_tip().hash;
            self.block_hashes.push(hash);
            events
                .push((time, describe_block(self.get_node_index(), self.get_tip(), &parent_hash)));
        }
        self.shared.journal.record_events(events)
    }

    async fn send_transactions(&self, spends: &[&CoinSpend]) -> Result<()> {
        let entry_nodes = EntryNodes::new(self.shared)?;
        for (position, spend) in spends.iter().enumerate() {
            for transaction in &spend.private {
                self.pool.add_transaction(&serialize_hex(transaction)).await?;
            }
            let time = get_unix_time();
            let node_index = entry_nodes.send_transactions(position, &spend.public).await;
            if spend.node_index.is_none() {
                let submission = describe_payment(node_index, spend.get_subject());
                let submission = Submission { is_double_spent: true, ..submission };
                self.shared.journal.record_event_at(time, Event::Submitted(submission))?;
            }
        }
        Ok(())
    }

    async fn measure_public_depth(&self) -> Result<u64> {
        Ok(get_tip(&self.enforcing_node).await?.height.saturating_sub(self.fork_point.height))
    }

    async fn mine_fork(&mut self, fork: StockFork, end_time: Duration) -> Result<()> {
        while let count @ 1.. = fork.premined_block_count - self.block_hashes.len() as u64 {
            self.add_blocks(self.pool.generate_blocks(count.min(PREMINING_BATCH_SIZE)).await?)?;
        }
        let public_rate = self.shared.plan.get_scenario().chain.blocks_per_s;
        let mut clock = MiningClock::new(public_rate * fork.hash_share / (1.0 - fork.hash_share));
        loop {
            tokio::select! {
                biased;
                () = sleep_until(end_time) => return Ok(()),
                () = clock.wait_for_block() => {}
            }
            self.add_blocks(vec![self.pool.mine_block().await?.id.hash])?;
            if let Some(release_depth) = fork.release_depth {
                // The margin covers the public blocks that are mined while the fork spreads.
                let (depth, length) =
                    (self.measure_public_depth().await?, self.block_hashes.len() as u64);
                if depth >= release_depth && length > depth + depth / 2 {
                    return Ok(());
                }
            }
        }
    }

    async fn release_fork(&self, spends: &[&CoinSpend]) -> Result<()> {
        let (journal, tip) = (&self.shared.journal, self.get_tip());
        let first_hash = *self.block_hashes.first().context("the pool mined no block")?;
        let first_block = BlockId { height: self.fork_point.height + 1, hash: first_hash };
        let finalized_height =
            wait_for_status(self.shared.get_url(BORDER_OWNER_INDEX)).await?.finalized_height;
        let (public_depth, time) = (self.measure_public_depth().await?, get_unix_time());
        let is_live = finalized_height <= self.fork_point.height;
        journal.record_events(
            self.block_hashes.iter().map(|it| (time, Event::BlockReleased { block: to_id(it) })),
        )?;
        self.pool.join_network().await?;

        let border = self.shared.get_work_chain().border_node.create_client();
        let (start, mut adoption_time) = (Instant::now(), None);
        while adoption_time.is_none_or(|time: Instant| time.elapsed() < OBSERVATION_TIME) {
            ensure!(start.elapsed() < ADOPTION_TIMEOUT, "the border node did not adopt the fork");
            if adoption_time.is_none() && has_active_block(&border, tip).await? {
                adoption_time = Some(Instant::now());
                journal.record_effect(self.fault_index, counter::BORDER_ADOPTIONS, 1)?;
            }
            if !is_live {
                self.check_enforcing_nodes(spends).await?;
            }
            sleep(POLL_INTERVAL).await;
        }
        let is_adopted = has_active_block(&self.enforcing_node, first_block).await?;
        let block_count = self.block_hashes.len() as u64;
        let release = Release {
            fork_point: self.fork_point,
            tip,
            block_count,
            fork_weight: block_count,
            public_weight: public_depth,
            public_depth,
            displaced_depth: if is_adopted { public_depth } else { 0 },
            finalized_height,
            is_live,
            peer_count: 1,
        };
        let (fault, node) = (self.fault_index, self.get_node_index() as u32);
        journal.record_measurement_at(time, Measurement::Released { fault, node, release })
    }

    /// Fails if a template is on this fork, or if the wallet has lost a deposit that it spends again.
    async fn check_enforcing_nodes(&self, spends: &[&CoinSpend]) -> Result<()> {
        #[derive(serde::Deserialize)]
        struct WalletTransaction {
            confirmations: i64,
        }
        let (plan, work_chain) = (&self.shared.plan, self.shared.get_work_chain());
        let nodes = self.shared.list_local_nodes(CLIENT_HOST_INDEX).into_iter();
        let nodes = nodes.filter(|&index| plan.iter_node_faults(index).next().is_none());
        for (node, _) in
            nodes.take(MAX_OBSERVED_NODES).map(|index| &work_chain.enforcing_nodes[index])
        {
            let template =
                BlockTemplate::request(&node.create_client(), work_chain.work_chain.get_network())
                    .await?;
            let parent = template.previousblockhash.0;
            ensure!(
                !self.block_hashes.contains(&parent),
                "{} gave a template on {parent}, of the fork",
                node.name
            );
            self.shared.journal.record_effect(self.fault_index, counter::TEMPLATE_CHECKS, 1)?;
        }
        for spend in spends.iter().filter(|spend| spend.node_index.is_none()) {
            let hash = compute_transaction_hash(spend.get_subject());
            let WalletTransaction { confirmations } =
                self.enforcing_node.call("gettransaction", [NodeHash(hash)]).await?;
            ensure!(
                confirmations > 0,
                "the wallet shows {confirmations} confirmations of deposit {hash}"
            );
            self.shared.journal.record_effect(self.fault_index, counter::WALLET_CHECKS, 1)?;
        }
        Ok(())
    }
}
