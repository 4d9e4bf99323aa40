#!/usr/bin/env bash
# Checks coherence.pml exhaustively in each scenario, and checks that removing any rule gives a
# counterexample. Needs spin and a C compiler. See README.md.
set -euo pipefail

# Each line is the expected number of errors, a scenario, and an optional macro.
checks="0 STEADY
0 SPLIT
0 TRANSFER
0 FAILOVER
1 STEADY EXPECT_NO_HIT
1 FAILOVER WITHOUT_I4_WAIT
1 FAILOVER WITHOUT_I4_DRIFT_MARGIN
1 FAILOVER WITHOUT_I4_OWN_ENTRY
1 TRANSFER WITHOUT_I4_REVOCATION
1 TRANSFER WITHOUT_I4_FINAL_HANDOVER
1 SPLIT WITHOUT_I4_REVOCATION
1 STEADY WITHOUT_I5
1 FAILOVER WITHOUT_I6_LEADER_BOUND
1 STEADY WITHOUT_I6_SEND_TIME
1 STEADY WITHOUT_I6_DRIFT_MARGIN
1 STEADY WITHOUT_I7_WAIT
1 STEADY WITHOUT_I7_PENDING_CHECK
1 STEADY WITHOUT_I7_STAMP_CHECK
1 STEADY WITHOUT_I7_EVICTION_WAIT
1 STEADY WITHOUT_I8_RENEWAL_ORDER
1 STEADY WITHOUT_I8_GAP_CHECK
1 STEADY WITHOUT_I8_OVERTAKE_CHECK
1 STEADY WITHOUT_I8_UNIQUE_SESSION"

run_check() {
	local expected_errors=$1 scenario=$2 macro=${3:-}
	local name="$scenario${macro:+ $macro}" directory
	directory=$(mktemp -d "$work_directory/check.XXXXXX")
	cp "$model" "$directory"
	cd "$directory"
	spin "-D$scenario" ${macro:+"-D$macro"} -a coherence.pml >/dev/null
	# Optimization pays off only in the exhaustive searches.
	"${CC:-cc}" "-O$((1 - expected_errors))" -w -DSAFETY -DNOREDUCE -DMEMLIM=2048 -o pan pan.c
	./pan -E -w23 >output || true
	if ! grep -q "errors: $expected_errors\$" output ||
		{ ((expected_errors == 0)) && grep -Eq "not completed|too small|out of memory" output; } ||
		{ ((expected_errors == 1)) && ! grep -Eq "assertion violated .*_version" output; }; then
		echo "FAIL $name: expected $expected_errors errors" >&2
		cat output >&2
		return 1
	fi
	if ((expected_errors == 0)); then
		echo "ok   $name: no stale read in $(awk '/states, stored/ {print $1}' output) states"
	else
		echo "ok   $name: counterexample"
	fi
}

model=$(cd "$(dirname "$0")" && pwd)/coherence.pml
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
export model work_directory
export -f run_check
xargs -L 1 -P "$(nproc)" bash -euc 'run_check "$@"' run_check <<<"$checks"
