import { bls12_381 } from "@noble/curves/bls12-381.js";
import { type Hex, MAX_SEAT_COUNT, toBytes, verifySignerIndexes } from "./codec.js";
import { assertEqual, assertValid, getMessage, InvalidError } from "./errors.js";
import {
  type Certificate,
  type Checkpoint,
  type CheckpointEntry,
  type CommitteeRecord,
  type DepositProof,
  FORMAT_VERSION,
  hashCheckpoint,
  hashRecord,
  ZERO_HASH,
} from "./formats.js";
import { verifyCompleteness, verifyPath } from "./receipts.js";

const CIPHERSUITE = "BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_";
const { G1, G2, longSignatures } = bls12_381;

/** Rule F6. */
function verifyRecord({ version, members, seat_holders, cohort_size }: CommitteeRecord): void {
  const seatCount = seat_holders.length;
  assertEqual("the record's version", version, FORMAT_VERSION);
  assertValid(
    seatCount >= 1 && seatCount <= MAX_SEAT_COUNT,
    `seat_holders has ${seatCount} entries, expected 1 to ${MAX_SEAT_COUNT}`,
  );
  assertValid(
    cohort_size >= 1 && cohort_size <= seatCount,
    `cohort_size is ${cohort_size}, expected 1 to ${seatCount}`,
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

/** A well-formed committee record. Every `verify` method throws an `InvalidError` if its input is invalid. */
export class Committee {
  readonly hash: Hex;
  readonly seatCount: number;
  readonly quorum: number;
  /** Decompression and the subgroup check dominate verification, so each key is decoded once. */
  readonly #decodedKeys = new Map<Hex, typeof G1.Point.BASE>();

  /** Throws an `InvalidError` unless `record` is well-formed. */
  constructor(readonly record: CommitteeRecord) {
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
      version: FORMAT_VERSION,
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
      vrf_proof: `0x${"00".repeat(96)}`,
      seed: chain_id,
      participation: null,
      required_block: null,
    };
  }

  /** Rule F9. */
  verifyCertificate({ checkpoint, checkpoint_hash, signers, signature }: Certificate): void {
    const { chain_id, first_height, last_height, members } = this.record;
    const name = `certificate ${checkpoint.height}`;
    assertEqual(`${name}: version`, checkpoint.version, FORMAT_VERSION);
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
  }

  /** Rule F11. */
  verifyDepositProof(proof: DepositProof): void {
    verifyPath(proof);
    this.verifyCertificate(proof.certificate);
  }

  /** Rule F13. */
  verifyEntry(entry: CheckpointEntry): void {
    verifyCompleteness(entry);
    this.verifyCertificate(entry.certificate);
  }

  /** Rule F12. Returns the next term's committee, given this term's last certificate and the next record. */
  verifyHandoff(certificate: Certificate, record: CommitteeRecord): Committee {
    const successor = new Committee(record);
    assertEqual("the height of the handoff certificate", certificate.checkpoint.height, this.record.last_height);
    assertEqual("the next record's hash", successor.hash, certificate.checkpoint.next_committee_hash);
    assertEqual("the next record's chain_id", record.chain_id, this.record.chain_id);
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
