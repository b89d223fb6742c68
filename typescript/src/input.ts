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
import { getField, isObject, parseJsonSequence } from "./json.js";

export type AuditObject =
  | { kind: "certificate"; certificate: Certificate }
  | ({ kind: "proof" } & DepositProof)
  | ({ kind: "entry" } & CheckpointEntry)
  | { kind: "record"; record: CommitteeRecord }
  | { kind: "table"; table: StakeTable }
  | { kind: "header"; header: Header | RawHeader; claimedHash: Hex | null };

function decodeObjects(json: unknown, path: string): AuditObject[] {
  if (Array.isArray(json)) return json.flatMap((item, index) => decodeObjects(item, `${path}[${index}]`));
  const hasField = (name: string) => getField(json, name) !== null;
  const decodeField = (name: string) => decodeObjects(getField(json, name), `${path}.${name}`);
  const decodeCertificate = (name: string): AuditObject => ({
    kind: "certificate",
    certificate: Certificate.decode(getField(json, name), `${path}.${name}`),
  });
  const decodeRecord = (): AuditObject => ({
    kind: "record",
    record: CommitteeRecord.decode(getField(json, "committee"), `${path}.committee`),
  });
  const params = getField(json, "params");

  if (isObject(json) && Object.hasOwn(json, "result")) return decodeField("result");
  if (isObject(params) && Object.hasOwn(params, "result")) return decodeObjects(params.result, `${path}.params.result`);
  if (hasField("error")) throw new UnreadableError(`${path}: expected a result, found a JSON-RPC error`);
  if (hasField("checkpoints"))
    return [...decodeField("checkpoints"), ...(hasField("committee") ? [decodeRecord()] : [])];
  if (hasField("receipt") || hasField("path")) return [{ kind: "proof", ...DepositProof.decode(json, path) }];
  if (hasField("receipts")) return [{ kind: "entry", ...CheckpointEntry.decode(json, path) }];
  if (hasField("own")) return [decodeCertificate("own"), decodeCertificate("other"), decodeRecord()];
  if (hasField("checkpoint") || hasField("signers"))
    return [{ kind: "certificate", certificate: Certificate.decode(json, path) }];
  if (hasField("members")) return [{ kind: "record", record: CommitteeRecord.decode(json, path) }];
  if (hasField("entries")) return [{ kind: "table", table: StakeTable.decode(json, path) }];
  if (hasField("transactions_root") || hasField("raw_header")) {
    const header = (hasField("transactions_root") ? Header : RawHeader).decode(json, path);
    const claimedHash = createOptionCodec(hash).decode(getField(json, "hash"), `${path}.hash`);
    return [{ kind: "header", header, claimedHash }];
  }
  throw new UnreadableError(
    `${path}: expected a certificate, deposit proof, checkpoint entry, committee record, stake table or header`,
  );
}

/** Parses the text of one file. Throws an `UnreadableError` unless it holds at least one object. */
export function parseObjects(text: string): AuditObject[] {
  const objects = parseJsonSequence(text).flatMap((json) => decodeObjects(json, "$"));
  if (objects.length === 0) throw new UnreadableError("the input holds no object to verify");
  return objects;
}

/** Parses text that holds exactly one committee record, bare or in a JSON-RPC response. */
export function parseRecord(text: string): CommitteeRecord {
  const [object, ...others] = parseObjects(text);
  if (object?.kind !== "record" || others.length > 0)
    throw new UnreadableError("expected exactly one committee record");
  return object.record;
}
