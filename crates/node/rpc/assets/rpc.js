const TIMEOUT_MS = 5000;

export const NOT_FOUND_CODE = 1004;

/** Calls `method` on the node that served the page. A JSON-RPC error is thrown with its `code`. */
export async function callRpc(method, params = {}) {
  const response = await fetch(".", {
    method: "POST",
    headers: { "content-type": "application/json" },
    body: JSON.stringify({ jsonrpc: "2.0", id: 1, method, params }),
    signal: AbortSignal.timeout(TIMEOUT_MS),
  });
  if (!response.ok) throw new Error(`HTTP status ${response.status}`);
  const { result, error } = await response.json();
  if (error) throw Object.assign(new Error(error.message), { code: error.code });
  return result;
}
