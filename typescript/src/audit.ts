/** Rule F18: verifies any set of objects against one trusted record. */
import type { Hex } from "./codec.js";
import { checkRecordExpiry, Committee, verifyParentLink } from "./committee.js";
import { verifyDraw } from "./draw.js";
import { assertEqual, assertValid, ConflictError } from "./errors.js";
import {
  type Certificate,
  type Checkpoint,
  type CommitteeRecord,
  getParentHash,
  hashCheckpoint,
  hashHeader,
  hashRecord,
  hashStakeTable,
  type Header,
  type RawHeader,
} from "./formats.js";
import type { AuditObject } from "./input.js";
import { verifyCompleteness, verifyPath } from "./receipts.js";

/** Rule F14. `checkpoints` are in ascending order of height. */
function verifyAncestry(checkpoints: Checkpoint[], headers: Map<Hex, Header | RawHeader>): void {
  const unusedHashes = new Set(headers.keys());
  checkpoints.forEach((checkpoint, index) => {
    const earlier = checkpoints[index - 1];
    let hash = checkpoint.pivot_hash;
    for (let height = checkpoint.pivot_height; height > (earlier?.pivot_height ?? 0n); height--) {
      const header = headers.get(hash);
      if (!header && !earlier) break;
      assertValid(header !== undefined, `the header ${hash} at pivot height ${height} is missing`);
      if ("height" in header) assertEqual(`the height of header ${hash}`, header.height, height);
      unusedHashes.delete(hash);
      hash = getParentHash(header);
    }
    assertValid(
      !earlier || hash === earlier.pivot_hash,
      `the pivot of checkpoint ${checkpoint.height} does not descend from the preceding one`,
    );
  });
  const [unusedHash] = unusedHashes;
  assertValid(
    unusedHash === undefined,
    `the header ${String(unusedHash)} is not an ancestor of a certified pivot block`,
  );
}

/** Rules F9, F12 and F15. Returns the trusted committees, and one checkpoint per height in ascending order. */
function verifyCertificates(trusted: Committee, certificates: Certificate[], records: Map<Hex, CommitteeRecord>) {
  const committees = [trusted];
  const checkpoints: Checkpoint[] = [];
  const verifiedKeys = new Set<string>();
  let committee = trusted;
  let previous: Certificate | undefined;
  const followHandoff = () => {
    if (previous?.checkpoint.height !== committee.record.last_height) return;
    const record = records.get(previous.checkpoint.next_committee_hash);
    if (!record || hashRecord(record) === committee.hash) return;
    committee = committee.verifyHandoff(previous, record);
    committees.push(committee);
  };
  for (const certificate of certificates.toSorted((a, b) => Number(a.checkpoint.height - b.checkpoint.height))) {
    const { checkpoint, checkpoint_hash, signers, signature } = certificate;
    if (checkpoint.height > committee.record.last_height) followHandoff();
    // The proofs of one checkpoint repeat its certificate, which needs only one pairing check.
    const key = [hashCheckpoint(checkpoint), checkpoint_hash, signature, ...signers].join();
    if (verifiedKeys.has(key)) continue;
    committee.verifyCertificate(certificate);
    verifiedKeys.add(key);
    if (previous?.checkpoint.height !== checkpoint.height) checkpoints.push(checkpoint);
    else if (previous.checkpoint_hash !== checkpoint_hash) {
      const commonSigners = previous.signers.filter((index) => signers.includes(index));
      const seats = `${committee.countSeats(commonSigners)} of ${committee.seatCount} seats`;
      throw new ConflictError(
        `two certificates conflict at height ${checkpoint.height}: ${seats} signed both (members ${commonSigners.join(", ")})`,
      );
    }
    previous = certificate;
  }
  followHandoff();
  return { committees, checkpoints };
}

export interface AuditResult {
  /** The trusted committee and its successors. */
  committees: Committee[];
  /** The certified checkpoints, in ascending order of height. */
  checkpoints: Checkpoint[];
}

/**
 * Throws an `InvalidError` unless every one of `objects`, in any order, follows from `trustedRecord`.
 * It also throws one if the result relies on signatures, and the record had expired at `trustedAt`.
 */
export function auditObjects(
  trustedRecord: CommitteeRecord,
  objects: AuditObject[],
  trustedAt = new Date(),
): AuditResult {
  const trusted = new Committee(trustedRecord, null);
  const certificates: Certificate[] = [];
  const records = new Map<Hex, CommitteeRecord>();
  const headers = new Map<Hex, Header | RawHeader>();
  for (const object of objects) {
    if (object.kind === "proof") {
      verifyPath(object);
      for (const { certificate, committee } of object.handoffs) {
        certificates.push(certificate);
        records.set(hashRecord(committee), committee);
      }
      if (object.recovery) {
        trusted.verifyRecovery(object, object.recovery);
        continue;
      }
      if (object.history) trusted.verifyHistory(object.certificate, object.history);
      const { certificate } = object.history ?? object;
      if (certificate) certificates.push(certificate);
    } else if ("certificate" in object) certificates.push(object.certificate);
    if (object.kind === "entry") verifyCompleteness(object.certificate.checkpoint, object.receipts);
    if (object.kind === "record") records.set(hashRecord(object.record), object.record);
    if (object.kind === "header") {
      const hash = hashHeader(object.header);
      assertEqual("the hash field of a header", object.claimedHash ?? hash, hash);
      headers.set(hash, object.header);
    }
  }

  const { committees, checkpoints } = verifyCertificates(trusted, certificates, records);
  const trustedHashes = new Set(committees.map((committee) => committee.hash));
  for (const [hash, record] of records)
    assertValid(trustedHashes.has(hash), `no certificate hands off to the record of term ${record.term}`);
  checkpoints.forEach((checkpoint, index) => {
    const parent = checkpoints[index - 1] ?? trusted.getGenesisCheckpoint();
    if (parent?.height === checkpoint.height - 1n) verifyParentLink(parent, checkpoint);
  });
  if (headers.size > 0) verifyAncestry(checkpoints, headers);
  for (const object of objects) {
    if (object.kind !== "table") continue;
    const hash = hashStakeTable(object.table);
    const drawnCommittees = committees.filter(({ record }) => record.stake_table_hash === hash);
    assertValid(drawnCommittees.length > 0, `no trusted record has the stake_table_hash ${hash}`);
    for (const { record } of drawnCommittees) verifyDraw(record, object.table);
  }
  if (checkpoints.length > 0) checkRecordExpiry(trustedRecord, trustedAt);
  return { committees, checkpoints };
}
