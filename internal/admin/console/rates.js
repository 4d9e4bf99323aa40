// Turns two readings of the nodes' cumulative counters into cluster-wide rates.

/** @typedef {{time: number, nodes: Record<string, any>}} Reading */
/** @typedef {Record<string, number>} Rates A value is NaN if the interval had no such request, or no node answered. */

/** Returns the 99th percentile of one operation's latency in seconds, interpolated within its bucket. */
function computeTailLatency(pairs, operation) {
  const findHistogram = (traffic) => traffic.latencies?.find((histogram) => histogram.operation === operation);
  let bounds = [];
  const counts = [];
  for (const [before, after] of pairs.map((pair) => pair.map(findHistogram))) {
    bounds = after?.upper_bounds ?? bounds;
    after?.cumulative_counts.forEach((count, index) => {
      counts[index] = (counts[index] ?? 0) + count - (before?.cumulative_counts[index] ?? 0);
    });
  }
  const rank = 0.99 * counts.at(-1);
  if (!(rank > 0)) return NaN;
  const index = counts.findIndex((count) => count >= rank);
  const [lowerBound, lowerCount] = index > 0 ? [bounds[index - 1], counts[index - 1]] : [0, 0];
  return lowerBound + ((bounds[index] - lowerBound) * (rank - lowerCount)) / (counts[index] - lowerCount);
}

/**
 * @param {Reading} previous
 * @param {Reading} current
 * @returns {Rates}
 */
export function computeRates(previous, current) {
  // A node whose request count fell has restarted, and is left out of this interval.
  const pairs = Object.entries(current.nodes)
    .map(([name, after]) => [previous.nodes[name], after])
    .filter(([before, after]) => before && (after.requests ?? 0) >= (before.requests ?? 0));
  const seconds = pairs.length > 0 ? (current.time - previous.time) / 1000 : NaN;
  const getRate = (name) => pairs.reduce((sum, [before, after]) => sum + (after[name] ?? 0) - (before[name] ?? 0), 0) / seconds;
  return {
    requests: getRate("requests"),
    errors: getRate("server_errors"),
    readBytes: getRate("sent_bytes"),
    writtenBytes: getRate("received_bytes"),
    getLatency: computeTailLatency(pairs, "GetObject"),
    putLatency: computeTailLatency(pairs, "PutObject"),
    leaseHitRate: getRate("lease_hits") / (getRate("lease_hits") + getRate("validated_reads")),
    byteHitRate: Math.max(0, 1 - getRate("fetched_bytes") / getRate("sent_bytes")),
  };
}
