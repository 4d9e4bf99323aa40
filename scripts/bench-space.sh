#!/usr/bin/env bash
# A MONITOR for bench-scenario.sh that shows whether background work keeps pace in a `tyto dev`
# cluster. Every MONITOR_SECONDS (default 30) it prints the space of all copies, the bytes whose fifth
# copy is still in memory, and the totals of the other work.
set -euo pipefail
mapfile -t metrics_urls < <(jq --raw-output '.nodes[].admin_endpoint + "/metrics"' "$1")
trap 'kill $!; exit' TERM

echo "monitor: s|extents MB|fifth-copy backlog MB|abandoned fifth copies|under-replicated MB|written MB|moved MB|freed MB|scrubbed MB|background limit MB/s"
while sleep "${MONITOR_SECONDS:-30}" & wait $!; do
  extent_bytes=$({ find "$(dirname "$1")" -path '*/extents/*' -printf '%s\n' 2>/dev/null || true; } | awk '{ sum += $1 } END { printf "%.0f", sum }')
  curl --silent "${metrics_urls[@]}" | awk -v seconds="$SECONDS" -v extent_bytes="$extent_bytes" '
    function get_megabytes(name) { return sums["tyto_" name] / 1e6 }
    { sums[$1] += $2 }
    END {
      written = get_megabytes("extent_written_bytes_total")
      printf "monitor: %d|%d|%d|%d|%d|%d|%d|%d|%d|%d\n", seconds, extent_bytes / 1e6, 5 * written - get_megabytes("extent_stored_bytes_total"),
        sums["tyto_extent_abandoned_fifth_copies_total"], get_megabytes("repair_under_replicated_bytes"), written,
        get_megabytes("compaction_moved_bytes_total"), get_megabytes("compaction_deleted_bytes_total"),
        get_megabytes("repair_scrubbed_bytes_total"), get_megabytes("extent_background_limit_bytes_per_second")
    }'
done
