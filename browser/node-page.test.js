import assert from "node:assert/strict";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { readdirSync, readFileSync } from "node:fs";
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
const PAUSE_SECONDS = 15;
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

/** Returns a function that calls the Litecoin node beside `node`. */
function createWorkChainClient(node) {
  const { origin, username, password } = new URL(node.work_chain_rpc_url);
  return async (method, ...params) => {
    const headers = { authorization: `Basic ${btoa(`${username}:${password}`)}` };
    const response = await fetch(origin, { method: "POST", headers, body: JSON.stringify({ method, params }) });
    return (await response.json()).result;
  };
}

/** Returns a function that passes the node's answers to `method` through `rewrite` until `subtest` ends. */
function createAnswerRewriter(page, url) {
  return async (subtest, method, rewrite) => {
    subtest.after(() => page.unrouteAll({ behavior: "wait" }));
    await page.route(`${url}/`, async (route) => {
      if (route.request().postDataJSON()?.method !== method) return route.fallback();
      const json = await (await route.fetch()).json();
      await rewrite(json);
      await route.fulfill({ json });
    });
  };
}

async function submitLookup(page, query) {
  await page.fill("#query", query);
  await page.click("#lookup button");
}

/** Returns the text of the first answer to `query` that is no failure of the node. */
async function readLookup(page, query) {
  await submitLookup(page, query);
  return page.locator("#lookup-result", { hasNotText: /Looking up|Searching|The lookup failed/ }).textContent();
}

/** Returns the first time in `text`, in Unix milliseconds. */
const parseTime = (text) => Date.parse(/\d{4}-\d\d-\d\d [\d:]{8} UTC/.exec(text)[0]);

const readLag = (page) => page.locator("#figures div", { hasText: "Finality lag" }).locator("strong").textContent();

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
  const rewriteAnswers = createAnswerRewriter(page, url);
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

  await context.test("says that a suspended key is unlocked", async (subtest) => {
    await rewriteAnswers(subtest, "pawl_getStake", (json) =>
      Object.assign(json.result ?? {}, { is_suspended: true, release_term: 340 }),
    );
    assert.match(await readLookup(page, nodes[2].public_key), /StateUnlocked.* term 340/);
  });

  await context.test("refuses an address with a wrong checksum", async () => {
    const output = await runPawl("wallet", "address", "--test-account", 1, "--json");
    const address = JSON.parse(output).checksummed_address;
    assert.match(await readLookup(page, address), /final balance is 1,000,000,000,000\./);
    const text = await readLookup(
      page,
      address.replace(/[a-f]/, (letter) => letter.toUpperCase()),
    );
    assert.match(text, /checksum does not match/);
    assert.doesNotMatch(text, /No final deposit/);
  });

  await context.test("continues the search for an address to the oldest checkpoint", async (subtest) => {
    // Each step covers no checkpoint but its first, and the first step none.
    subtest.after(() => page.unrouteAll({ behavior: "wait" }));
    await page.route(`${url}/`, async (route) => {
      const request = route.request().postDataJSON();
      if (request?.method !== "pawl_findDeposits" || request.params.min_height > 1) return route.fallback();
      const { height } = request.params;
      request.params.min_height = height;
      const json = await (await route.fetch({ postData: request })).json();
      if (!height) json.result.deposits = [];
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
  const callNode = createWorkChainClient(node);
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

test("the page reports the times of a pause", TEST_OPTIONS, async (context) => {
  const directory = join(outputDirectory, "pause");
  const options = "--nodes 4 --confirmation-delay 1s --block-rate 4 --difficulty 64 --accounts 10";
  await runPawl("testnet", "init", directory, "--base-port", await findBasePort(), ...options.split(" "));
  const { nodes } = JSON.parse(readFileSync(join(directory, "manifest.json")));
  const startNode = (node) => startPawl(context, "node", "--config", resolve(directory, node.config_path));
  const processes = nodes.map(startNode);
  const url = nodes[0].rpc_url;
  await waitUntilReady(context, url);
  const { page, problems } = await openPage(context, url);
  const rewriteAnswers = createAnswerRewriter(page, url);
  await waitForText(page, "#wait-summary", "median");
  const pauseTimeMs = Date.now();
  await Promise.all(processes.slice(2).map((node) => node.stop()));
  const sendOptions = `--rpc-url ${url} --test-account 0 --to ${RECIPIENT} --amount 1 --wait=accepted --nonce 0 --json`;
  const hash = JSON.parse(await runPawl("wallet", "send", ...sendOptions.split(" "))).transaction_hash;
  await waitForText(page, "#reason", "No quorum");
  await setTimeout(PAUSE_SECONDS * 1000);

  await context.test("keeps the length of the pause across a restart", async () => {
    await processes[0].stop();
    await waitForText(page, "#finality", "unreachable");
    startNode(nodes[0]);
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
    nodes.slice(2).forEach(startNode);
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
      assert.ok(parseTime(text.split("Creditable").at(-1)) >= resumeTimeMs, text);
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
    const creditTimeMs = parseTime(text.split("Creditable").at(-1));
    assert.ok(resumeTimeMs <= creditTimeMs && creditTimeMs <= Date.now(), text);
  });
  assert.deepEqual(problems, []);
});

test("the page claims only what it knows beside a Litecoin node", TEST_OPTIONS, async (context) => {
  const directory = join(outputDirectory, "litecoin-limits");
  const options = "--work-chain litecoin --nodes 1 --signers 1 --confirmation-delay 1s --block-rate 0.5";
  await runPawl("testnet", "init", directory, "--base-port", await findBasePort(), ...options.split(" "));
  const [node] = JSON.parse(readFileSync(join(directory, "manifest.json"))).nodes;
  startPawl(context, "testnet", "up", directory);
  await waitUntilReady(context, node.rpc_url);
  const callNode = createWorkChainClient(node);
  const { page, problems } = await openPage(context, node.rpc_url);

  await context.test("says that a coinbase in a final block has yet to mature", async () => {
    await waitForText(page, "#finality", "advancing");
    const blockHash = await callNode("getbestblockhash");
    const { tx, height } = await callNode("getblock", blockHash);
    await page.locator(`.block.final[data-hash="0x${blockHash}"]`).waitFor();
    const text = await readLookup(page, tx[0]);
    assert.match(
      text,
      new RegExp(`Its block is final.*CreditableOnce height ${(height + 100).toLocaleString("en-US")} is final`),
    );
    assert.doesNotMatch(text, /fork can still replace|next checkpoints/);
  });

  await context.test("promises no credit for a payment into MWEB", async (subtest) => {
    const hash = await callNode("sendtoaddress", await callNode("getnewaddress", "", "mweb"), 1);
    // The payment can become final before the lookup.
    const result = { transaction_hash: `0x${hash}`, status: "pending", block_hash: null };
    await createAnswerRewriter(page, node.rpc_url)(subtest, "pawl_getTransaction", (json) =>
      Object.assign(json, { result, error: undefined }),
    );
    assert.match(await readLookup(page, hash), /CreditableNever if it pays into or inside MWEB/);
  });

  await context.test("says that an unknown hash is not found", async () => {
    const text = await readLookup(page, RECIPIENT);
    assert.match(text, /no transaction with this hash.*No final deposit/);
    assert.doesNotMatch(text, /has these deposits/);
  });

  await context.test("shows no lag while the enforcing node is suspended", async (subtest) => {
    const pidPath = readdirSync(directory, { recursive: true }).find((path) => /^nodes\/.*coind\.pid$/.test(path));
    const processId = Number(readFileSync(join(directory, pidPath), "utf8"));
    subtest.after(() => process.kill(processId, "SIGCONT"));
    process.kill(processId, "SIGSTOP");
    await waitForText(page, "#reason", "enforcing node is not connected");
    assert.equal(await readLag(page), "unknown");
    assert.doesNotMatch(await page.textContent("#finality"), /advancing|waiting/);
    process.kill(processId, "SIGCONT");
    await waitForText(page, "#finality", "advancing");
  });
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
