// Capacity, redundancy, buckets and lost objects.
import { createElement, createLine, createPanel, createRow, createTable, createText, fillElement, setKey } from "./dom.js";
import { formatByteRate, formatBytes, formatCount, formatNoun } from "./format.js";

const MAX_BUCKETS = 50;
const FULL_COPY_COUNT = 5;

const sumField = (items, name) => items.reduce((sum, item) => sum + item[name], 0);

export const createUsageMeter = (usedShare) => createElement("meter", { value: usedShare.toFixed(3), low: 0.8, high: 0.9, optimum: 0 });

function createDiskSummary({ total_bytes: total, available_bytes: available, disk_count: diskCount }) {
  if (!total) return [createLine("muted", "No disk has been measured yet.")];
  return [
    createLine("value", `${formatBytes(available)} free`),
    createUsageMeter(1 - available / total),
    createLine("muted", `${formatBytes(total - available)} used of ${formatBytes(total)}, on ${formatNoun(diskCount, "working data disk")}`),
  ];
}

function createObjectSummary(buckets) {
  if (!buckets) return [createLine("muted", "The buckets have not been counted yet.")];
  const suffix = buckets.some((bucket) => bucket.is_partial) ? ", still counting" : "";
  const noncurrentCount = sumField(buckets, "noncurrent_versions");
  const objects = formatNoun(sumField(buckets, "objects") - noncurrentCount, "object");
  const versions = noncurrentCount > 0 ? ` and ${formatNoun(noncurrentCount, "noncurrent version")}` : "";
  return [
    createLine("value", formatBytes(sumField(buckets, "bytes"))),
    createLine("muted", `${objects}${versions} in ${formatNoun(buckets.length, "bucket")}, without copies${suffix}`),
  ];
}

function describeBackgroundWork(redundancy) {
  const formatRate = (rate) => (rate > 0 ? ` at ${formatByteRate(rate)}` : "");
  const { repair_pending_bytes: repair, repair_remaining_seconds: remaining, rebalance_pending_bytes: rebalance, encoding_backlog_bytes: backlog } = redundancy;
  return [
    `With copies it takes ${formatBytes(redundancy.raw_bytes)}, and ${formatBytes(redundancy.encoded_bytes)} of it is erasure-coded.`,
    repair > 0 && `Repairing ${formatBytes(repair)}${formatRate(redundancy.repair_bytes_per_second)}${remaining > 0 ? `, about ${formatCount(Math.ceil(remaining))} s left` : ""}.`,
    rebalance > 0 && `Moving ${formatBytes(rebalance)} to emptier disks${formatRate(redundancy.rebalance_bytes_per_second)}.`,
    backlog > 0 && `${formatBytes(backlog)} is due for erasure coding.`,
  ].filter(Boolean).join(" ");
}

function createRedundancySummary({ redundancy, shards }) {
  if (shards.some((shard) => !shard.leader)) return [createLine("muted", "Unknown while a shard has no leader.")];
  if (redundancy.is_partial) return [createLine("muted", "Unknown until all extents have been scanned.")];
  const sizes = redundancy.bytes_by_copy_count ?? [];
  const total = sizes.reduce((sum, size) => sum + size, 0);
  if (total === 0) return [createLine("muted", "New data appears here within 30 s.")];
  const rows = sizes.flatMap((size, copyCount) => (size === 0 ? [] : createRow(
    createText(copyCount >= FULL_COPY_COUNT ? "good" : copyCount > 2 ? "warning" : "bad", `${copyCount} ${copyCount === 1 ? "copy" : "copies"}`),
    createElement("progress", { value: size / total }),
    formatBytes(size),
  )));
  return [createElement("table", {}, ...rows.reverse()), createLine("muted", describeBackgroundWork(redundancy))];
}

export function renderStorage(status, buckets) {
  const createTile = (id, title, children) => createPanel(title, createElement("div", { id }, ...children));
  fillElement("storage",
    createTile("objects", "Stored objects", createObjectSummary(buckets)),
    createTile("capacity", "Disk capacity", createDiskSummary(status.capacity)),
    createTile("redundancy", "Redundancy of data older than 30 s", createRedundancySummary(status)));
}

function createQuotaSummary({ quota_bytes: bytes, quota_objects: objects, is_quota_reached: isReached }) {
  const limits = [...(bytes ? [formatBytes(bytes)] : []), ...(objects ? [formatNoun(objects, "object")] : [])].join(", ");
  return isReached ? createText("bad", `${limits}, reached`) : createText("muted", limits || "none");
}

/** Shows the buckets whose names contain filter: first those that have reached a quota, then the largest. */
export function renderBuckets(buckets, filter) {
  const matching = buckets.filter((bucket) => bucket.name.includes(filter.toLowerCase()))
    .sort((left, right) => right.is_quota_reached - left.is_quota_reached || right.bytes - left.bytes);
  const rows = matching.slice(0, MAX_BUCKETS).map((bucket) => setKey(bucket.name, createRow(
    bucket.name,
    formatCount(bucket.objects),
    formatBytes(bucket.bytes),
    formatBytes(bucket.noncurrent_bytes),
    formatBytes(bucket.upload_bytes),
    createQuotaSummary(bucket),
    createText("muted", bucket.is_partial ? "in progress" : `${formatCount(bucket.age_seconds)} s ago`),
  )));
  const headings = ["Bucket", "Objects and versions", "Size", "Noncurrent", "Uploads", "Quota", "Counted"];
  fillElement("buckets", rows.length > 0 ? createTable(headings, rows, matching.length) : createLine("muted", filter ? "No bucket matches." : "There is no bucket."));
}

/** @param {object|undefined} search The lost_objects of a status. */
export function renderLostObjects(search) {
  if (!search) {
    fillElement("lost");
    return;
  }
  const rows = search.objects.map((object) => createRow(
    object.bucket,
    search.hides_keys ? createText("muted", "hidden") : createText("path", object.key),
    object.version_id ?? "",
    object.role,
    createText("bad", object.state),
  ));
  const notes = [
    search.error ? `The search has stopped: ${search.error}.` : !search.is_complete && "The search continues.",
    search.hides_keys && "This user may not see keys: 'tyto console --show-keys' prints one who may.",
    "'tyto lost' lists all of them.",
  ];
  fillElement("lost", createPanel(`${formatNoun(search.count, "lost object")} found`,
    ...(rows.length > 0 ? [createTable(["Bucket", "Key", "Version", "Role", "State"], rows, search.count)] : []), createLine("muted", notes.filter(Boolean).join(" "))));
}
