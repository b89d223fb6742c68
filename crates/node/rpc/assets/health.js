// Decides which state the page shows. It is never better than the one that the node reports.
import { formatDuration } from "./dom.js";

/** Finality that trails the confirmation delay by more is late. */
export const LATE_THRESHOLD_MS = 10_000;
/** Allows for the clocks of a miner and of the node. */
const TIMESTAMP_TOLERANCE_MS = 50_000;

const CONSEQUENCES = {
  syncing: "What this page shows may be out of date.",
  disconnected: "This node sees no new blocks.",
  paused: "Nothing new is final.",
  partitioned: "Newer deposits may be final on other nodes.",
  conflict: "Stop crediting.",
};

export const isHealthy = (state) => state === "advancing" || state === "waiting";

/**
 * A restart resets `finality_lag_ms`, but neither the checkpoint's age nor the timestamps of `blocks`.
 * Returns null in a pause until `blocks` has the oldest unfinalized one.
 */
function estimateLagMs(status, blocks) {
  const oldest = blocks.find((block) => block.is_pivot && block.height === status.finalized_height + 1);
  if (!oldest && status.finality === "paused") return null;
  const overdueMs = oldest ? status.time_ms - oldest.timestamp_ms - status.confirmation_delay_ms : 0;
  const estimateMs = Math.min(overdueMs, status.checkpoint_age_ms);
  const isSignificant = status.finality === "paused" || estimateMs > LATE_THRESHOLD_MS + TIMESTAMP_TOLERANCE_MS;
  return Math.max(status.finality_lag_ms, isSignificant ? estimateMs : 0);
}

/**
 * Returns the `state` and its `reason`, and `lagMs`, by which finality trails the delay. That is null if the node may
 * lack blocks, in a conflict, and before the activation.
 */
export function assessHealth(status, blocks) {
  const isDisconnected = status.work_chain?.nodes.some(({ role, height }) => role === "enforcing" && height === null);
  const finality = isDisconnected && isHealthy(status.finality) ? "disconnected" : status.finality;
  const hasLag = !isDisconnected && status.work_chain?.is_activated !== false;
  const lagMs = !hasLag || ["syncing", "conflict"].includes(finality) ? null : estimateLagMs(status, blocks);
  const reason = `${status.reason.charAt(0).toUpperCase()}${status.reason.slice(1)}.`;
  if (isHealthy(finality) && lagMs > LATE_THRESHOLD_MS) {
    return { state: "late", lagMs, reason: `Deposits become final ${formatDuration(lagMs)} late. ${reason}` };
  }
  const consequence = CONSEQUENCES[finality === "paused" && status.is_partitioned ? "partitioned" : finality];
  return { state: finality, lagMs, reason: `${reason} ${consequence ?? ""}` };
}
