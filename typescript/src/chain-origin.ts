/** Rule V11: what a chain id commits to. A node proves it with the bytes that hash to that id. */
import { createHash } from "node:crypto";
import { setTimeout } from "node:timers/promises";
import { createStructCodec, type Hex, string, u32 } from "./codec.js";
import { assertEqual, assertValid } from "./errors.js";

/** The start of the preimage that is kept. It exceeds the fields that are read. */
const PREFIX_BYTES = 256;
const RETRY_INTERVAL_MS = 1000;

const PreimagePage = createStructCodec({ data: string, page_count: u32 });

type NodeCaller = (url: string, method: string, params: object) => Promise<unknown>;

export interface ChainOrigin {
  /** The chain that this one continues. */
  haltedChainId: Hex | null;
  /** The confirmation delay of a genesis of protocol version 1, whose records have none. */
  version1DelayMs: bigint | null;
}

function parsePrefix(prefix: Buffer): ChainOrigin {
  const domainEnd = 4 + prefix.readUInt32LE(0);
  const [domain, fields] = [prefix.toString("utf8", 4, domainEnd), prefix.subarray(domainEnd)];
  const isVersion1 = domain === "pawl/genesis" && fields.readUInt16LE(0) === 1;
  return {
    haltedChainId: domain === "pawl/recovery" ? `0x${fields.toString("hex", 0, 32)}` : null,
    // The delay follows `version`, the length and bytes of `name`, and `difficulty`.
    version1DelayMs: isVersion1 ? fields.readBigUInt64LE(2 + 4 + fields.readUInt32LE(2) + 8) : null,
  };
}

/** Waits until one of `urls` proves the origin of the trusted `chainId`, or `endSignal` aborts. */
export async function fetchChainOrigin(
  urls: string[],
  chainId: Hex,
  endSignal: AbortSignal,
  callNode: NodeCaller,
  reportError: (url: string, error: unknown) => void,
): Promise<ChainOrigin> {
  const controller = new AbortController();
  const signal = AbortSignal.any([controller.signal, endSignal]);

  async function downloadOrigin(url: string): Promise<ChainOrigin> {
    const hasher = createHash("sha256");
    let prefix = Buffer.alloc(0);
    for (let page_index = 0, pageCount = 1; page_index < pageCount; page_index++) {
      signal.throwIfAborted();
      const page = PreimagePage.decode(await callNode(url, "pawl_getChainIdPreimage", { page_index }), "result");
      const bytes = Buffer.from(page.data.slice(2), "hex");
      assertValid(bytes.length > 0, `page ${page_index} of the chain id's preimage is empty`);
      hasher.update(bytes);
      prefix = Buffer.concat([prefix, bytes.subarray(0, PREFIX_BYTES - prefix.length)]);
      pageCount = page.page_count;
    }
    assertEqual("the hash of the node's genesis", `0x${hasher.digest("hex")}`, chainId);
    return parsePrefix(prefix);
  }

  async function retryDownload(url: string): Promise<ChainOrigin> {
    for (;;) {
      try {
        return await downloadOrigin(url);
      } catch (error) {
        signal.throwIfAborted();
        reportError(url, error);
      }
      await setTimeout(RETRY_INTERVAL_MS, undefined, { signal });
    }
  }

  try {
    return await Promise.any(urls.map(retryDownload));
  } finally {
    controller.abort();
  }
}
