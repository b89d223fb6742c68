/** JSON text with exact integers (rule F3). */
import { LosslessNumber, parse } from "lossless-json";
import { getMessage, UnreadableError } from "./errors.js";

const MAX_OBJECT_FIELDS = 1024;
const MAX_NAME_BYTES = 1024;
const MAX_JSON_DEPTH = 127;

function parseFiniteNumber(text: string): LosslessNumber {
  if (!Number.isFinite(Number(text))) throw new RangeError("a number is out of range");
  return new LosslessNumber(text);
}

/** Parses one JSON value, and keeps the text of its numbers. */
export function parseJson(text: string): unknown {
  try {
    return parse(text, null, parseFiniteNumber);
  } catch (error) {
    throw new UnreadableError(`not JSON: ${getMessage(error)}`);
  }
}

/** Returns the form that `name` shares with its variants in letter case. */
export const foldCase = (name: string): string => name.toUpperCase().toLowerCase();

/** Adds `name` to the `foldedNames` of one object. */
function addFieldName(foldedNames: Set<string>, name: string): void {
  if (Buffer.byteLength(name) > MAX_NAME_BYTES)
    throw new UnreadableError(`a field name exceeds ${MAX_NAME_BYTES} bytes`);
  if (foldedNames.has(foldCase(name)))
    throw new UnreadableError(`field ${JSON.stringify(name.slice(0, 64))} is repeated`);
  if (foldedNames.add(foldCase(name)).size > MAX_OBJECT_FIELDS)
    throw new UnreadableError(`an object exceeds ${MAX_OBJECT_FIELDS} fields`);
}

/** Parses a sequence of JSON objects and arrays, such as JSON Lines or concatenated responses. */
export function parseJsonSequence(text: string): unknown[] {
  const values: unknown[] = [];
  /** The field names of each open object or array. */
  const nameSets: Set<string>[] = [];
  let start = 0;
  let stringStart: number | undefined;
  let lastString = "";
  for (const { 0: token, index } of text.matchAll(/\\.|[":{}[\]]/g)) {
    if (stringStart !== undefined) {
      if (token !== '"') continue;
      lastString = text.slice(stringStart + 1, index);
      if (lastString.includes("\\")) lastString = parseJson(`"${lastString}"`) as string;
      if (!lastString.isWellFormed()) throw new UnreadableError("a string has an unpaired surrogate");
      stringStart = undefined;
    } else if (token === '"') stringStart = index;
    else if (token === ":") addFieldName(nameSets.at(-1) ?? new Set(), lastString);
    else if (token === "{" || token === "[") {
      if (nameSets.push(new Set()) > MAX_JSON_DEPTH)
        throw new UnreadableError(`values are nested beyond ${MAX_JSON_DEPTH} levels`);
    } else {
      nameSets.pop();
      if (nameSets.length > 0) continue;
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
