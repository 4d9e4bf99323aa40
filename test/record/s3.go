//go:build linux

package main

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"testing/iotest"
	"time"
)

// Statuses that are not HTTP statuses. A request with statusBroken may have had an effect.
const statusBroken, statusNotSent = -1, -2

var (
	transport   = &http.Transport{MaxIdleConnsPerHost: 64, DisableCompression: true}
	codePattern = regexp.MustCompile(`<Code>(\w+)</Code>`)
)

type request struct {
	method, path string
	query        url.Values
	headers      map[string]string
	body         []byte
	key          *accessKey
	// isTruncated ends the connection after half of body.
	isTruncated bool
	// readDelaySeconds is the time between the response's headers and the first read of its body.
	readDelaySeconds float64
}

type response struct {
	status     int
	headers    http.Header
	body       []byte
	errorText  string
	isBodyCut  bool
	start, end float64
}

func computeHMAC(key []byte, text string) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte(text))
	return mac.Sum(nil)
}

func sendRequest(target *node, input request) (output response) {
	key, host, timestamp := defaultKey, target.getAddress(s3PortOffset), time.Now().UTC().Format("20060102T150405Z")
	if input.key != nil {
		key = *input.key
	}
	headers := map[string]string{"host": host, "x-amz-content-sha256": "UNSIGNED-PAYLOAD", "x-amz-date": timestamp}
	maps.Copy(headers, input.headers)
	names, query := slices.Sorted(maps.Keys(headers)), input.query.Encode()
	canonical := input.method + "\n" + input.path + "\n" + query + "\n"
	for _, name := range names {
		canonical += name + ":" + headers[name] + "\n"
	}
	canonical += "\n" + strings.Join(names, ";") + "\nUNSIGNED-PAYLOAD"
	scope, digest := timestamp[:8]+"/us-east-1/s3/aws4_request", []byte("AWS4"+key.Secret)
	for _, text := range append(strings.Split(scope, "/"), fmt.Sprintf("AWS4-HMAC-SHA256\n%s\n%s\n%x", timestamp, scope, sha256.Sum256([]byte(canonical)))) {
		digest = computeHMAC(digest, text)
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(40+input.readDelaySeconds)*time.Second)
	defer cancel()
	var body io.Reader = bytes.NewReader(input.body)
	if input.isTruncated {
		body = io.MultiReader(bytes.NewReader(input.body[:len(input.body)/2]), iotest.ErrReader(errors.New("truncated by the client")))
	}
	message, _ := http.NewRequestWithContext(ctx, input.method, "http://"+host+input.path+"?"+query, body)
	message.ContentLength, message.GetBody = int64(len(input.body)), nil
	for name, value := range headers {
		message.Header.Set(name, value)
	}
	message.Header.Set("Authorization", "AWS4-HMAC-SHA256 Credential="+key.ID+"/"+scope+", SignedHeaders="+strings.Join(names, ";")+", Signature="+hex.EncodeToString(digest))
	output.start = getTime()
	answer, err := transport.RoundTrip(message)
	output.end = getTime()
	if err != nil {
		output.status, output.errorText = statusBroken, err.Error()
		if strings.HasPrefix(output.errorText, "dial tcp") {
			output.status = statusNotSent
		}
		return output
	}
	defer answer.Body.Close()
	output.status, output.headers = answer.StatusCode, answer.Header
	sleepSeconds(input.readDelaySeconds)
	if output.body, err = io.ReadAll(answer.Body); err != nil {
		output.isBodyCut, output.errorText = true, err.Error()
	}
	if input.method != "GET" {
		output.end = getTime() // A copy sends its status before it commits.
		if output.status == 200 && (output.isBodyCut || bytes.Contains(output.body, []byte("<Error>"))) {
			output.status = 500
		}
		output.isBodyCut = false
	}
	if match := codePattern.FindSubmatch(output.body); output.status >= 400 && match != nil {
		output.errorText = string(match[1])
	}
	if answer.Header.Get("x-amz-request-id") == "" {
		reportViolation("request ID", "%s %s: status %d", input.method, input.path, output.status)
	}
	return output
}
