//go:build linux

package main

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
)

// promise names one row of the results in docs/guarantees.md.
type promise string

var allPromises []promise

func declarePromise(name string) promise {
	allPromises = append(allPromises, promise(name))
	return promise(name)
}

var (
	promiseLinearizable    = declarePromise("operations on a key are linearizable")
	promiseBytes           = declarePromise("returned bytes match the written ones")
	promiseListing         = declarePromise("listings are sorted and name only written objects")
	promiseTimes           = declarePromise("times never decrease")
	promiseInvalidRequest  = declarePromise("invalid writes are refused")
	promiseAvailability    = declarePromise("requests succeed during a tolerated fault")
	promiseMajority        = declarePromise("nothing succeeds without a majority")
	promiseRecovery        = declarePromise("the cluster recovers unattended")
	promiseDurability      = declarePromise("every key is readable at the end")
	promiseRedundancy      = declarePromise("objects have all copies or fragments")
	promiseScrub           = declarePromise("damage is repaired")
	promiseReclamation     = declarePromise("deleted bytes are freed")
	promiseProcess         = declarePromise("a process stops only on request and within its memory bound")
	promiseBuckets         = declarePromise("no answer comes from a deleted bucket")
	promiseRetry           = declarePromise("a retried conditional write gets its first result")
	promiseDrain           = declarePromise("a draining node fails no request")
	promiseVersions        = declarePromise("versions are linearizable")
	promiseVersioningState = declarePromise("a change of versioning holds on every node")
	promiseRestore         = declarePromise("tyto restore returns a prefix to its earlier state")
	promiseNoEarlyExpiry   = declarePromise("rules delete nothing early or unselected")
	promiseExpiry          = declarePromise("rules delete what they select")
	promiseUsage           = declarePromise("usage is exact after its lag")
	promiseQuota           = declarePromise("a quota refuses only uploads, and only when reached")
	promisePolicy          = declarePromise("a change of a policy holds on every node")
	promiseGrants          = declarePromise("a change of grants holds on every node")
	promiseRevocation      = declarePromise("a revoked key and its sessions are refused")
	promiseKeyExpiry       = declarePromise("an expired key and its sessions are refused")
	promiseSession         = declarePromise("a session stays within its policy")
	promiseWebIdentity     = declarePromise("only a valid web identity gets its role")
	promiseAudit           = declarePromise("changes and refusals are in the audit log")
	promiseAuditSecrets    = declarePromise("logs hold no secret")
	promiseEncryptionState = declarePromise("an object keeps its encryption")
	promiseDefaultKey      = declarePromise("a default encryption holds on every node")
	promiseCustomerKey     = declarePromise("an SSE-C object needs its key")
	promiseNoPlaintext     = declarePromise("no file has the plaintext of an encrypted object")
	promiseEncodedRead     = declarePromise("erasure-coded objects stay readable")
	promiseEncodedOutage   = declarePromise("erasure-coded objects are readable without a zone and two disks")
	promiseCORS            = declarePromise("a change of CORS rules holds on every node")
	promiseStorageClass    = declarePromise("an object keeps its storage class")
	promiseConfiguration   = declarePromise("a bucket's settings read back as stored")
)

var results = struct {
	sync.Mutex
	checkCounts map[promise]int
	violations  map[promise][]string
}{checkCounts: map[promise]int{}, violations: map[promise][]string{}}

func (p promise) countChecks(count int) {
	results.Lock()
	defer results.Unlock()
	results.checkCounts[p] += count
}

func (p promise) reportViolation(format string, arguments ...any) {
	results.Lock()
	defer results.Unlock()
	results.violations[p] = append(results.violations[p], fmt.Sprintf(format, arguments...))
	if len(results.violations[p]) <= 3 {
		logProgress("VIOLATION of %q: %.700s", p, fmt.Sprintf(format, arguments...))
	}
}

func (p promise) countViolations() int {
	results.Lock()
	defer results.Unlock()
	return len(results.violations[p])
}

// verify counts one check, and returns isKept.
func (p promise) verify(isKept bool, format string, arguments ...any) bool {
	if p.countChecks(1); !isKept {
		p.reportViolation(format, arguments...)
	}
	return isKept
}

// verifyStatus reports whether answer has the expected status. An answer without a definite outcome is not a check.
func (p promise) verifyStatus(step string, answer response, expected int) bool {
	return answer.isDefinite() && p.verify(answer.status == expected, "%s: %v, expected status %d", step, answer, expected)
}

// verifyBody reports whether answer has status 200 and the whole expected body.
func (p promise) verifyBody(step string, answer response, expected []byte) bool {
	return answer.isDefinite() && p.verify(answer.status == 200 && isBodyValid(answer, expected), "%s: %v with %.32q, expected %.32q", step, answer, answer.body, expected) && !answer.isBodyCut
}

// listUnused returns the promises without a check, and the features whose count is 0.
func listUnused(featureCounts map[string]float64) (names []string) {
	for _, name := range allPromises {
		if results.checkCounts[name] == 0 {
			names = append(names, string(name))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(featureCounts)) {
		if featureCounts[name] == 0 {
			names = append(names, name)
		}
	}
	return names
}

// printResults also writes violations.txt, and reports whether the run has passed.
func printResults(featureCounts map[string]float64, requiresEveryFeature bool) bool {
	var details strings.Builder
	fmt.Println("| Promise | Checks | Violations |\n|---|---|---|")
	for _, name := range allPromises {
		fmt.Printf("| %s | %d | %d |\n", name, results.checkCounts[name], len(results.violations[name]))
	}
	fmt.Println("\n| Feature | Count |\n|---|---|")
	for _, name := range slices.Sorted(maps.Keys(featureCounts)) {
		fmt.Printf("| %s | %.0f |\n", name, featureCounts[name])
	}
	for _, name := range slices.Sorted(maps.Keys(results.violations)) {
		fmt.Printf("FAIL %s: %d, first: %.400s\n", name, len(results.violations[name]), results.violations[name][0])
		for _, text := range results.violations[name] {
			fmt.Fprintf(&details, "%s: %s\n", name, text)
		}
	}
	requireSuccess(os.WriteFile(filepath.Join(*runDirectory, "violations.txt"), []byte(details.String()), 0o600))
	unused := listUnused(featureCounts)
	for _, name := range unused {
		fmt.Printf("NEVER EXERCISED %s\n", name)
	}
	return len(results.violations) == 0 && (len(unused) == 0 || !requiresEveryFeature)
}
