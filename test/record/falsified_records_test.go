//go:build linux

package main

import (
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func resetResults() {
	results.checkCounts, results.violations = map[promise]int{}, map[promise][]string{}
}

// requireDetection checks a valid record, and then the record after each of falsifications.
func requireDetection[Record any](t *testing.T, expected promise, create func() *Record, check func(*Record), falsifications map[string]func(*Record)) {
	t.Helper()
	t.Cleanup(func() { episodes = nil })
	resetResults()
	check(create())
	require.Empty(t, results.violations)
	require.Positive(t, results.checkCounts[expected])
	for name, falsify := range falsifications {
		resetResults()
		falsified := create()
		falsify(falsified)
		check(falsified)
		require.Equal(t, []promise{expected}, slices.Collect(maps.Keys(results.violations)), name)
	}
}

func createKeyRecord() *objectKey {
	first, second := version{2, 2, 2}, version{3, 3, 3}
	key := &objectKey{operations: []*operation{
		{Kind: "put", Status: 200, Input: first},
		{Kind: "get", Status: 200, Result: first, Modified: 100},
		{Kind: "put", Status: 200, Input: second, IfMatch: 2},
		{Kind: "get", Status: 200, Result: second, Modified: 101},
		{Kind: "list", Status: 200, Result: second, Modified: 101},
		{Kind: "delete", Status: 204},
		{Kind: "get", Status: 404},
		{Kind: "invalid-put-digest", Status: 400},
	}}
	for index, entry := range key.operations {
		entry.Start, entry.End = float64(index), float64(index)+0.5
	}
	return key
}

func TestFalsifiedKeyHistoriesAreDetected(t *testing.T) {
	requireDetection(t, promiseLinearizable, createKeyRecord, checkLinearizability, map[string]func(*objectKey){
		"lost write":      func(key *objectKey) { key.operations[1].Status = 404 },
		"stale read":      func(key *objectKey) { key.operations[3].Result = version{2, 2, 2} },
		"stale listing":   func(key *objectKey) { key.operations[4].Result = version{2, 2, 2} },
		"deleted object":  func(key *objectKey) { key.operations[6].Status, key.operations[6].Result = 200, version{3, 3, 3} },
		"wrong condition": func(key *objectKey) { key.operations[2].IfMatch = -1 },
		"effect of a 412": func(key *objectKey) { key.operations[2].Status, key.operations[2].IfMatch = 412, -1 },
		"other status":    func(key *objectKey) { key.operations[1].Status = 400 },
	})
	requireDetection(t, promiseInvalidRequest, createKeyRecord, checkLinearizability, map[string]func(*objectKey){
		"accepted": func(key *objectKey) { key.operations[7].Status = 200 },
	})
	requireDetection(t, promiseTimes, createKeyRecord, checkTimes, map[string]func(*objectKey){
		"decrease":       func(key *objectKey) { key.operations[1].Modified = 102 },
		"changed in use": func(key *objectKey) { key.operations[4].Modified = 102 },
	})
}

func TestFalsifiedAnswersAreDetected(t *testing.T) {
	object := &content{id: 2, size: 100}
	create := func() *response {
		return &response{status: 200, body: generateBody(2, 100), headers: http.Header{http.CanonicalHeaderKey(encryptionHeader): {"AES256"}}}
	}
	wrongBodies := map[string]func(*response){
		"flipped bit":  func(answer *response) { answer.body[50] ^= 1 },
		"partial body": func(answer *response) { answer.body = answer.body[:50] },
		"other object": func(answer *response) { answer.body = generateBody(4, 100) },
	}
	verifyContent := func(answer *response) { object.verifyAnswer(*answer, 0, 100) }
	requireDetection(t, promiseBytes, create, verifyContent, wrongBodies)
	requireDetection(t, promiseEncryptionState, create, verifyContent, map[string]func(*response){"plaintext": func(answer *response) { answer.headers = nil }})
	requireDetection(t, promiseStorageClass, create, func(answer *response) { verifyStorageClass(*answer, 3) },
		map[string]func(*response){"other class": func(answer *response) { answer.headers.Set("x-amz-storage-class", "STANDARD_IA") }})
	requireDetection(t, promiseCustomerKey, create, func(answer *response) { promiseCustomerKey.verifyBody("read", *answer, generateBody(2, 100)) }, wrongBodies)
	requireDetection(t, promiseRetry, create, func(answer *response) { promiseRetry.verifyStatus("retry", *answer, 200) },
		map[string]func(*response){"412": func(answer *response) { answer.status = 412 }})
}

func TestFalsifiedListingsAreDetected(t *testing.T) {
	object, _ := createContent(40, false)
	for _, name := range []string{"a/1", "a/2", "b/1"} {
		keysByName.Store(name, nil)
	}
	requireDetection(t, promiseListing, func() *listingPage {
		return &listingPage{Contents: []listedObject{{Key: "a/1", ETag: object.etag, Size: 40}, {Key: "a/2", ETag: object.etag, Size: 40}}}
	}, func(page *listingPage) { checkListingPage(*page, "a/", "", 2) }, map[string]func(*listingPage){
		"order":        func(page *listingPage) { slices.Reverse(page.Contents) },
		"unknown key":  func(page *listingPage) { page.Contents[1].Key = "a/3" },
		"other prefix": func(page *listingPage) { page.Contents[1].Key = "b/1" },
		"size":         func(page *listingPage) { page.Contents[1].Size++ },
		"no progress":  func(page *listingPage) { *page = listingPage{IsTruncated: true} },
	})
}

func TestFalsifiedAvailabilityIsDetected(t *testing.T) {
	createRead := func(fault episode, status int) func() *operation {
		return func() *operation {
			episodes = []*episode{&fault}
			return &operation{Kind: "get", Node: 1, Status: status, Start: 105, End: 106}
		}
	}
	zoneLoss := createRead(episode{Start: 100, End: 120, Affected: []int{0, 3, 6}}, 200)
	failures := map[string]func(*operation){
		"503": func(entry *operation) { entry.Status = 503 },
		"403": func(entry *operation) { entry.Status = 403 },
		"cut": func(entry *operation) { entry.IsCut = true },
	}
	requireDetection(t, promiseDurability, zoneLoss, checkFinalRead, failures)
	requireDetection(t, promiseEncodedOutage, zoneLoss, func(entry *operation) { checkEncodedRead(promiseEncodedOutage, entry) }, failures)
	failures["slow"] = func(entry *operation) { entry.End = 112 }
	failures["a lack of fragments excuses no write"] = func(entry *operation) {
		episodes, entry.Kind, entry.Status = []*episode{{Start: 100, End: 120, MayLackFragments: true}}, "put", 503
	}
	requireDetection(t, promiseAvailability, zoneLoss, checkAvailability, failures)
	requireDetection(t, promiseMajority, createRead(episode{Start: 100, End: 120, OutageStart: 101, OutageEnd: 110, MayFail: true}, 503), checkAvailability,
		map[string]func(*operation){"200": func(entry *operation) { entry.Status = 200 }, "404": func(entry *operation) { entry.Status = 404 }})
	requireDetection(t, promiseDrain, func() *drainRound { return &drainRound{HealthStatus: 503, Statuses: []int{200, 200}} },
		func(round *drainRound) { checkDrain(*round) }, map[string]func(*drainRound){
			"healthy": func(round *drainRound) { round.HealthStatus = 200 },
			"refused": func(round *drainRound) { round.Statuses[1] = statusNotSent },
		})
}

func TestFalsifiedVersionHistoriesAreDetected(t *testing.T) {
	first, marker, restored := storedVersion{"a", 5}, storedVersion{"b", 0}, storedVersion{"c", 5}
	type history = []*versionOperation
	create := func() *history {
		var created history
		add := func(kind string, status int, targetID string, versions ...storedVersion) {
			start := float64(len(created))
			created = append(created, &versionOperation{operation{Kind: kind, Status: status, Start: start, End: start + 0.5}, targetID, versions})
		}
		add("add", 200, "", first)
		add("add", 204, "", marker)
		add("get", 404, "", marker)
		add("copy", 200, "a", restored)
		add("list", 200, "", restored, marker, first)
		add("remove", 204, "c")
		add("get", 404, "c")
		add("add", 503, "", storedVersion{Content: 6})
		add("get", 200, "a", first)
		add("get", 200, "", storedVersion{"d", 6})
		return &created
	}
	requireDetection(t, promiseVersions, create, func(checked *history) { checkVersions(*checked) }, map[string]func(*history){
		"stale current version": func(h *history) { (*h)[2].Status, (*h)[2].Versions = 200, []storedVersion{first} },
		"reused ID":             func(h *history) { (*h)[1].Versions[0].ID = "a" },
		"refused copy":          func(h *history) { (*h)[3].Status = 404 },
		"order":                 func(h *history) { slices.Reverse((*h)[4].Versions) },
		"unlisted version":      func(h *history) { (*h)[4].Versions = (*h)[4].Versions[:2] },
		"removed version":       func(h *history) { (*h)[6].Status, (*h)[6].Versions = 200, []storedVersion{restored} },
		"lost version":          func(h *history) { (*h)[8].Status, (*h)[8].Versions = 404, nil },
		"other bytes":           func(h *history) { (*h)[8].Versions[0].Content = 6 },
	})
}

func TestFalsifiedRestoresAreDetected(t *testing.T) {
	requireDetection(t, promiseRestore, func() *restoreRound {
		return &restoreRound{
			Target: []listedVersion{{Key: "k", VersionId: "1", ETag: "old", IsLatest: true}},
			Before: []listedVersion{{Key: "k", VersionId: "2", ETag: "new", IsLatest: true}, {Key: "k", VersionId: "1", ETag: "old"}},
			After:  []listedVersion{{Key: "k", VersionId: "3", ETag: "old", IsLatest: true}, {Key: "k", VersionId: "2", ETag: "new"}, {Key: "k", VersionId: "1", ETag: "old"}},
		}
	}, func(round *restoreRound) { checkRestore(*round) }, map[string]func(*restoreRound){
		"no change":       func(round *restoreRound) { round.After = round.Before },
		"removed version": func(round *restoreRound) { round.After = round.Target },
		"later key":       func(round *restoreRound) { round.After = append(round.After, listedVersion{Key: "l", IsLatest: true}) },
	})
}

func TestFalsifiedSettingsAreDetected(t *testing.T) {
	requireDetection(t, promisePolicy, func() *settingHistory {
		return &settingHistory{
			Changes: []settingChange{{IsAcknowledged: true}, {10, 20, true}, {30, 40, false}},
			Probes: []settingProbe{
				{Start: 1, End: 2, IsEqual: true}, {Start: 19, End: 25, IsEqual: true}, {Start: 21, End: 22},
				{Start: 23, End: 24, Value: 1, IsEqual: true}, {Start: 50, End: 51, Value: 1, IsEqual: true}, {Start: 52, End: 53, Value: 2, IsEqual: true},
			},
		}
	}, func(history *settingHistory) { checkSetting(promisePolicy, history) }, map[string]func(*settingHistory){
		"former value":                 func(history *settingHistory) { history.Probes[2].IsEqual = true },
		"new value missing":            func(history *settingHistory) { history.Probes[3].IsEqual = false },
		"future value":                 func(history *settingHistory) { history.Probes[0].Value = 1 },
		"former value after a failure": func(history *settingHistory) { history.Probes[4].Value = 0 },
		"former one of repeated values": func(history *settingHistory) {
			history.Period, history.Probes = 2, []settingProbe{{Start: 21, End: 22, IsEqual: true}}
		},
	})
}

func TestFalsifiedExpiryIsDetected(t *testing.T) {
	create := func() *expiringItem {
		return &expiringItem{Deadline: 20, Reads: []presenceRead{{1, 2, true}, {21, 22, true}, {23, 24, false}, {25, 26, false}}}
	}
	revive := func(item *expiringItem) { item.Reads[3].IsPresent = true }
	requireDetection(t, promiseNoEarlyExpiry, create, checkExpiryReads, map[string]func(*expiringItem){
		"early":      func(item *expiringItem) { item.Deadline = 25 },
		"unselected": func(item *expiringItem) { item.Deadline = neverExpires },
		"revived":    revive,
	})
	requireDetection(t, promiseExpiry, create, checkExpired, map[string]func(*expiringItem){"remains": revive})
}

func TestFalsifiedUsageIsDetected(t *testing.T) {
	requireDetection(t, promiseUsage, func() *usageSample {
		return &usageSample{Start: 6, End: 7, Expected: bucketUsage{Objects: 2, Bytes: 3}, Actual: bucketUsage{Objects: 2, Bytes: 3}}
	}, func(sample *usageSample) { checkUsage(*sample) }, map[string]func(*usageSample){
		"objects": func(sample *usageSample) { sample.Actual.Objects++ },
		"bytes":   func(sample *usageSample) { sample.Actual.Bytes-- },
	})
	requireDetection(t, promiseQuota, func() *quotaProbe { return &quotaProbe{Status: 403, Start: 3, End: 4} },
		func(probe *quotaProbe) { checkQuotaProbe(*probe) }, map[string]func(*quotaProbe){"accepted": func(probe *quotaProbe) { probe.Status = 200 }})
}

func TestFalsifiedLogsAreDetected(t *testing.T) {
	create := func() *string {
		return new(`{"request_id":"1","key_id":"K","bucket":"lake","key":"a","status":204}` + "\n")
	}
	replace := func(old, replacement string) func(*string) {
		return func(log *string) { *log = strings.Replace(*log, old, replacement, 1) }
	}
	trail := auditTrail{interruptTimes: []float64{20.5}, requests: []auditedRequest{{"1", "/lake/a", "K", 204, 10, 11}, {"2", "/lake/a", "K", 204, 19, 20}}}
	requireDetection(t, promiseAudit, create, func(log *string) { trail.checkLog([]byte(*log)) }, map[string]func(*string){
		"missing line": replace(`"1"`, `"3"`), "status": replace("204", "403"), "key": replace(`"a"`, `"b"`), "key ID": replace(`"K"`, `"L"`),
	})
	requireDetection(t, promiseAuditSecrets, create, func(log *string) { checkSecretsAreAbsent("log", []byte(*log), []string{"SECRET"}) },
		map[string]func(*string){"secret": replace("K", "SECRET")})
}

func TestPlaintextOnADiskIsDetected(t *testing.T) {
	directory := t.TempDir()
	requireDetection(t, promiseNoPlaintext, func() *[]byte { return new(generateBody(1, 100)) }, func(data *[]byte) {
		require.NoError(t, os.WriteFile(filepath.Join(directory, "extent"), *data, 0o600))
		require.Equal(t, 1, checkPlaintextIsAbsent(directory, time.Time{}))
	}, map[string]func(*[]byte){"plaintext": func(data *[]byte) { *data = append(*data, generateBody(2, 100)...) }})
}

func TestMissingRedundancyIsDetected(t *testing.T) {
	createFiles := func(zones string) (files []inspectedFile) {
		for index, zone := range zones {
			files = append(files, inspectedFile{Index: index, Zone: string(zone), Checksums: "ok"})
		}
		return files
	}
	for zones, expected := range map[string]bool{"aabbc": true, "aabb": false, "aaabb": false} {
		require.Equal(t, expected, inspectedExtent{Replicas: createFiles(zones)}.hasFullRedundancy(), zones)
	}
	for zones, expected := range map[string]bool{"aaabbbccc": true, "aaabbbcc": false, "aaaabbbcc": false} {
		require.Equal(t, expected, inspectedExtent{DataFragmentCount: 4, Fragments: createFiles(zones)}.hasFullRedundancy(), zones)
	}
	damaged := inspectedExtent{DataFragmentCount: 4, Replicas: createFiles("aabbc"), Fragments: createFiles("aaabbbccc")}
	damaged.Replicas[0].Checksums, damaged.Fragments[0].Checksums = "mismatch", "mismatch"
	require.False(t, damaged.hasFullRedundancy())
}

func TestUnusedFeaturesAndPromisesAreListed(t *testing.T) {
	resetResults()
	for _, name := range allPromises[1:] {
		name.countChecks(1)
	}
	history := metricHistory{maxima: map[*process]map[string]float64{}}
	for range 2 {
		source := &process{}
		for _, series := range featureSeries[1:] {
			history.addSample(source, strings.NewReader(fmt.Sprintln(series, 3)))
		}
	}
	totals := history.getTotals()
	require.Equal(t, []string{string(allPromises[0]), featureSeries[0]}, listUnused(totals))
	require.EqualValues(t, 6, totals["tyto_journal_applied_splits_total"])
	require.EqualValues(t, 3, totals["tyto_journal_quiescent_replicas"])
}
