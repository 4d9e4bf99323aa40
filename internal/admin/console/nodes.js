// The zones with their nodes, and the shards.
import { createElement, createLine, createPanel, createRow, createTable, createText, fillElement, setKey } from "./dom.js";
import { formatBytes, formatNoun } from "./format.js";
import { createUsageMeter } from "./storage.js";

const MAX_SHARDS = 50;

const compareNames = new Intl.Collator("en", { numeric: true }).compare;

/** Returns the class name and the label of the state of a node, which has only a name, a zone and isSilent if there is no status. */
function getNodeState(node) {
  if (node.up === false) return ["bad", "down"];
  if (node.isSilent) return ["bad", "no answer"];
  if (node.draining) return ["warning", "draining"];
  if (node.diverged_shards) return ["bad", "diverged"];
  if (node.clock_offset_seconds) return ["warning", "wrong clock"];
  return node.disks?.length > 0 && !node.has_journal ? ["warning", "no journal"] : ["good", "up"];
}

const isUp = (node) => node.up !== false && !node.isSilent;

/** Returns the kind and the path of each disk that takes no writes. */
const listFaultyDisks = ({ disks = [], failed_journal_disk: journalPath }) => [
  ...disks.filter((disk) => disk.state !== "active").map((disk) => [disk.state, disk.path]),
  ...(journalPath ? [["journal disk failed", journalPath]] : []),
];

function createDiskSummary({ disks = [] }) {
  const shares = disks.filter((disk) => disk.total_bytes > 0).map((disk) => 1 - disk.available_bytes / disk.total_bytes);
  if (shares.length === 0) return createText("", "");
  const share = Math.max(...shares);
  return createElement("span", { title: "The fullest disk" }, createUsageMeter(share), `${Math.floor(100 * share)}% full`);
}

function createNodeRow(node, ledCount) {
  const role = node.disks?.length === 0 ? "gateway" : `${formatNoun(node.disks?.length, "disk")}, leads ${ledCount}`;
  const faults = listFaultyDisks(node).map(([kind, path]) => setKey(path, createLine("fault bad", `${kind}: `, createText("path", path))));
  const cells = [createText("path", node.name), createText(...getNodeState(node)), createText("role muted", node.disks ? role : ""), createDiskSummary(node)];
  return setKey(node.name, createLine("node", ...cells, ...faults));
}

/** Shows the nodes with a fault first. Both arguments may be undefined. */
export function renderZones(status, report) {
  const statusByName = new Map(status?.nodes.map((node) => [node.name, node]));
  const nodes = report?.nodes.map(({ name, zone, traffic }) => ({ ...statusByName.get(name), name, zone, isSilent: !traffic })) ?? status?.nodes ?? [];
  const ledShards = Map.groupBy(status?.shards ?? [], (shard) => shard.leader);
  const isFaultless = (node) => getNodeState(node)[0] === "good" && listFaultyDisks(node).length === 0;
  nodes.sort((left, right) => compareNames(left.zone, right.zone) || isFaultless(left) - isFaultless(right) || compareNames(left.name, right.name));
  fillElement("zones", ...[...Map.groupBy(nodes, (node) => node.zone)].map(([zone, members]) => createPanel(
    `Zone ${zone}: ${members.filter(isUp).length} of ${formatNoun(members.length, "node")} up`,
    createLine("scroll", ...members.map((node) => createNodeRow(node, ledShards.get(node.name)?.length ?? 0))),
  )));
}

/** Shows the shards with the fewest live voters first. */
export function renderShards({ shards }) {
  const rows = shards.toSorted((left, right) => left.live_voters - right.live_voters).slice(0, MAX_SHARDS).map((shard) => setKey(shard.id, createRow(
    shard.id,
    shard.leader || createText("bad", "none"),
    shard.term,
    createText(shard.live_voters < shard.voters.length ? "warning" : "good", `${shard.live_voters} of ${shard.voters.length}`),
    formatBytes(shard.size_bytes),
    createText("muted", shard.voters.join(" ")),
    createText("muted", shard.start_key.slice(0, 40)),
  )));
  fillElement("shards", createTable(["Shard", "Leader", "Term", "Live voters", "Size", "Voters", "Start key"], rows, shards.length));
}
