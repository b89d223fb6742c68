/** The structures of rules F6 to F20, and their hashes. Field names are those of the JSON. */
import {
  addDefault,
  amount,
  type Codec,
  createOptionCodec,
  createStrictStructCodec,
  createStructCodec,
  createVectorCodec,
  createVersionedCodec,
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
import { ChainParameters } from "./parameters.js";

export const ZERO_HASH: Hex = `0x${"00".repeat(32)}`;

export const CommitteeRecord = createVersionedCodec(
  {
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
  },
  {
    time_ms: addDefault(u64, 0n),
    parameters: createOptionCodec(ChainParameters),
    accumulator_root: addDefault(hash, ZERO_HASH),
    accumulator_size: addDefault(u64, 0n),
  },
);
export type CommitteeRecord = Decoded<typeof CommitteeRecord>;

export const Checkpoint = createVersionedCodec(
  {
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
  },
  {
    time_ms: addDefault(u64, 0n),
    defense: createOptionCodec(createStrictStructCodec({ first_height: u64, last_height: u64 })),
    announcement: createOptionCodec(createStrictStructCodec({ version: u16, parameters: ChainParameters })),
    state_root: createOptionCodec(createStrictStructCodec({ height: u64, root: hash })),
  },
);
export type Checkpoint = Decoded<typeof Checkpoint>;

export const Certificate = createStructCodec({
  checkpoint: Checkpoint,
  checkpoint_hash: hash,
  signers: signerSet,
  signature,
});
export type Certificate = Decoded<typeof Certificate>;

/** Rule F11. The marker is no possible length of the `memo` that follows. */
const outputIndex: Codec<number | null> = {
  ...createOptionCodec(u32),
  encode: (value) => Buffer.concat(value === null ? [] : [u32.encode(0xffff_ffff), u32.encode(value)]),
};

export const Receipt = createStructCodec({
  transaction_hash: hash,
  sender: hash,
  recipient: hash,
  amount,
  output_index: outputIndex,
  memo: string,
});
export type Receipt = Decoded<typeof Receipt>;
export const ReceiptList = createVectorCodec(Receipt);

export const HistoryProof = createStructCodec({
  committee: CommitteeRecord,
  accumulator_path: createVectorCodec(hash),
  descendants: createVectorCodec(Checkpoint),
  certificate: createOptionCodec(Certificate),
});
export type HistoryProof = Decoded<typeof HistoryProof>;

const Handoff = createStructCodec({ certificate: Certificate, committee: CommitteeRecord });

export const DepositProof = createStructCodec({
  receipt: Receipt,
  index: u32,
  path: createVectorCodec(hash),
  certificate: Certificate,
  handoffs: addDefault(createVectorCodec(Handoff), []),
  history: createOptionCodec(HistoryProof),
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
