#!/bin/bash
# scripts/xp.sh "RATE:VARIANT ..." SECONDS BENCH_FLAGS...
steps=($1); seconds=$2; shift 2
rates=$(printf '%s,' "${steps[@]%%:*}"); d=$(mktemp -d -p ${XP_ROOT:-/dev/shm}); steal() { awk '/^cpu /{print $9}' /proc/stat; }
XP_FILE=$d/xp taskset -c ${SERVER_CORES:-0-23} bin/tyto dev --dir $d/c --nodes ${NODES:-36} --base-port ${PORT:-9000} -- --cache-size ${CACHE:-256MiB} $FLAGS >/dev/null 2>&1 & p=$!
while [ ! -f $d/c/cluster.json ]; do sleep .1; done; sleep 2; i=0
taskset -c ${CLIENT_CORES:-24-31} bin/tyto bench --cluster $d/c/cluster.json --json --connections ${CONNECTIONS:-2304} --rate ${rates%,} --duration ${seconds}s --warmup 700ms --read-back=false "$@" 2>&1 >$d/report.json |
  while read -r line; do case $line in *" step: "*) echo "${steps[i]#*:}" > $d/xp; i=$((i+1)); s=$(steal);; result:*) echo "${steps[i-1]#*:} st$(( ($(steal)-s)/100 ))" >> $d/names;; esac; done
kill $p
jq -r 'def q: (.//0)*100|round/100; def t: (.//0)*10|round/10; .steps[]|.requests_per_second as $r|.counts as $c|$c.counters_per_second as $s|$s.tyto_metadata_commands_total as $w|
"\($r|floor)/s \(.server_cpu_us_per_request|floor)us G\(.latencies.GET.p50_ms|t),\(.latencies.GET.p99_ms|t) P\(.latencies.PUT.p50_ms|t),\(.latencies.PUT.p99_ms|t) sh\($c.shards) sw\($c.socket_writes_per_request|q) app\($s.tyto_extent_written_batches_total/$w|q) env\($s.tyto_journal_sent_envelopes_total/$w|q) ent\($s.tyto_journal_proposed_entries_total/$w|q) fw\(($s.tyto_metadata_forwarded_bodies_total//0)/$w|q) b\($c.busiest_by_cpu.ratio_to_mean|t)"' $d/report.json | paste -d' ' $d/names -
echo wrong $(jq .wrong_answers $d/report.json); wait; rm -rf $d
