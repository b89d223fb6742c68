/** JSON text with exact integers (rule F3). */
import { LosslessNumber, parse } from "lossless-json";
import { getMessage, UnreadableError } from "./errors.js";

/** Parses one JSON value, and keeps the text of its numbers. */
export function parseJson(text: string): unknown {
  try {
    return parse(text);
  } catch (error) {
    throw new UnreadableError(`not JSON: ${getMessage(error)}`);
  }
}

/** Parses a sequence of JSON objects and arrays, such as JSON Lines or concatenated responses. */
export function parseJsonSequence(text: string): unknown[] {
  const values: unknown[] = [];
  let start = 0;
  let depth = 0;
  let isInString = false;
  for (const { 0: token, index } of text.matchAll(/\\.|["{}[\]]/g)) {
    if (token === '"') isInString = !isInString;
    else if (isInString) continue;
    else if (token === "{" || token === "[") depth++;
    else if (--depth <= 0) {
      values.push(parseJson(text.slice(start, index + 1)));
      start = index + 1;
    }
  }
  if (/[^ \t\r\n]/.test(text.slice(start))) values.push(parseJson(text.slice(start)));
  return values;
}

/** Returns the text of a number from `parseJson` or `JSON.parse`, or of a `bigint`; otherwise undefined. */
export function getNumberText(value: unknown): string | undefined {
  if (value instanceof LosslessNumber) return value.value;
  if (typeof value === "bigint") return String(value);
  // JSON.parse has already rounded a larger number, so it gets an exponent and no integer codec accepts it.
  if (typeof value === "number")
    return Math.abs(value) > Number.MAX_SAFE_INTEGER ? value.toExponential() : String(value);
  return undefined;
}

/** Whether `value` is a JSON object. */
export function isObject(value: unknown): value is Record<string, unknown> {
  return typeof value === "object" && value !== null && !Array.isArray(value) && !(value instanceof LosslessNumber);
}

/** Returns the own field `name` of `value`, or null if it has none or is not an object. */
export function getField(value: unknown, name: string): unknown {
  return isObject(value) && Object.hasOwn(value, name) ? (value[name] ?? null) : null;
}
