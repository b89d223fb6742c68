/** Rules F21 and F22: whether a feed may continue from its position. */
import { hash, type Hex } from "./codec.js";
import { Committee } from "./committee.js";
import { createCursor, type Cursor, getTrustingPeriod, parseCursor } from "./cursor.js";
import { assertEqual, ConfirmationDelayError, ExpiredError, RecoveryError } from "./errors.js";
import { type CommitteeRecord, ZERO_HASH } from "./formats.js";

export interface TrustOptions {
  /** If it has a `time_ms`, it is the anchor of an earlier position. */
  trustedRecord: CommitteeRecord;
  /** The `cursor` of the last batch that the caller has stored. It is trusted too. */
  cursor?: string;
  /** The height of the first batch if there is no `cursor`. Default 1, so that a lost cursor skips no deposit. */
  startHeight?: bigint;
  /** The `history.jsonl` of a recovery. The feed first delivers its deposits after `cursor`, unless `startHeight` skips them. */
  recoveryHistoryPath?: string;
  /** The id of the chain before all recoveries. Required without `cursor` if release 0.2.0 made the first recovery. */
  firstChainId?: Hex;
  /** The `hash` of an `ExpiredError`, once an operator has confirmed it. It has no effect on any other position. */
  pinnedHash?: Hex;
  /** Replaces the least accepted confirmation delay, which the cursor stores and `trustedRecord` raises. */
  minConfirmationDelayMs?: number;
}

const getPinHash = (position: Cursor): Hex => position.parent_hash ?? position.committee_hash;

/** Returns the position before `startHeight`, or `recordPosition` if that is earlier. */
function getStartPosition(recordPosition: Cursor, startHeight: bigint): Cursor {
  if (startHeight < 1n) throw new RangeError(`startHeight is ${startHeight}, expected at least 1`);
  if (startHeight >= recordPosition.next_height) return recordPosition;
  if (recordPosition.time_ms === 0n)
    throw new RangeError(
      `trustedRecord has no time_ms, so it cannot verify checkpoint ${startHeight}: pass a cursor, an earlier ` +
        `trustedRecord, or startHeight ${recordPosition.next_height} to skip the earlier deposits`,
    );
  // The anchor's history proofs authenticate the checkpoints and their records, whatever their delays.
  return {
    ...recordPosition,
    next_height: startHeight,
    parent_hash: null,
    committee_hash: ZERO_HASH,
    time_ms: 0n,
    min_confirmation_delay_ms: 0n,
  };
}

export class TrustPolicy {
  readonly trusted: Committee;
  readonly initialCursor: Cursor;
  /** Checkpoints below this height are verified, but not delivered. */
  readonly startHeight: bigint;
  /** The position from which to read `recoveryHistoryPath`, or null if the feed starts on the trusted chain. */
  readonly haltedCursor: Cursor | null;
  readonly #anchor: Cursor | null;
  readonly #minDelayOverrideMs: bigint | null;

  /** Throws an `ExpiredError` if the feed may not start, and an `InvalidError` if the cursor contradicts the record. */
  constructor({
    trustedRecord,
    cursor,
    startHeight,
    recoveryHistoryPath,
    pinnedHash,
    minConfirmationDelayMs,
  }: TrustOptions) {
    const normalizedHash = pinnedHash === undefined ? null : hash.decode(pinnedHash, "pinnedHash");
    const applyPin = (position: Cursor): Cursor =>
      getPinHash(position) === normalizedHash ? { ...position, time_ms: BigInt(Date.now()) } : position;
    this.trusted = new Committee(trustedRecord, null);
    const recordPosition = applyPin(createCursor(this.trusted));
    const stored = cursor === undefined ? null : applyPin(parseCursor(cursor));
    const isResumed = stored?.chain_id === trustedRecord.chain_id;
    if (stored && !isResumed && recoveryHistoryPath === undefined)
      throw new RecoveryError(
        `the cursor's chain_id is ${stored.chain_id}, expected ${trustedRecord.chain_id}: after a recovery, pass recoveryHistoryPath`,
      );
    this.startHeight = (stored ? undefined : startHeight) ?? 1n;
    const position = isResumed ? stored : getStartPosition(recordPosition, this.startHeight);
    const { min_confirmation_delay_ms } = stored ?? position;
    const readsHistory = stored ? !isResumed : startHeight === undefined && recoveryHistoryPath !== undefined;
    this.haltedCursor = readsHistory ? (stored ?? { ...position, parent_hash: null }) : null;
    if (position.next_height === trustedRecord.first_height)
      assertEqual("the cursor's committee_hash", position.committee_hash, this.trusted.hash);
    this.initialCursor = { ...position, min_confirmation_delay_ms };
    this.#anchor = trustedRecord.time_ms === 0n ? null : recordPosition;
    this.#minDelayOverrideMs = minConfirmationDelayMs === undefined ? null : BigInt(minConfirmationDelayMs);
    // A cursor of release 0.2.0 stores no minimum, and the delay may have fallen since its first record with parameters.
    const hasMinimum = min_confirmation_delay_ms !== null || this.#minDelayOverrideMs !== null;
    if (!hasMinimum && position.trusting_period_ms !== null && !trustedRecord.parameters)
      throw new ConfirmationDelayError(
        "neither cursor nor trustedRecord has a confirmation delay: pass minConfirmationDelayMs once",
      );
    this.checkExpiry(position);
  }

  /** Returns the anchor if `cursor` is before it, so that the next checkpoint needs a history proof. */
  getAnchor(cursor: Cursor): Cursor | null {
    return this.#anchor && cursor.next_height < this.#anchor.next_height ? this.#anchor : null;
  }

  /** Gives a `cursor` that has reached the anchor its time, because the checkpoints after a pin can have an old one. */
  applyAnchorTime(cursor: Cursor): Cursor {
    const anchor = this.#anchor;
    const isAnchorNewer = anchor?.committee_hash === cursor.committee_hash && anchor.time_ms > cursor.time_ms;
    return isAnchorNewer ? { ...cursor, time_ms: anchor.time_ms } : cursor;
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

  /** Rule F22. `record` certifies the checkpoint after `cursor`. Returns the minimum that the next cursor stores. */
  checkConfirmationDelay(cursor: Cursor, { term, parameters }: CommitteeRecord): bigint | null {
    const storedMs = cursor.min_confirmation_delay_ms;
    if (!parameters) return this.#minDelayOverrideMs ?? storedMs;
    const { record } = this.trusted;
    const trustedMs = term >= record.term ? record.parameters?.confirmation_delay_ms : undefined;
    const raisedMs = trustedMs !== undefined && trustedMs >= (storedMs ?? 0n) ? trustedMs : storedMs;
    const minDelayMs = this.#minDelayOverrideMs ?? raisedMs ?? parameters.confirmation_delay_ms;
    if (parameters.confirmation_delay_ms >= minDelayMs) return minDelayMs;
    throw new ConfirmationDelayError(
      `term ${term} has confirmation_delay_ms ${parameters.confirmation_delay_ms}, below the minimum of ${minDelayMs}: ` +
        "pass minConfirmationDelayMs to accept it",
    );
  }
}
