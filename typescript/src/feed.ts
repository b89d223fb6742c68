/** Rules F16, F21 and F22: a deposit stream that trusts one committee record and no node. */
import { setMaxListeners } from "node:events";
import { setImmediate, setTimeout } from "node:timers/promises";
import { type ChainOrigin, fetchChainOrigin } from "./chain-origin.js";
import { createOptionCodec, createStructCodec, createVectorCodec, type Hex } from "./codec.js";
import { Committee, verifyParentLink } from "./committee.js";
import { ConflictMonitor } from "./conflict-monitor.js";
import { advanceCursor, type Cursor, getTrustingPeriod, serializeCursor } from "./cursor.js";
import {
  assertEqual,
  assertValid,
  ConfirmationDelayError,
  ConflictError,
  ExpiredError,
  RecoveryError,
} from "./errors.js";
import { Certificate, CheckpointEntry, CommitteeRecord, HistoryProof, type Receipt, ReceiptList } from "./formats.js";
import { PageRequests } from "./page-requests.js";
import { verifyCompleteness } from "./receipts.js";
import { readRecoveredCheckpoints } from "./recovery.js";
import { callRpc, RpcError, runWithTimeout } from "./rpc.js";
import { type TrustOptions, TrustPolicy } from "./trust.js";
import { redactUrl } from "./url.js";

const NODE_SYNCING_CODE = 1001;
const PAGE_LIMIT = 100;
/** The receipts of every result of `pawl_getReceipts` but a checkpoint's last. */
const RECEIPT_PAGE_SIZE = 4096;

const Page = createStructCodec({
  checkpoints: createVectorCodec(CheckpointEntry),
  committee: createOptionCodec(CommitteeRecord),
});

export interface FeedOptions extends TrustOptions {
  /** The HTTP RPC addresses of one or more nodes. */
  urls: string[];
  /** Ends the feed. */
  signal?: AbortSignal;
  /** Called when a node fails. `url` has no user information, path or query, so both arguments are safe to log. */
  onNodeError?: (url: string, error: unknown) => void;
  /** How long a node may hold a request that it has no checkpoint for. Default 2,000. */
  waitMs?: number;
  /** How much longer than `waitMs` one request may take. Default 10,000. */
  timeoutMs?: number;
  /** The delay after every node in turn has delivered nothing. Default 250. */
  retryDelayMs?: number;
}

/** All transfers that one checkpoint made final, in ledger order. */
export interface DepositBatch {
  /** After a recovery, heights start again at 1 under a new id. */
  chainId: Hex;
  checkpointHeight: bigint;
  checkpointHash: Hex;
  receipts: Receipt[];
  /** Store it in the database transaction that credits `receipts`, to credit each exactly once. */
  cursor: string;
}

const createBatch = (cursor: Cursor & { parent_hash: Hex }, receipts: Receipt[]): DepositBatch => ({
  chainId: cursor.chain_id,
  checkpointHeight: cursor.next_height - 1n,
  checkpointHash: cursor.parent_hash,
  receipts,
  cursor: serializeCursor(cursor),
});

/** Fetches the receipts that the node's page left out, then verifies the list. The certificate must be verified. */
async function completeReceipts(
  entry: CheckpointEntry,
  callNode: (method: string, params: object) => Promise<unknown>,
): Promise<void> {
  const { height, receipt_count } = entry.certificate.checkpoint;
  while (entry.receipts.length < receipt_count) {
    const index = entry.receipts.length;
    const receipts = ReceiptList.decode(await callNode("pawl_getReceipts", { height, index }), "receipts");
    // Each request has its own timeout, so short pages would let a node delay the feed once per receipt.
    assertValid(
      receipts.length >= Math.min(RECEIPT_PAGE_SIZE, receipt_count - index),
      `the node has ${index + receipts.length} of the ${receipt_count} receipts of checkpoint ${height}`,
    );
    entry.receipts = entry.receipts.concat(receipts);
  }
  verifyCompleteness(entry.certificate.checkpoint, entry.receipts);
}

/**
 * Yields one verified batch per checkpoint height, with no gap and no repetition, until `signal` aborts.
 * Fails over when a node is unreachable, has nothing new, or sends anything that does not verify.
 * Throws a `ConflictError` if a quorum has signed a checkpoint that does not extend the last one delivered,
 * or if any node proves a conflict. Throws an `ExpiredError` or a `ConfirmationDelayError` by rules F21 and F22,
 * and a `RecoveryError` by rule V8.
 */
export async function* streamDeposits(options: FeedOptions): AsyncGenerator<DepositBatch, void> {
  const { urls, signal, waitMs = 2000, timeoutMs = 10_000, retryDelayMs = 250 } = options;
  if (urls.length === 0) throw new RangeError("urls is empty, expected at least one RPC address");
  const policy = new TrustPolicy(options);
  let committee = policy.trusted;
  const { chain_id } = committee.record;
  let cursor = policy.initialCursor;
  if (policy.haltedCursor && options.recoveryHistoryPath !== undefined) {
    for await (const item of readRecoveredCheckpoints(
      options.recoveryHistoryPath,
      chain_id,
      policy.haltedCursor,
      options.firstChainId,
    )) {
      if (signal?.aborted) return;
      yield createBatch(item.cursor, item.receipts);
    }
  }
  const maySkipHaltedChain = (options.cursor ?? options.startHeight ?? options.recoveryHistoryPath) === undefined;

  const controller = new AbortController();
  const endSignal = AbortSignal.any([controller.signal, ...(signal ? [signal] : [])]);
  setMaxListeners(0, endSignal);
  const callNode = (url: string, method: string, params: object) =>
    runWithTimeout(waitMs + timeoutMs, endSignal, (signal) => callRpc(url, method, params, signal));
  const reportError = (url: string, error: unknown) => options.onNodeError?.(redactUrl(url), error);
  const monitor = new ConflictMonitor(
    urls,
    cursor,
    policy.getAnchor(cursor) && committee,
    controller,
    callNode,
    reportError,
  );
  monitor.applyRecord(committee.record);

  async function verifyAncestor(url: string, certificate: Certificate): Promise<void> {
    const params = { height: certificate.checkpoint.height, trusted_term: policy.trusted.record.term };
    policy.trusted.verifyHistory(
      certificate,
      HistoryProof.decode(await callNode(url, "pawl_getHistoryProof", params), "result"),
    );
  }

  /**
   * Verifies that the checkpoints of `entries` are ancestors of the anchor, whoever has signed them. The handoff to
   * the anchor has no proof until it has a child, so it is removed from a longer page. Alone, it needs only its
   * certificate if `cursor` is on the anchor's history and has not expired.
   */
  async function verifyPageHistory(url: string, entries: CheckpointEntry[]): Promise<void> {
    const endsWithHandoff = () => entries.at(-1)?.certificate.checkpoint.next_committee_hash === policy.trusted.hash;
    if (entries.length > 1 && endsWithHandoff()) entries.pop();
    const last = entries.at(-1)?.certificate;
    if (!last) return;
    entries.forEach(({ certificate }, index) => {
      const parent = entries[index - 1]?.certificate;
      if (parent) verifyParentLink(parent.checkpoint, certificate.checkpoint);
    });
    try {
      await verifyAncestor(url, last);
    } catch (error) {
      const { time_ms, trusting_period_ms, parent_hash, next_height } = cursor;
      const isRecent = time_ms > 0n && trusting_period_ms !== null && Date.now() <= time_ms + trusting_period_ms;
      if (!isRecent || entries.length > 1 || !endsWithHandoff() || last.checkpoint.parent_hash !== parent_hash)
        throw error;
      const parent = Certificate.decode(
        await callNode(url, "pawl_getCertificate", { height: next_height - 1n }),
        "result",
      );
      verifyParentLink(parent.checkpoint, last.checkpoint);
      await verifyAncestor(url, parent);
    }
  }

  let origin: ChainOrigin | undefined;

  /** Rule V11. Checks that a new feed skips no halted chain, and gives a version 1 cursor its least delay. */
  async function applyOrigin(): Promise<void> {
    const lacksDelay = cursor.trusting_period_ms === null && cursor.min_confirmation_delay_ms === null;
    if (origin || !(maySkipHaltedChain || lacksDelay)) return;
    origin = await fetchChainOrigin(urls, chain_id, endSignal, callNode, reportError);
    if (maySkipHaltedChain && origin.haltedChainId)
      throw new RecoveryError(
        `this chain continues the halted chain ${origin.haltedChainId}: pass recoveryHistoryPath to read its deposits too, or startHeight to skip them`,
      );
    if (lacksDelay) cursor = { ...cursor, min_confirmation_delay_ms: origin.version1DelayMs };
  }

  /** The nodes whose last answer was that they cannot tell whether they are current, as in a finality pause. */
  const syncingUrls = new Set<string>();
  function reportFailure(url: string, error: unknown): void {
    const isSyncing = error instanceof RpcError && error.code === NODE_SYNCING_CODE;
    if (!isSyncing || !syncingUrls.has(url)) reportError(url, error);
    if (isSyncing) syncingUrls.add(url);
  }
  const pageRequests = new PageRequests((url, error) => {
    if (!endSignal.aborted) reportFailure(url, error);
  });

  async function* readPage(url: string): AsyncGenerator<DepositBatch, void> {
    const include_committee = committee.hash !== cursor.committee_hash;
    const params = { height: cursor.next_height, limit: PAGE_LIMIT, include_committee, wait_ms: waitMs };
    const key = `${cursor.next_height} ${include_committee}`;
    const result = await pageRequests.pollNode(url, key, () => callNode(url, "pawl_getCheckpoints", params));
    if (result === undefined) return;
    const page = Page.decode(result, "result");
    syncingUrls.delete(url);
    if (page.checkpoints.length > 0) await applyOrigin();
    const isBeforeAnchor = policy.getAnchor(cursor) !== null;
    if (isBeforeAnchor) await verifyPageHistory(url, page.checkpoints);
    for (const entry of page.checkpoints) {
      if (committee.hash !== cursor.committee_hash) {
        assertValid(page.committee !== null, `the page lacks the committee record for height ${cursor.next_height}`);
        const offered = new Committee(page.committee, null);
        const { committee_hash } =
          isBeforeAnchor && cursor.parent_hash === null ? entry.certificate.checkpoint : cursor;
        assertEqual("the hash of the offered record", offered.hash, committee_hash);
        committee = offered;
        if (!isBeforeAnchor) monitor.applyRecord(committee.record);
      }
      const { checkpoint } = entry.certificate;
      assertEqual("the height of the offered checkpoint", checkpoint.height, cursor.next_height);
      committee.verifyCertificate(entry.certificate);
      // An expired committee proves no conflict either.
      policy.checkExpiry(cursor, committee.record);
      if (cursor.parent_hash !== null && checkpoint.parent_hash !== cursor.parent_hash) {
        throw new ConflictError(
          `certified checkpoint ${checkpoint.height} has parent_hash ${checkpoint.parent_hash}, expected ${cursor.parent_hash}`,
        );
      }
      const min_confirmation_delay_ms = policy.checkConfirmationDelay(cursor, committee.record);
      await completeReceipts(entry, (method, params) => callNode(url, method, params));
      if (entry === page.checkpoints[0]) await monitor.decideClaims(url, checkpoint);
      // The monitor's requests need turns of the event loop, also within a long page.
      await setImmediate();
      await monitor.waitForDisputes(endSignal);
      endSignal.throwIfAborted();
      const trusting_period_ms = getTrustingPeriod(committee.record);
      const nextCursor = advanceCursor(
        { ...policy.applyAnchorTime(cursor), trusting_period_ms, min_confirmation_delay_ms },
        entry.certificate,
      );
      cursor = nextCursor;
      monitor.recordDelivery(checkpoint, cursor);
      if (checkpoint.height >= policy.startHeight) yield createBatch(nextCursor, entry.receipts);
    }
  }

  try {
    await monitor.startChecks();
    while (!signal?.aborted) {
      for (const url of urls) {
        try {
          for (let requestedHeight = -1n; requestedHeight !== cursor.next_height;) {
            requestedHeight = cursor.next_height;
            yield* readPage(url);
          }
        } catch (error) {
          controller.signal.throwIfAborted();
          if (
            error instanceof ConflictError ||
            error instanceof ExpiredError ||
            error instanceof ConfirmationDelayError ||
            error instanceof RecoveryError
          )
            throw error;
          if (signal?.aborted) return;
          reportFailure(url, error);
        }
      }
      await setTimeout(retryDelayMs);
    }
    controller.signal.throwIfAborted();
  } finally {
    controller.abort();
  }
}
