#!/usr/bin/env bash
# Measures the peak rate of `mixed` on one cluster, and offers three times that rate to another. The overload
# needs many connections, because a connection carries one request at a time. The script runs bench.sh with
# itself as the GENERATOR, to add each node's peak memory and the number of elections to the report.
# It fails if any run keeps less than 80% of the peak, has no SlowDown although its median answer takes over 500 ms,
# has another error, exceeds the memory budget or holds an election.
#
#   scripts/bench-overload.sh [TARGET...] [-- flags of tyto bench]
#
# Environment, besides that of bench.sh:
#   PEAK_CONNECTIONS=2048 OVERLOAD_CONNECTIONS=18000
#   SERVER_CORE_COUNT  half of the cores by default. With a quarter, the generator cannot send much more than the peak.
#   CACHE_MIB=1024  the targets' --cache-size, for the memory budget of docs/deployment.md
#   TYTO=bin/tyto   executable that generates the load
set -euo pipefail

tyto=${TYTO:-bin/tyto}

# count_elections CLUSTER_JSON prints the terms that were won, except the first of a shard that a split made.
count_elections() {
  jq --raw-output '.nodes[].admin_endpoint + "/metrics"' "$1" | xargs curl --silent | awk '
    $1 == "tyto_journal_elections_won_total" { won += $2 }
    $1 == "tyto_journal_applied_splits_total" && $2 > splits { splits = $2 }
    END { print won - splits }'
}

# count_balancing_transfers CLUSTER_JSON prints the transfers of leadership that no leader began as a handover.
count_balancing_transfers() {
  awk '/reason="leadership transfer"/ { count++ } /handing over leadership/ { count-- } END { print (count > 0 ? count : 0) }' \
    "$(dirname "$1")"/*/server.log
}

if [[ ${1:-} == bench ]]; then
  # The controller balances the leaders from five seconds after its election. Those transfers are not caused by load.
  sleep "$SETTLE_SECONDS"
  elections_before=-1
  until elections=$(count_elections "$3") && ((elections == elections_before)); do
    elections_before=$elections
    sleep $((SETTLE_SECONDS / 2))
  done
  transfers_before=$(count_balancing_transfers "$3")
  report=$("$(dirname "$0")/bench-scenario.sh" "$@") || exit_code=$?
  resident_kib=$(jq '.nodes[].pid' "$3" | xargs -I{} awk '$1 == "VmHWM:" { print $2 }' /proc/{}/status | sort --numeric-sort | tail -1)
  # After the load has split a shard, the controller may move a leader. That is reported apart from the elections.
  elections=$(($(count_elections "$3") - elections_before))
  transfers=$(($(count_balancing_transfers "$3") - transfers_before))
  jq --argjson elections $((elections - transfers)) --argjson transfers "$transfers" --argjson resident_mib $((resident_kib / 1024)) \
    '. + {$elections, $transfers, $resident_mib}' <<<"$report"
  exit "${exit_code:-0}"
fi

targets=()
while (($# > 0)) && [[ $1 != -- ]]; do
  targets+=("$1")
  shift
done
((${#targets[@]} > 0)) || targets=("$tyto")
bench_flags=(--objects 20000 --read-back=false --duration 5s ${2+"${@:2}"})
output_directory=${OUTPUT_DIRECTORY:-bin/bench-overload}
export SERVER_CORE_COUNT=${SERVER_CORE_COUNT:-$(($(nproc) / 2))}
connection_count=${OVERLOAD_CONNECTIONS:-18000}
exit_code=0

# run_step NAME TARGET FLAGS...
run_step() {
  RUNS=1 GENERATOR=$0 OUTPUT_DIRECTORY=$output_directory/$1 "$(dirname "$0")/bench.sh" "$2" -- "${@:3}" "${bench_flags[@]}" >/dev/null || exit_code=1
}

results=()
for ((run = 1; run <= ${RUNS:-3}; run++)); do
  for index in "${!targets[@]}"; do
    name=target$index-run$run
    reports=("$output_directory/$name"-{peak,overload}/target0-load0-run1.json)
    SETTLE_SECONDS=0 run_step "$name-peak" "${targets[index]}" --rate max --connections "${PEAK_CONNECTIONS:-2048}" --warmup 3s
    # A node begins to refuse requests after about two seconds of overload.
    CLIENT_COUNT=$(((connection_count - 1) / 18000 + 1)) SETTLE_SECONDS=6 run_step "$name-overload" "${targets[index]}" --rate "$(jq '.steps[0].requests_per_second * 3' "${reports[0]}")" \
      --connections "$connection_count" --warmup 3s
    results+=("$(jq --raw-output --slurp --argjson cache_mib "${CACHE_MIB:-1024}" '
      def get_rate($class): .latencies[$class].count / .requests * .requests_per_second;
      .[0].steps[0] as $peak | .[1].steps[0] as $overload | ($overload.error_counts["503 SlowDown"] // 0) as $refused |
      (1.25 * $cache_mib + 512 + .[1].connections / ($overload.endpoints | length) / 8 | round) as $budget_mib |
      ($overload.requests_per_second < 0.8 * $peak.requests_per_second or $overload.errors > $refused or
       ($refused == 0 and $overload.answer_times.p50_ms > 500) or
       .[1].resident_mib > $budget_mib or .[1].elections > 0) as $is_missed |
      [.[0].target, ($peak.requests_per_second | round), ($overload.requests_per_second | round),
       "\(100 * $overload.requests_per_second / $peak.requests_per_second | round)%",
       "\(100 * ($overload | get_rate("PUT")) / ($peak | get_rate("PUT")) | round)%",
       $refused, $overload.errors - $refused, .[0].resident_mib, .[1].resident_mib,
       $budget_mib, .[1].elections, .[1].transfers, (map(.wrong_answers) | add), (select($is_missed) | "MISSED")]
      | join(" | ")' "${reports[@]}")")
  done
done

echo "Requests/s at the peak and at three times that rate, one line for each run. MiB is the highest resident size of any node."
echo "target | peak | served | of peak | PUTs of peak | SlowDown | other errors | MiB at peak | MiB | budget | elections | balancing transfers | wrong"
printf '%s\n' "${results[@]}" | sort --stable --field-separator '|' --key 1,1
[[ ${results[*]} != *MISSED* ]] || exit_code=1
exit "$exit_code"
