import assert from "node:assert/strict";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { join, resolve } from "node:path";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { MARKUP, openPage, outputDirectory, runPawl, saveScreenshot, startPawl, TEST_OPTIONS } from "./support.js";

const RECIPIENT = `0x${"ab".repeat(32)}`;
/** The unfinalized blocks of a 180 s delay at 2 blocks/s. */
const LONG_DELAY_BLOCK_COUNT = 360;
const [FIRST_PORT = 24_100, LAST_PORT = 24_900] = process.env.PAWL_PORT_RANGE?.split("-").map(Number) ?? [];

/** Returns the first of 8 consecutive free ports. */
async function findBasePort() {
  const basePort = randomInt(FIRST_PORT, LAST_PORT - 8);
  for (let port = basePort; port < basePort + 8; port++) {
    const server = createServer().listen(port, "127.0.0.1");
    if (!(await once(server, "listening").catch(() => null))) return findBasePort();
    await once(server.close(), "close");
  }
  return basePort;
}

async function submitLookup(page, query) {
  await page.fill("#query", query);
  await page.click("#lookup button");
}

const waitForText = (page, selector, hasText) => page.locator(selector, { hasText }).first().waitFor();

/** Asserts that the finality line has every final block to its left and every other to its right. Returns their numbers. */
async function checkFinalityLine(page) {
  const { lineX, width, finalXs, unfinalizedXs } = await page.locator("#dag").evaluate((svg) => {
    const listXs = (selector) => [...svg.querySelectorAll(selector)].map((element) => element.getBBox().x);
    return {
      lineX: listXs("#finality-line")[0],
      width: svg.viewBox.baseVal.width,
      finalXs: listXs(".block.final"),
      unfinalizedXs: listXs(".block.unfinalized"),
    };
  });
  assert.ok(
    finalXs.every((x) => x > 0 && x < lineX),
    `final blocks at ${finalXs}, line at ${lineX}`,
  );
  assert.ok(
    unfinalizedXs.every((x) => x > lineX && x < width),
    `unfinalized blocks at ${unfinalizedXs}, line at ${lineX}`,
  );
  return [finalXs.length, unfinalizedXs.length];
}

test("the page of a node on a live network", TEST_OPTIONS, async (context) => {
  const directory = join(outputDirectory, "network");
  const options = "--nodes 4 --confirmation-delay 1s --term-length 10 --block-rate 30 --difficulty 64 --accounts 10";
  await runPawl("testnet", "init", directory, "--base-port", await findBasePort(), ...options.split(" "));
  const { nodes } = JSON.parse(readFileSync(join(directory, "manifest.json")));
  const startNode = (node) => startPawl(context, "node", "--config", resolve(directory, node.config_path));
  const processes = nodes.map(startNode);
  const url = nodes[0].rpc_url;
  while (!(await fetch(`${url}/ready`).catch(() => null))?.ok) await setTimeout(100, null, { signal: context.signal });
  const { page, problems } = await openPage(context, url);
  const result = page.locator("#lookup-result");
  const sendTransfer = async (amount, memo, waitLevel) => {
    const args = [
      "--rpc-url",
      url,
      "--test-account",
      0,
      "--to",
      RECIPIENT,
      "--amount",
      amount,
      "--memo",
      memo,
      `--wait=${waitLevel}`,
      "--json",
    ];
    return JSON.parse(await runPawl("wallet", "send", ...args)).transaction_hash;
  };
  /** Passes the node's answers to `method` through `rewrite` until `subtest` ends. */
  const rewriteAnswers = async (subtest, method, rewrite) => {
    subtest.after(() => page.unrouteAll({ behavior: "wait" }));
    await page.route(`${url}/`, async (route) => {
      if (route.request().postDataJSON()?.method !== method) return route.fallback();
      const json = await (await route.fetch()).json();
      await rewrite(json);
      await route.fulfill({ json });
    });
  };
  let finalHash, minedHash;

  await context.test("shows the DAG, the committee and the wait across a handoff", async () => {
    await waitForText(page, "#finality", "advancing");
    await waitForText(page, "#term", /term [1-9]/);
    await waitForText(page, "#wait-summary", "median");
    assert.ok(parseInt(await page.textContent("#quorum")) >= 201);
    assert.match(await page.textContent("#members"), /\(this node\)/);
    assert.ok((await checkFinalityLine(page)).every((count) => count > 0));
  });

  await context.test("shows a final deposit's memo as text, and offers a proof that verifies", async () => {
    finalHash = await sendTransfer(1234, `${MARKUP}\u202e`, "final");
    await submitLookup(page, ` ${finalHash.toUpperCase()} `);
    await result.locator(".badge.final").waitFor();
    assert.equal(await result.locator(".memo").textContent(), JSON.stringify(MARKUP).replace(/"$/, '\\u{202e}"'));
    assert.match(await result.textContent(), /Amount1,234/);
    const [download] = await Promise.all([page.waitForEvent("download"), result.locator("a").click()]);
    const proofPath = await download.path();
    const { height } = JSON.parse(readFileSync(proofPath)).certificate.checkpoint;
    const body = JSON.stringify({ jsonrpc: "2.0", id: 1, method: "pawl_getCommittee", params: { height } });
    const response = await fetch(url, { method: "POST", headers: { "content-type": "application/json" }, body });
    const committeePath = join(directory, "signing-committee.json");
    writeFileSync(committeePath, await response.text());
    assert.match(await runPawl("verify", "--committee", committeePath, proofPath), new RegExp(finalHash));
    await saveScreenshot(page, "final-deposit");
  });

  await context.test("refuses a malformed query, and drops the previous answer", async () => {
    await submitLookup(page, MARKUP);
    assert.match(await result.textContent(), /^Expected a transaction hash/);
  });

  await context.test("in a pause, never shows a mined deposit as final", async () => {
    // Two of four equal stakes hold about half of the seats, far from a quorum.
    await Promise.all(processes.slice(2).map((node) => node.stop()));
    await waitForText(page, "#finality", "paused");
    minedHash = await sendTransfer(77, `FINAL ${MARKUP}`, "mined");
    await submitLookup(page, minedHash);
    await waitForText(result, ".badge", "not final: mined");
    assert.equal(await result.locator(".final, a").count(), 0);
    await submitLookup(page, RECIPIENT);
    await waitForText(result, "tr", minedHash);
    assert.match(await result.textContent(), /final balance is 1,234\./);
    assert.equal(
      await result.locator("tr", { hasText: minedHash }).locator(".badge").textContent(),
      "not final: mined",
    );
    assert.equal(await result.locator("tr", { hasText: finalHash }).locator(".badge").textContent(), "final");
  });

  await context.test(
    "in a long pause, shows the finality line and the tip, and fetches only those heights",
    async () => {
      await page.waitForFunction(
        (count) => parseInt(document.querySelector("#dag .label.unfinalized")?.textContent) >= count,
        LONG_DELAY_BLOCK_COUNT,
      );
      assert.ok((await checkFinalityLine(page)).every((count) => count > 0));
      assert.match(await page.textContent("#wait-summary"), /and growing/);
      for (let count = 0; count < 4; count++) {
        const request = await page.waitForRequest((request) => request.postDataJSON()?.method === "pawl_getDag");
        assert.ok(request.postDataJSON().params.limit <= 20);
      }
      await saveScreenshot(page, "pause");
    },
  );

  for (const status of ["pending", "failed"]) {
    await context.test(`never shows a ${status} deposit as final`, async (subtest) => {
      await rewriteAnswers(subtest, "pawl_getTransaction", (json) => Object.assign(json.result ?? {}, { status }));
      await submitLookup(page, minedHash);
      await waitForText(result, ".badge", `not final: ${status}`);
      assert.equal(await result.locator(".final, a").count(), 0);
    });
  }

  await context.test("discards a late answer to an earlier query", async (subtest) => {
    let releaseProof;
    const isReleased = new Promise((resolve) => (releaseProof = resolve));
    await rewriteAnswers(subtest, "pawl_getDepositProof", () => isReleased);
    const isProofCall = (request) => request.postDataJSON()?.method === "pawl_getDepositProof";
    await Promise.all([page.waitForRequest(isProofCall), submitLookup(page, finalHash)]);
    await submitLookup(page, "x");
    releaseProof();
    await page.waitForEvent("requestfinished", isProofCall);
    await page.waitForRequest((request) => request.postDataJSON()?.method === "pawl_getStatus");
    assert.match(await result.textContent(), /^Expected a transaction hash/);
  });

  await context.test("in a conflict, shows the reason as text and no deposit as final", async (subtest) => {
    await rewriteAnswers(subtest, "pawl_getStatus", (json) =>
      Object.assign(json.result, { finality: "conflict", reason: MARKUP }),
    );
    await waitForText(page, "#reason", MARKUP);
    await submitLookup(page, finalHash);
    await waitForText(result, ".badge", "not final: unknown");
  });

  await context.test("shows the mined deposit as final once the quorum returns", async () => {
    await submitLookup(page, minedHash);
    await waitForText(result, ".badge", "not final: mined");
    nodes.slice(2).forEach(startNode);
    await result.locator(".badge.final").waitFor();
  });

  await context.test("fits a phone's width", async () => {
    await page.setViewportSize({ width: 390, height: 800 });
    await page.emulateMedia({ colorScheme: "dark" });
    await page.waitForFunction(() => document.getElementById("dag").viewBox.baseVal.width < 600);
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390);
    await checkFinalityLine(page);
    await saveScreenshot(page, "phone");
  });

  await context.test("says that its data is out of date when the node stops", async () => {
    await processes[0].stop();
    await waitForText(page, "#finality", "unreachable");
    assert.match(await page.textContent("#reason"), /out of date/);
  });

  assert.equal(await page.locator("#injected").count(), 0);
  assert.deepEqual(problems, []);
});

test("the page shows the fork that the demo's node refused", TEST_OPTIONS, async (context) => {
  const demo = startPawl(context, "demo", "--keep-running", "--output-directory", join(outputDirectory, "demo"));
  const url = await new Promise((resolve, reject) => {
    const lines = createInterface(demo.stdout).on("close", () => reject(new Error("the demo printed no address")));
    lines.on("line", (line) => line.includes("web page") && resolve(/http:\S+/.exec(line)[0]));
  });
  const { page, problems } = await openPage(context, url);
  await waitForText(page, "#dag .label.refused", "refused fork");
  assert.match(await page.textContent("#forks"), /does not descend from the final block/);
  await page.locator("#wait .bar.final").nth(4).waitFor();
  await checkFinalityLine(page);
  await saveScreenshot(page, "node-page");
  assert.deepEqual(problems, []);
});
