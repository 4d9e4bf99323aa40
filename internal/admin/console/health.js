// The headline: what is wrong, and what to do about it.
import { createElement, createLine, fillElement, setKey } from "./dom.js";
import { formatTime } from "./format.js";

const MAX_DETAILS = 6;
const MAX_LINKS = 12;
const SEVERITIES = ["critical", "warning", "notice"];
const CLASS_BY_SEVERITY = { critical: "bad", warning: "warning", notice: "muted" };

/** The console address of each node that has ever answered, by name. */
const consoleAddresses = new Map();

const splitAddress = (address) => address.match(/^(.*):(\d+)$/)?.slice(1) ?? [address, ""];
const isLoopback = (host) => /^(127\.|\[::1\]$|localhost$)/.test(host);

function recordConsoleAddresses(report) {
  for (const { name, address, traffic } of report.nodes) {
    if (!traffic?.admin_address) continue;
    const [nodeHost] = splitAddress(address);
    const [adminHost, port] = splitAddress(traffic.admin_address);
    const isLocalOnly = isLoopback(adminHost) && !isLoopback(nodeHost);
    const host = isLocalOnly || adminHost === "0.0.0.0" || adminHost === "[::]" ? nodeHost : adminHost;
    consoleAddresses.set(name, { host, port, isLocalOnly });
  }
}

/** Lists the consoles of nodes, taking one from each zone in turn. */
function createConsoleLinks(nodes) {
  const zones = [...Map.groupBy(nodes, (node) => node.zone).values()];
  const interleaved = zones.flatMap((zone) => zone.map((node, rank) => ({ node, rank }))).sort((left, right) => left.rank - right.rank);
  const links = interleaved.slice(0, MAX_LINKS).map(({ node }) => node).sort((left, right) => left.name.localeCompare(right.name)).map(({ name, address }) => {
    const { host, port, isLocalOnly } = consoleAddresses.get(name) ?? { host: splitAddress(address)[0] };
    if (port && !isLocalOnly) return createElement("a", { href: `http://${host}:${port}/` }, `${name} (${host}:${port})`);
    return createElement("span", {}, `${name} (${host}${port ? `, port ${port} of its loopback interface` : ""})`);
  });
  return createLine("links", "Other consoles:", ...links);
}

/** Returns the finding about a node that does not give its traffic report. */
function describeOwnNode({ value: report, failure, updateDate }) {
  if (failure?.status === 401) return { severity: "critical", title: "The console's password is refused", action: "Reload the page, and sign in as 'tyto console' says." };
  return {
    severity: "critical",
    title: `${report ? `Node ${report.node}` : "This node"} ${failure?.status ? "is not ready" : "does not answer"}`,
    details: [...(failure?.message ? [failure.message] : []), ...(updateDate ? [`the last update was at ${formatTime(updateDate)}`] : [])],
    action: "The cluster may still be serving. Open the console of another node.",
    otherNodes: report?.nodes.filter((node) => node.name !== report.node),
  };
}

function describeMissingStatus({ failure, updateDate }, report) {
  return {
    severity: failure ? "critical" : "warning",
    title: failure ? `Node ${report.node} cannot get the cluster's status` : "The status is overdue",
    details: updateDate ? [`the last status is from ${formatTime(updateDate)}`] : [],
    action: "Requests may still be served. If this lasts over a minute, open the console of another node, and run 'tyto status' there.",
    error: failure?.message,
    otherNodes: report.nodes.filter((node) => node.name !== report.node),
  };
}

/** Returns the findings, the most serious first, or null while the first responses are pending. */
function listFindings(status, traffic) {
  if (traffic.failure || traffic.isOverdue) return [describeOwnNode(traffic)];
  if (!traffic.value) return null;
  const report = traffic.value;
  recordConsoleAddresses(report);
  const silentNodes = report.nodes.filter((node) => !node.traffic);
  // The controller takes seconds to miss a node, and without a majority it reports nothing.
  const isExplained = ({ name }) => status.isCurrent && status.value.nodes.some((node) => node.name === name && !node.up);
  const findings = report.findings.flatMap((finding) => {
    if (finding.severity === "critical") return { ...finding, otherNodes: silentNodes };
    return silentNodes.every(isExplained) ? [] : finding;
  });
  const lacksMajority = findings[0]?.severity === "critical";
  const isFurtherCause = (finding) => finding.severity === "critical" && finding.action !== findings[0].action;
  if (status.isCurrent) findings.push(...status.value.findings.filter((finding) => !lacksMajority || isFurtherCause(finding)));
  else if (!lacksMajority && (status.failure || status.isOverdue)) findings.push(describeMissingStatus(status, report));
  else if (findings.length === 0) return null;
  return findings.sort((left, right) => SEVERITIES.indexOf(left.severity) - SEVERITIES.indexOf(right.severity));
}

function createFindingBody({ details = [], action, error, otherNodes }) {
  const omitted = details.length > MAX_DETAILS ? [`${details.length - MAX_DETAILS} more: see 'tyto status'`] : [];
  return [
    createLine("action", action),
    createElement("ul", {}, ...[...details.slice(0, MAX_DETAILS), ...omitted].map((detail) => setKey(detail, createElement("li", {}, detail)))),
    ...(otherNodes ? [createConsoleLinks(otherNodes)] : []),
    ...(error ? [createElement("details", {}, createElement("summary", {}, "Error message"), error)] : []),
  ];
}

/**
 * @param {import("./poller.js").Poller} status
 * @param {import("./poller.js").Poller} traffic
 */
export function renderHealth(status, traffic) {
  const findings = listFindings(status, traffic);
  const first = findings?.find((finding) => finding.severity !== "notice");
  const title = first?.title ?? (findings ? "Healthy" : "Loading");
  document.title = `${title} · Tyto`;
  document.getElementById("headline").className = `panel ${CLASS_BY_SEVERITY[first?.severity] ?? (findings ? "good" : "muted")}`;
  fillElement("health", title);
  fillElement("findings", ...(findings ?? []).map((finding) => {
    const isNotice = finding.severity === "notice";
    const heading = finding === first ? [] : [setKey("title", createElement(isNotice ? "summary" : "h3", { class: CLASS_BY_SEVERITY[finding.severity] }, finding.title))];
    return setKey(finding.action, createElement(isNotice ? "details" : "div", { class: "finding" }, ...heading, ...createFindingBody(finding)));
  }));
}
