/** Rule F5: the Merkle tree of a checkpoint's receipts and of a record's accumulator. */
import { hashWithDomain, type Hex, toBytes } from "./codec.js";
import { assertEqual, assertValid } from "./errors.js";
import { ZERO_HASH } from "./formats.js";

const hashNode = (left: Hex, right: Hex): Hex => hashWithDomain("pawl/node", toBytes(left), toBytes(right));

/** Returns the root of the tree whose leaves are `level`. */
export function computeMerkleRoot(level: Hex[]): Hex {
  if (level.length <= 1) return level[0] ?? ZERO_HASH;
  return computeMerkleRoot(
    level.flatMap((left, index) => {
      const right = level[index + 1];
      if (index % 2 === 1) return [];
      return right ? hashNode(left, right) : left;
    }),
  );
}

/** Returns the root to which `path` leads from `leaf`. Throws an `InvalidError` unless `path` fits the tree's shape. */
export function foldPath(leaf: Hex, leafIndex: bigint, leafCount: bigint, path: Hex[]): Hex {
  assertValid(leafIndex < leafCount, `leaf index ${leafIndex} is not below the leaf count ${leafCount}`);
  let node = leaf;
  let usedCount = 0;
  for (let index = leafIndex, count = leafCount; count > 1n; index /= 2n, count = (count + 1n) / 2n) {
    if (index % 2n === 0n && index + 1n === count) continue;
    const sibling = path[usedCount++];
    assertValid(sibling !== undefined, `the Merkle path ends after ${path.length} hashes, before the root`);
    node = index % 2n === 1n ? hashNode(sibling, node) : hashNode(node, sibling);
  }
  assertEqual("the length of the Merkle path", path.length, usedCount);
  return node;
}
