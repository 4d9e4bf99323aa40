//go:build linux

package main

import (
	"fmt"
	"net/url"
	"strings"
)

// scenarios are sequences of requests that check their own answers. A round ends at an unknown outcome.
var scenarios = map[string]func(){
	"web-identities": runWebIdentityRound, "buckets": checkBucketRound, "malformed": checkMalformedRound, "hot-key": runHotKeyRound, "ingest": runIngestRound,
	"archive": runArchiveRound, "customer-keys": runCustomerKeyRound, "versions": runVersionsRound, "restore": runRestoreRound, "expiry": runExpiryRound,
	"retries": func() { runConcurrently(make([]bool, 6), 6, func(bool) { runRetryRound() }) },
	"quota":   withNewBucket(runQuotaRound), "access": withNewBucket(runAccessRound), "sessions": withNewBucket(runSessionRound),
	"versioning-state": withNewBucket(runVersioningStateRound), "default-encryption": withNewBucket(runDefaultEncryptionRound),
	"key-expiry": withNewBucket(runKeyExpiryRound), "plaintext": runPlaintextRound, "preflights": withNewBucket(runPreflightRound), "configuration": withNewBucket(runConfigurationRound),
}

func checkBucketRound() {
	bucket := fmt.Sprint("/bucket-", lastID.Add(1))
	path := bucket + "/key"
	if !promiseBuckets.verifyStatus("CreateBucket", sendSimpleRequest("PUT", bucket, "", nil), 200) || !promiseBuckets.verifyStatus("PUT in a new bucket", sendSimpleRequest("PUT", path, "old", nil), 200) {
		return
	}
	old := sendSimpleRequest("GET", path, "", nil)
	if !promiseBuckets.verifyStatus("GET in a new bucket", old, 200) || !promiseBuckets.verifyStatus("DeleteBucket with an object", sendSimpleRequest("DELETE", bucket, "", nil), 409) ||
		!promiseBuckets.verifyStatus("DELETE", sendSimpleRequest("DELETE", path, "", nil), 204) {
		return
	}
	writes := make(chan response)
	go func() { writes <- sendSimpleRequest("PUT", path, "concurrent", nil) }()
	deletion := sendSimpleRequest("DELETE", bucket, "", nil)
	write := <-writes
	if write.status == 200 {
		if deletion.status == 204 {
			promiseBuckets.reportViolation("DeleteBucket lost an object of %s at %.1f", bucket, deletion.start)
		}
		if !promiseBuckets.verifyStatus("GET after a refused DeleteBucket", sendSimpleRequest("GET", path, "", nil), 200) || deletion.status != 409 || sendSimpleRequest("DELETE", path, "", nil).status != 204 {
			return
		}
		deletion = sendSimpleRequest("DELETE", bucket, "", nil)
	}
	if deletion.status != 204 || isUnknown(write.status) || !promiseBuckets.verifyStatus("listing of a deleted bucket", sendSimpleRequest("GET", bucket, "", nil), 404) ||
		!promiseBuckets.verifyStatus("CreateBucket", sendSimpleRequest("PUT", bucket, "", nil), 200) || !promiseBuckets.verifyStatus("GET in a recreated bucket", sendSimpleRequest("GET", path, "", nil), 404) ||
		!promiseBuckets.verifyStatus("PUT in a recreated bucket", sendSimpleRequest("PUT", path, "new", nil), 200) {
		return
	}
	promiseBuckets.verifyStatus("date from before a bucket's recreation", sendSimpleRequest("GET", path, "", map[string]string{"if-modified-since": old.headers.Get("Last-Modified")}), 200)
	if answer := sendSimpleRequest("GET", path, "", nil); promiseBuckets.verifyStatus("GET in a recreated bucket", answer, 200) && !answer.isBodyCut && string(answer.body) != "new" {
		promiseBuckets.reportViolation("bytes of a deleted bucket in %s: %q", path, answer.body)
	}
	sendSimpleRequest("DELETE", path, "", nil)
	sendSimpleRequest("DELETE", bucket, "", nil)
}

func checkMalformedRound() {
	path, tagging := fmt.Sprint("/lake/malformed/", lastID.Add(1)), url.Values{"tagging": {""}}
	defer sendSimpleRequest("DELETE", path, "", nil)
	if sendSimpleRequest("PUT", path, "old", map[string]string{"x-amz-tagging": "a=b"}).status != 200 {
		return
	}
	if sendRequest(chooseNode(), request{method: "PUT", path: path, query: tagging, body: []byte("<Tagging></Tagging>")}).status == 200 {
		promiseInvalidRequest.reportViolation("tagging without a TagSet accepted: %s", path)
	}
	if sendSimpleRequest("PUT", path, "new", map[string]string{"if-match": ""}).status == 200 {
		promiseInvalidRequest.reportViolation("empty If-Match accepted: %s", path)
	}
	if sendSimpleRequest("PUT", path, "3\r\nnew\r\n0\r\n\r\n", map[string]string{"content-encoding": "aws-chunked", "x-amz-decoded-content-length": "3"}).status == 200 {
		if answer := sendSimpleRequest("GET", path, "", nil); answer.status == 200 && strings.HasPrefix(string(answer.body), "3\r\n") {
			promiseInvalidRequest.reportViolation("chunk framing stored: %s", path)
		}
	}
	if completion, failure := uploadParts(chooseNode(), path, nil, [][]byte{[]byte("part")}, 1); failure.status == 0 && sendRequest(chooseNode(), completion).status == 200 {
		promiseRetry.verifyStatus("repeated completion", sendRequest(chooseNode(), completion), 200)
		if completion.headers["x-amz-mp-object-size"] = "99"; sendRequest(chooseNode(), completion).status == 200 {
			promiseInvalidRequest.reportViolation("repeated completion with a wrong size accepted: %s", path)
		}
	}
}
