import { createServer, type IncomingMessage } from "node:http";
import { json as readJson } from "node:stream/consumers";
import type { TestContext } from "node:test";
import { stringify } from "lossless-json";
import { listenOnLoopback } from "./support.js";

type Methods = Record<
  string,
  (
    params: { height: number | null; limit: number; trusted_term: number; index: number; page_index: number },
    request: IncomingMessage,
  ) => unknown
>;

const serializeAmount = (name: string, value: unknown) => (name === "minimum_stake" ? String(value) : value);

/** Returns the URL of a node that answers a method outside `methods` with the error 1001, which quotes the path. */
export async function startNode(context: TestContext, methods: Methods): Promise<string> {
  const server = createServer((request, response) => {
    void readJson(request).then(
      async (call) => {
        const { method, params } = call as { method: string; params: Parameters<Methods[string]>[0] };
        const result = await methods[method]?.(params, request);
        response.end(
          stringify(
            result === undefined ? { error: { code: 1001, message: request.url } } : { result },
            serializeAmount,
          ),
        );
      },
      () => response.destroy(),
    );
  });
  context.after(() => {
    server.close().closeAllConnections();
  });
  return `http://127.0.0.1:${await listenOnLoopback(server)}`;
}
