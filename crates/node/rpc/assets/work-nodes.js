// Shows the state of each Bitcoin-family node that this node runs beside.
import { createElement, createNote, createTable, formatInteger, getElement, setChildren } from "./dom.js";

const BORDER_STATE_TEXTS = {
  agreed: "The border node's chain does not conflict with the checkpoint.",
  diverged: "The border node's chain conflicts with the checkpoint.",
  unknown: "Whether nodes without pawl follow the checkpoint is unknown: no border node's chain was read recently.",
};

const createRow = ({ role, state, height, reason }) => [
  role.replace("_", "-"),
  state === "healthy" ? state : createElement("strong", { class: "unfinalized" }, state),
  height === null ? "unknown" : formatInteger(height),
  reason ?? "",
];

/** `workChain` is that of the status, and null on the built-in chain. */
export function renderWorkNodes(workChain) {
  getElement("work-chain").hidden = !workChain;
  if (!workChain) return;
  setChildren(
    "work-nodes",
    createTable(["Node", "State", "Height", "Reason"], workChain.nodes.map(createRow)),
    createNote(BORDER_STATE_TEXTS[workChain.border_state]),
  );
}
