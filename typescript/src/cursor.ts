/** The stored position of a feed (rules F16, F21 and F22). */
import { stringify } from "lossless-json";
import { addDefault, createOptionCodec, createStructCodec, type Decoded, hash, type Hex, u16, u64 } from "./codec.js";
import type { Committee } from "./committee.js";
import { assertEqual } from "./errors.js";
import { type Certificate, type CommitteeRecord, hashCheckpoint } from "./formats.js";
import { parseJson } from "./json.js";

/** The version of the cursor's format, which is independent of the protocol version. */
const CURSOR_VERSION = 1;

const Cursor = createStructCodec({
  version: u16,
  chain_id: hash,
  next_height: u64,
  parent_hash: createOptionCodec(hash),
  committee_hash: hash,
  time_ms: addDefault(u64, 0n),
  trusting_period_ms: createOptionCodec(u64),
  min_confirmation_delay_ms: createOptionCodec(u64),
});
export type Cursor = Decoded<typeof Cursor>;

/** Returns null for a version 1 record. */
export const getTrustingPeriod = (record: CommitteeRecord): bigint | null =>
  record.parameters?.stake.trusting_period_ms ?? null;

/** Returns the position before the first checkpoint of `committee`. */
export function createCursor(committee: Committee): Cursor {
  const genesis = committee.getGenesisCheckpoint();
  return {
    version: CURSOR_VERSION,
    chain_id: committee.record.chain_id,
    next_height: committee.record.first_height,
    parent_hash: genesis && hashCheckpoint(genesis),
    committee_hash: committee.hash,
    time_ms: committee.record.time_ms,
    trusting_period_ms: getTrustingPeriod(committee.record),
    min_confirmation_delay_ms: null,
  };
}

/** Returns the position after a verified checkpoint. */
export function advanceCursor(
  cursor: Cursor,
  { checkpoint, checkpoint_hash }: Pick<Certificate, "checkpoint" | "checkpoint_hash">,
): Cursor & { parent_hash: Hex } {
  return {
    ...cursor,
    chain_id: checkpoint.chain_id,
    next_height: checkpoint.height + 1n,
    parent_hash: checkpoint_hash,
    committee_hash: checkpoint.next_committee_hash,
    time_ms: checkpoint.time_ms > cursor.time_ms ? checkpoint.time_ms : cursor.time_ms,
  };
}

/** Reads the output of `serializeCursor`. */
export function parseCursor(text: string): Cursor {
  const cursor = Cursor.decode(parseJson(text), "cursor");
  assertEqual("the cursor's version", cursor.version, CURSOR_VERSION);
  return cursor;
}

export const serializeCursor = (cursor: Cursor): string => String(stringify(cursor));
