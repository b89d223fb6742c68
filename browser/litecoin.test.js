import assert from "node:assert/strict";
import { readdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { callRpc, createNetwork, RECIPIENT, waitForStatus, waitUntil, waitUntilReady } from "./network.js";
import {
  checkFinalityLine,
  createAnswerRewriter,
  readLag,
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

/** Returns a function that calls the Litecoin node beside `node`. */
function createWorkChainClient(node, path = "") {
  const { origin, username, password } = new URL(node.work_chain_rpc_url);
  return async (method, ...params) => {
    const headers = { authorization: `Basic ${btoa(`${username}:${password}`)}` };
    const response = await fetch(origin + path, { method: "POST", headers, body: JSON.stringify({ method, params }) });
    const { result, error } = await response.json();
    if (error) throw new Error(`${method}: ${error.message}`);
    return result;
  };
}

test("the page finds a deposit and its address beside a Litecoin node", TEST_OPTIONS, async (context) => {
  const options = "--work-chain litecoin --nodes 1 --signers 1 --confirmation-delay 1s";
  const {
    directory,
    nodes: [node],
  } = await createNetwork(context, "litecoin", options);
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
  assert.match(await result.textContent(), new RegExp(`Amount1\\.00000000 LTCRecipient${address}`));
  assert.match(await result.textContent(), /Block0x\w{64} at height/);
  assert.doesNotMatch(await result.textContent(), /Script hash|Recipient0x/);
  assert.equal((await verifyDownloads(page)).split(hash).length - 1, 2);
  await saveScreenshot(page, "litecoin");
  const { receipt } = await callRpc(node.rpc_url, "pawl_getDepositProof", { transaction_hash: `0x${hash}` });
  await submitLookup(page, receipt.recipient);
  await waitForText(result, "tr", hash);
  await submitLookup(page, "bc1qw508d6qejxtdg4y5r3zarvary0c5xw7kv8f3t4");
  await waitForText(result, "p", "it is not an address of litecoin-regtest");
  await submitLookup(page, address);
  await waitForText(result, "tr", new RegExp(`1\\.00000000 LTC.*${hash}`));
  assert.match(await readLookup(page, `litecoin:${address}?amount=1.5`), new RegExp(hash));
  assert.match(await readLookup(page, address.slice(0, 10)), /^Expected an address of litecoin-regtest/);
  await checkFinalityLine(page);
  assert.match(await readLookup(page, node.public_key), /Stake10\.00000000 LTC/);
  assert.deepEqual(problems, []);
});

test("the page claims only what it knows beside a Litecoin node", TEST_OPTIONS, async (context) => {
  const options = "--work-chain litecoin --nodes 1 --signers 1 --confirmation-delay 1s --block-rate 0.5";
  const {
    directory,
    nodes: [node],
  } = await createNetwork(context, "litecoin-limits", options);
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
    const text = await readLookup(page, hash);
    assert.match(text, /A payment into or inside MWEB has no receipt, and is never creditable/);
    assert.doesNotMatch(text, /amount1\.00000000 LTC/);
  });

  await context.test("gives the proof of each of 30 outputs", async () => {
    const addresses = [];
    while (addresses.length < 30) addresses.push(await callNode("getnewaddress", "", "bech32"));
    const hash = await callNode("sendmany", "", Object.fromEntries(addresses.map((address) => [address, 0.01])));
    const { vout } = await callNode("decoderawtransaction", (await callNode("gettransaction", hash)).hex);
    const result = page.locator("#lookup-result");
    await submitLookup(page, hash);
    await waitForText(result, ".command", "pawl verify");
    await result.getByText("Show more outputs").click();
    await waitForText(result, "dl", /^Output25/);
    assert.ok((await verifyDownloads(page)).split(hash).length > 30);
    const [address] = vout[25].scriptPubKey.addresses;
    const expected = new RegExp(`checkpoint [\\d,]+\\.Output25Amount[\\d.]+ LTCRecipient${address}Block`);
    assert.match(await readLookup(page, `${hash}:25`), expected);
    await submitLookup(page, address);
    await result.getByText("Output 25").click();
    await waitForText(page, "#lookup-result", expected);
    assert.equal((await verifyDownloads(page)).split(hash).length - 1, 1);
  });

  await context.test("shows the address and the block of a matured coinbase", async () => {
    const address = await callNode("getnewaddress", "", "bech32");
    // The network's own miner can win the height of a generated block, whose coinbase then never matures.
    const hashes = await callNode("generatetoaddress", 104, address);
    const blocks = await Promise.all(hashes.slice(0, 3).map((hash) => callNode("getblock", hash)));
    const { hash: blockHash, tx } = blocks.find(({ confirmations }) => confirmations > 0);
    await submitLookup(page, tx[0]);
    await page.locator("#lookup-result .badge.final").waitFor();
    assert.match(await page.textContent("#lookup-result"), new RegExp(`LTCRecipient${address}Block0x${blockHash}`));
  });

  await context.test("shows the state of each node, and of the border node's chain", async () => {
    for (const role of ["enforcing", "border", "final-only"])
      await waitForText(page, "#work-nodes tr", new RegExp(`^${role}healthy[\\d,]+$`));
    await waitForText(page, "#work-nodes", "does not conflict with the checkpoint");
    assert.equal(await page.locator("#notices *").count(), 0);
  });

  await context.test("shows a divergence and a rejected block, with the node's reason as text", async (subtest) => {
    await createAnswerRewriter(page, node.rpc_url)(subtest, "pawl_getStatus", (json) =>
      Object.assign(json.result.work_chain, {
        border_state: "diverged",
        fork_height: 1400,
        certified_branch_work: "10",
        border_branch_work: null,
        is_certified_block_rejected: true,
        rejected_block: { hash: RECIPIENT, height: 1401, reason: MARKUP },
      }),
    );
    await waitForText(page, "#divergence", /above height 1,400\..*certified branch: 10; of the other: unknown/);
    await waitForText(page, "#rejection", `${RECIPIENT} at height 1,401 (${MARKUP})`);
    await saveScreenshot(page, "litecoin-divergence");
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
    await waitForText(page, "#work-nodes tr", /^enforcing(disconnected|unknown)unknown/);
    await saveScreenshot(page, "litecoin-disconnected");
    assert.doesNotMatch(await page.textContent("#finality"), /advancing|waiting/);
    const [deposit] = (await callRpc(node.rpc_url, "pawl_getDeposits")).deposits;
    assert.match(await readLookup(page, deposit.transaction_hash), /^final.* LTCScript hash0x.*pawl verify/);
    process.kill(processId, "SIGCONT");
    await waitForText(page, "#finality", "advancing");
    await waitForText(page, "#lookup-result dt", "Recipient");
  });

  await context.test("fits a phone's width", () => checkPhoneLayout(page));
  assert.deepEqual(problems, []);
});

test("the page promises nothing before the activation", TEST_OPTIONS, async (context) => {
  const options = "--work-chain litecoin --nodes 1 --signers 1 --confirmation-delay 1s";
  const {
    directory,
    nodes: [node],
  } = await createNetwork(context, "litecoin-inactive", options);
  node.editConfig((text) => text.replace("[signer]", "[signer]\nis_activation_approved = false"));
  startPawl(context, "testnet", "up", directory);
  await waitUntilReady(context, node.rpc_url);
  const callNode = createWorkChainClient(node);
  const address = await callNode("getnewaddress", "", "bech32");
  const hash = await callNode("sendtoaddress", address, 0.004);
  const { page, problems } = await openPage(context, node.rpc_url);
  await waitForText(page, "#activation", "Nothing is final before the activation");
  assert.match(await page.textContent("#reason"), /waits for signer.is_activation_approved; \d+% of/);
  assert.equal(await readLag(page), "unknown");
  await submitLookup(page, hash);
  await waitForText(page, "#lookup-result .badge", "not final: mined");
  assert.match(
    await page.textContent("#lookup-result"),
    new RegExp(`Unconfirmed amount0\\.00400000 LTCRecipient${address}.*CreditableNot before the activation`),
  );
  await saveScreenshot(page, "litecoin-inactive");
  assert.deepEqual(problems, []);
});

test("the page names the final transaction that made a payment fail", TEST_OPTIONS, async (context) => {
  const binaryPath = join(outputDirectory, "replacing-litecoind");
  writeFileSync(binaryPath, '#!/bin/sh\nexec litecoind -mempoolreplacement=1 "$@"\n', { mode: 0o755 });
  const options = `--work-chain litecoin --node-binary ${binaryPath} --nodes 1 --confirmation-delay 1s --block-rate 0`;
  const {
    directory,
    nodes: [node],
  } = await createNetwork(context, "litecoin-failure", options);
  startPawl(context, "testnet", "up", directory);
  await waitUntilReady(context, node.rpc_url);
  const callNode = createWorkChainClient(node);
  const address = await callNode("getnewaddress", "", "bech32");
  await callNode("generatetoaddress", 1, address);
  await waitForStatus(context, node.rpc_url, (status) => status.work_chain.is_activated);
  const [{ txid, vout, amount }] = await callNode("listunspent");
  const signPayment = async (fee) => {
    const outputs = { [address]: (amount - fee).toFixed(8) };
    const unsigned = await callNode("createrawtransaction", [{ txid, vout, sequence: 0 }], outputs);
    return (await callNode("signrawtransactionwithwallet", unsigned)).hex;
  };
  const { transaction_hash: hash } = await callRpc(node.rpc_url, "pawl_sendTransaction", {
    transaction: await signPayment(0.001),
  });
  const { page, problems } = await openPage(context, node.rpc_url);
  assert.match(await readLookup(page, hash), new RegExp(`^not final: pending.* LTCRecipient${address}CreditableAbout`));
  const conflictHash = await callNode("sendrawtransaction", await signPayment(0.002));
  await callNode("generatetoaddress", 1, address);
  await waitForText(page, "#lookup-result .badge", "not final: failed");
  const text = await page.textContent("#lookup-result");
  assert.match(text, new RegExp(`Conflicts with0x${conflictHash}, which is final`));
  assert.doesNotMatch(text, /Creditable/);
  await saveScreenshot(page, "litecoin-failure");
  assert.deepEqual(problems, []);
});

test("the page describes payments from MWEB, stake locks and earlier events", TEST_OPTIONS, async (context) => {
  const options = "--work-chain litecoin --nodes 1 --signers 1 --confirmation-delay 1s --block-rate 0";
  const {
    directory,
    border_rpc_url: borderUrl,
    nodes: [node],
  } = await createNetwork(context, "litecoin-payments", options);
  // A checkpoint then has all blocks of a burst, as after a pause.
  node.editConfig((text) => text.replace("[signer]", '[signer]\ncheckpoint_interval = "8s"'));
  const network = startPawl(context, "testnet", "up", directory);
  await waitUntilReady(context, node.rpc_url);
  const callNode = createWorkChainClient(node);
  const minerAddress = await callNode("getnewaddress", "", "bech32");
  const finalizeBlocks = async (count) => {
    await callNode("generatetoaddress", count, minerAddress);
    const height = await callNode("getblockcount");
    await waitForStatus(context, node.rpc_url, (status) => status.finalized_height >= height);
  };
  const forkAddress = await callNode("getnewaddress", "", "legacy");
  await finalizeBlocks(1);
  const { page, problems } = await openPage(context, node.rpc_url);

  await context.test("shows the address of a payment in the first of 70 blocks of a checkpoint", async () => {
    const address = await callNode("getnewaddress", "", "bech32");
    const hash = await callNode("sendtoaddress", address, 1);
    await finalizeBlocks(70);
    assert.match(await readLookup(page, hash), new RegExp(`^final.*LTCRecipient${address}`));
  });

  await context.test("says that a stake lock is not a deposit", async () => {
    const keyOptions = ["--keystore-file", "staker.json", "--password-file", join(node.directory, "password.txt")];
    await runPawl("key", "new", ...keyOptions);
    await runPawl("key", "register", ...keyOptions, "--any-owner");
    const lockOptions = `--rpc-url ${node.rpc_url} --work-chain-url ${node.work_chain_rpc_url} --wait=accepted --json`;
    const output = await runPawl(
      "stake",
      "lock",
      ...`${lockOptions} --amount 1000000000 --duration 180days`.split(" "),
    );
    const hash = JSON.parse(output).transaction_hash;
    const expected = /Output0.*Not a deposit: this output locks stake/;
    const pendingText = await readLookup(page, hash);
    await finalizeBlocks(1);
    for (const text of [pendingText, await readLookup(page, hash)]) {
      assert.match(text, expected);
      assert.doesNotMatch(text, /Creditable/);
    }
  });

  await context.test("does not deny a payment from MWEB", async () => {
    await callNode("createwallet", "mweb");
    const callWallet = createWorkChainClient(node, "/wallet/mweb");
    const [fundedName] = await callNode("listwallets");
    const callFunded = createWorkChainClient(node, `/wallet/${fundedName}`);
    await callFunded("sendtoaddress", await callWallet("getnewaddress", "", "mweb"), 2);
    await finalizeBlocks(1);
    const address = await callFunded("getnewaddress", "", "bech32");
    const hash = await callWallet("sendtoaddress", address, 0.5);
    const pendingText = await readLookup(page, hash);
    await finalizeBlocks(1);
    for (const text of [pendingText, await readLookup(page, hash)]) {
      assert.match(text, /is credited under the hash of its block's integration transaction, so look up that address/);
      assert.doesNotMatch(text, /Never|Not a deposit/);
    }
    assert.match(await readLookup(page, address), /final0\.50000000 LTC/);
  });

  await context.test("shows a refused fork after a restart", async (subtest) => {
    const callBorder = createWorkChainClient({ work_chain_rpc_url: borderUrl });
    const finalHash = await callNode("getbestblockhash");
    await waitUntil(subtest, async () => (await callBorder("getbestblockhash")) === finalHash);
    await callBorder("invalidateblock", finalHash);
    await callBorder("generatetoaddress", 2, forkAddress);
    await waitForText(page, "#forks", "Final deposits are unaffected");
    // The border node returns to the certified chain, so that the node has no fork to refuse again.
    await callBorder("invalidateblock", await callBorder("getblockhash", await callNode("getblockcount")));
    await callBorder("reconsiderblock", finalHash);
    await finalizeBlocks(3);
    await network.stop();
    startPawl(subtest, "testnet", "up", directory);
    await waitUntilReady(subtest, node.rpc_url);
    await page.reload();
    await waitForText(page, "#forks", "Final deposits are unaffected");
  });
  assert.deepEqual(problems, []);
});
