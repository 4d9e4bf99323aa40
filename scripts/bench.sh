#!/usr/bin/env bash
# Compares S3 services on one Linux machine: the servers get three quarters of the cores and
# `tyto bench` gets the rest. Each run starts a new cluster, and the targets alternate.
set -euo pipefail

print_usage() {
  cat <<'USAGE'
usage: scripts/bench.sh TARGET... [-- flags of tyto bench]

A TARGET is one word list: "[VARIABLE=VALUE...] PATH [server flags]". PATH is a tyto executable, or a
script whose name ends in .sh and that implements
  PATH start DIR BASE_PORT    returns once S3 works, and writes DIR/cluster.json
  PATH stop DIR

Environment:
  RUNS=3                      runs of each target
  GENERATOR=bin/tyto          executable that generates the load
  OUTPUT_DIRECTORY=bin/bench  receives one JSON report per run
  BASE_PORT=9000              first of the 1,000 ports that a cluster may use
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
bench_flags=(${2+"${@:2}"})
[[ " ${bench_flags[*]}" == *" --rate"* ]] || bench_flags+=(--rate max,70%)

run_count=${RUNS:-3}
generator=${GENERATOR:-bin/tyto}
output_directory=${OUTPUT_DIRECTORY:-bin/bench}
base_port=${BASE_PORT:-9000}
for program in jq taskset "$generator"; do
  command -v "$program" >/dev/null || { echo "$program is required" >&2; exit 1; }
done

mapfile -t cores < <(taskset --cpu-list --pid $$ | sed 's/.*: //' | tr , '\n' | awk -F- '{ for (core = $1; core <= $NF; core++) print core }')
((${#cores[@]} >= 2)) || { echo "at least 2 cores are required" >&2; exit 1; }
server_core_count=$((${#cores[@]} * 3 / 4))
server_cores=$(IFS=,; echo "${cores[*]:0:server_core_count}")
generator_cores=$(IFS=,; echo "${cores[*]:server_core_count}")

work_directory=$(mktemp -d)
cluster_directory=$work_directory/cluster
stop_command=()

# start_cluster TARGET
start_cluster() {
  local words variables=()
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

trap 'stop_cluster; rm -rf "$work_directory"' EXIT
mkdir -p "$output_directory"
reports=()
exit_code=0
for ((run = 1; run <= run_count; run++)); do
  for index in "${!targets[@]}"; do
    target=${targets[index]}
    report=$output_directory/target$index-run$run.json
    echo "==> run $run of $run_count: $target" >&2
    start_cluster "$target"
    # A wrong answer appears in the table and in the exit code, and the comparison continues.
    taskset --cpu-list "$generator_cores" "$generator" bench --cluster "$cluster_directory/cluster.json" --json "${bench_flags[@]}" |
      jq --arg target "$(sed -E 's#[^ ]*/##g' <<<"$target")" --argjson index "$index" '{$index, $target} + .' >"$report" || exit_code=1
    reports+=("$report")
    stop_cluster
  done
done

echo "Median [range] of $run_count runs; servers on $server_core_count cores, generator on $((${#cores[@]} - server_core_count))."
jq --raw-output --slurp '
  def round_value: if . >= 100 then round else (. * 10 | round) / 10 end;
  def summarize(value): map(value // 0) | sort | map(round_value) |
    if .[0] == .[-1] then "\(.[0])" else "\(.[length / 2 | floor]) [\(.[0])-\(.[-1])]" end;
  ["target", "step", "requests/s", "server us/request", "read MB/s", "write MB/s",
   "GET p99 ms", "PUT p99 ms", "LIST p99 ms", "in limits", "errors", "wrong"],
  ([.[] | . as $run | .steps | to_entries[] | .value + {step: .key} + ($run | {index, target, wrong_answers})]
   | group_by([.index, .step])[]
   | [.[0].target, (if .[0].target_rate == 0 then "max" else "open" end), summarize(.requests_per_second),
      summarize(.server_cpu_us_per_request), summarize(.read_mb_per_second), summarize(.write_mb_per_second),
      summarize(.latencies.GET.p99_ms), summarize(.latencies.PUT.p99_ms), summarize(.latencies.LIST.p99_ms),
      "\(map(select(.within_limits)) | length)/\(length)", summarize(.errors), summarize(.wrong_answers)])
  | join(" | ")' "${reports[@]}"
exit "$exit_code"
