//! The miner at each gateway, which is honest unless it censors.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::Result;
use pawl_api::{BlockSelector, work_chain::GetLinearBlock};
use pawl_bitcoin_driver::RpcClient;
use pawl_certificate::{BlockId, Hash};
use pawl_client::Client;
use pawl_history::Event;
use pawl_observer::to_id;

use crate::{
    clock::sleep_until,
    measurement::counter,
    runner::{STATUS_TIMEOUT, Shared},
    scenario::Action,
    work_chain::miner::{BlockTemplate, MinedBlock, MiningClock, run_miner},
};

pub(super) fn describe_block(node_index: usize, block: BlockId, parent_hash: &Hash) -> Event {
    let (node, height) = (node_index as u32, block.height);
    Event::BlockMined { node, block: to_id(&block.hash), parent: to_id(parent_hash), height }
}

/// Returns only with an error.
pub(super) async fn mine_blocks(shared: Arc<Shared>, node_index: usize) -> Result<()> {
    let (plan, work_chain) = (&shared.plan, shared.get_work_chain());
    let (node, blocks_per_s) = &work_chain.enforcing_nodes[node_index];
    let (client, network) = (
        node.create_gateway_client().with_timeout(STATUS_TIMEOUT),
        work_chain.work_chain.get_network(),
    );
    let record_block = |block: &MinedBlock| {
        shared.journal.record_event(describe_block(node_index, block.id, &block.parent_hash))
    };
    sleep_until(plan.to_unix_time(Duration::ZERO)).await;
    for (fault_index, fault) in plan.iter_node_faults(node_index) {
        if !matches!(plan.get_action(fault), Action::EmptyBlocks { .. }) {
            continue;
        }
        let interval = plan.get_interval(fault);
        tokio::select! {
            () = sleep_until(interval.start) => {}
            result = run_miner(client.clone(), network, *blocks_per_s, record_block) => result?,
        }
        let mut censor = Censor {
            pawl: Client::with_timeout(shared.get_url(node_index), STATUS_TIMEOUT)?,
            node: client.clone(),
            chain: BTreeMap::new(),
        };
        let mut clock = MiningClock::new(*blocks_per_s);
        loop {
            tokio::select! {
                () = sleep_until(interval.end) => break,
                () = clock.wait_for_block() => {}
            }
            let Ok(template) = censor.create_template().await else { continue };
            let block = template.solve_block(network)?;
            record_block(&block)?;
            if block
                .submit_to(&client)
                .await
                .is_ok_and(|reason| reason.is_none_or(|it| it == "inconclusive"))
            {
                censor.chain.insert(block.id.height, block.id.hash);
                shared.journal.record_effect(fault_index, counter::EMPTY_BLOCKS, 1)?;
            }
        }
    }
    run_miner(client, network, *blocks_per_s, record_block).await
}

/// Extends only its own blocks, for as long as the certificates allow that.
struct Censor {
    pawl: Client,
    node: RpcClient,
    /// Its own blocks by height, after the one on which they started.
    chain: BTreeMap<u64, Hash>,
}

impl Censor {
    async fn create_template(&mut self) -> Result<BlockTemplate> {
        let status = self.pawl.get_status().await?;
        let mut base = BlockId { height: status.finalized_height, hash: status.finalized_hash };
        if let Some(hash) = status.required_block {
            let request =
                GetLinearBlock { block: BlockSelector::Hash(hash), allow_stale: Some(true) };
            base = BlockId { height: self.pawl.call(request).await?.height, hash };
        }
        match self.chain.first_key_value() {
            None => self.chain = [(status.tip_height, status.tip_hash)].into(),
            Some((&height, _))
                if height <= base.height && self.chain.get(&base.height) != Some(&base.hash) =>
            {
                self.chain = [(base.height, base.hash)].into();
            }
            Some(_) => {}
        }
        let (&height, &hash) = self.chain.last_key_value().expect("the chain has a first block");
        Ok(BlockTemplate::create_empty(&self.node, BlockId { height, hash }).await?)
    }
}
