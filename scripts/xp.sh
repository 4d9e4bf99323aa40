#!/bin/bash
# xp.sh NAME VARIANTS RATES DURATION [server flags]: alternates the variants of internal/xp on N36, and sums all runs of NAME.
name=$1 rates=$3 duration=$4; d=$(mktemp -d -p /dev/shm); export XP=$2 XP_OUT=$d/x; shift 4
taskset -c ${S:-0-23} bin/tyto dev --base-port 10000 --dir $d/c --nodes ${N:-36} -- --cache-size 256MiB "$@" >/dev/null 2>&1 & p=$!
for i in $(seq 200); do [ -e $d/c/cluster.json ] && break; sleep .1; done; sleep 2
XP_OUT= taskset -c ${G:-24-31} bin/tyto bench --cluster $d/c/cluster.json --json --read-back=false --objects ${O:-200000} --connections ${C:-2304} --rate $rates --warmup 0s --duration $duration $BENCH 2>&1 >$d/out |
  while read l; do case $l in *" step: "*) date +%s%3N >>$d/t; [ $TRACE ] && (sleep $TRACE; python3 scripts/xptrace.py $d/c/cluster.json $d/trace 3) & TRACE=;; esac; done
date +%s%3N >>$d/t; kill $p; wait $p
echo $name; jq -c '.wrong_answers,(.steps[]|[(.requests_per_second|floor),.errors,.latencies.GET.p50_ms,.latencies.GET.p99_ms,.latencies.PUT.p99_ms,.counts.shards,(.counts.socket_writes_per_request*100|floor)])' $d/out | tr -d '\n'; echo
jq -r '.steps[-1].counts.calls_per_request_by_method|to_entries[]|select(.value>0.03)|"\(.key) \(.value*100|floor)"' $d/out | tr '\n' ' '; echo
python3 scripts/xp.py $d/x $d/t ${A:-/tmp}/xp-$name ${N:-36}; [ -e $d/trace0 ] && bin/xpstalls $d/trace?; rm -rf $d
