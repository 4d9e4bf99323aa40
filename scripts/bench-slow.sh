#!/usr/bin/env bash
# Measures how one slow disk or node changes the p99 latencies of `mixed` at a fixed rate. The script
# runs bench.sh with itself as the GENERATOR, with the default cache and with a small one.
# It fails if the median ratio of a scenario exceeds 2 for GET, PUT or LIST, or if any request fails.
#
#   scripts/bench-slow.sh [TYTO...]
#
# A scenario is FAULT:MILLISECONDS. FAULT is none, data-disk, or ROLE-RESOURCE. ROLE is leader (of the
# objects' shard) or follower, and RESOURCE is one of
#   journal   delays each operation on the journal disk
#   network   delays everything that the node sends to other nodes
#   cpu       stops the process for part of each period: cpu:20/30 is for 20 ms of every 30
# Each scenario has four steps: one that warms the caches, the reference, the onset of the fault, and the
# step that is compared with the reference.
#
# Environment, besides that of bench.sh:
#   RATE=20000                 requests per second
#   STEP_SECONDS=2.5           length of each step, after 0.5 s that are not measured
#   SCENARIOS                  scenarios with the default cache
#   SMALL_CACHE_SCENARIOS      scenarios with a cache of 16 MiB, a twelfth of the data
#   TYTO=bin/tyto              executable that generates the load and injects the faults
set -euo pipefail

tyto=${TYTO:-bin/tyto}
rate=${RATE:-20000}
warmup_seconds=0.5
# A scenario writes about 2 GB, and a virtual disk can slow down after 13 GB (journal/measurements/disk-limit.md).
scenarios_per_cluster=4

# throttle_process PID MILLISECONDS/PERIOD
throttle_process() {
  local stop_ms=${2%/*} period_ms=${2#*/}
  trap 'kill -CONT "$1"; exit' TERM
  while true; do
    kill -STOP "$1"
    sleep "${stop_ms}e-3"
    kill -CONT "$1"
    sleep "$((period_ms - stop_ms))e-3"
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

# Injects the fault when the third step begins, and ends it when the generator exits.
# follow_progress FAULT MILLISECONDS NODE_JSON
follow_progress() {
  local line step_count=0
  while read -r line; do
    echo "$line" >&2
    if [[ $line == warm-up:* ]] && ((++step_count == 3)); then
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
  } 3>&1 | jq --arg scenario "$1" --argjson position "$2" '{$scenario, $position, wrong_answers, steps: .steps[1:]}'
}

if [[ ${1:-} == bench ]]; then
  cluster_file=$3
  cluster_directory=$(dirname "$cluster_file")
  bench_command=("$tyto" bench --cluster "$cluster_file" --bucket slow --read-back=false)
  index=$FIRST_INDEX
  for scenario in $SCENARIOS; do
    run_scenario "$scenario" $((index++)) "${@:4}"
  done | jq --slurp '{scenarios: ., steps: [], wrong_answers: (map(.wrong_answers) | add)}'
  exit
fi

(($# > 0)) || set -- "$tyto"
output_directory=${OUTPUT_DIRECTORY:-bin/bench-slow}
rm -f "$output_directory"/{default,small}*/target*.json
exit_code=0

# run_scenarios NAME SCENARIOS TARGET...
run_scenarios() {
  local scenarios first
  read -ra scenarios <<<"$2"
  for ((first = 0; first < ${#scenarios[@]}; first += scenarios_per_cluster)); do
    GENERATOR=$0 SCENARIOS=${scenarios[*]:first:scenarios_per_cluster} FIRST_INDEX=$first OUTPUT_DIRECTORY=$output_directory/$1$first \
      "$(dirname "$0")/bench.sh" "${@:3}" -- --rate "$rate,$rate,$rate,$rate" >/dev/null || exit_code=1
  done
}

default_scenarios=(none:0 follower-journal:500 follower-network:20 follower-cpu:20/30 leader-network:{2,3,10,20,100}
  leader-cpu:{5/10,20/30,20/100,100/1000})
run_scenarios default "${SCENARIOS-${default_scenarios[*]}}" "$@"
run_scenarios small "${SMALL_CACHE_SCENARIOS-data-disk:10 data-disk:500 leader-journal:10 follower-cpu:20/100}" "${@/%/ --cache-size 16MiB}"

echo "p99 in ms at $rate requests/s: median before > during, and the median ratio [worst]. Onset is the highest ratio in that step."
cat "$output_directory"/*/target*.json | jq --raw-output --slurp '
  def round_value: if . >= 10 then round else (. * 10 | round) / 10 end;
  def get_median: sort | .[length / 2 | floor];
  def list_p99($class; $step): map(.steps[$step].latencies[$class].p99_ms);
  def list_ratios($class; $step): map(.steps | map(.latencies[$class].p99_ms) | .[$step] / .[0]);
  def format_ratios: "\(get_median | round_value)x" + if length > 1 then " [\(max | round_value)]" else "" end;
  def compare($class): "\(list_p99($class; 0) | get_median | round_value)>\(list_p99($class; 2) | get_median | round_value) " +
    (list_ratios($class; 2) | format_ratios);
  def count_errors: [.[].steps[] | .errors + .unsent] | add;
  def is_missed: count_errors > 0 or ([list_ratios("GET", "PUT", "LIST"; 2) | get_median] | max > 2);
  [.[] | .target as $target | .scenarios[] | . + {$target}] | group_by([.target, .position]) |
  "target | fault | GET | PUT | LIST | onset | errors | wrong",
  (.[] | [(.[0].target | sub("--cache-size "; "")), .[0].scenario, compare("GET", "PUT", "LIST"),
    ([list_ratios("GET", "PUT", "LIST"; 1)] | transpose | map(max) | format_ratios), count_errors, (map(.wrong_answers) | add),
    (select(is_missed) | "MISSED")] | join(" | "))' | awk '{ print } / MISSED$/ { exit_code = 1 } END { exit exit_code }'
exit "$exit_code"
