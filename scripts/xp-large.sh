#!/bin/bash
# xp-large.sh TYTO "BENCH FLAGS" [SETTING...]: the peak of nine new nodes.
T=$1 flags=$2 D=${D:-/dev/shm/xp} S=${S:-0-23} C=${C:-24-31}
shift 2
steal() { awk '/^cpu /{print int($9/100)}' /proc/stat; }
rm -rf $D; s=$(steal)
env TYTO_AUDIT_LOG= "$@" taskset -c $S $T dev --dir $D --base-port ${PORT:-12000} -- --cache-size 256MiB >$D.log 2>&1 & dev=$!
for i in $(seq 300); do [ -s $D/cluster.json ] && break; sleep 0.1; done
taskset -c $C timeout 60 $T bench --cluster $D/cluster.json --json --quiet --read-back=false --probes 0 --warmup 1s --duration ${M:-2.5}s $flags |
  jq -c --arg v "$*" --arg s $(($(steal)-s)) '.wrong_answers as $w|.sizes as $z|.steps[0]|(.read_mb_per_second+.write_mb_per_second) as $r|[$z,$v,($r|round),(.server_cores*1e5/$r|round/100),.errors,$w]'
kill -KILL $dev $(jq '.nodes[].pid' $D/cluster.json); wait $dev 2>/dev/null; sleep 0.2; rm -rf $D
