// Polls the node and shows its status. A hidden page polls only the status, for its title.
import { updateCommittee } from "./committee.js";
import { updateDag } from "./dag.js";
import { createElement, createShortHex, formatDuration, formatInteger, getElement, setChildren } from "./dom.js";
import { assessHealth, isHealthy } from "./health.js";
import { updateLookup } from "./lookup.js";
import { callRpc, findItem } from "./rpc.js";
import { updateWait } from "./wait.js";

const POLL_INTERVAL_MS = 1000;
const HIDDEN_POLL_INTERVAL_MS = 5000;
/** The poll interval grows with the blocks in view, so that a very large epoch costs the node little more. */
const MAX_BLOCKS_PER_INTERVAL = 200;

const DEFENSE_TEXT =
  "Defense is on: a miner has been leaving out transactions, so the committee selects among forks. " +
  "Mined blocks are replaced more often. Final deposits are unaffected.";

/** The blocks in view. */
let blocks = [];
/** Null once the node has answered that it runs the built-in chain. */
let workChain;
let pollTimer = null;

function renderState(state, reason) {
  getElement("status").dataset.state = state;
  setChildren("finality", state);
  setChildren("reason", reason);
  // A browser may freeze a hidden page, whose title must then not go on to claim health.
  const isShown = !document.hidden || !(isHealthy(state) || state === "connecting");
  document.title = `${isShown ? `${state} · ` : ""}pawl node`;
}

function renderStatus(status, { state, reason, lagMs }) {
  const { checkpoint_height, checkpoint_age_ms } = status;
  renderState(state, reason);
  setChildren("defense", ...(status.is_defending ? [DEFENSE_TEXT] : []));
  setChildren("chain", "chain ", createShortHex(status.chain_id));
  const figures = [
    [
      "Checkpoint",
      formatInteger(checkpoint_height),
      checkpoint_height ? `${formatDuration(checkpoint_age_ms)} ago` : "genesis",
    ],
    ["Finality lag", lagMs === null ? "unknown" : formatDuration(lagMs), "beyond the delay"],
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

async function updateViews(status, statusTimeMs, { state }) {
  const isOutdated = !isHealthy(state) && !(state === "late" && status.finality === "advancing");
  [blocks] = await Promise.all([updateDag(status), updateCommittee(status, isOutdated)]);
  updateWait(status, statusTimeMs, blocks);
}

async function pollNode() {
  pollTimer = null;
  let status = null;
  try {
    status = await callRpc("pawl_getStatus");
    if (workChain !== null) workChain = await findItem("pawl_getWorkChain");
    const health = assessHealth(status, blocks, workChain);
    renderStatus(status, health);
    if (!document.hidden) await updateViews(status, Date.now(), health);
  } catch (error) {
    // An error with a code is an answer of the node, to the call for one view.
    const state = status && error.code ? "incomplete" : "unreachable";
    const summary = status && error.code ? `The node reports "${status.finality}": ${status.reason}. ` : "";
    renderState(
      state,
      `${summary}A request to the node failed (${error.message}). What this page shows is out of date.`,
    );
  }
  if (!document.hidden) updateLookup(status);
  const intervalMs = POLL_INTERVAL_MS * Math.max(1, blocks.length / MAX_BLOCKS_PER_INTERVAL);
  pollTimer = setTimeout(pollNode, document.hidden ? HIDDEN_POLL_INTERVAL_MS : intervalMs);
}

document.addEventListener("visibilitychange", () => {
  if (isHealthy(getElement("status").dataset.state)) renderState("connecting", "");
  if (document.hidden || pollTimer === null) return;
  clearTimeout(pollTimer);
  pollNode();
});

pollNode();
