#!/bin/bash
d=$(mktemp -d -p ${XP_ROOT:-/dev/shm}); t=$PWD/bin/tyto
taskset -c ${SERVER_CORES:-0-23} $t dev --dir $d/c --nodes ${NODES:-36} --base-port ${PORT:-9000} -- --cache-size ${CACHE:-256MiB} --drain-delay 0s >/dev/null 2>&1 & p=$!
while [ ! -f $d/c/cluster.json ]; do sleep .1; done; sleep 2; i=0; J=$d/c/cluster.json
f() { taskset -c ${SERVER_CORES:-0-23} $t fault --dir $d/c "$@" >/dev/null 2>&1; }
zone=$(jq -r '[.nodes[]|select(.zone=="a").s3_endpoint]|join(",")' $J); pids=$(jq '.nodes[]|select(.zone=="a").pid' $J)
busiest() { jq -r '.nodes[]|select(.zone=="a")|"\(.name) \(.pid) \(.admin_endpoint)"' $J | while read n pid u; do echo "$(curl -s $u/metrics | awk '$1=="tyto_metadata_commands_total"{printf "%d",$2}') $n $pid"; done | sort -rn; }
stall() { for k in $(seq 30); do kill -STOP $1; sleep .02; kill -CONT $1; sleep .08; done; }
names=(peak peak none stall restart none pause none kill)
taskset -c ${CLIENT_CORES:-24-31} $t bench --cluster $J --json --connections ${CONNECTIONS:-2304} --objects ${OBJECTS:-100000} --unmeasured $zone --rate max,max,70%,70%,70%,70%,70%,70%,70% --duration 3s --warmup 500ms --read-back=false 2>&1 >$d/report.json |
  while read -r line; do case $line in warm-up*) case ${names[i]} in
    none) busiest > $d/busy;;
    stall) stall $(tail -1 $d/busy | cut -d' ' -f3) & ;;
    restart) (sleep .6; for n in $(head -3 $d/busy | cut -d' ' -f2); do (f stop $n; f restart $n) & sleep .7; done) & ;;
    pause) (sleep .8; f pause a; sleep 2.2; f resume a) & ;;
    kill) (sleep 1; f kill a) & ;;
  esac; i=$((i+1));; esac; done
kill $p
jq -r 'def t: (.//0)|round; .steps[]|"\(.target_rate|t) \(.requests_per_second|floor)/s G\(.latencies.GET.p99_ms|t),\(.latencies.GET.max_ms|t) P\(.latencies.PUT.p99_ms|t),\(.latencies.PUT.max_ms|t) L\(.latencies.LIST.max_ms|t) err\(.errors)"' $d/report.json | paste -d' ' <(printf '%s\n' "${names[@]}") -
head -4 $d/busy | tr '\n' ' '; echo wrong $(jq .wrong_answers $d/report.json); wait; rm -rf $d
