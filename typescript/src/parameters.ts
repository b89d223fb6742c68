/** Rule L1: the parameters that a version 2 record or announcement holds. */
import { addDefault, amount, createStrictStructCodec, type Decoded, u32, u64 } from "./codec.js";

export const ChainParameters = createStrictStructCodec({
  difficulty: u64,
  confirmation_delay_ms: u64,
  inclusion_grace_ms: u64,
  max_epoch_blocks: u32,
  seat_count: u32,
  cohort_count: u32,
  term_length: u64,
  evidence_terms: u64,
  minimum_stake: amount,
  revision: addDefault(u32, 0),
  limits: addDefault(
    createStrictStructCodec({
      max_block_transaction_bytes: u32,
      max_epoch_transactions: u32,
      max_checkpoint_transactions: u32,
    }),
    { max_block_transaction_bytes: 2_097_152, max_epoch_transactions: 131_072, max_checkpoint_transactions: 65_536 },
  ),
  defense: addDefault(
    createStrictStructCodec({
      lateness_percent: u32,
      lateness_block_count: u32,
      min_block_count: u32,
      late_delay_count: u32,
      initial_window_heights: u32,
      max_window_heights: u32,
    }),
    {
      lateness_percent: 50,
      lateness_block_count: 128,
      min_block_count: 16,
      late_delay_count: 4,
      initial_window_heights: 86_400,
      max_window_heights: 86_400,
    },
  ),
  stake: addDefault(
    createStrictStructCodec({ lock_time_ms: u64, trusting_period_ms: u64, max_suspended_percent: u32 }),
    { lock_time_ms: 1_209_600_000n, trusting_period_ms: 604_800_000n, max_suspended_percent: 10 },
  ),
});
export type ChainParameters = Decoded<typeof ChainParameters>;
