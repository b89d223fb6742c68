/** Runs a network of real processes, and checks its output with both verifiers and the deposit feed. */
import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { createServer as createHttpServer } from "node:http";
import { join } from "node:path";
import { json as readJson } from "node:stream/consumers";
import { test, type TestContext } from "node:test";
import { stringify } from "lossless-json";
import {
  CommitteeRecord,
  ConflictError,
  type DepositBatch,
  ExpiredError,
  InvalidError,
  parseRecord,
  streamDeposits,
} from "../src/index.js";
import { getField } from "../src/json.js";
import { callRpc } from "../src/rpc.js";
import { collectBatches, runPawl, startNetwork } from "./network.js";
import {
  binaryTestOptions,
  createTemporaryDirectory,
  listenOnLoopback,
  mutateLeaves,
  runBothVerifiers,
} from "./support.js";

const NETWORK_SIZE = 4;
const TERM_LENGTH = 4;

/** Starts a proxy to `url` that passes each result through `rewrite`, and returns its address. */
async function startProxy(context: TestContext, url: string, rewrite: (result: unknown) => void): Promise<string> {
  const server = createHttpServer((request, response) => {
    void (async () => {
      const { method, params } = (await readJson(request)) as { method: string; params: object };
      const result = await callRpc(url, method, params, context.signal);
      rewrite(result);
      response.end(stringify({ result }));
    })().catch(() => response.destroy());
  });
  context.after(() => {
    server.close().closeAllConnections();
  });
  return `http://127.0.0.1:${await listenOnLoopback(server)}`;
}

const listHashes = (batches: DepositBatch[]) =>
  batches.flatMap((batch) => batch.receipts.map((receipt) => receipt.transaction_hash));
const omitCursor = (batch: DepositBatch) => ({ ...batch, cursor: undefined });
const getEntries = (page: unknown) => (getField(page, "checkpoints") ?? []) as { receipts: { amount: string }[] }[];

test("a live network", binaryTestOptions, async (context) => {
  const directory = createTemporaryDirectory();
  const networkDirectory = join(directory, "network");
  const nodes = await startNetwork(context, networkDirectory, 2 * NETWORK_SIZE, {
    nodes: NETWORK_SIZE,
    "term-length": TERM_LENGTH,
    "confirmation-delay": "1s",
    accounts: 100,
  });
  const urls = nodes.map((node) => node.rpc_url);
  const [url = ""] = urls;
  const committeePath = join(networkDirectory, "committee.json");
  const feedOptions = {
    trustedRecord: parseRecord(readFileSync(committeePath, "utf8")),
    urls: [url],
    signal: context.signal,
  };
  const call = (method: string, params: object) => callRpc(url, method, params, context.signal);

  await collectBatches(feedOptions, (batches) => batches.length > TERM_LENGTH);
  const transfers = (await runPawl("testnet", "load", networkDirectory, "--duration", "3s", "--rate", 20))
    .trim()
    .split("\n")
    .map((line) => JSON.parse(line) as { transaction_hash: string; amount: string; accepted: boolean });
  assert.ok(transfers.length > 10 && transfers.every((transfer) => transfer.accepted));
  const batches = await collectBatches(
    feedOptions,
    (batches) => batches.length > 2 * TERM_LENGTH && listHashes(batches).length >= transfers.length,
  );

  await context.test("the feed delivers every transfer once", () => {
    const listAmounts = (items: { transaction_hash: string; amount: string | bigint }[]) =>
      items.map((item) => `${item.transaction_hash} ${item.amount}`).sort();
    assert.deepEqual(listAmounts(batches.flatMap((batch) => batch.receipts)), listAmounts(transfers));
  });

  await context.test("the feed resumes from a cursor on other nodes, in a term's middle and at its end", async () => {
    for (const height of [TERM_LENGTH + 1, 2 * TERM_LENGTH]) {
      const expected = batches.slice(height);
      const options = { ...feedOptions, urls: urls.slice(1), cursor: batches[height - 1]?.cursor };
      assert.deepEqual(await collectBatches(options, (resumed) => resumed.length === expected.length), expected);
    }
  });

  await context.test(
    "the feed refuses a cursor of another chain, and stops at a certified checkpoint with another parent",
    async () => {
      const resumeWithZeroHash = (field: string) => {
        const cursor = JSON.stringify({
          ...(JSON.parse(batches[0]?.cursor ?? "") as object),
          [field]: "00".repeat(32),
        });
        return streamDeposits({ ...feedOptions, cursor }).next();
      };
      await assert.rejects(resumeWithZeroHash("chain_id"), /chain_id/);
      await assert.rejects(resumeWithZeroHash("parent_hash"), ConflictError);
    },
  );

  const faults: Record<string, (result: unknown) => void> = {
    "withholds receipts": (result) => {
      for (const entry of getEntries(result)) entry.receipts.pop();
      if (Array.isArray(result)) result.length = 0;
    },
    "changes an amount": (result) => {
      for (const receipt of getEntries(result).flatMap((entry) => entry.receipts)) receipt.amount += "0";
    },
    "skips a checkpoint": (result) => getEntries(result).shift(),
    "offers another record": (result) => Object.assign(getField(result, "committee") ?? {}, { seed: "00".repeat(32) }),
  };
  for (const [name, rewrite] of Object.entries(faults)) {
    await context.test(`the feed fails over from a node that ${name}`, async (subtest) => {
      const proxyUrl = await startProxy(subtest, url, rewrite);
      const errors: unknown[] = [];
      const options = {
        ...feedOptions,
        urls: [proxyUrl, url],
        onNodeError: (_: string, error: unknown) => errors.push(error),
      };
      assert.deepEqual(await collectBatches(options, (received) => received.length === batches.length), batches);
      assert.ok(errors[0] instanceof InvalidError, String(errors[0]));
    });
  }

  await context.test(
    "the feed fails over from a node that never answers, and fetches receipts that a page left out",
    async (subtest) => {
      const silentServer = createHttpServer();
      subtest.after(() => {
        silentServer.close().closeAllConnections();
      });
      const silentUrl = `http://127.0.0.1:${await listenOnLoopback(silentServer)}`;
      const proxyUrl = await startProxy(subtest, url, (result) => {
        for (const entry of getEntries(result)) entry.receipts.splice(1);
      });
      const options = { ...feedOptions, urls: [silentUrl, proxyUrl], waitMs: 0, timeoutMs: 1000 };
      assert.deepEqual(await collectBatches(options, (received) => received.length === batches.length), batches);
    },
  );

  await context.test("an expired cursor catches up through a later record's accumulator", async () => {
    const cursor = JSON.stringify({ ...(JSON.parse(batches[0]?.cursor ?? "") as object), time_ms: 1 });
    await assert.rejects(streamDeposits({ ...feedOptions, cursor }).next(), ExpiredError);
    const trustedRecord = CommitteeRecord.decode(
      await call("pawl_getCommittee", { height: 2 * TERM_LENGTH + 1 }),
      "result",
    );
    const options = { ...feedOptions, trustedRecord, cursor };
    assert.deepEqual(
      await collectBatches(options, (resumed) => resumed.length === batches.length - 1),
      batches.slice(1),
    );
  });

  await context.test("without a cursor, a later record skips no deposit unless startHeight does", async () => {
    const trustedRecord = CommitteeRecord.decode(
      await call("pawl_getCommittee", { height: 2 * TERM_LENGTH + 1 }),
      "result",
    );
    for (const startHeight of [undefined, BigInt(TERM_LENGTH + 2)]) {
      const expected = batches.slice(Number(startHeight ?? 1) - 1);
      const received = await collectBatches(
        { ...feedOptions, trustedRecord, startHeight },
        ({ length }) => length === expected.length,
      );
      assert.deepEqual(received.map(omitCursor), expected.map(omitCursor));
    }
  });

  await context.test(
    "both verifiers accept a proof from an earlier or a later record, and no change to it",
    async () => {
      const batch = batches.find(({ receipts }) => receipts.length > 0);
      assert.ok(batch);
      const laterTerm = Math.ceil(Number(batch.checkpointHeight) / TERM_LENGTH);
      await collectBatches(feedOptions, (received) => received.length > laterTerm * TERM_LENGTH);
      const [recordPath, proofPath] = [join(directory, "record.json"), join(directory, "proof.json")];
      for (const [trusted_term, field] of [
        [laterTerm - 2, "handoffs"],
        [laterTerm, "history"],
      ] as const) {
        const proof = await call("pawl_getDepositProof", { transaction_hash: listHashes([batch])[0], trusted_term });
        const record = await call("pawl_getCommittee", { height: trusted_term * TERM_LENGTH + 1 });
        writeFileSync(recordPath, String(stringify(record)));
        const verifyProof = (label: string) => {
          writeFileSync(proofPath, String(stringify(proof)));
          return runBothVerifiers(label, recordPath, [proofPath]);
        };
        assert.equal(verifyProof(field), 0);
        for (const path of mutateLeaves(getField(proof, field), field))
          if (!/seat_holders\.[1-9]/.test(path)) assert.equal(verifyProof(path), 1, path);
      }
    },
  );

  const verifyValues = (label: string, ...values: unknown[]) => {
    const path = join(directory, "input.json");
    writeFileSync(path, values.map((value) => stringify(value)).join("\n"));
    return runBothVerifiers(label, committeePath, [path]);
  };
  const handoff = [
    await call("pawl_getCertificate", { height: TERM_LENGTH }),
    await call("pawl_getCommittee", { height: TERM_LENGTH + 1 }),
  ];

  await context.test(
    "both verifiers accept the whole history, and refuse it without any one record or header",
    async () => {
      const terms = Array.from({ length: Math.ceil(batches.length / TERM_LENGTH) }, (_, term) => term);
      const pages = await Promise.all(
        terms.map((term) => call("pawl_getCheckpoints", { height: term * TERM_LENGTH + 1 })),
      );
      const records = await Promise.all(
        terms.map((term) => call("pawl_getCommittee", { height: term * TERM_LENGTH + 1 })),
      );
      const tables = await Promise.all(terms.map((term) => call("pawl_getStakeTable", { term })));
      const proofs = await Promise.all(
        listHashes(batches).map((transaction_hash) => call("pawl_getDepositProof", { transaction_hash })),
      );
      const entries = pages.flatMap(getEntries);
      const limit = getField(getField(getField(entries.at(-1), "certificate"), "checkpoint"), "pivot_height");
      const headers = (await call("pawl_getHeaders", { height: 1, limit })) as unknown[];
      assert.equal(verifyValues("history", proofs, tables, headers, records, entries), 0);
      assert.equal(verifyValues("no record of term 1", records.toSpliced(1, 1), entries), 1);
      assert.equal(verifyValues("no header 2", headers.toSpliced(1, 1), records, entries), 1);
    },
  );

  await context.test("both verifiers refuse a change to any field of a proof", async () => {
    const batch = batches.reduce((largest, batch) =>
      batch.receipts.length > largest.receipts.length ? batch : largest,
    );
    const proof = await call("pawl_getDepositProof", { transaction_hash: listHashes([batch])[0] });
    const recordPath = join(directory, "record.json");
    const proofPath = join(directory, "proof.json");
    writeFileSync(recordPath, String(stringify(await call("pawl_getCommittee", { height: batch.checkpointHeight }))));
    const verifyProof = (label: string) => {
      writeFileSync(proofPath, String(stringify(proof)));
      return runBothVerifiers(label, recordPath, [proofPath]);
    };
    for (const path of mutateLeaves(proof)) assert.equal(verifyProof(path), 1, path);
    assert.equal(verifyProof("the original"), 0);
  });

  await context.test("both verifiers refuse a change to any field of a handoff or a stake table", async () => {
    const values = [...handoff, await call("pawl_getStakeTable", { term: 1 })];
    for (const path of mutateLeaves(values)) {
      // Every seat is hashed in the same way, so the first ten stand for all.
      if (!/seat_holders\.\d\d/.test(path)) assert.equal(verifyValues(path, values), 1, path);
    }
    assert.equal(verifyValues("the original", values), 0);
  });
});
