// The tiles with the current rates and their charts.
import { createElement, createLine, createPanel, createText, fillElement } from "./dom.js";
import { formatByteRate, formatCount, formatPercent, formatSeconds } from "./format.js";
import { computeRates } from "./rates.js";

const HISTORY_SECONDS = 60;
/** Two points that are further apart are not joined. */
const MAX_GAP_SECONDS = 4;

const TILES = [
  ["requests", "Requests per second", formatCount],
  ["errors", "5xx responses per second", formatCount],
  ["readBytes", "Read", formatByteRate],
  ["writtenBytes", "Received", formatByteRate],
  ["getLatency", "GET latency up to 1 MiB, p99", formatSeconds],
  ["putLatency", "PUT latency up to 1 MiB, p99", formatSeconds],
  ["byteHitRate", "Byte cache hit rate", formatPercent],
];
const LEASE_TILE = ["leaseHitRate", "Records served under a lease", formatPercent];

/** @type {import("./rates.js").Reading | null} */
let previousReading = null;
/** @type {import("./rates.js").Rates[]} Each also has the performance.now() of its arrival. */
let history = [];
/** The default coherence mode grants no leases. */
let hasLeaseHits = false;

/** Without a report, the next one starts a new interval. Intervals are by the node's clock, because a request can wait for seconds. */
export function recordTraffic(report) {
  const time = performance.now();
  const reading = report && { time: report.unix_milliseconds, nodes: Object.fromEntries(report.nodes.filter((node) => node.traffic).map((node) => [node.name, node.traffic])) };
  const intervalMs = reading?.time - previousReading?.time;
  const hasInterval = intervalMs > 0 && intervalMs <= 1000 * MAX_GAP_SECONDS;
  history = [...history.filter((rates) => time - rates.time < 1000 * HISTORY_SECONDS), { time, ...(hasInterval ? computeRates(previousReading, reading) : {}) }];
  hasLeaseHits ||= report?.nodes.some((node) => node.traffic?.lease_hits > 0);
  previousReading = reading;
}

function createChart(name, formatValue) {
  const maximum = Math.max(0, ...history.map((rates) => rates[name]).filter(Number.isFinite));
  const commands = history.map((rates, index) => {
    const x = HISTORY_SECONDS + (rates.time - history.at(-1).time) / 1000;
    // A line of length 0 makes an isolated point visible.
    return Number.isFinite(rates[name]) ? `${Number.isFinite(history[index - 1]?.[name]) ? "L" : "M"}${x.toFixed(2)},${(1 - rates[name] / (maximum || 1)).toFixed(3)}h0` : "";
  });
  return [
    createElement("svg", { viewBox: `0 0 ${HISTORY_SECONDS} 1`, preserveAspectRatio: "none" }, createElement("path", { d: commands.join("") })),
    createLine("scale muted", createText("", `last ${HISTORY_SECONDS} s`), createText("", maximum > 0 ? `0 to ${formatValue(maximum)}` : "")),
  ];
}

export function renderTraffic(isCurrent) {
  fillElement("traffic", ...[...TILES, ...(hasLeaseHits ? [LEASE_TILE] : [])].map(([name, title, formatValue]) => {
    const latest = isCurrent ? history.at(-1)?.[name] : NaN;
    const value = createElement("div", { class: "value", id: name }, Number.isFinite(latest) ? formatValue(latest) : "–");
    return createPanel(title, value, ...createChart(name, formatValue));
  }));
}
