//go:build linux

package main

import (
	"encoding/base64"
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
	// KeyTime is the time before which the key had no bytes.
	KeyTime float64 `json:"-"`
}

type objectKey struct {
	name, class               string
	creationTime              float64
	mutex                     sync.Mutex
	operations                []*operation
	openWrites, unknownWrites int
	lastRead                  operation
}

var (
	lastID       atomic.Int64
	keysMutex    sync.Mutex
	allKeys      []*objectKey
	keysByPrefix = map[string][]*objectKey{}
	keysByName   sync.Map
	activeKeys   [32]atomic.Pointer[objectKey]
	copySource   *content
	cleanupQueue = make(chan *objectKey, 1<<20)
)

// createKey puts each 20 s of new keys under a new prefix, so that shards split and later merge.
func createKey(class string) *objectKey {
	directory := "shared"
	if class == "single" || class == "archive" {
		directory = "single"
	}
	prefix := fmt.Sprintf("%s/%04d/", directory, int(getTime()/20))
	key := &objectKey{name: fmt.Sprintf("%s%04x-%s-%d", prefix, rand.IntN(1<<16), class, lastID.Add(1)), class: class, creationTime: getTime()}
	keysByName.Store(key.name, key)
	keysMutex.Lock()
	defer keysMutex.Unlock()
	allKeys, keysByPrefix[prefix] = append(allKeys, key), append(keysByPrefix[prefix], key)
	return key
}

func isUnknown(status int) bool { return status == statusBroken || status >= 500 && status != 501 }

func (o *operation) setAnswer(key string, target *node, answer response) {
	o.Key, o.Node, o.Status, o.Start, o.End = key, target.index, answer.status, answer.start, answer.end
	o.Error, o.IsCut = answer.errorText, answer.isBodyCut
}

func (k *objectKey) isLarge() bool {
	return k.class == "large" || k.class == "layout" || k.class == "archive"
}

func (k *objectKey) recordOperation(entry *operation, target *node, answer response) {
	entry.setAnswer(k.name, target, answer)
	entry.KeyTime = k.creationTime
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
	case class == "large" && draw < 100, class == "archive" && draw < 20:
		return 5<<20 + rand.IntN(3<<20)
	case class == "large", class == "archive":
		return 200<<10 + rand.IntN(1<<20)
	case draw < 20:
		return 60<<10 + rand.IntN(300<<10)
	default:
		return 32 + rand.IntN(4<<10)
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
	entry := &operation{Kind: kind, Input: version{Metadata: id, Tag: id}, IsLarge: k.isLarge()}
	attributes := createAttributes(id)
	attributes["x-amz-tagging"] = fmt.Sprint("id=", id)
	input := request{method: "PUT", path: path, headers: attributes}
	var parts [][]byte
	if kind == "put" || kind == "multipart" || strings.HasPrefix(kind, "invalid-put") {
		var created *content
		created, parts = createContent(chooseSize(k.class), kind == "multipart")
		entry.Input.Content, input.body = created.id, parts[0]
		created.requestEncryption(attributes)
	}
	var answer response
	switch kind {
	case "delete":
		input = request{method: "DELETE", path: path, headers: map[string]string{}}
	case "copy":
		entry.Input.Content = copySource.id
		attributes["x-amz-copy-source"], attributes["x-amz-metadata-directive"], attributes["x-amz-tagging-directive"] = "/lake/source", "REPLACE", "REPLACE"
	case "self-copy", "self-copy-checksum":
		input.headers = createAttributes(id)
		input.headers["x-amz-copy-source"], input.headers["x-amz-metadata-directive"] = path, "REPLACE"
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
		input.key = &accessKey{ID: defaultKey.ID, Secret: "wrong"}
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
		promiseBytes.reportViolation("the PUT of %s returned the ETag %s", k.name, answer.headers.Get("ETag"))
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
	entry, seen := &operation{Kind: kind, IsLarge: k.isLarge()}, k.getLastRead()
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
		verifyStorageClass(answer, entry.Result.Metadata)
		modified, _ := http.ParseTime(answer.headers.Get("Last-Modified"))
		entry.Modified = modified.Unix()
		if input.method == "GET" {
			found.verifyAnswer(answer, first, last)
		}
	}
	k.recordOperation(entry, target, answer)
	return entry
}
