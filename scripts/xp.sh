#!/bin/bash
# xp.sh spread|faults: run from a checkout with bin/tyto.
t=${TYTO:-$PWD/bin/tyto}; d=$(mktemp -d -p ${XP_ROOT:-/dev/shm}); J=$d/c/cluster.json
SC=${SERVER_CORES:-0-23}; CC=${CLIENT_CORES:-24-31}
stolen() { awk '/^cpu /{print int($9/100)}' /proc/stat; }; s0=$(stolen)
start() { n=$1; shift; taskset -c $SC $t dev --dir $d/c --nodes $n --base-port ${PORT:-9000} -- --drain-delay 0s "$@" >/dev/null 2>&1 & p=$!
  while [ ! -f $J ]; do sleep .1; done; }
f() { taskset -c $SC $t fault --dir $d/c "$@" >/dev/null 2>&1; }
logs() { cat $(find $d/c -name '*.log' ! -path '*journal*') | sort; }
if [ $1 = spread ]; then
  # Each node has one core, and every sixth shares it with a busy loop.
  start ${NODES:-24} --cache-size 64MiB --shard-split-load ${SPLIT:-4000}
  i=0; loops=; first=${SC%-*}; count=$((${SC#*-} - first + 1))
  for pid in $(jq '.nodes[].pid' $J); do core=$((first + i % count)); taskset -apc $core $pid >/dev/null
    if ((i % 6 == 1 && i < count)); then for k in 1 2; do taskset -c $core sh -c 'while :; do :; done' & loops="$loops $!"; done; fi; i=$((i+1)); done
  f slow-zone-links all --delay 2ms; sleep 7; t0=$(date -u +%s.%N)
  timeout ${SECS:-18} taskset -c $CC $t bench --cluster $J --objects 2500000 --sizes 1KiB --connections 512 --read-back=false --duration 1s 2>&1 |
    awk '/write obj/{printf "%d ", ($3-p)/1000; p=$3} END {print "total", p}'
  logs | grep -a 'resize ended\|action ended' | while read -r a b; do echo "$(date -u -d ${a#time=} +%s.%N) $b"; done |
    awk -v t0=$t0 '$1>t0{s=int($1-t0); if($0!~/error=<nil>/)e[s]++; else if($0~/resize/)r[s]++; else m[s]++} END{printf "splits/moves/errors:"; for(s=0;s<19;s++)printf " %d/%d/%d",r[s],m[s],e[s]; print ""}'
  logs | grep -a 'resize ended\|action ended' | grep -av '<nil>' | sed 's/.*error=//; s/[0-9]\{3,\}/N/g' | cut -c1-90 | sort | uniq -c | sort -rn | head -3
  logs | grep -a 'resigning' | sed 's/.*reason=//' | cut -c1-30 | sort | uniq -c | sort -rn | head -3
  kill $loops
else
  start ${NODES:-36} --cache-size 256MiB; sleep 5; i=0
  zone=$(jq -r '[.nodes[]|select(.zone=="a").s3_endpoint]|join(",")' $J)
  busiest() { jq -r '.nodes[]|select(.zone=="a")|"\(.name) \(.admin_endpoint)"' $J | while read n u; do echo "$(curl -s $u/metrics | awk '$1=="tyto_coherence_validated_keys_total"{printf "%d",$2}') $n"; done | sort -rn; }
  names=(new peak peak peak none restart kill)
  taskset -c $CC $t bench --cluster $J --json --connections ${CONNECTIONS:-2304} --objects ${OBJECTS:-50000} --unmeasured $zone --rate max,max,max,max,70%,70%,70% --duration 4s --warmup 1ms --read-back=false 2>&1 >$d/report.json |
    while read -r line; do case $line in "write obj"*) echo -n w;; warm-up*) case ${names[i]} in
      none) busiest > $d/busy;;
      restart) (sleep .3; for n in $(head -3 $d/busy | cut -d' ' -f2); do (f stop $n; f restart $n) & sleep 1; done) & ;;
      kill) (sleep 2; f kill a) & ;;
    esac; i=$((i+1));; esac; done
  jq -r '[.steps[:4][].timeline[].requests_per_second/1000|round]|join(" ")' $d/report.json
  jq -r 'def t: (.//0)|round; .steps[4:][]|"\(.requests_per_second|floor)/s G\(.latencies.GET.p99_ms|t),\(.latencies.GET.max_ms|t) P\(.latencies.PUT.p99_ms|t),\(.latencies.PUT.max_ms|t) L\(.latencies.LIST.max_ms|t) gap\(.longest_gap_ms|t) err\(.errors) shards\(.counts.shards)"' $d/report.json | paste -d' ' <(printf '%s\n' "${names[@]:4}") -
  head -4 $d/busy | tr '\n' ' '; echo wrong $(jq .wrong_answers $d/report.json)
fi
[ -z "$KEEP" ] || logs > $KEEP
f kill all; kill $p; wait; rm -rf $d; echo "stolen $(($(stolen)-s0)) seconds $SECONDS"
