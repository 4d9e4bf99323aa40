# start_cluster BINARY NODES DIRECTORY [server flags]; run_load LABEL [bench flags]; stop_cluster
XB=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
SERVER_CORES=${SERVER_CORES:-0-23} CLIENT_CORES=${CLIENT_CORES:-24-31} BASE_PORT=${BASE_PORT:-10000}
export TYTO_AUDIT_LOG= AWS_EC2_METADATA_DISABLED=true
ulimit -n "$(ulimit -Hn)"
get_stolen() { awk '/^cpu /{print int($9/100)}' /proc/stat; }
start_cluster() {
  local binary=$1 nodes=$2; DIR=$3; shift 3
  rm -rf "$DIR"
  taskset -c "$SERVER_CORES" "$binary" dev --dir "$DIR" --nodes "$nodes" --base-port "$BASE_PORT" -- "$@" >/dev/null 2>&1 &
  DEV_PID=$!
  for _ in $(seq 600); do [ -f "$DIR/cluster.json" ] && return; sleep 0.1; done
  echo "no cluster"; return 1
}
stop_cluster() { kill -9 $(jq -r '.nodes[].pid' "$DIR/cluster.json") "$DEV_PID"; wait "$DEV_PID" 2>/dev/null; sleep 0.3; find "$DIR" -mindepth 1 -maxdepth 1 -print0 | xargs -0 -P16 -n1 rm -rf; rm -rf "$DIR"; }
# Columns: rate, CPU us, GET p50/p99, PUT p99, LIST p99, calls, socket writes, shards, busiest by CPU, errors
run_load() {
  local label=$1 stolen; shift; stolen=$(get_stolen)
  taskset -c "$CLIENT_CORES" timeout 200 "$GENERATOR" bench --cluster "$DIR/cluster.json" --json --quiet --read-back=false --probes 0 "$@" >"$DIR.json"
  local code=$?
  jq -r --arg l "$label" --arg s "st$(($(get_stolen) - stolen)) rc$code" 'def r(n): (.//0)*n|round/n; "\($l) \($s): " + ([.steps[]|"\(.requests_per_second/1000|r(10))k \(.server_cpu_us_per_request|r(1))us G\(.latencies.GET.p50_ms|r(10))/\(.latencies.GET.p99_ms|r(10)) P\(.latencies.PUT.p99_ms|r(1)) c\(.counts.calls_per_request|r(100)) w\(.counts.socket_writes_per_request|r(100)) s\(.counts.shards) b\(.counts.busiest_by_cpu.ratio_to_mean|r(10))\(if .errors>0 then " E\(.errors)" else "" end)"]|join(" | "))' "$DIR.json"
}
get_pids() { jq -r '[.nodes[].pid]|join(",")' "$DIR/cluster.json"; }
# record_profile SECONDS
record_profile() { perf record -q -e cpu-clock -F "${FREQUENCY:-499}" -g ${PERF_TARGET:--p $(get_pids)} -o "$DIR.perf" -- sleep "$1" >/dev/null 2>&1; }
print_profile() { perf script -i "$DIR.perf" -F ip,sym 2>/dev/null | python3 "$XB/prof.py" "$@"; }
# wait_for_load waits until the first node has served N GETs.
wait_for_gets() {
  local url; url=$(jq -r '.nodes[0].admin_endpoint' "$DIR/cluster.json")/metrics
  for _ in $(seq 600); do [ "$(curl -s "$url" | awk '/^tyto_coherence_validated_reads_total/{print int($2)}')" -gt "${1:-100}" ] 2>/dev/null && return; sleep 0.2; done
}
touch_memory() { for i in $(seq "$1"); do dd if=/dev/zero of=/dev/shm/touch$i bs=1M count=2048 status=none & done; wait; for i in $(seq "$1"); do rm /dev/shm/touch$i & done; wait; }
call_admin() { curl -s -u "admin:$(python3 -c 'import hmac,sys;print(hmac.new(open(sys.argv[1]).read().strip().encode(),b"tyto admin password","sha256").hexdigest()[:32])' "$DIR/token")" "$(jq -r ".nodes[$1].admin_endpoint" "$DIR/cluster.json")$2"; }
# record_traces SECONDS INDEX...
record_traces() { local seconds=$1 pids=(); shift; rm -f "$DIR".*.trace; for i; do call_admin "$i" "/debug/pprof/trace?seconds=$seconds" >"$DIR.$i.trace" & pids+=($!); done; wait "${pids[@]}"; }
print_stages() { "$TRACESTAGES" "$DIR".*.trace | awk '/^(GetObject|PutObject)/{p=1} /^$/{p=0} p && !/typical/' | sed -E 's/ +/ /g; s/[a-z\/]*\.\(\*([A-Za-z]*)[^)]*\)/\1/g; s/overlapped.*/gc/' | cut -c1-60 | tr '\n' ';'; echo; }
next_index() { local n=$(($(cat /tmp/xb.index 2>/dev/null || echo 0) + 1)); echo $n >/tmp/xb.index; echo $n; }
print_pebble() { curl -s "$(jq -r '.nodes[0].admin_endpoint' "$DIR/cluster.json")/metrics" | awk '/^xp_total.*(compacted|flushed)/{printf "%s %.0fMB ", substr($1,13,9), $2/1e6} END{print ""}'; }
# run_variants RATE WARM_STEP_COUNT REPEAT_COUNT "A B C" [bench flags] rotates the order in each repeat.
run_variants() {
  local rate=$1 warm=$2 repeats=$3 variants=($4) steps=() rates=(); shift 4
  for ((i = 0; i < warm; i++)); do steps+=(-); done
  for ((r = 0; r < repeats; r++)); do for ((i = 0; i < ${#variants[@]}; i++)); do steps+=("${variants[(r % 2 ? ${#variants[@]} - 1 - i + r : i + r) % ${#variants[@]}]}"); done; done
  for _ in "${steps[@]}"; do rates+=("$rate"); done
  export XP_STEPS=$(IFS=,; echo "${steps[*]}")
  run_load "$rate" --rate "$(IFS=,; echo "${rates[*]}")" "$@" | cut -d: -f1
  python3 "$XB/sum.py" "$DIR.json" "$warm" $([ "$rate" = max ] && echo rates)
}
