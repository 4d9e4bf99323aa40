#!/usr/bin/env bash
# Runs `tyto bench` against a `tyto dev` cluster with zone delay, a leader fault or several client
# processes, and adds the cluster's coherence counters to the JSON report. It is a GENERATOR for bench.sh:
#
#   GENERATOR=scripts/bench-scenario.sh LEADER_FAULT=pause scripts/bench.sh bin/tyto -- --workload ingest --rate max
#
# Environment:
#   ZONE_DELAY=1ms      one-way delay between zones (default: none)
#   LEADER_FAULT=kill   kill, pause or isolate the busiest leader, for the rest of the run (default: none)
#   FAULT_SECONDS=8     time from the start until that fault
#   CLIENT_COUNT=1      client processes, each with its own open file limit; they listen from port BASE_PORT + 950
#   TYTO=bin/tyto       executable
set -euo pipefail

[[ ${1:-} == bench && ${2:-} == --cluster ]] || { echo "usage: $0 bench --cluster FILE --json [flags]" >&2; exit 2; }
tyto=${TYTO:-bin/tyto}
cluster_file=$3
cluster_directory=$(dirname "$cluster_file")
client_count=${CLIENT_COUNT:-1}

# Prints "node name value" for each counter without labels, of each node that answers.
print_counters() {
  jq --raw-output '.nodes[] | "\(.name) \(.admin_endpoint)"' "$cluster_file" | while read -r node endpoint; do
    curl --silent --max-time 2 "$endpoint/metrics" | awk -v node="$node" '/^tyto_[a-z_]*_total / { print node, $1, $2 }' || true
  done
}

inject_leader_fault() {
  sleep "${FAULT_SECONDS:-8}"
  local leader
  leader=$(print_counters | grep tyto_metadata_commands_total | sort --general-numeric-sort --key 3 | awk 'END { print $1 }')
  "$tyto" fault --dir "$cluster_directory" "$LEADER_FAULT" "$leader"
  echo "$leader"
}

[[ -z ${ZONE_DELAY:-} ]] || "$tyto" fault --dir "$cluster_directory" slow-zone-links all --delay "$ZONE_DELAY"
client_flags=()
background_ids=()
if ((client_count > 1)); then
  first_port=$((${BASE_PORT:-9000} + 950))
  client_flags=(--clients "$(seq --separator , --format 127.0.0.1:%g "$first_port" $((first_port + client_count - 1)))")
  for ((index = 1; index < client_count; index++)); do
    "$tyto" "$@" "${client_flags[@]}" --client-index "$index" --quiet >/dev/null &
    background_ids+=($!)
  done
fi
faulted_node_file=$cluster_directory/faulted-node
: >"$faulted_node_file"
if [[ -n ${LEADER_FAULT:-} ]]; then
  inject_leader_fault >"$faulted_node_file" &
  background_ids+=($!)
fi

exit_code=0
report=$("$tyto" "$@" "${client_flags[@]}") || exit_code=$?
for id in "${background_ids[@]}"; do
  wait "$id" || exit_code=$?
done
counters=$(print_counters | awk '$2 ~ /^tyto_(coherence|metadata)_|^tyto_extent_fetches/ { sums[$2] += $3 }
  END { for (name in sums) printf "{\"%s\": %.0f}\n", name, sums[name] }' | jq --slurp --sort-keys add)
jq --argjson counters "$counters" --arg node "$(<"$faulted_node_file")" --slurpfile cluster "$cluster_file" \
  '. + {$counters, faulted_endpoint: ([$cluster[0].nodes[] | select(.name == $node).s3_endpoint] | first)}' <<<"$report"
[[ ${LEADER_FAULT:-} != pause ]] || "$tyto" fault --dir "$cluster_directory" resume all
exit "$exit_code"
