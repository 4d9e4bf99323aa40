#!/bin/bash
# Runs the main job while erasure coding clears a backlog, and prints the GET p99 of each step and the backlog in MB after it.
# usage: bench-encoding.sh TYTO SERVER_CORES CLIENT_CORES BASE_PORT [server flags]
set -eu
tyto=$1 server_cores=$2 client_cores=$3 base_port=$4
shift 4
directory=$(mktemp -d "${PARENT_DIRECTORY:-/dev/shm}/tyto-encoding.XXXX")
taskset -c "$server_cores" "$tyto" dev --dir "$directory/cluster" --nodes 12 --base-port "$base_port" -- --snapshot-window 0 --cache-size 256MiB "$@" >"$directory/log" 2>&1 &
cluster=$!
trap 'kill $cluster; wait $cluster; rm -rf "$directory"' EXIT
until grep -q Ctrl-C "$directory/log"; do
	kill -0 $cluster
	sleep 0.2
done

rates=$(yes "${RATE:-8000}" | head -n "${STEP_COUNT:-18}" | paste -s -d,)
taskset -c "$client_cores" "$tyto" bench --cluster "$directory/cluster/cluster.json" --objects "${OBJECTS:-100000}" --connections 768 \
	--rate "$rates" --duration 5s --warmup 0s --read-back=false --quiet --json >"$directory/report.json" &
bench=$!
backlogs=
while kill -0 $bench 2>/dev/null; do
	sleep 5
	backlogs+=" $("$tyto" status --dir "$directory/cluster" --json | jq -r '.redundancy | "\(.encoding_backlog_bytes / 1e6 | round)/\(.encoded_bytes / 1e6 | round)"')"
done
wait $bench
for kind in GET PUT; do
	jq -r --arg kind $kind '"\($kind) p99 ms: " + ([.steps[].latencies[$kind].p99_ms * 10 | round / 10 | tostring] | join(" "))' "$directory/report.json"
done
echo "errors: $(jq '[.steps[].errors] | add' "$directory/report.json"); backlog/encoded MB:$backlogs"
