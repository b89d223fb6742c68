/** Starts networks of real processes. */
import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:net";
import { join } from "node:path";
import type { TestContext } from "node:test";
import { promisify } from "node:util";
import { type DepositBatch, type FeedOptions, streamDeposits } from "../src/index.js";
import { listenOnLoopback, pawlBinary } from "./support.js";

const [FIRST_PORT = 24_100, LAST_PORT = 24_900] = process.env.PAWL_PORT_RANGE?.split("-").map(Number) ?? [];
const BLOCK_PORT_COUNT = 20;

export const runPawl = async (...args: (string | number)[]) =>
  (await promisify(execFile)(pawlBinary, args.map(String))).stdout;

/**
 * Returns the first of `portCount` consecutive free ports below the ephemeral range. Test files run in parallel, and
 * the nodes bind later, so this process reserves their block by listening on its last port until it exits.
 */
async function findFreePorts(portCount: number): Promise<number> {
  assert.ok(portCount < BLOCK_PORT_COUNT);
  for (;;) {
    const basePort = FIRST_PORT + BLOCK_PORT_COUNT * randomInt(Math.floor((LAST_PORT - FIRST_PORT) / BLOCK_PORT_COUNT));
    const [lock] = await Promise.allSettled([
      listenOnLoopback(createServer().unref(), basePort + BLOCK_PORT_COUNT - 1),
    ]);
    if (lock.status === "rejected") continue;
    const servers = Array.from({ length: portCount }, () => createServer());
    const results = await Promise.allSettled(
      servers.map((server, index) => listenOnLoopback(server, basePort + index)),
    );
    await Promise.all(servers.map((server) => once(server.close(), "close")));
    if (results.every((result) => result.status === "fulfilled")) return basePort;
  }
}

/** Runs `pawl testnet init` with `options`, and returns the manifest's nodes. */
export async function createNetwork(directory: string, portCount: number, options: Record<string, string | number>) {
  const args = Object.entries(options).map(([name, value]) => `--${name}=${value}`);
  await runPawl("testnet", "init", directory, "--base-port", await findFreePorts(portCount), ...args);
  const manifest = JSON.parse(readFileSync(join(directory, "manifest.json"), "utf8")) as {
    nodes: { config_path: string; rpc_url: string; work_chain_rpc_url?: string }[];
  };
  return manifest.nodes;
}

/** Runs `pawl` until `stop` is called or the test ends. */
export function startPawl(context: TestContext, ...args: string[]) {
  const child = spawn(pawlBinary, args, { stdio: ["ignore", "pipe", "inherit"] });
  const exited = once(child, "exit");
  const stop = () => {
    child.kill("SIGINT");
    return exited;
  };
  context.after(stop);
  return { child, exited, stop };
}

/** Creates a network as `createNetwork` does, and runs it until the test ends. */
export async function startNetwork(context: TestContext, ...parameters: Parameters<typeof createNetwork>) {
  const nodes = await createNetwork(...parameters);
  const { child, exited } = startPawl(context, "testnet", "up", parameters[0]);
  await Promise.race([once(child.stdout, "data"), exited]);
  assert.equal(child.exitCode, null, "pawl testnet up exited");
  return nodes;
}

export async function collectBatches(
  options: FeedOptions,
  isComplete: (batches: DepositBatch[]) => boolean,
): Promise<DepositBatch[]> {
  const batches: DepositBatch[] = [];
  for await (const batch of streamDeposits(options)) if (batches.push(batch) && isComplete(batches)) break;
  return batches;
}
