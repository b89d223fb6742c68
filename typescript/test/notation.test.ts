/** Both verifiers give the specified result for unusual notations of one valid proof. */
import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import {
  binaryTestOptions,
  createTemporaryDirectory,
  getVectorPath,
  readVector,
  runBothVerifiers,
  VECTOR_TIME,
} from "./support.js";

const readCompact = (name: string) => JSON.stringify(JSON.parse(readVector(name)));
const proof = readCompact("valid/proof.json");
const record = readCompact("committees/term-0.json");
const replaceFirstSigner = (text: string) => proof.replace(/"signers":\[0(?!.*"signers")/, `"signers":[${text}`);
const nestInArrays = (depth: number, text: string) => "[".repeat(depth) + text + "]".repeat(depth);
const addNote = (text: string) => proof.replace("{", `{"note":${text},`);
const createObject = (fieldCount: number) => JSON.stringify(Object.fromEntries(Array(fieldCount).fill(0).entries()));

const cases: [name: string, text: string | Buffer, expectedStatus: number][] = [
  ["UTF-16LE", Buffer.from(`\uFEFF${proof}`, "utf16le"), 0],
  ["UTF-16BE", Buffer.from(`\uFEFF${proof}`, "utf16le").swap16(), 0],
  ["a byte order mark and CRLF", `\uFEFF${proof}\r\n`, 0],
  ["concatenated values", `${proof}${proof}\n[${proof}]`, 0],
  ["a notification", `{"params":{"subscription":1,"result":${proof}}}`, 0],
  ["the trusted record alone", record, 0],
  ["upper-case digits", proof.replace(/(?<="0x)\w+/g, (digits) => digits.toUpperCase()), 0],
  ["no 0x", proof.replaceAll('"0x', '"'), 0],
  ["the prefix 0X", proof.replaceAll('"0x', '"0X'), 0],
  ["an amount with leading zeros", proof.replace('"amount":"', '"amount":"00'), 0],
  ["an amount with a sign", proof.replace('"amount":"', '"amount":"+'), 2],
  ["an amount of 2^64", proof.replace(/"amount":"\d+/, '"amount":"18446744073709551616'), 2],
  ["an index with a fraction", proof.replace(/"index":\d+/, "$&.0"), 2],
  ["a signer index of 0.0", replaceFirstSigner("0.0"), 1],
  ["a signer index of -0", replaceFirstSigner("-0"), 1],
  ["a signer index of 1e30", replaceFirstSigner("1e30"), 1],
  ["an unpaired surrogate", proof.replace('"memo":"', '"memo":"\\ud800'), 2],
  ["a repeated field with another value", proof.replace('"amount":', '"amount":"999999","amount":'), 2],
  ["an unknown field", proof.replace("{", '{"__proto__":{"result":null},"note":"}]\\"",'), 0],
  [
    "a structure written as an array",
    proof.replace(/"receipt":\{.*?"transaction_hash":"\w+"\}/, (field) => {
      const { receipt } = JSON.parse(`{${field}}`) as { receipt: Record<string, string> };
      return `"receipt":${JSON.stringify(["transaction_hash", "sender", "recipient", "amount", "memo"].map((name) => receipt[name]))}`;
    }),
    2,
  ],
  ["a repeated field with the same value", proof.replace(/"amount":"\d+",/, "$&$&"), 2],
  ["a repeated field with an escaped name", addNote('{"a":1,"\\u0061" :1}'), 2],
  ["a value that equals a field's name", addNote('{"a":"a","b":["amount","amount"]}'), 0],
  ["an unpaired surrogate in an unknown field", addNote('"\\ud800"'), 2],
  ["an infinite number in an unknown field", addNote("1e999"), 2],
  ["1,024 fields", addNote(createObject(1024)), 0],
  ["1,025 fields", addNote(createObject(1025)), 2],
  ["a proof within 16 arrays", nestInArrays(16, proof), 0],
  ["a proof within 16 arrays and a response", nestInArrays(16, `{"result":${proof}}`), 2],
  ["127 levels in an unknown field", addNote(nestInArrays(126, "")), 0],
  ["128 levels in an unknown field", addNote(nestInArrays(127, "")), 2],
  ["a page whose committee is a proof", `{"checkpoints":[],"committee":${proof}}`, 2],
  ["a null result", '{"result":null}', 2],
  ["trailing text", `${proof} x`, 2],
  ["a truncated value", proof.slice(0, -1), 2],
  ["an empty file", "", 2],
  ["deep nesting", "[".repeat(100_000) + "]".repeat(100_000), 2],
];

const path = join(createTemporaryDirectory(), "input.json");
const args = ["--trusted-at", VECTOR_TIME, path];
for (const [name, text, expectedStatus] of cases) {
  test(`${name} has exit status ${expectedStatus}`, binaryTestOptions, () => {
    assert.notEqual(text, proof);
    writeFileSync(path, text);
    assert.equal(runBothVerifiers(name, getVectorPath("committees/term-0.json"), args), expectedStatus);
  });
}

const upgradedRecord = readCompact("committees/upgraded-term-2.json");
const historyProof = readCompact("valid/history-across-upgrade.json");
const certificate = readCompact("valid/v2-optional-fields.json");
const addField = (text: string, parent: string, field: string) => text.replace(`"${parent}":{`, `$&${field},`);

const version2Cases: Record<string, typeof cases> = {
  "term-0": [
    ["a version 1 checkpoint with default fields", addField(proof, "checkpoint", '"time_ms":0,"defense":null'), 0],
    ["a null time_ms", addField(proof, "checkpoint", '"time_ms":null'), 2],
    ["a second copy of a version 1 checkpoint with a time_ms", proof + addField(proof, "checkpoint", '"time_ms":1'), 1],
    ["a null accumulator_root", record.replace("{", '{"accumulator_root":null,'), 2],
    ["empty handoffs and a null history", proof.replace("{", '{"handoffs":[],"history":null,'), 0],
    ["null handoffs", proof.replace("{", '{"handoffs":null,'), 2],
    ["a null output_index", addField(proof, "receipt", '"output_index":null'), 0],
  ],
  "upgraded-term-2": [
    ["omitted default parameters", upgradedRecord.replace(/"(limits|defense|stake)":\{.*?\},|"revision":0,/g, ""), 0],
    ["an omitted difficulty", upgradedRecord.replace('"difficulty":1024,', ""), 2],
    ["an incomplete parameter group", upgradedRecord.replace('"late_delay_count":4,', ""), 2],
    ["a null parameter group", upgradedRecord.replace(/"stake":\{.*?\}/, '"stake":null'), 2],
    ["an unknown parameter", addField(upgradedRecord, "parameters", '"note":1'), 2],
    ["an unknown parameter in a group", addField(upgradedRecord, "limits", '"note":1'), 2],
  ],
  "upgraded-term-4": [
    ["a history without certificate", historyProof.replace('"certificate":null,', ""), 0],
    ["a history without descendants", historyProof.replace(',"descendants":[]', ""), 2],
    ["an unknown field of a history", addField(historyProof, "history", '"note":1'), 0],
  ],
  "v2-term-0": [
    ["an unknown field of an announcement", addField(certificate, "announcement", '"note":1'), 2],
    ["an unknown field of a state_root", addField(certificate, "state_root", '"note":1'), 2],
  ],
};
for (const [recordName, recordCases] of Object.entries(version2Cases)) {
  for (const [name, text, expectedStatus] of recordCases) {
    test(`${name} has exit status ${expectedStatus}`, binaryTestOptions, () => {
      assert.ok(![proof, upgradedRecord, historyProof].includes(String(text)));
      writeFileSync(path, text);
      assert.equal(runBothVerifiers(name, getVectorPath(`committees/${recordName}.json`), args), expectedStatus);
    });
  }
}
