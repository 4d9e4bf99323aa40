#!/bin/bash
# xp-cpu.sh TYTO MIX [SETTING...]: small requests beside large ones that saturate the CPUs of nine new nodes.
T=$1 mix=$2 D=${D:-/dev/shm/xp} S=${S:-0-23} C=${C:-24-31}
shift 2
steal() { awk '/^cpu /{print int($9/100)}' /proc/stat; }
rm -rf $D; s=$(steal)
env TYTO_AUDIT_LOG= "$@" taskset -c $S $T dev --dir $D --base-port ${PORT:-12000} -- --cache-size 64MiB >$D.log 2>&1 & dev=$!
for i in $(seq 300); do [ -s $D/cluster.json ] && break; sleep 0.1; done
bench=(timeout 60 $T bench --cluster $D/cluster.json --json --read-back=false --probes 0 --timeout 30s)
taskset -c ${L:-$C} "${bench[@]}" --workload large --sizes 16MiB --objects 18 --connections 36 --mix $mix --warmup ${W:-2.5}s --duration ${M:-2.5}s >$D.large 2>$D.progress & large=$!
until grep -q '^warm-up' $D.progress || ! kill -0 $large; do sleep 0.05; done
taskset -c $C "${bench[@]}" --quiet --objects 500 --connections 256 --rate ${RATE:-4000} --warmup $(awk "BEGIN{print ${W:-2.5}-0.5}")s --duration ${M:-2.5}s >$D.small
wait $large
echo "$mix $* $(jq -c '.wrong_answers as $w|.steps[0]|[(.latencies|.GET.p50_ms,.GET.p99_ms,.PUT.p99_ms|.*10|round/10),.errors+.unsent,$w]' $D.small) $(jq -c '.wrong_answers as $w|.steps[0]|[(.read_mb_per_second+.write_mb_per_second|round),(.server_cores|round),.errors,$w]' $D.large) steal $(($(steal)-s))"
kill -KILL $dev $(jq '.nodes[].pid' $D/cluster.json); wait $dev 2>/dev/null; sleep 0.2; rm -rf $D $D.progress
