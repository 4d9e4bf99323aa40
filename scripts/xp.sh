#!/bin/bash
# xp.sh TYTO GENERATOR: 1 MiB PUTs on nine new nodes, then small PUTs on NODES nodes with one node that stalls.
T=$1 G=$2 D=${D:-/dev/shm/xp} S=${S:-0-23} C=${C:-24-31}
export TYTO_AUDIT_LOG=
steal() { awk '/^cpu /{print int($9/100)}' /proc/stat; }
start() { rm -rf $D; taskset -c $S $T dev --dir $D --base-port ${PORT:-12000} --nodes $1 -- --cache-size 256MiB >$D.log 2>&1 & dev=$!
  for i in $(seq 300); do [ -s $D/cluster.json ] && break; sleep 0.2; done; sleep ${2:-0}; }
stop() { pids=$(jq '.nodes[].pid' $D/cluster.json); kill -KILL $dev $pids; wait $dev 2>/dev/null; sleep 0.3; rm -rf $D; }
bench() { timeout 100 taskset -c $C $G bench --cluster $D/cluster.json --json --read-back=false --probes 0 "$@"; }
start 9; s=$(steal)
bench --quiet --sizes 1MiB --mix 0:1:0 --objects 100 --connections ${CONNECTIONS:-288} --duration ${LARGE:-3s} --warmup 1s >$D.json
jq -c '.wrong_answers as $w|.steps[]|["1MiB",(.requests_per_second|round),(.server_cpu_us_per_request|round),.errors,$w]' $D.json; echo "steal $(($(steal)-s))"
stop
start ${NODES:-36} 3; s=$(steal)
small=(--bucket stall --mix 0:1:0 --objects 2000 --connections 720 --warmup 0.5s --duration 2s --rate ${RATE:-3000})
counts() { jq -r '.nodes[]|"\(.name) \(.admin_endpoint)"' $D/cluster.json | while read n e; do curl -s $e/metrics | awk -v n=$n -v m=$1 '$1==m{print $2+0,n}'; done | sort -g; }
bench --quiet "${small[@]}" >/dev/null
leader=$(counts tyto_metadata_commands_total | awk 'END{print $2}')
# The median node by the number of its appends that does not lead the shard.
other=$(jq -r --arg l $leader '[.nodes[].name|select(.!=$l)]|.[length/2|floor]' $D/cluster.json)
for node in $other $leader; do
  read pid endpoint < <(jq -r --arg n $node '.nodes[]|select(.name==$n)|"\(.pid) \(.s3_endpoint)"' $D/cluster.json)
  { bench "${small[@]}" --rate ${RATE:-3000} --unmeasured $endpoint 2>&1 >$D.json; } | taskset -c $C python3 -c '
import os,sys,signal,time,select
n=0
while n<2:
    l=sys.stdin.readline()
    if not l: sys.exit()
    n+=l.startswith("warm-up:")
time.sleep(.5); end=time.time()+2.1
while time.time()<end:
    os.kill('$pid',signal.SIGSTOP); time.sleep(.02); os.kill('$pid',signal.SIGCONT); time.sleep(.08)
sys.stdin.read()'
  jq -c --arg n "$node of $leader" '[$n,.wrong_answers,(.steps[]|[(.latencies.PUT|.p50_ms,.p99_ms|.*10|round/10),[.timeline[].put_p99_ms|round],.errors])]' $D.json
done
echo "steal $(($(steal)-s))"
stop
start ${NODES:-36} 3; s=$(steal)
bench --quiet --mix 0:1:0 --objects 20000 --connections ${PEAK:-2304} --warmup 2s --duration 2s --rate max,max >$D.json
jq -c '.wrong_answers as $w|.steps[]|["peak",(.requests_per_second|round),(.server_cpu_us_per_request|round),.errors,$w]' $D.json; echo "steal $(($(steal)-s))"
stop
