// Lists the transfers to an address, from the newest checkpoint back to the oldest.
import { formatAmount, network } from "./chain.js";
import { describeCreditTime } from "./credit-time.js";
import {
  createButton,
  createCode,
  createMemo,
  createMoreButton,
  createNote,
  createParagraph,
  createTable,
  formatInteger,
} from "./dom.js";
import { createStatusBadge } from "./lookup-transaction.js";
import { callRpc } from "./rpc.js";

const ROWS_PER_PAGE = 20;
/** The greatest `limit` of `pawl_getUnfinalizedTransfers`. */
const MAX_UNFINALIZED_COUNT = 1000;
/** The search pauses after this long, so that its progress is shown. */
const SEARCH_STEP_MS = 500;

/** `deposits` are all from `newestHeight` back to the position `next`, which is null at the end. */
export const createSearch = () => ({
  deposits: [],
  newestHeight: 0,
  next: null,
  limits: { final: ROWS_PER_PAGE, unfinalized: ROWS_PER_PAGE, outputs: ROWS_PER_PAGE },
});

/** `list` is the `data-list` of the button that asks for more rows. */
export function extendSearch(search, list) {
  search.limits[list] += ROWS_PER_PAGE;
}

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
const isSearching = (search, status) => hasOlderHistory(search, status) && search.deposits.length < search.limits.final;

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
  if (hasOlderHistory(search, status) || search.deposits.length > search.limits.final)
    return createMoreButton("final", "Show older deposits");
  const { links } = await callRpc("pawl_getRecovery");
  const chainStart = links.length ? "the recovery of this chain. Look up an earlier one by its hash" : "genesis";
  const start = search.next
    ? `checkpoint ${formatInteger(status.first_retained_height)}, the oldest on this node`
    : chainStart;
  return createNote(`${search.deposits.length ? "No older" : "No final"} deposit since ${start}.`);
}

const createProofButton = ({ transaction_hash, output_index }) =>
  output_index === undefined
    ? "not yet"
    : createButton({ "data-query": `${transaction_hash}:${output_index}` }, `Output ${output_index}`);

/** Beside a Bitcoin-family chain, a memo is not written by the payer, and each output has its own proof. */
function createTransferTable(amountHeading, transfers, times) {
  const createRow = (transfer, index) => [
    createStatusBadge(transfer.status ?? "final"),
    formatAmount(transfer.amount ?? transfer.unconfirmed_amount),
    times?.[index] ?? "not yet",
    createCode(transfer.transaction_hash),
    network ? createProofButton(transfer) : createMemo(transfer.memo),
  ];
  const headings = ["Status", amountHeading, "Creditable since", "Transaction", network ? "Proof" : "Memo"];
  return transfers.length ? [createTable(headings, transfers.map(createRow))] : [];
}

async function describeDeposits(search) {
  const deposits = search.deposits.slice(0, search.limits.final);
  const times = [];
  for (const { checkpoint_height: height, certified_time_ms: timeMs } of deposits)
    times.push(timeMs ? await describeCreditTime(height, timeMs) : `checkpoint ${formatInteger(height)}`);
  return createTransferTable("Amount", deposits, times);
}

/** `transfers` precede the final deposits of `search`, so some of them can be among those. */
function describeUnfinalized(search, transfers, limit) {
  const finalHashes = new Set(search.deposits.map((deposit) => deposit.transaction_hash));
  const rows = transfers.slice(0, limit).filter((transfer) => !finalHashes.has(transfer.transaction_hash));
  const table = createTransferTable("Unconfirmed amount", rows);
  if (transfers.length > limit) return [...table, createMoreButton("unfinalized", "Show more unfinalized transfers")];
  const note = `Unfinalized transfers found: ${formatInteger(rows.length)}. That search is bounded; look up a missing one by its hash.`;
  return [...table, createNote(note)];
}

/** Advances `search`, and returns the elements that show it. */
export async function describeAddress(status, address, search) {
  // A click can raise `search.limits` before the node answers.
  const rowLimit = search.limits.unfinalized;
  const limit = Math.min(rowLimit + 1, MAX_UNFINALIZED_COUNT);
  const transfers = await callRpc("pawl_getUnfinalizedTransfers", { address, limit });
  await addNewDeposits(search, address);
  await addOldDeposits(search, address, status);
  const introduction = network
    ? "A payment to an address is listed once it is mined, but not a coinbase output that is final and immature."
    : `As an address, its final balance is ${formatAmount((await callRpc("pawl_getAccount", { address })).balance)}.`;
  return [
    createParagraph(introduction),
    ...describeUnfinalized(search, transfers, rowLimit),
    ...(await describeDeposits(search)),
    await describeCoverage(search, status),
  ];
}
