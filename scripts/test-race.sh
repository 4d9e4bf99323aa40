#!/usr/bin/env bash
# Runs the tests of internal/ under the race detector, each in its own process, and then real servers.
#
# With several threads, the race detector itself crashes on the timers of testing/synctest (golang/go#78156).
# It finds races by happens-before order, so one thread suffices, and the processes use the other cores.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

run_test() {
  local directory=$1 name=$2 output start=$SECONDS
  cd "$directory"
  if output=$("$binary_directory/${directory##*/}.test" -test.cpu 1 -test.timeout 40m -test.run "^$name\$" -test.skip "$skipped_cases" 2>&1); then
    echo "ok   $((SECONDS - start)) s ${directory##*/} $name"
  else
    printf 'FAIL %s %s\n%s\n' "${directory##*/}" "$name" "$output"
    return 1
  fi
}

# These cases add over 5 minutes each under the race detector. The same tests run with nine nodes.
export skipped_cases='JournalDisksWereFull/18_nodes|HistoryOfOneReturningVoter/12_nodes$'
# These tests take minutes, so they start first.
slow_tests='KeepsTheHistory|DateConditionsSeeANewer|ReturnsDuringARebuild|SeededFaults|RandomFaults|DivergedZoneKeepsItsData|FenceFilesOutlast|DisksWereFull|OnlyFullDisks|ListingEqualsASortedMap|ExtentWasReclaimed|AReclaimedExtent|RestoreWithNewer'

binary_directory=$(mktemp -d)
trap 'rm -rf "$binary_directory"' EXIT
export binary_directory
export -f run_test
CGO_ENABLED=1 go test -race -c -o "$binary_directory/" ./internal/... >/dev/null
go list -f '{{if or .TestGoFiles .XTestGoFiles}}{{.Dir}}{{end}}' ./internal/... | while read -r directory; do
  "$binary_directory/${directory##*/}.test" -test.list '^(Test|Fuzz|Example)' | sed "s|^|${directory#"$PWD/"} |"
done | awk -v slow="$slow_tests" '$2 ~ slow { print; next } { rest = rest $0 "\n" } END { printf "%s", rest }' |
  xargs -L 1 -P "$(nproc)" bash -euc 'run_test "$@"' run_test

# Servers use no virtual time, so they run with several threads. A race in the log of a node fails its test.
export TYTO_TEST_BINARY=$binary_directory/tyto
CGO_ENABLED=1 go build -race -buildvcs=false -o "$TYTO_TEST_BINARY" ./cmd/tyto
go test -count 1 ./test/s3api
go test -count 1 ./test/cluster -run 'TestAWSSDK|TestOperatorInterfaces|TestHistoryIsLinearizableThroughFailovers'
