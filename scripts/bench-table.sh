#!/usr/bin/env bash
# Reproduces the one-machine tables of docs/performance.md through bench.sh. Progress goes to stderr.
set -euo pipefail
script_directory=$(dirname "$0")
tyto=${TYTO:-bin/tyto}
output_directory=${OUTPUT_DIRECTORY:-bin/bench}

# A virtual disk can be several times faster for its first gigabytes (journal/measurements/disk-limit.md). The short
# steps keep a cluster below 13 GB, and the warm-up of the "sustained" rows goes past that.
short="--duration 4s --warmup 1s"
sustained="--duration 8s --warmup 10s"
mixed="--objects 20000 --connections 2048"
full="--sizes full --objects 3000"
large="--workload large --objects 6"
# The data is 1 GB, ten times a node's caches.
steady="--workload steady --objects 100000"
small_caches="--cache-size 96MiB"
failure="FAULT_STEP=2 FAULT_SECONDS=1.5 $mixed --rate max,70% $short --timeout 3s"

row_names=()
declare -A loads server_flags

# define_row NAME LOAD [SERVER_FLAGS]
define_row() {
  row_names+=("$1")
  loads[$1]=$2
  server_flags[$1]=${3:-}
}

define_row mixed "$mixed --rate max,70% $short"
define_row mixed-sha256 "$mixed --payload sha256 --rate max $short"
define_row mixed-trailer "$mixed --payload trailer --rate max $short"
define_row sweep "$mixed --rate max,15%,30%,45%,60%,70%,80%,90% --duration 2s --warmup 500ms"
define_row full "$full --rate max $short"
define_row full-sustained "$full --rate max $sustained"
define_row large "$large --rate max $short"
define_row large-sustained "$large --rate max $sustained"
define_row steady "$steady --connections 2048 --rate max,70% $short" "$small_caches"
define_row cold "MONITOR=$script_directory/bench-evict.sh --workload uniform --sizes small --mix 1:0:0 --objects 200000 --rate max,70% $short" "--cache-size 16MiB"
define_row hot-key "CLIENT_COUNT=3 --workload hot-key --connections 50000 --writers 256 --rate 100000 --duration 8s --warmup 3s"
define_row hot-key-max "--workload hot-key --connections 1024 --rate max $short"
define_row ingest "--workload ingest --rate max $short"
define_row multipart "--workload ingest --multipart --rate max $short"
define_row list "--workload list --rate max $short"
for fault in kill pause isolate; do
  define_row "leader-$fault" "LEADER_FAULT=$fault $failure"
  define_row "zone-$fault" "ZONE_FAULT=$fault $failure"
done
default_rows=(disk "${row_names[@]}")
define_row soak "MONITOR=$script_directory/bench-space.sh $steady --rate 30000 --duration 600s --read-back" "$small_caches"

print_usage() {
  cat <<USAGE
usage: scripts/bench-table.sh [ROW...] [-- flags of tyto bench that override those of the rows]

Rows: ${default_rows[*]}
The default is all of them. The row "soak" takes ten minutes for each run, and runs only if named.
Rows that are joined by "+" share each cluster, which saves the time that a peer needs to start.

Environment, besides that of bench.sh:
  TYTO=bin/tyto   executable that is measured, and that generates the load
  BASELINE=PATH   an older executable to alternate with
  PEERS="PATH..." scripts of other services to alternate with; "VARIABLE=VALUE,PATH" sets a variable
USAGE
}

# Prints the MB/s of each successive 4 GiB that eight streams write to new files with direct I/O.
measure_disk() {
  local directory pass stream start_ns rates=()
  directory=$(mktemp -d)
  for pass in {1..5}; do
    start_ns=$(date +%s%N)
    for stream in {1..8}; do
      dd if=/dev/zero of="$directory/$pass-$stream" bs=1M count=512 oflag=direct conv=fdatasync status=none &
    done
    wait
    rates+=($(((4 << 30) * 1000 / ($(date +%s%N) - start_ns))))
  done
  rm -r "$directory"
  echo "disk: MB/s of each successive 4 GiB: ${rates[*]}"
}

# run_rows ROW[+ROW...]
run_rows() {
  local name peer words flags="" arguments=() targets=()
  for name in ${1//+/ }; do
    read -ra words <<<"${loads[$name]/--/--read-back=false --}"
    # Repeated values of --rate accumulate, so an override must replace the row's.
    [[ " ${override_flags[*]}" != *" --rate"* ]] || read -ra words < <(sed -E 's/--rate [^ ]+//' <<<"${words[*]}")
    arguments+=(-- "LABEL=$name" "${words[@]}" "${override_flags[@]}")
    flags=${server_flags[$name]:-$flags}
  done
  targets=("$tyto${flags:+ $flags}")
  [[ -z ${BASELINE:-} ]] || targets+=("$(realpath --no-symlinks "$output_directory/baseline")${flags:+ $flags}")
  if [[ $1 != *leader-* && $1 != *isolate* && $1 != *soak* && $1 != *cold* ]]; then
    for peer in ${PEERS:-}; do targets+=("${peer//,/ }"); done
  fi
  TYTO=$tyto GENERATOR=$script_directory/bench-scenario.sh OUTPUT_DIRECTORY=$output_directory/$1 \
    "$script_directory/bench.sh" "${targets[@]}" "${arguments[@]}" | tail --lines "+$first_line"
}

selected_rows=()
while (($# > 0)) && [[ $1 != -- ]]; do
  for name in ${1//+/ }; do
    [[ $1 == disk || -v loads[$name] ]] || { print_usage >&2; exit 2; }
  done
  selected_rows+=("$1")
  shift
done
override_flags=("${@:2}")
((${#selected_rows[@]} > 0)) || selected_rows=("${default_rows[@]}")

mkdir -p "$output_directory"
# The table shows the name of the link.
[[ -z ${BASELINE:-} ]] || ln --symbolic --force "$(realpath "$BASELINE")" "$output_directory/baseline"
exit_code=0
first_line=1
for row in "${selected_rows[@]}"; do
  if [[ $row == disk ]]; then
    for ((run = 1; run <= ${RUNS:-3}; run++)); do measure_disk; done
    continue
  fi
  run_rows "$row" || exit_code=1
  first_line=3 # The heading is printed once.
done
exit "$exit_code"
