import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { callRpc, createNetwork, RECIPIENT, sendTransfer, waitForStatus, waitUntilReady } from "./network.js";
import { createAnswerRewriter, parseCreditTimes, readLag, readLookup, submitLookup, waitForText } from "./node-page.js";
import { openPage, saveScreenshot, TEST_OPTIONS } from "./support.js";

const PAUSE_SECONDS = 15;

test("the page reports the times of a pause", TEST_OPTIONS, async (context) => {
  const options = "--nodes 4 --confirmation-delay 1s --block-rate 4 --difficulty 64 --accounts 10";
  const { nodes } = await createNetwork(context, "pause", options);
  const processes = nodes.map((node) => node.start());
  const url = nodes[0].rpc_url;
  await waitUntilReady(context, url);
  const { page, problems } = await openPage(context, url);
  const rewriteAnswers = createAnswerRewriter(page, url);
  await waitForText(page, "#wait-summary", "median");
  const pauseTimeMs = Date.now();
  await Promise.all(processes.slice(2).map((node) => node.stop()));
  const hash = await sendTransfer(url, 1, "accepted", "--nonce", 0);
  await waitForText(page, "#reason", "No quorum");
  await setTimeout(PAUSE_SECONDS * 1000);

  await context.test("keeps the length of the pause across a restart", async () => {
    await processes[0].stop();
    await waitForText(page, "#finality", "unreachable");
    nodes[0].start();
    const text = await page.locator("body", { hasText: /No quorum of/ }).textContent();
    assert.ok(Number(/No quorum.*?(\d+) s\b/.exec(text)[1]) >= PAUSE_SECONDS, text);
    assert.ok(Number(/Finality lag([\d.]+) s/.exec(text)[1]) >= PAUSE_SECONDS, text);
  });

  await waitForText(page, "#wait-summary", "and growing");
  const resumeTimeMs = Math.floor(Date.now() / 1000) * 1000;

  // The checkpoint that ends a pause has the time of its start, unless the proposer of round 0 was stopped.
  // That proposer is random, so the next two tests set the time.
  await context.test("counts the pause in the maximum wait", async (subtest) => {
    await rewriteAnswers(subtest, "pawl_getStatus", (json) =>
      Object.assign(json.result, { checkpoint_age_ms: Date.now() - pauseTimeMs }),
    );
    nodes.slice(2).forEach((node) => node.start());
    const summary = await page.locator("#wait-summary", { hasText: "maximum" }).textContent();
    assert.ok(Number(/maximum ([\d.]+) s/.exec(summary)[1]) >= PAUSE_SECONDS, summary);
  });

  await context.test("dates a credit after the pause", async (subtest) => {
    await rewriteAnswers(subtest, "pawl_getDepositProof", (json) =>
      Object.assign(json.result?.certificate.checkpoint ?? {}, { time_ms: pauseTimeMs }),
    );
    await rewriteAnswers(subtest, "pawl_findDeposits", (json) =>
      json.result?.deposits.forEach((deposit) => (deposit.certified_time_ms = pauseTimeMs)),
    );
    await rewriteAnswers(subtest, "pawl_getCertificates", (json) => {
      for (const { checkpoint } of json.result ?? [])
        if (checkpoint.time_ms < resumeTimeMs) checkpoint.time_ms = pauseTimeMs;
    });
    await submitLookup(page, hash);
    await page.locator("#lookup-result .badge.final").waitFor();
    for (const query of [hash, RECIPIENT]) {
      const text = await readLookup(page, query);
      assert.ok(parseCreditTimes(text).at(-1) >= resumeTimeMs, text);
    }
  });

  await context.test("dates an earlier credit by a later checkpoint, and not by the browser's clock", async () => {
    const finalTimeMs = Date.now();
    await page.waitForResponse(async (response) => {
      if (response.request().postDataJSON()?.method !== "pawl_getCertificates") return false;
      return (await response.json()).result?.at(-1).checkpoint.time_ms > finalTimeMs;
    });
    await page.clock.setFixedTime(finalTimeMs + 3_600_000);
    await page.reload();
    const text = await readLookup(page, hash);
    const creditTimeMs = parseCreditTimes(text).at(-1);
    assert.ok(resumeTimeMs <= creditTimeMs && creditTimeMs <= Date.now(), text);
  });
  assert.deepEqual(problems, []);
});

test("the page dates what was final before a pause, and a node that starts in it", TEST_OPTIONS, async (context) => {
  const options = "--nodes 5 --signers 4 --confirmation-delay 10s --block-rate 4 --difficulty 64 --accounts 10";
  const { nodes } = await createNetwork(context, "late-start", options);
  const processes = nodes.slice(0, 4).map((node) => node.start());
  const url = nodes[0].rpc_url;
  await waitUntilReady(context, url);
  const { page, problems } = await openPage(context, url);
  const hash = await sendTransfer(url, 1, "final");
  const finalTimeMs = Date.now();
  await Promise.all(processes.slice(2).map((node) => node.stop()));
  await waitForText(page, "#reason", "No quorum");
  await setTimeout(PAUSE_SECONDS * 1000);

  await context.test("says syncing or paused on a node that starts during the pause", async (subtest) => {
    const { tip_height: tipHeight } = await callRpc(url, "pawl_getStatus");
    nodes[4].start();
    // The unfinalized blocks arrive one round trip after the certified ones.
    const hasBlocks = (status) => status.finality !== "syncing" && status.tip_height >= tipHeight;
    const { finality, reason } = await waitForStatus(subtest, nodes[4].rpc_url, hasBlocks);
    const { page, problems } = await openPage(subtest, nodes[4].rpc_url);
    const text = await page.locator("#status", { hasNotText: "connecting" }).textContent();
    assert.match(text.trim(), /^(syncing|paused)/);
    await waitForText(page, "#finality", "paused");
    assert.equal(finality, "paused", reason);
    await waitForText(page, "#figures div", /Finality lag\d/);
    assert.ok(parseFloat(await readLag(page)) >= PAUSE_SECONDS);
    await saveScreenshot(page, "start-in-pause");
    assert.deepEqual(problems, []);
  });

  await context.test("gives both bounds for the last deposit before the pause", async (subtest) => {
    const { checkpoint_height: depositHeight } = await callRpc(url, "pawl_getTransaction", { transaction_hash: hash });
    const { checkpoint_height: pauseHeight } = await callRpc(url, "pawl_getStatus");
    const resumeTimeMs = Math.floor(Date.now() / 1000) * 1000;
    nodes.slice(2, 4).forEach((node) => node.start());
    await waitForStatus(subtest, url, (status) => status.checkpoint_height > pauseHeight + 3);
    // The signers can complete further checkpoints while they stop. Those get the time of the deposit's.
    const { checkpoint } = await callRpc(url, "pawl_getCertificate", { height: depositHeight });
    await createAnswerRewriter(page, url)(subtest, "pawl_getCertificates", (json) => {
      for (const entry of json.result ?? [])
        if (entry.checkpoint.time_ms < resumeTimeMs) entry.checkpoint.time_ms = checkpoint.time_ms;
    });
    // The open page has seen the checkpoint during the pause.
    const watchedText = await readLookup(page, hash);
    await page.reload();
    for (const query of [hash, RECIPIENT]) {
      const text = await readLookup(page, query);
      const [firstMs, lastMs] = parseCreditTimes(text);
      assert.ok(firstMs <= finalTimeMs && lastMs >= resumeTimeMs, text);
    }
    assert.ok(parseCreditTimes(watchedText).at(-1) < resumeTimeMs, watchedText);
    await saveScreenshot(page, "credit-time-bounds");
  });
  assert.deepEqual(problems, []);
});

test("the page uses the node's times if the browser's clock is slow", TEST_OPTIONS, async (context) => {
  const options = "--nodes 1 --confirmation-delay 1s --block-rate 4 --difficulty 64 --accounts 10";
  const {
    nodes: [node],
  } = await createNetwork(context, "slow-clock", options);
  node.start();
  await waitUntilReady(context, node.rpc_url);
  const { page, problems } = await openPage(context, node.rpc_url);
  await page.clock.setSystemTime(Date.now() - 120_000);
  const startTimeMs = Math.floor(Date.now() / 1000) * 1000;
  const hash = await sendTransfer(node.rpc_url, 1, "final");
  // A page that watches a deposit finds no later checkpoint.
  await context.test("dates a credit after the deposit was sent", async (subtest) => {
    await createAnswerRewriter(page, node.rpc_url)(subtest, "pawl_getCertificates", (json) => json.result?.splice(0));
    const text = await readLookup(page, hash);
    assert.ok(
      parseCreditTimes(text).every((timeMs) => startTimeMs <= timeMs && timeMs <= Date.now()),
      text,
    );
  });
  assert.deepEqual(problems, []);
});
