/** Checks the output of a network that runs beside unmodified Litecoin nodes. It needs `litecoind` on PATH. */
import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { stringify } from "lossless-json";
import { getParentHash, hashHeader, parseRecord, RawHeader } from "../src/index.js";
import { getField } from "../src/json.js";
import { callRpc } from "../src/rpc.js";
import { collectBatches, startNetwork } from "./network.js";
import { binaryTestOptions, createTemporaryDirectory, mutateLeaves, runBothVerifiers } from "./support.js";

const NODE_COUNT = 2;
/** Each node and its enforcing node, then the border node and the final-only node. */
const PORT_COUNT = 5 * NODE_COUNT + 6;

test("a Litecoin test network", binaryTestOptions, async (context) => {
  const directory = createTemporaryDirectory();
  const networkDirectory = join(directory, "network");
  const options = { "work-chain": "litecoin", nodes: NODE_COUNT, "confirmation-delay": "1s" };
  const [node] = await startNetwork(context, networkDirectory, PORT_COUNT, options);
  assert.ok(node?.work_chain_rpc_url);
  const { rpc_url, work_chain_rpc_url } = node;
  const callPawl = (method: string, params: object) => callRpc(rpc_url, method, params, context.signal);
  const callLitecoin = (method: string, ...params: unknown[]) =>
    callRpc(work_chain_rpc_url, method, params, context.signal);
  const committeePath = join(networkDirectory, "committee.json");
  const verifyValues = (label: string, ...values: unknown[]) => {
    const path = join(directory, "input.json");
    writeFileSync(path, String(stringify(values)));
    return runBothVerifiers(label, committeePath, [path]);
  };

  const payments: Record<string, string> = {};
  const expectedAmounts = new Map<string, bigint>();
  for (const [index, addressType] of ["legacy", "p2sh-segwit", "bech32"].entries()) {
    const address = String(await callLitecoin("getnewaddress", "", addressType));
    const script = String(getField(await callLitecoin("getaddressinfo", address), "scriptPubKey"));
    payments[address] = `0.${index + 1}`;
    expectedAmounts.set(
      `0x${createHash("sha256").update(script, "hex").digest("hex")}`,
      BigInt(index + 1) * 10_000_000n,
    );
  }
  const transaction_hash = `0x${String(await callLitecoin("sendmany", "", payments))}`;
  const batches = await collectBatches(
    { trustedRecord: parseRecord(readFileSync(committeePath, "utf8")), urls: [rpc_url], signal: context.signal },
    (batches) =>
      batches.length > 2 &&
      batches.some(({ receipts }) => receipts.some((receipt) => receipt.transaction_hash === transaction_hash)),
  );
  const deposits = batches
    .flatMap((batch) => batch.receipts)
    .filter((receipt) => receipt.transaction_hash === transaction_hash && expectedAmounts.has(receipt.recipient));

  await context.test("the feed delivers each output of one transaction", () => {
    assert.deepEqual(new Map(deposits.map(({ recipient, amount }) => [recipient, amount])), expectedAmounts);
    assert.equal(new Set(deposits.map(({ output_index }) => output_index)).size, 3);
  });

  await context.test("both verifiers accept the proof of each output, and no change to its receipt", async () => {
    for (const { output_index, amount } of deposits) {
      const proof = await callPawl("pawl_getDepositProof", { transaction_hash, output_index });
      const receipt = getField(proof, "receipt") as Record<string, unknown>;
      assert.equal(receipt.amount, String(amount));
      assert.equal(verifyValues("the original", proof), 0);
      for (const path of mutateLeaves(receipt)) assert.equal(verifyValues(path, proof), 1, path);
      delete receipt.output_index;
      assert.equal(verifyValues("no output_index", proof), 1);
    }
  });

  await context.test("both verifiers follow the 80-byte headers, whose hashes are those of litecoind", async () => {
    const certificates = await Promise.all(
      [1n, batches.at(-1)?.checkpointHeight].map((height) => callPawl("pawl_getCertificate", { height })),
    );
    const [first = 0, last = 0] = certificates.map((item) =>
      Number(getField(getField(item, "checkpoint"), "pivot_height")),
    );
    const headers = (await callPawl("pawl_getHeaders", { height: first + 1, limit: last - first })) as unknown[];
    assert.equal(verifyValues("all headers", certificates, headers), 0);
    assert.equal(verifyValues("no first header", certificates, headers.slice(1)), 1);
    const header = RawHeader.decode(headers[0], "header");
    assert.equal(getParentHash(header), `0x${String(await callLitecoin("getblockhash", first))}`);
    assert.equal(hashHeader(header), `0x${String(await callLitecoin("getblockhash", first + 1))}`);
  });
});
