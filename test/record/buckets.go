//go:build linux

package main

import (
	"encoding/xml"
	"fmt"
	"net/url"
	"slices"
	"time"
)

// listedVersion is a Version or a DeleteMarker element.
type listedVersion struct {
	XMLName              xml.Name
	Key, VersionId, ETag string
	IsLatest             bool
	LastModified         time.Time
}

func (v listedVersion) isMarker() bool { return v.XMLName.Local == "DeleteMarker" }

// listVersions returns the first page. answer.isSuccess reports whether that is valid.
func listVersions(target *node, bucket, prefix string) (versions []listedVersion, answer response) {
	answer = sendRequest(target, request{method: "GET", path: bucket, query: url.Values{"versions": {""}, "prefix": {prefix}}})
	var page struct {
		Elements []listedVersion `xml:",any"`
	}
	if answer.isSuccess() && xml.Unmarshal(answer.body, &page) != nil {
		promiseListing.reportViolation("%v: %.200q", answer, answer.body)
	}
	return slices.DeleteFunc(page.Elements, func(element listedVersion) bool { return element.Key == "" }), answer
}

// deleteBucket deletes a bucket with its versions and uploads, and reports whether it is gone.
func deleteBucket(bucket string) bool {
	for {
		versions, _ := listVersions(chooseNode(), bucket, "")
		var objects []byte
		for _, listed := range versions {
			objects = fmt.Appendf(objects, "<Object><Key>%s</Key><VersionId>%s</VersionId></Object>", listed.Key, listed.VersionId)
		}
		if len(versions) == 0 || !sendRequest(chooseNode(), createDeleteRequest(bucket, string(objects))).isSuccess() {
			break
		}
	}
	var page struct {
		Upload []struct{ Key, UploadId string }
	}
	_ = xml.Unmarshal(sendRequest(chooseNode(), request{method: "GET", path: bucket, query: url.Values{"uploads": {""}}}).body, &page)
	for _, upload := range page.Upload {
		sendRequest(chooseNode(), request{method: "DELETE", path: bucket + "/" + upload.Key, query: url.Values{"uploadId": {upload.UploadId}}})
	}
	return slices.Contains([]int{204, 404}, sendSimpleRequest("DELETE", bucket, "", nil).status)
}

func deleteAllBuckets() bool {
	var page struct {
		Names []string `xml:"Buckets>Bucket>Name"`
	}
	answer := sendSimpleRequest("GET", "/", "", nil)
	_ = xml.Unmarshal(answer.body, &page)
	runConcurrently(page.Names, 8, func(name string) { deleteBucket("/" + name) })
	return answer.isSuccess() && len(page.Names) == 0
}

// withNewBucket returns a round that passes the path of a temporary bucket to run.
func withNewBucket(run func(bucket string)) func() {
	return func() {
		if bucket := fmt.Sprint("/round-", lastID.Add(1)); sendSimpleRequest("PUT", bucket, "", nil).isSuccess() {
			run(bucket)
			deleteBucket(bucket)
		}
	}
}

// createBucket ends the run unless the bucket and each of its configurations can be stored.
func createBucket(bucket string, configure ...func() bool) {
	for _, step := range append([]func() bool{func() bool { return sendSimpleRequest("PUT", bucket, "", nil).isSuccess() }}, configure...) {
		if !waitUntil(30, step) {
			requireSuccess(fmt.Errorf("the new cluster does not serve the bucket %s", bucket))
		}
	}
}
