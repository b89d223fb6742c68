/** Rule F18: the fields of an object give it exactly one kind. */
import { UnreadableError } from "./errors.js";
import { foldCase, getField, isObject } from "./json.js";

/** The fields in which a reader finds a payment. Each must be part of a verified object. */
export const PAYMENT_FIELDS: string[] = ["receipt", "receipts", "recipient", "amount"];

/** The kinds that can have each field. A field of only one kind identifies it. */
const FIELD_KINDS = {
  error: ["error"],
  result: ["response"],
  params: ["notification"],
  checkpoints: ["page"],
  receipt: ["proof"],
  path: ["proof"],
  receipts: ["entry"],
  own: ["conflict"],
  other: ["conflict"],
  checkpoint: ["certificate"],
  signers: ["certificate"],
  members: ["record"],
  entries: ["table"],
  transactions_root: ["header"],
  raw_header: ["rawHeader"],
  certificate: ["proof", "entry"],
  committee: ["page", "conflict"],
} as const;
type ObjectKind = (typeof FIELD_KINDS)[keyof typeof FIELD_KINDS][number];

/** A reader that ignores letter case must not find these in an unknown field. */
const RESERVED_FIELDS = new Set<string>([...Object.keys(FIELD_KINDS), ...PAYMENT_FIELDS, "output_index", "block"]);

/** Throws an `UnreadableError` that names `path` unless `json` has exactly one kind. */
export function classifyObject(json: unknown, path: string): ObjectKind {
  const isPresent = (name: string): boolean =>
    (name === "params" ? getField(getField(json, name), "result") : getField(json, name)) !== null;
  const fields = Object.entries<readonly ObjectKind[]>(FIELD_KINDS).filter(([name]) => isPresent(name));
  const [name, [kind]] = fields.find(([, kinds]) => kinds.length === 1) ?? ["", []];
  if (kind === undefined)
    throw new UnreadableError(
      `${path}: expected a certificate, deposit proof, checkpoint entry, committee record, stake table or header`,
    );
  const otherField = fields.find(([, kinds]) => !kinds.includes(kind));
  if (otherField) throw new UnreadableError(`${path}: one object has both ${name} and ${otherField[0]}`);
  return kind;
}

/** Counts the `PAYMENT_FIELDS` that are not null, at any depth. Throws for a reserved field in another letter case. */
export function countPaymentFields(json: unknown): number {
  if (Array.isArray(json)) return json.reduce<number>((count, item) => count + countPaymentFields(item), 0);
  let count = 0;
  for (const [name, value] of Object.entries(isObject(json) ? json : {})) {
    if (!RESERVED_FIELDS.has(name) && RESERVED_FIELDS.has(foldCase(name)))
      throw new UnreadableError(`field ${JSON.stringify(name)} must be in lower case`);
    if (value !== null) count += countPaymentFields(value) + Number(PAYMENT_FIELDS.includes(name));
  }
  return count;
}
