/** Rule F16: decides whether a node's evidence proves a conflict on the feed's own chain. */
import { createStructCodec, type Hex } from "./codec.js";
import { Committee } from "./committee.js";
import { assertValid } from "./errors.js";
import { Certificate, type Checkpoint, CommitteeRecord, hashCheckpoint } from "./formats.js";

const VERSION_1_EVIDENCE_TERMS = 336;
const MAX_EVIDENCE_TERMS = 65_536;

export const ConflictEvidence = createStructCodec({ own: Certificate, other: Certificate, committee: CommitteeRecord });
export type ConflictEvidence = ReturnType<typeof ConflictEvidence.decode>;

/** Evidence that is valid under the record that it includes. Anyone can create such a record. */
export interface ConflictClaim {
  checkpoint: Checkpoint;
  term: bigint;
  /** Whether `checkpoint` is the first of its term, and disputes the checkpoint before it. */
  disputesHandoff: boolean;
}

/** The position of a feed. */
export interface Position {
  next_height: bigint;
  parent_hash: Hex | null;
  committee_hash: Hex;
}

/** Throws an `InvalidError` unless the certificates conflict and are valid under the included record. */
export function verifyEvidence({ own, other, committee: record }: ConflictEvidence): ConflictClaim {
  const committee = new Committee(record, null);
  const [ownHeight, { height, parent_hash }] = [own.checkpoint.height, other.checkpoint];
  assertValid(
    height === ownHeight
      ? own.checkpoint_hash !== other.checkpoint_hash
      : height === ownHeight + 1n && own.checkpoint_hash !== parent_hash,
    `the certificates of heights ${ownHeight} and ${height} do not conflict`,
  );
  committee.verifyCertificate(other);
  const disputesHandoff = ownHeight < record.first_height;
  if (!disputesHandoff) committee.verifyCertificate(own);
  return { checkpoint: other.checkpoint, term: record.term, disputesHandoff };
}

interface Term {
  committeeHash: Hex;
  /** The hash of the last checkpoint of the previous term, if it is known. */
  handoffHash?: Hex;
}

/** The consecutive terms of the feed's chain that end with the term of its position. */
export class TrustedTerms {
  /** Oldest first. */
  readonly #terms: [Term, ...Term[]];
  /** The checkpoint that extends `#terms` backwards. */
  #nextAncestor: { height: bigint; hash: Hex | null };
  /** The current term and the `evidence_terms` before it. The stake of an older committee may be released. */
  #maxTermCount = VERSION_1_EVIDENCE_TERMS + 1;

  constructor({ next_height, parent_hash, committee_hash }: Position) {
    this.#terms = [{ committeeHash: committee_hash }];
    this.#nextAncestor = { height: next_height - 1n, hash: parent_hash };
  }

  /** Takes `evidence_terms` from the feed's newest record. */
  applyRecord({ parameters }: CommitteeRecord): void {
    this.#maxTermCount =
      Math.min(Number(parameters?.evidence_terms ?? VERSION_1_EVIDENCE_TERMS), MAX_EVIDENCE_TERMS) + 1;
    this.#evictTerms();
  }

  #evictTerms(): void {
    // After an eviction, the next ancestor is no longer adjacent to the oldest term.
    if (this.#terms.splice(0, this.#terms.length - this.#maxTermCount).length > 0) this.#nextAncestor.height = 0n;
  }

  /** Takes the hash that a trusted record lacks from the feed's first verified checkpoint. */
  initializeAncestor(first: Checkpoint): void {
    if (this.#nextAncestor.hash !== null) return;
    this.#nextAncestor.hash = first.parent_hash;
    // A position before the trusted record lacks its committee too.
    this.#terms[0].committeeHash = first.committee_hash;
  }

  /** Adds the next verified checkpoint of the feed. */
  appendCheckpoint(checkpoint: Checkpoint): void {
    if (checkpoint.next_committee_hash === checkpoint.committee_hash) return;
    this.#terms.push({ committeeHash: checkpoint.next_committee_hash, handoffHash: hashCheckpoint(checkpoint) });
    this.#evictTerms();
  }

  /** Returns the height that `prependCheckpoint` accepts, or 0 if there is none. */
  getAncestorHeight(): bigint {
    return this.#nextAncestor.hash !== null && this.#terms.length < this.#maxTermCount ? this.#nextAncestor.height : 0n;
  }

  /** Adds `checkpoint` if its hash is that of the next ancestor. */
  prependCheckpoint(checkpoint: Checkpoint): void {
    const hash = hashCheckpoint(checkpoint);
    if (this.getAncestorHeight() === 0n || hash !== this.#nextAncestor.hash) return;
    this.#nextAncestor = { height: checkpoint.height - 1n, hash: checkpoint.parent_hash };
    if (checkpoint.next_committee_hash === checkpoint.committee_hash) return;
    this.#terms[0].handoffHash = hash;
    this.#terms.unshift({ committeeHash: checkpoint.committee_hash });
  }

  isProven({ checkpoint, disputesHandoff }: Omit<ConflictClaim, "term">): boolean {
    return this.#terms.some(
      ({ committeeHash, handoffHash }) =>
        committeeHash === checkpoint.committee_hash &&
        (!disputesHandoff || (handoffHash !== undefined && handoffHash !== checkpoint.parent_hash)),
    );
  }
}
