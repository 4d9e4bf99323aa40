//go:build linux

package main

import (
	"cmp"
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
			promiseInvalidRequest.verify(entry.Status != 200, "%+v", *entry)
			continue
		case entry.Status == 416 && entry.IsLarge:
			continue // A copy has replaced the large object with a small one.
		case isUnknown(entry.Status) && isWrite(entry.Kind): // It may take effect at any later time.
		case isUnknown(entry.Status), entry.Status == statusNotSent, entry.Status == 409, entry.Status == 403:
			continue // checkAvailability judges these.
		case entry.Kind == "upload-part", entry.Error == "NoSuchUpload", !slices.Contains([]int{200, 204, 206, 304, 404, 412}, entry.Status):
			promiseLinearizable.reportViolation("unexpected status: %+v", *entry)
			continue
		}
		history = append(history, entry)
	}
	promiseLinearizable.countChecks(len(history))
	if entry := findFirstIllegalOperation(history); entry != nil {
		promiseLinearizable.reportViolation("no valid order at %+v", *entry)
	}
}

func checkTimes(key *objectKey) {
	reads := slices.DeleteFunc(slices.Clone(key.operations), func(entry *operation) bool { return entry.Modified == 0 })
	byEnd := slices.SortedFunc(slices.Values(reads), func(a, b *operation) int { return cmp.Compare(a.End, b.End) })
	slices.SortFunc(reads, func(a, b *operation) int { return cmp.Compare(a.Start, b.Start) })
	promiseTimes.countChecks(len(reads))
	latest, times := int64(0), map[int64]int64{}
	for _, entry := range reads {
		for ; len(byEnd) > 0 && byEnd[0].End < entry.Start; byEnd = byEnd[1:] {
			latest = max(latest, byEnd[0].Modified)
		}
		if entry.Modified < latest {
			promiseTimes.reportViolation("%+v after %d", *entry, latest)
			return
		}
		if first, isSeen := times[entry.Result.Metadata]; isSeen && entry.Result.Metadata != 0 && first != entry.Modified {
			promiseTimes.reportViolation("the time of a version changes: %+v, earlier %d", *entry, first)
			return
		}
		times[entry.Result.Metadata] = entry.Modified
	}
}

func checkRecord() {
	counts := map[int]int{}
	for _, fault := range episodes {
		appendToRecord(fault)
	}
	for _, key := range allKeys {
		for _, entry := range key.operations {
			appendToRecord(entry)
			counts[entry.Status]++
			checkAvailability(entry)
		}
	}
	for _, key := range versionedKeys {
		for _, entry := range key.operations {
			appendToRecord(entry)
			counts[entry.Status]++
			checkAvailability(&entry.operation)
		}
	}
	for _, probe := range quotaProbes {
		appendToRecord(probe)
		checkQuotaProbe(probe)
	}
	for entry, checked := range encodedReads.Range {
		checkEncodedRead(checked.(promise), entry.(*operation))
	}
	logProgress("%d faults, %d keys, operations by status %v", injectedFaultCount, len(allKeys)+len(versionedKeys), counts)
	logProgress("failed or slow requests that are not violations: %v", excusedCounts)
	runConcurrently(allKeys, 8, func(key *objectKey) { checkLinearizability(key); checkTimes(key) })
	runConcurrently(versionedKeys, 8, func(key *versionedKey) { checkVersions(key.operations) })
	logProgress("checked the record")
}
