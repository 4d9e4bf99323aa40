#!/bin/bash
B=$1; D=$(mktemp -d /dev/shm/p.XXXX)
$B dev --dir $D/c --nodes 18 --disks 1 --base-port 11000 -- --cache-size 8MiB --drain-delay 0s --shard-split-load 700 >$D/log 2>&1 & P=$!
for i in $(seq 100); do [ -f $D/c/cluster.json ] && break; sleep .3; done; sleep 14
N=$($B status --dir $D/c --json | jq -r '[.shards[].leader] as $l | [.shards[-2:][] | (.voters - $l)[0]] | unique[]')
for n in $N; do $B fault --dir $D/c slow-disk $n journal --delay 150ms >/dev/null 2>&1 || for i in 0; do $B fault --dir $D/c slow-disk $n $i --delay 150ms >/dev/null; done; done
T=$(date -u +%FT%T)
timeout 12 $B bench --cluster $D/c/cluster.json --objects 900000 --sizes 1KiB --connections 128 --read-back=false 2>&1 | grep 'write obj' | tail -1
cat $(find $D/c -name "*.log" ! -path "*journal*") | sort | awk -v t="time=$T" '$1>t' > $D/all
echo $(basename $B) slow $N splits $(grep -ac 'resize ended' $D/all) moves $(grep -a 'action ended' $D/all | grep -av 'replaced_store=0 \|shard=[1-4] ' | grep -c '<nil>')
$B fault --dir $D/c kill all >/dev/null 2>&1; kill $P; wait $P; rm -rf $D
