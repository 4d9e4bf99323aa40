#!/bin/bash
# Alternates the variants of internal/xp every 230 ms on N36, and prints the sums over all runs so far.
# A: direct writes. B: ordinary system calls. C: no pooling of small appends. D: a failing read after each message.
d=$(mktemp -d -p /dev/shm); export XP=base,A,B,D,C,slack1000,slack2500,mon,batch,Abatchslack2500,p3 XP_OUT=$d/x
taskset -c ${S:-0-23} bin/tyto dev --dir $d/c --nodes ${N:-36} -- --cache-size 256MiB 2>&1 >/dev/null & p=$!
for i in $(seq 200); do [ -e $d/c/cluster.json ] && break; sleep .1; done; sleep 2
taskset -c ${G:-24-31} bin/tyto bench --cluster $d/c/cluster.json --json --read-back=false --objects ${O:-200000} --connections ${C:-2304} --rate max,max,${R:-33000},${R:-33000} --warmup 1s --duration ${D:-9}s 2>&1 >$d/out |
  while read l; do case $l in *" step: "*|result*) date +%s%3N >>$d/t;; esac; done
kill $p; wait $p; t=($(cat $d/t))
awk -v a=$((t[0]+5000)) -v b=$((t[3]-800)) '$1>a&&$1<b' $d/x >>/tmp/xp0
awk -v a=$((t[4]+1500)) -v b=$((t[5]-800)) -v c=$((t[6]+1500)) -v e=$((t[7]-800)) '$1>a&&$1<b||$1>c&&$1<e' $d/x >>/tmp/xp1
jq -c '.wrong_answers,(.steps[]|[(.requests_per_second|floor),(.server_cpu_us_per_request|floor),.latencies.GET.p50_ms,.latencies.GET.p99_ms,.counts.shards,(.counts.socket_writes_per_request*10|floor)])' $d/out | tr -d '\n'; echo
jq -r '.steps[3].counts.calls_per_request_by_method|to_entries[]|select(.value>0.05)|"\(.key) \(.value*100|floor)"' $d/out | tr '\n' ' '; echo
echo variant requests/s cpu_us switches slow% mean_us
for f in /tmp/xp0 /tmp/xp1; do awk -v N=${N:-36} '{l[$2]++;c[$2]+=$3;v[$2]+=$4+$5;r[$2]+=$6;s[$2]+=$7;m[$2]+=$8}END{for(k in c)printf "%s %.0f %.0f %.2f %.2f %.0f\n",k,r[k]/l[k]*N/.23,c[k]/r[k],v[k]/r[k],100*s[k]/r[k],m[k]/r[k]}' $f | sort; done
awk '{k=($9>0);l[k]++;r[k]+=$6;s[k]+=$7;m[k]+=$8}END{for(k in l)print "collection",k,l[k],100*s[k]/r[k],m[k]/r[k]}' /tmp/xp1; rm -rf $d
