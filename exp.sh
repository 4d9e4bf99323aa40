d=$(mktemp -d -p /dev/shm)
w5() { c=$1; n=$2; shift 2; (echo "= $*"; env "$@" RATE=500 STEP_SECONDS=7 REPAIR_OBJECTS=140 timeout 58 taskset -c $c scripts/bench-limits.sh bin/tyto repair 2>&1 | grep -v '^zone down: each' | sed -E 's/ ms \(p50.p99\)//; s/, LIST [^,]*//; s/during repair/R/; s/zone down/Z/; s/each node sends.*receives/rx/; s/ and accepts.*second//; /^Z/s/; GET p99.*//; s/GET p99 by second//' | cut -c1-160) > $d/$n.out & }
keep() { (n=$1; r=3000; echo "= $*"
NOFLOOR=$5 taskset -c $2 bin/tyto dev --dir $d/c$n --base-port -1 --nodes 12 -- --cache-size 64MiB --snapshot-window 0 --encode-after $4 >/dev/null 2>&1 & p=$!
until [ -e $d/c$n/cluster.json ]; do sleep .2; done; sleep 2
(while sleep 6; do bin/tyto status --dir $d/c$n --json | jq -c '.redundancy|[.logical_bytes,.encoded_bytes,.encoding_backlog_bytes]|map((.//0)/1e6|round)'; done >$d/s$n) & q=$!
taskset -c $3 bin/tyto bench --cluster $d/c$n/cluster.json --json --read-back=false --objects 10000 --connections 384 --rate $r,$r,$r,$r,$r,$r --warmup 100ms --duration 7s 2>/dev/null | jq -c '(.steps[]|[.server_cpu_us_per_request,.latencies.GET.p99_ms,.latencies.PUT.p99_ms,.latencies.LIST.p99_ms,.errors]|map(.*10|round/10)),.wrong_answers' | xargs
kill $q $p; wait; xargs <$d/s$n) > $d/$1.out & }
if [[ $PWD == */start ]]; then
 w5 0-7 1 DECAY=1; w5 8-15 2 DECAY=1 TSIZE=12; w5 16-23 3 FIXED=19 NOPROBE=1 TSIZE=12; w5 24-31 4 FIXED=19 NOPROBE=1
else
 keep 1 0-7 8-9 0 0; keep 2 10-17 18-19 1s 1; keep 3 20-27 28-29 1s 0
fi
wait; cat $d/*.out; rm -rf $d
