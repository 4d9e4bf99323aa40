//go:build linux

package main

import (
	"encoding/json"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

func requireHealthyStatus(phase string) {
	var status clusterStatus
	isHealthy := waitUntil(180, func() bool { status = getStatus(); return status.Healthy })
	promiseRecovery.verify(isHealthy, "not healthy 3 min %s: %v", phase, status.Problems)
	logProgress("%s: problems %v", phase, status.Problems)
}

func runScrub() (repairedCount int) {
	output, err := nodes[0].runCommand(900, "scrub", "--json")
	var reports []struct {
		Repaired, Failed, Orphans int
		JournalError              string `json:"journal_error"`
	}
	_ = json.Unmarshal(output, &reports)
	failedCount, orphanCount, journalErrors := 0, 0, ""
	for _, report := range reports {
		repairedCount, failedCount, orphanCount, journalErrors = repairedCount+report.Repaired, failedCount+report.Failed, orphanCount+report.Orphans, journalErrors+report.JournalError
	}
	logProgress("scrub: %d repaired, %d failed, %d orphans, journal errors %q", repairedCount, failedCount, orphanCount, journalErrors)
	promiseScrub.verify((err == nil || journalErrors != "") && failedCount == 0, "the scrub failed for %d files: %v", failedCount, err)
	return repairedCount
}

func checkFinalRead(entry *operation) {
	promiseDurability.verify(!entry.IsCut && slices.Contains([]int{200, 404, 405}, entry.Status), "%+v", *entry)
}

// checkFinalState returns the result of checkPlaintextIsAbsent.
func checkFinalState() (plainFileCount int) {
	var checks sync.WaitGroup
	checks.Go(func() { plainFileCount = checkPlaintextIsAbsent(filepath.Join(*runDirectory, "disks"), time.Time{}) })
	requireHealthyStatus("after the load")
	checks.Go(checkAllExpiry)
	runScrub()
	requireHealthyStatus("after the first scrub")
	repairedCount := runScrub()
	promiseScrub.verify(repairedCount == 0, "the second scrub repaired %d files", repairedCount)
	checks.Go(readAllVersions)
	checks.Go(readAllCustomerObjects)
	runConcurrently(allKeys, 64, func(key *objectKey) { checkFinalRead(key.readObject(chooseNode(), "get")) })
	logProgress("read %d keys", len(allKeys))
	liveKeys := slices.DeleteFunc(slices.Clone(allKeys), func(key *objectKey) bool { return key.operations[len(key.operations)-1].Status != 200 })
	rand.Shuffle(len(liveKeys), func(i, j int) { liveKeys[i], liveKeys[j] = liveKeys[j], liveKeys[i] })
	runConcurrently(liveKeys[:min(len(liveKeys), 5000)], 32, func(key *objectKey) {
		if promiseRedundancy.countViolations() <= 10 {
			checkRedundancy(key)
		}
	})
	for _, prefix := range []string{"shared/", "single/"} {
		for next, isSuccess := listObjects(chooseNode(), prefix, "", 1000, allKeys, len(allKeys)); next != "" || !isSuccess; next, isSuccess = listObjects(chooseNode(), prefix, next, 1000, allKeys, len(allKeys)) {
			if !isSuccess {
				promiseDurability.reportViolation("the final listing of %s fails", prefix)
				break
			}
		}
	}
	checks.Wait()
	logProgress("checked the final state")
	return plainFileCount
}

func summarizeLogs() {
	paths, _ := filepath.Glob(filepath.Join(*runDirectory, "*.log"))
	counts := map[string]int{}
	for _, path := range paths {
		text, _ := os.ReadFile(path)
		for _, message := range []string{"applied a merge", "applied a split", "lengthened a sealed extent", "scrub repaired a replica", "restored the missing row", "level=ERROR", "panic:", "diverge"} {
			counts[message] += strings.Count(string(text), message)
		}
	}
	logProgress("log messages: %v", counts)
}
