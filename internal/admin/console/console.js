// Polls the admin API and renders it.
import { createLine, fillElement } from "./dom.js";
import { formatTime } from "./format.js";
import { renderHealth } from "./health.js";
import { renderShards, renderZones } from "./nodes.js";
import { Poller } from "./poller.js";
import { renderBuckets, renderLostObjects, renderStorage } from "./storage.js";
import { recordTraffic, renderTraffic } from "./traffic.js";

const POLL_INTERVAL_MS = 1000;
const BUCKET_POLL_INTERVAL_MS = 3000;

// A node waits up to 1.5 s for the traffic of the others, and up to 5 s for the parts of a status.
const traffic = new Poller(3000);
const status = new Poller(6000);
const buckets = new Poller(6000);

const bucketFilter = document.getElementById("bucket-filter");

/** Dims the sections that show an earlier response, and gives them its time. */
function markOutdated(poller, isOutdated, ...ids) {
  for (const id of ids) {
    const { dataset } = document.getElementById(id);
    if (isOutdated && poller.updateDate) dataset.outdated = `As of ${formatTime(poller.updateDate)}`;
    else delete dataset.outdated;
  }
}

/** Gives a reason to the sections whose requests have all failed. */
function explainMissingResponse(poller, ...ids) {
  if (poller.value || !poller.failure) return;
  for (const id of ids) fillElement(id, createLine("muted", "Unknown, because this node has not been able to report it. See the top of the page."));
}

function render() {
  const isCutOff = !traffic.isCurrent || traffic.value.findings[0]?.severity === "critical";
  renderHealth(status, traffic);
  renderTraffic(traffic.isCurrent);
  renderZones(status.isCurrent || !traffic.isCurrent ? status.value : undefined, traffic.value);
  if (traffic.value) fillElement("cluster", `cluster ${traffic.value.cluster_id}, as node ${traffic.value.node} sees it`);
  if (buckets.value) renderBuckets(buckets.value, bucketFilter.value.trim());
  if (status.value) {
    renderLostObjects(status.value.lost_objects);
    renderStorage(status.value, buckets.value);
    renderShards(status.value);
  }
  explainMissingResponse(status, "storage", "shards");
  explainMissingResponse(buckets, "buckets");
  markOutdated(traffic, !traffic.isCurrent, "traffic", "zones");
  markOutdated(status, isCutOff || !status.isCurrent, "lost", "storage", "shards");
  markOutdated(buckets, isCutOff || !buckets.isCurrent, "buckets");
}

bucketFilter.addEventListener("input", render);
setInterval(render, POLL_INTERVAL_MS);
status.run("v1/status", POLL_INTERVAL_MS, render);
buckets.run("v1/buckets", BUCKET_POLL_INTERVAL_MS, render);
traffic.run("v1/traffic", POLL_INTERVAL_MS, () => {
  recordTraffic(traffic.failure ? null : traffic.value);
  render();
});
