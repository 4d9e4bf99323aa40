#!/usr/bin/env bash
# Compares S3 services on one Linux machine: the servers get three quarters of the cores and
# `tyto bench` gets the rest. Each run starts a new cluster, and the targets alternate.
set -euo pipefail

print_usage() {
  cat <<'USAGE'
usage: scripts/bench.sh TARGET... [-- LOAD]...

A TARGET is one word list: "[VARIABLE=VALUE...] PATH [server flags]". PATH is a tyto executable, or a
script whose name ends in .sh and that implements
  PATH start DIR BASE_PORT    returns once S3 works, and writes DIR/cluster.json
  PATH stop DIR

A LOAD is "[VARIABLE=VALUE...] flags of tyto bench", as separate arguments. The variables go to the
generator, and LABEL names the load in the table. Several loads run in turn on the same cluster.

Environment:
  RUNS=3                      runs of each target
  GENERATOR=bin/tyto          executable that generates the load
  OUTPUT_DIRECTORY=bin/bench  receives one JSON report per run
  BASE_PORT=9000              first of the 1,000 ports that a cluster may use
  SERVER_CORE_COUNT           cores of the servers, instead of three quarters
  TMPDIR=/tmp                 file system of the clusters' data
USAGE
}

targets=()
while (($# > 0)) && [[ $1 != -- ]]; do
  targets+=("$1")
  shift
done
if ((${#targets[@]} == 0)) || [[ ${targets[0]} == -* ]]; then
  print_usage >&2
  exit 2
fi
load_arguments=("${@:2}" --)

run_count=${RUNS:-3}
generator=${GENERATOR:-bin/tyto}
output_directory=${OUTPUT_DIRECTORY:-bin/bench}
base_port=${BASE_PORT:-9000}
for program in jq taskset "$generator"; do
  command -v "$program" >/dev/null || { echo "$program is required" >&2; exit 1; }
done

mapfile -t cores < <(taskset --cpu-list --pid $$ | sed 's/.*: //' | tr , '\n' | awk -F- '{ for (core = $1; core <= $NF; core++) print core }')
((${#cores[@]} >= 2)) || { echo "at least 2 cores are required" >&2; exit 1; }
server_core_count=${SERVER_CORE_COUNT:-$((${#cores[@]} * 3 / 4))}
server_cores=$(IFS=,; echo "${cores[*]:0:server_core_count}")
generator_cores=$(IFS=,; echo "${cores[*]:server_core_count}")

work_directory=$(mktemp -d)
cluster_directory=$work_directory/cluster
stop_command=()

# start_cluster TARGET
start_cluster() {
  # `tyto dev` writes an audit log, which `tyto server` and the other services do not by default.
  local words variables=(TYTO_AUDIT_LOG=)
  read -ra words <<<"$1"
  while [[ ${words[0]} == *=* ]]; do
    variables+=("${words[0]}")
    words=("${words[@]:1}")
  done
  local launcher=(taskset --cpu-list "$server_cores" env "${variables[@]}" "${words[0]}")
  if [[ ${words[0]} == *.sh ]]; then
    stop_command=("${words[0]}" stop "$cluster_directory")
    "${launcher[@]}" start "$cluster_directory" "$base_port" >/dev/null
    return
  fi
  "${launcher[@]}" dev --dir "$cluster_directory" --base-port "$base_port" -- "${words[@]:1}" >/dev/null &
  stop_command=(stop_process $!)
  until [[ -f $cluster_directory/cluster.json ]]; do
    kill -0 $!
    sleep 0.1
  done
}

stop_process() {
  kill "$1" 2>/dev/null || true
  wait "$1" || true
}

stop_cluster() {
  ((${#stop_command[@]} == 0)) || "${stop_command[@]}"
  stop_command=()
  rm -rf "$cluster_directory"
  # The next run must not pay for this one's dirty pages.
  sync --file-system "$work_directory"
}

# run_load LOAD
# A wrong answer appears in the table and in the exit code, and the comparison continues.
run_load() {
  local variables=() label="" report=$output_directory/target$index-load$load_index-run$run.json
  while [[ ${1:-} == [A-Z]*=* ]]; do
    variables+=("$1")
    [[ $1 != LABEL=* ]] || label=${1#*=}
    shift
  done
  [[ " $*" == *" --rate"* ]] || set -- "$@" --rate max,70%
  taskset --cpu-list "$generator_cores" env "${variables[@]}" "$generator" bench --cluster "$cluster_directory/cluster.json" --json "$@" |
    jq --arg name "$label" --arg target "$(sed -E 's#[^ =]*/##g; s#\.sh##' <<<"$target")" --argjson index "$index" --argjson load "$load_index" \
      '{$name, $load, $index, $target} + .' >"$report" || exit_code=1
  reports+=("$report")
}

trap 'stop_cluster; rm -rf "$work_directory"' EXIT
mkdir -p "$output_directory"
reports=()
exit_code=0
for ((run = 1; run <= run_count; run++)); do
  for index in "${!targets[@]}"; do
    target=${targets[index]}
    echo "==> run $run of $run_count: $target" >&2
    start_cluster "$target"
    load=()
    load_index=0
    for argument in "${load_arguments[@]}"; do
      if [[ $argument != -- ]]; then
        load+=("$argument")
        continue
      fi
      run_load "${load[@]}"
      load=()
      load_index=$((load_index + 1))
    done
    stop_cluster
  done
done

echo "Median [range] of $run_count runs; servers on $server_core_count cores, generator on $((${#cores[@]} - server_core_count))."
jq --raw-output --slurp --from-file "$(dirname "$0")/bench-summary.jq" "${reports[@]}"
exit "$exit_code"
