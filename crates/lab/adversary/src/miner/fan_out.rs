//! Multiplies the signers' work: every empty side block has the same large body in its epoch.
//!
//! A signer that executes each candidate's chain (I6) reads that body once per side block. Two blocks
//! in three censor, which starts defense.

use pawl_certificate::Hash;

use super::{
    Attack, MinerResult, PrivateForkConfig, censor::Censor, context::Context, payload::Payload,
};

pub(super) struct FanOut {
    censor: Censor,
    payload: Payload,
    /// The side block with the large body, and the height of its parent.
    large_block: Option<(Hash, u64)>,
    block_count: u64,
}

impl FanOut {
    pub fn new(filler_transaction_count: u32) -> Self {
        let payload = Payload::new(&PrivateForkConfig {
            filler_transaction_count,
            reuses_filler: true,
            ..Default::default()
        });
        Self { censor: Censor::new(false, 0), payload, large_block: None, block_count: 0 }
    }
}

impl Attack for FanOut {
    fn mine_block(&mut self, context: &mut Context) -> MinerResult {
        self.block_count += 1;
        if !self.block_count.is_multiple_of(3) {
            return self.censor.mine_block(context);
        }
        let forced = context.get_forced_block()?;
        if let Some((hash, _)) = self.large_block.filter(|it| it.1 == forced.height) {
            context.publish_block(forced, vec![hash], Vec::new())?;
        } else {
            let body = self.payload.create_body(context, forced)?;
            let block = context.publish_block(forced, Vec::new(), body)?;
            self.large_block = Some((block.hash, forced.height));
        }
        Ok(())
    }

    fn release_blocks(&mut self, context: &mut Context) -> MinerResult {
        self.censor.release_blocks(context)
    }
}
