/** The feed against mock nodes that claim a conflict, are not current, or have a secret in their URL. */
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setTimeout } from "node:timers/promises";
import { inspect } from "node:util";
import { stringify } from "lossless-json";
import {
  Certificate,
  ConflictError,
  type FeedOptions,
  parseJson,
  parseObjects,
  parseRecord,
  streamDeposits,
} from "../src/index.js";
import { getField } from "../src/json.js";
import { MockChain, type TermOptions } from "./mock-chain.js";
import { startNode } from "./mock-node.js";
import { readVector } from "./support.js";

const trustedRecord = parseRecord(readVector("committees/term-0.json"));
const readCertificate = (field: string) =>
  Certificate.decode(getField(parseJson(readVector("invalid/conflict.json")), field), field);
const conflict = { own: readCertificate("own"), other: readCertificate("other"), committee: trustedRecord };
const certificates = parseObjects(readVector("valid/consecutive-certificates.json"))
  .flatMap((object) => ("certificate" in object ? [object.certificate] : []))
  .sort((left, right) => Number(left.checkpoint.height - right.checkpoint.height));

/** Returns the errors that the feed reports until its third poll of an additional node. */
async function collectErrors(
  context: TestContext,
  options: Pick<FeedOptions, "urls"> & Partial<FeedOptions>,
): Promise<string[]> {
  const [controller, errors] = [new AbortController(), new Array<string>()];
  let pollCount = 0;
  const url = await startNode(context, {
    pawl_getCheckpoints: () => {
      if (++pollCount === 3) controller.abort();
      return { checkpoints: [], committee: null };
    },
  });
  const onNodeError = (...report: unknown[]) => errors.push(inspect(report, { depth: null }));
  const feed = streamDeposits({
    trustedRecord,
    startHeight: options.trustedRecord?.first_height,
    ...options,
    urls: [url, ...options.urls],
    signal: controller.signal,
    onNodeError,
  });
  assert.ok((await feed.next()).done);
  return errors;
}

test("proof from any node stops the feed before its first request for checkpoints", async (context) => {
  const pawl_getCheckpoints = context.mock.fn();
  const urls = [
    await startNode(context, { pawl_getCheckpoints }),
    await startNode(context, { pawl_getConflict: () => conflict }),
  ];
  await assert.rejects(streamDeposits({ trustedRecord, urls }).next(), ConflictError);
  assert.equal(pawl_getCheckpoints.mock.callCount(), 0);
});

test("later proof about an earlier term stops a waiting feed", { timeout: 60_000 }, async (context) => {
  const last = certificates.at(-1);
  assert.ok(last && last.checkpoint.height > trustedRecord.last_height);
  const { version, chain_id, height, next_committee_hash } = last.checkpoint;
  const cursor = stringify({
    version,
    chain_id,
    next_height: height + 1n,
    parent_hash: last.checkpoint_hash,
    committee_hash: next_committee_hash,
  });
  let callCount = 0;
  const urls = [
    await startNode(context, {
      pawl_getCertificate: ({ height }) => certificates.find(({ checkpoint }) => Number(checkpoint.height) === height),
      pawl_getCertificates: ({ height, limit }) =>
        certificates.filter(({ checkpoint }) => checkpoint.height >= Number(height)).slice(0, limit),
    }),
    await startNode(context, { pawl_getConflict: () => (++callCount > 1 ? conflict : null) }),
  ];
  await assert.rejects(streamDeposits({ trustedRecord, urls, cursor }).next(), ConflictError);
});

test("nodes on two chains stop the feed although neither reports a conflict", async (context) => {
  const startChain = (certificate: Certificate) =>
    startNode(context, { pawl_getCertificate: () => certificate, pawl_getCommittee: () => trustedRecord });
  const urls = await Promise.all([conflict.own, conflict.other].map(startChain));
  await assert.rejects(collectErrors(context, { urls }), ConflictError);
});

test("an unproven conflict is only that node's failure", async (context) => {
  for (const [other, expected] of [
    [conflict.own, /do not conflict/],
    [{ ...conflict.other, signers: [0] }, /signers hold/],
  ] as const) {
    const urls = [await startNode(context, { pawl_getConflict: () => ({ ...conflict, other }) })];
    assert.match((await collectErrors(context, { urls })).join(), expected);
  }
});

test("a conflict of a committee that is not on the feed's chain does not stop it", async (context) => {
  const urls = [await startNode(context, { pawl_getConflict: () => conflict })];
  const otherRecord = parseRecord(readVector("committees/wrong-draw.json"));
  await assert.doesNotReject(collectErrors(context, { urls, trustedRecord: otherRecord }));
});

test("a node that is not current is reported once", async (context) => {
  assert.equal((await collectErrors(context, { urls: [await startNode(context, {})] })).length, 1);
});

test("the secret of a URL reaches the node and no report", async (context) => {
  const authorizations = new Set<string | undefined>();
  const url = await startNode(context, {
    pawl_getCheckpoints: (_, request) => void authorizations.add(request.headers.authorization),
  });
  const urls = [
    url.replace("//", "//user:SECRET%2F@"),
    `${url}/v1/SECRET`,
    `${url}?key=SECRET`,
    "user:SECRET@",
    "http://user:SECRET",
  ];
  const errors = await collectErrors(context, { urls });
  assert.ok(errors.length >= urls.length);
  assert.doesNotMatch(errors.join(), /SECRET/);
  assert.ok(authorizations.has(`Basic ${btoa("user:SECRET/")}`));
});

test("a conflict before the trusted record stops the feed at its term", async (context) => {
  const terms = Array<TermOptions>(4).fill({ timeMs: Date.now() });
  const chain = new MockChain(terms);
  for (const term of [0, 1]) {
    const fork = new MockChain(terms.map((options, index) => ({ ...options, round: Number(index === term) })));
    const [own, other] = [chain, fork].map(({ certificates }) => certificates[2 * term]);
    const evidence = { own, other, committee: chain.getRecord(term) };
    const urls = [await chain.startNode(context), await startNode(context, { pawl_getConflict: () => evidence })];
    const feed = streamDeposits({ trustedRecord: chain.getRecord(3), urls });
    context.after(() => feed.return());
    for (let height = 1n; height <= 2 * term; height++)
      assert.equal((await feed.next()).value?.checkpointHeight, height);
    await assert.rejects(feed.next(), ConflictError);
  }
});

test("a certificate that no node links to the position suspends the feed until it is decided", async (context) => {
  const terms = Array<TermOptions>(3).fill({ timeMs: Date.now() });
  const chain = new MockChain(terms);
  const fork = new MockChain(terms.map((options, index) => ({ ...options, round: Number(index === 1) })));
  for (const source of [fork, chain]) {
    // The claimant's peers have pruned checkpoint 3. The other node serves it, but no later one at first.
    const evidence = { own: chain.certificates[1], other: source.certificates[3], committee: chain.getRecord(1) };
    const laterCertificates = chain.certificates.splice(3);
    let isLinked = false;
    const pawl_getCertificates = () => (isLinked ? chain.certificates.slice(2, 3) : undefined);
    const claimant = await startNode(context, { pawl_getConflict: () => evidence, pawl_getCertificates });
    const feed = streamDeposits({
      trustedRecord: chain.getRecord(0),
      urls: [await chain.startNode(context), claimant],
    });
    context.after(() => feed.return());
    for (const height of [1n, 2n]) assert.equal((await feed.next()).value?.checkpointHeight, height);
    const next = feed.next();
    assert.equal(await Promise.race([next, setTimeout(2000, "suspended")]), "suspended");
    chain.certificates.push(...laterCertificates);
    isLinked = true;
    if (source === fork) await assert.rejects(next, ConflictError);
    else assert.equal((await next).value?.checkpointHeight, 3n);
  }
});
