#!/usr/bin/env bash
# Searches each model exhaustively, and checks that removing any rule gives a counterexample.
# An argument selects one model, and JOBS limits the parallel searches. Needs spin and a C compiler. See README.md.
set -euo pipefail

# Each line is a model, a part of the assertion that must fail or "-" if none may, and the macros to define.
checks="coherence - STEADY
coherence - SPLIT
coherence - TRANSFER
coherence - FAILOVER
coherence _version STEADY EXPECT_NO_HIT
coherence _version FAILOVER WITHOUT_I4_WAIT
coherence _version FAILOVER WITHOUT_I4_DRIFT_MARGIN
coherence _version FAILOVER WITHOUT_I4_OWN_ENTRY
coherence _version TRANSFER WITHOUT_I4_REVOCATION
coherence _version TRANSFER WITHOUT_I4_FINAL_HANDOVER
coherence _version SPLIT WITHOUT_I4_REVOCATION
coherence _version STEADY WITHOUT_I5
coherence _version FAILOVER WITHOUT_I6_LEADER_BOUND
coherence _version STEADY WITHOUT_I6_SEND_TIME
coherence _version STEADY WITHOUT_I6_DRIFT_MARGIN
coherence _version STEADY WITHOUT_I7_WAIT
coherence _version STEADY WITHOUT_I7_PENDING_CHECK
coherence _version STEADY WITHOUT_I7_STAMP_CHECK
coherence _version STEADY WITHOUT_I7_EVICTION_WAIT
coherence _version STEADY WITHOUT_I8_RENEWAL_ORDER
coherence _version STEADY WITHOUT_I8_GAP_CHECK
coherence _version STEADY WITHOUT_I8_OVERTAKE_CHECK
coherence _version STEADY WITHOUT_I8_UNIQUE_SESSION
recovery -
recovery last WITHOUT_I3_ONE_SILENT_VOTER
recovery last WITHOUT_I3_RESTORED_REPORTS
recovery last WITHOUT_I3_VOTE_FLOOR
recovery - OUTWAIT_ZONE
recovery is_holder_up OUTWAIT_ZONE WITHOUT_I3_ABSENCE_TIMEOUT
recovery is_holder_up OUTWAIT_ZONE WITHOUT_I3_RELAY
recovery can_elect WITHOUT_I3_EXPIRY
boot_ids -
boot_ids bound WITHOUT_I3_BOOT_VECTOR
boot_ids bound WITHOUT_I3_BOOT_CHECK
boot_ids bound WITHOUT_I3_RESIGNATION
boot_ids bound WITHOUT_I3_REPORT_DISCARD
stopped_clocks - SAME_ZONE
stopped_clocks - OTHER_ZONE
stopped_clocks expected_version!=0 SAME_ZONE EXPECT_NO_HIT
stopped_clocks expected_version==0 SAME_ZONE WITHOUT_I14_CONFIRMATION
stopped_clocks expected_version==0 SAME_ZONE WITHOUT_I14_OTHER_ZONE
stopped_clocks expected_version==0 SAME_ZONE WITHOUT_I14_LATER_PROBE
stopped_clocks expected_version==0 OTHER_ZONE WITHOUT_I14_STRICT_ORDER
stopped_clocks expected_version==0 OTHER_ZONE WITHOUT_I14_SESSION_BOUND
stopped_clocks expected_version==0 OTHER_ZONE WITHOUT_I14_GATEWAY_CHECK
quorum_reads - LEADER
quorum_reads - FOLLOWER
quorum_reads read_index FOLLOWER EXPECT_NO_SKIP
quorum_reads expected_version LEADER WITHOUT_Q1_LATER_ROUND
quorum_reads expected_version LEADER WITHOUT_Q1_MAJORITY
quorum_reads expected_version LEADER WITHOUT_Q1_WITHDRAWAL
quorum_reads expected_version LEADER WITHOUT_Q1_OWN_TERM
quorum_reads expected_version FOLLOWER WITHOUT_Q2_LATER_REQUEST
quorum_reads expected_version FOLLOWER WITHOUT_Q2_ROUND
quorum_reads expected_version FOLLOWER WITHOUT_Q2_BATCH_INDEX
quorum_reads expected_version FOLLOWER WITHOUT_Q2_RECEIPT
quorum_reads stored_index FOLLOWER WITHOUT_Q3_LEADER_FIRST
quorum_reads expected_version LEADER WITHOUT_Q4_REMOVAL
quorum_reads expected_version LEADER WITHOUT_Q4_FILL_CHECK
relays - RELAYS
relays index== RELAYS EXPECT_NO_OVERTAKING
relays expected_version RELAYS WITHOUT_Q5_UNSENT_BATCH
relays expected_version RELAYS WITHOUT_Q5_LATER_REQUEST
relays expected_version RELAYS WITHOUT_Q5_EARLIER_BATCHES
relays expected_version RELAYS WITHOUT_Q5_QUORUM
roster - DEFAULT
roster expected_version==0 EXPECT_NO_HIT
roster voter_applied WITHOUT_I15_ROUND_ORDER
roster voter_applied WITHOUT_I15_MAJORITY_ROUND
roster voter_applied WITHOUT_I15_HANDOVER_WAIT
roster voter_applied WITHOUT_I15_FLOOR
roster voter_applied WITHOUT_I15_APPLY_WAIT
roster voter_applied WITHOUT_I16_RECEIPT
roster voter_applied WITHOUT_I16_REVOCATION_WAIT
roster applied_index WITHOUT_I16_LEADER_FIRST"

run_check() {
	local model=$1 assertion=$2 macros=("${@:3}") directory optimization=0
	local name="$model${macros[*]:+ ${macros[*]}}"
	directory=$(mktemp -d "$work_directory/check.XXXXXX")
	cp "$model_directory/$model.pml" "$directory"
	cd "$directory"
	spin "${macros[@]/#/-D}" -a "$model.pml" >output || { cat output >&2 && return 1; }
	# Optimization pays off only in the exhaustive searches.
	[[ $assertion != - ]] || optimization=1
	"${CC:-cc}" "-O$optimization" -w -DSAFETY -DNOREDUCE -DMEMLIM=2048 -o pan pan.c
	./pan -E -w23 >output || true
	if [[ $assertion == - ]] && grep -q 'errors: 0$' output && ! grep -Eq "not completed|too small|out of memory" output; then
		echo "ok   $name: no violation in $(awk '/states, stored/ {print $1}' output) states"
	elif [[ $assertion != - ]] && grep -q 'errors: 1$' output && grep -Eq "assertion violated .*$assertion" output; then
		echo "ok   $name: counterexample"
	else
		echo "FAIL $name: expected violation: $assertion" >&2
		cat output >&2
		return 1
	fi
}

model_directory=$(cd "$(dirname "$0")" && pwd)
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
export model_directory work_directory
export -f run_check
grep "^${1:-[a-z_]*} " <<<"$checks" | xargs -r -L 1 -P "${JOBS:-$(nproc)}" bash -euc 'run_check "$@"' run_check
