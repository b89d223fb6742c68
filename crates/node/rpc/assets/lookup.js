// Looks up a transaction, an address or a signer's key, and repeats that with each status.
import { formatAmount, network, resetState } from "./chain.js";
import { summarizeMember } from "./committee.js";
import {
  createBadge,
  createCode,
  createFields,
  createParagraph,
  formatInteger,
  getElement,
  setChildren,
} from "./dom.js";
import { createSearch, describeAddress, extendSearch } from "./lookup-address.js";
import { describeTransaction } from "./lookup-transaction.js";
import { findItem } from "./rpc.js";

/** By error code, why the node cannot tell whether a hash is that of a transaction. */
const UNKNOWN_HASH_REASONS = {
  1007: "it may be in history that this node has pruned",
  1014: "it may be in history from before a recovery, which this node lacks",
  1015: "it may be in a block that this node has yet to read",
};
const INVALID_PARAMETER_CODE = -32602;
const KEY_DIGIT_COUNT = 96;
/** Base58Check or Bech32. Only the node knows the formats of its chain. */
const WORK_CHAIN_ADDRESS = /^(?!0x|[0-9a-f]*$)[0-9a-z]{26,130}$/i;
/** The scheme and the parameters of a payment request (BIP 21). */
const PAYMENT_URI = /^[a-z]+:(?:\/\/)?([^?]*)(?:\?.*)?$/i;
const CONFLICT_TEXT = " The node has seen conflicting certificates. Credit nothing, whatever another node says.";
/** What a paste from a log, a spreadsheet or a chat adds. */
const STRAY_CHARACTERS = /[\s\p{Cf}\p{Pi}\p{Pf}"'`„<>()[\],;.]/gu;

let lookup = null;
let status = null;

const describeExpectedQuery = () =>
  createParagraph(
    network
      ? `Expected an address of ${network}, a transaction hash with an optional :OUTPUT, or a signer's key.`
      : "Expected a transaction hash or an address (64 hexadecimal digits), or a signer's key (96).",
  );

async function describeSigner(public_key) {
  const stake =
    (await findItem("pawl_getStake", { public_key })) ?? (await findItem("pawl_getLockedStake", { public_key }));
  if (!stake) return [createParagraph("This is a signer's key, and it has no final stake.")];
  const conditions = [
    (stake.is_forfeited || stake.is_excluded) && "Excluded for signing twice",
    stake.release_term && `Unlocked, and not released before term ${formatInteger(stake.release_term)}`,
    stake.is_suspended && "Suspended for absence",
  ];
  return [
    createParagraph("This is a signer's key."),
    createFields({
      Stake: formatAmount(stake.amount),
      Seats: [formatInteger(stake.seats), stake.seats && summarizeMember(public_key)].filter(Boolean).join(", "),
      State: conditions.find(Boolean) ?? "Locked",
      Owner: stake.owner && createCode(stake.owner),
    }),
  ];
}

/** The node checks the format and the checksum of `address`. */
function describeAddressOrError({ address, search }) {
  return describeAddress(status, address, search).catch((error) =>
    error.code === INVALID_PARAMETER_CODE
      ? [createParagraph(`The node refuses it: ${error.message}.`)]
      : Promise.reject(error),
  );
}

async function describeHash(current) {
  let transaction;
  try {
    transaction = await findItem("pawl_getTransaction", { transaction_hash: current.hex });
  } catch (error) {
    const reason = UNKNOWN_HASH_REASONS[error.code];
    if (!reason) throw error;
    const note = createParagraph(createBadge("", "unknown"), ` As a transaction, ${reason}.`);
    return [note, ...(await describeAddressOrError(current))];
  }
  if (!transaction)
    return [
      createParagraph("This node has no transaction with this hash."),
      ...(await describeAddressOrError(current)),
    ];
  return describeTransaction(status, transaction, current);
}

async function describeLookup(current) {
  if (!current.address) return [describeExpectedQuery()];
  if (!status) throw new Error("the node does not answer");
  if (status.finality === "conflict") return [createParagraph(createBadge("", "unknown"), CONFLICT_TEXT)];
  if (!current.hex) return network ? describeAddressOrError(current) : [describeExpectedQuery()];
  return current.hex.length === KEY_DIGIT_COUNT + 2 ? describeSigner(current.hex) : describeHash(current);
}

/** Repeats the current lookup, if there is one. `newestStatus` is null if the node has not answered. */
export async function updateLookup(newestStatus) {
  status = newestStatus;
  const current = lookup;
  if (!current || current.isRunning) return;
  current.isRunning = true;
  const content = await describeLookup(current).catch((error) => [
    createParagraph(
      createBadge("", "unknown"),
      ` The lookup failed: ${error.message}. That says nothing about the deposit; ask another node.`,
    ),
  ]);
  current.isRunning = false;
  // The answer to an earlier query must never appear under a later one.
  if (current === lookup) setChildren("lookup-result", ...content.map((element) => element.cloneNode(true)));
}

getElement("query").addEventListener("input", () => {
  lookup = null;
  setChildren("lookup-result");
});

getElement("lookup-result").addEventListener("click", ({ target }) => {
  const { list, query } = target.dataset;
  if (list) extendSearch(lookup.search, list);
  else if (query) startLookup(query);
  else return;
  updateLookup(status);
});

/** Returns a `hex` value with its `outputIndex`, an `address`, both, or neither. */
function parseQuery(query) {
  const text = query.replace(STRAY_CHARACTERS, "");
  const [, digits, index] = /^(?:0x)?([0-9a-f]{64}|[0-9a-f]{96})(?::(\d{1,9}))?$/i.exec(text) ?? [];
  // The case of an address's letters is its checksum.
  if (digits) return { hex: `0x${digits.toLowerCase()}`, address: `0x${digits}`, outputIndex: index && Number(index) };
  const address = text.replace(PAYMENT_URI, "$1");
  return WORK_CHAIN_ADDRESS.test(address) ? { address } : {};
}

function startLookup(query) {
  getElement("query").value = query;
  lookup = { ...parseQuery(query), search: createSearch() };
  setChildren("lookup-result", lookup.address ? createParagraph("Looking up…") : describeExpectedQuery());
}

getElement("lookup").addEventListener("submit", (event) => {
  event.preventDefault();
  startLookup(getElement("query").value);
  updateLookup(status);
});

if (resetState?.query) startLookup(resetState.query);
