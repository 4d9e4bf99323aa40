//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
)

const usageLagSeconds, gatewayLagSeconds = 5, 2

type bucketUsage struct {
	Name           string
	Objects, Bytes int
	IsPartial      bool    `json:"is_partial"`
	AgeSeconds     float64 `json:"age_seconds"`
}

// usageSample is one answer of the admin API about a bucket that has not changed since WriteTime.
type usageSample struct {
	WriteTime, Start, End float64
	Expected, Actual      bucketUsage
}

func (s usageSample) isExact() bool {
	return s.Actual.Objects == s.Expected.Objects && s.Actual.Bytes == s.Expected.Bytes
}

func checkUsage(sample usageSample) {
	if !sample.Actual.IsPartial && sample.Start-sample.Actual.AgeSeconds > sample.WriteTime+usageLagSeconds && (sample.isExact() || !hasMachineStalled(sample.WriteTime, sample.End)) {
		promiseUsage.verify(sample.isExact(), "%+v", sample)
	}
}

// quotaProbe is an upload to a bucket that the list has shown at its quota since ListTime.
type quotaProbe struct {
	Bucket               string
	Node, Status         int
	ListTime, Start, End float64
}

// quotaProbes is appended to only by runQuotaRound.
var quotaProbes []quotaProbe

// checkQuotaProbe allows an upload during a fault, in which a gateway can lack the controller's figures.
func checkQuotaProbe(probe quotaProbe) {
	isCalm := !hasMachineStalled(probe.ListTime, probe.End) && !slices.ContainsFunc(episodes, func(fault *episode) bool {
		return fault.Start < probe.End && fault.End+usageLagSeconds > probe.ListTime
	})
	if probe.Status == 403 || probe.Status == 200 && isCalm && probe.Start > probe.ListTime+gatewayLagSeconds {
		promiseQuota.verify(probe.Status == 403, "an upload at the quota: %+v", probe)
	}
}

// sampleUsage polls for at least the lag and until the figures are exact, and reports whether they are.
func sampleUsage(expected bucketUsage) bool {
	writeTime := getTime()
	return waitUntil(60, func() bool {
		sample := usageSample{WriteTime: writeTime, Start: getTime(), Expected: expected}
		var buckets []bucketUsage
		_ = chooseNode().callAdmin("GET", "/v1/buckets", nil, &buckets, 6)
		if index := slices.IndexFunc(buckets, func(listed bucketUsage) bool { return listed.Name == expected.Name }); index >= 0 {
			sample.Actual, sample.End = buckets[index], getTime()
			appendToRecord(sample)
			checkUsage(sample)
		}
		return isStopping.Load() || sample.isExact() && sample.Start > writeTime+usageLagSeconds+3
	}) && !isStopping.Load()
}

func runQuotaRound(bucket string) {
	expected := bucketUsage{Name: bucket[1:], Objects: 5 + rand.IntN(20)}
	expected.Bytes = expected.Objects * (expected.Objects + 1) / 2
	unit := chooseKind("objects bytes")
	quota := map[string]int{"objects": expected.Objects, "bytes": expected.Bytes}[unit]
	setQuota := func(value int) bool {
		return chooseNode().callAdmin("PUT", "/v1/buckets"+bucket+"/quota", map[string]int{unit: value}, nil, 15) == nil
	}
	overwrite := func(n *node) response {
		return sendRequest(n, request{method: "PUT", path: bucket + "/0", body: []byte("0")})
	}
	if !setQuota(quota) {
		return
	}
	for index := range expected.Objects {
		if !promiseQuota.verifyStatus("upload below the quota", sendSimpleRequest("PUT", fmt.Sprint(bucket, "/", index), fmt.Sprintf("%0*d", index+1, 0), nil), 200) {
			return
		}
	}
	if !sampleUsage(expected) {
		return
	}
	listTime, probes := getTime(), make([]quotaProbe, len(nodes))
	sleepSeconds(gatewayLagSeconds + 0.1)
	runConcurrently(nodes, len(nodes), func(n *node) {
		answer := overwrite(n)
		probes[n.index] = quotaProbe{bucket, n.index, answer.status, listTime, answer.start, answer.end}
		promiseQuota.verifyBody("read at the quota", sendRequest(n, request{method: "GET", path: bucket + "/1"}), []byte("00"))
	})
	quotaProbes = append(quotaProbes, probes...)
	promiseQuota.verifyStatus("delete at the quota", sendSimpleRequest("DELETE", bucket+"/absent", "", nil), 204)
	if setQuota(rand.IntN(2) * (quota + 1)) {
		runConcurrently(nodes, len(nodes), func(n *node) { promiseQuota.verifyStatus("upload after the quota was raised", overwrite(n), 200) })
	}
}
