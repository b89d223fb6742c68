/** Receipts against a checkpoint's Merkle root. The caller verifies the certificate. */
import { hashWithDomain, type Hex, toBytes } from "./codec.js";
import { assertEqual, assertValid } from "./errors.js";
import { type CheckpointEntry, type DepositProof, hashReceipt, ZERO_HASH } from "./formats.js";

const hashNode = (left: Hex, right: Hex): Hex => hashWithDomain("pawl/node", toBytes(left), toBytes(right));

/** Rule F5. */
function computeMerkleRoot(level: Hex[]): Hex {
  if (level.length <= 1) return level[0] ?? ZERO_HASH;
  return computeMerkleRoot(
    level.flatMap((left, index) => {
      const right = level[index + 1];
      if (index % 2 === 1) return [];
      return right ? hashNode(left, right) : left;
    }),
  );
}

/** Rule F11: the proof's path leads from its receipt to `receipts_root`. */
export function verifyPath(proof: DepositProof): void {
  const { receipt_count, receipts_root } = proof.certificate.checkpoint;
  assertValid(proof.index < receipt_count, `index ${proof.index} is not below receipt_count ${receipt_count}`);
  let node = hashReceipt(proof.receipt);
  let usedCount = 0;
  for (
    let index = proof.index, count = receipt_count;
    count > 1;
    index = Math.floor(index / 2), count = Math.ceil(count / 2)
  ) {
    if (index % 2 === 0 && index + 1 === count) continue;
    const sibling = proof.path[usedCount++];
    assertValid(sibling !== undefined, `path ends after ${proof.path.length} hashes, before the root`);
    node = index % 2 === 1 ? hashNode(sibling, node) : hashNode(node, sibling);
  }
  assertEqual("the length of path", proof.path.length, usedCount);
  assertEqual("the root of the receipt and its path", node, receipts_root);
}

/** Rule F13: the entry has all receipts of its checkpoint, in order. */
export function verifyCompleteness({ certificate: { checkpoint }, receipts }: CheckpointEntry): void {
  assertEqual(`the number of receipts of checkpoint ${checkpoint.height}`, receipts.length, checkpoint.receipt_count);
  assertEqual(
    `the root of the receipts of checkpoint ${checkpoint.height}`,
    computeMerkleRoot(receipts.map(hashReceipt)),
    checkpoint.receipts_root,
  );
}
