//go:build linux

package main

import (
	"encoding/xml"
	"fmt"
	"math/rand/v2"
	"net/url"
	"strings"
	"time"
)

type listedObject struct {
	Key, ETag    string
	Size         int
	LastModified time.Time
}

type listingPage struct {
	IsTruncated bool
	Contents    []listedObject
}

func checkListingPage(page listingPage, prefix, startAfter string, maxKeys int) {
	promiseListing.verify(len(page.Contents) <= maxKeys && (!page.IsTruncated || len(page.Contents) > 0), "%d entries, max-keys %d, truncated %v", len(page.Contents), maxKeys, page.IsTruncated)
	previous := startAfter
	for _, item := range page.Contents {
		if _, isKnown := keysByName.Load(item.Key); !isKnown || item.Key <= previous || !strings.HasPrefix(item.Key, prefix) || item.Size != findContent(item.Key, item.ETag).size {
			promiseListing.reportViolation("entry %+v after %q under %q", item, previous, prefix)
		}
		previous = item.Key
	}
}

// listObjects records one page as a read of at most sampleSize of the candidates that it covers.
// It returns the start of the next page, and whether the request succeeded.
func listObjects(target *node, prefix, startAfter string, maxKeys int, candidates []*objectKey, sampleSize int) (next string, isSuccess bool) {
	answer := sendRequest(target, request{method: "GET", path: "/lake",
		query: url.Values{"list-type": {"2"}, "prefix": {prefix}, "start-after": {startAfter}, "max-keys": {fmt.Sprint(maxKeys)}}})
	var page listingPage
	if answer.status != 200 || answer.isBodyCut {
		if len(candidates) > 0 && answer.status != 200 {
			candidates[0].recordOperation(&operation{Kind: "list"}, target, answer)
		}
		return "", false
	}
	if err := xml.Unmarshal(answer.body, &page); err != nil {
		promiseListing.reportViolation("%v: %v", answer, err)
	}
	checkListingPage(page, prefix, startAfter, maxKeys)
	entries, previous := map[string]*operation{}, startAfter
	for _, item := range page.Contents {
		previous, entries[item.Key] = item.Key, &operation{Kind: "list", Result: version{Content: findContent(item.Key, item.ETag).id}, Modified: item.LastModified.Unix()}
	}
	for _, index := range rand.Perm(len(candidates)) {
		if key := candidates[index]; sampleSize > 0 && strings.HasPrefix(key.name, prefix) && key.name > startAfter && (!page.IsTruncated || key.name <= previous) {
			if entries[key.name] == nil {
				entries[key.name] = &operation{Kind: "list"}
			}
			key.recordOperation(entries[key.name], target, answer)
			sampleSize--
		}
	}
	if page.IsTruncated {
		return previous, true
	}
	return "", true
}
