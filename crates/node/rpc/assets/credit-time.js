// Bounds the time at which a checkpoint became final. Its own `time_ms` is that of its proposal, or repeats its
// parent's, so it can precede a whole pause. A greater `time_ms` of a later checkpoint was read after it was final.
import { formatTime } from "./dom.js";
import { callRpc } from "./rpc.js";

const MAX_SEARCHED_CERTIFICATES = 20;

/** By checkpoint height. */
const upperBoundsMs = new Map();

/** Formats a time by which the final checkpoint with `height` and the certified time `timeMs` was final. */
export async function describeCreditTime(status, height, timeMs) {
  if (!upperBoundsMs.has(height)) {
    const certificates =
      height < status.checkpoint_height
        ? await callRpc("pawl_getCertificates", { height: height + 1, limit: MAX_SEARCHED_CERTIFICATES })
        : [];
    const later = certificates.find(({ checkpoint }) => checkpoint.time_ms > timeMs);
    upperBoundsMs.set(height, later?.checkpoint.time_ms ?? Date.now());
  }
  return formatTime(upperBoundsMs.get(height));
}
