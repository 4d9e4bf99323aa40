#!/bin/bash
# Runs the next of six rounds. $1 is this build and $2 an older one.
round=$(cat /tmp/round 2>/dev/null || echo 0); echo $((round + 1)) >/tmp/round
[ -e /tmp/started ] || date +%s >/tmp/started
export GENERATOR=$1 MIXED="--objects 100000 --connections 2048 --warmup 1s --duration 5s"
run() { for cluster in "$@"; do (($(date +%s) - $(cat /tmp/started) < 425)) && "$(dirname "$0")/encryption.py" "$cluster"; done; }
orders=("p e s" "e s p" "s p e" "s e p" "p s e" "")
for variant in ${orders[round]}; do run "new:$1::mixed/$variant"; done
x=p y=e; ((round / 2 == 1)) && x=e y=p
if ((round % 2 == 0)); then
	run "new:$1::get1/$x,get1/$y,get/$x,get/$y,scan/$x,scan/$y" "dec4:$1:TRY_DECRYPTED_BLOCKS=4:get1/e,get/e,scan/e" "simd:$1:TRY_MD5=simd:put/p"
else
	run "new:$1::put1/$x,put1/$y,put/$x,put/$y" "old:$2::put1/e,put/e" "tls:$1:TLS=1:small/$x,small/c,small/$y,get/$x,get/c,get/$y"
fi
exit 0
