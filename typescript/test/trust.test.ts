/** Rules F16, F21 and F22 against mock chains. The trusting period is 7 days. */
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { TrustedTerms } from "../src/conflict-proof.js";
import { createCursor } from "../src/cursor.js";
import type { Certificate } from "../src/formats.js";
import {
  Committee,
  ConfirmationDelayError,
  ExpiredError,
  type FeedOptions,
  hashRecord,
  InvalidError,
  streamDeposits,
  ZERO_HASH,
} from "../src/index.js";
import { MockChain } from "./mock-chain.js";
import { startNode } from "./mock-node.js";

const DAY_MS = 86_400_000;
const [version1Term, oldTerm, recentTerm] = [
  { timeMs: 0 },
  { timeMs: Date.now() - 30 * DAY_MS },
  { timeMs: Date.now() },
];
const upgradedChain = new MockChain([version1Term, oldTerm, recentTerm, recentTerm]);
const recentChain = new MockChain([version1Term, recentTerm, { ...recentTerm, delayMs: 999 }, recentTerm]);

/** Reads `chain` from the record of `term` until its last checkpoint, or the first error of the feed or a node. */
async function readChain(context: TestContext, chain: MockChain, term: number, options: Partial<FeedOptions> = {}) {
  const result: { heights: number[]; cursors: string[]; error?: unknown; nodeError?: unknown } = {
    heights: [],
    cursors: [],
  };
  const controller = new AbortController();
  const feed = streamDeposits({
    trustedRecord: chain.getRecord(term),
    startHeight: chain.getRecord(term).first_height,
    urls: [await chain.startNode(context)],
    signal: controller.signal,
    onNodeError: (_, error) => {
      result.nodeError = error;
      controller.abort();
    },
    ...options,
  });
  try {
    for await (const { checkpointHeight, cursor } of feed) {
      result.heights.push(Number(checkpointHeight));
      result.cursors.push(cursor);
      if (Number(checkpointHeight) === chain.certificates.length) break;
    }
  } catch (error) {
    result.error = error;
  }
  return result;
}

/** Returns the cursor after checkpoint 1, with only the fields that protocol version 1 had. */
function createVersion1Cursor({ certificates: [first] }: MockChain): string {
  assert.ok(first);
  const { chain_id, committee_hash } = first.checkpoint;
  return JSON.stringify({ version: 1, chain_id, next_height: 2, parent_hash: first.checkpoint_hash, committee_hash });
}

test("a version 1 cursor continues across the upgrade", async (context) => {
  const { heights } = await readChain(context, recentChain, 0, {
    cursor: createVersion1Cursor(recentChain),
    minConfirmationDelayMs: 999,
  });
  assert.deepEqual(heights, [2, 3, 4, 5, 6, 7, 8]);
});

test("a position expires once it has a time, and continues with its own pin or a recent record", async (context) => {
  const { heights, cursors, error } = await readChain(context, upgradedChain, 0);
  assert.deepEqual(heights, [1, 2, 3]);
  assert.ok(error instanceof ExpiredError);
  assert.equal(error.hash, upgradedChain.certificates[2]?.checkpoint_hash);
  const cursor = cursors.at(-1);
  const refused = await readChain(context, upgradedChain, 0, { cursor, pinnedHash: ZERO_HASH });
  assert.ok(refused.error instanceof ExpiredError && refused.heights.length === 0);
  const pinned = await readChain(context, upgradedChain, 0, { cursor, pinnedHash: error.hash });
  assert.deepEqual(pinned.heights, [4, 5, 6, 7, 8]);
  assert.deepEqual((await readChain(context, upgradedChain, 0, { cursor: pinned.cursors[0] })).heights, [5, 6, 7, 8]);
  assert.deepEqual((await readChain(context, upgradedChain, 3, { cursor })).heights, [4, 5, 6, 7, 8]);
});

test("an expired record needs a pin as a start and as an anchor, but not behind a recent cursor", async (context) => {
  const pinnedHash = hashRecord(upgradedChain.getRecord(2));
  for (const [cursor, batchCount] of [
    [undefined, 4],
    [createVersion1Cursor(upgradedChain), 7],
  ] as const) {
    const { heights, error } = await readChain(context, upgradedChain, 2, { cursor });
    assert.ok(error instanceof ExpiredError && error.hash === pinnedHash && heights.length === 0);
    const { cursors } = await readChain(context, upgradedChain, 2, { cursor, pinnedHash });
    assert.equal(cursors.length, batchCount);
    assert.deepEqual((await readChain(context, upgradedChain, 2, { cursor: cursors.at(-2) })).heights, [8]);
  }
});

test("the pin of an anchor also covers the old checkpoints of its term", async (context) => {
  const chain = new MockChain([version1Term, oldTerm, oldTerm, recentTerm]);
  const pinnedHash = hashRecord(chain.getRecord(2));
  const { heights } = await readChain(context, chain, 2, { startHeight: 1n, pinnedHash });
  assert.deepEqual(heights, [1, 2, 3, 4, 5, 6, 7, 8]);
});

test("a handoff without a child needs a recent cursor on the history of the anchor", async (context) => {
  for (const [term, isParentProven, expectedHeights] of [
    [recentTerm, true, [4]],
    [recentTerm, false, []],
    [oldTerm, true, []],
  ] as const) {
    const chain = new MockChain([version1Term, term]);
    const options = { pinnedHash: hashRecord(chain.getRecord(2)) };
    // The mock records have no accumulator, so this stands in for the path of checkpoint 3.
    const { mock } = context.mock.method(Committee.prototype, "verifyHistory", ({ checkpoint }: Certificate) => {
      assert.equal(checkpoint.height, 3n);
    });
    const [cursor] = (await readChain(context, chain, 2, { ...options, startHeight: 3n })).cursors;
    assert.ok(cursor);
    if (!isParentProven) mock.restore();
    assert.deepEqual((await readChain(context, chain, 2, { ...options, cursor })).heights, expectedHeights);
    mock.restore();
  }
});

test("a running feed expires 1 ms after the trusting period", { timeout: 60_000 }, async (context) => {
  const feed = streamDeposits({
    trustedRecord: recentChain.getRecord(2),
    startHeight: 5n,
    urls: [await recentChain.startNode(context)],
    signal: context.signal,
  });
  let nowMs = recentTerm.timeMs + 7 * DAY_MS;
  context.mock.method(Date, "now", () => nowMs);
  assert.equal((await feed.next()).value?.checkpointHeight, 5n);
  nowMs++;
  await assert.rejects(feed.next(), ExpiredError);
});

test("before the anchor, another history from the old keys is only that node's failure", async (context) => {
  const forgedChain = new MockChain([version1Term, { ...oldTerm, round: 1 }, recentTerm, recentTerm]);
  const { cursors } = await readChain(context, upgradedChain, 0);
  // The old keys cannot sign for the anchor's term.
  forgedChain.certificates.splice(6, 2, ...upgradedChain.certificates.slice(6));
  // The forged checkpoint 3 extends the first cursor, and the forged checkpoint 4 contradicts the second.
  for (const cursor of [cursors[1], cursors[2]]) {
    const { heights, error, nodeError } = await readChain(context, forgedChain, 3, { cursor });
    assert.deepEqual([heights, error], [[], undefined]);
    assert.ok(nodeError instanceof InvalidError);
    assert.match(nodeError.message, /checkpoint 7 does not extend checkpoint 6: parent_hash/);
  }
});

test("a cursor that names another record at the trusted record's first_height is refused", async (context) => {
  const { cursors } = await readChain(context, upgradedChain, 0);
  const trustedRecord = { ...upgradedChain.getRecord(1), seed: ZERO_HASH };
  const { error } = await readChain(context, upgradedChain, 1, { cursor: cursors[1], trustedRecord });
  assert.match(String(error), /the cursor's committee_hash/);
});

test("the feed stops before a term with a shorter delay, and only the operator lowers the minimum", async (context) => {
  const { heights, cursors, error } = await readChain(context, recentChain, 1);
  assert.deepEqual(heights, [3, 4]);
  assert.ok(error instanceof ConfirmationDelayError);
  const cursor = cursors.at(-1);
  const accepted = await readChain(context, recentChain, 1, { cursor, minConfirmationDelayMs: 999 });
  assert.deepEqual(accepted.heights, [5, 6, 7, 8]);
  const resumed = await readChain(context, recentChain, 1, { cursor: accepted.cursors[0] });
  assert.ok(resumed.error instanceof ConfirmationDelayError && resumed.heights.length === 0);
  for (const term of [0, 2, 3]) {
    const refused = await readChain(context, recentChain, term, { cursor });
    assert.ok(refused.error instanceof ConfirmationDelayError && refused.heights.length === 0, `term ${term}`);
  }
  assert.deepEqual((await readChain(context, recentChain, 2, { cursor: accepted.cursors[0] })).heights, [6, 7, 8]);
});

test("after a version 1 record, the minimum is the delay of the first record with parameters", async (context) => {
  const { heights, cursors, error } = await readChain(context, recentChain, 0);
  assert.deepEqual(heights, [1, 2, 3, 4]);
  assert.ok(error instanceof ConfirmationDelayError);
  const cursor = JSON.stringify({
    ...(JSON.parse(cursors.at(-1) ?? "") as object),
    min_confirmation_delay_ms: undefined,
  });
  const refused = await readChain(context, recentChain, 0, { cursor });
  assert.ok(refused.error instanceof ConfirmationDelayError && refused.heights.length === 0);
  assert.deepEqual(
    (await readChain(context, recentChain, 0, { cursor, minConfirmationDelayMs: 0 })).heights,
    [5, 6, 7, 8],
  );
});

test("without a cursor the feed starts at startHeight, by default 1", async (context) => {
  const readHeights = async (startHeight?: bigint) =>
    (await readChain(context, upgradedChain, 3, { startHeight })).heights;
  assert.deepEqual(await readHeights(), [1, 2, 3, 4, 5, 6, 7, 8]);
  assert.deepEqual(await readHeights(4n), [4, 5, 6, 7, 8]);
  assert.deepEqual(await readHeights(8n), [8]);
  const { error } = await readChain(context, new MockChain([version1Term, version1Term]), 1, {
    startHeight: undefined,
  });
  assert.match(String(error), /startHeight 3 to skip the earlier deposits/);
});

test("evidence counts for the evidence_terms of the newest record", () => {
  const terms = new TrustedTerms(createCursor(new Committee(recentChain.getRecord(0))));
  const checkpoints = recentChain.certificates.map(({ checkpoint }) => checkpoint);
  for (const checkpoint of checkpoints) terms.appendCheckpoint(checkpoint);
  const record = recentChain.getRecord(4);
  assert.ok(record.parameters);
  terms.applyRecord({ ...record, parameters: { ...record.parameters, evidence_terms: 2n } });
  const proven = checkpoints.filter((checkpoint) => terms.isProven({ checkpoint, disputesHandoff: false }));
  assert.deepEqual(
    proven.map(({ height }) => height),
    [5n, 6n, 7n, 8n],
  );
});

test("no node can understate the delay of a version 1 chain", async (context) => {
  const chain = new MockChain([{ ...version1Term, delayMs: 2000 }, recentTerm]);
  const lyingUrl = await chain.startNode(context, upgradedChain.chainIdPreimage);
  const result = await readChain(context, chain, 0, { urls: [lyingUrl] });
  assert.deepEqual(result.heights, []);
  assert.match(String(result.nodeError), /the hash of the node's genesis/);

  const urls = [lyingUrl, await chain.startNode(context)];
  const { heights, error } = await readChain(context, chain, 0, { urls, onNodeError: undefined });
  assert.deepEqual(heights, [1, 2]);
  assert.ok(error instanceof ConfirmationDelayError);
});

test("a committee refuses the signatures of an expired record, unless it was trusted earlier", (context) => {
  const [record, certificate] = [upgradedChain.getRecord(2), upgradedChain.certificates[5]];
  assert.ok(certificate);
  const committee = new Committee(record);
  assert.throws(() => {
    committee.verifyCertificate(certificate);
  }, /term 2 has expired/);
  assert.throws(() => committee.verifyHandoff(certificate, upgradedChain.getRecord(3)), /term 2 has expired/);
  new Committee(record, new Date(oldTerm.timeMs + DAY_MS)).verifyHandoff(certificate, upgradedChain.getRecord(3));

  const [recent, recentCertificate] = [new Committee(upgradedChain.getRecord(3)), upgradedChain.certificates[6]];
  assert.ok(recentCertificate);
  recent.verifyCertificate(recentCertificate);
  context.mock.timers.enable({ apis: ["Date"], now: Date.now() + 8 * DAY_MS });
  assert.throws(() => {
    recent.verifyCertificate(recentCertificate);
  }, /term 3 has expired/);
});

test("a node that holds its page does not delay the feed", async (context) => {
  const silentUrl = await startNode(context, { pawl_getCheckpoints: () => new Promise(() => undefined) });
  const urls = [silentUrl, await recentChain.startNode(context)];
  // The silent node's timeout would be the first error, and end the feed.
  const onNodeError = (_: string, error: unknown) => {
    if (error instanceof DOMException) throw error;
  };
  const { heights, error } = await readChain(context, recentChain, 3, { urls, onNodeError, timeoutMs: 60_000 });
  assert.deepEqual([heights, error], [[7, 8], undefined]);
});

test("a node that never answers is reported although another one serves the feed", async (context) => {
  const silentUrl = await startNode(context, { pawl_getCheckpoints: () => new Promise(() => undefined) });
  const controller = new AbortController();
  const heights: bigint[] = [];
  const feed = streamDeposits({
    trustedRecord: recentChain.getRecord(3),
    startHeight: 7n,
    urls: [silentUrl, await recentChain.startNode(context)],
    signal: controller.signal,
    waitMs: 0,
    timeoutMs: 3000,
    // Ends the feed at the timeout of the first request, which is for a delivered height by then.
    onNodeError: (_, error) => {
      if (error instanceof DOMException && heights.length === 2) controller.abort();
    },
  });
  for await (const { checkpointHeight } of feed) heights.push(checkpointHeight);
  assert.deepEqual(heights, [7n, 8n]);
});
