#!/usr/bin/env bash
# Measures small requests beside large ones or beside repair, on links or disks of limited rate. Nine nodes run in
# network namespaces of their own, with disks in memory. Each link is a FIFO queue in each direction, and carries the
# node's S3 traffic too. It needs root, iproute2, curl and jq.
#
#   scripts/bench-limits.sh TYTO SCENARIO [SERVER FLAGS...]
#
# SCENARIO is one of
#   put, get   18 connections write or read large objects as fast as they can
#   repair     zone a is killed, and then one data disk fails in each other zone
#
# Environment:
#   LINK_MBIT=200      rate of each link in each direction; 0 for no limit
#   DISK_MB=0          rate of each data disk in MB/s; 0 for no limit
#   CONGESTION=cubic   TCP congestion control
#   RATE=1000          small requests per second
#   STEP_SECONDS=8     length of each measurement
#   SIZE=16MiB         size of the large objects of put and get
#   OBJECTS=18         number of those objects
#   REPAIR_OBJECTS=80  objects of 16 MiB that are written before the repair
#   GENERATOR=TYTO     executable that generates the load
set -euo pipefail

tyto=$(realpath "$1") scenario=$2
server_flags=("${@:3}")
generator=$(realpath "${GENERATOR:-$tyto}")
link_mbit=${LINK_MBIT:-200} disk_mb=${DISK_MB:-0} rate=${RATE:-1000} step_seconds=${STEP_SECONDS:-8}
directory=$(mktemp --directory --tmpdir="${DATA_DIRECTORY:-/dev/shm}")
export LIMITED=$directory/limited
switch=tyto-$$
names=({a,b,c}{1,2,3})
server_pids=()
export TYTO_TOKEN=bench-limits-$RANDOM-$RANDOM-$RANDOM-$RANDOM no_proxy='*'

clean_up() {
  set +e
  jobs -p | xargs --no-run-if-empty kill -KILL
  wait
  for name in "" "${names[@]/#/-}"; do ip netns delete "$switch$name"; done
  rm -rf "$directory"
} 2>/dev/null
trap clean_up EXIT

run_client() { ip netns exec "$switch" "$@"; }
get_address() { echo "10.0.0.$(($1 + 1))"; }

create_network() {
  ip netns add "$switch"
  run_client sysctl --quiet --ignore net.bridge.bridge-nf-call-iptables=0
  ip -n "$switch" link add name bridge0 up type bridge
  ip -n "$switch" address add 10.0.0.100/24 dev bridge0
  ip -n "$switch" route replace 10.0.0.0/24 dev bridge0 congctl "${CONGESTION:-cubic}"
  for index in "${!names[@]}"; do
    local namespace=$switch-${names[index]}
    ip netns add "$namespace"
    ip -n "$switch" link add name "port$index" up master bridge0 type veth peer name eth0 netns "$namespace"
    ip -n "$namespace" address add "$(get_address "$index")/24" dev eth0
    ip -n "$namespace" link set eth0 up
    ip -n "$namespace" route replace 10.0.0.0/24 dev eth0 congctl "${CONGESTION:-cubic}"
  done
}

# A queue holds 50 ms.
limit_links() {
  touch $LIMITED
  local queue=(root tbf rate "${link_mbit}mbit" burst "$((16 + link_mbit / 16))k" latency 50ms)
  for index in "${!names[@]}"; do
    tc -n "$switch" qdisc replace dev "port$index" "${queue[@]}"
    tc -n "$switch-${names[index]}" qdisc replace dev eth0 "${queue[@]}"
  done
}

inject_fault() { run_client "$tyto" fault --dir "$directory" "$@"; }

limit_disks() {
  ((disk_mb > 0)) || return 0
  for disk in 0 1; do inject_fault slow-disk "$1" "$disk" --rate "$disk_mb"; done
}

# Writes the files by which `tyto fault` finds the nodes.
describe_cluster() {
  echo "$TYTO_TOKEN" >"$directory/token"
  jq --null-input '{nodes: $ARGS.positional | to_entries |
    map({name: .value, zone: .value[:1], admin_endpoint: "http://10.0.0.\(.key + 1):9600"})}' --args "${names[@]}" >"$directory/state.json"
}

start_cluster() {
  for index in "${!names[@]}"; do
    local name=${names[index]} address
    address=$(get_address "$index")
    mkdir -p "$directory/$name"/{0,1,journal}
    ip netns exec "$switch-$name" "$tyto" server --name "$name" --zone "${name:0:1}" --listen "$address:9300" \
      --s3-listen "$address:9000" --admin-listen "$address:9600" --join "$(echo 10.0.0.{1..9}:9300 | tr ' ' ,)" \
      --disk "$directory/$name/0" --disk "$directory/$name/1" --journal-disk "$directory/$name/journal" \
      --cache-size 32MiB --fault-injection "${server_flags[@]}" 2>"$directory/$name.log" &
    server_pids+=($!)
  done
  for index in "${!names[@]}"; do
    run_client curl --silent --fail --output /dev/null --retry 60 --retry-delay 1 --retry-all-errors "$(get_address "$index"):9600/readyz"
  done
  local key
  key=$(run_client "$tyto" key create bench --grant 'read-write:*' --admin 10.0.0.9:9600 --json)
  AWS_ACCESS_KEY_ID=$(jq --raw-output .access_key <<<"$key") AWS_SECRET_ACCESS_KEY=$(jq --raw-output .secret_key <<<"$key")
  export AWS_ACCESS_KEY_ID AWS_SECRET_ACCESS_KEY
}

# start_load NAME FLAGS... writes the report to NAME.json. It returns when the objects have been written.
start_load() {
  ip netns exec "$switch" "$generator" bench --endpoints "$endpoints" --json --read-back=false --probes 0 --timeout 60s "${@:2}" \
    >"$directory/$1.json" 2>"$directory/$1.log" &
  load_pid=$!
  until grep --quiet --no-messages '^warm-up:' "$directory/$1.log"; do
    kill -0 "$load_pid" 2>/dev/null || { cat "$directory/$1.log" >&2; return 1; }
    sleep 0.05
  done
}

wait_for_step() {
  until (($(grep --count '^warm-up:' "$directory/small.log") >= $1)); do sleep 0.05; done
}

# Prints the time, the bytes that the running nodes have sent and received, and those that repair has copied and clients have stored.
read_counters() {
  date +%s.%N
  ip -n "$switch" -json -stats link | jq --argjson first "$first_index" '
    map(select(.ifname | startswith("port") and (.[4:] | tonumber) >= $first).stats64) | (map(.rx.bytes) | add), (map(.tx.bytes) | add)'
  run_client curl --silent "10.0.0.[$((first_index + 1))-9]:9600/metrics" |
    awk '{ sums[$1] += $2 } END { printf "%.0f %.0f\n", sums["tyto_extent_restored_bytes_total"], sums["tyto_extent_written_bytes_total"] }'
}

# format_rates COUNTERS_BEFORE COUNTERS_AFTER prints MB/s for each node.
format_rates() {
  xargs <<<"$1 $2" | awk -v nodes=$((9 - first_index)) '{
    divisor = ($6 - $1) * nodes * 1e6
    printf "each node sends %.1f, receives %.1f, repairs %.1f and accepts %.1f MB/s\n", ($7 - $2) / divisor, ($8 - $3) / divisor, ($9 - $4) / divisor, ($10 - $5) / divisor }'
}

# print_small_steps LABEL...
print_small_steps() {
  jq --raw-output '.wrong_answers as $wrong | .steps | to_entries[] | "\($ARGS.positional[.key]): " + (.value |
    ([("GET", "PUT", "LIST") as $class | .latencies[$class] | "\($class) \(.p50_ms * 10 | round / 10)/\(.p99_ms * 10 | round / 10)"] | join(", ")) +
    " ms (p50/p99), \(.errors + .unsent) errors, \($wrong) wrong; GET p99 by second \([.timeline[].get_p99_ms | round])")' \
    "$directory/small.json" --args "$@"
}

measure_large_requests() {
  local mix=0:1:0 before after
  [[ $scenario == put ]] || mix=1:0:0
  start_load large --workload large --sizes "${SIZE:-16MiB}" --objects "${OBJECTS:-18}" --mix "$mix" --warmup 1s --duration "$((2 * step_seconds + 9))s"
  local large_pid=$load_pid
  kill -STOP "$large_pid"
  start_load small --objects 2000 --connections 128 --rate "$rate,$rate" --warmup 3s --duration "${step_seconds}s"
  limit_links
  limit_disks all
  wait_for_step 2
  kill -CONT "$large_pid"
  sleep 3
  before=$(read_counters)
  wait "$load_pid"
  after=$(read_counters)
  print_small_steps alone "beside large ${scenario^^}s"
  jq --exit-status '.wrong_answers == 0' "$directory/small.json" >/dev/null
  format_rates "$before" "$after"
}

measure_repair() {
  start_load large --workload large --sizes 16MiB --objects "${REPAIR_OBJECTS:-80}" --mix 1:0:0 --warmup 1ms --duration 1ms
  wait "$load_pid"
  # A scrub closes the open extents, which repair would otherwise wait for.
  run_client "$tyto" scrub --admin 10.0.0.9:9600 >/dev/null
  kill -KILL "${server_pids[@]:0:3}"
  wait "${server_pids[@]:0:3}" 2>/dev/null || true
  first_index=3 endpoints=$(echo http://10.0.0.{4..9}:9000 | tr ' ' ,)
  sleep 5
  start_load small --objects 2000 --connections 128 --rate "$rate,$rate,$rate" --warmup 1ms --duration "${step_seconds}s"
  limit_links
  limit_disks b
  limit_disks c
  local counters=()
  for step in 2 3; do
    wait_for_step "$step"
    counters+=("$(read_counters)")
  done
  inject_fault fail-disk b1 0
  inject_fault fail-disk c1 0
  # The bytes that each node has received, by second, show when the repair runs.
  local previous=${counters[1]} current received=()
  for ((second = 0; second < step_seconds; second++)); do
    sleep 1
    current=$(read_counters)
    received+=("$(format_rates "$previous" "$current" | awk '{ print $6 + 0 }')") previous=$current
  done
  wait "$load_pid"
  print_small_steps warm-up "zone down" "during repair" | tail --lines 2
  echo "zone down: $(format_rates "${counters[@]}")"
  echo "during repair: $(format_rates "${counters[1]}" "$current"); received by second: ${received[*]}"
}

first_index=0 endpoints=$(echo http://10.0.0.{1..9}:9000 | tr ' ' ,)
create_network
describe_cluster
start_cluster
case $scenario in
  put | get) measure_large_requests ;;
  repair) measure_repair ;;
  *) echo "scenario $scenario: expected put, get or repair" >&2; exit 2 ;;
esac
