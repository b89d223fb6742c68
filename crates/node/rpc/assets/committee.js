// Shows the committee, and which members signed the recent checkpoints.
import {
  createElement,
  createShortHex,
  createSvgElement,
  createTable,
  formatDuration,
  formatInteger,
  getElement,
  setChildren,
} from "./dom.js";
import { callRpc } from "./rpc.js";

const HISTORY_LENGTH = 20;

/** The record for the next checkpoint, and the one that preceded it on this page. */
let records = [];
/** For each recent checkpoint height, a map from each member's key to whether it is known to have signed. */
const signatures = new Map();
let fetchedHeight = 0;
/** The age of the newest signatures if they say nothing about the present, and otherwise null. */
let outdatedAgeMs = null;

const findRecord = (height) => records.find((record) => record.first_height <= height && height <= record.last_height);

function addSigners(height, signers) {
  const record = findRecord(height);
  if (!record) return;
  if (!signatures.has(height))
    signatures.set(height, new Map(record.members.map((member) => [member.public_key, false])));
  for (const index of signers) signatures.get(height).set(record.members[index].public_key, true);
}

async function fetchSignatures({ checkpoint_height: newestHeight, first_retained_height }) {
  // The node has restarted from an older disk.
  if (newestHeight < fetchedHeight) {
    signatures.clear();
    fetchedHeight = 0;
  }
  for (const height of [Math.max(newestHeight, 1), newestHeight + 1]) {
    if (!findRecord(height)) records = [await callRpc("pawl_getCommittee", { height }), ...records.slice(0, 1)];
  }
  const height = Math.max(fetchedHeight, newestHeight - HISTORY_LENGTH, first_retained_height - 1) + 1;
  if (height > newestHeight) return;
  // A certificate needs only a quorum. Other signers may appear in the `participation` of a later checkpoint.
  for (const { checkpoint, signers } of await callRpc("pawl_getCertificates", {
    height,
    limit: newestHeight - height + 1,
  })) {
    addSigners(checkpoint.height, signers);
    if (checkpoint.participation) addSigners(checkpoint.participation.height, checkpoint.participation.signers);
  }
  fetchedHeight = newestHeight;
  for (const height of signatures.keys()) if (height <= newestHeight - HISTORY_LENGTH) signatures.delete(height);
}

function renderSeats({ members, seat_holders }, status, isOutdated) {
  const checkpointHeight = status.checkpoint_height;
  const total = seat_holders.length;
  const quorum = Math.floor((2 * total) / 3) + 1;
  const entry = signatures.get(checkpointHeight);
  const signed = members.reduce((sum, member) => sum + (entry?.get(member.public_key) ? member.seats : 0), 0);
  const toPercent = (seats) => `${(100 * seats) / total}%`;
  setChildren(
    "seats",
    createSvgElement("rect", { class: "bar", y: 18, width: "100%", height: 12, rx: 3 }),
    createSvgElement("rect", { class: "bar final", y: 18, width: toPercent(signed), height: 12, rx: 3 }),
    createSvgElement("line", { class: "marker", x1: toPercent(quorum), x2: toPercent(quorum), y1: 14, y2: 34 }),
    createSvgElement("text", { x: toPercent(quorum), y: 9, "text-anchor": "middle" }, `quorum ${quorum}`),
  );
  const summary = entry
    ? `${signed} of ${total} seats certified checkpoint ${formatInteger(checkpointHeight)}`
    : `No checkpoint is certified yet. The committee has ${total} seats`;
  const age = formatDuration(status.checkpoint_age_ms);
  const warning = `This node has seen no quorum for ${age}, and the signatures below are from before. `;
  setChildren(
    "quorum",
    isOutdated && entry ? createElement("strong", { class: "unfinalized" }, warning) : "",
    `${summary}.`,
  );
}

function renderMembers({ members }, ownKey) {
  const history = [...signatures].sort(([a], [b]) => a - b).map(([, entry]) => entry);
  const createRow = ({ public_key, seats }) => {
    const results = history.filter((entry) => entry.has(public_key)).map((entry) => entry.get(public_key));
    const bars = results.map((hasSigned, index) =>
      createSvgElement("rect", { class: hasSigned ? "bar final" : "bar", x: 8 * index, width: 6, height: 11, rx: 1 }),
    );
    return [
      createElement("span", {}, createShortHex(public_key), public_key === ownKey ? " (this node)" : ""),
      seats,
      createSvgElement("svg", {}, ...bars),
      `${results.filter(Boolean).length} of ${results.length}`,
    ];
  };
  setChildren(
    "members",
    createTable(
      ["Member", "Seats", "Recent checkpoints", "Included"],
      members.toSorted((a, b) => b.seats - a.seats).map(createRow),
    ),
  );
}

/** Describes the recent signatures of `publicKey`, if it is a member. */
export function summarizeMember(publicKey) {
  const member = records[0]?.members.find((member) => member.public_key === publicKey);
  const results = [...signatures.values()].filter((entry) => entry.has(publicKey));
  const signedCount = results.filter((entry) => entry.get(publicKey)).length;
  const summary = `included in ${signedCount} of the last ${results.length} certificates`;
  const warning = `, but those are over ${formatDuration(outdatedAgeMs)} old and do not show whether it signs now`;
  return member && summary + (outdatedAgeMs === null ? "" : warning);
}

function describeSigner(signer) {
  if (!signer) return "This node does not sign.";
  const state = signer.state.replace("_", " ") + (signer.reason ? ` (${signer.reason})` : "");
  const text = `This node's signer: ${state}, ${signer.seats} seats, round ${signer.round}; ${signer.reachable_seats} seats reachable.`;
  const isWorking = signer.is_ready || signer.state === "standby";
  return isWorking ? text : createElement("strong", { class: "unfinalized" }, text);
}

/** `isOutdated` means that the newest signatures say nothing about the present. */
export async function updateCommittee(status, isOutdated) {
  getElement("committee").classList.toggle("outdated", isOutdated);
  outdatedAgeMs = isOutdated ? status.checkpoint_age_ms : null;
  await fetchSignatures(status);
  const record = findRecord(status.checkpoint_height + 1);
  const heights = `checkpoints ${formatInteger(record.first_height)} to ${formatInteger(record.last_height)}`;
  setChildren(
    "term",
    `term ${formatInteger(record.term)} · ${heights} · ${record.members.length} ${record.members.length === 1 ? "member" : "members"}`,
  );
  setChildren("signer", describeSigner(status.signer));
  renderSeats(findRecord(Math.max(status.checkpoint_height, 1)), status, isOutdated);
  renderMembers(record, status.signer?.public_key);
}
