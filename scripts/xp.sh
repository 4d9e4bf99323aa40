#!/bin/bash
# From the baseline's checkout: saturated CPUs. From ../candidate: repair. From both: an overload of that checkout's build.
X=../candidate/scripts T=../candidate/bin/tyto
if [[ $PWD == */start ]]; then
  for v in A=1 XP_TARGET=7 "XP_WINDOW=1 XP_SEGMENT=1024"; do bash $X/xp-cpu.sh $T 1:0:0 $v 2>/dev/null; done
  for v in A=1 "XP_TARGET=7 XP_SEGMENT=1024" "XP_WINDOW=1 XP_SEGMENT=1024"; do bash $X/xp-cpu.sh $T 0:1:0 $v 2>/dev/null; done
else
  index=0
  while IFS='|' read -r settings flags; do
    env RATE=500 STEP_SECONDS=7 $settings taskset -c $((5*index))-$((5*index+4)) timeout 58 $X/bench-limits.sh $T repair $flags 2>&1 </dev/null |
      sed -E 's/, LIST [^ ]* ms \(p50.p99\)//; s/GET p99 by second//; /^zone down: each/d; s/each node sends [^,]*,//; s/ and accepts.*second//; s/during repair: //; s/ errors, /e/; s/ wrong/w/' |
      tr '\n' '|' | { echo "$settings $flags: $(cut -c1-290)"; } >/tmp/repair$index &
    index=$((index+1))
  done <<'END'
A=1|
XP_LOCAL=1|
PRIORITY=all|--unthrottled-repair
LINK_MBIT=0 DISK_MB=20|
LINK_MBIT=0 DISK_MB=20 XP_LINK_ONLY=1|
LINK_MBIT=0 DISK_MB=20 XP_LOCAL=1|
END
  wait; cat /tmp/repair?
fi
D=/dev/shm/o; rm -rf $D
TYTO_AUDIT_LOG= taskset -c 0-5 bin/tyto dev --dir $D --base-port 13000 -- --cache-size 256MiB >$D.log 2>&1 & dev=$!
for i in $(seq 300); do [ -s $D/cluster.json ] && break; sleep 0.1; done
timeout 30 taskset -c 16-31 $T bench --cluster $D/cluster.json --json --quiet --read-back=false --probes 0 --objects 10000 --connections 18000 --rate 150000 --warmup 4s --duration 4s |
  jq -c '.wrong_answers as $w|.steps[]|["overload",(.requests_per_second|round),.error_counts,$w]'
kill -KILL $dev $(jq '.nodes[].pid' $D/cluster.json); wait $dev 2>/dev/null; rm -rf $D
