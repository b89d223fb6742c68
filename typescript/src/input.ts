/** Rule F18: classifies the JSON values of an audit's input. */
import { createOptionCodec, hash, type Hex } from "./codec.js";
import { UnreadableError } from "./errors.js";
import {
  Certificate,
  CheckpointEntry,
  CommitteeRecord,
  DepositProof,
  Header,
  RawHeader,
  StakeTable,
} from "./formats.js";
import { getField, parseJsonSequence } from "./json.js";
import { classifyObject, countPaymentFields, PAYMENT_FIELDS } from "./object-kind.js";

/** Arrays, responses and pages around an object. */
const MAX_NESTING_DEPTH = 16;

export type AuditObject =
  | { kind: "certificate"; certificate: Certificate }
  | ({ kind: "proof" } & DepositProof)
  | ({ kind: "entry" } & CheckpointEntry)
  | { kind: "record"; record: CommitteeRecord }
  | { kind: "table"; table: StakeTable }
  | { kind: "header"; header: Header | RawHeader; claimedHash: Hex | null };

function decodeObjects(json: unknown, path: string, depth = 0): AuditObject[] {
  if (depth > MAX_NESTING_DEPTH)
    throw new UnreadableError(`arrays and responses are nested beyond ${MAX_NESTING_DEPTH} levels`);
  if (Array.isArray(json)) return json.flatMap((item, index) => decodeObjects(item, `${path}[${index}]`, depth + 1));
  const decodeField = (name: string) => decodeObjects(getField(json, name), `${path}.${name}`, depth + 1);
  const decodeCertificate = (name: string): AuditObject => ({
    kind: "certificate",
    certificate: Certificate.decode(getField(json, name), `${path}.${name}`),
  });
  const decodeRecord = (): AuditObject => ({
    kind: "record",
    record: CommitteeRecord.decode(getField(json, "committee"), `${path}.committee`),
  });

  const kind = classifyObject(json, path);
  switch (kind) {
    case "response":
      return decodeField("result");
    case "notification":
      return decodeObjects(getField(getField(json, "params"), "result"), `${path}.params.result`, depth + 1);
    case "error":
      throw new UnreadableError(`${path}: expected a result, found a JSON-RPC error`);
    case "page":
      return [...decodeField("checkpoints"), ...(getField(json, "committee") === null ? [] : [decodeRecord()])];
    case "proof":
      return [{ kind, ...DepositProof.decode(json, path) }];
    case "entry":
      return [{ kind, ...CheckpointEntry.decode(json, path) }];
    case "conflict":
      return [decodeCertificate("own"), decodeCertificate("other"), decodeRecord()];
    case "certificate":
      return [{ kind, certificate: Certificate.decode(json, path) }];
    case "record":
      return [{ kind, record: CommitteeRecord.decode(json, path) }];
    case "table":
      return [{ kind, table: StakeTable.decode(json, path) }];
    case "header":
    case "rawHeader": {
      const header = (kind === "header" ? Header : RawHeader).decode(json, path);
      const claimedHash = createOptionCodec(hash).decode(getField(json, "hash"), `${path}.hash`);
      return [{ kind: "header", header, claimedHash }];
    }
  }
}

/** Parses the text of one file. Throws an `UnreadableError` unless it holds at least one object. */
export function parseObjects(text: string): AuditObject[] {
  const values = parseJsonSequence(text);
  const objects = values.flatMap((json) => decodeObjects(json, "$"));
  if (objects.length === 0) throw new UnreadableError("the input holds no object to verify");
  // The decoded objects have no unknown fields.
  if (countPaymentFields(values) !== countPaymentFields(objects))
    throw new UnreadableError(
      `one of the fields ${PAYMENT_FIELDS.join(", ")} is outside a deposit proof, checkpoint or stake table, ` +
        "or in an unknown field, and cannot be verified",
    );
  return objects;
}

/** Parses text that holds exactly one committee record, bare or in a JSON-RPC response. */
export function parseRecord(text: string): CommitteeRecord {
  const [object, ...others] = parseObjects(text);
  if (object?.kind !== "record" || others.length > 0)
    throw new UnreadableError("expected exactly one committee record");
  return object.record;
}
