package workload

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"

	"github.com/tyto-store/tyto/internal/history"
	"github.com/tyto-store/tyto/internal/sigv4"
)

// worker sends one request at a time over one connection, and checks each response.
type worker struct {
	connection
	run   *Runner
	index int
	// statistics is nil for requests that are not measured.
	statistics *statisticsShard

	// scheduled is the time from which the latency of the current operation counts.
	scheduled instant
	current   attempt

	nameBuffer []byte
	body       bytes.Buffer
	verifier   contentVerifier
	// lastETag is the ETag of the last successful read.
	lastETag etag
	// pendingDelete is the key that this worker deletes next.
	pendingDelete key
}

// attempt is the state of the operation in progress.
type attempt struct {
	kind      history.Kind
	historyID int
	during    interval
	status    int
	// failure is the label of the error, or empty.
	failure  string
	response history.Response
}

const notRecorded = -1

func (w *worker) getPath(k key) string {
	w.nameBuffer = k.appendName(append(append(w.nameBuffer[:0], w.run.bucketPath...), '/'))
	return string(w.nameBuffer)
}

// begin starts an operation. describe builds its history entry, and is nil if it has none.
func (w *worker) begin(kind history.Kind, describe func() history.Request) {
	w.current = attempt{kind: kind, historyID: notRecorded, response: history.Response{Outcome: history.Unknown}}
	if recorder := w.run.config.History; recorder != nil && describe != nil {
		request := describe()
		request.Client, request.Kind = w.index, kind
		w.current.historyID = recorder.Begin(request)
	}
	w.current.during.Call = w.run.getTime()
}

func (w *worker) isRecorded() bool { return w.current.historyID != notRecorded }

// failOnError marks the operation as failed if err, a network error, is set. It reports whether it is.
func (w *worker) failOnError(err error) bool {
	if err != nil {
		w.close()
		w.current.failure = describeNetworkError(err)
	}
	return err != nil
}

// receiveHeader sends the pending output and reports whether a response header arrived.
func (w *worker) receiveHeader() bool {
	status, err := w.exchange()
	w.current.status, w.current.during.Return = status, w.run.getTime()
	return !w.failOnError(err)
}

// receiveDocument reads the response body into w.body, and reports whether all of it arrived.
func (w *worker) receiveDocument() bool {
	w.body.Reset()
	_, err := w.readBody(&w.body)
	return !w.failOnError(err)
}

// failWithStatus marks the operation as failed by the S3 error in w.body.
func (w *worker) failWithStatus() {
	code, _ := findElement(w.body.Bytes(), "<Code>")
	w.current.failure = string(bytes.TrimSpace(fmt.Appendf(nil, "%d %.64s", w.current.status, code)))
}

// finish ends the operation, which moved payloadSize bytes, and reports whether the server answered it.
func (w *worker) finish(payloadSize int64) bool {
	now, config := w.run.getTime(), &w.run.config
	if w.isRecorded() {
		config.History.End(w.current.historyID, w.current.response)
	}
	if w.statistics != nil {
		w.statistics.record(w.endpoint.index, &w.current, payloadSize, now-w.scheduled)
	}
	if config.OnResult != nil {
		config.OnResult(Result{
			Endpoint: w.endpoint.index, Kind: w.current.kind, Status: w.current.status, Failure: w.current.failure,
			Sent: w.run.start.Add(w.current.during.Call), Finished: w.run.start.Add(now),
		})
	}
	return w.current.failure == ""
}

// reportIfWrong records err, if it is set, as a wrong answer about subject.
func (w *worker) reportIfWrong(subject key, err error) {
	if err != nil {
		w.run.addWrongAnswer(fmt.Errorf("%s %s through %s, status %d, at %v: %w",
			w.current.kind, subject, w.endpoint.host, w.current.status, w.current.during.Call, err))
	}
}

// requestFollowUp asks for a read of a key that was just written, through another endpoint and
// sometimes through another client too. A full queue drops the request.
func (w *worker) requestFollowUp(k key) {
	endpoints := w.run.endpoints
	other := endpoints[(w.endpoint.index+1+rand.IntN(max(1, len(endpoints)-1)))%len(endpoints)]
	offer(other.followUps, k)
	if w.run.group != nil && rand.IntN(8) == 0 {
		offer(w.run.group.announcements, keyReference{k.space.id, k.index})
	}
}

// offer sends value unless that would block.
func offer[T any](channel chan<- T, value T) {
	select {
	case channel <- value:
	default:
	}
}

// createBucket succeeds also if the bucket exists.
func (w *worker) createBucket() bool {
	w.begin(history.Put, nil)
	w.startRequest(&request{method: http.MethodPut, path: w.run.bucketPath, payloadHash: sigv4.EmptyPayloadHash})
	if w.receiveHeader() && w.receiveDocument() && w.current.status != http.StatusOK && w.current.status != http.StatusConflict {
		w.failWithStatus()
	}
	return w.finish(0)
}

// enableEncryption makes SSE-S3 the bucket's default.
func (w *worker) enableEncryption() bool {
	const document = "<ServerSideEncryptionConfiguration><Rule><ApplyServerSideEncryptionByDefault><SSEAlgorithm>AES256</SSEAlgorithm>" +
		"</ApplyServerSideEncryptionByDefault></Rule></ServerSideEncryptionConfiguration>"
	w.begin(history.Put, nil)
	if w.sendDocument(request{method: http.MethodPut, path: w.run.bucketPath, query: []sigv4.Field{{Name: "encryption"}}}, document) && w.current.status != http.StatusOK {
		w.failWithStatus()
	}
	return w.finish(0)
}

// findElement returns the text after the first occurrence of an XML start tag, and the input after
// that text. It returns nil twice if there is none. Unlike encoding/xml, it does not allocate.
func findElement(document []byte, startTag string) (text, rest []byte) {
	// Searching for "<", the most frequent byte, would stop at every tag.
	for offset := 1; offset < len(document); offset++ {
		index := bytes.Index(document[offset:], []byte(startTag[1:]))
		if index < 0 {
			break
		}
		if offset += index; document[offset-1] == '<' {
			rest = document[offset+len(startTag)-1:]
			length := max(0, bytes.IndexByte(rest, '<'))
			return rest[:length], rest[length:]
		}
	}
	return nil, nil
}

// parseNumber returns -1 unless text is a decimal number.
func parseNumber(text []byte) int64 {
	number, err := strconv.ParseUint(string(text), 10, 63)
	if err != nil {
		return -1
	}
	return int64(number)
}
