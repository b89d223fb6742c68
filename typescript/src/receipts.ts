/** Receipts against a checkpoint's Merkle root. The caller verifies the certificate. */
import { assertEqual } from "./errors.js";
import { type Checkpoint, type DepositProof, hashReceipt, type Receipt } from "./formats.js";
import { computeMerkleRoot, foldPath } from "./merkle.js";

/** Rule F11: the proof's path leads from its receipt to `receipts_root`. */
export function verifyPath({ receipt, index, path, certificate: { checkpoint } }: DepositProof): void {
  const root = foldPath(hashReceipt(receipt), BigInt(index), BigInt(checkpoint.receipt_count), path);
  assertEqual("the root of the receipt and its path", root, checkpoint.receipts_root);
}

/** Rule F13: `receipts` are all those of `checkpoint`, in order. */
export function verifyCompleteness(checkpoint: Checkpoint, receipts: Receipt[]): void {
  assertEqual(`the number of receipts of checkpoint ${checkpoint.height}`, receipts.length, checkpoint.receipt_count);
  assertEqual(
    `the root of the receipts of checkpoint ${checkpoint.height}`,
    computeMerkleRoot(receipts.map(hashReceipt)),
    checkpoint.receipts_root,
  );
}
