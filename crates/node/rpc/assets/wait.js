// Plots the wait beyond the confirmation delay, from what the other views have fetched.
import { createSvgElement, formatDuration, getElement, setChildren } from "./dom.js";
import { LATE_THRESHOLD_MS } from "./health.js";

const MAX_SAMPLE_COUNT = 60;
const [AXIS_WIDTH, PLOT_TOP, PLOT_BOTTOM] = [50, 8, 190];

/** Oldest first: the `excessMs` of a block that `isFinal`, or of the oldest one that waits in a pause. */
const samples = [];
/** The last status that was not `syncing`. */
let previousStatus = null;
/** How long the oldest unfinalized block had waited at the last status that was not `syncing`. */
let unfinalizedWaitMs = null;

/** Bounds, by the node's own times, how long a block that was not final at `status` has waited beyond the delay. */
const computeMaxExcessMs = (status, timeMs) =>
  Math.max(status.finality_lag_ms, status.checkpoint_age_ms) + timeMs - status.time_ms;

function addSample(status, blocks) {
  if (status.finality === "syncing") return;
  const isFinal = status.checkpoint_height > previousStatus?.checkpoint_height;
  // A miner can write any timestamp.
  const maxExcessMs = computeMaxExcessMs(isFinal ? previousStatus : status, status.time_ms);
  previousStatus = status;
  const computeWaitMs = (height, endTimeMs) => {
    const pivot = blocks.find((block) => block.is_pivot && block.height === height);
    return pivot ? endTimeMs - pivot.timestamp_ms : null;
  };
  // Both are lower bounds on the longest wait. The checkpoint's time can precede a pause, and its pivot can follow one.
  const finalWaitsMs = [
    unfinalizedWaitMs,
    computeWaitMs(status.finalized_height, status.time_ms - status.checkpoint_age_ms),
  ];
  unfinalizedWaitMs = computeWaitMs(status.finalized_height + 1, status.time_ms);
  const waitsMs = (isFinal ? finalWaitsMs : [unfinalizedWaitMs]).filter((waitMs) => waitMs !== null);
  if (!waitsMs.length || (!isFinal && status.finality !== "paused")) return;
  const waitMs = Math.max(...waitsMs);
  samples.push({ isFinal, excessMs: Math.max(0, Math.min(waitMs - status.confirmation_delay_ms, maxExcessMs)) });
  if (samples.length > MAX_SAMPLE_COUNT) samples.shift();
}

function summarizeSamples() {
  const newest = samples.at(-1);
  if (!newest) return "no checkpoint since this page opened";
  if (!newest.isFinal) return `paused · ${formatDuration(newest.excessMs)} and growing`;
  const waits = samples
    .filter((sample) => sample.isFinal)
    .map((sample) => sample.excessMs)
    .sort((a, b) => a - b);
  return `median ${formatDuration(waits[waits.length >> 1])} · maximum ${formatDuration(waits.at(-1))}`;
}

export function updateWait(status, blocks) {
  addSample(status, blocks);
  const width = getElement("wait").clientWidth;
  // After a resize, this scales the plot until the next poll redraws it.
  getElement("wait").setAttribute("viewBox", `0 0 ${width} ${PLOT_BOTTOM + 20}`);
  const maximumMs = Math.max(100, ...samples.map((sample) => sample.excessMs));
  const magnitude = 10 ** Math.floor(Math.log10(maximumMs));
  const axisMs = magnitude * [1, 2, 4, 6, 10].find((factor) => factor * magnitude >= maximumMs);
  const getY = (excessMs) => PLOT_BOTTOM - ((PLOT_BOTTOM - PLOT_TOP) * excessMs) / axisMs;
  const gridlines = [0, axisMs / 2, axisMs].flatMap((excessMs) => [
    createSvgElement("path", { class: "gridline", d: `M${AXIS_WIDTH} ${getY(excessMs)}H${width}` }),
    createSvgElement(
      "text",
      { x: AXIS_WIDTH - 6, y: getY(excessMs) + 4, "text-anchor": "end" },
      formatDuration(excessMs),
    ),
  ]);
  const step = (width - AXIS_WIDTH) / Math.max(samples.length, MAX_SAMPLE_COUNT / 3);
  const bars = samples.map(({ isFinal, excessMs }, index) => {
    const height = Math.max(1, PLOT_BOTTOM - getY(excessMs));
    const x = width - (samples.length - index) * step;
    return createSvgElement("rect", {
      class: `bar ${isFinal && excessMs <= LATE_THRESHOLD_MS ? "final" : "unfinalized"}`,
      x,
      y: PLOT_BOTTOM - height,
      width: 0.75 * step,
      height,
    });
  });
  const newestLabel = createSvgElement("text", { x: width, y: PLOT_BOTTOM + 16, "text-anchor": "end" }, "newest");
  setChildren("wait", ...gridlines, ...bars, newestLabel);
  setChildren("wait-summary", summarizeSamples());
}
