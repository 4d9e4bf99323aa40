//go:build linux

package main

import (
	"fmt"
	"net/url"
	"strings"
)

// scenarios are sequences of requests that check their own answers. A round ends at an unknown outcome.
var scenarios = map[string]func(){"buckets": checkBucketRound, "access-keys": checkAccessKeyRound, "malformed": checkMalformedRound}

func sendSimpleRequest(method, path, body string, headers map[string]string) response {
	return sendRequest(chooseNode(), request{method: method, path: path, body: []byte(body), headers: headers})
}

func hasStatus(category string, answer response, expected int) bool {
	if answer.status != expected && answer.status > 0 && answer.status < 500 {
		reportViolation(category, "status %d %s at %.1f, expected %d", answer.status, answer.errorText, answer.start, expected)
	}
	return answer.status == expected
}

func checkBucketRound() {
	bucket := fmt.Sprint("/bucket-", lastID.Add(1))
	path := bucket + "/key"
	if !hasStatus("CreateBucket", sendSimpleRequest("PUT", bucket, "", nil), 200) || !hasStatus("PUT in a new bucket", sendSimpleRequest("PUT", path, "old", nil), 200) {
		return
	}
	old := sendSimpleRequest("GET", path, "", nil)
	if !hasStatus("GET in a new bucket", old, 200) || !hasStatus("DeleteBucket with an object", sendSimpleRequest("DELETE", bucket, "", nil), 409) ||
		!hasStatus("DELETE", sendSimpleRequest("DELETE", path, "", nil), 204) {
		return
	}
	writes := make(chan response)
	go func() { writes <- sendSimpleRequest("PUT", path, "concurrent", nil) }()
	deletion := sendSimpleRequest("DELETE", bucket, "", nil)
	write := <-writes
	if write.status == 200 {
		if deletion.status == 204 {
			reportViolation("DeleteBucket lost an object", "%s at %.1f", bucket, deletion.start)
		}
		if !hasStatus("GET after a refused DeleteBucket", sendSimpleRequest("GET", path, "", nil), 200) || deletion.status != 409 || sendSimpleRequest("DELETE", path, "", nil).status != 204 {
			return
		}
		deletion = sendSimpleRequest("DELETE", bucket, "", nil)
	}
	if deletion.status != 204 || isUnknown(write.status) || !hasStatus("listing of a deleted bucket", sendSimpleRequest("GET", bucket, "", nil), 404) ||
		!hasStatus("CreateBucket", sendSimpleRequest("PUT", bucket, "", nil), 200) || !hasStatus("GET in a recreated bucket", sendSimpleRequest("GET", path, "", nil), 404) ||
		!hasStatus("PUT in a recreated bucket", sendSimpleRequest("PUT", path, "new", nil), 200) {
		return
	}
	hasStatus("date from before a bucket's recreation", sendSimpleRequest("GET", path, "", map[string]string{"if-modified-since": old.headers.Get("Last-Modified")}), 200)
	if answer := sendSimpleRequest("GET", path, "", nil); hasStatus("GET in a recreated bucket", answer, 200) && !answer.isBodyCut && string(answer.body) != "new" {
		reportViolation("bytes of a deleted bucket", "%s: %q", path, answer.body)
	}
	sendSimpleRequest("DELETE", path, "", nil)
	sendSimpleRequest("DELETE", bucket, "", nil)
}

func checkAccessKeyRound() {
	var key accessKey
	if chooseNode().callAdmin("POST", "/v1/keys", map[string]any{"name": fmt.Sprint("key-", lastID.Add(1)), "grants": []string{"read-write:other"}}, &key, 15) == nil {
		hasStatus("grant for another bucket", sendRequest(chooseNode(), request{method: "GET", path: "/lake/source", key: &key}), 403)
		_ = chooseNode().callAdmin("DELETE", "/v1/keys/"+key.ID, nil, nil, 15)
	}
	if chooseNode().callAdmin("POST", "/v1/keys", map[string]any{"name": fmt.Sprint("key-", lastID.Add(1))}, &key, 15) != nil {
		return
	}
	sleepSeconds(3)
	if chooseNode().callAdmin("DELETE", "/v1/keys/"+key.ID, nil, nil, 15) != nil {
		return
	}
	sleepSeconds(5)
	for range 20 {
		runConcurrently(nodes, 100, func(n *node) {
			if answer := sendRequest(n, request{method: "GET", path: "/lake/source", key: &key}); answer.status == 200 {
				reportViolation("revoked key accepted", "%s at %.1f", n, answer.start)
			}
		})
		sleepSeconds(0.2)
	}
}

func checkMalformedRound() {
	path, tagging := fmt.Sprint("/lake/malformed/", lastID.Add(1)), url.Values{"tagging": {""}}
	defer sendSimpleRequest("DELETE", path, "", nil)
	if sendSimpleRequest("PUT", path, "old", map[string]string{"x-amz-tagging": "a=b"}).status != 200 {
		return
	}
	if sendRequest(chooseNode(), request{method: "PUT", path: path, query: tagging, body: []byte("<Tagging></Tagging>")}).status == 200 {
		reportViolation("tagging without a TagSet accepted", "%s", path)
	}
	if sendSimpleRequest("PUT", path, "new", map[string]string{"if-match": ""}).status == 200 {
		reportViolation("empty If-Match accepted", "%s", path)
	}
	if sendSimpleRequest("PUT", path, "3\r\nnew\r\n0\r\n\r\n", map[string]string{"content-encoding": "aws-chunked", "x-amz-decoded-content-length": "3"}).status == 200 {
		if answer := sendSimpleRequest("GET", path, "", nil); answer.status == 200 && strings.HasPrefix(string(answer.body), "3\r\n") {
			reportViolation("chunk framing stored", "%s", path)
		}
	}
	if completion, failure := uploadParts(chooseNode(), path, nil, [][]byte{[]byte("part")}, 1); failure.status == 0 && sendRequest(chooseNode(), completion).status == 200 {
		hasStatus("repeated completion", sendRequest(chooseNode(), completion), 200)
		if completion.headers["x-amz-mp-object-size"] = "99"; sendRequest(chooseNode(), completion).status == 200 {
			reportViolation("repeated completion with a wrong size accepted", "%s", path)
		}
	}
}
