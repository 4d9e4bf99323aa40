//go:build linux

package main

import (
	"bytes"
	"crypto/md5"
	"encoding/base64"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"time"
)

const encryptionHeader = "x-amz-server-side-encryption"

func createCustomerKeyHeaders(key []byte) map[string]string {
	digest := md5.Sum(key)
	return map[string]string{encryptionHeader + "-customer-algorithm": "AES256", encryptionHeader + "-customer-key": base64.StdEncoding.EncodeToString(key),
		encryptionHeader + "-customer-key-md5": base64.StdEncoding.EncodeToString(digest[:])}
}

// customerObjects has the acknowledged SSE-C objects. Only runCustomerKeyRound appends to it.
var customerObjects []*content

func sendCustomerRequest(method string, object *content, key, body []byte) response {
	input := request{method: method, path: "/lake/customer/" + strconv.FormatInt(object.id, 10), body: body}
	if key != nil {
		input.headers = createCustomerKeyHeaders(key)
	}
	return sendRequest(chooseFrom(selectNodes(nodes, (*node).hasTLS)), input)
}

func readCustomerObject(object *content) bool {
	return promiseCustomerKey.verifyBody("the right key", sendCustomerRequest("GET", object, customerKey, nil), generateBody(object.id, object.size))
}

// runCustomerKeyRound writes an object, and reads it and an earlier one. The refusals follow a read that may fill a cache.
func runCustomerKeyRound() {
	created := &content{id: lastID.Add(2) &^ 1, size: chooseSize(chooseKind("single single single single single single single archive"))}
	if !promiseCustomerKey.verifyStatus("PUT", sendCustomerRequest("PUT", created, customerKey, generateBody(created.id, created.size)), 200) {
		return
	}
	customerObjects = append(customerObjects, created)
	for _, object := range []*content{created, customerObjects[rand.IntN(len(customerObjects))]} {
		readCustomerObject(object)
		promiseCustomerKey.verifyStatus("a wrong key", sendCustomerRequest(chooseKind("GET HEAD"), object, masterKey, nil), 403)
		promiseCustomerKey.verifyStatus("no key", sendCustomerRequest(chooseKind("GET HEAD"), object, nil, nil), 400)
	}
}

func readAllCustomerObjects() {
	runConcurrently(customerObjects, 16, func(object *content) {
		promiseDurability.verify(readCustomerObject(object), "the SSE-C object %d is unreadable", object.id)
	})
}

// checkPlaintextIsAbsent searches the files under directory that have changed since minTime. It returns the number of files with the marker of
// unencrypted bodies, which shows that the search can find a body.
func checkPlaintextIsAbsent(directory string, minTime time.Time) int {
	var paths []string
	_ = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if info, err := entry.Info(); err == nil && !info.ModTime().Before(minTime) {
				paths = append(paths, path)
			}
		}
		return nil // The nodes delete files meanwhile.
	})
	var plainFileCount atomic.Int64
	runConcurrently(paths, 4, func(path string) {
		if data, _ := os.ReadFile(path); len(data) > 0 {
			promiseNoPlaintext.verify(!bytes.Contains(data, []byte(secretMarker)), "%s", path)
			if bytes.Contains(data, []byte(plainMarker)) {
				plainFileCount.Add(1)
			}
		}
	})
	return int(plainFileCount.Load())
}

var lastSearchTime time.Time

// runPlaintextRound searches new files before compaction can delete them.
func runPlaintextRound() {
	minTime := lastSearchTime
	lastSearchTime = time.Now().Add(-time.Second)
	checkPlaintextIsAbsent(filepath.Join(*runDirectory, "disks"), minTime)
	sleepSeconds(20)
}
