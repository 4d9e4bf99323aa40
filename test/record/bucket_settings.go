//go:build linux

package main

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/url"
	"sync/atomic"
	"time"
)

const defaultEncryptionDocument = "<ServerSideEncryptionConfiguration><Rule><ApplyServerSideEncryptionByDefault><SSEAlgorithm>AES256</SSEAlgorithm></ApplyServerSideEncryptionByDefault></Rule></ServerSideEncryptionConfiguration>"

const corsFormat = "<CORSConfiguration><CORSRule><AllowedOrigin>https://%s.example</AllowedOrigin><AllowedMethod>PUT</AllowedMethod></CORSRule></CORSConfiguration>"

// configurationFormats has a document for each subresource, with a placeholder for a value.
var configurationFormats = [][2]string{
	{"lifecycle", "<LifecycleConfiguration><Rule><ID>%s</ID><Status>Enabled</Status><Filter><Prefix>unused/</Prefix></Filter><Expiration><Days>9</Days></Expiration></Rule></LifecycleConfiguration>"},
	{"tagging", "<Tagging><TagSet><Tag><Key>name</Key><Value>%s</Value></Tag></TagSet></Tagging>"},
	{"cors", corsFormat},
	{"policy", `{"Version":"2012-10-17","Statement":[{"Effect":"Deny","Principal":"*","Action":"s3:GetObject","Resource":"arn:aws:s3:::BUCKET/%s"}]}`},
}

func configureBucket(bucket, subresource, document string) bool {
	answer := sendRequest(chooseNode(), createDocumentRequest("PUT", bucket, subresource, document))
	if answer.isDefinite() && answer.status >= 300 {
		promiseConfiguration.reportViolation("PUT of %s: %v", subresource, answer)
	}
	return answer.isSuccess()
}

func setVersioning(bucket, status string) bool {
	return configureBucket(bucket, "versioning", "<VersioningConfiguration><Status>"+status+"</Status></VersioningConfiguration>")
}

// probeWriteHeader returns a probe for a setting whose value is 1 if a PUT's response has a real value of header.
func probeWriteHeader(bucket, header string, getBody func(*node) string) func(*node, int) (response, bool, bool) {
	return func(target *node, value int) (response, bool, bool) {
		answer := sendRequest(target, request{method: "PUT", path: fmt.Sprint(bucket, "/", rand.IntN(8)), body: []byte(getBody(target))})
		isPresent := answer.headers.Get(header) != "" && answer.headers.Get(header) != "null"
		return answer, isPresent == (value == 1), answer.status == 200
	}
}

func runVersioningStateRound(bucket string) {
	setting{subject: bucket, changeCount: 4, period: 2, probe: probeWriteHeader(bucket, "x-amz-version-id", func(*node) string { return plainMarker }),
		change: func(value int) bool { return setVersioning(bucket, []string{"Suspended", "Enabled"}[value%2]) },
	}.runRound(promiseVersioningState)
}

func runDefaultEncryptionRound(bucket string) {
	const changeCount = 3
	// After the last change, no body may reach a disk as plaintext, unless the clock of its gateway was stopped.
	var isEnabled, isPermanent atomic.Bool
	getBody := func(target *node) string {
		if isPermanent.Load() && time.Since(time.UnixMilli(target.clockResumeMillis.Load())) > 2*time.Second {
			return secretMarker
		}
		return plainMarker
	}
	probeHeader := probeWriteHeader(bucket, encryptionHeader, getBody)
	setting{subject: bucket, changeCount: changeCount, period: 2,
		probe: func(target *node, value int) (response, bool, bool) {
			// The manual does not promise that the removal of a default ends encryption at once.
			isPromised := isEnabled.Load()
			answer, isEqual, isDefinite := probeHeader(target, value)
			return answer, isEqual, isDefinite && isPromised
		},
		change: func(value int) bool {
			if value%2 == 1 {
				isAcknowledged := configureBucket(bucket, "encryption", defaultEncryptionDocument)
				isEnabled.Store(isAcknowledged)
				isPermanent.Store(isAcknowledged && value == changeCount)
				return isAcknowledged
			}
			isEnabled.Store(false)
			return sendRequest(chooseNode(), request{method: "DELETE", path: bucket, query: url.Values{"encryption": {""}}}).isSuccess()
		},
	}.runRound(promiseDefaultKey)
}

// runConfigurationRound changes all subresources concurrently, so a change that undoes another one is noticed.
func runConfigurationRound(bucket string) {
	runConcurrently(configurationFormats, len(configurationFormats), func(format [2]string) {
		setting{subject: bucket + "?" + format[0], changeCount: 3,
			change: func(value int) bool {
				document := fmt.Appendf(nil, format[1], fmt.Sprint("value-", value))
				return configureBucket(bucket, format[0], string(bytes.ReplaceAll(document, []byte("BUCKET"), []byte(bucket[1:]))))
			},
			probe: func(target *node, value int) (response, bool, bool) {
				answer := sendRequest(target, request{method: "GET", path: bucket, query: url.Values{format[0]: {""}}})
				isEqual := bytes.Contains(answer.body, fmt.Append(nil, "value-", value)) || value == 0 && answer.status == 404
				return answer, isEqual, answer.isDefinite() && !answer.isBodyCut
			},
		}.runRound(promiseConfiguration)
	})
}

func runPreflightRound(bucket string) {
	formatOrigin := func(value int) string { return fmt.Sprintf("https://value-%d.example", value) }
	setRule := func(value int) bool {
		return configureBucket(bucket, "cors", fmt.Sprintf(corsFormat, fmt.Sprint("value-", value)))
	}
	if !setRule(0) {
		return
	}
	setting{subject: bucket, changeCount: 3, change: setRule,
		probe: func(target *node, value int) (response, bool, bool) {
			input := request{method: "OPTIONS", path: bucket + "/key", headers: map[string]string{"origin": formatOrigin(value), "access-control-request-method": "PUT"}}
			if rand.IntN(2) == 0 {
				input = request{method: "PUT", path: bucket + "/key", headers: map[string]string{"origin": formatOrigin(value)}}
			}
			answer := sendRequest(target, input)
			return answer, answer.headers.Get("Access-Control-Allow-Origin") == formatOrigin(value), answer.isDefinite()
		},
	}.runRound(promiseCORS)
}
