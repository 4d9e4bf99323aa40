#!/bin/bash
[ -z "$INNS" ] && INNS=1 exec unshare -n "$0" "$@"
B=$1; R=$2; D=$(mktemp -d /dev/shm/p.XXXX); S=$(dirname $0)
ip link set lo up mtu 60000
$B dev --dir $D/c --nodes ${NODES:-30} --disks 1 --base-port 11000 -- --cache-size 8MiB --shard-split-load ${SPLIT:-1000} >$D/log 2>&1 & P=$!
for i in $(seq 100); do [ -f $D/c/cluster.json ] && break; sleep .3; done; sleep 3
for z in a b c; do $B fault --dir $D/c slow-zone-links $z --delay 1ms >/dev/null; done
$B bench --cluster $D/c/cluster.json --rate $R --objects 1500 --connections ${CONN:-900} --duration 8s --warmup 16s --read-back=false --json >$D/out 2>$D/err & G=$!
for i in $(seq 300); do grep -qi 'step\|rate\|/s' $D/err && break; sleep .2; done; sleep 17
timeout 6 tcpdump -Z root -i lo -s 80 -B 65536 -w $D/cap 2>/dev/null
wait $G; kill $P; wait $P
tail -1 $D/err; jq -c ".steps[0].counts|.calls_per_request_by_method|map_values(.*100|round/100|select(.>.02))" $D/out; python3 $S/classify.py $D/cap $R; cp $D/out $S/last-$(basename $B).json; cat $D/log $(find $D/c -name "*.log" -path "*log*" ! -path "*journal*") >$S/last.log; cp $D/err $S/last.err; rm -rf $D
