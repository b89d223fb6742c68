/** The feed's open requests for a page, one per node, so that a slow node delays no other. */
import { setTimeout } from "node:timers/promises";

/** How long the feed waits for one node before it also asks the next. */
const FAILOVER_DELAY_MS = 1500;

interface PageRequest {
  /** Identifies the parameters. */
  key: string;
  result: Promise<unknown>;
  /** Resolves once `result` has settled. */
  completion: Promise<void>;
  isComplete: boolean;
}

export class PageRequests {
  readonly #requests = new Map<string, PageRequest>();

  /** `reportFailure` gets the error of each request whose page another node has delivered. */
  constructor(readonly reportFailure: (url: string, error: unknown) => void) {}

  /**
   * Returns the answer of the node at `url` to the request `key`, which `sendRequest` starts unless it is open.
   * Returns undefined if that node is slow or another has answered first. A later call then continues to wait.
   */
  async pollNode(url: string, key: string, sendRequest: () => Promise<unknown>): Promise<unknown> {
    for (const [otherUrl, other] of this.#requests) {
      if (other.key === key || !other.isComplete) continue;
      this.#requests.delete(otherUrl);
      await other.result.catch((error: unknown) => {
        this.reportFailure(otherUrl, error);
      });
    }
    const request = this.#requests.get(url) ?? this.#startRequest(url, key, sendRequest);
    // A node that has yet to answer an outdated request gets no other.
    const timer = new AbortController();
    const completions = [...this.#requests.values()].filter((it) => it.key === key).map((it) => it.completion);
    if (request.key === key)
      await Promise.race([...completions, setTimeout(FAILOVER_DELAY_MS, undefined, { signal: timer.signal })]);
    timer.abort();
    if (!request.isComplete || request.key !== key) return undefined;
    this.#requests.delete(url);
    return request.result;
  }

  #startRequest(url: string, key: string, sendRequest: () => Promise<unknown>): PageRequest {
    const result = sendRequest();
    const markComplete = () => {
      request.isComplete = true;
    };
    const request = { key, result, completion: result.then(markComplete, markComplete), isComplete: false };
    this.#requests.set(url, request);
    return request;
  }
}
