// Draws one column per pivot height. If the unfinalized heights do not fit, it fetches and draws only those
// next to the finality line and next to the tip, so that neither the drawing nor the request grows in a pause.
import { createSvgElement, formatInteger, getElement } from "./dom.js";
import { renderForks } from "./forks.js";
import { callRpc } from "./rpc.js";

/** On a narrower screen the drawing is scaled down. */
const MIN_WIDTH = 324;
const COLUMN_WIDTH = 34;
const GAP_COLUMN_COUNT = 3;
const PIVOT_Y = 96;
/** The vertical offsets of an epoch's other blocks. Those beyond are counted. */
const LANE_OFFSETS = [-30, 30, -50, 50];
const AXIS_Y = 176;

let view = { key: "", blocks: [] };

/** Returns the ranges of pivot heights to draw, as `height`, `limit` and first `column`. */
function selectRanges({ finalized_height, tip_height }, columnCount) {
  const quarter = Math.floor(columnCount / 4);
  const height = Math.max(0, Math.min(finalized_height - quarter + 1, tip_height - columnCount + 1));
  if (tip_height - height < columnCount) return [{ height, limit: tip_height - height + 1, column: 0 }];
  const column = 2 * quarter + GAP_COLUMN_COUNT;
  const limit = columnCount - column;
  return [
    { height, limit: 2 * quarter, column: 0 },
    { height: tip_height - limit + 1, limit, column },
  ];
}

/** Returns the x coordinate of a pivot height; that of the gap for an omitted one. */
function getHeightX(ranges, height) {
  const range = ranges.findLast((range) => range.height <= height) ?? ranges[0];
  const isOmitted = range !== ranges.at(-1) && height >= range.height + range.limit;
  const column = isOmitted ? range.limit + (GAP_COLUMN_COUNT - 1) / 2 : range.column + height - range.height;
  return (column + 0.7) * COLUMN_WIDTH;
}

const createText = (x, y, text, className = "", anchor = "middle") =>
  createSvgElement("text", { x, y, class: className, "text-anchor": anchor }, text);

function createEdge(from, to, className) {
  const middleX = (from.x + to.x) / 2;
  return createSvgElement("path", {
    class: `edge ${className}`,
    d: `M${from.x} ${from.y}C${middleX} ${from.y} ${middleX} ${to.y} ${to.x} ${to.y}`,
  });
}

function createBlock({ block, x, y }) {
  const size = block.is_pivot ? 16 : 10;
  const state = block.is_final ? `final at checkpoint ${block.checkpoint_height}` : "not final";
  const transactions = "transaction_count" in block ? `, transactions ${block.transaction_count}` : "";
  const title = `${block.hash}\nheight ${block.height}${transactions}\n${state}`;
  const attributes = { x: x - size / 2, y: y - size / 2, width: size, height: size, rx: 3, "data-hash": block.hash };
  return createSvgElement(
    "rect",
    { ...attributes, class: `block ${block.is_final ? "final" : "unfinalized"}` },
    createSvgElement("title", {}, title),
  );
}

/** `blocks` is in ledger order, in which each epoch ends with its pivot block. */
function drawBlocks(ranges, blocks) {
  const positions = new Map();
  const labels = [];
  let epoch = [];
  for (const block of blocks) {
    if (!block.is_pivot) {
      epoch.push(block);
      continue;
    }
    const x = getHeightX(ranges, block.height);
    positions.set(block.hash, { block, x, y: PIVOT_Y });
    // Alternating sides keep the edges of neighboring epochs apart.
    const side = block.height % 2 ? 1 : -1;
    epoch.slice(-LANE_OFFSETS.length).forEach((member, lane) => {
      positions.set(member.hash, { block: member, x: x - 12, y: PIVOT_Y + side * LANE_OFFSETS[lane] });
    });
    if (epoch.length > LANE_OFFSETS.length)
      labels.push(createText(x - 12, PIVOT_Y + 67, `+${epoch.length - LANE_OFFSETS.length}`));
    if (block.height % 5 === 0) labels.push(createText(x, AXIS_Y, formatInteger(block.height)));
    epoch = [];
  }
  const edges = [...positions.values()].flatMap((position) => {
    const { parent_hash, references = [], is_pivot } = position.block;
    const links = [[parent_hash, is_pivot ? "pivot" : ""], ...references.map((hash) => [hash, "reference"])];
    return links
      .filter(([hash]) => positions.has(hash))
      .map(([hash, className]) => createEdge(positions.get(hash), position, className));
  });
  return [...edges, ...labels, ...[...positions.values()].map(createBlock)];
}

function drawFinalityLine(x, checkpointHeight, width) {
  const label = `${width < 560 ? "" : "finality line · "}checkpoint ${formatInteger(checkpointHeight)}`;
  return [
    createSvgElement("rect", { class: "region final", width: x, height: AXIS_Y + 10, rx: 4 }),
    createSvgElement("path", { id: "finality-line", class: "marker final", d: `M${x} 0V${AXIS_Y + 10}` }),
    x > width / 2
      ? createText(x - 8, 18, label, "label final", "end")
      : createText(x + 8, 18, label, "label final", "start"),
  ];
}

function drawGap(ranges) {
  const [first, last] = ranges;
  if (!last) return [];
  const firstOmitted = first.height + first.limit;
  const [from, to] = [firstOmitted - 1, last.height].map((height) => ({ x: getHeightX(ranges, height), y: PIVOT_Y }));
  const x = getHeightX(ranges, firstOmitted);
  return [
    createEdge(from, to, "omitted"),
    createText(x, PIVOT_Y - 12, `${formatInteger(last.height - firstOmitted)} more heights`, "label unfinalized"),
    createText(x, PIVOT_Y + 22, "mined, not final", "unfinalized"),
  ];
}

/** Redraws the DAG if it has changed. Returns the blocks in view. */
export async function updateDag(status) {
  const svg = getElement("dag");
  const width = Math.max(MIN_WIDTH, svg.clientWidth);
  // A refusal changes nothing in the status, so the DAG is also fetched every 10 s.
  const key = [status.tip_hash, status.checkpoint_height, width, Math.floor(performance.now() / 10_000)].join();
  if (key === view.key) return view.blocks;
  const ranges = selectRanges(status, Math.floor(width / COLUMN_WIDTH - 0.5));
  const results = await Promise.all(
    ranges.map(({ height, limit }) => callRpc("pawl_getDag", { height, limit, allow_stale: true })),
  );
  const blocks = results.flatMap((result) => result.blocks);
  // The blocks can be newer than `status`, and the line must agree with their colors.
  const finalPivot = blocks.findLast((block) => block.is_pivot && block.is_final);
  const lineX = getHeightX(ranges, finalPivot?.height ?? status.finalized_height) + 13;
  svg.setAttribute("viewBox", `0 0 ${width} ${AXIS_Y + 10}`);
  svg.replaceChildren(
    ...drawFinalityLine(lineX, finalPivot?.checkpoint_height ?? status.checkpoint_height, width),
    ...drawGap(ranges),
    ...drawBlocks(ranges, blocks),
  );
  renderForks(results[0].refused_forks);
  view = { key, blocks };
  return blocks;
}
