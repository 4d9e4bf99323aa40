#!/usr/bin/env bash
# A MONITOR for bench-scenario.sh that keeps a cluster's extents and tables out of the page cache, as
# if the data were far larger than memory. It prints the most that was cached before an eviction.
set -euo pipefail
cluster_directory=$(dirname "$1")
max_cached_bytes=0
trap 'echo "monitor: at most $((max_cached_bytes >> 20)) MiB of extents and tables were in the page cache"; exit' TERM

while sleep 0.25; do
  mapfile -t files < <(find "$cluster_directory" -type f \( -path '*/extents/*' -o -name '*.sst' \) 2>/dev/null)
  total_bytes=0
  # Compaction may delete a file at any time.
  while read -r cached_bytes file; do
    total_bytes=$((total_bytes + cached_bytes))
    dd if="$file" iflag=nocache count=0 status=none 2>/dev/null &
  done < <(fincore --bytes --noheadings --raw --output RES,FILE "${files[@]}" 2>/dev/null | awk '$1 > 0')
  wait
  max_cached_bytes=$((total_bytes > max_cached_bytes ? total_bytes : max_cached_bytes))
done
