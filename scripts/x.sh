#!/bin/bash
# x.sh "RATES" VARIANT...: one compact line per variant. A variant is "ENV,ENV" or "-" or "old".
rates=$1; shift
for v in "$@"; do
  w=${v/#Z/THP=1,BATCH=1}; g=; [[ $v != *GEN* ]] || g=X_THP=1
  case $v in -) t=bin/tyto;; old) t=../start/bin/tyto;; *) t="X_${w//,/ X_} bin/tyto";; esac
  sync; dd if=bin/tyto iflag=nocache count=0 status=none
  a=$(awk 'NR==1{print $9}' /proc/stat)
  RUNS=1 scripts/bench.sh "$t" -- $g --read-back=false --quiet --connections ${C:-2048} --objects 20000 --duration ${D:-3s} --rate $rates $F 2>/dev/null |
   awk -F'|' -v v="$v" 'NR>2{printf "%s %dk %dus %s/%s%s;", NR==3?v:"", $4/1000, $5, $8, $9, ($13+$14>0?" ERR":"")}' | sed 's/ \[[^]]*\]//g'
  echo " st$(( ($(awk 'NR==1{print $9}' /proc/stat)-a)/100 ))"
done
