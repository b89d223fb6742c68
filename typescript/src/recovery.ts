/** Rules V7 and V8: the deposits of the halted chains that a recovered chain continues. */
import { createReadStream } from "node:fs";
import { addDefault, createStructCodec, createVectorCodec, hash, type Hex } from "./codec.js";
import { advanceCursor, type Cursor } from "./cursor.js";
import { assertEqual, assertValid, RecoveryError } from "./errors.js";
import {
  Checkpoint,
  hashCheckpoint,
  hashRecoveredEntry,
  hashRecoveredTransactions,
  hashRecoveryLink,
  type Receipt,
  ReceiptList,
  RecoveryLink,
} from "./formats.js";
import { getField, parseJson } from "./json.js";
import { computeMerkleRoot } from "./merkle.js";
import { verifyCompleteness } from "./receipts.js";

const Entry = createStructCodec({
  checkpoint: Checkpoint,
  receipts: ReceiptList,
  transaction_hashes: addDefault(createVectorCodec(hash), []),
});

/** Splits a file only at line feeds. `readline` of Node.js 24 also splits at U+2028, which a memo can contain. */
async function* splitLines(path: string): AsyncGenerator<string, void> {
  let line = "";
  for await (const chunk of createReadStream(path, "utf8") as AsyncIterable<string>) {
    const [lineEnd = "", ...nextLines] = chunk.split("\n");
    line += lineEnd;
    for (const nextLine of nextLines) {
      yield line;
      line = nextLine;
    }
  }
  yield line;
}

/** Yields the links of a history file, and its entries with their complete receipts. */
async function* readLines(path: string) {
  let lineNumber = 0;
  for await (const text of splitLines(path)) {
    const name = `${path}:${++lineNumber}`;
    // `trim` also removes a byte order mark.
    if (text.trim() === "") continue;
    const json = parseJson(text.trim());
    if (getField(json, "link") !== null) {
      yield RecoveryLink.decode(getField(json, "link"), `${name}: link`);
      continue;
    }
    const entry = Entry.decode(getField(json, "entry"), `${name}: entry`);
    verifyCompleteness(entry.checkpoint, entry.receipts);
    yield { ...entry, checkpoint_hash: hashCheckpoint(entry.checkpoint) };
  }
}

/** Rule V7. Returns the first link and the checkpoint hashes of the file, or throws unless it is valid for `chainId`. */
async function verifyHistoryFile(
  path: string,
  chainId: Hex,
): Promise<{ firstLink: RecoveryLink; checkpointHashes: Hex[] }> {
  const checkpointHashes: Hex[] = [];
  const leaves: Hex[] = [];
  let link: RecoveryLink | undefined;
  let firstLink: RecoveryLink | undefined;
  let height = 0n;
  for await (const line of readLines(path)) {
    if ("point" in line) {
      const { chain_id, checkpoint_height, checkpoint_hash } = line.point;
      if (link) assertEqual(`${path}: the chain_id of a point`, chain_id, hashRecoveryLink(link));
      assertEqual(`${path}: the height of a point`, checkpoint_height, height);
      if (height > 0n) assertEqual(`${path}: the hash of a point`, checkpoint_hash, checkpointHashes.at(-1) ?? "");
      firstLink ??= line;
      [link, height] = [line, 0n];
      continue;
    }
    assertEqual(`${path}: the height of an entry`, line.checkpoint.height, ++height);
    if (height > 1n)
      assertEqual(
        `${path}: parent_hash of entry ${height}`,
        line.checkpoint.parent_hash,
        checkpointHashes.at(-1) ?? "",
      );
    checkpointHashes.push(line.checkpoint_hash);
    leaves.push(hashRecoveredEntry(line.checkpoint_hash, hashRecoveredTransactions(line.transaction_hashes)));
  }
  assertValid(link !== undefined && height === 0n, `${path} does not end with a link`);
  assertEqual(`${path}: the hash of the last link`, hashRecoveryLink(link), chainId);
  if (link.tree) assertEqual(`${path}: the root of the entries`, computeMerkleRoot(leaves), link.tree.root);
  return { firstLink: firstLink ?? link, checkpointHashes };
}

/**
 * Rule V8. Yields each checkpoint of the history file that follows `cursor`, or all of them if that has no
 * `parent_hash`. It yields nothing before the whole file is verified against `chainId`, and holds no receipts in memory.
 */
export async function* readRecoveredCheckpoints(
  path: string,
  chainId: Hex,
  cursor: Cursor,
  firstChainId?: Hex,
): AsyncGenerator<{ receipts: Receipt[]; cursor: Cursor & { parent_hash: Hex } }, void> {
  const { firstLink, checkpointHashes } = await verifyHistoryFile(path, chainId);
  const { chain_id } = firstLink.point;
  // A link of release 0.2.0 has no tree, and does not show whether another chain preceded its own.
  const isFirstChain = firstChainId !== undefined && hash.decode(firstChainId, "firstChainId") === chain_id;
  if (cursor.parent_hash === null && !firstLink.tree && !isFirstChain)
    throw new RecoveryError(
      `release 0.2.0 wrote the start of ${path}, and omitted any chain before ${chain_id}: ` +
        "prepend the history.jsonl of each earlier recovery, and pass the id of the original chain as firstChainId",
    );
  const firstIndex = cursor.parent_hash === null ? 0 : checkpointHashes.indexOf(cursor.parent_hash) + 1;
  if (cursor.parent_hash !== null && firstIndex === 0)
    throw new RecoveryError(
      `${path} lacks checkpoint ${cursor.next_height - 1n} of the cursor, so some delivered deposits may be lost: ` +
        "read the history without a cursor, and reverse the credits that it lacks",
    );
  let index = 0;
  for await (const line of readLines(path)) {
    if ("point" in line) continue;
    assertValid(line.checkpoint_hash === checkpointHashes[index], `${path} changed while it was read`);
    if (index++ >= firstIndex) yield { receipts: line.receipts, cursor: advanceCursor(cursor, line) };
  }
  assertValid(index === checkpointHashes.length, `${path} was truncated while it was read`);
}
