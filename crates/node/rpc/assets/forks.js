// Describes the refused forks. The node has none of their blocks, so it knows only the announced heights.
import {
  createBadge,
  createParagraph,
  createShortHex,
  createSvgElement,
  formatInteger,
  formatTime,
  setChildren,
} from "./dom.js";

const MAX_LISTED_FORKS = 3;
/** A node refuses several tips of one fork. Refusals this close in time count as one. */
const GROUP_INTERVAL_MS = 30_000;

const getLead = (fork) => fork.tip_height - fork.own_tip_height;

/** Returns the tip with the greatest lead of each group of `forks`, newest first. */
function selectForks(forks) {
  const groups = [];
  forks.forEach((fork, index) => {
    if (!index || fork.refused_at_ms - forks[index - 1].refused_at_ms > GROUP_INTERVAL_MS) groups.unshift(fork);
    else if (getLead(fork) > getLead(groups[0])) groups[0] = fork;
  });
  return groups.slice(0, MAX_LISTED_FORKS);
}

function describeFork(fork) {
  const lead = getLead(fork);
  const difference = `${formatInteger(Math.abs(lead))} ${Math.abs(lead) === 1 ? "block" : "blocks"}`;
  const comparison = lead ? `${difference} ${lead > 0 ? "longer" : "shorter"} than` : "as long as";
  return createParagraph(
    createBadge("refused", "refused fork"),
    ` At ${formatTime(fork.refused_at_ms)} a peer announced a fork that was ${comparison} this node's chain (tip `,
    createShortHex(fork.tip_hash),
    `). It does not descend from the final block at height ${formatInteger(fork.finalized_height)}, so the node`,
    " refused it whatever its work. Final deposits are unaffected.",
  );
}

/** Draws both chains to one scale, from some height below the finality line of that time. */
function drawComparison({ tip_height, own_tip_height, finalized_height }) {
  const [low, high] = [Math.min(tip_height, finalized_height), Math.max(tip_height, own_tip_height)];
  const origin = Math.max(0, low - Math.max(1, (high - low) / 3));
  const toPercent = (height) => `${(100 * (height - origin)) / Math.max(1, high - origin)}%`;
  const createBar = (className, y, height) =>
    createSvgElement("rect", { class: `bar ${className}`, y, width: toPercent(height), height: 10, rx: 3 });
  const createLabel = (className, y, text) => createSvgElement("text", { class: `label ${className}`, y }, text);
  const ownHeights = `height ${formatInteger(own_tip_height)}, final up to ${formatInteger(finalized_height)}`;
  return createSvgElement(
    "svg",
    { id: "fork-comparison", height: 64, role: "img", "aria-label": "The heights of both chains at the refusal" },
    createLabel("refused", 12, `refused fork: height ${formatInteger(tip_height)}`),
    createBar("refused", 18, tip_height),
    createLabel("", 46, `this node then: ${ownHeights}`),
    createBar("unfinalized", 52, own_tip_height),
    createBar("final", 52, finalized_height),
  );
}

/** `refusedForks` is ordered from the oldest. */
export function renderForks(refusedForks) {
  const [newest, ...others] = selectForks(refusedForks);
  setChildren("forks", ...(newest ? [describeFork(newest), drawComparison(newest), ...others.map(describeFork)] : []));
}
