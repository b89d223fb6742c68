/** Asks every node of a feed for evidence of a conflict, whichever node delivers the checkpoints. */
import { setTimeout } from "node:timers/promises";
import { stringify } from "lossless-json";
import { createVectorCodec } from "./codec.js";
import { Committee } from "./committee.js";
import { type ConflictClaim, ConflictEvidence, type Position, TrustedTerms, verifyEvidence } from "./conflict-proof.js";
import { ConflictError, InvalidError } from "./errors.js";
import { Certificate, type Checkpoint, CommitteeRecord, hashCheckpoint } from "./formats.js";
import { redactUrl } from "./url.js";

const CHECK_INTERVAL_MS = 1000;
/** How long the first batch waits for a node that does not answer. */
const ANSWER_TIMEOUT_MS = 1500;
/** How long it waits in total while the ancestors that decide a claim keep arriving. */
const MAX_INITIAL_WAIT_MS = 30_000;
const DISPUTE_POLL_INTERVAL_MS = 100;
const MAX_PAGE_CERTIFICATES = 1000n;

const CertificateList = createVectorCodec(Certificate);

type CallNode = (url: string, method: string, params: object) => Promise<unknown>;

export class ConflictMonitor {
  #position: Position;
  readonly #terms: TrustedTerms;
  /** The newest evidence for each pair of the nodes that supplied its certificates, and its claim if it is valid. */
  readonly #claims = new Map<string, { text?: string; url: string; claim?: ConflictClaim }>();
  /** For each node, its evidence if the certificates are several heights apart, and the later one is not refuted. */
  readonly #disputes = new Map<string, ConflictEvidence>();
  /** When the checks started, or last verified an ancestor. */
  #progressTime = performance.now();

  /** The monitor runs until `controller` aborts, and aborts it with a `ConflictError` once a conflict is proven. */
  constructor(
    private readonly urls: string[],
    position: Position,
    /** The trusted record, if `position` precedes it. */
    private readonly anchor: Committee | null,
    private readonly controller: AbortController,
    private readonly callNode: CallNode,
    private readonly reportError: (url: string, error: unknown) => void,
  ) {
    this.#position = position;
    this.#terms = new TrustedTerms(position);
  }

  /** Starts the background checks, and waits until every node has been checked once or has timed out. */
  async startChecks(): Promise<void> {
    const deadline = performance.now() + MAX_INITIAL_WAIT_MS;
    const isComplete = Promise.all(
      this.urls.flatMap((url) => {
        let previous: Position | undefined;
        const checkChain = () => {
          const expected = previous;
          previous = this.#position;
          return this.#checkChain(url, expected);
        };
        return [this.#repeatCheck(url, () => this.#checkEvidence(url)), this.#repeatCheck(url, checkChain)];
      }),
    ).then(() => true);
    for (;;) {
      const waitMs = Math.min(this.#progressTime + ANSWER_TIMEOUT_MS, deadline) - performance.now();
      if (waitMs <= 0 || (await Promise.race([isComplete, setTimeout(waitMs, false, { ref: false })]))) return;
    }
  }

  /** `record` is the feed's newest authenticated record. */
  applyRecord(record: CommitteeRecord): void {
    this.#terms.applyRecord(record);
  }

  /** Decides the open claims with the help of the node at `url`, before its verified `checkpoint` is delivered. */
  async decideClaims(url: string, checkpoint: Checkpoint): Promise<void> {
    this.#terms.initializeAncestor(checkpoint);
    this.#evaluateClaims();
    const downloads = [...this.#claims.values()].flatMap(({ claim }) =>
      claim ? [this.#downloadAncestors(url, claim)] : [],
    );
    await Promise.race([Promise.allSettled(downloads), setTimeout(ANSWER_TIMEOUT_MS, undefined, { ref: false })]);
  }

  /** Waits while a node disputes a valid certificate of the current term that the feed has not reached. */
  async waitForDisputes(signal: AbortSignal): Promise<void> {
    while (!signal.aborted && [...this.#disputes.values()].some((dispute) => this.#isAhead(dispute)))
      await setTimeout(DISPUTE_POLL_INTERVAL_MS);
  }

  /** `position` follows the verified `checkpoint`. */
  recordDelivery(checkpoint: Checkpoint, position: Position): void {
    this.#position = position;
    this.#terms.appendCheckpoint(checkpoint);
    this.#evaluateClaims();
  }

  #isProven(claim: ConflictClaim): boolean {
    if (this.anchor) {
      const { term, first_height, parameters } = this.anchor.record;
      // That committee's stake may be released by now.
      if (parameters && claim.term + parameters.evidence_terms < term) return false;
      const isOfAnchor = claim.checkpoint.committee_hash === this.anchor.hash && !claim.disputesHandoff;
      if (isOfAnchor && this.#position.next_height < first_height) return true;
    }
    return this.#terms.isProven(claim);
  }

  #evaluateClaims(): void {
    for (const { url, claim } of this.#claims.values()) {
      if (!claim || !this.#isProven(claim)) continue;
      const message = `certificate ${claim.checkpoint.height} from ${redactUrl(url)} contradicts another certified checkpoint`;
      this.controller.abort(new ConflictError(message));
    }
  }

  /** Resolves after the first run of `check`. The feed's own requests report a node that fails to answer. */
  #repeatCheck(url: string, check: () => Promise<void>): Promise<void> {
    const runCheck = () =>
      check().catch((error: unknown) => {
        if (error instanceof InvalidError) this.reportError(url, error);
      });
    const firstRun = runCheck();
    firstRun
      .then(async () => {
        while (!this.controller.signal.aborted) {
          await setTimeout(CHECK_INTERVAL_MS, undefined, { ref: false });
          await runCheck();
        }
      })
      .catch((error: unknown) => {
        this.controller.abort(error);
      });
    return firstRun;
  }

  async #getCertificate(url: string, height: bigint | null): Promise<Certificate> {
    return Certificate.decode(await this.callNode(url, "pawl_getCertificate", { height }), "result");
  }

  async #getRecord(url: string, height: bigint): Promise<CommitteeRecord> {
    return CommitteeRecord.decode(await this.callNode(url, "pawl_getCommittee", { height }), "result");
  }

  async #checkEvidence(url: string): Promise<void> {
    try {
      const result = await this.callNode(url, "pawl_getConflict", {});
      if (!result) return;
      const evidence = ConflictEvidence.decode(result, "result");
      if (evidence.other.checkpoint.height > evidence.own.checkpoint.height + 1n) this.#addDispute(url, evidence);
      else await this.#addEvidence(url, url, evidence);
    } finally {
      const dispute = this.#disputes.get(url);
      if (dispute) {
        const checks = this.urls.map((source) => this.#decideDispute(url, source, dispute));
        await Promise.race([Promise.allSettled(checks), setTimeout(ANSWER_TIMEOUT_MS, undefined, { ref: false })]);
      }
    }
  }

  #isAhead({ other: { checkpoint } }: ConflictEvidence): boolean {
    const { committee_hash, next_height } = this.#position;
    return checkpoint.committee_hash === committee_hash && checkpoint.height >= next_height;
  }

  /** One that suspends the feed is not replaced, so that a node cannot keep it ahead of the other nodes. */
  #addDispute(url: string, evidence: ConflictEvidence): void {
    const [previous, { other }] = [this.#disputes.get(url), evidence];
    if (previous && (this.#isAhead(previous) || previous.other.checkpoint_hash === other.checkpoint_hash)) return;
    new Committee(evidence.committee, null).verifyCertificate(other);
    this.#disputes.set(url, evidence);
    this.reportError(url, new InvalidError(`it claims a conflict with certificate ${other.checkpoint.height}`));
  }

  /** Another certificate of the disputed height from `source` proves a conflict. Parent hashes refute the dispute. */
  async #decideDispute(url: string, source: string, dispute: ConflictEvidence): Promise<void> {
    let oldest = dispute.other.checkpoint;
    const own = await this.#getCertificate(source, oldest.height).catch(() => undefined);
    if (own?.checkpoint.height === oldest.height && own.checkpoint_hash !== dispute.other.checkpoint_hash)
      return this.#addEvidence(source, url, { ...dispute, own });
    if (!this.#isAhead(dispute)) return;
    const { next_height, parent_hash } = this.#position;
    while (oldest.height > next_height) {
      const [endHeight, remainingCount] = [oldest.height, oldest.height - next_height];
      const limit = remainingCount < MAX_PAGE_CERTIFICATES ? remainingCount : MAX_PAGE_CERTIFICATES;
      const result = await this.callNode(source, "pawl_getCertificates", { height: endHeight - limit, limit });
      for (const { checkpoint } of CertificateList.decode(result, "result").reverse())
        if (oldest.height > next_height && hashCheckpoint(checkpoint) === oldest.parent_hash) oldest = checkpoint;
      if (oldest.height === endHeight) return;
    }
    const isLinked = parent_hash === null || parent_hash === oldest.parent_hash;
    if (isLinked && this.#disputes.get(url) === dispute) this.#disputes.delete(url);
  }

  /** Detects nodes that follow different chains and have no link to each other, unless `url` has reached `expected`. */
  async #checkChain(url: string, expected?: Position): Promise<void> {
    const otherUrls = this.urls.filter((otherUrl) => otherUrl !== url);
    if (otherUrls.length === 0) return;
    const own = expected && (await this.#getCertificate(url, expected.next_height - 1n).catch(() => undefined));
    if (own && own.checkpoint_hash === expected.parent_hash) return;
    const newest = await this.#getCertificate(url, null);
    await Promise.allSettled(otherUrls.map((otherUrl) => this.#findFork(url, otherUrl, newest)));
  }

  /** Binary search. At the lowest height at which two chains differ, one committee has signed both checkpoints. */
  async #findFork(url: string, otherUrl: string, newest: Certificate): Promise<void> {
    let [equalHeight, differentHeight] = [0n, newest.checkpoint.height];
    for (let [height, own] = [differentHeight, newest]; ; own = await this.#getCertificate(url, height)) {
      const other = await this.#getCertificate(otherUrl, height);
      if (own.checkpoint.chain_id !== other.checkpoint.chain_id) return;
      if (own.checkpoint_hash === other.checkpoint_hash) equalHeight = height;
      else if (own.checkpoint.committee_hash !== other.checkpoint.committee_hash) differentHeight = height;
      else return this.#addEvidence(url, otherUrl, { own, other, committee: await this.#getRecord(otherUrl, height) });
      height = (equalHeight + differentHeight) / 2n;
      if (height === equalHeight) return;
    }
  }

  /** A claim about a later term is decided when the feed reaches that term. */
  async #addEvidence(url: string, otherUrl: string, evidence: ConflictEvidence): Promise<void> {
    const [key, text] = [`${url} ${otherUrl}`, stringify(evidence)];
    if (this.#claims.get(key)?.text !== text) {
      // Stored first, so that invalid evidence is verified only once.
      this.#claims.set(key, { text, url: otherUrl });
      this.#claims.set(key, { text, url: otherUrl, claim: verifyEvidence(evidence) });
      this.#evaluateClaims();
    }
    const claim = this.#claims.get(key)?.claim;
    // The next check repeats a failed download.
    if (claim) await Promise.allSettled(this.urls.map((source) => this.#downloadAncestors(source, claim)));
  }

  /** Follows parent hashes from the feed's start back to the parent of `disputed`. */
  async #downloadAncestors(url: string, { checkpoint: disputed, disputesHandoff }: ConflictClaim): Promise<void> {
    const targetHeight = disputed.height > 1n ? disputed.height - 1n : 1n;
    if (this.#terms.getAncestorHeight() < targetHeight) return;
    // A false claim must not cause a long download from an honest node.
    const { checkpoint: deciding, checkpoint_hash } = await this.#getCertificate(url, targetHeight);
    const committeeHash = disputed.height === 1n ? deciding.committee_hash : deciding.next_committee_hash;
    if (committeeHash !== disputed.committee_hash || (disputesHandoff && checkpoint_hash === disputed.parent_hash))
      return;
    while (this.#terms.getAncestorHeight() >= targetHeight) {
      const lastHeight = this.#terms.getAncestorHeight();
      const remainingCount = lastHeight - targetHeight + 1n;
      const limit = remainingCount < MAX_PAGE_CERTIFICATES ? remainingCount : MAX_PAGE_CERTIFICATES;
      const result = await this.callNode(url, "pawl_getCertificates", { height: lastHeight + 1n - limit, limit });
      for (const { checkpoint } of CertificateList.decode(result, "result").reverse())
        this.#terms.prependCheckpoint(checkpoint);
      if (this.#terms.getAncestorHeight() === lastHeight) return;
      this.#progressTime = performance.now();
      this.#evaluateClaims();
    }
  }
}
