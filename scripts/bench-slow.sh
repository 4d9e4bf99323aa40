#!/usr/bin/env bash
# Measures how one slow disk or node changes the p99 latencies of `mixed` at a fixed rate. The script
# runs bench.sh with itself as the GENERATOR, once with the default cache and once with a small one.
#
#   scripts/bench-slow.sh [TYTO...]
#
# A scenario is FAULT:MILLISECONDS. FAULT is none, data-disk, or ROLE-RESOURCE. ROLE is leader (of the
# objects' shard) or follower, and RESOURCE is one of
#   journal   delays each operation on the journal disk
#   network   delays everything that the node sends to other nodes
#   cpu       stops the process for MILLISECONDS, lets it run for half as long, and repeats that
#
# Environment, besides that of bench.sh:
#   RATE=20000                 requests per second
#   STEP_SECONDS=2.5           length of the steps before the fault, at its onset and during it
#   SCENARIOS                  scenarios with the default cache
#   SMALL_CACHE_SCENARIOS      scenarios with a cache of 16 MiB, a twelfth of the data
#   TYTO=bin/tyto              executable that generates the load and injects the faults
set -euo pipefail

tyto=${TYTO:-bin/tyto}
rate=${RATE:-20000}
warmup_seconds=0.5

# throttle_process PID MILLISECONDS
throttle_process() {
  trap 'kill -CONT "$1"; exit' TERM
  while true; do
    kill -STOP "$1"
    sleep "$2e-3"
    kill -CONT "$1"
    sleep "$(($2 * 500))e-6"
  done
}

# inject_fault FAULT MILLISECONDS NODE_JSON
inject_fault() {
  local name fault_command=("$tyto" fault --dir "$cluster_directory")
  name=$(jq --raw-output .name <<<"$3")
  case $1 in
    none) ;;
    data-disk) "${fault_command[@]}" slow-disk "$name" 0 --delay "$2ms" ;;
    *-journal) "${fault_command[@]}" slow-disk "$name" journal --delay "$2ms" ;;
    *-network) "${fault_command[@]}" slow-zone-links "$name" --to a,b,c --delay "$2ms" ;;
    *-cpu) throttle_process "$(jq .pid <<<"$3")" "$2" & ;;
    *) echo "unknown fault $1" >&2; return 1 ;;
  esac
}

# Injects the fault when the second step begins, and ends it when the generator exits.
# follow_progress FAULT MILLISECONDS NODE_JSON
follow_progress() {
  local line step_count=0
  while read -r line; do
    echo "$line" >&2
    if [[ $line == warm-up:* ]] && ((++step_count == 2)); then
      sleep "$warmup_seconds"
      inject_fault "$@"
    fi
  done
  jobs -p | xargs --no-run-if-empty kill
  wait
  "$tyto" fault --dir "$cluster_directory" heal all
}

print_command_counts() {
  jq --raw-output '.nodes[] | "\(.name) \(.admin_endpoint)"' "$cluster_file" | while read -r node endpoint; do
    curl --silent "$endpoint/metrics" | awk -v node="$node" '$1 == "tyto_metadata_commands_total" { print node, $2 }'
  done
}

# Prints the node that receives the commands of a short burst of writes to the bucket.
find_leader() {
  {
    print_command_counts
    "${bench_command[@]}" --objects 500 --connections 64 --warmup 0 --duration 50ms --quiet >/dev/null
    print_command_counts
  } | awk '$1 in counts { print $2 - counts[$1], $1 } { counts[$1] = $2 }' | sort --numeric-sort | awk 'END { print $2 }'
}

# run_scenario SCENARIO INDEX FLAGS...
run_scenario() {
  local fault=${1%:*} leader node unmeasured_flags=()
  leader=$(find_leader)
  # Each scenario takes another follower, because the other nodes still avoid the previous one.
  node=$(jq --arg fault "$fault" --arg leader "$leader" --argjson index "$2" \
    '.nodes | map(select((.name == $leader) == ($fault | startswith("leader-")))) | .[$index % length]' "$cluster_file")
  # The clients of a slow node cannot avoid it.
  [[ $fault != *-network && $fault != *-cpu ]] || unmeasured_flags=(--unmeasured "$(jq --raw-output .s3_endpoint <<<"$node")")
  echo "--> $1 on $(jq --raw-output .name <<<"$node")" >&2
  {
    "${bench_command[@]}" --objects 20000 --warmup "${warmup_seconds}s" --duration "${STEP_SECONDS:-2.5}s" \
      "${unmeasured_flags[@]}" "${@:3}" 2>&1 >&3 | follow_progress "$fault" "${1#*:}" "$node" >&2
  } 3>&1 | jq --arg scenario "$1" '{$scenario, wrong_answers, steps}'
}

if [[ ${1:-} == bench ]]; then
  cluster_file=$3
  cluster_directory=$(dirname "$cluster_file")
  bench_command=("$tyto" bench --cluster "$cluster_file" --bucket slow --read-back=false)
  index=0
  for scenario in $SCENARIOS; do
    run_scenario "$scenario" $((index++)) "${@:4}"
  done | jq --slurp '{scenarios: ., steps: [], wrong_answers: (map(.wrong_answers) | add)}'
  exit
fi

(($# > 0)) || set -- "$tyto"
output_directory=${OUTPUT_DIRECTORY:-bin/bench-slow}
rm -f "$output_directory"/{default,small}/target*.json
exit_code=0

# run_scenarios NAME SCENARIOS TARGET...
run_scenarios() {
  [[ -z $2 ]] || GENERATOR=$0 SCENARIOS=$2 OUTPUT_DIRECTORY=$output_directory/$1 \
    "$(dirname "$0")/bench.sh" "${@:3}" -- --rate "$rate,$rate,$rate" >/dev/null || exit_code=1
}

run_scenarios default "${SCENARIOS-none:0 follower-journal:500 follower-network:20 leader-network:20 leader-network:100 leader-cpu:20}" "$@"
run_scenarios small "${SMALL_CACHE_SCENARIOS-data-disk:10 data-disk:500 leader-journal:50}" "${@/%/ --cache-size 16MiB}"

echo "p99 in ms at $rate requests/s: median before > during, and the median ratio [worst]. Onset is the longest request of the second step."
cat "$output_directory"/*/target*.json | jq --raw-output --slurp '
  def round_value: if . >= 10 then round else (. * 10 | round) / 10 end;
  def get_median: sort | .[length / 2 | floor] | round_value;
  def compare($class): map(.steps | map(.latencies[$class].p99_ms)) |
    "\(map(.[0]) | get_median)>\(map(.[2]) | get_median) " + (map(.[2] / .[0]) | "\(get_median)x [\(max | round_value)]");
  "target | fault | GET | PUT | LIST | onset | errors | wrong",
  ([.[] | .target as $target | .scenarios | to_entries[] | .value + {$target, position: .key}] | group_by([.target, .position])[]
   | [(.[0].target | sub("--cache-size "; "")), .[0].scenario, compare("GET", "PUT", "LIST"),
      (map([.steps[1].latencies[].max_ms] | max) | get_median), ([.[].steps[] | .errors + .unsent] | add), (map(.wrong_answers) | add)]
   | join(" | "))'
exit "$exit_code"
