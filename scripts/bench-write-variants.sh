#!/usr/bin/env bash
# Runs one step of PUTs for each argument RATE:VARIANTS, on one cluster in memory. VARIANTS are those of internal/variant,
# and "stall", which stops another node for 20 ms of every 100.
set -u
nodes=${NODES:-36} tyto=${TYTO:-bin/tyto} directory=$(mktemp -d -p "${DIRECTORY:-/dev/shm}")
steps=("$@") cluster=$directory/c/cluster.json
TYTO_VARIANT_FILE=$directory/variant taskset -c "${SERVER_CORES:-0-23}" "$tyto" dev --dir "$directory/c" --nodes "$nodes" --base-port -1 -- --cache-size 256MiB >/dev/null 2>&1 &
server=$!
trap 'kill $server; wait $server; rm -rf "$directory"' EXIT
while [[ ! -e $cluster ]]; do sleep 0.1; kill -0 $server || exit 1; done
sleep 2
stall_count=$(grep -c stall <<<"$(printf '%s\n' "$@")")
stall_node() {
  trap 'kill -CONT "$1"; exit' TERM
  while true; do kill -STOP "$1"; sleep 0.019; kill -CONT "$1"; sleep 0.079; done
}
follow_progress() {
  local line index=0 node_index=$nodes staller=
  while read -r line; do
    [[ $line == warm-up:* ]] || continue
    [[ -z $staller ]] || kill "$staller"
    staller=
    echo "${steps[index]}" >"$directory/next" && mv "$directory/next" "$directory/variant"
    if [[ ${steps[index++]} == *stall* ]]; then
      pid=$(jq ".nodes[$((--node_index))].pid" "$cluster")
      sleep 0.45
      stall_node "$pid" &
      staller=$!
    fi
  done
  [[ -z $staller ]] || kill "$staller"
    staller=
  wait
}
unmeasured=()
((stall_count == 0)) || unmeasured=(--unmeasured "$(jq -r "[.nodes[-$stall_count:][].s3_endpoint] | join(\",\")" "$cluster")")
taskset -c "${CLIENT_CORES:-24-31}" "${GENERATOR:-$tyto}" bench --cluster "$cluster" --json --objects 5000 --mix 0:1:0 --connections $((64 * nodes)) --probes 0 \
  --read-back=false --rate "$(IFS=,; echo "${steps[*]%%:*}")" --duration "${DURATION:-2s}" --warmup 0.5s "${unmeasured[@]}" 2>&1 >"$directory/report" | follow_progress
echo "step | PUT/s | CPU us | p50 p99 ms | errors | appends envelopes commits | socket writes | busiest by CPU"
jq -r 'def r: . * 100 | round / 100;
  def calls($name): [.counts.calls_per_request_by_method | to_entries[] | select(.key | startswith($name)).value] | add // 0 | r;
  .wrong_answers as $wrong | .steps | to_entries[] | $ARGS.positional[.key] as $name | .value |
  "\($name) | \(.requests_per_second | round) | \(.server_cpu_us_per_request | round) | \(.latencies.PUT.p50_ms * 10 | round / 10) \(.latencies.PUT.p99_ms * 10 | round / 10) | \(.errors + $wrong) | \(calls("extent.Append")) \(calls("journal.Envelope")) \(calls("metadata.Commit")) | \(.counts.socket_writes_per_request | r) | \([.counts.busiest_by_cpu[] | numbers][-1] | r)"' \
  "$directory/report" --args "$@"
