import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import {
  callRpc,
  createNetwork,
  RECIPIENT,
  reserveBasePort,
  sendTransfer,
  waitUntil,
  waitUntilReady,
} from "./network.js";
import {
  checkFinalityLine,
  createAnswerRewriter,
  readLookup,
  submitLookup,
  verifyDownloads,
  waitForText,
} from "./node-page.js";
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

/** The unfinalized blocks of a 180 s delay at 2 blocks/s. */
const LONG_DELAY_BLOCK_COUNT = 360;

test("the page of a node on a live network", TEST_OPTIONS, async (context) => {
  const options = "--nodes 2 --confirmation-delay 1s --term-length 10 --block-rate 30 --difficulty 64 --accounts 10";
  const { nodes } = await createNetwork(context, "network", options);
  const processes = nodes.map((node) => node.start());
  const url = nodes[0].rpc_url;
  await waitUntilReady(context, url);
  const { page, problems } = await openPage(context, url);
  const result = page.locator("#lookup-result");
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
    finalHash = await sendTransfer(url, 1234, "final", "--memo", `${MARKUP}\u202e`);
    await submitLookup(page, ` “${finalHash.toUpperCase().replace(/.{40}/, "$& \u200b")}”, `);
    await result.locator(".badge.final").waitFor();
    assert.equal(await result.locator(".memo").textContent(), JSON.stringify(MARKUP).replace(/"$/, '\\u{202e}"'));
    const text = await result.textContent();
    assert.match(
      text,
      new RegExp(
        `Amount1,234Recipient${RECIPIENT}.*Block0x\\w{64} at height.*CreditableSince (a time between )?\\d{4}-`,
      ),
    );
    assert.match(await verifyDownloads(page), new RegExp(finalHash));
    await saveScreenshot(page, "final-deposit");
  });

  await context.test("does not deny a final transfer whose proof one answer lacks", async (subtest) => {
    await rewriteAnswers(subtest, "pawl_getDepositProof", (json) =>
      Object.assign(json, { result: undefined, error: { code: 1004, message: "" } }),
    );
    assert.match(await readLookup(page, finalHash), /CreditableUnknown/);
    await page.unrouteAll({ behavior: "wait" });
    await result.locator(".badge.final").waitFor();
  });

  await context.test("plots no wait from a miner's false timestamp", async (subtest) => {
    await rewriteAnswers(subtest, "pawl_getDag", (json) =>
      json.result?.blocks.forEach((block) => (block.timestamp_ms = 0)),
    );
    await page.reload();
    const summary = await page.locator("#wait-summary", { hasText: "maximum" }).textContent();
    assert.match(summary, /maximum [\d.]+ s$/);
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
    assert.match(await readLookup(page, nodes[1].public_key), /StateUnlocked.* term 340/);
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
    // Half of the seats are far from a quorum. They are one key's, so its node keeps its lease.
    await processes[1].stop();
    await waitForText(page, "#reason", "No quorum");
    await waitForText(page, ".outdated #quorum", "has seen no quorum");
    minedHash = await sendTransfer(url, 77, "mined", "--memo", `FINAL ${MARKUP}`);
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

  await context.test("in a pause, says that a signer's signatures are old", async () => {
    assert.match(await readLookup(page, nodes[1].public_key), /certificates, but those are over [\d.]+ \w+ old/);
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
    processes[0] = nodes[0].start();
    assert.ok(age > 4 && (await readAge()) >= age);
  });

  await context.test("shows the mined deposit as final once the quorum returns", async () => {
    await submitLookup(page, minedHash);
    await waitForText(result, ".badge", /not final: mined|unknown/);
    nodes[1].start();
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

test("the page of a node with a long confirmation delay", TEST_OPTIONS, async (context) => {
  const options = "--nodes 1 --confirmation-delay 1h --block-rate 10 --difficulty 64 --accounts 10";
  const {
    nodes: [node],
  } = await createNetwork(context, "long-delay", options);
  node.start();
  const url = node.rpc_url;
  await waitUntilReady(context, url);
  const { page, problems } = await openPage(context, url);
  const result = page.locator("#lookup-result");

  await context.test("says that an unfinalized stake lock is not a deposit", async () => {
    const owner = (await runPawl("wallet", "address", "--test-account", 1)).trim();
    const keyOptions = ["--keystore-file", "staker.json", "--password-file", join(node.directory, "password.txt")];
    await runPawl("key", "new", ...keyOptions);
    await runPawl("key", "register", ...keyOptions, "--owner", owner);
    const lockOptions = `--rpc-url ${url} --test-account 1 --amount 1000000000 --wait=accepted --json`;
    const output = await runPawl("stake", "lock", ...lockOptions.split(" "));
    const text = await readLookup(page, JSON.parse(output).transaction_hash);
    assert.match(text, /CreditableNever\. Not a deposit: it is not a transfer/);
    assert.doesNotMatch(text, /Creditable(Expected|About)/);
  });

  await context.test("lists all of 46 unfinalized transfers on request", async () => {
    const hashes = [];
    for (let nonce = 0; nonce < 46; nonce++) hashes.push(await sendTransfer(url, 1, "accepted", "--nonce", nonce));
    await readLookup(page, RECIPIENT);
    for (const rowCount of [20, 40]) {
      assert.equal(await result.locator("td .badge").count(), rowCount);
      assert.match(await result.textContent(), /Show more unfinalized transfers/);
      await result.getByText("Show more unfinalized transfers").click();
      await result.locator("td .badge").nth(rowCount).waitFor();
    }
    const text = await result.textContent();
    assert.deepEqual(
      hashes.filter((hash) => !text.includes(hash)),
      [],
    );
    assert.match(text, /Unfinalized transfers found: 46\./);
    assert.doesNotMatch(text, /Show more/);
    await saveScreenshot(page, "unfinalized-transfers");
  });

  await context.test(
    "claims no complete list if the click precedes the answer for the shorter one",
    async (subtest) => {
      await readLookup(page, RECIPIENT);
      const texts = [];
      await createAnswerRewriter(page, url)(subtest, "pawl_getUnfinalizedTransfers", async () => {
        texts.push(await result.textContent());
        if (texts.length === 1) await result.getByText("Show more unfinalized transfers").click();
      });
      await result.locator("td .badge").nth(39).waitFor();
      for (const text of texts) assert.doesNotMatch(text, /Unfinalized transfers found/);
    },
  );

  await context.test("predicts a credit by the node's clock", async () => {
    const hash = await sendTransfer(url, 1, "mined", "--nonce", 46);
    await page.clock.setFixedTime(Date.now() + 2 * 3_600_000);
    assert.match(await readLookup(page, hash), /CreditableExpected in (5\d|60) min/);
  });
  assert.deepEqual(problems, []);
});

const CENSOR_SCENARIO = `
version = 1
description = "A 70% pool mines only empty blocks."
duration = "10min"
chain = { confirmation_delay = "4s", inclusion_grace = "1s", blocks_per_s = 10, account_count = 200, difficulty = 64 }
traffic = { entry_groups = ["exchange"], duration = "9min", deposits_per_hour = 10_000 }
consumer = { group = "exchange" }

[groups]
exchange = { role = "relay", count = 1 }
signers = { role = "signer", count = 4, hash_share = 0.3 }
pool = { role = "relay", count = 1, hash_share = 0.7 }

[faults.censor]
start = "0s"
target = { groups = ["pool"] }
action = { kind = "mine", strategy = { kind = "censor" } }
`;

test(
  "the page shows defense against a censor, and a deposit that becomes final in it",
  TEST_OPTIONS,
  async (context) => {
    const directory = join(outputDirectory, "censor");
    writeFileSync(`${directory}.toml`, CENSOR_SCENARIO);
    const options = ["--output-directory", directory, "--base-port", await reserveBasePort()];
    startPawl(context, "testnet", "run", `${directory}.toml`, ...options.map(String));
    const { nodes } = JSON.parse(await waitUntil(context, () => readFile(join(directory, "network/manifest.json"))));
    const url = nodes[0].rpc_url;
    await waitUntilReady(context, url);
    const { page, problems } = await openPage(context, url);
    await waitForText(page, "#defense", /^Defense is on/);
    assert.ok((await callRpc(url, "pawl_getStatus")).is_defending);
    const deposit = await waitUntil(context, async () => (await callRpc(url, "pawl_getDeposits")).deposits[0]);
    await submitLookup(page, deposit.transaction_hash);
    await page.locator("#lookup-result .badge.final").waitFor();
    assert.match(await verifyDownloads(page), new RegExp(deposit.transaction_hash));
    await checkFinalityLine(page);
    await saveScreenshot(page, "defense");
    assert.deepEqual(problems, []);
  },
);
