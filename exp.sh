#!/bin/bash
R=$(cd $(dirname $0); pwd); NEW=$R/bin/tyto; OLD=${OLD:-$R/../start/bin/tyto}
one() { # label bin env -- flags
  local label=$1 bin=$2 vars=$3; shift 3; d=$(mktemp -d -p ${SHM:-/dev/shm})
  env $vars ${SRV-taskset -c 0-23} $bin dev --dir $d/c --nodes 9 --base-port 13000 -- --cache-size 256MiB >/dev/null 2>&1 & p=$!
  until [ -s $d/c/cluster.json ]; do kill -0 $p || return; sleep .1; done
  s0=$(awk '/^cpu /{print $9}' /proc/stat)
  ${GEN-taskset -c 24-31} timeout 20 $NEW bench --cluster $d/c/cluster.json --json --read-back=false --probes 0 --warmup 700ms --duration ${DUR:-2500ms} "$@" 2>/dev/null |
   jq -r --arg l "$label" '.wrong_answers as $w|.steps[]|"\($l) \(.requests_per_second|round)/s \(.read_mb_per_second+.write_mb_per_second|round)MB \(.server_cpu_us_per_request|round)us \(.server_cores*10|round/10)c e\(.errors+$w)"' | tr '\n' ' '
  echo "st$(( ($(awk '/^cpu /{print $9}' /proc/stat)-s0)/100 ))"
  kill -9 $p $(jq '.nodes[].pid' $d/c/cluster.json); wait $p 2>/dev/null; rm -rf $d
}
put() { one "put $1" $2 "$3" --sizes 1MiB --mix 0:1:0 --objects 100 --connections 288; }
scan() { one "scan $1" $2 "$3" --workload scan --objects 36; }
large() { one "large $1" $2 "$3" --workload large --connections 36; }
full() { one "full $1" $2 "$3" --sizes full --objects 6000 --connections 1024; }
new() { $1 "$2" $NEW "$2"; }
cc() { sysctl -qw net.ipv4.tcp_congestion_control=$1; }
if [ -n "$1" ]; then eval "$1"; exit; fi
if [ $(basename $PWD) = start ]; then
  put 0.3 $OLD ""; new put K_LANES=99; new put ""; new put K_STREAMS=4; new put K_STREAMS=8; new put "K_STREAMS=4 K_BATCH=1024"; new put "K_STREAMS=8 K_BATCH=1024"
  cc cubic; new put "CUBIC=1"; cc bbr
else
  scan 0.3 $OLD ""; new scan ""; new scan K_LOWAT=99999999; new scan K_AHEAD=1; new scan "K_FETCH=8 K_AHEAD=1"; new scan K_WRITE=1048576
  cc cubic; new scan "CUBIC=1"; cc bbr
fi 2>&1
