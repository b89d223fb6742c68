/** Rule L1: the parameters that a record or an announcement holds from version 2. */
import {
  addDefault,
  addFirstVersion,
  amount,
  boolean,
  createStrictStructCodec,
  type Decoded,
  u16,
  u32,
  u64,
} from "./codec.js";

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
      lateness_block_count: addDefault(u32, 0),
      min_block_count: addDefault(u32, 0),
      late_delay_count: u32,
      initial_window_heights: addDefault(u32, 0),
      max_window_heights: addDefault(u32, 0),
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
  block_interval_ms: addFirstVersion(3, u64, 0n),
  defense_window_ms: addFirstVersion(3, u64, 0n),
  reference_depth: addFirstVersion(3, u32, 0),
  is_test_network: addFirstVersion(3, boolean, false),
  min_confirmation_count: addFirstVersion(5, u16, 0),
  tolerated_reorg_count: addFirstVersion(5, u16, 0),
});
export type ChainParameters = Decoded<typeof ChainParameters>;
