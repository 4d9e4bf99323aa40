//go:build linux

package main

import (
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
)

// runRetryRound is the only writer of a key, so each attempt of its conditional write must succeed. It repeats the
// write after a success too, as an SDK does whose response was lost, and does so after an overwrite.
func runRetryRound() {
	path, invocationID := fmt.Sprintf("/lake/retries/%04x-%d", mathrand.IntN(1<<16), lastID.Add(1)), rand.Text()
	defer sendSimpleRequest("DELETE", path, "", nil)
	kind, input := chooseKind("create replace delete copy complete"), request{method: "PUT", path: path, body: []byte("first"), headers: map[string]string{}}
	switch kind {
	case "delete":
		input.method, input.body = "DELETE", nil
	case "copy":
		input.headers["x-amz-copy-source"], input.body = "/lake/source", nil
	case "complete":
		var failure response
		if input, failure = uploadParts(chooseNode(), path, nil, [][]byte{input.body}, 1); failure.status != 0 {
			return
		}
	}
	if kind == "create" {
		input.headers["if-none-match"] = "*"
	} else if previous := sendSimpleRequest("PUT", path, "previous", nil); previous.isSuccess() {
		input.headers["if-match"] = previous.headers.Get("ETag")
	} else {
		return
	}
	attemptCount := 0
	sendUntilDefinite := func() (answer response) {
		waitUntil(20, func() bool {
			attemptCount++
			input.headers["amz-sdk-invocation-id"], input.headers["amz-sdk-request"] = invocationID, fmt.Sprintf("attempt=%d;max=1000", attemptCount)
			answer = sendRequest(chooseNode(), input)
			return answer.isDefinite()
		})
		return answer
	}
	expectedStatus := map[bool]int{false: 200, true: 204}[kind == "delete"]
	first := sendUntilDefinite()
	if !promiseRetry.verifyStatus(fmt.Sprint(kind, ", attempt ", attemptCount), first, expectedStatus) || !sendSimpleRequest("PUT", path, "later", nil).isSuccess() {
		return
	}
	sleepSeconds(4 * mathrand.Float64() * mathrand.Float64())
	if retry := sendUntilDefinite(); promiseRetry.verifyStatus(kind+" after an overwrite", retry, expectedStatus) {
		promiseRetry.verify(retry.headers.Get("ETag") == first.headers.Get("ETag"), "%s: the ETag of %v differs from that of %v", kind, retry, first)
	}
	promiseRetry.verifyBody("read after the retry of "+kind, sendSimpleRequest("GET", path, "", nil), []byte("later"))
}
