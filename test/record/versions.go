//go:build linux

package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/anishathalye/porcupine"
)

const versionedBucket = "/versions"

// storedVersion is a delete marker if Content is 0. ID is empty if no answer has named it.
type storedVersion struct {
	ID      string
	Content int64
}

func (v storedVersion) matches(other storedVersion) bool {
	return v.Content == other.Content && (v.ID == other.ID || v.ID == "" || other.ID == "")
}

// versionOperation has one of the kinds add, copy, remove, get and list.
type versionOperation struct {
	operation
	// TargetID is the version ID of the request.
	TargetID string `json:",omitempty"`
	// Versions has the version that was added, or those that were read, from the newest on.
	Versions []storedVersion `json:",omitempty"`
}

// applyVersionOperation is the model of a key. state has its versions from the newest on.
func applyVersionOperation(state []storedVersion, entry *versionOperation) (bool, []storedVersion) {
	index := slices.IndexFunc(state, func(stored storedVersion) bool { return entry.TargetID == "" || stored.ID == entry.TargetID })
	switch {
	case entry.Kind == "copy" && index < 0:
		return entry.Status == 404 || isUnknown(entry.Status), state
	case entry.Kind == "add", entry.Kind == "copy":
		isNew := entry.Versions[0].ID == "" || !slices.ContainsFunc(state, func(stored storedVersion) bool { return stored.ID == entry.Versions[0].ID })
		return isNew && (entry.Status < 300 || isUnknown(entry.Status)), slices.Concat(entry.Versions, state)
	case entry.Kind == "remove" && index >= 0:
		return true, slices.Delete(slices.Clone(state), index, index+1)
	case entry.Kind == "remove":
		return true, state
	case entry.Kind == "list":
		return slices.EqualFunc(state, entry.Versions, storedVersion.matches), state
	case index < 0:
		return len(entry.Versions) == 0, state
	}
	return slices.EqualFunc(state[index:index+1], entry.Versions, storedVersion.matches), state
}

func checkVersions(history []*versionOperation) {
	var operations []porcupine.Operation
	for _, entry := range history {
		isRead := entry.Kind == "get" || entry.Kind == "list"
		switch timed := (porcupine.Operation{Input: entry, Call: int64(entry.Start * 1e9), Return: int64(entry.End * 1e9)}); {
		case isUnknown(entry.Status) && !isRead:
			timed.Return = math.MaxInt64
			operations = append(operations, timed)
		case isUnknown(entry.Status), entry.Status == statusNotSent, entry.Status == 403, entry.Status == 409: // checkAvailability judges these.
		case slices.Contains([]int{200, 204, 404, 405}, entry.Status):
			operations = append(operations, timed)
		default:
			promiseVersions.reportViolation("unexpected status: %+v", *entry)
		}
	}
	result := porcupine.CheckOperationsTimeout(porcupine.Model{
		Init:  func() any { return []storedVersion(nil) },
		Equal: func(first, second any) bool { return slices.Equal(first.([]storedVersion), second.([]storedVersion)) },
		Step: func(state, input, _ any) (bool, any) {
			return applyVersionOperation(state.([]storedVersion), input.(*versionOperation))
		},
	}, operations, time.Minute)
	if promiseVersions.countChecks(len(operations)); result != porcupine.Ok {
		promiseVersions.reportViolation("the history of %s is %s", history[0].Key, result)
	}
}

type versionedKey struct {
	name         string
	creationTime float64
	mutex        sync.Mutex
	operations   []*versionOperation
	// acknowledged has each version that was added, including the removed ones.
	acknowledged  []storedVersion
	unknownWrites int
}

// versionedKeys is appended to only by runVersionsRound.
var versionedKeys []*versionedKey

func (k *versionedKey) sendOperation(kind string, targetVersion storedVersion) {
	entry, target := &versionOperation{operation: operation{Kind: kind, KeyTime: k.creationTime}, TargetID: targetVersion.ID}, chooseNode()
	input := request{path: versionedBucket + "/" + k.name, query: url.Values{}, headers: map[string]string{}}
	switch input.method = map[string]string{"get": "GET", "remove": "DELETE"}[kind]; {
	case kind == "copy":
		input.method, input.headers["x-amz-copy-source"] = "PUT", input.path+"?versionId="+targetVersion.ID
		entry.Versions = []storedVersion{{Content: targetVersion.Content}}
	case kind == "add" && rand.IntN(4) == 0:
		input.method, entry.Versions = "DELETE", []storedVersion{{}}
	case kind == "add":
		created, parts := createContent(chooseSize("versioned"), false)
		input.method, input.body, entry.Versions = "PUT", parts[0], []storedVersion{{Content: created.id}}
		created.requestEncryption(input.headers)
	case targetVersion.ID != "":
		input.query.Set("versionId", targetVersion.ID)
	}
	var answer response
	if kind == "list" {
		answer, entry.Versions = k.listStoredVersions(target)
	} else {
		answer = sendRequest(target, input)
	}
	id := answer.headers.Get("x-amz-version-id")
	switch {
	case kind == "get" && answer.status == 200:
		found := findContent(k.name, answer.headers.Get("ETag"))
		found.verifyAnswer(answer, 0, found.size)
		entry.Versions = []storedVersion{{id, found.id}}
	case kind == "get" && answer.headers.Get("x-amz-delete-marker") == "true":
		entry.Versions = []storedVersion{{ID: id}}
	case (kind == "add" || kind == "copy") && answer.isSuccess():
		if entry.Versions[0].ID = id; id == "" && kind == "add" {
			promiseVersions.reportViolation("no version ID: %v", answer)
		}
	}
	entry.setAnswer(k.name, target, answer)
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.operations = append(k.operations, entry); kind == "get" || kind == "list" {
		return
	}
	if isUnknown(answer.status) {
		k.unknownWrites++
	} else if kind != "remove" && entry.Versions[0].ID != "" {
		k.acknowledged = append(k.acknowledged, entry.Versions[0])
	}
}

func (k *versionedKey) listStoredVersions(target *node) (answer response, versions []storedVersion) {
	listing, answer := listVersions(target, versionedBucket, k.name)
	if answer.isBodyCut {
		answer.status = statusBroken
	}
	for index, listed := range listing {
		promiseListing.verify(listed.Key == k.name && listed.IsLatest == (index == 0), "entry %d of %v: %+v", index, answer, listed)
		if versions = append(versions, storedVersion{ID: listed.VersionId}); !listed.isMarker() {
			versions[index].Content = findContent(k.name, listed.ETag).id
		}
	}
	return answer, versions
}

// chooseVersion prefers recent versions, and returns the zero value if the key has none.
func (k *versionedKey) chooseVersion() (chosen storedVersion, isExhausted bool) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if count := len(k.acknowledged); count > 0 {
		chosen = k.acknowledged[count-1-rand.IntN(1+rand.IntN(count))]
	}
	return chosen, k.unknownWrites >= 2 || len(k.operations) >= 90
}

// runVersionsRound runs three clients on a new key, and a fourth that reads earlier keys.
func runVersionsRound() {
	key := &versionedKey{name: fmt.Sprintf("keys/%04x-%d.", rand.IntN(1<<16), lastID.Add(1)), creationTime: getTime()}
	versionedKeys = append(versionedKeys, key)
	runConcurrently([]bool{false, false, false, true}, 4, func(readsEarlierKeys bool) {
		for chosen, isExhausted := key.chooseVersion(); !isExhausted; chosen, isExhausted = key.chooseVersion() {
			switch kind := chooseKind("add add add copy remove remove get get get list list"); {
			case readsEarlierKeys:
				earlier := versionedKeys[rand.IntN(len(versionedKeys))]
				chosen, _ = earlier.chooseVersion()
				earlier.sendOperation("get", chosen)
			case kind == "add", kind == "list", kind == "get" && rand.IntN(2) == 0:
				key.sendOperation(kind, storedVersion{})
			case chosen.Content != 0, chosen.ID != "" && kind != "copy":
				key.sendOperation(kind, chosen)
			}
			sleepSeconds(0.1 * rand.Float64())
		}
	})
}

func readAllVersions() {
	runConcurrently(versionedKeys, 32, func(key *versionedKey) {
		readCount := len(key.operations)
		key.sendOperation("list", storedVersion{})
		for _, acknowledged := range key.acknowledged {
			key.sendOperation("get", acknowledged)
		}
		for _, entry := range key.operations[readCount:] {
			checkFinalRead(&entry.operation)
		}
	})
}
