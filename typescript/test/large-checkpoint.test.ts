import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setTimeout } from "node:timers/promises";
import { hashReceipt, ReceiptList, ZERO_HASH } from "../src/formats.js";
import { parseJson } from "../src/json.js";
import { computeMerkleRoot } from "../src/merkle.js";
import { MockChain, signCheckpoint } from "./mock-chain.js";
import { startNode } from "./mock-node.js";
import { collectBatches } from "./network.js";

const PAGE_SIZE = 4096;
const chain = new MockChain([{ timeMs: Date.now() }]);
const receipt = { transaction_hash: ZERO_HASH, sender: ZERO_HASH, recipient: ZERO_HASH, amount: "1", memo: "" };
const receipts = new Array<typeof receipt>(3 * PAGE_SIZE + 1).fill(receipt);
const feedOptions = { trustedRecord: chain.getRecord(0), startHeight: 1n, waitMs: 0, timeoutMs: 3000 };

/** Returns the URL of a node that takes 1 s for each `pageSize` receipts of the first checkpoint. */
function startSlowNode(context: TestContext, pageSize: number): Promise<string> {
  const [first] = chain.certificates;
  assert.ok(first);
  const leaves = ReceiptList.decode(parseJson(JSON.stringify(receipts)), "receipts").map(hashReceipt);
  const certificate = signCheckpoint({
    ...first.checkpoint,
    receipt_count: receipts.length,
    receipts_root: computeMerkleRoot(leaves),
  });
  return startNode(context, {
    pawl_getCheckpoints: () => ({ checkpoints: [{ certificate, receipts: [] }], committee: null }),
    pawl_getReceipts: ({ index }) => setTimeout(1000, receipts.slice(index, index + pageSize)),
  });
}

test("the timeout applies to each page of receipts, and a node with short pages is skipped", async (context) => {
  const urls = [await startSlowNode(context, 1), await startSlowNode(context, PAGE_SIZE)];
  const signal = AbortSignal.timeout(120_000);
  const [batch] = await collectBatches({ ...feedOptions, urls, signal }, () => true);
  assert.equal(batch?.receipts.length, receipts.length);
});
