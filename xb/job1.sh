cd "$(dirname "$0")/.."; . xb/lib.sh
NEW=$PWD/bin/tyto MAIN=$PWD/bin/main OLD=$PWD/../start/bin/tyto GENERATOR=$PWD/bin/tyto TRACESTAGES=$PWD/bin/tracestages M=/dev/shm/c
case $(next_index) in
1) lscpu | grep "Model name"; touch_memory 20
  AUDIT=$MAIN; for v in OLD MAIN AUDIT NEW OLD MAIN AUDIT NEW OLD MAIN AUDIT NEW; do [ $v = AUDIT ] && unset TYTO_AUDIT_LOG || export TYTO_AUDIT_LOG=; start_cluster ${!v} 9 $M --cache-size 256MiB
    run_load $v --objects 5000 --connections 1024 --rate max --duration 3s --warmup 1s; stop_cluster; done;;
2) for v in MAIN NEW; do start_cluster ${!v} 9 $M; echo $v
  for i in $(seq 12); do
    case $i in 12) (sleep 1.2; record_profile 1) & ;; esac
    run_load "" --objects 10000 --connections 2048 --rate max --duration 1500ms --warmup 500ms | awk '{printf "%s %s %s %s %s;", $1,$3,$4,$7,$9}'
  done; stop_cluster; echo; print_profile | sed 2d; done;;
3) start_cluster $NEW 9 /var/tmp/c
  (wait_for_gets; sleep 19; record_profile 2; record_traces 2 0 4 8) &
  run_load R3 --objects 100000 --connections 2048 --rate 35000,50000,70000,70000 --duration 5s --warmup 1s; stop_cluster; print_profile; print_stages;;
4) start_cluster $NEW 120 $M --cache-size 128MiB
  (wait_for_gets; sleep 12; FREQUENCY=199 record_profile 2; record_traces 2 5 50 100) &
  run_load N120 --objects 200000 --connections 2400 --rate max,max,max --duration 5s --warmup 1s; stop_cluster; print_profile; print_stages
  jq -r '.steps[1].counts.calls_per_request_by_method|to_entries|map(select(.value>0.01)|"\(.key[:-7])=\(.value*100|round/100)")|join(" ")' $M.json;;
5) start_cluster $NEW 36 $M --cache-size 256MiB
  (wait_for_gets; sleep 7; record_profile 2; record_traces 1 3 15 30) &
  run_load R4 --workload hot-key --rate 100000,100000 --duration 5s --warmup 1s; stop_cluster; print_profile; print_stages
  jq -r '.steps[0].counts.calls_per_request_by_method|to_entries|map(select(.value>0.003)|"\(.key[:-7])=\(.value*1000|round/1000)")|join(" ")' $M.json;;
6) start_cluster $NEW 36 $M --cache-size 256MiB
  (wait_for_gets; sleep 13; record_profile 2; record_traces 2 3 15 30) &
  run_load R1 --objects 200000 --connections 2304 --rate 20000,26000,26000 --duration 5s --warmup 1s; stop_cluster; print_profile; print_stages
  jq -r '.steps[1].counts.calls_per_request_by_method|to_entries|map(select(.value>0.01)|"\(.key[:-7])=\(.value*100|round/100)")|join(" ")' $M.json;;
esac 2>&1
