#!/bin/bash
# scripts/xp.sh VARIANTS RATES SECONDS
d=$(mktemp -d -p ${XP_ROOT:-/dev/shm})
XP=$1 XP_DIR=$d GODEBUG=gctrace=1 taskset -c ${SERVER_CORES:-0-23} ${TYTO:-bin/tyto} dev --dir $d/c --nodes ${NODES:-36} --base-port 11000 -- --cache-size ${CACHE:-256MiB} $FLAGS >/dev/null 2>&1 & p=$!
for _ in $(seq 200); do [ -f $d/c/cluster.json ] && break; sleep .1; done; sleep 2
taskset -c ${CLIENT_CORES:-24-31} bin/tyto bench --cluster $d/c/cluster.json --json --objects ${OBJECTS:-200000} --connections ${CONNECTIONS:-2304} --rate $2 --duration $3s --warmup 1s --read-back=false 2>&1 >$d/report.json |
  while read -r line; do echo "${EPOCHREALTIME/./} $line"; done > $d/progress
bin/xpreport $d
kill $p; wait; rm -rf $d
