cd "$(dirname "$0")/.."; . xb/lib.sh
NEW=$PWD/bin/tyto GENERATOR=$PWD/bin/tyto M=/dev/shm/c
export XP_FILE=/dev/shm/xp XP_STEPS=-; rm -f $XP_FILE
run_n36() { start_cluster $NEW 36 $M --cache-size 256MiB --shard-split-load $1
  run_load $1 --objects 200000 --connections 2304 --rate 27000,27000,33000,max,max --duration 3s --warmup 300ms; stop_cluster; }
case $(next_index) in
1) touch_memory 16; run_n36 0; run_n36 10000;;
2) run_n36 10000; run_n36 0;;
3) run_n36 0; run_n36 10000;;
4) start_cluster $NEW 36 $M --cache-size 256MiB
  run_variants 100000 1 3 "- rqfd n le d" --workload hot-key --duration 1700ms --warmup 300ms; stop_cluster;;
*) for v in a -; do export XP_STEPS=$v; start_cluster $NEW 9 /var/tmp/c
  run_load $v --objects 100000 --connections 2048 --rate 65000,65000,65000,65000,65000 --duration 2700ms --warmup 300ms | cut -d: -f1
  XP_STEPS=65 python3 xb/sum.py $DIR.json 1; stop_cluster; done;;
esac 2>&1
