// Bounds the time at which a checkpoint became final. Its own `time_ms` is a lower bound: that of its proposal or of its
// parent, which can precede a whole pause. A greater `time_ms` of a later checkpoint is an upper bound, which can follow
// a whole pause. So is the time of a status that has the checkpoint.
import { formatTime } from "./dom.js";
import { callRpc } from "./rpc.js";

const MAX_SEARCHED_CERTIFICATES = 20;
const MAX_OBSERVATION_COUNT = 10_000;

/** The `height` and `timeMs` of each status that had a greater checkpoint height than the earlier ones. */
const observations = [];
/** By checkpoint height. */
const upperBoundsMs = new Map();

const findObservation = (height) => observations.find((observation) => observation.height >= height);

export function recordStatus({ checkpoint_height: height, time_ms: timeMs }) {
  if (!(observations.at(-1)?.height >= height)) observations.push({ height, timeMs });
  if (observations.length > MAX_OBSERVATION_COUNT) observations.shift();
}

async function findUpperBoundMs(height, timeMs) {
  if (!findObservation(height)) recordStatus(await callRpc("pawl_getStatus"));
  const certificates =
    height < observations.at(-1).height
      ? await callRpc("pawl_getCertificates", { height: height + 1, limit: MAX_SEARCHED_CERTIFICATES })
      : [];
  const later = certificates.find(({ checkpoint }) => checkpoint.time_ms > timeMs);
  return Math.min(later?.checkpoint.time_ms ?? Infinity, findObservation(height)?.timeMs ?? Infinity);
}

/** Describes when the final checkpoint with `height` and the certified time `timeMs` became final. */
export async function describeCreditTime(height, timeMs) {
  const upperBoundMs = upperBoundsMs.get(height) ?? (await findUpperBoundMs(height, timeMs));
  // Behind a load balancer, the node that gave the status may lack the checkpoint.
  if (upperBoundMs === Infinity) return `${formatTime(timeMs)} at the earliest`;
  upperBoundsMs.set(height, upperBoundMs);
  // The proposer's clock may be ahead of this node's.
  const [first, last] = [Math.min(timeMs, upperBoundMs), upperBoundMs].map(formatTime);
  return first === last ? last : `a time between ${first} and ${last}`;
}
