export const formatCount = (value) => Math.round(value).toLocaleString("en-US");
export const formatNoun = (count, noun) => `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
export const formatPercent = (value) => `${(100 * value).toFixed(1)}%`;
export const formatTime = (date) => date.toLocaleTimeString("en-GB");

/** A latency comes from a histogram whose bounds are a factor of 2 apart, so it has two digits. */
export const formatSeconds = (value) => (value < 1 ? `${Number((1000 * value).toPrecision(2))} ms` : `${Number(value.toPrecision(2))} s`);

/** @param {number} bytes */
export function formatBytes(bytes) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
  const power = Math.min(Math.floor(Math.log2(Math.max(bytes, 1)) / 10), units.length - 1);
  return `${(bytes / 1024 ** power).toFixed(power > 0 ? 1 : 0)} ${units[power]}`;
}

export const formatByteRate = (value) => `${formatBytes(value)}/s`;
