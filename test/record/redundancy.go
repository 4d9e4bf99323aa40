//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
)

const encodeAfterSeconds = 20

type inspectedFile struct {
	Index                 int
	Node, Zone, Checksums string
}

type inspectedExtent struct {
	ID                  string
	DataFragmentCount   int `json:"data_fragment_count"`
	Replicas, Fragments []inspectedFile
}

// hasFullRedundancy reports whether the intact files are 2+2+1 copies, or in each zone n distinct fragments of a code
// with 2n − 2 data fragments.
func (e inspectedExtent) hasFullRedundancy() bool {
	copyCounts, fragmentCounts, isCounted := map[string]int{}, map[string]int{}, map[int]bool{}
	for _, replica := range e.Replicas {
		if replica.Checksums == "ok" {
			copyCounts[replica.Zone] = min(2, copyCounts[replica.Zone]+1)
		}
	}
	for _, fragment := range e.Fragments {
		if fragment.Checksums == "ok" && !isCounted[fragment.Index] {
			isCounted[fragment.Index] = true
			fragmentCounts[fragment.Zone]++
		}
	}
	return copyCounts["a"]+copyCounts["b"]+copyCounts["c"] >= 5 ||
		e.DataFragmentCount > 0 && min(fragmentCounts["a"], fragmentCounts["b"], fragmentCounts["c"]) >= e.DataFragmentCount/2+1
}

func inspectObject(key *objectKey) ([]inspectedExtent, error) {
	var inspection struct{ Extents []inspectedExtent }
	err := chooseNode().callAdmin("GET", "/v1/object?bucket=lake&key="+key.name, nil, &inspection, 30)
	return inspection.Extents, err
}

func checkRedundancy(key *objectKey) {
	var problem string
	// A move or a compaction can be in progress, so only a lasting shortage counts.
	isRedundant := waitUntil(40, func() bool {
		extents, err := inspectObject(key)
		problem = fmt.Sprint(extents, err)
		return err == nil && !slices.ContainsFunc(extents, func(extent inspectedExtent) bool { return !extent.hasFullRedundancy() })
	})
	promiseRedundancy.verify(isRedundant, "%s: %s", key.name, problem)
}

// archive has objects that are never changed. Those in encoded were seen to have only fragments.
var archive struct {
	sync.Mutex
	replicated, encoded []*objectKey
}

func listEncodedKeys() []*objectKey {
	archive.Lock()
	defer archive.Unlock()
	return slices.Clone(archive.encoded)
}

// runArchiveRound writes an object, inspects the oldest one that is not known as encoded, and reads encoded ones.
func runArchiveRound() {
	key := createKey("archive")
	if key.writeObject(chooseNode(), chooseKind("put put multipart")); key.readObject(chooseNode(), "head").Status == 200 {
		archive.replicated = append(archive.replicated, key)
	}
	for range min(3, len(archive.replicated)) {
		oldest := archive.replicated[0]
		extents, err := inspectObject(oldest)
		archive.Lock()
		if archive.replicated = archive.replicated[1:]; err != nil || slices.ContainsFunc(extents, func(extent inspectedExtent) bool { return len(extent.Replicas) > 0 }) {
			archive.replicated = append(archive.replicated, oldest)
		} else {
			archive.encoded = append(archive.encoded, oldest)
		}
		archive.Unlock()
	}
	readEncodedKeys(promiseEncodedRead, nodes, 4)
}

// encodedReads has the reads of encoded objects, for checkEncodedRead.
var encodedReads sync.Map

func readEncodedKeys(checked promise, targets []*node, count int) {
	keys := listEncodedKeys()
	rand.Shuffle(len(keys), func(first, second int) { keys[first], keys[second] = keys[second], keys[first] })
	runConcurrently(keys[:min(count, len(keys))], 8, func(key *objectKey) {
		encodedReads.Store(key.readObject(chooseFrom(targets), chooseKind("get get-range")), checked)
	})
}

// checkEncodedRead requires the bytes, unless the faults of the time excuse a failure. readObject has compared them.
func checkEncodedRead(checked promise, entry *operation) {
	isRead := (entry.Status == 200 || entry.Status == 206) && !entry.IsCut
	if isRead || entry.Status == 404 || !findFaultContext(entry).excusesFailure() && !hasMachineStalled(entry.Start, entry.End) {
		checked.verify(isRead, "%+v", *entry)
	}
}
