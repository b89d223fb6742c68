import { bls12_381 } from "@noble/curves/bls12-381.js";
import { hashWithDomain, type Hex, MAX_SEAT_COUNT, toBytes, verifySignerIndexes } from "./codec.js";
import { assertEqual, assertValid, getMessage, InvalidError } from "./errors.js";
import {
  type Certificate,
  type Checkpoint,
  type CheckpointEntry,
  type CommitteeRecord,
  type DepositProof,
  hashCheckpoint,
  hashRecord,
  hashRecoveredEntry,
  hashRecoveryLink,
  type HistoryProof,
  type RecoveryProof,
  ZERO_HASH,
} from "./formats.js";
import { foldPath } from "./merkle.js";
import { verifyCompleteness, verifyPath } from "./receipts.js";

const CIPHERSUITE = "BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_";
const ZERO_SIGNATURE: Hex = `0x${"00".repeat(96)}`;
const { G1, G2, longSignatures } = bls12_381;

/** Rule F10. Throws an `InvalidError` unless `checkpoint` extends `parent`. */
export function verifyParentLink(parent: Checkpoint, checkpoint: Checkpoint): void {
  const name = `checkpoint ${checkpoint.height} does not extend checkpoint ${parent.height}`;
  assertEqual(`${name}: height`, checkpoint.height, parent.height + 1n);
  assertEqual(`${name}: parent_hash`, checkpoint.parent_hash, hashCheckpoint(parent));
  assertEqual(`${name}: committee_hash`, checkpoint.committee_hash, parent.next_committee_hash);
  assertValid(
    checkpoint.time_ms >= parent.time_ms,
    `${name}: time_ms is ${checkpoint.time_ms}, expected at least ${parent.time_ms}`,
  );
}

/** Rule F6. `hashRecord` checks the version and its fields. */
function verifyRecord({ version, members, seat_holders, cohort_size, parameters }: CommitteeRecord): void {
  const seatCount = seat_holders.length;
  const minCohortSize = version === 1 ? 1 : 0;
  assertValid(version < 2 || parameters !== null, `a version ${version} record requires parameters`);
  assertValid(
    seatCount >= 1 && seatCount <= MAX_SEAT_COUNT,
    `seat_holders has ${seatCount} entries, expected 1 to ${MAX_SEAT_COUNT}`,
  );
  assertValid(
    cohort_size >= minCohortSize && cohort_size <= seatCount,
    `cohort_size is ${cohort_size}, expected ${minCohortSize} to ${seatCount}`,
  );
  assertValid(
    Math.max(...seat_holders) < members.length,
    `seat_holders has an index beyond the ${members.length} members`,
  );
  members.forEach(({ public_key, seats }, index) => {
    assertValid(
      public_key > (members[index - 1]?.public_key ?? ""),
      `members[${index}] is not in strictly ascending order of public_key`,
    );
    assertValid(seats >= 1, `members[${index}].seats is 0`);
    assertEqual(`members[${index}].seats`, seats, seat_holders.filter((holder) => holder === index).length);
  });
}

/** Rule F21. A record of version 1 has no time, and does not expire. */
export function checkRecordExpiry({ term, time_ms, parameters }: CommitteeRecord, trustedAt: Date): void {
  const ageMs = BigInt(trustedAt.getTime()) - time_ms;
  if (time_ms === 0n || !parameters) return;
  assertValid(
    ageMs <= parameters.stake.trusting_period_ms,
    `the record of term ${term} has expired: it is ${ageMs} ms old, and trusting_period_ms is ${parameters.stake.trusting_period_ms}. ` +
      "Use a recent record, or state the time at which the files were saved (--trusted-at)",
  );
}

/** A well-formed committee record. Every `verify` method throws an `InvalidError` if its input is invalid. */
export class Committee {
  readonly hash: Hex;
  readonly seatCount: number;
  readonly quorum: number;
  /** Decompression and the subgroup check dominate verification, so each key is decoded once. */
  readonly #decodedKeys = new Map<Hex, typeof G1.Point.BASE>();

  /**
   * Throws an `InvalidError` unless `record` is well-formed. A signature is invalid if the record had expired at
   * `trustedAt`, by default the time of each call. With null, the caller applies rule F21 itself.
   */
  constructor(
    readonly record: CommitteeRecord,
    readonly trustedAt?: Date | null,
  ) {
    verifyRecord(record);
    this.hash = hashRecord(record);
    this.seatCount = record.seat_holders.length;
    this.quorum = Math.floor((2 * this.seatCount) / 3) + 1;
  }

  /** Returns the number of seats that the members with the indexes `signers` hold. */
  countSeats(signers: number[]): number {
    return signers.reduce((sum, index) => sum + (this.record.members[index]?.seats ?? 0), 0);
  }

  /** Rule F7. Returns checkpoint 0 for the record of term 0, and null for any other. */
  getGenesisCheckpoint(): Checkpoint | null {
    const { term, chain_id } = this.record;
    if (term !== 0n) return null;
    return {
      version: 1,
      chain_id,
      height: 0n,
      parent_hash: ZERO_HASH,
      pivot_hash: chain_id,
      pivot_height: 0n,
      block_count: 0,
      receipt_count: 0,
      receipts_root: ZERO_HASH,
      committee_hash: this.hash,
      next_committee_hash: this.hash,
      round: 0,
      vrf_proof: ZERO_SIGNATURE,
      seed: chain_id,
      participation: null,
      required_block: null,
      time_ms: 0n,
      defense: null,
      announcement: null,
      state_root: null,
      defense_end_ms: 0n,
      stake_updates: [],
    };
  }

  /** Rule F9. */
  verifyCertificate({ checkpoint, checkpoint_hash, signers, signature }: Certificate): void {
    const { chain_id, first_height, last_height, members } = this.record;
    const name = `certificate ${checkpoint.height}`;
    assertEqual(`${name}: version`, checkpoint.version, this.record.version);
    assertEqual(`${name}: checkpoint_hash`, checkpoint_hash, hashCheckpoint(checkpoint));
    assertEqual(`${name}: chain_id`, checkpoint.chain_id, chain_id);
    assertValid(
      checkpoint.height >= first_height && checkpoint.height <= last_height,
      `${name}: the record certifies only heights ${first_height} to ${last_height}`,
    );
    assertEqual(`${name}: committee_hash`, checkpoint.committee_hash, this.hash);
    verifySignerIndexes(signers, members.length);
    const signedSeatCount = this.countSeats(signers);
    assertValid(
      signedSeatCount >= this.quorum,
      `${name}: the signers hold ${signedSeatCount} seats, expected at least ${this.quorum}`,
    );
    try {
      this.#verifyAggregate(
        signers.flatMap((index) => members[index]?.public_key ?? []),
        checkpoint_hash,
        signature,
      );
    } catch (error) {
      throw new InvalidError(`${name}: the signature does not verify: ${getMessage(error)}`);
    }
    if (this.trustedAt !== null) checkRecordExpiry(this.record, this.trustedAt ?? new Date());
  }

  /** Rules F11, F20 and V9. The deposit is of this term, or `proof` has `handoffs`, `history` or `recovery` for it. */
  verifyDepositProof(proof: DepositProof): void {
    verifyPath(proof);
    const newest = proof.handoffs.reduce<Committee>(
      (previous, { certificate, committee }) => previous.verifyHandoff(certificate, committee),
      this,
    );
    if (proof.recovery) this.verifyRecovery(proof, proof.recovery);
    else if (proof.history) this.verifyHistory(proof.certificate, proof.history);
    else newest.verifyCertificate(proof.certificate);
  }

  /** Rule F20: the checkpoint of `proven` is an ancestor of this term's checkpoints. */
  verifyHistory(proven: Certificate, { committee, accumulator_path, descendants, certificate }: HistoryProof): void {
    if (certificate) {
      assertEqual("with history.certificate, the length of accumulator_path", accumulator_path.length, 0);
      [...descendants, certificate.checkpoint].forEach((checkpoint, index) => {
        verifyParentLink(descendants[index - 1] ?? proven.checkpoint, checkpoint);
      });
      this.verifyCertificate(certificate);
    } else {
      assertEqual("without history.certificate, the number of descendants", descendants.length, 0);
      const { height } = proven.checkpoint;
      const leaf = hashWithDomain("pawl/history", toBytes(hashCheckpoint(proven.checkpoint)));
      const root = foldPath(leaf, height, this.record.accumulator_size, accumulator_path);
      assertEqual(`the root of checkpoint ${height} and its accumulator_path`, root, this.record.accumulator_root);
    }
    // The ancestry authenticates the checkpoint, whatever the age of its signers.
    new Committee(committee, null).verifyCertificate(proven);
  }

  /** Rule V9: the checkpoint of `proof` is in the history that this chain continues. */
  verifyRecovery(proof: DepositProof, { link, entry_index, transactions_hash, path }: RecoveryProof): void {
    const { checkpoint, checkpoint_hash, signers, signature } = proof.certificate;
    assertValid(!proof.history && proof.handoffs.length === 0, "a proof with recovery has history or handoffs");
    assertValid(
      signers.length === 0 && signature === ZERO_SIGNATURE,
      "a proof with recovery has signers or a signature",
    );
    assertEqual("the hash of recovery.link", hashRecoveryLink(link), this.record.chain_id);
    assertEqual(`certificate ${checkpoint.height}: checkpoint_hash`, checkpoint_hash, hashCheckpoint(checkpoint));
    assertValid(link.tree !== null, "recovery.link has no tree");
    const leaf = hashRecoveredEntry(checkpoint_hash, transactions_hash);
    const root = foldPath(leaf, entry_index, link.tree.entry_count, path);
    assertEqual(`the root of checkpoint ${checkpoint.height} and recovery.path`, root, link.tree.root);
  }

  /** Rule F13. */
  verifyEntry(entry: CheckpointEntry): void {
    verifyCompleteness(entry.certificate.checkpoint, entry.receipts);
    this.verifyCertificate(entry.certificate);
  }

  /** Rule F12. Returns the next term's committee, given this term's last certificate and the next record. */
  verifyHandoff(certificate: Certificate, record: CommitteeRecord): Committee {
    const successor = new Committee(record, this.trustedAt);
    assertEqual("the height of the handoff certificate", certificate.checkpoint.height, this.record.last_height);
    assertEqual("the next record's hash", successor.hash, certificate.checkpoint.next_committee_hash);
    assertEqual("the next record's chain_id", record.chain_id, this.record.chain_id);
    assertValid(
      record.version >= this.record.version,
      `the next record's version is ${record.version}, expected at least ${this.record.version}`,
    );
    assertEqual("the next record's term", record.term, this.record.term + 1n);
    assertEqual("the next record's first_height", record.first_height, this.record.last_height + 1n);
    this.verifyCertificate(certificate);
    return successor;
  }

  /** Rule F4. `fromBytes` throws unless its input is a point of the subgroup. */
  #verifyAggregate(keys: Hex[], message: Hex, signature: Hex): void {
    let keySum = G1.Point.ZERO;
    for (const key of keys) {
      const point = this.#decodedKeys.get(key) ?? G1.Point.fromBytes(toBytes(key));
      this.#decodedKeys.set(key, point);
      assertValid(!point.is0(), "a signer's key is the identity");
      keySum = keySum.add(point);
    }
    const signaturePoint = G2.Point.fromBytes(toBytes(signature));
    assertValid(!keySum.is0() && !signaturePoint.is0(), "the signature or the sum of the keys is the identity");
    assertValid(
      longSignatures.verify(signaturePoint, longSignatures.hash(toBytes(message), CIPHERSUITE), keySum),
      "the pairings differ",
    );
  }
}
