#!/usr/bin/env bash
# Fills a bucket on nine local nodes, and times its expiry by a lifecycle rule. Needs curl 7.75 and jq.
# Usage: scripts/bench-expiry.sh [OBJECT_COUNT [FLAGS OF tyto bench...]]. TYTO names the executable, and TMPDIR the file system.
set -euo pipefail

tyto=${TYTO:-bin/tyto}
object_count=${1:-1000000}
directory=$(mktemp -d)
description=$directory/cluster/cluster.json

# The nodes then read the rules every second.
"$tyto" dev --dir "$directory/cluster" --base-port -1 -- --lifecycle-day 10s >/dev/null 2>&1 &
cluster_pid=$!
trap 'kill "$cluster_pid"; wait "$cluster_pid"; rm -rf "$directory"' EXIT
until [[ -e $description ]]; do
  kill -0 "$cluster_pid"
  sleep 0.1
done

send_request() {
  curl --silent --show-error --fail-with-body --aws-sigv4 aws:amz:us-east-1:s3 --header 'x-amz-content-sha256: UNSIGNED-PAYLOAD' \
    --user "$(jq -r '.access_key + ":" + .secret_key' "$description")" "${@:2}" "$(jq -r '.nodes[0].s3_endpoint' "$description")$1"
}

sum_metric() {
  jq -r '.nodes[].admin_endpoint + "/metrics"' "$description" | xargs curl --silent |
    awk -v name="$1" 'index($1, name) == 1 { sum += $2 } END { printf "%.2f", sum }'
}

"$tyto" bench --cluster "$description" --bucket lake --objects "$object_count" --sizes 4KiB --duration 1s --read-back=false --quiet --json "${@:2}" |
  jq -c '{wrong_answers, steps: [.steps[] | {requests_per_second, server_cpu_us_per_request}]}'
shard_count=$("$tyto" status --dir "$directory/cluster" --json | jq '.shards | length')

start_cpu=$(sum_metric process_cpu_seconds_total)
start_time=$EPOCHREALTIME
send_request '/lake?lifecycle=' --request PUT --data-binary \
  '<LifecycleConfiguration><Rule><Filter/><Status>Enabled</Status><Expiration><Date>2020-01-01T00:00:00Z</Date></Expiration></Rule></LifecycleConfiguration>'
sleep 1.2
until [[ $(sum_metric tyto_lifecycle_pending_sweeps) == 0.00 ]]; do sleep 0.2; done
end_time=$EPOCHREALTIME

jq -nc --argjson count "$(sum_metric tyto_lifecycle_expired_total)" --argjson shards "$shard_count" \
  --argjson cpu "$(jq -n "$(sum_metric process_cpu_seconds_total) - $start_cpu")" --argjson seconds "$(jq -n "$end_time - $start_time")" \
  '{$shards, expired: $count, $seconds, per_second: ($count / $seconds | round), cpu_us_per_object: ($cpu * 1e6 / $count | round)}'
send_request '/lake?list-type=2&max-keys=1' | grep -q '<KeyCount>0<' || {
  echo 'the bucket is not empty' >&2
  exit 1
}
