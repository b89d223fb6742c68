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

export const runPawl = async (...args: (string | number)[]) =>
  (await promisify(execFile)(pawlBinary, args.map(String))).stdout;

/** Returns the first of `portCount` consecutive free ports below the ephemeral range. */
async function findFreePorts(portCount: number): Promise<number> {
  for (;;) {
    const basePort = randomInt(FIRST_PORT, LAST_PORT - portCount);
    const servers = Array.from({ length: portCount }, () => createServer());
    const results = await Promise.allSettled(
      servers.map((server, index) => listenOnLoopback(server, basePort + index)),
    );
    await Promise.all(servers.map((server) => once(server.close(), "close")));
    if (results.every((result) => result.status === "fulfilled")) return basePort;
  }
}

/** Runs `pawl testnet init` with `options`, then `up` until the test ends. Returns the manifest's nodes. */
export async function startNetwork(
  context: TestContext,
  directory: string,
  portCount: number,
  options: Record<string, string | number>,
) {
  const args = Object.entries(options).map(([name, value]) => `--${name}=${value}`);
  await runPawl("testnet", "init", directory, "--base-port", await findFreePorts(portCount), ...args);
  const network = spawn(pawlBinary, ["testnet", "up", directory], { stdio: ["ignore", "pipe", "inherit"] });
  const exited = once(network, "exit");
  context.after(async () => {
    network.kill("SIGINT");
    await exited;
  });
  await Promise.race([once(network.stdout, "data"), exited]);
  assert.equal(network.exitCode, null, "pawl testnet up exited");
  const manifest = JSON.parse(readFileSync(join(directory, "manifest.json"), "utf8")) as {
    nodes: { rpc_url: string; work_chain_rpc_url?: string }[];
  };
  return manifest.nodes;
}

export async function collectBatches(
  options: FeedOptions,
  isComplete: (batches: DepositBatch[]) => boolean,
): Promise<DepositBatch[]> {
  const batches: DepositBatch[] = [];
  for await (const batch of streamDeposits(options)) if (batches.push(batch) && isComplete(batches)) break;
  return batches;
}
