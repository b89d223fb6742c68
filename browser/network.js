// Creates networks of real nodes on loopback, and calls them.
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { dirname, join, resolve } from "node:path";
import { setTimeout } from "node:timers/promises";
import { outputDirectory, runPawl, startPawl, WAIT_TIMEOUT_MS } from "./support.js";

export const RECIPIENT = `0x${"ab".repeat(32)}`;
const [FIRST_PORT = 24_100, LAST_PORT = 24_900] = process.env.PAWL_PORT_RANGE?.split("-").map(Number) ?? [];
const PORT_BLOCK_SIZE = 32;

async function listen(port) {
  const server = createServer().listen(port, "127.0.0.1").unref();
  return (await once(server, "listening").catch(() => null)) && server;
}

/** Returns the first of 31 free ports. A listener on the port before them reserves them against other test files. */
export async function reserveBasePort() {
  const firstPort = FIRST_PORT + PORT_BLOCK_SIZE * randomInt(Math.floor((LAST_PORT - FIRST_PORT) / PORT_BLOCK_SIZE));
  if (!(await listen(firstPort))) return reserveBasePort();
  for (let port = firstPort + 1; port < firstPort + PORT_BLOCK_SIZE; port++) {
    const server = await listen(port);
    if (!server) return reserveBasePort();
    await once(server.close(), "close");
  }
  return firstPort + 1;
}

/** Repeats `getValue` until it resolves to a truthy value, and returns that. */
export async function waitUntil({ signal }, getValue) {
  let cause;
  for (const endMs = performance.now() + WAIT_TIMEOUT_MS; performance.now() < endMs;) {
    const value = await getValue().catch((error) => void (cause = error));
    if (value) return value;
    await setTimeout(100, null, { signal });
  }
  throw new Error(`no result after ${WAIT_TIMEOUT_MS} ms from ${getValue}`, { cause });
}

export const waitUntilReady = (context, url) => waitUntil(context, async () => (await fetch(`${url}/ready`)).ok);

export async function callRpc(url, method, params = {}) {
  const body = JSON.stringify({ jsonrpc: "2.0", id: 1, method, params });
  const response = await fetch(url, { method: "POST", headers: { "content-type": "application/json" }, body });
  const { result, error } = await response.json();
  if (error) throw new Error(`${method}: ${error.message}`);
  return result;
}

export const waitForStatus = (context, url, predicate) =>
  waitUntil(context, async () => [await callRpc(url, "pawl_getStatus")].find(predicate));

function editFile(path, edit) {
  writeFileSync(path, edit(readFileSync(path, "utf8")));
}

/** Runs `pawl testnet init`, and returns its manifest. Each node gets `directory`, `editConfig` and `start`. */
export async function createNetwork(context, name, options, basePort) {
  const directory = join(outputDirectory, name);
  basePort ??= await reserveBasePort();
  await runPawl("testnet", "init", directory, "--base-port", basePort, ...options.split(" "));
  const manifest = JSON.parse(readFileSync(join(directory, "manifest.json")));
  for (const node of manifest.nodes) {
    const configPath = resolve(directory, node.config_path);
    node.directory = dirname(configPath);
    node.editConfig = (edit) => editFile(configPath, edit);
    node.start = () => startPawl(context, "node", "--config", configPath);
  }
  return { ...manifest, directory, basePort };
}

/** Sends a transfer from test account 0 to `RECIPIENT`, and returns its hash. */
export async function sendTransfer(url, amount, waitLevel, ...options) {
  const args = `--rpc-url ${url} --test-account 0 --to ${RECIPIENT} --amount ${amount} --wait=${waitLevel} --json`;
  return JSON.parse(await runPawl("wallet", "send", ...args.split(" "), ...options)).transaction_hash;
}
