// Polls the node and shows its status. A hidden page polls only the status, for its title.
// No view reads the browser's wall clock: the present is the `time_ms` of the newest status.
import { checkChain, network } from "./chain.js";
import { updateCommittee } from "./committee.js";
import { recordStatus } from "./credit-time.js";
import { updateDag } from "./dag.js";
import { createElement, createShortHex, formatDuration, formatInteger, getElement, setChildren } from "./dom.js";
import { assessHealth, isHealthy } from "./health.js";
import { updateLookup } from "./lookup.js";
import { renderNotices } from "./notices.js";
import { callRpc } from "./rpc.js";
import { updateWait } from "./wait.js";
import { renderWorkNodes } from "./work-nodes.js";

const POLL_INTERVAL_MS = 1000;
const HIDDEN_POLL_INTERVAL_MS = 5000;
/** The poll interval grows with the blocks in view, so that a very large epoch costs the node little more. */
const MAX_BLOCKS_PER_INTERVAL = 200;

/** The blocks in view. */
let blocks = [];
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
  renderNotices(status);
  renderWorkNodes(status.work_chain);
  setChildren("chain", network ? `${network} · chain ` : "chain ", createShortHex(status.chain_id));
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
      `delay ${formatDuration(status.confirmation_delay_ms)}`,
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

async function updateViews(status, { state }) {
  const isOutdated = !isHealthy(state) && !(state === "late" && status.finality === "advancing");
  [blocks] = await Promise.all([updateDag(status), updateCommittee(status, isOutdated)]);
  updateWait(status, blocks);
}

async function pollNode() {
  pollTimer = null;
  let status = null;
  try {
    const result = await callRpc("pawl_getStatus");
    if (!(await checkChain(result))) return;
    status = result;
    recordStatus(status);
    const health = assessHealth(status, blocks);
    renderStatus(status, health);
    // In a conflict, the node's view of what is final may be the abandoned one.
    if (!document.hidden && status.finality !== "conflict") await updateViews(status, health);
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
