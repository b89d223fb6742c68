/** The structures of rules F6 to F17, and their hashes. Field names are those of the JSON. */
import {
  amount,
  createOptionCodec,
  createStructCodec,
  createVectorCodec,
  type Decoded,
  hash,
  hashWithDomain,
  type Hex,
  publicKey,
  signature,
  signerSet,
  string,
  u16,
  u32,
  u64,
} from "./codec.js";

export const FORMAT_VERSION = 1;
export const ZERO_HASH: Hex = `0x${"00".repeat(32)}`;

export const CommitteeRecord = createStructCodec({
  version: u16,
  chain_id: hash,
  term: u64,
  first_height: u64,
  last_height: u64,
  members: createVectorCodec(createStructCodec({ public_key: publicKey, seats: u32 })),
  seat_holders: createVectorCodec(u16),
  cohort_size: u32,
  seed: hash,
  stake_table_hash: hash,
});
export type CommitteeRecord = Decoded<typeof CommitteeRecord>;

export const Checkpoint = createStructCodec({
  version: u16,
  chain_id: hash,
  height: u64,
  parent_hash: hash,
  pivot_hash: hash,
  pivot_height: u64,
  block_count: u32,
  receipt_count: u32,
  receipts_root: hash,
  committee_hash: hash,
  next_committee_hash: hash,
  round: u32,
  vrf_proof: signature,
  seed: hash,
  participation: createOptionCodec(createStructCodec({ height: u64, signers: signerSet, signature })),
  required_block: createOptionCodec(hash),
});
export type Checkpoint = Decoded<typeof Checkpoint>;

export const Certificate = createStructCodec({
  checkpoint: Checkpoint,
  checkpoint_hash: hash,
  signers: signerSet,
  signature,
});
export type Certificate = Decoded<typeof Certificate>;

export const Receipt = createStructCodec({
  transaction_hash: hash,
  sender: hash,
  recipient: hash,
  amount,
  memo: string,
});
export type Receipt = Decoded<typeof Receipt>;
export const ReceiptList = createVectorCodec(Receipt);

export const DepositProof = createStructCodec({
  receipt: Receipt,
  index: u32,
  path: createVectorCodec(hash),
  certificate: Certificate,
});
export type DepositProof = Decoded<typeof DepositProof>;

export const CheckpointEntry = createStructCodec({ certificate: Certificate, receipts: ReceiptList });
export type CheckpointEntry = Decoded<typeof CheckpointEntry>;

export const Header = createStructCodec({
  version: u16,
  parent_hash: hash,
  height: u64,
  references: createVectorCodec(hash),
  transactions_root: hash,
  miner_tag: u32,
  timestamp_ms: u64,
  nonce: u64,
});
export type Header = Decoded<typeof Header>;

export const StakeTable = createStructCodec({
  entries: createVectorCodec(createStructCodec({ public_key: publicKey, amount })),
});
export type StakeTable = Decoded<typeof StakeTable>;

export const hashRecord = (record: CommitteeRecord): Hex =>
  hashWithDomain("pawl/committee", CommitteeRecord.encode(record));
export const hashCheckpoint = (checkpoint: Checkpoint): Hex =>
  hashWithDomain("pawl/checkpoint", Checkpoint.encode(checkpoint));
export const hashReceipt = (receipt: Receipt): Hex => hashWithDomain("pawl/receipt", Receipt.encode(receipt));
export const hashHeader = (header: Header): Hex => hashWithDomain("pawl/header", Header.encode(header));
export const hashStakeTable = (table: StakeTable): Hex => hashWithDomain("pawl/stake-table", StakeTable.encode(table));
