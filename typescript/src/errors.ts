import type { Hex } from "./codec.js";

/** The input is not JSON, lacks a field, or has a value of the wrong type, length or range (rule F3). */
export class UnreadableError extends Error {
  override name = "UnreadableError";
}

/** The input is well-formed, but breaks a rule or does not follow from the trusted record (rule F3). */
export class InvalidError extends Error {
  override name = "InvalidError";
}

/** A quorum has signed two conflicting checkpoints (rules F15 and F16). Stop crediting. */
export class ConflictError extends InvalidError {
  override name = "ConflictError";
}

/** The feed's position is older than the trusting period (rule F21). It needs a recent record, or `pinnedHash`. */
export class ExpiredError extends Error {
  override name = "ExpiredError";

  /** `hash` is the `pinnedHash` with which the feed would continue. */
  constructor(
    readonly hash: Hex,
    message: string,
  ) {
    super(message);
  }
}

/** The next checkpoint's term has a confirmation delay below the feed's minimum (rule F22). */
export class ConfirmationDelayError extends Error {
  override name = "ConfirmationDelayError";
}

/** The chain continues a halted one, and the feed lacks a history file that contains its position (rule V8). */
export class RecoveryError extends Error {
  override name = "RecoveryError";
}

/** Throws an `InvalidError` with `message` unless `condition` holds. */
export function assertValid(condition: boolean, message: string): asserts condition {
  if (!condition) throw new InvalidError(message);
}

/** Throws an `InvalidError` that names `field` and both values unless they are equal. */
export function assertEqual<T extends string | number | bigint>(field: string, actual: T, expected: T): void {
  if (actual !== expected) throw new InvalidError(`${field} is ${String(actual)}, expected ${String(expected)}`);
}

/** Returns the message of a caught value. */
export function getMessage(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}
