/** The `pawl-verify` command. */
import { readFileSync, statSync } from "node:fs";
import { parseArgs } from "node:util";
import { auditObjects } from "./audit.js";
import { getMessage, InvalidError, UnreadableError } from "./errors.js";
import { parseObjects, parseRecord } from "./input.js";

const MAX_FILE_BYTES = 256 << 20;

const USAGE = `Usage: pawl-verify --committee FILE [--trusted-at TIME] FILE...

Checks certificates, deposit proofs, checkpoint entries, later committee records, headers
and stake tables offline, against the committee record that you trust.
The record must not have expired at TIME, such as 2027-01-08T09:00:00Z. By default that is now.

Exit status: 0 valid, 1 invalid, 2 unreadable input.`;

/** Rule F18: UTF-8, or UTF-16 with a byte order mark. */
function decodeText(bytes: Buffer): string {
  const encoding = { fffe: "utf-16le", feff: "utf-16be" }[bytes.toString("hex", 0, 2)] ?? "utf-8";
  return new TextDecoder(encoding, { fatal: true }).decode(bytes);
}

/** Parses an RFC 3339 time. One without an offset is in UTC. */
function parseTime(text: string): Date {
  const [, day = "", time, offset = "Z"] =
    /^(\d{4}-\d\d-\d\d)[T ](\d\d:\d\d:\d\d(?:\.\d+)?) ?(Z|[+-]\d\d:?\d\d)?$/.exec(text.toUpperCase()) ?? [];
  const date = new Date(`${day}T${String(time)}${offset}`);
  // Date converts February 30 to a day of March.
  if (Number.isNaN(date.getTime()) || !new Date(day).toISOString().startsWith(day))
    throw new UnreadableError(`--trusted-at is ${JSON.stringify(text)}, expected a time such as 2027-01-08T09:00:00Z`);
  return date;
}

function parseFile<T>(path: string, parse: (text: string) => T): T {
  try {
    if (statSync(path).size > MAX_FILE_BYTES) throw new Error(`the file exceeds ${MAX_FILE_BYTES} bytes; split it`);
    return parse(decodeText(readFileSync(path)));
  } catch (error) {
    throw new UnreadableError(`${path}: ${getMessage(error)}`);
  }
}

/** Escapes control and format characters, so that input cannot drive a terminal or add a line. */
const escapeControls = (text: string): string =>
  text.replace(/[\p{Cc}\p{Cf}\p{Zl}\p{Zp}]/gu, (character) => `\\u{${(character.codePointAt(0) ?? 0).toString(16)}}`);

/** Runs the command with `args`, and returns its exit status and output. */
export function runCommand(args: string[]): { status: 0 | 1 | 2; output: string } {
  try {
    const options = {
      committee: { type: "string" },
      "trusted-at": { type: "string" },
      help: { type: "boolean", short: "h" },
    } as const;
    const { values, positionals } = parseArgs({ args, options, allowPositionals: true });
    if (values.help) return { status: 0, output: USAGE };
    if (values.committee === undefined || positionals.length === 0) return { status: 2, output: USAGE };
    const trustedAt = values["trusted-at"] === undefined ? new Date() : parseTime(values["trusted-at"]);
    const record = parseFile(values.committee, parseRecord);
    const objects = positionals.flatMap((path) => parseFile(path, parseObjects));
    const { committees, checkpoints } = auditObjects(record, objects, trustedAt);
    const lines = objects.flatMap((object) => {
      if (object.kind !== "proof") return [];
      const { transaction_hash, output_index, amount, recipient, memo } = object.receipt;
      const height = object.certificate.checkpoint.height;
      const output = output_index === null ? "" : ` output ${output_index}`;
      const chain = object.recovery ? ` of the halted chain ${object.certificate.checkpoint.chain_id}` : "";
      return `deposit ${transaction_hash}${output} of ${amount} to ${recipient} with memo ${JSON.stringify(memo)} is final at checkpoint ${height}${chain}`;
    });
    if (record.time_ms === 0n && checkpoints.length > 0)
      lines.push("warning: the record has no time, so its age was not checked");
    lines.push(
      `valid: objects ${objects.length}, checkpoints ${checkpoints.length}, handoffs ${committees.length - 1}`,
    );
    return { status: 0, output: lines.map(escapeControls).join("\n") };
  } catch (error) {
    const message = escapeControls(getMessage(error));
    return error instanceof InvalidError
      ? { status: 1, output: `invalid: ${message}` }
      : { status: 2, output: `unreadable: ${message}` };
  }
}
