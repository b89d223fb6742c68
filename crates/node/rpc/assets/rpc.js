const TIMEOUT_MS = 5000;

const [METHOD_NOT_FOUND_CODE, NOT_FOUND_CODE] = [-32601, 1004];

/** Calls `method` on the node that served the page. A JSON-RPC error is thrown with its `code`. */
export async function callRpc(method, params = {}) {
  const response = await fetch(".", {
    method: "POST",
    headers: { "content-type": "application/json" },
    body: JSON.stringify({ jsonrpc: "2.0", id: 1, method, params }),
    signal: AbortSignal.timeout(TIMEOUT_MS),
  }).catch((error) => {
    throw error.name === "TimeoutError" ? new Error(`no answer to ${method} within ${TIMEOUT_MS / 1000} s`) : error;
  });
  if (!response.ok) throw new Error(`HTTP status ${response.status}`);
  const { result, error } = await response.json();
  if (error) throw Object.assign(new Error(error.message), { code: error.code });
  return result;
}

/** As `callRpc`, but resolves to null if the node has no such item, or its work chain no such method. */
export const findItem = (method, params) =>
  callRpc(method, params).catch((error) =>
    [METHOD_NOT_FOUND_CODE, NOT_FOUND_CODE].includes(error.code) ? null : Promise.reject(error),
  );
