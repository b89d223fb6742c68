/** The structures of rules F6 to F20 and V9, and their hashes. Field names are those of the JSON. */
import { createHash } from "node:crypto";
import {
  addDefault,
  addFirstVersion,
  address,
  amount,
  type Codec,
  createBytesCodec,
  createEnumCodec,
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
  toBytes,
  u16,
  u32,
  u64,
} from "./codec.js";
import { ChainParameters } from "./parameters.js";

export const ZERO_HASH: Hex = `0x${"00".repeat(32)}`;

export const CommitteeRecord = createVersionedCodec({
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
  time_ms: addFirstVersion(2, u64, 0n),
  parameters: addFirstVersion(2, createOptionCodec(ChainParameters), null),
  accumulator_root: addFirstVersion(2, hash, ZERO_HASH),
  accumulator_size: addFirstVersion(2, u64, 0n),
});
export type CommitteeRecord = Decoded<typeof CommitteeRecord>;

const DefenseWindow = createStrictStructCodec({ first_height: u64, last_height: u64 });
const Announcement = createStrictStructCodec({ version: u16, parameters: ChainParameters });
const StateRoot = createStrictStructCodec({ height: u64, root: hash });
const StakeUpdate = createStrictStructCodec({ public_key: publicKey, kind: createEnumCodec(["exclude", "resume"]) });

export const Checkpoint = createVersionedCodec({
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
  time_ms: addFirstVersion(2, u64, 0n),
  defense: addFirstVersion(2, createOptionCodec(DefenseWindow), null),
  announcement: addFirstVersion(2, createOptionCodec(Announcement), null),
  state_root: addFirstVersion(2, createOptionCodec(StateRoot), null),
  defense_end_ms: addFirstVersion(3, u64, 0n),
  stake_updates: addFirstVersion(3, createVectorCodec(StakeUpdate), []),
});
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

const BlockId = createStrictStructCodec({ height: u64, hash });

const receiptBlock: Codec<Decoded<typeof BlockId> | null> = {
  ...createOptionCodec(BlockId),
  encode: (value) => Buffer.concat(value === null ? [] : [u32.encode(0xffff_fffe), BlockId.encode(value)]),
};

export const Receipt = createStructCodec({
  transaction_hash: hash,
  sender: address,
  recipient: address,
  amount,
  output_index: outputIndex,
  block: receiptBlock,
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

const RecoveryTree = createStructCodec({ entry_count: u64, root: hash });

/** Rule V4. A link of release 0.2.0 has no tree, and no byte in its place. */
const optionalRecoveryTree: Codec<Decoded<typeof RecoveryTree> | null> = {
  ...createOptionCodec(RecoveryTree),
  encode: (value) => (value === null ? Uint8Array.of() : RecoveryTree.encode(value)),
};

/** Rule V4: the values that the id of a recovered chain hashes, in that order. */
export const RecoveryLink = createStructCodec({
  point: createStructCodec({ chain_id: hash, checkpoint_height: u64, checkpoint_hash: hash }),
  genesis_hash: hash,
  tree: optionalRecoveryTree,
});
export type RecoveryLink = Decoded<typeof RecoveryLink>;

export const RecoveryProof = createStructCodec({
  link: RecoveryLink,
  entry_index: u64,
  transactions_hash: hash,
  path: createVectorCodec(hash),
});
export type RecoveryProof = Decoded<typeof RecoveryProof>;

export const DepositProof = createStructCodec({
  receipt: Receipt,
  index: u32,
  path: createVectorCodec(hash),
  certificate: Certificate,
  handoffs: addDefault(createVectorCodec(Handoff), []),
  history: createOptionCodec(HistoryProof),
  recovery: createOptionCodec(RecoveryProof),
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

/** The header of a Bitcoin-family block. */
export const RawHeader = createStructCodec({ raw_header: createBytesCodec(80) });
export type RawHeader = Decoded<typeof RawHeader>;

export const StakeTable = createStructCodec({
  entries: createVectorCodec(createStructCodec({ public_key: publicKey, amount })),
});
export type StakeTable = Decoded<typeof StakeTable>;

export const hashRecord = (record: CommitteeRecord): Hex =>
  hashWithDomain("pawl/committee", CommitteeRecord.encode(record));
export const hashCheckpoint = (checkpoint: Checkpoint): Hex =>
  hashWithDomain("pawl/checkpoint", Checkpoint.encode(checkpoint));
export const hashReceipt = (receipt: Receipt): Hex => hashWithDomain("pawl/receipt", Receipt.encode(receipt));
export const hashRecoveryLink = (link: RecoveryLink): Hex => hashWithDomain("pawl/recovery", RecoveryLink.encode(link));
export const hashRecoveredTransactions = (hashes: Hex[]): Hex =>
  hashWithDomain("pawl/recovered-transactions", createVectorCodec(hash).encode(hashes));
export const hashRecoveredEntry = (checkpointHash: Hex, transactionsHash: Hex): Hex =>
  hashWithDomain("pawl/recovered-entry", toBytes(checkpointHash), toBytes(transactionsHash));
export const hashStakeTable = (table: StakeTable): Hex => hashWithDomain("pawl/stake-table", StakeTable.encode(table));

const hashSha256 = (bytes: Uint8Array): Uint8Array => createHash("sha256").update(bytes).digest();
const toReversedHex = (bytes: Uint8Array): Hex => `0x${Buffer.from(bytes.toReversed()).toString("hex")}`;

/** Rule F14. */
export const hashHeader = (header: Header | RawHeader): Hex =>
  "raw_header" in header
    ? toReversedHex(hashSha256(hashSha256(toBytes(header.raw_header))))
    : hashWithDomain("pawl/header", Header.encode(header));

/** Rule F14. */
export const getParentHash = (header: Header | RawHeader): Hex =>
  "raw_header" in header ? toReversedHex(toBytes(header.raw_header).subarray(4, 36)) : header.parent_hash;
