import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { runCommand } from "../src/command.js";
import { drawCohort, drawCommittee, getSizeClass } from "../src/draw.js";
import { Committee, DepositProof, type Hex, InvalidError, parseRecord, UnreadableError } from "../src/index.js";
import { u64 } from "../src/codec.js";
import { binaryTestOptions, getVectorPath, readVector, runBothVerifiers, VECTOR_TIME } from "./support.js";

const EXIT_STATUSES = { valid: 0, invalid: 1, unreadable: 2 };
const cases = JSON.parse(readVector("index.json")) as {
  name: string;
  committee: string;
  files: string[];
  expected: keyof typeof EXIT_STATUSES;
}[];
const getArguments = ({ committee, files }: (typeof cases)[number]) => [
  "--trusted-at",
  VECTOR_TIME,
  "--committee",
  getVectorPath(committee),
  ...files.map(getVectorPath),
];

for (const vector of cases) {
  test(`vector ${vector.name} is ${vector.expected}`, () => {
    const { status, output } = runCommand(getArguments(vector));
    assert.equal(status, EXIT_STATUSES[vector.expected], output);
  });
}

test("the executable exits with each status", () => {
  for (const [expected, status] of Object.entries(EXIT_STATUSES)) {
    const vector = cases.find((vector) => vector.expected === expected);
    assert.ok(vector);
    assert.equal(
      spawnSync(process.execPath, [fileURLToPath(new URL("../src/cli.js", import.meta.url)), ...getArguments(vector)])
        .status,
      status,
    );
  }
});

test("a missing file or argument is unreadable, and an error names the field", () => {
  const committee = ["--committee", getVectorPath("committees/term-0.json")];
  for (const args of [[], committee, ["--unknown"], [...committee, getVectorPath("missing.json")]])
    assert.equal(runCommand(args).status, 2);
  assert.match(
    runCommand([...committee, getVectorPath("unreadable/numeric-amount.json")]).output,
    /numeric-amount\.json: \$\.receipt\.amount: expected a decimal string/,
  );
});

test("the library verifies a proof from JSON.parse, and refuses a number that JSON.parse rounded", () => {
  const committee = new Committee(parseRecord(readVector("committees/term-0.json")), new Date(VECTOR_TIME));
  const proof = DepositProof.decode(JSON.parse(readVector("valid/proof.json")), "proof");
  committee.verifyDepositProof(proof);
  proof.receipt.amount++;
  assert.throws(() => {
    committee.verifyDepositProof(proof);
  }, InvalidError);
  assert.throws(() => u64.decode(JSON.parse("9007199254740993"), "nonce"), UnreadableError);
});

test("verifyDepositProof gives the expected result for each proof with handoffs, a history or a recovery", () => {
  const vectors = cases.filter(
    ({ name, expected }) => /^(handoffs|history|recovery)-/.test(name) && expected !== "unreadable",
  );
  assert.ok(vectors.length >= 20);
  for (const {
    name,
    committee,
    files: [file = ""],
    expected,
  } of vectors) {
    const verifyProof = () => {
      new Committee(parseRecord(readVector(committee)), new Date(VECTOR_TIME)).verifyDepositProof(
        DepositProof.decode(JSON.parse(readVector(file)), name),
      );
    };
    if (expected === "valid") verifyProof();
    else assert.throws(verifyProof, InvalidError, name);
  }
});

test("an audit that relies on signatures expires 1 ms after the record's trusting period", () => {
  const getStatus = (time: string, file = "valid/v3-consecutive-certificates.json", committee = "v3-term-0") =>
    runCommand([
      "--trusted-at",
      time,
      "--committee",
      getVectorPath(`committees/${committee}.json`),
      getVectorPath(file),
    ]).status;
  assert.equal(getStatus("2027-01-22T08:00:00Z"), 0);
  assert.equal(getStatus("2027-01-22T08:00:00.001Z"), 1);
  assert.equal(getStatus("2027-01-22T10:00:00+02:00"), 0);
  assert.equal(getStatus("2027-01-22 08:00:01"), 1);
  assert.equal(getStatus("2030-01-01T00:00:00Z", "valid/v3-genesis-draw.json"), 0);
  assert.equal(getStatus("2030-01-01T00:00:00Z", "valid/v1-deposit-from-v3-record.json", "v3-upgraded-term-6"), 0);
  for (const time of ["2027-01-22", "2027-02-30T00:00:00Z", "now"]) assert.equal(getStatus(time), 2, time);
});

test("both verifiers agree on which valid vectors expire", binaryTestOptions, () => {
  const statuses = cases
    .filter(({ expected }) => expected === "valid")
    .map(({ name, committee, files }) =>
      runBothVerifiers(name, getVectorPath(committee), [
        "--trusted-at",
        "2030-01-01T00:00:00Z",
        ...files.map(getVectorPath),
      ]),
    );
  assert.deepEqual(new Set(statuses), new Set([0, 1]));
});

test("size classes match the examples of rule C18", () => {
  assert.deepEqual([1000n, 900n, 75n, 7n, 0n].map(getSizeClass), [896n, 896n, 64n, 7n, 0n]);
});

test("the draws match the examples of rules C5 and C6", () => {
  const entries = [10n, 0n, 20n, 70n].map((amount, index) => ({
    public_key: `0x${`0${index}`.repeat(48)}` as const,
    amount,
  }));
  const seed: Hex = `0x${"09".repeat(32)}`;
  const getIndex = (key: Hex) => Number(key.at(-1));
  assert.deepEqual(drawCommittee({ entries }, seed, 3n, 6, 2).map(getIndex), [3, 3, 3, 3, 2, 2]);
  assert.deepEqual(drawCohort({ entries }, seed, 3n, 6).map(getIndex), [3, 2, 3, 3, 2, 3]);
});
