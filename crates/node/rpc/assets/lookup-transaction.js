// Describes a transaction. Only what has a receipt in a certified checkpoint is shown as final.
import { describeCreditTime } from "./credit-time.js";
import {
  createBadge,
  createCode,
  createElement,
  createFields,
  createMemo,
  createNote,
  createParagraph,
  formatDuration,
  formatInteger,
  formatTime,
} from "./dom.js";
import { isHealthy } from "./health.js";
import { callRpc, findItem } from "./rpc.js";

const NOT_FINAL_CODE = 1003;
const MAX_LISTED_OUTPUTS = 20;
const COINBASE_MATURITY = 100;
/** Beside a Bitcoin-family chain, the RPC does not give the content of a transaction without receipts. */
const WORK_CHAIN_CREDIT_TEXT = `Never if it pays into or inside MWEB, after ${COINBASE_MATURITY} more final blocks if it is a coinbase, and otherwise once it is final`;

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

const describeBlock = (block) =>
  block && [
    createCode(block.hash),
    ` at height ${formatInteger(block.height)}, mined ${formatTime(block.timestamp_ms)}`,
  ];

function predictCredit(status, block) {
  if (!isHealthy(status.finality)) return "Not before finality resumes";
  const waitMs = status.confirmation_delay_ms + status.finality_lag_ms;
  if (!block) return `About ${formatDuration(waitMs)} after it is mined`;
  const timeMs = block.timestamp_ms + waitMs;
  if (timeMs <= Date.now()) return "Expected with one of the next checkpoints";
  return `Expected in ${formatDuration(timeMs - Date.now())}, at ${formatTime(timeMs)}, if its block stays`;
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

async function describeUnfinalized(status, { transaction_hash, status: state, block_hash, unfinalized_at_height }) {
  const content = await findItem("pawl_getTransactionContent", { transaction_hash });
  const block = await findBlock(block_hash);
  const workChain = !content && (await findItem("pawl_getWorkChain"));
  // Any other transaction is final together with its block. The block can have become final after the first call.
  if (workChain && block?.is_final && block.checkpoint_height <= unfinalized_at_height)
    return describeImmatureCoinbase(status, block);
  const prediction = state !== "failed" && predictCredit(status, block);
  return [
    createParagraph(createStatusBadge(state), " ", UNFINALIZED_EXPLANATIONS[state]),
    createFields({
      ...(content?.recipient && {
        "Unconfirmed amount": formatInteger(content.unconfirmed_amount),
        Recipient: createCode(content.recipient),
        Memo: createMemo(content.memo),
      }),
      Sender: content && createCode(content.sender),
      Block: describeBlock(block),
      ...(workChain ? { Final: prediction, Creditable: WORK_CHAIN_CREDIT_TEXT } : { Creditable: prediction }),
    }),
  ];
}

/** Returns a proof and the newest record that verifies it, because an old record may have expired. */
async function fetchProof(status, transaction_hash, term = status.term) {
  try {
    const proof = await findItem("pawl_getDepositProof", { transaction_hash, trusted_term: term });
    return { proof, committee: await callRpc("pawl_getCommittee", { height: term * status.term_length + 1 }) };
  } catch (error) {
    // A term's record proves the past only from its first checkpoint on.
    if (error.code !== NOT_FINAL_CODE || term < status.term || !term) throw error;
    return fetchProof(status, transaction_hash, term - 1);
  }
}

/** Returns the proofs of the first outputs of the transaction that `proof` is the first of, and whether it has more. */
async function fetchOutputProofs(proof, trusted_term) {
  const { transaction_hash, output_index } = proof.receipt;
  if (output_index === undefined) return { proofs: [proof], hasMore: false };
  if (proof.recovery) return { proofs: [proof], hasMore: true };
  const page = await callRpc("pawl_getReceipts", { height: proof.certificate.checkpoint.height, index: proof.index });
  const receipts = page.filter((receipt) => receipt.transaction_hash === transaction_hash);
  const fetchOutput = ({ output_index }) =>
    callRpc("pawl_getDepositProof", { transaction_hash, output_index, trusted_term });
  const proofs = await Promise.all(receipts.slice(0, MAX_LISTED_OUTPUTS).map(fetchOutput));
  return { proofs, hasMore: receipts.length > proofs.length };
}

function createDownloads(proofs, committee) {
  const { term } = committee;
  const proofName = `proof-${proofs[0].receipt.transaction_hash.slice(2, 10)}-term-${term}.json`;
  const committeeName = `committee-${committee.chain_id.slice(2, 10)}-term-${term}.json`;
  const createLink = (download, value, text) =>
    createElement("a", { download, href: `data:application/json,${encodeURIComponent(JSON.stringify(value))}` }, text);
  return [
    createParagraph(
      "Download ",
      proofs.length > 1 ? createLink(proofName, proofs, "the proofs") : createLink(proofName, proofs[0], "the proof"),
      " and ",
      createLink(committeeName, committee, `the committee record of term ${formatInteger(term)}`),
      ", and check them offline:",
    ),
    createElement("code", { class: "command" }, `pawl verify --committee ${committeeName} ${proofName}`),
    createNote("Unless you trust this node, take the record of that term from one that you do."),
  ];
}

const describeOutput = ({ receipt: { output_index, amount, recipient, memo } }) =>
  createFields({
    Output: output_index?.toString(),
    Amount: formatInteger(amount),
    Recipient: createCode(recipient),
    Memo: memo && createMemo(memo),
  });

async function describeFinal(status, { transaction_hash, checkpoint_height, halted_chain_id }) {
  const checkpoint = `checkpoint ${formatInteger(checkpoint_height)}${halted_chain_id ? " of a halted chain" : ""}`;
  const { proof, committee } = await fetchProof(status, transaction_hash);
  if (!proof) return [createParagraph(`Not a deposit: this transaction of ${checkpoint} is not a transfer.`)];
  const { proofs, hasMore } = await fetchOutputProofs(proof, committee.term);
  const { time_ms, pivot_hash, pivot_height } = proof.certificate.checkpoint;
  const content = halted_chain_id ? null : await findItem("pawl_getTransactionContent", { transaction_hash });
  // This node has no later checkpoints of a halted chain.
  const creditTime = time_ms && !halted_chain_id && (await describeCreditTime(status, checkpoint_height, time_ms));
  return [
    createParagraph(createStatusBadge("final"), ` This node reports it in ${checkpoint}.`),
    ...proofs.map(describeOutput),
    ...(hasMore ? [createNote("It may have further outputs. Look up a recipient for its own.")] : []),
    createFields({
      Sender: createCode(proof.receipt.sender),
      Block: describeBlock(await findBlock(content?.block_hash)) ?? [
        "In or before ",
        createCode(pivot_hash),
        ` at height ${formatInteger(pivot_height)}`,
      ],
      Creditable: creditTime ? `Since ${creditTime} at the latest` : `Since ${checkpoint}`,
    }),
    ...createDownloads(proofs, committee),
  ];
}

/** `transaction` is a result of `pawl_getTransaction`. */
export const describeTransaction = (status, transaction) =>
  (transaction.status === "final" ? describeFinal : describeUnfinalized)(status, transaction);
