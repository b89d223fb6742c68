// Draws report.json and series.json, in which null is an infinite or undefined number. Strings only become text nodes.
const { report, series, seed } = JSON.parse(document.getElementById("data").textContent);

const [PLOT_LEFT, PLOT_TOP, PLOT_BOTTOM] = [48, 10, 134];
const TIMELINE_ROW_HEIGHT = 30;
const [BLUE, LIGHT_BLUE, GREEN, GRAY] = ["#2457c5", "#8fb0f2", "#0b7a55", "#7b8595"];
const endTime = Math.max(1, series.points.at(-1)?.time_s ?? 0);

const PROMISES = {
  P1: "A block reported final is never reverted",
  P2: "Every certificate has a quorum and extends the previous one",
  P3: "Only blocks confirmed for the delay are certified",
  P4: "No signer signs conflicting checkpoints",
  P5: "Fork choice extends the newest checkpoint",
  P6: "Every valid deposit becomes final",
  ExactlyOnce: "Every deposit is credited once, and only when final",
  CommitteeAgreement: "All nodes have the same committees",
};

/** The plots are drawn at the width that they have on the screen, so that their text keeps its size. */
let [width, plotRight] = [0, 0];

/** Creates an HTML element, or an SVG element if `tag` starts with `svg:`. */
function createNode(tag, attributes = {}, children = []) {
  const node = tag.startsWith("svg:")
    ? document.createElementNS("http://www.w3.org/2000/svg", tag.slice(4))
    : document.createElement(tag);
  Object.entries(attributes).forEach(([name, value]) => node.setAttribute(name, value));
  node.append(...children);
  return node;
}

function formatNumber(value, unit = "") {
  if (value === null) return "infinite";
  const digits =
    Math.abs(value) < 1 ? { maximumSignificantDigits: 2 } : { maximumFractionDigits: Math.abs(value) < 10 ? 2 : 1 };
  return value.toLocaleString("en-US", { ...digits, signDisplay: "negative" }) + (unit && `\u00a0${unit}`);
}

const formatExactNumber = (value) =>
  value?.toLocaleString("en-US", { maximumSignificantDigits: 21, signDisplay: "negative" }) ?? "";

/** Formats a number that cannot be infinite. */
const formatSample = (value, unit) => (value === null ? "no sample" : formatNumber(value, unit));
const createSection = (id, title, children) =>
  createNode("section", { id }, [createNode("h2", {}, [title]), ...children]);
const createList = (lines) =>
  createNode(
    "ul",
    {},
    lines.map((line) => createNode("li", {}, [line])),
  );
const createLabel = (x, y, text, attributes = {}) => createNode("svg:text", { x, y, ...attributes }, [text]);
const getX = (time) => PLOT_LEFT + ((plotRight - PLOT_LEFT) * time) / endTime;

/** Returns a section with one row per entry of `items` and one cell per entry of `columns`, or none if there is no item. */
function createTableSection(id, title, items, columns) {
  const headings = Object.keys(columns).map((heading) => createNode("th", {}, [heading]));
  const rows = items.map((item) =>
    Object.entries(columns).map(([label, getCell]) => createNode("td", { "data-label": label }, [getCell(item)])),
  );
  return items.length
    ? [
        createSection(id, title, [
          createNode(
            "table",
            {},
            [headings, ...rows].map((cells) => createNode("tr", {}, cells)),
          ),
        ]),
      ]
    : [];
}

const isViolationOf = (violation, promise) => violation.startsWith(`${promise}: `);

/** Names a violation's promise, and replaces its Unix microseconds by the time in the run. */
function formatViolation(violation) {
  const promise = Object.keys(PROMISES).find((promise) => isViolationOf(violation, promise));
  const text = promise
    ? `${promise} (${PROMISES[promise].toLowerCase()})${violation.slice(promise.length)}`
    : violation;
  return text.replace(/\b(\d{16}) us\b/g, (_, time) => formatNumber((time - series.start_unix_us) / 1e6, "s"));
}

function createResult(isMet, text) {
  return createNode("strong", { class: isMet ? "passed" : "failed" }, [text]);
}

function createVerdict() {
  const verdict = report.passed ? "Passed" : "Failed";
  const facts = `${report.node_count} nodes on ${report.host_count === 1 ? "1 host" : `${report.host_count} hosts`} · confirmation delay ${formatNumber(series.confirmation_delay_s, "s")} · ${formatNumber(report.end_s, "s")} · seed ${seed}`;
  const scope = report.lost_host_count
    ? ` on ${report.host_count - report.lost_host_count} of ${report.host_count} hosts`
    : "";
  const title = report.passed ? `Passed${scope}: every promise and expectation held` : verdict;
  const section = createSection("verdict", title, [
    createNode("p", {}, [report.description]),
    createNode("small", {}, [facts]),
  ]);
  if (report.unverified_count)
    section.append(
      `Checks that lack an event because of a kill, power loss or lost host: ${formatNumber(report.unverified_count)}`,
    );
  if (report.lost_host_count)
    section.append(
      createList(report.lost_hosts.map((host) => `No claim about lost host ${host.host_index}: ${host.reason}`)),
    );
  if (!report.passed) section.append(createList(report.violations.map(formatViolation)));
  section.className = verdict.toLowerCase();
  document.title = `${verdict} · ${document.title}`;
  return section;
}

function createFigures() {
  const figures = {
    "Deposits credited": `${formatNumber(report.credited_count)} of ${formatNumber(report.deposit_count)}`,
    "p50 excess wait": formatWait(report, "p50"),
    "p99 excess wait": formatWait(report, "p99"),
    Checkpoints: formatNumber(report.checkpoint_count),
    Handoffs: formatNumber(report.handoff_count),
    "Deepest reorg": formatSample(report.max_reorg_depth),
    "Peak node memory": formatSample(report.node_peak_rss_mib.max, "MiB"),
  };
  const items = Object.entries(figures).map(([name, value]) =>
    createNode("div", {}, [createNode("dt", {}, [name]), createNode("dd", {}, [value])]),
  );
  return createNode("section", { id: "figures" }, [createNode("dl", {}, items)]);
}

/** Returns about `count` round values that cover `low` to `high`. */
function listTicks(low, high, count) {
  const magnitude = 10 ** Math.floor(Math.log10((high - low) / count));
  const step = magnitude * [1, 2, 5, 10].find((factor) => factor * magnitude * count >= (high - low) * 0.999);
  const first = Math.floor(low / step);
  return Array.from({ length: Math.ceil(high / step) - first + 1 }, (_, index) => (first + index) * step);
}

function createFaultRectangle({ name, start_s, end_s }, y, height, className) {
  const attributes = { class: className, x: getX(start_s), y, width: Math.max(2, getX(end_s) - getX(start_s)), height };
  return createNode("svg:rect", attributes, [
    createNode("svg:title", {}, [`${name}: ${formatNumber(start_s)} to ${formatNumber(end_s, "s")}`]),
  ]);
}

const createTimeMarkers = (times, top, bottom, className) =>
  times.map((time) => createNode("svg:path", { class: className, d: `M${getX(time)} ${top}V${bottom}` }));

/** One row per fault, so that overlapping faults stay distinguishable. */
function createTimeline() {
  const rows = [...Map.groupBy(series.faults, (fault) => fault.name)].map(([name, faults]) => ({
    name,
    start: faults[0].start_s,
    draw: (y) => faults.map((fault) => createFaultRectangle(fault, y, 8, "fault")),
  }));
  for (const [name, times, className] of [
    ["fork released", series.release_times_s, "release"],
    ["handoff", series.handoff_times_s, "handoff"],
  ]) {
    if (times.length) rows.push({ name, start: times[0], draw: (y) => createTimeMarkers(times, y, y + 11, className) });
  }
  const shapes = rows.flatMap(({ name, start, draw }, index) => {
    const y = index * TIMELINE_ROW_HEIGHT + 17;
    return [
      createLabel(getX(start), y - 4, name, { "text-anchor": start > 0.6 * endTime ? "end" : "start" }),
      ...draw(y),
    ];
  });
  return rows.length
    ? [createNode("svg:svg", { id: "timeline", viewBox: `0 0 ${width} ${rows.length * TIMELINE_ROW_HEIGHT}` }, shapes)]
    : [];
}

/** `lines` lists a `name`, a `color` and `getValue(point)`, which returns undefined where there is no sample. */
function createPlot(id, title, lines) {
  const samples = lines.map(({ getValue }) =>
    series.points.map((point) => [point.time_s, getValue(point)]).filter(([, value]) => value !== undefined),
  );
  const values = samples.flat().map(([, value]) => value ?? 0);
  const ticks = listTicks(Math.min(0, ...values), Math.max(0.1, ...values), 4);
  const getY = (value) =>
    (PLOT_BOTTOM - ((PLOT_BOTTOM - PLOT_TOP) * (value - ticks[0])) / (ticks.at(-1) - ticks[0])).toFixed(1);
  const axes = [
    ...ticks.flatMap((tick) => [
      createNode("svg:path", { class: "gridline", d: `M${PLOT_LEFT} ${getY(tick)}H${plotRight}` }),
      createLabel(PLOT_LEFT - 8, getY(tick), formatNumber(tick), { "text-anchor": "end", dy: 4 }),
    ]),
    ...listTicks(0, endTime, Math.floor(width / 80))
      .filter((time) => time <= endTime)
      .map((time) => createLabel(getX(time), PLOT_BOTTOM + 17, formatNumber(time, "s"), { "text-anchor": "middle" })),
  ];
  const curves = lines.map(({ color }, index) => {
    // An infinite value interrupts the curve. `h0` makes an isolated point visible.
    const commands = samples[index].map(([time, value], position, all) =>
      value === null
        ? ""
        : `${position && all[position - 1][1] !== null ? "L" : "M"}${getX(time).toFixed(1)} ${getY(value)}h0`,
    );
    return createNode("svg:path", { class: "series", stroke: color, d: commands.join("") });
  });
  const infiniteTimes = new Set(
    samples
      .flat()
      .filter(([, value]) => value === null)
      .map(([time]) => time),
  );
  const infiniteMarkers = [...infiniteTimes].map((time) =>
    createNode("svg:path", { class: "infinite", d: `M${getX(time)} ${PLOT_TOP - 4}l4 8h-8z` }),
  );
  const legend = lines.filter((_, index) => samples[index].length).map(({ name, color }) => ["━", name, color]);
  if (infiniteTimes.size) legend.push(["▲", "never credited", "#c22f3a"]);
  if (series.faults.length) legend.push(["■", "fault", "#ecd3a3"]);
  if (series.release_times_s.length) legend.push(["┆", "fork released", "#c22f3a"]);
  const createLegendItem = ([symbol, name, color]) =>
    createNode("li", {}, [createNode("span", { style: `color: ${color}` }, [symbol]), ` ${name}`]);
  const caption = createNode("figcaption", {}, [
    createNode("h3", {}, [title]),
    createNode("ul", {}, legend.map(createLegendItem)),
  ]);
  const svg = createNode(
    "svg:svg",
    { id, viewBox: `0 0 ${width} ${PLOT_BOTTOM + 22}`, role: "img", "aria-label": title },
    [
      ...series.faults.map((fault) => createFaultRectangle(fault, PLOT_TOP, PLOT_BOTTOM - PLOT_TOP, "fault band")),
      ...axes,
      ...createTimeMarkers(series.release_times_s, PLOT_TOP, PLOT_BOTTOM, "release"),
      ...curves,
      ...infiniteMarkers,
    ],
  );
  return createNode("figure", {}, [caption, svg]);
}

function drawPlots(container) {
  if (container.clientWidth === width) return;
  [width, plotRight] = [container.clientWidth, container.clientWidth - 16];
  const selectWait = (percentile) => (point) => (point.deposit_count ? point.excess_wait_s[percentile] : undefined);
  // A sample without memory is from a time in which no such node ran.
  const selectMemory = (role) => (point) => point[role].peak_rss_mib.max || undefined;
  container.replaceChildren(
    ...createTimeline(),
    createPlot("wait", "Excess wait: submission to credit, minus the delay, by time of submission (s)", [
      { name: "p99", color: LIGHT_BLUE, getValue: selectWait("p99") },
      { name: "p50", color: BLUE, getValue: selectWait("p50") },
    ]),
    createPlot("finality", "Pivot height", [
      { name: "tip", color: GRAY, getValue: (point) => point.tip_height },
      { name: "final", color: GREEN, getValue: (point) => point.finalized_height },
    ]),
    createPlot("unfinalized", "Pivot blocks above the finality line", [
      { name: "tip minus final", color: GREEN, getValue: (point) => point.tip_height - point.finalized_height },
    ]),
    createPlot("memory", "Resident memory of the largest honest node (MiB)", [
      { name: "non-signers", color: LIGHT_BLUE, getValue: selectMemory("non_signers") },
      { name: "signers", color: BLUE, getValue: selectMemory("signers") },
    ]),
  );
}

const formatWait = (interval, percentile) =>
  interval.deposit_count ? formatNumber(interval.excess_wait_s[percentile], "s") : "no deposit";

/** One entry for each fault, in order of time. A repeated one starts with its first occurrence and ends with its last. */
const faults = [
  ...Map.groupBy(
    series.faults.toSorted((a, b) => a.start_s - b.start_s),
    (fault) => fault.name,
  ),
].map(([name, occurrences]) => ({ ...report.faults[name], ...occurrences[0], end_s: occurrences.at(-1).end_s }));
const formatRecovery = (duration) => (duration === null ? "not in this run" : formatNumber(duration, "s"));
const plotContainer = createNode("div");

document.body.append(
  createVerdict(),
  createFigures(),
  ...createTableSection("promises", "Promises", Object.entries(PROMISES), {
    Promise: ([name, text]) => `${name}: ${text}`,
    Result: ([name]) => {
      const hasHeld = !report.violations.some((violation) => isViolationOf(violation, name));
      // A failed run may lack the records that would show a violation.
      return hasHeld && !report.passed ? "no violation found" : createResult(hasHeld, hasHeld ? "held" : "violated");
    },
  }),
  createSection("plots", series.faults.length ? "Faults and their effects" : "Time series", [plotContainer]),
  ...createTableSection("expectations", "Expectations", report.expectations, {
    "Value in report.json": ({ path }) => path,
    "At least": ({ min }) => formatExactNumber(min),
    "At most": ({ max }) => formatExactNumber(max),
    Actual: ({ rounded_actual }) => formatExactNumber(rounded_actual) || "infinite or absent",
    Result: ({ is_met }) => createResult(is_met, is_met ? "met" : "missed"),
  }),
  ...createTableSection("faults", "Faults", faults, {
    Fault: (fault) => fault.name,
    Kind: (fault) => fault.kind.replaceAll("_", " "),
    Start: (fault) => formatNumber(fault.start_s, "s"),
    End: (fault) => formatNumber(fault.end_s, "s"),
    Occurrences: (fault) => formatNumber(fault.occurrence_count),
    Nodes: (fault) => formatNumber(fault.node_count),
    "Most seats": (fault) => formatExactNumber(fault.seats.max),
    "p99 wait during": (fault) => formatWait(fault.during, "p99"),
    "First certificate after": (fault) => formatRecovery(fault.first_certificate_after_s),
    "Backlog credited after": (fault) => formatRecovery(fault.backlog_credited_after_s),
  }),
  ...createTableSection("windows", "Windows", [["whole run", report], ...Object.entries(report.windows)], {
    Window: ([name, { start_s, end_s }]) => `${name} (${formatNumber(start_s)} to ${formatNumber(end_s, "s")})`,
    Deposits: ([, interval]) => formatNumber(interval.deposit_count),
    "p50 wait": ([, interval]) => formatWait(interval, "p50"),
    "p99 wait": ([, interval]) => formatWait(interval, "p99"),
    "Longest wait": ([, interval]) => formatWait(interval, "max"),
    "Longest checkpoint gap": ([, interval]) => formatSample(interval.max_checkpoint_gap_s, "s"),
    "Median CPU": ([, interval]) => formatSample(interval.node_cpu_ms_per_s.p50, "ms/s"),
    "Peak memory": ([, interval]) => formatSample(interval.node_peak_rss_mib.max, "MiB"),
  }),
  ...(report.notes.length ? [createSection("notes", "Notes", [createList(report.notes)])] : []),
);
drawPlots(plotContainer);
addEventListener("resize", () => drawPlots(plotContainer));
