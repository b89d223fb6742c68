/** The `pawl-verify` command. */
import { readFileSync } from "node:fs";
import { parseArgs } from "node:util";
import { auditObjects } from "./audit.js";
import { getMessage, InvalidError, UnreadableError } from "./errors.js";
import { parseObjects, parseRecord } from "./input.js";

const USAGE = `Usage: pawl-verify --committee FILE FILE...

Checks certificates, deposit proofs, checkpoint entries, later committee records, headers
and stake tables offline, against the committee record that you trust.

Exit status: 0 valid, 1 invalid, 2 unreadable input.`;

function parseFile<T>(path: string, parse: (text: string) => T): T {
  try {
    return parse(new TextDecoder("utf-8", { fatal: true }).decode(readFileSync(path)));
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
    const options = { committee: { type: "string" }, help: { type: "boolean", short: "h" } } as const;
    const { values, positionals } = parseArgs({ args, options, allowPositionals: true });
    if (values.help) return { status: 0, output: USAGE };
    if (values.committee === undefined || positionals.length === 0) return { status: 2, output: USAGE };
    const record = parseFile(values.committee, parseRecord);
    const objects = positionals.flatMap((path) => parseFile(path, parseObjects));
    const { committees, checkpoints } = auditObjects(record, objects);
    const lines = objects.flatMap((object) => {
      if (object.kind !== "proof") return [];
      const { transaction_hash, output_index, amount, recipient, memo } = object.receipt;
      const height = object.certificate.checkpoint.height;
      const output = output_index === null ? "" : ` output ${output_index}`;
      return `deposit ${transaction_hash}${output} of ${amount} to ${recipient} with memo ${JSON.stringify(memo)} is final at checkpoint ${height}`;
    });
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
