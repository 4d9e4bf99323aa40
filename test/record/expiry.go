//go:build linux

package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/url"
	"slices"
	"sync"
	"time"
)

const (
	expiryBucket, versionedExpiryBucket = "/expiry", "/versioned-expiry"
	lifecycleDaySeconds                 = 10
	// expirySeconds is the age in every rule.
	expirySeconds = 2 * lifecycleDaySeconds
	// datingErrorSeconds is how early a version can be dated: by a gateway whose clock is behind, and by truncation.
	datingErrorSeconds = 2
	neverExpires       = math.MaxFloat32
)

func formatRule(filter, action string) string {
	return "<Rule><Status>Enabled</Status><Filter>" + filter + "</Filter>" + action + "</Rule>"
}

func createExpiryBuckets() {
	const expiration = "<Expiration><Days>2</Days></Expiration>"
	setRules := func(bucket, rules string) func() bool {
		return func() bool {
			return configureBucket(bucket, "lifecycle", "<LifecycleConfiguration>"+rules+"</LifecycleConfiguration>")
		}
	}
	createBucket(expiryBucket, setRules(expiryBucket, formatRule("<Prefix>all/</Prefix>", expiration)+
		formatRule("<And><Prefix>tagged/</Prefix><Tag><Key>expire</Key><Value>yes</Value></Tag></And>", expiration)+
		formatRule("<And><Prefix>sized/</Prefix><ObjectSizeGreaterThan>4</ObjectSizeGreaterThan></And>", expiration)+
		formatRule("<Prefix>uploads/</Prefix>", "<AbortIncompleteMultipartUpload><DaysAfterInitiation>2</DaysAfterInitiation></AbortIncompleteMultipartUpload>")))
	createBucket(versionedExpiryBucket, func() bool { return setVersioning(versionedExpiryBucket, "Enabled") }, setRules(versionedExpiryBucket,
		formatRule("<Prefix>current/</Prefix>", expiration)+
			formatRule("<Prefix>markers/</Prefix>", "<Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>")+
			formatRule("<Prefix>noncurrent/</Prefix>", "<NoncurrentVersionExpiration><NoncurrentDays>2</NoncurrentDays><NewerNoncurrentVersions>1</NewerNoncurrentVersions></NoncurrentVersionExpiration>")))
}

type presenceRead struct {
	Start, End float64
	IsPresent  bool
}

// expiringItem is an object, a version, a marker or an upload, from its acknowledgment on.
type expiringItem struct {
	Path         string
	Query        url.Values
	CreationTime float64
	// Deadline is the earliest time at which a rule may delete it.
	Deadline float64
	Reads    []presenceRead
}

var expiringItems struct {
	sync.Mutex
	list []*expiringItem
}

func (i *expiringItem) readPresence() {
	// The ID of a marker gives 405.
	if answer := sendRequest(chooseNode(), request{method: "GET", path: i.Path, query: i.Query}); slices.Contains([]int{200, 404, 405}, answer.status) {
		i.Reads = append(i.Reads, presenceRead{answer.start, answer.end, answer.status != 404})
	}
}

func (i *expiringItem) isAbsent() bool { return len(i.Reads) > 0 && !i.Reads[len(i.Reads)-1].IsPresent }

// checkExpiryReads takes sequential reads.
func checkExpiryReads(item *expiringItem) {
	for index, read := range item.Reads {
		isRevived := index > 0 && read.IsPresent && !item.Reads[index-1].IsPresent
		if !promiseNoEarlyExpiry.verify(!isRevived && (read.IsPresent || read.End >= item.Deadline), "%s?%s with the deadline %.1f: read %d is %+v", item.Path, item.Query.Encode(), item.Deadline, index, read) {
			return
		}
	}
}

func checkExpired(item *expiringItem) {
	promiseExpiry.verify(item.isAbsent(), "%s?%s with the deadline %.1f exists at %.1f", item.Path, item.Query.Encode(), item.Deadline, getTime())
}

// expiryRound collects the items whose writes have succeeded.
type expiryRound struct{ items []*expiringItem }

// addItem adds the result of write, which expires expirySeconds after ageStart began, or never if that is nil.
func (r *expiryRound) addItem(write response, query url.Values, ageStart *response) {
	item := &expiringItem{Path: write.path, Query: query, CreationTime: write.start, Deadline: neverExpires}
	if ageStart != nil {
		item.Deadline = ageStart.start + expirySeconds - datingErrorSeconds
	}
	if write.isSuccess() {
		r.items = append(r.items, item)
	}
}

func selectVersion(write response) url.Values {
	return url.Values{"versionId": {write.headers.Get("x-amz-version-id")}}
}

func (r *expiryRound) writeItems(id int64) {
	put := func(bucket, prefix, body, tags string) response {
		return sendSimpleRequest("PUT", fmt.Sprint(bucket, prefix, id), body, map[string]string{"x-amz-tagging": tags})
	}
	for _, selected := range []response{put(expiryBucket, "/all/", "body", "a=b"), put(expiryBucket, "/tagged/a", "body", "expire=yes"), put(expiryBucket, "/sized/a", "large", "a=b")} {
		r.addItem(selected, nil, &selected)
	}
	for _, unselected := range []response{put(expiryBucket, "/all", "body", "expire=yes"), put(expiryBucket, "/tagged/b", "body", "expire=no"), put(expiryBucket, "/sized/b", "body", "a=b")} {
		r.addItem(unselected, nil, nil)
	}
	current := put(versionedExpiryBucket, "/current/", "body", "a=b")
	r.addItem(current, nil, &current)
	r.addItem(current, selectVersion(current), nil)
	var writes []response
	for len(writes) < 3 && (len(writes) == 0 || writes[len(writes)-1].isSuccess()) {
		writes = append(writes, put(versionedExpiryBucket, "/noncurrent/", "body", "a=b"))
	}
	if writes[len(writes)-1].isSuccess() {
		r.addItem(writes[0], selectVersion(writes[0]), &writes[1])
		r.addItem(writes[1], selectVersion(writes[1]), nil)
		r.addItem(writes[2], nil, nil)
	}
	if covered := put(versionedExpiryBucket, "/markers/a", "body", "a=b"); covered.isSuccess() {
		marker := sendSimpleRequest("DELETE", covered.path, "", nil)
		r.addItem(marker, selectVersion(marker), nil)
	}
	loneMarker := sendSimpleRequest("DELETE", fmt.Sprint(versionedExpiryBucket, "/markers/b", id), "", nil)
	r.addItem(loneMarker, selectVersion(loneMarker), &response{start: loneMarker.start - expirySeconds})
	uploadStart := response{status: 200, path: fmt.Sprint(expiryBucket, "/uploads/", id), start: getTime()}
	if completion, _ := uploadParts(chooseNode(), uploadStart.path, nil, [][]byte{[]byte("part")}, 1); completion.query != nil {
		r.addItem(uploadStart, completion.query, &uploadStart)
	}
}

// raceSweep overwrites an object or removes its tag at about the time of the sweep that would delete it.
func raceSweep(path string) (items []*expiringItem) {
	if !sendSimpleRequest("PUT", path, "old", map[string]string{"x-amz-tagging": "expire=yes"}).isSuccess() {
		return nil
	}
	sweepTime := time.Now().Add((expirySeconds + lifecycleDaySeconds) * time.Second).Truncate(lifecycleDaySeconds * time.Second)
	sleepSeconds(time.Until(sweepTime).Seconds() + 2*rand.Float64())
	var round expiryRound
	if rand.IntN(2) == 0 {
		round.addItem(sendRequest(chooseNode(), request{method: "DELETE", path: path, query: url.Values{"tagging": {""}}}), nil, nil)
	} else {
		round.addItem(sendSimpleRequest("PUT", path, "new", nil), nil, nil)
	}
	return round.items
}

func runExpiryRound() {
	var round expiryRound
	var races sync.WaitGroup
	keepItems := func(items []*expiringItem) {
		expiringItems.Lock()
		defer expiringItems.Unlock()
		expiringItems.list = append(expiringItems.list, items...)
	}
	for range 30 {
		races.Go(func() { keepItems(raceSweep(fmt.Sprint(expiryBucket, "/tagged/race-", lastID.Add(1)))) })
	}
	round.writeItems(lastID.Add(1))
	end := getTime() + expirySeconds + lifecycleDaySeconds + 3
	runConcurrently(round.items, len(round.items)+1, func(item *expiringItem) {
		for ; getTime() < end && !isStopping.Load(); sleepSeconds(1) {
			item.readPresence()
		}
	})
	keepItems(round.items)
	races.Wait()
}

// checkAllExpiry requires the deletion of each selected item that no stepped clock can have dated in the future.
func checkAllExpiry() {
	timeout := getTime() + 90
	runConcurrently(expiringItems.list, 32, func(item *expiringItem) {
		isDue := item.Deadline != neverExpires && !slices.ContainsFunc(episodes, func(fault *episode) bool {
			return item.CreationTime > fault.Start-expirySeconds && fault.ClockOffset > 0 && fault.End+fault.ClockOffset > timeout-90
		})
		waitUntil(timeout-getTime(), func() bool { item.readPresence(); return !isDue || item.isAbsent() })
		appendToRecord(item)
		if checkExpiryReads(item); isDue {
			checkExpired(item)
		}
	})
}
