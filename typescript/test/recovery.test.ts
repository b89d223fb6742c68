/** Recovers a real chain twice by the steps of docs/recovery.md, and follows its deposits. */
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { syncBuiltinESMExports } from "node:module";
import { dirname, join } from "node:path";
import readline from "node:readline";
import { text as readText } from "node:stream/consumers";
import { mock, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { stringify } from "lossless-json";
import {
  ConfirmationDelayError,
  type DepositBatch,
  type FeedOptions,
  InvalidError,
  parseRecord,
  RecoveryError,
  streamDeposits,
  ZERO_HASH,
} from "../src/index.js";
import { Checkpoint } from "../src/formats.js";
import { getField, parseJson } from "../src/json.js";
import { callRpc } from "../src/rpc.js";
import { startNode as startMockNode } from "./mock-node.js";
import { collectBatches, createNetwork, runPawl, startPawl } from "./network.js";
import { binaryTestOptions, createTemporaryDirectory, mutateLeaves, runBothVerifiers } from "./support.js";

// Gives `readline` the line separators of Node.js 24, so that its use for a history fails on every version.
mock.method(readline, "createInterface", async function* ({ input }: readline.ReadLineOptions) {
  yield* (await readText(input)).split(/\r?\n|[\r\u2028\u2029]/);
});
syncBuiltinESMExports();

const listAmounts = (batches: DepositBatch[]) =>
  batches.flatMap(({ receipts }) => receipts.map(({ amount }) => amount));

test("two recoveries in a row", binaryTestOptions, async (context) => {
  const directory = createTemporaryDirectory();
  process.env.XDG_DATA_HOME = directory;
  const getPath = (chainIndex: number, name = "") => join(directory, `chain-${chainIndex}`, name);
  const [node] = await createNetwork(getPath(0), 2, {
    nodes: 1,
    "confirmation-delay": "500ms",
    "block-rate": 10,
    accounts: 1,
  });
  assert.ok(node);
  const configPath = getPath(0, node.config_path);
  const getNodePath = (name: string) => join(dirname(configPath), name);
  const getFeedOptions = (chainIndex: number): FeedOptions => ({
    trustedRecord: parseRecord(readFileSync(getPath(chainIndex, "committee.json"), "utf8")),
    urls: [node.rpc_url],
    signal: context.signal,
  });
  const startNode = async () => {
    const { stop } = startPawl(context, "node", "--config", configPath);
    while (!(await fetch(`${node.rpc_url}/ready`).catch(() => null))?.ok)
      await setTimeout(50, null, { signal: context.signal });
    return stop;
  };
  const sendTransfer = async (amount: number) => {
    const args = ["--rpc-url", node.rpc_url, "--test-account", 0, "--to", "ab".repeat(32), "--amount", amount];
    // JSON does not escape these characters, and `readline` of Node.js 24 splits at them.
    return (await runPawl("wallet", "send", ...args, "--memo", "\u2028\u2029")).trim();
  };
  let dataDirectory = getNodePath("data");
  const recoverChain = async (chainIndex: number, ...args: string[]) => {
    const keyArgs = ["--keystore-file", getNodePath("keystore.json"), "--guard-directory", getNodePath("guard")];
    const [exportPath, genesisPath] = [
      join(directory, `export-${chainIndex}.json`),
      getPath(chainIndex, "genesis.json"),
    ];
    await runPawl("key", "export-guard", exportPath, ...keyArgs);
    const chainId = await runPawl(
      ...["genesis", "recover", "--genesis-file", getPath(chainIndex - 1, "genesis.json"), "--guard", exportPath],
      ...[
        "--data-directory",
        dataDirectory,
        "--time",
        new Date().toISOString(),
        "--output-directory",
        getPath(chainIndex),
        ...args,
      ],
    );
    await runPawl("key", "renew-guard", genesisPath, ...keyArgs);
    dataDirectory = getNodePath(`data-${chainIndex}`);
    const values: Record<string, string> = {
      genesis_file: genesisPath,
      chain_id: chainId.trim(),
      data_directory: dataDirectory,
    };
    const config = readFileSync(configPath, "utf8");
    writeFileSync(
      configPath,
      config.replace(/^(\w+) = .*/gm, (line, name: string) =>
        name in values ? `${name} = ${JSON.stringify(values[name])}` : line,
      ),
    );
  };

  let stopNode = await startNode();
  const oldestHash = await sendTransfer(1);
  const cursor = (await collectBatches(getFeedOptions(0), (batches) => listAmounts(batches).length > 0)).at(-1)?.cursor;
  await sendTransfer(2);
  await stopNode();
  await recoverChain(1);
  stopNode = await startNode();
  await sendTransfer(3);
  await stopNode();
  await recoverChain(2, "--set", "confirmation_delay=400ms");
  await startNode();
  await sendTransfer(4);

  const recoveryHistoryPath = getPath(2, "history.jsonl");
  const readBatches = (options: Partial<FeedOptions>) =>
    collectBatches({ ...getFeedOptions(2), ...options }, (batches) => listAmounts(batches).includes(4n));

  await context.test("the feed skips the halted chains only with startHeight", async () => {
    await assert.rejects(readBatches({}), RecoveryError);
    await assert.rejects(readBatches({ cursor }), RecoveryError);
    assert.deepEqual(listAmounts(await readBatches({ startHeight: 1n })), [4n]);
  });

  await context.test("a node that denies the recovery does not hide it", async (context) => {
    const [url = ""] = getFeedOptions(2).urls;
    const page = await callRpc(url, "pawl_getCheckpoints", { height: 1, include_committee: true }, context.signal);
    const lyingUrl = await startMockNode(context, {
      pawl_getCheckpoints: () => page,
      pawl_getChainIdPreimage: () => ({ data: "0x00000000", page_count: 1 }),
    });
    const controller = new AbortController();
    const onNodeError = (_: string, error: unknown) => {
      if (String(error).includes("the hash of the node's genesis")) controller.abort();
    };
    assert.deepEqual(await readBatches({ urls: [lyingUrl], signal: controller.signal, onNodeError }), []);
    await assert.rejects(readBatches({ urls: [lyingUrl, url] }), RecoveryError);
  });

  await context.test("the feed delivers each deposit once, from the start or from any cursor", async () => {
    const batches = await readBatches({ recoveryHistoryPath });
    assert.deepEqual(listAmounts(batches), [1n, 2n, 3n, 4n]);
    assert.equal(new Set(batches.map(({ chainId }) => chainId)).size, 3);
    for (const [index, { cursor }] of batches.slice(0, -1).entries())
      assert.deepEqual(await readBatches({ recoveryHistoryPath, cursor }), batches.slice(index + 1));
  });

  await context.test("a cursor keeps its least delay on the new chain", async () => {
    await assert.rejects(readBatches({ recoveryHistoryPath, cursor }), ConfirmationDelayError);
    assert.deepEqual(listAmounts(await readBatches({ recoveryHistoryPath, cursor, minConfirmationDelayMs: 400 })), [
      2n,
      3n,
      4n,
    ]);
  });

  await context.test("the feed refuses a cursor that the history lacks", async () => {
    const abandoned = JSON.stringify({ ...(JSON.parse(cursor ?? "") as object), parent_hash: ZERO_HASH });
    await assert.rejects(readBatches({ recoveryHistoryPath, cursor: abandoned }), RecoveryError);
  });

  await context.test(
    "the feed delivers nothing from a history with a changed amount or without any one line",
    async () => {
      const lines = readFileSync(recoveryHistoryPath, "utf8").trim().split("\n");
      const changedPath = join(directory, "changed.jsonl");
      const texts = lines.map((_, index) => lines.toSpliced(index, 1).join("\n"));
      for (const text of [...texts, lines.join("\n").replace('"amount":"3"', '"amount":"9"')]) {
        writeFileSync(changedPath, text);
        await assert.rejects(
          streamDeposits({ ...getFeedOptions(2), recoveryHistoryPath: changedPath }).next(),
          InvalidError,
        );
      }
    },
  );

  await context.test("both verifiers accept the proof of the oldest deposit, and no change to it", async () => {
    const proof = await callRpc(node.rpc_url, "pawl_getDepositProof", { transaction_hash: oldestHash }, context.signal);
    assert.notEqual(getField(proof, "recovery"), null);
    const verifyProof = (label: string) => {
      const path = join(directory, "proof.json");
      writeFileSync(path, String(stringify(proof)));
      return runBothVerifiers(label, getPath(2, "committee.json"), [path]);
    };
    assert.equal(verifyProof("the original"), 0);
    for (const path of mutateLeaves(proof)) assert.equal(verifyProof(path), 1, path);
  });
});

test("a new feed reads a history of release 0.2.0 only if it starts at firstChainId", async (context) => {
  const directory = createTemporaryDirectory();
  const archiveUrl = new URL("../../../crates/pawl/tests/data/twice-recovered-0.2.0.tar.gz", import.meta.url);
  execFileSync("tar", ["-xzf", fileURLToPath(archiveUrl), "-C", directory]);
  const readText = (name: string) => readFileSync(join(directory, name), "utf8");
  const recoveryHistoryPath = join(directory, "second/history.jsonl");
  const trustedRecord = parseRecord(readText("second/committee.json"));
  const urls = [await startMockNode(context, {})];
  const readFirstBatch = async (firstChainId?: FeedOptions["firstChainId"]) =>
    (await collectBatches({ trustedRecord, urls, recoveryHistoryPath, firstChainId }, () => true))[0];
  const [firstLine = ""] = readText("first/history.jsonl").split("\n");
  const { chain_id } = Checkpoint.decode(getField(getField(parseJson(firstLine), "entry"), "checkpoint"), "checkpoint");

  await assert.rejects(readFirstBatch(), RecoveryError);
  await assert.rejects(readFirstBatch(chain_id), RecoveryError);
  writeFileSync(recoveryHistoryPath, readText("first/history.jsonl") + readText("second/history.jsonl"));
  assert.equal((await readFirstBatch(chain_id))?.chainId, chain_id);
});
