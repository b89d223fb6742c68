/** Rules F21 and F22: whether a feed may continue from its position. */
import { hash, type Hex } from "./codec.js";
import { Committee } from "./committee.js";
import { createCursor, type Cursor, getTrustingPeriod, parseCursor } from "./cursor.js";
import { assertEqual, ConfirmationDelayError, ExpiredError } from "./errors.js";
import type { CommitteeRecord } from "./formats.js";

export interface TrustOptions {
  /** Without a cursor the feed starts at its `first_height`. If it has a `time_ms`, it is the anchor of an earlier cursor. */
  trustedRecord: CommitteeRecord;
  /** The `cursor` of the last batch that the caller has stored. It is trusted too. */
  cursor?: string;
  /** The `hash` of an `ExpiredError`, once an operator has confirmed it. It has no effect on any other position. */
  pinnedHash?: Hex;
  /** The least accepted confirmation delay. By default that of `trustedRecord`, or none if that has version 1. */
  minConfirmationDelayMs?: number;
}

const getPinHash = (position: Cursor): Hex => position.parent_hash ?? position.committee_hash;

export class TrustPolicy {
  readonly trusted: Committee;
  readonly initialCursor: Cursor;
  readonly #anchor: Cursor | null;
  readonly #minDelayMs: bigint;

  /** Throws an `ExpiredError` if the feed may not start, and an `InvalidError` if the cursor contradicts the record. */
  constructor({ trustedRecord, cursor, pinnedHash, minConfirmationDelayMs }: TrustOptions) {
    const normalizedHash = pinnedHash === undefined ? null : hash.decode(pinnedHash, "pinnedHash");
    const applyPin = (position: Cursor): Cursor =>
      getPinHash(position) === normalizedHash ? { ...position, time_ms: BigInt(Date.now()) } : position;
    this.trusted = new Committee(trustedRecord);
    const recordPosition = applyPin(createCursor(this.trusted));
    const position = cursor === undefined ? recordPosition : applyPin(parseCursor(cursor));
    assertEqual("the cursor's chain_id", position.chain_id, trustedRecord.chain_id);
    if (position.next_height === trustedRecord.first_height)
      assertEqual("the cursor's committee_hash", position.committee_hash, this.trusted.hash);
    this.initialCursor = position;
    this.#anchor = trustedRecord.time_ms === 0n ? null : recordPosition;
    this.#minDelayMs = BigInt(minConfirmationDelayMs ?? trustedRecord.parameters?.confirmation_delay_ms ?? 0);
    this.checkExpiry(position);
  }

  /** Returns the anchor if `cursor` is before it, so that the next checkpoint needs a history proof. */
  getAnchor(cursor: Cursor): Cursor | null {
    return this.#anchor && cursor.next_height < this.#anchor.next_height ? this.#anchor : null;
  }

  /** Rule F21. `record` certifies the checkpoint after `cursor`; without it, the stored period applies. */
  checkExpiry(cursor: Cursor, record?: CommitteeRecord): void {
    const anchor = this.#anchor;
    // Only a pin makes a cursor newer than its anchor.
    const isAnchored = anchor && cursor.next_height <= anchor.next_height && cursor.time_ms <= anchor.time_ms;
    const position = isAnchored ? anchor : cursor;
    const periodMs = record && !isAnchored ? getTrustingPeriod(record) : position.trusting_period_ms;
    const ageMs = BigInt(Date.now()) - position.time_ms;
    if (position.time_ms === 0n || periodMs === null || ageMs <= periodMs) return;
    throw new ExpiredError(
      getPinHash(position),
      `the position after checkpoint ${position.next_height - 1n} is ${ageMs} ms old, and trusting_period_ms is ${periodMs}: ` +
        `pass a recent trustedRecord, or confirm ${getPinHash(position)} and pass it as pinnedHash`,
    );
  }

  /** Rule F22. `record` certifies the next checkpoint. */
  checkConfirmationDelay({ term, parameters }: CommitteeRecord): void {
    if (!parameters || term < this.trusted.record.term || parameters.confirmation_delay_ms >= this.#minDelayMs) return;
    throw new ConfirmationDelayError(
      `term ${term} has confirmation_delay_ms ${parameters.confirmation_delay_ms}, below minConfirmationDelayMs ${this.#minDelayMs}`,
    );
  }
}
