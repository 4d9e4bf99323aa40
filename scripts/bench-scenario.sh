#!/usr/bin/env bash
# Runs `tyto bench` with zone delay, a fault, several client processes or a monitor, and adds the
# cluster's coherence counters to the JSON report. It is a GENERATOR for bench.sh:
#
#   GENERATOR=scripts/bench-scenario.sh LEADER_FAULT=pause scripts/bench.sh bin/tyto -- --workload ingest --rate max
#
# Environment:
#   ZONE_DELAY=1ms      one-way delay between zones (default: none)
#   LEADER_FAULT=kill   kill, pause or isolate the busiest leader, for the rest of the run (default: none)
#   ZONE_FAULT=kill     the same for the first zone; kill and pause also work on a peer (default: none)
#   FAULT_STEP=2        count FAULT_SECONDS from the warm-up of this step; not with --quiet (default: from the start)
#   FAULT_SECONDS=8     time until the fault
#   MONITOR=PATH        runs as "PATH CLUSTER_JSON" until the load ends; it must write to stderr or to a file
#   CLIENT_COUNT=1      client processes, each with its own open file limit; they listen from port BASE_PORT + 950
#   TYTO=bin/tyto       executable
set -euo pipefail

[[ ${1:-} == bench && ${2:-} == --cluster ]] || { echo "usage: $0 bench --cluster FILE --json [flags]" >&2; exit 2; }
tyto=${TYTO:-bin/tyto}
cluster_file=$3
cluster_directory=$(dirname "$cluster_file")
client_count=${CLIENT_COUNT:-1}
fault=${LEADER_FAULT:-${ZONE_FAULT:-}}
progress_file=$cluster_directory/progress

# Prints "node name value" for each counter without labels, of each node that answers.
print_counters() {
  jq --raw-output '.nodes[] | select(.admin_endpoint) | "\(.name) \(.admin_endpoint)"' "$cluster_file" | while read -r node endpoint; do
    curl --silent --max-time 2 "$endpoint/metrics" | awk -v node="$node" '/^tyto_[a-z_]*_total / { print node, $1, $2 }' || true
  done
}

# signal_nodes SIGNAL NODE...
signal_nodes() {
  jq '.nodes[] | select(.name | IN($ARGS.positional[])).pid' "$cluster_file" --args "${@:2}" | xargs kill "-$1"
}

# Prints the names of the affected nodes.
inject_fault() {
  local nodes
  until (($(grep --count ^warm-up "$progress_file") >= ${FAULT_STEP:-0})); do sleep 0.1; done
  sleep "${FAULT_SECONDS:-8}"
  if [[ -n ${LEADER_FAULT:-} ]]; then
    nodes=("$(print_counters | grep tyto_metadata_commands_total | sort --general-numeric-sort --key 3 | awk 'END { print $1 }')")
  else
    mapfile -t nodes < <(jq --raw-output '.nodes[0].zone as $zone | .nodes[] | select(.zone == $zone).name' "$cluster_file")
  fi
  case $fault in
    kill) signal_nodes KILL "${nodes[@]}" ;;
    pause) signal_nodes STOP "${nodes[@]}" ;;
    *) "$tyto" fault --dir "$cluster_directory" "$fault" "$([[ -n ${LEADER_FAULT:-} ]] && echo "${nodes[0]}" || jq --raw-output '.nodes[0].zone' "$cluster_file")" >&2 ;;
  esac
  printf '%s\n' "${nodes[@]}"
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
faulted_nodes_file=$cluster_directory/faulted-nodes
: >"$faulted_nodes_file"
: >"$progress_file"
auxiliary_ids=()
if [[ -n $fault ]]; then
  inject_fault >"$faulted_nodes_file" &
  auxiliary_ids+=($!)
fi
if [[ -n ${MONITOR:-} ]]; then
  "$MONITOR" "$cluster_file" >&2 &
  auxiliary_ids+=($!)
fi

exit_code=0
report=$("$tyto" "$@" "${client_flags[@]}" 2> >(tee "$progress_file" >&2)) || exit_code=$?
kill "${auxiliary_ids[@]}" 2>/dev/null || true
for id in "${background_ids[@]}"; do
  wait "$id" || exit_code=$?
done
mapfile -t faulted_nodes <"$faulted_nodes_file"
if [[ -n $fault ]] && ((${#faulted_nodes[@]} == 0)); then
  echo "the load ended before the fault '$fault' was injected" >&2
  exit 1
fi
[[ $fault != pause ]] || signal_nodes CONT "${faulted_nodes[@]}"
counters=$(print_counters | awk '$2 ~ /^tyto_(coherence|metadata)_|^tyto_extent_fetches/ { sums[$2] += $3 }
  END { for (name in sums) printf "{\"%s\": %.0f}\n", name, sums[name] }' | jq --slurp --sort-keys add)
jq --argjson counters "$counters" --slurpfile cluster "$cluster_file" \
  '. + {$counters, faulted_endpoints: [$cluster[0].nodes[] | select(.name | IN($ARGS.positional[])).s3_endpoint]}' \
  --args "${faulted_nodes[@]}" <<<"$report"
exit "$exit_code"
