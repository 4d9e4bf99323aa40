cd "$(dirname "$0")/.."; . xb/lib.sh
NEW=$PWD/bin/tyto GENERATOR=$PWD/bin/tyto TRACESTAGES=$PWD/bin/tracestages M=/dev/shm/c
export XP_FILE=/dev/shm/xp XP_STEPS=-; rm -f $XP_FILE
case $(next_index) in
1) lscpu | grep "Model name"; touch_memory 16; start_cluster $NEW 36 $M --cache-size 256MiB
  run_variants 100000 1 3 "- r q f rqfd n le d" --workload hot-key --duration 1700ms --warmup 300ms; stop_cluster;;
2) start_cluster $NEW 36 $M --cache-size 256MiB
  run_variants 33000 3 3 "- r s d le o k" --objects 200000 --connections 2304 --duration 1900ms --warmup 300ms; stop_cluster
  export XP_STEPS=-; start_cluster $NEW 36 $M --cache-size 256MiB --shard-split-load 9000
  run_variants 33000 3 2 "- le" --objects 200000 --connections 2304 --duration 1900ms --warmup 300ms; stop_cluster;;
3) for v in - h a b -; do export XP_STEPS=$v; start_cluster $NEW 9 /var/tmp/c
  run_load $v --objects 100000 --connections 2048 --rate 50000,50000,70000,70000 --duration 2200ms --warmup 300ms | cut -d: -f1
  XP_STEPS=50,50,70,70 python3 xb/sum.py $DIR.json 0; stop_cluster; done;;
4) start_cluster $NEW 120 $M --cache-size 128MiB
  (wait_for_gets; sleep 3; PERF_TARGET="-C 0-23" FREQUENCY=199 record_profile 1) &
  run_variants max 2 3 "- w g y wgyd" --objects 200000 --connections 2400 --duration 1800ms --warmup 400ms; stop_cluster; print_profile;;
5) for v in 0 60000 60000 0 0 60000; do start_cluster $NEW 9 $M --cache-size 256MiB --shard-split-load $v
    run_load $v --objects 5000 --connections 1024 --rate max --duration 3s --warmup 1s; stop_cluster; done;;
6) for v in 12 4; do XP_L0=$v start_cluster $NEW 9 $M; echo $v
  for i in $(seq 10); do
    run_load "" --objects 10000 --connections 2048 --rate max --duration 1500ms --warmup 500ms | awk '{printf "%s %s %s;", $3,$4,$9}'
  done; print_pebble; stop_cluster; done;;
esac 2>&1
