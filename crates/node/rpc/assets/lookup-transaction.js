// Describes a transaction. Only what has a receipt in a certified checkpoint is shown as final.
import { formatAmount, hasMweb, network } from "./chain.js";
import { describeCreditTime } from "./credit-time.js";
import {
  createBadge,
  createCode,
  createFields,
  createMemo,
  createNote,
  createParagraph,
  formatDuration,
  formatInteger,
  formatTime,
} from "./dom.js";
import { isHealthy } from "./health.js";
import { createDownloads, fetchOutputProofs, fetchProof, MAX_LISTED_OUTPUTS } from "./proofs.js";
import { findItem } from "./rpc.js";

const COINBASE_MATURITY = 100;
const COINBASE_CREDIT_TEXT = `After ${COINBASE_MATURITY} more final blocks, because it is a coinbase`;
const MWEB_TEXT = "A payment into or inside MWEB has no receipt, and is never creditable.";
const FURTHER_OUTPUTS_TEXT = "It may have further outputs. Look up a recipient for its own.";

const UNFINALIZED_EXPLANATIONS = {
  pending: "Do not credit. It is in no block yet, and may never be.",
  mined: "Do not credit. It is in a block that a fork can still replace.",
  failed: "Do not credit. It has no effect, and never will.",
};

export const createStatusBadge = (state) =>
  state === "final"
    ? createBadge("final", "final")
    : createBadge(state === "failed" ? "refused" : "unfinalized", `not final: ${state}`);

const findBlock = (hash) => hash && findItem("pawl_getBlock", { block: hash, allow_stale: true });

/** The content only adds details, so a lookup continues without it, also if the enforcing node hangs. */
const findContent = (transaction_hash) =>
  findItem("pawl_getTransactionContent", { transaction_hash }).catch(() => null);

const describeBlock = (block) =>
  block && [
    createCode(block.hash),
    ` at height ${formatInteger(block.height)}, mined ${formatTime(block.timestamp_ms)}`,
  ];

/** `payment` is a receipt, a transfer's content, or an output. Only an output has an `address`. */
const describePayment = ({ output_index, amount, unconfirmed_amount, recipient, address, memo }) =>
  createFields({
    Output: output_index?.toString(),
    Amount: amount && formatAmount(amount),
    "Unconfirmed amount": unconfirmed_amount && formatAmount(unconfirmed_amount),
    [network && !address ? "Script hash" : "Recipient"]: createCode(address ?? recipient),
    Memo: !network && memo && createMemo(memo),
  });

function predictFinality(status, block) {
  if (status.work_chain?.is_activated === false) return "Not before the activation";
  if (!isHealthy(status.finality)) return "Not before finality resumes";
  const waitMs = status.confirmation_delay_ms + status.finality_lag_ms;
  if (!block) return `About ${formatDuration(waitMs)} after it is mined`;
  const timeMs = block.timestamp_ms + waitMs;
  if (timeMs <= status.time_ms) return "Expected with one of the next checkpoints";
  const condition = `if its block stays${network ? " and has enough confirmations" : ""}`;
  return `Expected in ${formatDuration(timeMs - status.time_ms)}, at ${formatTime(timeMs)}, ${condition}`;
}

function describeImmatureCoinbase(status, block) {
  const height = block.height + COINBASE_MATURITY;
  const remainingCount = height - Math.max(status.finalized_height, block.height);
  return [
    createParagraph(
      createBadge("unfinalized", "immature coinbase"),
      " Do not credit yet. Its block is final, but its outputs have no receipts until they mature.",
    ),
    createFields({
      Block: describeBlock(block),
      Creditable: `Once height ${formatInteger(height)} is final, ${remainingCount} above the final height`,
    }),
  ];
}

/** Returns the fields that say when a transaction with `payments` is creditable. Those are null if unknown. */
function describeExpectation(prediction, payments, isCoinbase) {
  if (payments?.length && !isCoinbase) return { Creditable: prediction };
  if (payments?.length) return { Final: prediction, Creditable: COINBASE_CREDIT_TEXT };
  const nonDeposit = `Never. Not a deposit: ${network ? "none of its outputs has a receipt" : "it is not a transfer"}`;
  return { Final: prediction, Creditable: payments ? nonDeposit : "Unknown: the node has not given its content" };
}

async function describeUnfinalized(status, transaction) {
  const { status: state, conflicting_transaction_hash: conflictHash } = transaction;
  const content = await findContent(transaction.transaction_hash);
  const block = await findBlock(transaction.block_hash);
  // Any other transaction is final together with its block. The block can have become final after the first call.
  if (network && block?.is_final && block.checkpoint_height <= transaction.unfinalized_at_height)
    return describeImmatureCoinbase(status, block);
  const payments = content && (content.outputs ?? (content.recipient ? [content] : []));
  return [
    createParagraph(createStatusBadge(state), " ", UNFINALIZED_EXPLANATIONS[state]),
    ...(payments ?? []).slice(0, MAX_LISTED_OUTPUTS).map(describePayment),
    ...(payments?.length > MAX_LISTED_OUTPUTS ? [createNote(FURTHER_OUTPUTS_TEXT)] : []),
    createFields({
      Sender: content?.sender && createCode(content.sender),
      Block: describeBlock(block),
      "Conflicts with": conflictHash && [createCode(conflictHash), ", which is final and may make the same payment"],
      ...(state !== "failed" && describeExpectation(predictFinality(status, block), payments, content?.is_coinbase)),
    }),
    ...(hasMweb && state !== "failed" ? [createNote(MWEB_TEXT)] : []),
  ];
}

async function describeFinal(status, { transaction_hash, checkpoint_height, halted_chain_id }) {
  if (network && checkpoint_height === 0)
    return [createParagraph(createStatusBadge("final"), " It precedes the anchor, so only the halted network has its receipts.")];
  const checkpoint = `checkpoint ${formatInteger(checkpoint_height)}${halted_chain_id ? " of a halted chain" : ""}`;
  const { proof, committee } = await fetchProof(status, transaction_hash);
  const kind = network ? "has no output with a receipt" : "is not a transfer";
  if (!proof) return [createParagraph(`Not a deposit: this transaction of ${checkpoint} ${kind}.`)];
  const { proofs, hasMore } = await fetchOutputProofs(proof, committee.term);
  const { time_ms, pivot_hash, pivot_height } = proof.certificate.checkpoint;
  const content = await findContent(transaction_hash);
  const findAddress = ({ recipient }) => content?.outputs?.find((output) => output.recipient === recipient)?.address;
  // This node has no later checkpoints of a halted chain.
  const creditTime = time_ms && !halted_chain_id && (await describeCreditTime(checkpoint_height, time_ms));
  return [
    createParagraph(createStatusBadge("final"), ` This node reports it in ${checkpoint}.`),
    ...proofs.map(({ receipt }) => describePayment({ ...receipt, address: findAddress(receipt) })),
    ...(hasMore ? [createNote(FURTHER_OUTPUTS_TEXT)] : []),
    createFields({
      Sender: !network && createCode(proof.receipt.sender),
      Block: describeBlock(await findBlock(content?.block_hash)) ?? [
        "In or before ",
        createCode(pivot_hash),
        ` at height ${formatInteger(pivot_height)}`,
      ],
      Creditable: `Since ${creditTime || checkpoint}`,
    }),
    ...createDownloads(proofs, committee),
  ];
}

/** `transaction` is a result of `pawl_getTransaction`. */
export const describeTransaction = (status, transaction) =>
  (transaction.status === "final" ? describeFinal : describeUnfinalized)(status, transaction);
