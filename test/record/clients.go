//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"
)

// getActiveKey replaces a key whose history is at its limit.
func getActiveKey(index int) *objectKey {
	key := activeKeys[index].Load()
	key.mutex.Lock()
	isExhausted := key.unknownWrites >= maxUnknownWrites || len(key.operations) > maxOperationsPerKey
	key.mutex.Unlock()
	if isExhausted && activeKeys[index].CompareAndSwap(key, createKey(key.class)) && rand.IntN(4) > 0 {
		cleanupQueue <- key
	}
	return activeKeys[index].Load()
}

func chooseKind(kinds string) string {
	fields := strings.Fields(kinds)
	return fields[rand.IntN(len(fields))]
}

func runClient() {
	var steps sync.WaitGroup
	defer steps.Wait()
	target := chooseNode()
	for ; !isStopping.Load(); sleepSeconds(0.012) {
		// For 8 s in every 30 s only a few requests are sent, so that shards merge and then split again.
		for int(getTime())%30 >= 22 && rand.IntN(300) > 0 {
			sleepSeconds(0.1)
		}
		if rand.IntN(8) == 0 {
			target = chooseNode()
		}
		// A client does not wait long for a step, so a paused node does not stop the load on the others.
		stepTarget, done := target, make(chan struct{})
		if stepTarget.openStepCount.Load() >= maxOpenStepsPerNode {
			target = chooseNode()
			continue
		}
		stepTarget.openStepCount.Add(1)
		steps.Go(func() { runClientStep(stepTarget); stepTarget.openStepCount.Add(-1); close(done) })
		select {
		case <-done:
		case <-time.After(300 * time.Millisecond):
		}
	}
}

func runClientStep(target *node) {
	key := getActiveKey(rand.IntN(len(activeKeys)))
	// A cached key is written about once in two seconds, which lets gateways lease it.
	writeShare := map[string]float64{"hot": 0.35, "copied": 0.35, "cached": 0.006, "large": 0.004}[key.class]
	switch draw := rand.Float64(); {
	case rand.IntN(12) == 0:
		runSingleKeyStep(target)
	case draw < writeShare && key.class == "copied":
		// A checksum copy changes a multipart ETag, which the model does not represent.
		key.writeObject(target, chooseKind("put put put put delete put-tags self-copy self-copy-checksum"))
	case draw < writeShare && rand.IntN(30) == 0:
		key.writeObject(target, "invalid-put-"+chooseKind("digest checksum header signature truncated"))
	case draw < writeShare:
		key.writeObject(target, chooseKind("put put put put put put multipart copy delete delete-objects put-tags self-copy"))
	case key.class == "large" && draw < 0.9:
		key.readObject(target, "head")
	case draw > 0.97:
		var candidates []*objectKey
		for index := range activeKeys {
			candidates = append(candidates, activeKeys[index].Load())
		}
		listObjects(target, "shared/", key.name[:len("shared/0000/")+rand.IntN(2)], 1+rand.IntN(200), candidates, 8)
	default:
		key.readObject(target, chooseKind("get get get get get head get-range get-tags get-if-match get-if-none-match get-if-modified-since"))
	}
}

// runSingleKeyStep writes keys once, deletes most of them later to cause compaction, and reads keys of any age.
func runSingleKeyStep(target *node) {
	keysMutex.Lock()
	old := allKeys[rand.IntN(len(allKeys))]
	prefix := old.name[:len("single/0000/")]
	candidates := keysByPrefix[prefix]
	keysMutex.Unlock()
	switch draw := rand.IntN(20); {
	case draw < 4:
		key := createKey("single")
		if key.writeObject(target, chooseKind("put put put multipart")); rand.IntN(3) > 0 {
			cleanupQueue <- key
		}
	case draw < 9 && len(cleanupQueue) > 500:
		select {
		case key := <-cleanupQueue:
			key.writeObject(target, "delete")
		default:
		}
	case draw == 9:
		listObjects(target, prefix, old.name[:len(prefix)+1], 1+rand.IntN(100), candidates, 10)
	default:
		old.readObject(target, "get")
	}
}

// runSlowDownloads deletes an object while a client has stalled in its download. The object has enough parts
// for the layout table. Each part is uploaded three times, so compaction moves the live bytes.
func runSlowDownloads() {
	for ; !isStopping.Load(); sleepSeconds(1) {
		key, id, target := createKey("layout"), lastID.Add(1), chooseNode()
		created, parts := createContent(42<<20, true)
		attributes := createAttributes(id)
		created.requestEncryption(attributes)
		completion, failure := uploadParts(target, "/lake/"+key.name, attributes, parts, 3)
		if failure.status != 0 {
			key.recordOperation(&operation{Kind: "upload-part", IsLarge: true}, target, failure)
			if completion.query != nil {
				sendRequest(chooseNode(), request{method: "DELETE", path: completion.path, query: completion.query})
			}
			sleepSeconds(10)
			continue
		}
		sleepSeconds(40 * rand.Float64())
		key.recordOperation(&operation{Kind: "multipart", IsLarge: true, Input: version{created.id, id, 1}}, target, sendRequest(target, completion))
		for range rand.IntN(30) {
			key.readObject(chooseNode(), "get-range")
			sleepSeconds(1)
		}
		deleted := make(chan struct{})
		go func() { sleepSeconds(1); key.writeObject(chooseNode(), "delete"); close(deleted) }()
		key.readObject(chooseNode(), "get-slow")
		<-deleted
	}
}

func startLoad(clients *sync.WaitGroup) {
	createBucket(versionedBucket, func() bool { return setVersioning(versionedBucket, "Enabled") })
	createExpiryBuckets()
	var parts [][]byte
	copySource, parts = createContent(9000, false)
	if answer := sendRequest(nodes[0], request{method: "PUT", path: "/lake/source", body: parts[0]}); answer.status != 200 {
		requireSuccess(fmt.Errorf("PUT of the copy source: status %d", answer.status))
	}
	for index := range activeKeys {
		activeKeys[index].Store(createKey([]string{"hot", "cached", "cached", "copied", "hot", "cached", "cached", "large"}[index%8]))
	}
	for range *clientCount {
		clients.Go(runClient)
	}
	if !isListed(*skipRequests, "get-slow") {
		clients.Go(runSlowDownloads)
	}
	for name, scenario := range scenarios {
		if !isListed(*skipRequests, name) {
			clients.Go(func() {
				for ; !isStopping.Load(); sleepSeconds(1) {
					scenario()
				}
			})
		}
	}
}
