// Describes a transaction. Only what has a receipt in a certified checkpoint is shown as final.
import { formatAmount, hasMweb, network } from "./chain.js";
import { describeCreditTime } from "./credit-time.js";
import {
  createBadge,
  createCode,
  createFields,
  createMemo,
  createMoreButton,
  createNote,
  createParagraph,
  formatDuration,
  formatInteger,
  formatTime,
} from "./dom.js";
import { isHealthy } from "./health.js";
import { createDownloads, fetchOutputProofs, fetchProof, fetchReceipts } from "./proofs.js";
import { findItem } from "./rpc.js";

const COINBASE_MATURITY = 100;
const COINBASE_CREDIT_TEXT = `After ${COINBASE_MATURITY} more final blocks, because it is a coinbase`;
const MWEB_TEXT =
  "A payment into or inside MWEB has no receipt, and is never creditable. One from MWEB to an ordinary address " +
  "is credited under the hash of its block's integration transaction, so look up that address.";
const STAKE_TEXT = "Not a deposit: this output locks stake";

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

/**
 * The content only adds details, so a lookup continues without it, also if the enforcing node hangs.
 * Resolves to null if the node lacks it, and to undefined if the call fails.
 */
const findContent = (transaction_hash) =>
  findItem("pawl_getTransactionContent", { transaction_hash }).catch(() => undefined);

/** Returns the transfer or the outputs of `content` that get a receipt. */
const listPayments = (content) => content && (content.outputs ?? (content.recipient ? [content] : []));

/** Returns the `payments` that the lookup shows, and the elements that follow them. */
function selectPayments(payments, { outputIndex, search }) {
  if (outputIndex !== undefined) {
    const selected = payments.filter((payment) => (payment.output_index ?? 0) === outputIndex);
    const note = `This node lists no output ${outputIndex} with a receipt for this hash.`;
    return [selected, selected.length ? [] : [createNote(note)]];
  }
  const hasMore = payments.length > search.limits.outputs;
  return [payments.slice(0, search.limits.outputs), hasMore ? [createMoreButton("outputs", "Show more outputs")] : []];
}

/** The content of a transaction omits what it pays from MWEB. */
const createMwebNotes = () => (hasMweb ? [createNote(MWEB_TEXT)] : []);

/** Says why a transaction has no receipt. Only its content can show that it is not a deposit. */
function describeAbsentPayment(content) {
  if (hasMweb && !content?.outputs.length)
    return "No receipt has this hash. If it pays from MWEB, look up its recipient";
  if (listPayments(content)?.length !== 0) return "Unknown: the node has not given its proof or its content";
  return `Never. Not a deposit: ${network ? "none of its outputs has a receipt" : "it is not a transfer"}`;
}

const describeBlock = (block) =>
  block && [
    createCode(block.hash),
    ` at height ${formatInteger(block.height)}, mined ${formatTime(block.timestamp_ms)}`,
  ];

/** `payment` is a receipt, a transfer's content, or an output. Only an output has an `address`. */
const describePayment = ({ output_index, amount, unconfirmed_amount, recipient, address, memo, is_stake }) =>
  createFields({
    Output: output_index?.toString(),
    Amount: amount && formatAmount(amount),
    "Unconfirmed amount": unconfirmed_amount && formatAmount(unconfirmed_amount),
    [network && !address ? "Script hash" : "Recipient"]: createCode(address ?? recipient),
    Memo: !network && memo && createMemo(memo),
    Purpose: is_stake && STAKE_TEXT,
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

/** Returns the name of the field that dates `payments`. */
const getTimeFieldName = (payments) => (payments.some((payment) => payment.is_stake) ? "Final" : "Creditable");

/** Returns the fields that say when the shown `payments` of a transaction with `content` are creditable. */
function describeExpectation(prediction, payments, content) {
  if (!content) return { Final: prediction, Creditable: "Unknown: the node has not given its content" };
  if (!listPayments(content).length) return { Final: prediction, Creditable: describeAbsentPayment(content) };
  if (content.is_coinbase) return { Final: prediction, Creditable: COINBASE_CREDIT_TEXT };
  return { [payments.length ? getTimeFieldName(payments) : "Final"]: prediction };
}

async function describeUnfinalized(status, transaction, lookup) {
  const { status: state, conflicting_transaction_hash: conflictHash } = transaction;
  const content = await findContent(transaction.transaction_hash);
  const block = await findBlock(transaction.block_hash);
  // Any other transaction is final together with its block. The block can have become final after the first call.
  if (network && block?.is_final && block.checkpoint_height <= transaction.unfinalized_at_height)
    return describeImmatureCoinbase(status, block);
  const [payments, continuation] = selectPayments(listPayments(content) ?? [], lookup);
  return [
    createParagraph(createStatusBadge(state), " ", UNFINALIZED_EXPLANATIONS[state]),
    ...payments.map(describePayment),
    ...continuation,
    createFields({
      Sender: content?.sender && createCode(content.sender),
      Block: describeBlock(block),
      "Conflicts with": conflictHash && [createCode(conflictHash), ", which is final and may make the same payment"],
      ...(state !== "failed" && describeExpectation(predictFinality(status, block), payments, content)),
    }),
    ...(state === "failed" ? [] : createMwebNotes()),
  ];
}

/** Returns the `proofs` that `lookup` shows, their `committee`, and the elements that follow them. */
async function fetchSelectedProofs(status, transaction_hash, lookup) {
  const { proof, committee } = await fetchProof(status, transaction_hash);
  if (!proof) return null;
  const [receipts, continuation] = selectPayments(await fetchReceipts(proof), lookup);
  return { proofs: await fetchOutputProofs(proof, receipts, committee.term), committee, continuation };
}

async function describeFinal(status, transaction, lookup) {
  const { transaction_hash, checkpoint_height, halted_chain_id } = transaction;
  if (network && checkpoint_height === 0)
    return [
      createParagraph(
        createStatusBadge("final"),
        " It precedes the anchor, so only the halted network has its receipts.",
      ),
    ];
  const checkpoint = `checkpoint ${formatInteger(checkpoint_height)}${halted_chain_id ? " of a halted chain" : ""}`;
  // Each part is fetched until it has arrived, and shown only while the node repeats its answer.
  const key = JSON.stringify([transaction, lookup.search.limits.outputs]);
  if (lookup.final?.key !== key) lookup.final = { key };
  const cache = lookup.final;
  cache.selection ??= await fetchSelectedProofs(status, transaction_hash, lookup);
  if (cache.content === undefined) cache.content = await findContent(transaction_hash);
  const { selection, content } = cache;
  const summary = `This node reports it in ${checkpoint}.`;
  if (!selection)
    return [
      createParagraph(summary),
      createFields({ Creditable: describeAbsentPayment(content) }),
      ...createMwebNotes(),
    ];
  const { proofs, committee, continuation } = selection;
  if (!proofs.length) return [createParagraph(summary), ...continuation];
  const { time_ms, pivot_hash, pivot_height } = proofs[0].certificate.checkpoint;
  const payments = proofs.map(({ receipt }) => {
    const output = content?.outputs?.find((output) => output.recipient === receipt.recipient);
    return { ...receipt, address: output?.address, is_stake: output?.is_stake };
  });
  // This node has no later checkpoints of a halted chain.
  cache.creditTime ??= time_ms && !halted_chain_id && (await describeCreditTime(checkpoint_height, time_ms));
  cache.block ??= await findBlock(content?.block_hash);
  return [
    createParagraph(createStatusBadge("final"), ` ${summary}`),
    ...payments.map(describePayment),
    ...continuation,
    createFields({
      Sender: !network && createCode(proofs[0].receipt.sender),
      Block: describeBlock(cache.block) ?? [
        "In or before ",
        createCode(pivot_hash),
        ` at height ${formatInteger(pivot_height)}`,
      ],
      [getTimeFieldName(payments)]: `Since ${cache.creditTime || checkpoint}`,
    }),
    ...createDownloads(proofs, committee),
    ...createMwebNotes(),
  ];
}

/** `transaction` is a result of `pawl_getTransaction`. `lookup` selects its outputs, and caches what is final. */
export const describeTransaction = (status, transaction, lookup) =>
  (transaction.status === "final" ? describeFinal : describeUnfinalized)(status, transaction, lookup);
