// Fetches the proofs of a final transaction, and offers them for download.
import { createElement, createNote, createParagraph, formatInteger } from "./dom.js";
import { callRpc, findItem } from "./rpc.js";

const NOT_FINAL_CODE = 1003;

/** Returns a proof and the newest record that verifies it, because an old record may have expired. */
export async function fetchProof(status, transaction_hash, term = status.term) {
  try {
    const proof = await findItem("pawl_getDepositProof", { transaction_hash, trusted_term: term });
    return { proof, committee: await callRpc("pawl_getCommittee", { height: term * status.term_length + 1 }) };
  } catch (error) {
    // A term's record proves the past only from its first checkpoint on.
    if (error.code !== NOT_FINAL_CODE || term < status.term || !term) throw error;
    return fetchProof(status, transaction_hash, term - 1);
  }
}

/** Returns the receipts of the transaction that `proof` is the first of. */
export async function fetchReceipts({ receipt, index, recovery, certificate: { checkpoint } }) {
  if (receipt.output_index === undefined || recovery) return [receipt];
  const receipts = [];
  while (index + receipts.length < checkpoint.receipt_count) {
    const page = await callRpc("pawl_getReceipts", { height: checkpoint.height, index: index + receipts.length });
    receipts.push(...page.filter(({ transaction_hash }) => transaction_hash === receipt.transaction_hash));
    if (page.at(-1)?.transaction_hash !== receipt.transaction_hash) break;
  }
  return receipts;
}

/** Returns the proof of each of `receipts`, which are of the same transaction as `proof`. */
export function fetchOutputProofs(proof, receipts, trusted_term) {
  const fetchOutput = ({ transaction_hash, output_index }) =>
    output_index === proof.receipt.output_index
      ? proof
      : callRpc("pawl_getDepositProof", { transaction_hash, output_index, trusted_term });
  return Promise.all(receipts.map(fetchOutput));
}

export function createDownloads(proofs, committee) {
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
