// Lists the transfers to an address, from the newest checkpoint back to the oldest.
import { describeCreditTime } from "./credit-time.js";
import {
  createCode,
  createElement,
  createMemo,
  createNote,
  createParagraph,
  createTable,
  formatInteger,
} from "./dom.js";
import { createStatusBadge } from "./lookup-transaction.js";
import { callRpc, findItem } from "./rpc.js";

export const DEPOSITS_PER_PAGE = 20;
/** The search pauses after this long, so that its progress is shown. */
const SEARCH_STEP_MS = 500;

/** `deposits` are all from `newestHeight` back to the position `next`, which is null at the end. */
export const createSearch = () => ({ deposits: [], newestHeight: 0, next: null, limit: DEPOSITS_PER_PAGE });

const getNextPosition = (result) =>
  result.next_height === null ? null : { height: result.next_height, end_index: result.next_end_index };

async function addNewDeposits(search, address) {
  const result = await callRpc("pawl_findDeposits", { address, min_height: search.newestHeight + 1 });
  // After a gap, the earlier results no longer adjoin the new ones.
  if (result.next_height !== null) Object.assign(search, { deposits: [], next: getNextPosition(result) });
  search.deposits.unshift(...result.deposits);
  search.newestHeight = result.checkpoint_height;
}

const hasOlderHistory = (search, status) => search.next?.height >= status.first_retained_height;
const isSearching = (search, status) => hasOlderHistory(search, status) && search.deposits.length < search.limit;

async function addOldDeposits(search, address, status) {
  for (const endMs = performance.now() + SEARCH_STEP_MS; isSearching(search, status) && performance.now() < endMs;) {
    const result = await callRpc("pawl_findDeposits", { address, ...search.next });
    search.deposits.push(...result.deposits);
    search.next = getNextPosition(result);
  }
}

async function describeCoverage(search, status) {
  if (isSearching(search, status))
    return createNote(`Searching checkpoint ${formatInteger(search.next.height)} and older ones…`);
  if (hasOlderHistory(search, status) || search.deposits.length > search.limit)
    return createParagraph(createElement("button", { id: "older-deposits" }, "Show older deposits"));
  const { links } = await callRpc("pawl_getRecovery");
  const chainStart = links.length ? "the recovery of this chain. Look up an earlier one by its hash" : "genesis";
  const start = search.next
    ? `checkpoint ${formatInteger(status.first_retained_height)}, the oldest on this node`
    : chainStart;
  return createNote(`${search.deposits.length ? "No older" : "No final"} deposit since ${start}.`);
}

async function createTransferTable(status, amountHeading, transfers) {
  const describeTime = ({ checkpoint_height, certified_time_ms }) =>
    certified_time_ms
      ? describeCreditTime(status, checkpoint_height, certified_time_ms)
      : checkpoint_height
        ? `checkpoint ${checkpoint_height}`
        : "not yet";
  const createRow = async (transfer) => [
    createStatusBadge(transfer.status ?? "final"),
    formatInteger(transfer.amount ?? transfer.unconfirmed_amount),
    await describeTime(transfer),
    createCode(transfer.transaction_hash),
    createMemo(transfer.memo),
  ];
  const headings = ["Status", amountHeading, "Creditable no later than", "Transaction", "Memo"];
  const rows = [];
  for (const transfer of transfers) rows.push(await createRow(transfer));
  return rows.length ? [createTable(headings, rows)] : [];
}

/** Advances `search`, and returns the elements that show it. */
export async function describeAddress(status, address, search) {
  const transfers = (await findItem("pawl_getUnfinalizedTransfers", { address, limit: DEPOSITS_PER_PAGE })) ?? [];
  await addNewDeposits(search, address);
  await addOldDeposits(search, address, status);
  const account = await findItem("pawl_getAccount", { address, block: "finalized" });
  const finalHashes = new Set(search.deposits.map((deposit) => deposit.transaction_hash));
  const introduction = [
    address.startsWith("0x") && "This node has no transaction with this hash.",
    account
      ? `As an address, its final balance is ${formatInteger(account.balance)}.`
      : "A payment to an address is listed once it is mined, but not a coinbase output that is final and immature.",
  ]
    .filter(Boolean)
    .join(" ");
  return [
    createParagraph(introduction),
    ...(await createTransferTable(
      status,
      "Unconfirmed amount",
      transfers.filter((transfer) => !finalHashes.has(transfer.transaction_hash)),
    )),
    ...(await createTransferTable(status, "Amount", search.deposits.slice(0, search.limit))),
    await describeCoverage(search, status),
  ];
}
