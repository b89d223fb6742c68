// Looks up a transaction or a recipient. Only what has a receipt in a certified checkpoint is shown as final.
import { createElement, createTable, formatInteger, getElement, setChildren } from "./dom.js";
import { callRpc, NOT_FOUND_CODE } from "./rpc.js";

/** A recipient's final deposits are searched in this many checkpoints, because a search from genesis scans the ledger. */
const SEARCHED_CHECKPOINT_COUNT = 100;
const MAX_LISTED_TRANSFERS = 20;

const UNFINALIZED_EXPLANATIONS = {
  pending: "Do not credit. It is in no block yet, and may never be.",
  mined: "Do not credit. It is in a block that a fork can still replace.",
  failed: "Do not credit. It has no effect, and never will.",
};

let lookup = null;
let status = null;

const createParagraph = (...children) => createElement("p", {}, ...children);
const createCode = (text) => createElement("code", {}, text);
const createFinalBadge = () => createElement("strong", { class: "badge final" }, "final");
const createUnfinalizedBadge = (state) =>
  createElement("strong", { class: `badge ${state === "failed" ? "refused" : "unfinalized"}` }, `not final: ${state}`);

/** Quotes a memo, and escapes the characters that could hide or reorder text. */
function createMemo(memo) {
  const text = JSON.stringify(memo).replace(
    /[\p{Cc}\p{Cf}\p{Zl}\p{Zp}]/gu,
    (character) => `\\u{${character.codePointAt(0).toString(16)}}`,
  );
  return createElement("bdi", { class: "memo" }, createCode(text));
}

/** Resolves to null if the node answers that it has no such item. */
async function findItem(method, params) {
  try {
    return await callRpc(method, params);
  } catch (error) {
    if (error.code === NOT_FOUND_CODE) return null;
    throw error;
  }
}

async function describeTransaction(current, transaction) {
  if (transaction.status !== "final") {
    return [
      createParagraph(createUnfinalizedBadge(transaction.status), " ", UNFINALIZED_EXPLANATIONS[transaction.status]),
    ];
  }
  const proof = await findItem("pawl_getDepositProof", { transaction_hash: current.hex });
  const checkpoint = `checkpoint ${formatInteger(transaction.checkpoint_height)}`;
  if (!proof) return [createParagraph(`Not a deposit: this transaction of ${checkpoint} is not a transfer.`)];
  const { amount, recipient, sender, memo } = proof.receipt;
  const link = createElement(
    "a",
    { download: "proof.json", href: `data:application/json,${encodeURIComponent(JSON.stringify(proof))}` },
    "Download the proof",
  );
  const fields = {
    Amount: formatInteger(amount),
    Recipient: createCode(recipient),
    Sender: createCode(sender),
    Memo: createMemo(memo),
  };
  current.finalContent = [
    createParagraph(
      createFinalBadge(),
      ` This node reports it in ${checkpoint}. `,
      link,
      " and check it with ",
      createCode("pawl verify"),
      ".",
    ),
    createElement(
      "dl",
      {},
      ...Object.entries(fields).flatMap(([name, value]) => [
        createElement("dt", {}, name),
        createElement("dd", {}, value),
      ]),
    ),
  ];
  return current.finalContent;
}

/** Adds the recipient's deposits from the checkpoints that `current` has not searched yet. */
async function searchCheckpoints(current, newestHeight) {
  if (!current.search || newestHeight - current.search.nextHeight >= SEARCHED_CHECKPOINT_COUNT) {
    const firstHeight = Math.max(1, newestHeight - SEARCHED_CHECKPOINT_COUNT + 1);
    current.search = { firstHeight, nextHeight: firstHeight, deposits: [] };
  }
  const { search } = current;
  while (search.nextHeight <= newestHeight && current === lookup) {
    for (const { certificate, receipts } of (await callRpc("pawl_getCheckpoints", { height: search.nextHeight }))
      .checkpoints) {
      const { height, receipt_count } = certificate.checkpoint;
      while (receipts.length < receipt_count)
        receipts.push(...(await callRpc("pawl_getReceipts", { height, index: receipts.length })));
      const deposits = receipts.filter((receipt) => receipt.recipient === current.hex).reverse();
      search.deposits = [...deposits, ...search.deposits].slice(0, MAX_LISTED_TRANSFERS);
      search.nextHeight = height + 1;
    }
  }
  return search;
}

async function describeRecipient(current) {
  const address = current.hex;
  const transfers = await callRpc("pawl_getUnfinalizedTransfers", { address, limit: MAX_LISTED_TRANSFERS });
  const { firstHeight, deposits } = await searchCheckpoints(current, status.checkpoint_height);
  const { balance } = await callRpc("pawl_getAccount", { address, block: "finalized" });
  const createTransferTable = (amountHeading, items, createBadge) => {
    const createRow = (item) => [
      createBadge(item.status),
      createCode(item.transaction_hash),
      formatInteger(item.amount ?? item.unconfirmed_amount),
      createMemo(item.memo),
    ];
    return items.length ? [createTable(["Status", "Transaction", amountHeading, "Memo"], items.map(createRow))] : [];
  };
  const unfinalized = transfers.filter(
    (transfer) => !deposits.some((deposit) => deposit.transaction_hash === transfer.transaction_hash),
  );
  return [
    createParagraph(`No transaction has this hash. As an address, its final balance is ${formatInteger(balance)}.`),
    ...createTransferTable("Unconfirmed amount", unfinalized, createUnfinalizedBadge),
    ...createTransferTable("Amount", deposits, createFinalBadge),
    createElement(
      "p",
      { class: "muted" },
      `Up to ${MAX_LISTED_TRANSFERS} transfers of each kind are listed, the final ones from checkpoint ${formatInteger(firstHeight)} on. Look up an older one by its hash.`,
    ),
  ];
}

async function describeLookup(current) {
  if (status?.finality === "conflict") throw new Error("the node has seen conflicting certificates");
  if (current.finalContent) return current.finalContent;
  const transaction = await findItem("pawl_getTransaction", { transaction_hash: current.hex });
  return transaction ? describeTransaction(current, transaction) : describeRecipient(current);
}

/** Repeats the current lookup, if there is one. */
export async function updateLookup(newestStatus) {
  status = newestStatus;
  const current = lookup;
  if (!current || current.isRunning || !status) return;
  current.isRunning = true;
  const content = await describeLookup(current).catch((error) => [
    createParagraph(createUnfinalizedBadge("unknown"), ` Do not credit. The lookup failed: ${error.message}.`),
  ]);
  current.isRunning = false;
  // The answer to an earlier query must never appear under a later one.
  if (current === lookup) setChildren("lookup-result", ...content.map((element) => element.cloneNode(true)));
}

getElement("query").addEventListener("input", () => {
  lookup = null;
  setChildren("lookup-result");
});

getElement("lookup").addEventListener("submit", (event) => {
  event.preventDefault();
  const digits = /^(?:0x)?([0-9a-f]{64})$/.exec(getElement("query").value.trim().toLowerCase())?.[1];
  lookup = digits ? { hex: `0x${digits}` } : null;
  setChildren(
    "lookup-result",
    createParagraph(
      lookup ? "Looking up…" : "Expected a transaction hash or an address: 0x and 64 hexadecimal digits.",
    ),
  );
  updateLookup(status);
});
