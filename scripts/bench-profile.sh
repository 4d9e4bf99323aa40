#!/usr/bin/env bash
# A GENERATOR for bench.sh that also takes a CPU profile of every node of a `tyto dev` cluster, and
# writes the merged profile to PROFILE_OUTPUT, and the sums of the counters beside it.
#   PROFILE_DELAY=8 PROFILE_SECONDS=5 PROFILE_OUTPUT=bin/cpu.prof GENERATOR=scripts/bench-profile.sh scripts/bench.sh bin/tyto
set -euo pipefail
binary=${BINARY:-bin/tyto}
output=${PROFILE_OUTPUT:-bin/cpu.prof}
description=$3
profiles=$(mktemp -d)
trap 'rm -rf "$profiles"' EXIT
password=$("$binary" console --dir "$(dirname "$description")" | awk '$1 == "Password:" { print $2 }')
mapfile -t endpoints < <(jq --raw-output '.nodes[].admin_endpoint' "$description")

for index in "${!endpoints[@]}"; do
  (
    sleep "${PROFILE_DELAY:-8}"
    curl --silent --fail --config - --output "$profiles/$index.prof" \
      "${endpoints[index]}/debug/pprof/profile?seconds=${PROFILE_SECONDS:-5}" <<<"user = admin:$password"
  ) &
done
"$binary" "$@"
wait
go tool pprof -proto -output "$output" "$profiles"/*.prof >&2
curl --silent "${endpoints[@]/%//metrics}" |
  awk '$1 ~ /^(tyto_.*_total|tyto_.*_count$|go_gc_duration_seconds_count|go_memstats_alloc_bytes_total)/ && $2 > 0 { sums[$1] += $2 }
       END { for (name in sums) printf "%s %.0f\n", name, sums[name] }' | sort >"$output.counters"
