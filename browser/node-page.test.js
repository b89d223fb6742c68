import assert from "node:assert/strict";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:net";
import { join, resolve } from "node:path";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import {
  checkPhoneLayout,
  MARKUP,
  openPage,
  outputDirectory,
  runPawl,
  saveScreenshot,
  startPawl,
  TEST_OPTIONS,
} from "./support.js";

const RECIPIENT = `0x${"ab".repeat(32)}`;
/** The unfinalized blocks of a 180 s delay at 2 blocks/s. */
const LONG_DELAY_BLOCK_COUNT = 360;
const [FIRST_PORT = 24_100, LAST_PORT = 24_900] = process.env.PAWL_PORT_RANGE?.split("-").map(Number) ?? [];

/** Returns the first of 16 consecutive free ports. */
async function findBasePort() {
  const basePort = randomInt(FIRST_PORT, LAST_PORT - 8);
  for (let port = basePort; port < basePort + 16; port++) {
    const server = createServer().listen(port, "127.0.0.1");
    if (!(await once(server, "listening").catch(() => null))) return findBasePort();
    await once(server.close(), "close");
  }
  return basePort;
}

async function waitUntilReady({ signal }, url) {
  while (!(await fetch(`${url}/ready`).catch(() => null))?.ok) await setTimeout(100, null, { signal });
}

async function submitLookup(page, query) {
  await page.fill("#query", query);
  await page.click("#lookup button");
}

/** Downloads the files of the lookup, and returns the output of the command that it shows. */
async function verifyDownloads(page) {
  for (const link of await page.locator("#lookup-result a").all()) {
    const [download] = await Promise.all([page.waitForEvent("download"), link.click()]);
    await download.saveAs(join(outputDirectory, download.suggestedFilename()));
  }
  const [program, ...args] = (await page.textContent("#lookup-result .command")).split(" ");
  assert.equal(program, "pawl");
  return runPawl(...args);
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
  await waitUntilReady(context, url);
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
    await submitLookup(page, ` “${finalHash.toUpperCase().replace(/.{40}/, "$& \u200b")}”, `);
    await result.locator(".badge.final").waitFor();
    assert.equal(await result.locator(".memo").textContent(), JSON.stringify(MARKUP).replace(/"$/, '\\u{202e}"'));
    const text = await result.textContent();
    assert.match(
      text,
      new RegExp(`Amount1,234Recipient${RECIPIENT}.*Block0x\\w{64} at height.*CreditableSince \\d{4}-`),
    );
    assert.match(await verifyDownloads(page), new RegExp(finalHash));
    await saveScreenshot(page, "final-deposit");
  });

  await context.test("refuses a malformed query, and drops the previous answer", async () => {
    await submitLookup(page, MARKUP);
    assert.match(await result.textContent(), /^Expected a transaction hash/);
  });

  await context.test("describes a signer's key", async () => {
    await submitLookup(page, `"${nodes[1].public_key}"`);
    await waitForText(result, "dl", /Stake[\d,]+Seats\d+, included in \d+ of/);
  });

  await context.test("continues the search for an address to the oldest checkpoint", async (subtest) => {
    // Each step covers no checkpoint but its first, and the first step none.
    subtest.after(() => page.unrouteAll({ behavior: "wait" }));
    await page.route(`${url}/`, async (route) => {
      const request = route.request().postDataJSON();
      if (request?.method !== "pawl_findDeposits" || request.params.min_height > 1) return route.fallback();
      const { height } = request.params;
      request.params.min_height = height ?? 1e9;
      const json = await (await route.fetch({ postData: request })).json();
      json.result.next_height = height ? height - 1 || null : json.result.checkpoint_height;
      await route.fulfill({ json });
    });
    await submitLookup(page, RECIPIENT);
    await waitForText(result, "p", "No older deposit since genesis");
    assert.equal(await result.locator("tr", { hasText: finalHash }).count(), 1);
  });

  await context.test("says when finality is late, and when defense is on", async (subtest) => {
    await rewriteAnswers(subtest, "pawl_getStatus", (json) =>
      Object.assign(json.result, { finality: "advancing", finality_lag_ms: 240_000, is_defending: true }),
    );
    await waitForText(page, "#reason", "240 s late");
    assert.equal(await page.title(), "late · pawl node");
    assert.match(await page.textContent("#defense"), /^Defense is on/);
    await saveScreenshot(page, "late");
  });

  await context.test("in a hidden tab, shows only a bad state in the title", async (subtest) => {
    const setHidden = (value) =>
      page.evaluate((value) => {
        Object.defineProperty(document, "hidden", { value, configurable: true });
        document.dispatchEvent(new Event("visibilitychange"));
      }, value);
    await waitForText(page, "#finality", "advancing");
    await setHidden(true);
    assert.equal(await page.title(), "pawl node");
    await rewriteAnswers(subtest, "pawl_getStatus", (json) => Object.assign(json.result, { finality: "paused" }));
    await page.waitForFunction(() => document.title === "paused · pawl node");
    await setHidden(false);
  });

  await context.test("in a pause, never shows a mined deposit as final", async () => {
    // Two of four equal stakes hold about half of the seats, far from a quorum.
    await Promise.all(processes.slice(2).map((node) => node.stop()));
    await waitForText(page, "#reason", "No quorum");
    await waitForText(page, ".outdated #quorum", "has seen no quorum");
    minedHash = await sendTransfer(77, `FINAL ${MARKUP}`, "mined");
    await submitLookup(page, minedHash);
    await waitForText(result, ".badge", "not final: mined");
    assert.equal(await result.locator(".final, a").count(), 0);
    assert.match(
      await result.textContent(),
      new RegExp(`Unconfirmed amount77Recipient${RECIPIENT}.*Block0x\\w{64} at height.*Not before finality resumes`),
    );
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
    await waitForText(result, ".badge", /^unknown$/);
  });

  await context.test("keeps the checkpoint's age across a restart, also in the metric", async () => {
    const readAge = async () => {
      const text = await (await fetch(`${url}/metrics`).catch(() => null))?.text();
      return Number(/^pawl_checkpoint_age_seconds (\S+)/m.exec(text)?.[1] ?? (await setTimeout(100).then(readAge)));
    };
    const age = await readAge();
    await processes[0].stop();
    processes[0] = startNode(nodes[0]);
    assert.ok(age > 4 && (await readAge()) >= age);
  });

  await context.test("shows the mined deposit as final once the quorum returns", async () => {
    await submitLookup(page, minedHash);
    await waitForText(result, ".badge", /not final: mined|unknown/);
    nodes.slice(2).forEach(startNode);
    await result.locator(".badge.final").waitFor();
  });

  await context.test("fits a phone's width", async () => {
    await page.emulateMedia({ colorScheme: "dark" });
    await checkPhoneLayout(page);
    await checkFinalityLine(page);
    await saveScreenshot(page, "phone");
    await submitLookup(page, RECIPIENT);
    await waitForText(result, "tr", minedHash);
    await checkPhoneLayout(page);
    await saveScreenshot(page, "phone-address");
  });

  await context.test("says that its data is out of date when the node stops", async () => {
    await processes[0].stop();
    await waitForText(page, "#finality", "unreachable");
    assert.match(await page.textContent("#reason"), /out of date/);
    await submitLookup(page, finalHash);
    await waitForText(result, ".badge", /^unknown$/);
    assert.doesNotMatch(await result.textContent(), /not final/i);
  });

  assert.equal(await page.locator("#injected").count(), 0);
  assert.deepEqual(problems, []);
});

test("the page finds a deposit and its address beside a Litecoin node", TEST_OPTIONS, async (context) => {
  const directory = join(outputDirectory, "litecoin");
  const options = "--work-chain litecoin --nodes 1 --signers 1 --confirmation-delay 1s";
  await runPawl("testnet", "init", directory, "--base-port", await findBasePort(), ...options.split(" "));
  const [node] = JSON.parse(readFileSync(join(directory, "manifest.json"))).nodes;
  startPawl(context, "testnet", "up", directory);
  await waitUntilReady(context, node.rpc_url);
  const { origin, username, password } = new URL(node.work_chain_rpc_url);
  const callNode = async (method, ...params) => {
    const headers = { authorization: `Basic ${btoa(`${username}:${password}`)}` };
    const response = await fetch(origin, { method: "POST", headers, body: JSON.stringify({ method, params }) });
    return (await response.json()).result;
  };
  const address = await callNode("getnewaddress", "", "legacy");
  const hash = await callNode("sendtoaddress", address, 1);
  const { page, problems } = await openPage(context, node.rpc_url);
  const result = page.locator("#lookup-result");
  await submitLookup(page, hash);
  await waitForText(result, ".command", "pawl verify");
  assert.equal(await result.locator("dt", { hasText: "Output" }).count(), 2);
  assert.match(await result.textContent(), /Amount100,000,000Recipient/);
  assert.equal((await verifyDownloads(page)).split(hash).length - 1, 2);
  await saveScreenshot(page, "litecoin");
  await submitLookup(page, /Recipient(0x\w{64})/.exec(await result.textContent())[1]);
  await waitForText(result, "tr", hash);
  await submitLookup(page, "bc1qw508d6qejxtdg4y5r3zarvary0c5xw7kv8f3t4");
  await waitForText(result, "p", "it is not an address of litecoin-regtest");
  await submitLookup(page, address);
  await waitForText(result, "tr", hash);
  await checkFinalityLine(page);
  assert.deepEqual(problems, []);
});

test("the page shows the fork that the demo's node refused", TEST_OPTIONS, async (context) => {
  const demo = startPawl(context, "demo", "--keep-running", "--output-directory", join(outputDirectory, "demo"));
  const url = await new Promise((resolve, reject) => {
    const lines = createInterface(demo.stdout).on("close", () => reject(new Error("the demo printed no address")));
    lines.on("line", (line) => line.includes("web page") && resolve(/http:\S+/.exec(line)[0]));
  });
  const { page, problems } = await openPage(context, url);
  await waitForText(page, "#forks", /At \d{4}-.* UTC .* \d+ blocks? longer than .*Final deposits are unaffected/);
  const [forkWidth, ownWidth] = await page
    .locator("#fork-comparison rect")
    .evaluateAll((bars) => bars.map((bar) => bar.getBBox().width));
  assert.ok(forkWidth > ownWidth);
  await page.locator("#wait .bar.final").nth(4).waitFor();
  await checkFinalityLine(page);
  await saveScreenshot(page, "node-page");
  await checkPhoneLayout(page);
  await saveScreenshot(page, "node-page-phone");
  assert.deepEqual(problems, []);
});
