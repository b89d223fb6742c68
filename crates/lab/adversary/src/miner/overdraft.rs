//! A small miner names a nonce in a block without giving honest miners a transaction that can use it.
//!
//! It relays a funding transfer and its spends. Its blocks hold the spends, and an overdraft with the
//! nonce of the funding. If only signers get the funding, all are in their templates and in no miner's.
//! In defense it executes them in a child of the required block, to displace the honest blocks above that.

use super::{Attack, MinerResult, context::Context, own_transfers::OwnTransfers};

const SPEND_COUNT: u64 = 8;

pub(super) struct Overdraft(pub OwnTransfers);

impl Attack for Overdraft {
    fn mine_block(&mut self, context: &mut Context) -> MinerResult {
        let (transfers, chain_id) = (&mut self.0, context.chain_id);
        transfers.load_nonces(context)?;
        let (dag, forced) = (context.get_dag(), context.get_forced_block()?);
        let (parent, mut body) = match forced == dag.get_checkpoint() {
            true => (dag.get_tip(), Vec::new()),
            false => (forced, transfers.take_funded_spends(&chain_id, SPEND_COUNT)),
        };
        let spends = transfers.sign_spends(&chain_id, SPEND_COUNT);
        let batch = [vec![transfers.sign_funding(&chain_id, SPEND_COUNT)], spends.clone()].concat();
        context.relay_transactions(&batch);
        body.push(transfers.sign_funding(&chain_id, u64::MAX));
        body.extend(spends);
        context.publish_block(parent, Vec::new(), body).map(drop)
    }

    fn release_blocks(&mut self, _context: &mut Context) -> MinerResult {
        Ok(())
    }
}
