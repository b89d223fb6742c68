import assert from "node:assert/strict";
import { cpSync, readFileSync, renameSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { callRpc, createNetwork, RECIPIENT, sendTransfer, waitForStatus, waitUntilReady } from "./network.js";
import { checkFinalityLine, readLag, readLookup, submitLookup, verifyDownloads, waitForText } from "./node-page.js";
import { openPage, runPawl, saveScreenshot, TEST_OPTIONS } from "./support.js";

const SOLO_OPTIONS = "--nodes 1 --confirmation-delay 1s --block-rate 10 --difficulty 64 --accounts 10";

test("the page resets when another chain takes its port", TEST_OPTIONS, async (context) => {
  const first = await createNetwork(context, "first-chain", SOLO_OPTIONS);
  const second = await createNetwork(context, "second-chain", SOLO_OPTIONS, first.basePort);
  const url = first.nodes[0].rpc_url;
  const firstProcess = first.nodes[0].start();
  await waitUntilReady(context, url);
  const hash = await sendTransfer(url, 1, "final");
  const { page, problems } = await openPage(context, url);
  assert.match(await readLookup(page, hash), /^final/);
  await firstProcess.stop();
  second.nodes[0].start();
  await waitForText(page, "#chain", second.chain_id.slice(0, 10));
  const text = await page
    .locator("#lookup-result", { hasNotText: /Looking up|Searching|The lookup failed/ })
    .textContent();
  assert.match(text, /^This node has no transaction with this hash/);
  assert.equal(await page.inputValue("#query"), hash);
  await waitForText(page, "#reset", first.chain_id.slice(0, 10));
  await waitForText(page, "#members", second.nodes[0].public_key.slice(0, 10));
  assert.equal(await page.locator("#members td code").count(), 1);
  await saveScreenshot(page, "reset");
  assert.deepEqual(problems, []);
});

test("the page shows nothing as final in a conflict", TEST_OPTIONS, async (context) => {
  const options = "--nodes 3 --signers 1 --confirmation-delay 1s --block-rate 30 --difficulty 64 --accounts 10";
  const { nodes } = await createNetwork(context, "conflict", options);
  const [signer, duplicate, observer] = nodes;
  // Two disconnected nodes with one key certify two histories.
  for (const name of ["keystore.json", "password.txt", "guard"])
    cpSync(join(signer.directory, name), join(duplicate.directory, name), { recursive: true });
  const setPeers = (node, ...peers) =>
    node.editConfig((text) =>
      text.replace(/(bootstrap_addresses = )\[[^\]]*\]/, `$1${JSON.stringify(peers.map((it) => it.peer_address))}`),
    );
  const signerSection = /\[signer\][^[]*/.exec(readFileSync(join(signer.directory, "config.toml"), "utf8"))[0];
  duplicate.editConfig((text) => `${text}\n${signerSection}`);
  [signer, duplicate].forEach((node) => setPeers(node));
  setPeers(observer, signer);
  const [signerProcess, , observerProcess] = nodes.map((node) => node.start());
  await waitUntilReady(context, observer.rpc_url);
  const hash = await sendTransfer(observer.rpc_url, 1, "final");
  const { page, problems } = await openPage(context, observer.rpc_url);
  assert.match(await readLookup(page, hash), /^final/);

  await Promise.all([signerProcess.stop(), observerProcess.stop()]);
  setPeers(observer, duplicate);
  observer.start();
  await waitForStatus(context, observer.rpc_url, (status) => status.finality === "conflict");
  for (const isReloaded of [false, true]) {
    if (isReloaded) await page.reload();
    await waitForText(page, "#reason", "Stop crediting");
    for (const query of [hash, RECIPIENT]) {
      await submitLookup(page, query);
      await waitForText(page, "#lookup-result", /^unknown.*conflicting certificates. Credit nothing/);
    }
    assert.equal(await page.title(), "conflict · pawl node");
    assert.equal(await readLag(page), "unknown");
    assert.equal(await page.locator("#dag .final:visible, #seats .final:visible").count(), 0);
    await saveScreenshot(page, "conflict");
  }
  assert.deepEqual(problems, []);
});

test("the page of a pruned node denies nothing that it has deleted", TEST_OPTIONS, async (context) => {
  const {
    nodes: [node],
  } = await createNetwork(context, "pruned", `${SOLO_OPTIONS} --term-length 4 --lock-time 1h`);
  const url = node.rpc_url;
  let nodeProcess = node.start();
  await waitUntilReady(context, url);
  const hash = await sendTransfer(url, 1, "final");
  const { checkpoint_height: height } = await callRpc(url, "pawl_getTransaction", { transaction_hash: hash });
  await nodeProcess.stop();
  node.editConfig((text) => `${text}\n[history]\nretention = "1ms"\n`);
  nodeProcess = node.start();
  await waitUntilReady(context, url);
  const { page, problems } = await openPage(context, url);

  await context.test("says that pruning waits for an archive", () =>
    waitForText(page, "#pruning", /^Pruning is blocked/),
  );

  await nodeProcess.stop();
  node.editConfig((text) => `${text}require_archive = false\n`);
  node.start();
  await waitForStatus(context, url, (status) => status.first_retained_height > height + 20);
  await page.reload();

  await context.test("shows the retained blocks and signatures", async () => {
    await page.locator("#status", { hasNotText: "connecting" }).waitFor();
    await page.locator("#members td, [data-state=incomplete]").first().waitFor();
    await page.locator("#dag .block.final, [data-state=incomplete]").first().waitFor();
    assert.doesNotMatch(await page.textContent("#status"), /incomplete/);
    await checkFinalityLine(page);
  });

  await context.test("says that a pruned deposit is unknown", async () => {
    const text = await readLookup(page, hash);
    assert.match(text, /^unknown As a transaction, it may be in history that this node has pruned/);
    assert.doesNotMatch(text, /no transaction with this hash/);
    assert.match(
      await readLookup(page, RECIPIENT),
      /balance is 1\..*No final deposit since checkpoint \d+, the oldest on this node/,
    );
    await saveScreenshot(page, "pruned");
  });
  assert.deepEqual(problems, []);
});

test("the page proves a deposit from before a recovery", TEST_OPTIONS, async (context) => {
  const {
    directory,
    chain_id: haltedChainId,
    nodes: [node],
  } = await createNetwork(context, "recovered", SOLO_OPTIONS);
  const url = node.rpc_url;
  let nodeProcess = node.start();
  await waitUntilReady(context, url);
  const hash = await sendTransfer(url, 1234, "final");
  const { page, problems } = await openPage(context, url);
  assert.match(await readLookup(page, hash), /^final/);
  await nodeProcess.stop();

  const keyOptions = [
    "--keystore-file",
    join(node.directory, "keystore.json"),
    "--guard-directory",
    join(node.directory, "guard"),
  ];
  const [exportPath, recoveryDirectory] = ["export.json", "recovery"].map((name) => join(directory, name));
  const genesisPath = join(recoveryDirectory, "genesis.json");
  await runPawl("key", "export-guard", exportPath, ...keyOptions);
  const output = await runPawl(
    ...["genesis", "recover", "--genesis-file", join(directory, "genesis.json"), "--guard", exportPath],
    ...["--data-directory", join(node.directory, "data"), "--output-directory", recoveryDirectory],
    ...["--time", new Date().toISOString().replace(/\.\d+/, "")],
  );
  await runPawl("key", "renew-guard", genesisPath, ...keyOptions);
  const chainId = output.trim().split(/\s/).at(-1);
  node.editConfig((text) =>
    text
      .replace(/genesis_file = .*/, `genesis_file = "${genesisPath}"`)
      .replace(/chain_id = .*/, `chain_id = "${chainId}"`)
      .replace(/data_directory = .*/, 'data_directory = "recovered-data"'),
  );
  const historyPath = join(recoveryDirectory, "history.jsonl");
  renameSync(historyPath, `${historyPath}.moved`);
  nodeProcess = node.start();
  await waitForStatus(context, url, (status) => status.checkpoint_height > 0);

  await context.test("without the history, says that the deposit is unknown, and still shows an address", async () => {
    await waitForText(page, "#chain", chainId.slice(0, 10));
    for (const query of [hash, RECIPIENT]) {
      await submitLookup(page, query);
      const text = await page.locator("#lookup-result", { hasNotText: /Looking up|Searching/ }).textContent();
      assert.match(text, /^unknown As a transaction, it may be in history from before a recovery.*final balance is/);
    }
    await waitForText(page, "#reset", haltedChainId.slice(0, 10));
  });

  await nodeProcess.stop();
  renameSync(`${historyPath}.moved`, historyPath);
  node.start();
  await waitUntilReady(context, url);

  await context.test("with the history, offers a proof that verifies", async () => {
    assert.match(
      await readLookup(page, hash),
      /^final This node reports it in checkpoint \d+ of a halted chain\.Amount1,234/,
    );
    assert.match(await verifyDownloads(page), new RegExp(hash));
    await saveScreenshot(page, "recovered");
    assert.match(
      await readLookup(page, RECIPIENT),
      /balance is 1,234\..*No final deposit since the recovery of this chain/,
    );
  });
  assert.deepEqual(problems, []);
});
