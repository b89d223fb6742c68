// Polls the node while the page is visible, and shows its status.
import { updateCommittee } from "./committee.js";
import { updateDag } from "./dag.js";
import { createElement, createShortHex, formatDuration, formatInteger, getElement, setChildren } from "./dom.js";
import { updateLookup } from "./lookup.js";
import { callRpc } from "./rpc.js";
import { updateWait } from "./wait.js";

const POLL_INTERVAL_MS = 1000;
/** The poll interval grows with the blocks in view, so that a very large epoch costs the node little more. */
const MAX_BLOCKS_PER_INTERVAL = 200;

const CONSEQUENCES = {
  syncing: "What this page shows may be out of date.",
  paused: "Nothing new is final.",
  conflict: "Stop crediting, and export pawl_getConflict.",
};

function renderState(state, reason) {
  getElement("status").dataset.state = state;
  setChildren("finality", state);
  setChildren("reason", reason);
  document.title = `${state} · pawl node`;
}

function renderStatus(status) {
  const { finality, reason, checkpoint_height, checkpoint_age_ms } = status;
  renderState(finality, `${reason.charAt(0).toUpperCase()}${reason.slice(1)}. ${CONSEQUENCES[finality] ?? ""}`);
  setChildren("chain", "chain ", createShortHex(status.chain_id));
  const figures = [
    [
      "Checkpoint",
      formatInteger(checkpoint_height),
      checkpoint_height ? `${formatDuration(checkpoint_age_ms)} ago` : "genesis",
    ],
    ["Final pivot height", formatInteger(status.finalized_height), createShortHex(status.finalized_hash)],
    ["Tip height", formatInteger(status.tip_height), createShortHex(status.tip_hash)],
    [
      "Unfinalized blocks",
      formatInteger(status.unfinalized_block_count),
      `confirmation delay ${formatDuration(status.confirmation_delay_ms)}`,
    ],
    ["Pending transactions", formatInteger(status.pending_transaction_count), "not yet mined"],
    ["Peers", formatInteger(status.peer_count), "connected"],
  ];
  const createFigure = ([name, value, detail]) =>
    createElement(
      "div",
      {},
      createElement("dt", {}, name),
      createElement("dd", {}, createElement("strong", {}, value), createElement("span", { class: "muted" }, detail)),
    );
  setChildren("figures", ...figures.map(createFigure));
}

/** Returns the number of blocks in view. */
async function updatePage() {
  const status = await callRpc("pawl_getStatus");
  const statusTimeMs = Date.now();
  renderStatus(status);
  const [blocks] = await Promise.all([updateDag(status), updateCommittee(status), updateLookup(status)]);
  updateWait(status, statusTimeMs, blocks);
  return blocks.length;
}

async function pollNode() {
  let blockCount = 0;
  try {
    if (!document.hidden) blockCount = await updatePage();
  } catch (error) {
    renderState(
      "unreachable",
      `The request to the node failed (${error.message}). What this page shows is out of date.`,
    );
  }
  setTimeout(pollNode, POLL_INTERVAL_MS * Math.max(1, blockCount / MAX_BLOCKS_PER_INTERVAL));
}

pollNode();
