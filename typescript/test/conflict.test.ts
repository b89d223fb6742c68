/** A node's claim of a conflict stops the feed only if its evidence verifies. */
import assert from "node:assert/strict";
import { createServer } from "node:http";
import { json as readJson } from "node:stream/consumers";
import { test, type TestContext } from "node:test";
import { ConflictError, parseRecord, RpcError, streamDeposits } from "../src/index.js";
import { listenOnLoopback, readVector } from "./support.js";

const conflict = JSON.parse(readVector("invalid/conflict.json")) as { own: object; other: object };

/** Runs the feed against a node that reports a conflict with `evidence`. Returns the error at its first failover. */
async function runFeed(context: TestContext, evidence: object): Promise<unknown> {
  const server = createServer((request, response) => {
    void readJson(request).then((call) => {
      const isEvidenceCall = (call as { method: string }).method === "pawl_getConflict";
      response.end(
        JSON.stringify(isEvidenceCall ? { result: evidence } : { error: { code: 1005, message: "conflict" } }),
      );
    });
  });
  context.after(() => {
    server.close().closeAllConnections();
  });
  const controller = new AbortController();
  const feed = streamDeposits({
    trustedRecord: parseRecord(readVector("committees/term-0.json")),
    urls: [`http://127.0.0.1:${await listenOnLoopback(server)}`],
    signal: controller.signal,
    onNodeError: (_, error) => {
      controller.abort(error);
    },
  });
  assert.ok((await feed.next()).done);
  return controller.signal.reason;
}

test("a proven conflict stops the feed", (context) => assert.rejects(runFeed(context, conflict), ConflictError));

test("an unproven conflict is only that node's failure", async (context) => {
  assert.ok((await runFeed(context, { ...conflict, other: conflict.own })) instanceof RpcError);
  assert.match(
    String(await runFeed(context, { ...conflict, other: { ...conflict.other, signers: [0] } })),
    /signers hold/,
  );
});
