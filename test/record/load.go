//go:build linux

package main

import (
	"bytes"
	"crypto/md5"
	"encoding/base64"
	"encoding/binary"
	"encoding/xml"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// These bound the search of the linearizability check for one key.
const maxOpenWrites, maxUnknownWrites, maxOperationsPerKey = 5, 3, 2500

const maxOpenStepsPerNode = 16

// version is the state of a key. Content is 0 if the key is absent. In a result, 0 also means not observed.
type version struct {
	Content  int64 `json:",omitempty"`
	Metadata int64 `json:",omitempty"`
	Tag      int64 `json:",omitempty"`
}

// operation is one entry of the record.
type operation struct {
	Key, Kind     string
	Node, Status  int
	Start, End    float64
	Input, Result version
	// IfMatch is a content ID, or -1 for If-None-Match: *.
	IfMatch  int64  `json:",omitempty"`
	Modified int64  `json:",omitempty"`
	Error    string `json:",omitempty"`
	IsCut    bool   `json:",omitempty"`
	IsLarge  bool   `json:",omitempty"`
}

type content struct {
	id   int64
	size int
	etag string
}

type objectKey struct {
	name, class               string
	mutex                     sync.Mutex
	operations                []*operation
	openWrites, unknownWrites int
	lastRead                  operation
}

var (
	lastID                      atomic.Int64
	contentsByID, contentsByTag sync.Map
	keysMutex                   sync.Mutex
	allKeys                     []*objectKey
	keysByPrefix                = map[string][]*objectKey{}
	keysByName                  sync.Map
	activeKeys                  [32]atomic.Pointer[objectKey]
	copySource                  *content
	cleanupQueue                = make(chan *objectKey, 1<<20)
)

func generateBody(id int64, size int) []byte {
	var bodySeed [32]byte
	binary.LittleEndian.PutUint64(bodySeed[:], uint64(id))
	body := make([]byte, size)
	_, _ = rand.NewChaCha8(bodySeed).Read(body)
	return body
}

// createContent splits a multipart body after 5 MiB.
func createContent(size int, isMultipart bool) (created *content, parts [][]byte) {
	created = &content{id: lastID.Add(1), size: size}
	body := generateBody(created.id, size)
	parts, created.etag = [][]byte{body}, fmt.Sprintf(`"%x"`, md5.Sum(body))
	if isMultipart {
		parts = slices.Collect(slices.Chunk(body, 5<<20))
		var digests []byte
		for _, part := range parts {
			digest := md5.Sum(part)
			digests = append(digests, digest[:]...)
		}
		created.etag = fmt.Sprintf(`"%x-%d"`, md5.Sum(digests), len(parts))
	}
	contentsByID.Store(created.id, created)
	contentsByTag.Store(created.etag, created)
	return created, parts
}

func getContent(id int64) *content {
	found, _ := contentsByID.Load(id)
	return found.(*content)
}

func findContent(key, etag string) *content {
	found, isFound := contentsByTag.Load(etag)
	if !isFound {
		reportViolation("unknown ETag", "%s has %s at %.1f", key, etag, getTime())
		return &content{id: -1}
	}
	return found.(*content)
}

// createKey puts each 20 s of new keys under a new prefix, so that shards split and later merge.
func createKey(class string) *objectKey {
	directory := "shared"
	if class == "single" {
		directory = class
	}
	prefix := fmt.Sprintf("%s/%04d/", directory, int(getTime()/20))
	key := &objectKey{name: fmt.Sprintf("%s%04x-%s-%d", prefix, rand.IntN(1<<16), class, lastID.Add(1)), class: class}
	keysByName.Store(key.name, key)
	keysMutex.Lock()
	defer keysMutex.Unlock()
	allKeys, keysByPrefix[prefix] = append(allKeys, key), append(keysByPrefix[prefix], key)
	return key
}

func isUnknown(status int) bool { return status == statusBroken || status >= 500 && status != 501 }

func (k *objectKey) recordOperation(entry *operation, target *node, answer response) {
	entry.Key, entry.Node, entry.Status, entry.Start, entry.End = k.name, target.index, answer.status, answer.start, answer.end
	entry.Error, entry.IsCut = answer.errorText, answer.isBodyCut
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.operations = append(k.operations, entry)
	if entry.Result.Metadata != 0 {
		k.lastRead = *entry
	}
}

func (k *objectKey) getLastRead() operation {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.lastRead
}

func chooseSize(class string) int {
	switch draw := rand.IntN(1000); {
	case class == "large" && draw < 100:
		return 5<<20 + rand.IntN(3<<20)
	case class == "large":
		return 200<<10 + rand.IntN(1<<20)
	case draw < 20:
		return 60<<10 + rand.IntN(300<<10)
	default:
		return 16 + rand.IntN(4<<10)
	}
}

func (k *objectKey) writeObject(target *node, kind string) {
	k.mutex.Lock()
	isBlocked := k.openWrites >= maxOpenWrites || isListed(*skipRequests, kind)
	if !isBlocked {
		k.openWrites++
	}
	k.mutex.Unlock()
	if isBlocked {
		return
	}
	id, path := lastID.Add(1), "/lake/"+k.name
	entry := &operation{Kind: kind, Input: version{Metadata: id, Tag: id}, IsLarge: k.class == "large" || k.class == "layout"}
	attributes := map[string]string{"x-amz-meta-id": fmt.Sprint(id), "x-amz-tagging": fmt.Sprint("id=", id)}
	input := request{method: "PUT", path: path, headers: attributes}
	var parts [][]byte
	if kind == "put" || kind == "multipart" || strings.HasPrefix(kind, "invalid-put") {
		var created *content
		created, parts = createContent(chooseSize(k.class), kind == "multipart")
		entry.Input.Content, input.body = created.id, parts[0]
	}
	var answer response
	switch kind {
	case "delete":
		input = request{method: "DELETE", path: path, headers: map[string]string{}}
	case "copy":
		entry.Input.Content = copySource.id
		attributes["x-amz-copy-source"], attributes["x-amz-metadata-directive"], attributes["x-amz-tagging-directive"] = "/lake/source", "REPLACE", "REPLACE"
	case "self-copy", "self-copy-checksum":
		input.headers = map[string]string{"x-amz-meta-id": fmt.Sprint(id), "x-amz-copy-source": path, "x-amz-metadata-directive": "REPLACE"}
		if kind == "self-copy-checksum" {
			input.headers["x-amz-checksum-algorithm"] = "SHA256"
		}
	case "put-tags":
		input = request{method: "PUT", path: path, query: url.Values{"tagging": {""}},
			body: fmt.Appendf(nil, "<Tagging><TagSet><Tag><Key>id</Key><Value>%d</Value></Tag></TagSet></Tagging>", id)}
	case "invalid-put-digest":
		attributes["content-md5"] = base64.StdEncoding.EncodeToString(make([]byte, 16))
	case "invalid-put-checksum":
		attributes["x-amz-checksum-sha256"] = base64.StdEncoding.EncodeToString(make([]byte, 32))
	case "invalid-put-header":
		attributes["x-amz-unknown-feature"] = "1"
	case "invalid-put-signature":
		input.key = &accessKey{defaultKey.ID, "wrong"}
	case "invalid-put-truncated":
		input.isTruncated = true
	case "multipart":
		input, answer = uploadParts(target, path, attributes, parts, 1)
	}
	if slices.Contains([]string{"put", "multipart", "copy", "delete", "delete-objects"}, kind) && k.class != "single" {
		if seen, draw := k.getLastRead().Result.Content, rand.IntN(10); draw < 3 && seen > 0 {
			entry.IfMatch = seen
		} else if draw == 3 && !strings.HasPrefix(kind, "delete") {
			entry.IfMatch = -1
		}
	}
	if kind == "delete-objects" {
		condition := ""
		if entry.IfMatch > 0 {
			condition = "<ETag>" + getContent(entry.IfMatch).etag + "</ETag>"
		}
		input = createDeleteRequest("/lake", "<Object><Key>"+k.name+"</Key>"+condition+"</Object>")
	} else if entry.IfMatch > 0 {
		input.headers["if-match"] = getContent(entry.IfMatch).etag
	} else if entry.IfMatch < 0 {
		input.headers["if-none-match"] = "*"
	}
	if answer.status != 0 {
		entry.Kind = "upload-part"
	} else if answer = sendRequest(target, input); answer.status == 500 && answer.errorText == "PreconditionFailed" {
		answer.status = 412 // An Error element under status 200.
	} else if answer.status == 500 && answer.errorText == "NoSuchKey" {
		answer.status = 404
	} else if answer.status == 500 && answer.errorText == "ConditionalRequestConflict" {
		answer.status = 409
	}
	if kind == "multipart" && input.query != nil && answer.status != 200 && answer.status < 500 && answer.status != statusBroken {
		sendRequest(target, request{method: "DELETE", path: path, query: input.query})
	}
	if kind == "put" && answer.status == 200 && answer.headers.Get("ETag") != getContent(entry.Input.Content).etag {
		reportViolation("ETag of a PUT", "%s: %s", k.name, answer.headers.Get("ETag"))
	}
	k.recordOperation(entry, target, answer)
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if isUnknown(answer.status) && isWrite(entry.Kind) {
		k.unknownWrites++
	} else {
		k.openWrites--
	}
}

func createDeleteRequest(path, objects string) request {
	body := []byte("<Delete>" + objects + "</Delete>")
	digest := md5.Sum(body)
	return request{method: "POST", path: path, query: url.Values{"delete": {""}}, body: body,
		headers: map[string]string{"content-md5": base64.StdEncoding.EncodeToString(digest[:])}}
}

// uploadParts returns the completion request, and the response of a step that failed.
func uploadParts(target *node, path string, attributes map[string]string, parts [][]byte, repeatCount int) (completion request, failure response) {
	completion = request{method: "POST", path: path, headers: map[string]string{}, body: []byte("<CompleteMultipartUpload>")}
	answer := sendRequest(target, request{method: "POST", path: path, query: url.Values{"uploads": {""}}, headers: attributes})
	var upload struct{ UploadId string }
	if answer.status != 200 || xml.Unmarshal(answer.body, &upload) != nil {
		return completion, answer
	}
	completion.query = url.Values{"uploadId": {upload.UploadId}}
	for index, part := range parts {
		number := fmt.Sprint(2*index + 1)
		for range repeatCount {
			if answer = sendRequest(target, request{method: "PUT", path: path, body: part, query: url.Values{"uploadId": {upload.UploadId}, "partNumber": {number}}}); answer.status != 200 {
				return completion, answer
			}
		}
		completion.body = fmt.Appendf(completion.body, "<Part><PartNumber>%s</PartNumber><ETag>%s</ETag></Part>", number, answer.headers.Get("ETag"))
	}
	completion.body = append(completion.body, "</CompleteMultipartUpload>"...)
	return completion, response{}
}

func (k *objectKey) readObject(target *node, kind string) *operation {
	entry, seen := &operation{Kind: kind, IsLarge: k.class == "large" || k.class == "layout"}, k.getLastRead()
	input := request{method: "GET", path: "/lake/" + k.name, headers: map[string]string{}}
	if seen.Result.Content <= 0 && strings.HasPrefix(kind, "get-if") || isListed(*skipRequests, kind) {
		entry.Kind = "get"
	}
	first, last := 0, 1<<30
	switch entry.Kind {
	case "head":
		input.method = "HEAD"
	case "get-range":
		first = rand.IntN(16)
		if entry.IsLarge {
			first = rand.IntN(200 << 10)
		}
		last = first + rand.IntN(1<<rand.IntN(23))
		input.headers["range"] = fmt.Sprintf("bytes=%d-%d", first, last)
	case "get-slow":
		input.readDelaySeconds = 25
	case "get-tags":
		input.query = url.Values{"tagging": {""}}
	case "get-if-match", "get-if-none-match":
		entry.Input, input.headers[kind[len("get-"):]] = seen.Result, getContent(seen.Result.Content).etag
	case "get-if-modified-since":
		entry.Input, input.headers["if-modified-since"] = seen.Result, time.Unix(seen.Modified, 0).UTC().Format(http.TimeFormat)
	}
	answer := sendRequest(target, input)
	if answer.status == 200 && entry.Kind == "get-tags" {
		var tags struct {
			Value int64 `xml:"TagSet>Tag>Value"`
		}
		if _ = xml.Unmarshal(answer.body, &tags); answer.isBodyCut {
			answer.status = statusBroken
		}
		entry.Result.Tag = max(tags.Value, 1) // ID 1 is not a tag of any key.
	} else if answer.status == 200 || answer.status == 206 {
		found := findContent(k.name, answer.headers.Get("ETag"))
		entry.Result.Content = found.id
		entry.Result.Metadata, _ = strconv.ParseInt(answer.headers.Get("x-amz-meta-id"), 10, 64)
		entry.Result.Metadata = max(entry.Result.Metadata, 1)
		modified, _ := http.ParseTime(answer.headers.Get("Last-Modified"))
		entry.Modified = modified.Unix()
		if input.method == "GET" && found.id > 0 {
			expected := generateBody(found.id, min(found.size, last+1))[min(first, found.size):]
			if !bytes.HasPrefix(expected, answer.body) || !answer.isBodyCut && len(expected) != len(answer.body) {
				reportViolation("wrong bytes", "%s on %s at %.1f: %d bytes, expected %d", k.name, target, answer.start, len(answer.body), len(expected))
			}
		}
	}
	k.recordOperation(entry, target, answer)
	return entry
}

// listObjects records one page as a read of at most sampleSize of the candidates that it covers.
// It returns the start of the next page, and whether the request succeeded.
func listObjects(target *node, prefix, startAfter string, maxKeys int, candidates []*objectKey, sampleSize int) (next string, isSuccess bool) {
	answer := sendRequest(target, request{method: "GET", path: "/lake",
		query: url.Values{"list-type": {"2"}, "prefix": {prefix}, "start-after": {startAfter}, "max-keys": {fmt.Sprint(maxKeys)}}})
	var page struct {
		IsTruncated bool
		Contents    []struct {
			Key, ETag    string
			Size         int
			LastModified time.Time
		}
	}
	if answer.status != 200 || answer.isBodyCut {
		if len(candidates) > 0 && answer.status != 200 {
			candidates[0].recordOperation(&operation{Kind: "list"}, target, answer)
		}
		return "", false
	}
	if err := xml.Unmarshal(answer.body, &page); err != nil || len(page.Contents) > maxKeys || page.IsTruncated && len(page.Contents) == 0 {
		reportViolation("listing", "%d entries, max-keys %d, truncated %v: %v", len(page.Contents), maxKeys, page.IsTruncated, err)
	}
	entries, previous := map[string]*operation{}, startAfter
	for _, item := range page.Contents {
		found := findContent(item.Key, item.ETag)
		if _, isKnown := keysByName.Load(item.Key); !isKnown || item.Key <= previous || !strings.HasPrefix(item.Key, prefix) || item.Size != found.size {
			reportViolation("listing", "entry %+v after %q under %q", item, previous, prefix)
		}
		previous, entries[item.Key] = item.Key, &operation{Kind: "list", Result: version{Content: found.id}, Modified: item.LastModified.Unix()}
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

// getActiveKey replaces a key whose history is at its limit.
func getActiveKey(index int) *objectKey {
	key := activeKeys[index].Load()
	key.mutex.Lock()
	isExhausted := key.unknownWrites >= maxUnknownWrites || len(key.operations) > maxOperationsPerKey
	key.mutex.Unlock()
	if isExhausted && activeKeys[index].CompareAndSwap(key, createKey(key.class)) && rand.IntN(4) > 0 {
		cleanupQueue <- key
	}
	return activeKeys[index].Load()
}

func chooseKind(kinds string) string {
	fields := strings.Fields(kinds)
	return fields[rand.IntN(len(fields))]
}

func runClient() {
	var steps sync.WaitGroup
	defer steps.Wait()
	target := chooseNode()
	for ; !isStopping.Load(); sleepSeconds(0.012) {
		// For 8 s in every 30 s only a few requests are sent, so that shards merge and then split again.
		for int(getTime())%30 >= 22 && rand.IntN(300) > 0 {
			sleepSeconds(0.1)
		}
		if rand.IntN(8) == 0 {
			target = chooseNode()
		}
		// A client does not wait long for a step, so a paused node does not stop the load on the others.
		stepTarget, done := target, make(chan struct{})
		if stepTarget.openStepCount.Load() >= maxOpenStepsPerNode {
			target = chooseNode()
			continue
		}
		stepTarget.openStepCount.Add(1)
		steps.Go(func() { runClientStep(stepTarget); stepTarget.openStepCount.Add(-1); close(done) })
		select {
		case <-done:
		case <-time.After(300 * time.Millisecond):
		}
	}
}

func runClientStep(target *node) {
	key := getActiveKey(rand.IntN(len(activeKeys)))
	// A cached key is written about once in two seconds, which lets gateways lease it.
	writeShare := map[string]float64{"hot": 0.35, "copied": 0.35, "cached": 0.006, "large": 0.004}[key.class]
	switch draw := rand.Float64(); {
	case rand.IntN(12) == 0:
		runSingleKeyStep(target)
	case draw < writeShare && key.class == "copied":
		// A checksum copy changes a multipart ETag, which the model does not represent.
		key.writeObject(target, chooseKind("put put put put delete put-tags self-copy self-copy-checksum"))
	case draw < writeShare && rand.IntN(30) == 0:
		key.writeObject(target, "invalid-put-"+chooseKind("digest checksum header signature truncated"))
	case draw < writeShare:
		key.writeObject(target, chooseKind("put put put put put put multipart copy delete delete-objects put-tags self-copy"))
	case key.class == "large" && draw < 0.9:
		key.readObject(target, "head")
	case draw > 0.97:
		var candidates []*objectKey
		for index := range activeKeys {
			candidates = append(candidates, activeKeys[index].Load())
		}
		listObjects(target, "shared/", key.name[:len("shared/0000/")+rand.IntN(2)], 1+rand.IntN(200), candidates, 8)
	default:
		key.readObject(target, chooseKind("get get get get get head get-range get-tags get-if-match get-if-none-match get-if-modified-since"))
	}
}

// runSingleKeyStep writes keys once, deletes most of them later to cause compaction, and reads keys of any age.
func runSingleKeyStep(target *node) {
	keysMutex.Lock()
	old := allKeys[rand.IntN(len(allKeys))]
	prefix := old.name[:len("single/0000/")]
	candidates := keysByPrefix[prefix]
	keysMutex.Unlock()
	switch draw := rand.IntN(20); {
	case draw < 4:
		key := createKey("single")
		if key.writeObject(target, chooseKind("put put put multipart")); rand.IntN(3) > 0 {
			cleanupQueue <- key
		}
	case draw < 9 && len(cleanupQueue) > 500:
		select {
		case key := <-cleanupQueue:
			key.writeObject(target, "delete")
		default:
		}
	case draw == 9:
		listObjects(target, prefix, old.name[:len(prefix)+1], 1+rand.IntN(100), candidates, 10)
	default:
		old.readObject(target, "get")
	}
}

// runSlowDownloads deletes an object while a client has stalled in its download. The object has enough parts
// for the layout table. Each part is uploaded three times, so compaction moves the live bytes.
func runSlowDownloads() {
	for ; !isStopping.Load(); sleepSeconds(1) {
		key, id, target := createKey("layout"), lastID.Add(1), chooseNode()
		created, parts := createContent(42<<20, true)
		completion, failure := uploadParts(target, "/lake/"+key.name, map[string]string{"x-amz-meta-id": fmt.Sprint(id)}, parts, 3)
		if failure.status != 0 {
			key.recordOperation(&operation{Kind: "upload-part", IsLarge: true}, target, failure)
			if completion.query != nil {
				sendRequest(chooseNode(), request{method: "DELETE", path: completion.path, query: completion.query})
			}
			sleepSeconds(10)
			continue
		}
		sleepSeconds(40 * rand.Float64())
		key.recordOperation(&operation{Kind: "multipart", IsLarge: true, Input: version{created.id, id, 1}}, target, sendRequest(target, completion))
		for range rand.IntN(30) {
			key.readObject(chooseNode(), "get-range")
			sleepSeconds(1)
		}
		deleted := make(chan struct{})
		go func() { sleepSeconds(1); key.writeObject(chooseNode(), "delete"); close(deleted) }()
		key.readObject(chooseNode(), "get-slow")
		<-deleted
	}
}

func startLoad(clients *sync.WaitGroup) {
	var parts [][]byte
	copySource, parts = createContent(9000, false)
	if answer := sendRequest(nodes[0], request{method: "PUT", path: "/lake/source", body: parts[0]}); answer.status != 200 {
		requireSuccess(fmt.Errorf("PUT of the copy source: status %d", answer.status))
	}
	for index := range activeKeys {
		activeKeys[index].Store(createKey([]string{"hot", "cached", "cached", "copied", "hot", "cached", "cached", "large"}[index%8]))
	}
	for range *clientCount {
		clients.Go(runClient)
	}
	if !isListed(*skipRequests, "get-slow") {
		clients.Go(runSlowDownloads)
	}
	for name, scenario := range scenarios {
		if !isListed(*skipRequests, name) {
			clients.Go(func() {
				for ; !isStopping.Load(); sleepSeconds(1) {
					scenario()
				}
			})
		}
	}
}
