package workload

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"github.com/tyto-store/tyto/internal/history"
	"github.com/tyto-store/tyto/internal/sigv4"
)

// readOptions selects a variant of a read. The zero value is a GET of the whole object.
type readOptions struct {
	isHead      bool
	ifNoneMatch etag
	// ifMatch applies only to a data file that is not overwritten, so a 412 counts as an error.
	ifMatch etag
	// A positive length selects a range, which must lie inside the object. With isSuffix, the range
	// ends the object and is requested by its length only.
	offset, length int64
	isSuffix       bool
}

func (o *readOptions) formatRange() string {
	buffer := append(make([]byte, 0, 48), "bytes="...)
	if o.isSuffix {
		return string(strconv.AppendInt(append(buffer, '-'), o.length, 10))
	}
	return string(o.appendBounds(buffer))
}

func (o *readOptions) appendBounds(buffer []byte) []byte {
	return strconv.AppendInt(append(strconv.AppendInt(buffer, o.offset, 10), '-'), o.offset+o.length-1, 10)
}

// readObject sends a GET or a HEAD, and reports whether the server answered it.
func (w *worker) readObject(k key, options readOptions) bool {
	var headers [3]sigv4.Field
	kind, r := history.Get, request{method: http.MethodGet, path: w.getPath(k), headers: headers[:0], payloadHash: sigv4.EmptyPayloadHash}
	if options.isHead {
		kind, r.method = history.Head, http.MethodHead
	}
	if options.ifMatch != (etag{}) {
		partCount := w.run.countParts(w.run.data.sizes.getSize(k.index))
		r.headers = append(r.headers, sigv4.Field{Name: "if-match", Value: options.ifMatch.formatHeader(partCount)})
	}
	if options.ifNoneMatch != (etag{}) {
		r.headers = append(r.headers, sigv4.Field{Name: "if-none-match", Value: options.ifNoneMatch.formatHeader(w.run.countParts(0))})
	}
	if options.length > 0 {
		r.headers = append(r.headers, sigv4.Field{Name: "range", Value: options.formatRange()})
	}
	w.startRequest(&r)
	w.begin(kind, func() history.Request { return history.Request{Key: k.String()} })
	if !w.receiveHeader() {
		return w.finish(0)
	}
	switch status := w.current.status; {
	case status == http.StatusOK || status == http.StatusPartialContent:
		return w.finish(w.receiveObject(k, &options))
	case !w.receiveDocument():
	case status == http.StatusNotFound:
		w.observe(k, absentObservation)
	case status == http.StatusNotModified:
		w.observe(k, observation{ETag: options.ifNoneMatch, Size: unknownSize})
	case status == http.StatusRequestedRangeNotSatisfiable:
		w.reportIfWrong(k, fmt.Errorf("%w: range %s was refused", errPartial, options.formatRange()))
	default:
		w.failWithStatus()
	}
	return w.finish(0)
}

// observe checks what a GET or a HEAD returned. It returns the write ID of the version, or 0.
func (w *worker) observe(k key, actual observation) uint64 {
	w.lastETag = actual.ETag
	if actual.Size == absentSize {
		w.current.response.Outcome = history.NotFound
	} else if w.isRecorded() {
		w.current.response = history.Response{Outcome: history.OK, Value: actual.ETag.String()}
	}
	if k.space.isRemote {
		w.run.group.addObservation(k, actual, w.current.during.Call)
		return actual.WriteID
	}
	writeID, err := k.getChecker().checkRead(actual, w.current.during)
	w.reportIfWrong(k, err)
	return writeID
}

// receiveObject checks a response with an object, and returns the length of its body.
func (w *worker) receiveObject(k key, options *readOptions) int64 {
	actual := observation{ETag: w.response.etag, Size: w.response.contentLength}
	expectedLength := actual.Size
	if options.length > 0 {
		expectedLength, actual.Size = options.length, w.checkContentRange(k, options)
	}
	if actual.ETag == options.ifNoneMatch && actual.ETag != (etag{}) {
		w.reportIfWrong(k, fmt.Errorf("%w: If-None-Match %s returned that version", errCondition, actual.ETag))
	}
	if actual.ETag != options.ifMatch && options.ifMatch != (etag{}) {
		w.reportIfWrong(k, fmt.Errorf("%w: If-Match %s returned version %s", errCondition, options.ifMatch, actual.ETag))
	}
	if k.space.isRemote && !options.isHead && actual.Size >= stampSize {
		stamp, err := w.reader.Peek(stampSize)
		if w.failOnError(err) {
			return 0
		}
		actual.WriteID = binary.LittleEndian.Uint64(stamp)
	}
	w.verifier = contentVerifier{pool: w.run.pool, writeID: w.observe(k, actual), offset: options.offset}
	var destination io.Writer = &w.verifier
	if w.verifier.writeID == 0 {
		destination = io.Discard
	}
	length, err := w.readBody(destination)
	if w.verifier.isCorrupt {
		w.reportIfWrong(k, fmt.Errorf("%w: version %s differs in the block at offset %d", errCorrupt, actual.ETag, w.verifier.offset))
	}
	// An aborted connection is an error that the client sees, and not a wrong answer.
	if w.failOnError(err) || options.isHead {
		return 0
	}
	if expectedLength == unknownSize {
		actual.Size = length
		w.observe(k, actual)
	} else if length != expectedLength {
		w.reportIfWrong(k, fmt.Errorf("%w: the body has %d bytes, expected %d", errPartial, length, expectedLength))
	}
	return length
}

// checkContentRange returns the object size that the response states.
func (w *worker) checkContentRange(k key, options *readOptions) int64 {
	header := w.response.contentRange
	bounds, total, _ := bytes.Cut(header, []byte("/"))
	expected := options.appendBounds(append(make([]byte, 0, 48), "bytes "...))
	size := parseNumber(total)
	if w.current.status != http.StatusPartialContent || !bytes.Equal(bounds, expected) || size < 0 {
		w.reportIfWrong(k, fmt.Errorf("%w: Content-Range is %q, expected %q", errPartial, header, string(expected)))
		return unknownSize
	}
	return size
}
