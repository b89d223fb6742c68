import { stringify } from "lossless-json";
import { getField, getNumberText, isObject, parseJson } from "./json.js";
import { createRequestTarget, redactText } from "./url.js";

/** The largest response that a node sends. */
const MAX_RESPONSE_BYTES = 16 << 20;

/** A JSON-RPC error response. */
export class RpcError extends Error {
  override name = "RpcError";

  constructor(
    readonly code: number,
    message: string,
  ) {
    super(message);
  }
}

/** Runs `request` with a signal that aborts after `timeoutMs` or with `endSignal`, which retains nothing afterwards. */
export async function runWithTimeout<T>(
  timeoutMs: number,
  endSignal: AbortSignal,
  request: (signal: AbortSignal) => Promise<T>,
): Promise<T> {
  endSignal.throwIfAborted();
  const controller = new AbortController();
  const abortRequest = () => {
    controller.abort(endSignal.reason ?? new DOMException(`no response within ${timeoutMs} ms`, "TimeoutError"));
  };
  const timer = setTimeout(abortRequest, timeoutMs);
  endSignal.addEventListener("abort", abortRequest);
  try {
    return await request(controller.signal);
  } finally {
    clearTimeout(timer);
    endSignal.removeEventListener("abort", abortRequest);
  }
}

/** Calls `method` on the node at `url`. Returns the unverified result, with exact numbers. */
export async function callRpc(url: string, method: string, params: object, signal: AbortSignal): Promise<unknown> {
  const { target, headers } = createRequestTarget(url);
  const response = await fetch(target, {
    method: "POST",
    headers: { ...headers, "content-type": "application/json" },
    body: stringify({ jsonrpc: "2.0", id: 1, method, params }),
    redirect: "error",
    signal,
  });
  const chunks: Uint8Array[] = [];
  let byteCount = 0;
  for await (const chunk of (response.body ?? []) as AsyncIterable<Uint8Array>) {
    byteCount += chunk.length;
    if (byteCount > MAX_RESPONSE_BYTES)
      throw new Error(`the response to ${method} exceeds ${MAX_RESPONSE_BYTES} bytes`);
    chunks.push(chunk);
  }
  if (!response.ok) throw new Error(`${method} failed with HTTP status ${response.status}`);
  const json = parseJson(Buffer.concat(chunks).toString());
  const error = getField(json, "error");
  if (!isObject(error)) return getField(json, "result");
  const code = Number(getNumberText(error.code));
  const message = redactText(url, String(stringify(error.message))).slice(0, 300);
  throw new RpcError(code, `${method} failed with code ${code}: ${message}`);
}
