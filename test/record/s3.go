//go:build linux

package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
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
	method, path       string
	query              url.Values
	headers            map[string]string
	body               []byte
	key                *accessKey
	isSTS, isPresigned bool
	// isTruncated ends the connection after half of body.
	isTruncated bool
	// readDelaySeconds is the time between the response's headers and the first read of its body.
	readDelaySeconds float64
}

type response struct {
	path, nodeAddress string
	status            int
	headers           http.Header
	body              []byte
	errorText         string
	isBodyCut         bool
	start, end        float64
}

func (r response) String() string {
	return fmt.Sprintf("status %d %s for %s on %s from %.3f to %.3f", r.status, r.errorText, r.path, r.nodeAddress, r.start, r.end)
}

// isDefinite reports whether the server has decided the request.
func (r response) isDefinite() bool { return r.status > 0 && !isUnknown(r.status) }

func (r response) isSuccess() bool { return r.status >= 200 && r.status < 300 && !r.isBodyCut }

func computeHMAC(key []byte, text string) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte(text))
	return mac.Sum(nil)
}

// signRequest returns the query and the headers of input, of which one has the signature.
func signRequest(host string, input request) (query string, headers map[string]string) {
	key, timestamp := cmp.Or(input.key, &defaultKey), time.Now().UTC().Format("20060102T150405Z")
	service, payloadHash := "s3", "UNSIGNED-PAYLOAD"
	if input.isSTS {
		service, payloadHash = "sts", fmt.Sprintf("%x", sha256.Sum256(input.body))
	}
	scope, parameters := timestamp[:8]+"/us-east-1/"+service+"/aws4_request", url.Values{}
	headers = map[string]string{"host": host}
	maps.Copy(headers, input.headers)
	maps.Copy(parameters, input.query)
	setField := func(name, value string) { headers[strings.ToLower(name)] = value }
	if input.isPresigned {
		setField = parameters.Set
		setField("X-Amz-Algorithm", "AWS4-HMAC-SHA256")
		setField("X-Amz-Credential", key.ID+"/"+scope)
		setField("X-Amz-Expires", "3600")
		setField("X-Amz-SignedHeaders", strings.Join(slices.Sorted(maps.Keys(headers)), ";"))
	} else {
		setField("X-Amz-Content-Sha256", payloadHash)
	}
	if setField("X-Amz-Date", timestamp); key.sessionToken != "" {
		setField("X-Amz-Security-Token", key.sessionToken)
	}
	names, query := slices.Sorted(maps.Keys(headers)), parameters.Encode()
	canonical := input.method + "\n" + input.path + "\n" + query + "\n"
	for _, name := range names {
		canonical += name + ":" + headers[name] + "\n"
	}
	canonical += "\n" + strings.Join(names, ";") + "\n" + payloadHash
	digest := []byte("AWS4" + key.Secret)
	for _, text := range append(strings.Split(scope, "/"), fmt.Sprintf("AWS4-HMAC-SHA256\n%s\n%s\n%x", timestamp, scope, sha256.Sum256([]byte(canonical)))) {
		digest = computeHMAC(digest, text)
	}
	if input.isPresigned {
		return query + "&X-Amz-Signature=" + hex.EncodeToString(digest), headers
	}
	headers["authorization"] = "AWS4-HMAC-SHA256 Credential=" + key.ID + "/" + scope + ", SignedHeaders=" + strings.Join(names, ";") + ", Signature=" + hex.EncodeToString(digest)
	return query, headers
}

func sendRequest(target *node, input request) (output response) {
	host := target.getAddress(s3PortOffset)
	query, headers := signRequest(host, input)
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(40+input.readDelaySeconds)*time.Second)
	defer cancel()
	var body io.Reader = bytes.NewReader(input.body)
	if input.isTruncated {
		body = io.MultiReader(bytes.NewReader(input.body[:len(input.body)/2]), iotest.ErrReader(errors.New("truncated by the client")))
	}
	message, _ := http.NewRequestWithContext(ctx, input.method, target.getS3URL()+input.path+"?"+query, body)
	message.ContentLength, message.GetBody = int64(len(input.body)), nil
	for name, value := range headers {
		message.Header.Set(name, value)
	}
	output.path, output.nodeAddress, output.start = input.path, host, getTime()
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
		promiseAudit.reportViolation("no request ID: %v", output)
	}
	target.audit.addRequest(input, output)
	return output
}

// createDocumentRequest sends document to a subresource of path.
func createDocumentRequest(method, path, subresource, document string) request {
	digest := md5.Sum([]byte(document))
	return request{method: method, path: path, query: url.Values{subresource: {""}}, body: []byte(document),
		headers: map[string]string{"content-md5": base64.StdEncoding.EncodeToString(digest[:])}}
}

func createDeleteRequest(path, objects string) request {
	return createDocumentRequest("POST", path, "delete", "<Delete>"+objects+"</Delete>")
}

func sendSimpleRequest(method, path, body string, headers map[string]string) response {
	return sendRequest(chooseNode(), request{method: method, path: path, body: []byte(body), headers: headers})
}
