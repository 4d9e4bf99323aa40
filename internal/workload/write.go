package workload

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"hash"
	"hash/crc32"
	"html"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/tyto-store/tyto/internal/history"
	"github.com/tyto-store/tyto/internal/sigv4"
)

// sendSize is the most body bytes that a worker holds in memory.
const sendSize = 128 * kibibyte

func newWriteID() uint64 { return rand.Uint64() | 1 }

// payload is the body of a PUT or of a part, with the digests that must be known before it is sent.
type payload struct {
	writeID uint64
	// start is the offset in the object.
	start, size int64
	md5         etag
	// sha256 is set for PayloadSHA256 and crc32 for PayloadTrailer, both as header values.
	sha256, crc32 string
}

// appendContent appends up to sendSize bytes of p from offset.
func (w *worker) appendContent(buffer []byte, p *payload, offset int64) []byte {
	start, length := len(buffer), int(min(sendSize, p.size-offset))
	buffer = slices.Grow(buffer, length)[:start+length]
	w.run.pool.fill(buffer[start:], p.writeID, p.start+offset)
	return buffer
}

// countParts returns the number of parts in which an object is uploaded, or 0 for a plain PUT.
func (r *Runner) countParts(size int64) int {
	if partSize := r.definition.partSize; partSize > 0 && size > partSize {
		return int((size + partSize - 1) / partSize)
	} else if r.config.Multipart {
		return 1
	}
	return 0
}

// newPayloads returns the bodies of a new version, and its ETag.
func (w *worker) newPayloads(size int64, partCount int) ([]payload, etag) {
	parts, writeID := make([]payload, max(partCount, 1)), newWriteID()
	var digests []byte
	for index := range parts {
		start, end := int64(index)*w.run.definition.partSize, size
		if index < len(parts)-1 {
			end = start + w.run.definition.partSize
		}
		parts[index] = w.newPayload(writeID, start, end-start)
		if usesCustomerKey {
			parts[index].md5 = etag(customerSecret.MaskDigest(parts[index].md5[:]))
		}
		digests = append(digests, parts[index].md5[:]...)
	}
	if partCount == 0 {
		return parts, parts[0].md5
	}
	return parts, md5.Sum(digests)
}

func (w *worker) newPayload(writeID uint64, start, size int64) payload {
	p, mode := payload{writeID: writeID, start: start, size: size}, w.run.config.Payload
	md5Hash := md5.New()
	var sha256Hash hash.Hash
	if mode == PayloadSHA256 {
		sha256Hash = sha256.New()
	}
	var checksum uint32
	for offset := int64(0); offset < size; offset += sendSize {
		w.output = w.appendContent(w.output[:0], &p, offset)
		md5Hash.Write(w.output)
		switch mode {
		case PayloadSHA256:
			sha256Hash.Write(w.output)
		case PayloadTrailer:
			checksum = crc32.Update(checksum, crc32.IEEETable, w.output)
		}
	}
	md5Hash.Sum(p.md5[:0])
	switch mode {
	case PayloadSHA256:
		p.sha256 = hex.EncodeToString(sha256Hash.Sum(nil))
	case PayloadTrailer:
		p.crc32 = base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, checksum))
	}
	return p
}

// sendPayload sends r with the body p, and reports whether a whole response arrived.
func (w *worker) sendPayload(r request, p *payload) bool {
	var prefix, suffix string
	r.payloadHash = sigv4.UnsignedPayload
	if p.sha256 != "" {
		r.payloadHash = p.sha256
	} else if p.crc32 != "" {
		r.payloadHash = sigv4.StreamingUnsignedTrailer
		prefix, suffix = strconv.FormatInt(p.size, 16)+"\r\n", "\r\n0\r\nx-amz-checksum-crc32:"+p.crc32+"\r\n\r\n"
		r.headers = slices.Concat([]sigv4.Field{{Name: "content-encoding", Value: "aws-chunked"}}, r.headers, []sigv4.Field{
			{Name: "x-amz-decoded-content-length", Value: strconv.FormatInt(p.size, 10)},
			{Name: "x-amz-trailer", Value: "x-amz-checksum-crc32"},
		})
	}
	r.contentLength = int64(len(prefix)+len(suffix)) + p.size
	w.startRequest(&r)
	w.output = append(w.output, prefix...)
	for offset := int64(0); offset < p.size; offset += sendSize {
		if offset > 0 && w.failOnError(w.flush()) {
			return false
		}
		w.output = w.appendContent(w.output, p, offset)
	}
	w.output = append(w.output, suffix...)
	return w.receiveHeader() && w.receiveDocument()
}

// sendDocument sends r with a small signed body, and reports whether a whole response arrived.
func (w *worker) sendDocument(r request, document string) bool {
	r.payloadHash, r.contentLength = sigv4.EmptyPayloadHash, int64(len(document))
	if document != "" {
		digest := sha256.Sum256([]byte(document))
		r.payloadHash = hex.EncodeToString(digest[:])
	}
	w.startRequest(&r)
	w.output = append(w.output, document...)
	return w.receiveHeader() && w.receiveDocument()
}

// sendMultipart uploads parts in turn, and reports whether a whole response to the completion arrived.
func (w *worker) sendMultipart(r request, parts []payload) bool {
	succeeded := func(isReceived bool) bool {
		if isReceived && w.current.status != http.StatusOK {
			w.failWithStatus()
		}
		return w.current.failure == ""
	}
	create := request{method: http.MethodPost, path: r.path, query: []sigv4.Field{{Name: "uploads"}}}
	if parts[0].crc32 != "" {
		create.headers = []sigv4.Field{{Name: "x-amz-checksum-algorithm", Value: "CRC32"}}
	}
	if !succeeded(w.sendDocument(create, "")) {
		return false
	}
	uploadID, _ := findElement(w.body.Bytes(), "<UploadId>")
	query := []sigv4.Field{{Name: "partNumber"}, {Name: "uploadId", Value: html.UnescapeString(string(uploadID))}}
	var partList strings.Builder
	for index, part := range parts {
		query[0].Value = strconv.Itoa(index + 1)
		if !succeeded(w.sendPayload(request{method: http.MethodPut, path: r.path, query: query}, &part)) {
			return false
		}
		fmt.Fprintf(&partList, "<Part><PartNumber>%d</PartNumber><ETag>%s</ETag>", index+1, part.md5.formatHeader(0))
		if part.crc32 != "" {
			fmt.Fprintf(&partList, "<ChecksumCRC32>%s</ChecksumCRC32>", part.crc32)
		}
		partList.WriteString("</Part>")
	}
	r.method, r.query = http.MethodPost, query[1:]
	isReceived := w.sendDocument(r, "<CompleteMultipartUpload>"+partList.String()+"</CompleteMultipartUpload>")
	// S3 may report a failed completion in the body of a 200.
	if isReceived && w.current.status == http.StatusOK && bytes.Contains(w.body.Bytes(), []byte("<Error>")) {
		w.failWithStatus()
		return false
	}
	return isReceived
}

// putObject writes a new version of k, and reports whether the server acknowledged it.
func (w *worker) putObject(k key, size int64, c condition) bool {
	partCount := w.run.countParts(size)
	parts, expectedETag := w.newPayloads(size, partCount)
	put := write{id: parts[0].writeID, etag: expectedETag, size: size, condition: c}
	r := request{method: http.MethodPut, path: w.getPath(k)}
	if c.ifAbsent {
		r.headers = []sigv4.Field{{Name: "if-none-match", Value: "*"}}
	} else if c.ifMatch != (etag{}) {
		// Ceph 16 answers 412 to every quoted ETag here.
		r.headers = []sigv4.Field{{Name: "if-match", Value: strings.Trim(c.ifMatch.formatHeader(partCount), `"`)}}
	}
	w.beginWrite(history.Put, k, &put)
	var isReceived bool
	var actualETag etag
	if partCount > 0 {
		isReceived = w.sendMultipart(r, parts)
		text, _ := findElement(w.body.Bytes(), "<ETag>")
		actualETag = parseETag(text)
	} else {
		isReceived = w.sendPayload(r, &parts[0])
		actualETag = w.response.etag
	}
	isAcknowledged := w.endWrite(k, &put, isReceived)
	if isAcknowledged && actualETag != put.etag {
		w.reportIfWrong(k, fmt.Errorf("%w: the ETag is %s, expected %s", errCorrupt, actualETag, put.etag))
	}
	if !isAcknowledged {
		size = 0
	}
	w.finish(size)
	return isAcknowledged
}

// deleteObject reports whether the server acknowledged the deletion of k.
func (w *worker) deleteObject(k key) bool {
	deletion := write{id: newWriteID(), size: absentSize}
	w.beginWrite(history.Delete, k, &deletion)
	w.endWrite(k, &deletion, w.sendDocument(request{method: http.MethodDelete, path: w.getPath(k)}, ""))
	return w.finish(0)
}

func (w *worker) beginWrite(kind history.Kind, k key, pending *write) {
	w.begin(kind, func() history.Request {
		request := history.Request{Key: k.String(), IfAbsent: pending.ifAbsent}
		if kind == history.Put {
			request.Value = pending.etag.String()
		}
		if pending.ifMatch != (etag{}) {
			request.IfMatch = pending.ifMatch.String()
		}
		return request
	})
	// No read that is still in flight, here or on another client, was called before the horizon.
	call := w.current.during.Call
	k.getChecker().beginWrite(pending, call, call-3*max(w.timeout, DefaultTimeout))
}

// endWrite reports whether the response acknowledges the write. A 4xx must mean that the
// write had no effect, and after a 5xx the outcome is unknown.
func (w *worker) endWrite(k key, finished *write, isReceived bool) bool {
	checker, status, during, outcome := k.getChecker(), w.current.status, w.current.during, &w.current.response.Outcome
	switch {
	case !isReceived:
		checker.abandonWrite(finished)
		return false
	case status == http.StatusOK || status == http.StatusNoContent:
		*outcome = history.OK
		w.reportIfWrong(k, checker.acknowledgeWrite(finished, during))
		return true
	case status == http.StatusPreconditionFailed:
		*outcome = history.PreconditionFailed
	case status == http.StatusNotFound && finished.ifMatch != (etag{}):
		w.observe(k, absentObservation)
	case status >= http.StatusInternalServerError:
		w.failWithStatus()
		checker.abandonWrite(finished)
		return false
	default:
		*outcome = history.Rejected
		w.failWithStatus()
	}
	w.reportIfWrong(k, checker.refuseWrite(finished, during, status == http.StatusPreconditionFailed))
	return false
}
