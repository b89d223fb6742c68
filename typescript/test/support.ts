import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import type { AddressInfo, Server } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { LosslessNumber } from "lossless-json";
import { runCommand } from "../src/command.js";
import { isObject } from "../src/json.js";

export const getVectorPath = (name: string): string =>
  fileURLToPath(new URL(`../../../vectors/${name}`, import.meta.url));
export const readVector = (name: string): string => readFileSync(getVectorPath(name), "utf8");

/** A time at which no record of the vectors has expired. */
export const VECTOR_TIME = "2027-01-15T08:00:00Z";

export const pawlBinary = process.env.PAWL_BINARY ?? "";
/** The options of a test that needs the `pawl` binary. */
export const binaryTestOptions = { skip: pawlBinary ? false : "PAWL_BINARY is not set", timeout: 600_000 };

/** Creates a directory that is removed when the test process exits. */
export function createTemporaryDirectory(): string {
  const directory = mkdtempSync(join(tmpdir(), "pawl-verifier-"));
  process.on("exit", () => {
    rmSync(directory, { recursive: true, force: true });
  });
  return directory;
}

/** Binds `server` to a loopback port, by default a free one, and returns the port. */
export async function listenOnLoopback(server: Server, port = 0): Promise<number> {
  await once(server.listen(port, "127.0.0.1"), "listening");
  return (server.address() as AddressInfo).port;
}

/** Runs this verifier and `pawl verify`, asserts that their exit statuses are equal, and returns that status. */
export function runBothVerifiers(label: string, committeePath: string, otherArgs: string[]): number {
  const args = ["--committee", committeePath, ...otherArgs];
  const { status, output } = runCommand(args);
  const reference = spawnSync(pawlBinary, ["verify", ...args], { encoding: "utf8" });
  assert.equal(
    status,
    reference.status,
    `${label}\npawl-verify: ${output}\npawl verify: ${reference.stdout}${reference.stderr}`,
  );
  return status;
}

/** Changes each string and number in `json` in turn, and yields its path while it is changed. */
export function* mutateLeaves(json: unknown, path = "$"): Generator<string> {
  if (!isObject(json) && !Array.isArray(json)) return;
  const container = json as Record<string, unknown>;
  for (const [key, value] of Object.entries(container)) {
    yield* mutateLeaves(value, `${path}.${key}`);
    if (value instanceof LosslessNumber) container[key] = BigInt(value.value) + 1n;
    else if (typeof value === "string") container[key] = value.slice(0, -1) + (value.endsWith("1") ? "2" : "1");
    else continue;
    yield `${path}.${key}`;
    container[key] = value;
  }
}
