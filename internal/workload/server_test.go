package workload

import (
	"bufio"
	"bytes"
	"crypto/md5"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

// defect is one way in which a fakeServer breaks a promise.
type defect int

const (
	_ defect = iota
	// staleRead answers reads with the previous version.
	staleRead
	staleListing
	ignoredDelete
	// partialBody stores all but the last byte, under the ETag of the whole body.
	partialBody
	corruptByte
	shiftedRange
	ignoredCondition
	falsePreconditionFailure
	lostWrites
	// failAfterWrite applies every other write and then answers 503, which breaks no promise.
	failAfterWrite
	unavailable
)

type fakeObject struct {
	body     []byte
	etag     string
	previous *fakeObject
}

// fakeServer is an in-memory S3 service that is linearizable unless it has a defect.
type fakeServer struct {
	mutex      sync.Mutex
	defect     defect
	objects    map[string]*fakeObject
	parts      map[string][][]byte
	writeCount int
}

// startFakeServer returns a server with three endpoints, and a small configuration for it.
func startFakeServer(t *testing.T, workload string) (*fakeServer, Config) {
	server := &fakeServer{objects: map[string]*fakeObject{}, parts: map[string][][]byte{}}
	config := Config{AccessKey: "access", SecretKey: "secret", Workload: workload, Objects: 120, Connections: 6, Writers: 3, WriteRate: 500}
	for range 3 {
		listener := httptest.NewServer(server)
		t.Cleanup(listener.Close)
		config.Endpoints = append(config.Endpoints, listener.URL)
	}
	return server, config
}

func (s *fakeServer) setDefect(d defect) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.defect = d; d == lostWrites {
		clear(s.objects)
	}
}

func (s *fakeServer) ServeHTTP(writer http.ResponseWriter, r *http.Request) {
	var source io.Reader = r.Body
	if r.Header.Get("Content-Encoding") == "aws-chunked" {
		source = httputil.NewChunkedReader(bufio.NewReader(r.Body))
	}
	body, _ := io.ReadAll(source)
	response := httptest.NewRecorder()
	s.respond(response, r, body)
	maps.Copy(writer.Header(), response.Header())
	writer.WriteHeader(response.Code)
	_, _ = writer.Write(response.Body.Bytes())
}

func (s *fakeServer) respond(writer http.ResponseWriter, r *http.Request, body []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, name, _ := strings.Cut(r.URL.Path[1:], "/")
	switch query := r.URL.Query(); {
	case s.defect == unavailable:
		http.Error(writer, "<Error><Code>SlowDown</Code></Error>", http.StatusServiceUnavailable)
	case query.Has("list-type"):
		s.listObjects(writer, query.Get("prefix"), query.Get("start-after"), query.Has("delimiter"))
	case name == "":
	case query.Has("uploads"):
		s.writeCount++
		fmt.Fprintf(writer, "<Result><UploadId>%d</UploadId></Result>", s.writeCount)
	case query.Has("partNumber"):
		s.parts[query.Get("uploadId")] = append(s.parts[query.Get("uploadId")], body)
	case query.Has("uploadId"):
		parts, digests := s.parts[query.Get("uploadId")], md5.New()
		for _, part := range parts {
			digest := md5.Sum(part)
			digests.Write(digest[:])
		}
		s.putObject(writer, r, name, &fakeObject{body: bytes.Join(parts, nil), etag: fmt.Sprintf(`"%x-%d"`, digests.Sum(nil), len(parts))})
	case r.Method == http.MethodPut:
		s.putObject(writer, r, name, &fakeObject{body: body, etag: fmt.Sprintf(`"%x"`, md5.Sum(body))})
	case r.Method == http.MethodDelete:
		if s.defect != ignoredDelete {
			delete(s.objects, name)
		}
		writer.WriteHeader(http.StatusNoContent)
	default:
		s.getObject(writer, r, name)
	}
}

func (s *fakeServer) putObject(writer http.ResponseWriter, r *http.Request, name string, object *fakeObject) {
	current, ifMatch, ifAbsent := s.objects[name], r.Header.Get("If-Match"), r.Header.Get("If-None-Match") == "*"
	conditionFails := (ifAbsent && current != nil) || (ifMatch != "" && (current == nil || current.etag != `"`+ifMatch+`"`))
	if (conditionFails && s.defect != ignoredCondition) || (ifMatch != "" && s.defect == falsePreconditionFailure) {
		writer.WriteHeader(http.StatusPreconditionFailed)
		return
	}
	if s.defect == partialBody {
		object.body = object.body[:len(object.body)-1]
	}
	if current != nil {
		object.previous = &fakeObject{body: current.body, etag: current.etag}
	}
	s.objects[name] = object
	if s.writeCount++; s.defect == failAfterWrite && s.writeCount%2 == 0 {
		writer.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	writer.Header().Set("ETag", object.etag)
	fmt.Fprintf(writer, "<Result><ETag>%s</ETag></Result>", object.etag)
}

func (s *fakeServer) getObject(writer http.ResponseWriter, r *http.Request, name string) {
	object := s.objects[name]
	if object != nil && object.previous != nil && s.defect == staleRead {
		object = object.previous
	}
	if object == nil {
		http.NotFound(writer, r)
		return
	}
	body := object.body
	if s.defect == corruptByte {
		body = bytes.Clone(body)
		body[len(body)-1] ^= 1
	} else if s.defect == shiftedRange && r.Header.Get("Range") != "" {
		body = append([]byte{0}, body[:len(body)-1]...)
	}
	writer.Header().Set("ETag", object.etag)
	http.ServeContent(writer, r, "", time.Time{}, bytes.NewReader(body))
}

func (s *fakeServer) listObjects(writer io.Writer, prefix, startAfter string, hasDelimiter bool) {
	var entries []string
	for _, name := range slices.Sorted(maps.Keys(s.objects)) {
		object := s.objects[name]
		if s.defect == staleListing && object.previous != nil {
			object = object.previous
		}
		switch {
		case !strings.HasPrefix(name, prefix) || name <= startAfter:
		case hasDelimiter:
			entries = append(entries, "<CommonPrefixes><Prefix>"+name[:strings.LastIndex(name, "/")+1]+"</Prefix></CommonPrefixes>")
		default:
			entries = append(entries, fmt.Sprintf("<Contents><Key>%s</Key><ETag>%s</ETag><Size>%d</Size></Contents>",
				name, strings.ReplaceAll(object.etag, `"`, "&quot;"), len(object.body)))
		}
	}
	// A short page exercises truncation with few objects.
	const maxEntries = 110
	entries = slices.Compact(entries)
	fmt.Fprintf(writer, "<ListBucketResult><Prefix>%s</Prefix><IsTruncated>%t</IsTruncated>%s</ListBucketResult>",
		prefix, len(entries) > maxEntries, strings.Join(entries[:min(len(entries), maxEntries)], ""))
}
