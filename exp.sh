d=$(mktemp -d -p /dev/shm)
w5() { c=$1; n=$2; shift 2; (echo "= $*"; env "$@" RATE=500 STEP_SECONDS=7 REPAIR_OBJECTS=120 timeout 58 taskset -c $c scripts/bench-limits.sh bin/tyto repair 2>&1 | grep -v '^zone down: each' | sed -E 's/ ms \(p50.p99\)//; s/, LIST [^,]*//; s/during repair/R/; s/zone down/Z/; s/each node sends.*receives/rx/; s/ and accepts.*second//; /^Z/s/; GET p99.*//; s/GET p99 by second//' | cut -c1-160) > $d/$n.out & }
if [[ $PWD == */start ]]; then
 w5 0-7 1 A=1; w5 8-15 2 FIXED=19 NOPROBE=1 TSIZE=12; w5 16-23 3 FIXED=22 NOPROBE=1 TSIZE=12 WINDOW=3; w5 24-31 4 TSIZE=12 WINDOW=2
else
 w5 16-23 1 TSIZE=12 GROWTH=5; w5 24-31 2 FIXED=10 NOPROBE=1 TSIZE=12 WINDOW=2
 (cd test/repair; MODES=$d TMPDIR=$d timeout 60 taskset -c 0-15 ../../bin/repair.test -test.run NONE -test.bench ColdRanges -test.benchtime 1x 2>&1 | grep 'COLD\|rror\|raw-' | cut -c1-120 | head -8) > $d/5.out &
fi
wait; cat $d/*.out; rm -rf $d
