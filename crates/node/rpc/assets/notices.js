// Lists the conditions that need attention, and that the state of finality does not show.
import { resetState } from "./chain.js";
import { createCode, createElement, createShortHex, formatInteger, setChildren } from "./dom.js";

const DEFENSE_TEXT =
  "Defense is on: a miner has been leaving out transactions, so the committee selects among forks. " +
  "Mined blocks are replaced more often. Final deposits are unaffected.";

const ACTIVATION_TEXT =
  "Nothing is final before the activation. This node follows the heaviest chain, so count confirmations.";

const describeReset = ({ previousChainId }) => [
  "This address served chain ",
  createShortHex(previousChainId),
  " before, so the page was reset. What was final on that chain need not be final on this one.",
];

function describeDivergence({ fork_height, certified_branch_work, border_branch_work }) {
  const formatWork = (work) => (work === null ? "unknown" : formatInteger(work));
  return (
    `The border node's chain conflicts with the checkpoint${fork_height === null ? "" : ` above height ${formatInteger(fork_height)}`}. ` +
    "Nodes without pawl may not have the deposits that are final here. " +
    `Work of the certified branch: ${formatWork(certified_branch_work)}; of the other: ${formatWork(border_branch_work)}.`
  );
}

const describeRejection = ({ rejected_block: block }) => [
  "The enforcing node has found a certified block invalid",
  ...(block ? [": ", createCode(block.hash), ` at height ${formatInteger(block.height)} (${block.reason})`] : []),
  ".",
];

export function renderNotices({ finality, is_defending, pruning_blocked_reason, work_chain: workChain }) {
  // A node that is syncing may only lack the first certificate.
  const awaitsActivation = workChain?.is_activated === false && finality === "waiting";
  const notices = [
    ["reset", "unfinalized", resetState && describeReset(resetState)],
    ["rejection", "refused", workChain?.is_certified_block_rejected && describeRejection(workChain)],
    ["divergence", "refused", workChain?.border_state === "diverged" && describeDivergence(workChain)],
    ["activation", "unfinalized", awaitsActivation && ACTIVATION_TEXT],
    ["defense", "unfinalized", is_defending && DEFENSE_TEXT],
    ["pruning", "unfinalized", pruning_blocked_reason && `Pruning is blocked: ${pruning_blocked_reason}.`],
  ];
  const createNotice = ([id, tone, content]) =>
    createElement("p", { id, class: `notice ${tone}` }, ...[content].flat());
  setChildren("notices", ...notices.filter(([, , content]) => content).map(createNotice));
}
