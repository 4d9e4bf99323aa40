//go:build linux

package main

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

func isWrite(kind string) bool {
	return slices.Contains([]string{"put", "multipart", "copy", "delete", "delete-objects", "self-copy", "self-copy-checksum", "put-tags"}, kind)
}

// applyWrite returns the status and the new state if entry executes on state. Success is 200.
func applyWrite(state version, entry *operation) (int, version) {
	isDelete, isAbsent := strings.HasPrefix(entry.Kind, "delete"), state.Content == 0
	switch {
	case isDelete && isAbsent && entry.IfMatch == 0:
		return 200, state
	case isAbsent && (entry.IfMatch > 0 || entry.Input.Content == 0):
		return 404, state
	case entry.IfMatch > 0 && entry.IfMatch != state.Content, entry.IfMatch < 0 && !isAbsent:
		return 412, state
	case isDelete:
		return 200, version{}
	case entry.Kind == "put-tags":
		return 200, version{state.Content, state.Metadata, entry.Input.Tag}
	case strings.HasPrefix(entry.Kind, "self-copy"):
		return 200, version{state.Content, entry.Input.Metadata, state.Tag}
	}
	return 200, entry.Input
}

func isReadValid(state version, entry *operation) bool {
	result, isSameContent := entry.Result, state.Content == entry.Input.Content
	switch {
	case entry.Kind == "list":
		return result.Content == state.Content
	case entry.Status == 404 || state.Content == 0:
		return entry.Status == 404 && state.Content == 0
	case entry.Status == 304 && entry.Kind == "get-if-modified-since":
		return state.Metadata == entry.Input.Metadata
	case entry.Status == 304:
		return isSameContent
	case entry.Status == 412:
		return !isSameContent
	case entry.Kind == "get-tags":
		return result.Tag == state.Tag
	case entry.Kind == "get-if-match" && !isSameContent, entry.Kind == "get-if-none-match" && isSameContent:
		return false
	}
	return result.Content == state.Content && result.Metadata == state.Metadata
}

func checkLinearizability(key *objectKey) {
	var history []*operation
	for _, entry := range key.operations {
		switch {
		case strings.HasPrefix(entry.Kind, "invalid"):
			if entry.Status == 200 {
				reportViolation("invalid request accepted", "%+v", *entry)
			}
			continue
		case entry.Status == 416 && entry.IsLarge:
			continue // A copy has replaced the large object with a small one.
		case isUnknown(entry.Status) && isWrite(entry.Kind): // It may take effect at any later time.
		case isUnknown(entry.Status), entry.Status == statusNotSent, entry.Status == 409, entry.Status == 403:
			continue // checkAvailability judges these.
		case entry.Kind == "upload-part", entry.Error == "NoSuchUpload", !slices.Contains([]int{200, 204, 206, 304, 404, 412}, entry.Status):
			reportViolation("unexpected status", "%+v", *entry)
			continue
		}
		history = append(history, entry)
	}
	if entry := findFirstIllegalOperation(history); entry != nil {
		reportViolation("not linearizable, "+key.class+" key", "%s: %+v", key.name, *entry)
	}
}

func checkTimes(key *objectKey) {
	reads := slices.DeleteFunc(slices.Clone(key.operations), func(entry *operation) bool { return entry.Modified == 0 })
	byEnd := slices.SortedFunc(slices.Values(reads), func(a, b *operation) int { return cmp.Compare(a.End, b.End) })
	slices.SortFunc(reads, func(a, b *operation) int { return cmp.Compare(a.Start, b.Start) })
	latest, times := int64(0), map[int64]int64{}
	for _, entry := range reads {
		for ; len(byEnd) > 0 && byEnd[0].End < entry.Start; byEnd = byEnd[1:] {
			latest = max(latest, byEnd[0].Modified)
		}
		if entry.Modified < latest {
			reportViolation("time decreases", "%+v after %d", *entry, latest)
			return
		}
		if first, isSeen := times[entry.Result.Metadata]; isSeen && entry.Result.Metadata != 0 && first != entry.Modified {
			reportViolation("time of a version changes", "%+v, earlier %d", *entry, first)
			return
		}
		times[entry.Result.Metadata] = entry.Modified
	}
}

var inconclusiveCount int

func checkAvailability(entry *operation) {
	isFailed := isUnknown(entry.Status) || entry.Status == statusNotSent || entry.Status == 403 || entry.IsCut
	isSlow := entry.End-entry.Start > 6 && !entry.IsLarge
	isAffected, mayFail, context, end := false, false, "no fault", entry.End
	if entry.Kind == "get-slow" {
		end += 60
	}
	for _, fault := range episodes {
		if end < fault.Start || entry.Start > fault.End+0.5 {
			continue
		}
		isAffected, mayFail, context = isAffected || slices.Contains(fault.Affected, entry.Node), mayFail || fault.MayFail, fault.Kind
		// A lease allows reads for 1 s.
		if !isFailed && entry.Status < 300 && entry.End < fault.OutageEnd && entry.Start > fault.OutageStart+1 {
			reportViolation("success without a majority", "%+v", *entry)
		}
	}
	if strings.HasPrefix(entry.Kind, "invalid") || isAffected {
		return
	}
	switch {
	case (isSlow || isFailed && !mayFail) && hasMachineStalled(entry.Start, entry.End):
		inconclusiveCount++
	case isSlow:
		reportViolation("answer after over 6 s, "+context, "%+v", *entry)
	case !isFailed || mayFail:
	case entry.IsCut:
		reportViolation("cut download, "+context, "%+v", *entry)
	case strings.HasPrefix(entry.Kind, "self-copy"), entry.Kind == "put-tags":
		reportViolation("failed attribute update", "%s: %+v", context, *entry)
	default:
		reportViolation("failed request, "+context, "%+v", *entry)
	}
}

func checkRecord() {
	file, err := os.Create(filepath.Join(*runDirectory, "record.jsonl"))
	requireSuccess(err)
	writer, counts := bufio.NewWriter(file), map[int]int{}
	encoder := json.NewEncoder(writer)
	for _, fault := range episodes {
		requireSuccess(encoder.Encode(fault))
	}
	for _, key := range allKeys {
		for _, entry := range key.operations {
			requireSuccess(encoder.Encode(entry))
			counts[entry.Status]++
			checkAvailability(entry)
		}
	}
	requireSuccess(cmp.Or(writer.Flush(), file.Close()))
	logProgress("%d faults, %d keys, operations by status %v", injectedFaultCount, len(allKeys), counts)
	logProgress("%d failed or slow requests are inconclusive, because the machine stalled", inconclusiveCount)
	runConcurrently(allKeys, 8, func(key *objectKey) { checkLinearizability(key); checkTimes(key) })
}

func requireHealthyStatus(phase string) {
	var status clusterStatus
	if !waitUntil(180, func() bool { status = getStatus(); return status.Healthy }) {
		reportViolation("not healthy after 3 min", "%s: %v", phase, status.Problems)
	}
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
	if logProgress("scrub: %d repaired, %d failed, %d orphans, journal errors %q", repairedCount, failedCount, orphanCount, journalErrors); err != nil && journalErrors == "" || failedCount > 0 {
		reportViolation("scrub fails", "%d replicas: %v", failedCount, err)
	}
	return repairedCount
}

func checkCopies(key *objectKey) {
	var inspection struct {
		Extents []struct {
			ID       string
			Replicas []struct{ Node, Zone, Checksums string }
		}
	}
	var problem string
	// A move or a compaction can be in progress, so only a lasting shortage counts.
	if !waitUntil(40, func() bool {
		if err := chooseNode().callAdmin("GET", "/v1/object?bucket=lake&key="+key.name, nil, &inspection, 30); err != nil {
			problem = err.Error()
			return false
		}
		for _, extent := range inspection.Extents {
			counts := map[string]int{}
			for _, replica := range extent.Replicas {
				if replica.Checksums == "ok" {
					counts[replica.Zone] = min(2, counts[replica.Zone]+1)
				}
			}
			if problem = fmt.Sprint(extent); counts["a"]+counts["b"]+counts["c"] < 5 {
				return false
			}
		}
		return true
	}) {
		reportViolation("fewer than 2+2+1 intact copies", "%s: %s", key.name, problem)
	}
}

func checkFinalState() {
	requireHealthyStatus("after the load")
	runScrub()
	requireHealthyStatus("after the first scrub")
	if count := runScrub(); count > 0 {
		reportViolation("second scrub finds damage", "%d replicas", count)
	}
	runConcurrently(allKeys, 32, func(key *objectKey) {
		entry := key.readObject(chooseNode(), "get")
		if entry.IsCut || entry.Status != 200 && entry.Status != 404 {
			reportViolation("unreadable at the end", "%+v", *entry)
		}
	})
	liveKeys := slices.DeleteFunc(slices.Clone(allKeys), func(key *objectKey) bool { return key.operations[len(key.operations)-1].Status != 200 })
	rand.Shuffle(len(liveKeys), func(i, j int) { liveKeys[i], liveKeys[j] = liveKeys[j], liveKeys[i] })
	runConcurrently(liveKeys[:min(len(liveKeys), 5000)], 32, func(key *objectKey) {
		violationMutex.Lock()
		hasEnoughReports := len(violations["fewer than 2+2+1 intact copies"]) > 10
		violationMutex.Unlock()
		if !hasEnoughReports {
			checkCopies(key)
		}
	})
	for _, prefix := range []string{"shared/", "single/"} {
		for next, isSuccess := listObjects(chooseNode(), prefix, "", 1000, allKeys, len(allKeys)); next != "" || !isSuccess; next, isSuccess = listObjects(chooseNode(), prefix, next, 1000, allKeys, len(allKeys)) {
			if !isSuccess {
				reportViolation("final listing fails", "%s", prefix)
				break
			}
		}
	}
	checkReclamation()
}

// checkReclamation deletes every object and upload, after which no extent may keep more than the few probes' bytes.
func checkReclamation() {
	if isListed(*skipRequests, "reclamation") {
		return
	}
	for keys := range slices.Chunk(allKeys, 1000) {
		var objects strings.Builder
		for _, key := range keys {
			objects.WriteString("<Object><Key>" + key.name + "</Key></Object>")
		}
		sendRequest(chooseNode(), createDeleteRequest("/lake", objects.String()))
	}
	uploadPattern := regexp.MustCompile(`(?s)<Upload>.*?<Key>(.*?)</Key>.*?<UploadId>(.*?)</UploadId>`)
	waitUntil(60, func() bool {
		uploads := uploadPattern.FindAllStringSubmatch(string(sendRequest(chooseNode(), request{method: "GET", path: "/lake", query: map[string][]string{"uploads": {""}}}).body), -1)
		runConcurrently(uploads, 16, func(upload []string) {
			sendRequest(chooseNode(), request{method: "DELETE", path: "/lake/" + upload[1], query: map[string][]string{"uploadId": {upload[2]}}})
		})
		return len(uploads) == 0
	})
	var totalBytes, waitingBytes int64
	var largeFiles []string
	if !waitUntil(180, func() bool {
		paths, _ := filepath.Glob(filepath.Join(*runDirectory, "disks", "*", "*", "extents", "*"))
		totalBytes, waitingBytes, largeFiles = 0, 0, nil
		for _, path := range paths {
			if info, err := os.Stat(path); err == nil {
				if totalBytes += info.Size(); observedDisks.mayAwaitLostDisk(filepath.Base(path)) {
					waitingBytes += info.Size()
				} else if info.Size() > 1<<20 {
					largeFiles = append(largeFiles, path)
				}
			}
		}
		// Acknowledged bytes have at least four copies. Others can wait for the end of their epoch.
		copyCounts := map[string]int{}
		for _, path := range largeFiles {
			copyCounts[filepath.Base(path)]++
		}
		largeFiles = slices.DeleteFunc(largeFiles, func(path string) bool { return copyCounts[filepath.Base(path)] < 4 })
		sleepSeconds(1)
		return len(largeFiles) == 0
	}) {
		reportViolation("dead bytes remain", "%d files over 1 MiB, 3 min after the deletion of all objects: %v", len(largeFiles), largeFiles)
	}
	logProgress("%d KiB of extents remain after the deletion of all objects, of which %d KiB may wait for a lost disk", totalBytes>>10, waitingBytes>>10)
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
