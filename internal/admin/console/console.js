// Polls the admin API and renders it. All text goes through text nodes, never through HTML.
import { computeRates } from "./rates.js";

const POLL_INTERVAL_MS = 1000;
const HISTORY_LENGTH = 60;
const MAX_PROBLEMS = 12;
const BUCKET_POLL_INTERVAL_MS = 3000;
const MAX_BUCKETS = 50;
const FULL_COPY_COUNT = 5;

const formatCount = (value) => Math.round(value).toLocaleString("en-US");
const formatPercent = (value) => `${(100 * value).toFixed(1)}%`;
const formatSeconds = (value) => (value < 1 ? `${(1000 * value).toPrecision(3)} ms` : `${value.toPrecision(3)} s`);

/** @param {number} bytes */
function formatBytes(bytes) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
  const power = Math.min(Math.floor(Math.log2(Math.max(bytes, 1)) / 10), units.length - 1);
  return `${(bytes / 1024 ** power).toFixed(power > 0 ? 1 : 0)} ${units[power]}`;
}

const formatByteRate = (value) => `${formatBytes(value)}/s`;

const TILES = [
  ["requests", "Requests per second", formatCount],
  ["errors", "5xx responses per second", formatCount],
  ["readBytes", "Read", formatByteRate],
  ["writtenBytes", "Written", formatByteRate],
  ["getLatency", "GET latency, p99", formatSeconds],
  ["putLatency", "PUT latency, p99", formatSeconds],
  ["leaseHitRate", "Records served under a lease", formatPercent],
  ["byteHitRate", "Byte cache hit rate", formatPercent],
];

/**
 * @param {string} tag
 * @param {object} properties
 * @param {...(Node|string|number)} children
 */
function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

const createText = (className, text) => createElement("span", { className }, text);
const createRow = (...cells) => createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, cell)));
const createPanel = (title, ...children) => createElement("div", { className: "panel" }, createElement("h2", {}, title), ...children);
const fillElement = (id, children) => document.getElementById(id).replaceChildren(...children);

/** @param {number[]} values */
function createSparkline(values) {
  const namespace = "http://www.w3.org/2000/svg";
  const chart = document.createElementNS(namespace, "svg");
  const line = chart.appendChild(document.createElementNS(namespace, "polyline"));
  const maximum = Math.max(0, ...values.filter(Number.isFinite)) || 1;
  chart.setAttribute("viewBox", `0 0 ${Math.max(values.length - 1, 1)} 1`);
  chart.setAttribute("preserveAspectRatio", "none");
  line.setAttribute("points", values.flatMap((value, index) => (Number.isFinite(value) ? `${index},${1 - value / maximum}` : [])).join(" "));
  return chart;
}

/** @param {import("./rates.js").Rates[]} history */
function renderTraffic(history) {
  fillElement("traffic", TILES.map(([name, title, formatValue]) => {
    const latest = history.at(-1)?.[name];
    const value = createElement("div", { className: "value", id: name }, Number.isFinite(latest) ? formatValue(latest) : "–");
    return createPanel(title, value, createSparkline(history.map((rates) => rates[name])));
  }));
}

function createDiskSummary(node, disk) {
  if (disk.state !== "active" || !node.up) {
    return createElement("div", { className: disk.state === "active" ? "muted" : "bad", title: disk.path }, disk.state === "active" ? "unreachable" : `${disk.state}: ${disk.path}`);
  }
  if (!disk.total_bytes) {
    return createElement("div", { className: "muted", title: disk.path }, "not yet measured");
  }
  const usage = createElement("meter", { value: 1 - disk.available_bytes / disk.total_bytes, low: 0.8, high: 0.9, optimum: 0 });
  return createElement("div", { title: disk.path }, usage, `${formatBytes(disk.available_bytes)} free`);
}

function createNodeState(node) {
  if (!node.up) return createText("bad", "down");
  if (node.draining) return createText("warning", "draining");
  return node.disks.length > 0 && !node.has_journal ? createText("warning", "up, no journal") : createText("good", "up");
}

function renderZones(status) {
  const leaders = Object.groupBy(status.shards, (shard) => shard.leader);
  const zones = [...Map.groupBy(status.nodes, (node) => node.zone)].sort(([left], [right]) => left.localeCompare(right));
  fillElement("zones", zones.map(([zone, nodes]) => createPanel(
    `Zone ${zone}: ${nodes.filter((node) => node.up).length} of ${nodes.length} nodes up`,
    createElement("table", {}, ...nodes.map((node) => createRow(
      node.name,
      createNodeState(node),
      createText("muted", node.disks.length > 0 ? `leads ${leaders[node.name]?.length ?? 0}` : "gateway"),
      createElement("div", {}, ...node.disks.map((disk) => createDiskSummary(node, disk)),
        node.failed_journal_disk ? createText("bad", `journal disk failed: ${node.failed_journal_disk}`) : ""),
    ))),
  )));
}

function renderShards(status) {
  fillElement("shards", status.shards.map((shard) => createRow(
    shard.id,
    shard.leader || createText("bad", "none"),
    shard.term,
    createText(shard.live_voters < shard.voters.length ? "warning" : "good", `${shard.live_voters} of ${shard.voters.length}`),
    formatBytes(shard.size_bytes),
    createText("muted", shard.voters.join(" ")),
    createText("muted", shard.start_key.slice(0, 40)),
  )));
}

function createQuotaSummary({ quota_bytes: bytes, quota_objects: objects, is_quota_reached: isReached }) {
  const limits = [...(bytes ? [formatBytes(bytes)] : []), ...(objects ? [`${formatCount(objects)} objects`] : [])].join(", ");
  return isReached ? createText("bad", `${limits}, reached`) : createText("muted", limits || "none");
}

/** Shows the largest buckets. */
function renderBuckets(buckets) {
  const rows = buckets.toSorted((left, right) => right.bytes - left.bytes).slice(0, MAX_BUCKETS).map((bucket) => createRow(
    bucket.name,
    formatCount(bucket.objects),
    formatBytes(bucket.bytes),
    formatBytes(bucket.noncurrent_bytes),
    formatBytes(bucket.upload_bytes),
    createQuotaSummary(bucket),
    createText("muted", bucket.is_partial ? "still counting" : `counted ${formatCount(bucket.age_seconds)} s ago`),
  ));
  fillElement("buckets", buckets.length > MAX_BUCKETS ? [...rows, createRow(createText("muted", `${buckets.length - MAX_BUCKETS} more`))] : rows);
}

function describeRepair({ repair_pending_bytes: pending, repair_bytes_per_second: rate, repair_remaining_seconds: remaining }) {
  if (pending === 0) return "No repair is running.";
  const estimate = remaining > 0 ? ` at ${formatByteRate(rate)}, about ${formatCount(Math.ceil(remaining))} s left` : "";
  return `Repairing ${formatBytes(pending)}${estimate}.`;
}

function describeRebalancing({ rebalance_pending_bytes: pending, rebalance_bytes_per_second: rate }) {
  if (!pending) return "";
  return ` Moving ${formatBytes(pending)} to emptier disks${rate > 0 ? ` at ${formatByteRate(rate)}` : ""}.`;
}

function describeSpace({ logical_bytes: logical, raw_bytes: raw, encoded_bytes: encoded, encoding_backlog_bytes: backlog }) {
  if (!logical) return "";
  const due = backlog > 0 ? `, and ${formatBytes(backlog)} is due` : "";
  return ` The data takes ${formatBytes(raw)} on the disks; ${formatBytes(encoded)} is erasure-coded${due}.`;
}

function renderRedundancy({ redundancy, under_replicated_bytes: underReplicated, shards }) {
  if (shards.some((shard) => !shard.leader)) {
    fillElement("redundancy", [createText("muted", "Unknown while a shard has no leader.")]);
    return;
  }
  const sizes = redundancy.bytes_by_copy_count ?? [];
  const total = sizes.reduce((sum, size) => sum + size, 0);
  const rows = sizes.flatMap((size, copyCount) => (size === 0 ? [] : createRow(
    createText(copyCount >= FULL_COPY_COUNT ? "good" : copyCount > 2 ? "warning" : "bad", `${copyCount} ${copyCount === 1 ? "copy" : "copies"}`),
    createElement("progress", { value: size / total }),
    formatBytes(size),
  )));
  fillElement("redundancy", [
    createElement("table", {}, ...rows.reverse()),
    createElement("p", { className: "muted" }, `${formatBytes(underReplicated)} of ${formatBytes(total)} in closed extents under-replicated. ${describeRepair(redundancy)}${describeRebalancing(redundancy)}${describeSpace(redundancy)}`),
  ]);
}

/** Returns the class name and the label of the badge. */
function classifyHealth(status) {
  if (status.redundancy.unrecoverable_extents > 0 || status.nodes.some((node) => node.diverged_shards)) return ["bad", "Data lost"];
  if (status.shards.some((shard) => !shard.leader)) return ["bad", "Partly unavailable"];
  return status.healthy ? ["good", "Healthy"] : ["warning", "Degraded"];
}

function renderHealth(className, label, problems) {
  Object.assign(document.getElementById("health"), { className: `badge ${className}`, textContent: label });
  const omitted = problems.length > MAX_PROBLEMS ? [`${problems.length - MAX_PROBLEMS} more`] : [];
  fillElement("problems", [...problems.slice(0, MAX_PROBLEMS), ...omitted].map((problem) => createElement("li", {}, problem)));
}

/** @param {string} path */
async function fetchJSON(path) {
  // The page's own URL may hold credentials, which fetch refuses.
  const response = await fetch(location.origin + location.pathname + path, { signal: AbortSignal.timeout(10000) });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

async function pollStatus() {
  try {
    const status = await fetchJSON("v1/status");
    document.getElementById("cluster").textContent = `cluster ${status.cluster_id}`;
    renderHealth(...classifyHealth(status), [...(status.deletion_hold ? [status.deletion_hold.description] : []), ...status.problems]);
    renderRedundancy(status);
    renderZones(status);
    renderShards(status);
  } catch (error) {
    renderHealth("bad", "Status unavailable", [error.message]);
    for (const id of ["redundancy", "zones", "shards"]) fillElement(id, []);
  }
  setTimeout(pollStatus, POLL_INTERVAL_MS);
}

async function pollTraffic(previous, history) {
  const time = performance.now();
  const current = { time, nodes: await fetchJSON("v1/traffic").catch(() => ({})) };
  if (previous) history = [...history, computeRates(previous, current)].slice(-HISTORY_LENGTH);
  renderTraffic(history);
  setTimeout(pollTraffic, POLL_INTERVAL_MS, current, history);
}

async function pollBuckets() {
  renderBuckets(await fetchJSON("v1/buckets").catch(() => []));
  setTimeout(pollBuckets, BUCKET_POLL_INTERVAL_MS);
}

pollStatus();
pollBuckets();
pollTraffic(null, []);
