#!/usr/bin/env bash
# Measures the peak rate of a running `tyto dev` cluster, and then offers three times that rate. The
# overload needs many connections, because a connection carries one request at a time.
#
# Environment:
#   PEAK_CONNECTIONS=2048 OVERLOAD_CONNECTIONS=18000 TYTO=bin/tyto
set -euo pipefail

[[ -f ${1:-} ]] || { echo "usage: $0 CLUSTER_JSON [flags of tyto bench]" >&2; exit 2; }
cluster_file=$1
bench_flags=(--cluster "$cluster_file" --json --quiet --read-back=false "${@:2}")

# run_step CONNECTIONS RATE
run_step() {
  "${TYTO:-bin/tyto}" bench "${bench_flags[@]}" --connections "$1" --rate "$2" |
    jq --compact-output '{wrong_answers} + (.steps[0] | {
      offered: (.target_rate | round), served: (.requests_per_second | round), served_puts: (.latencies.PUT.count / .seconds | round),
      unsent, error_counts,
      server_us: (.server_cpu_us_per_request | round), resident_mib: (.server_memory_bytes / 1048576 | round), longest_gap_ms})'
}

count_elections() {
  jq --raw-output '.nodes[].admin_endpoint + "/metrics"' "$cluster_file" | xargs curl --silent |
    awk '/^tyto_journal_elections_won_total/ { sum += $2 } END { print sum }'
}

peak=$(run_step "${PEAK_CONNECTIONS:-2048}" max)
echo "peak: $peak"
elections_before=$(count_elections)
overload=$(run_step "${OVERLOAD_CONNECTIONS:-18000}" "$(jq '.served * 3' <<<"$peak")")
echo "overload: $overload"
echo "leader changes: $(($(count_elections) - elections_before))"
