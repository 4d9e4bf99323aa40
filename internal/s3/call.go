package s3

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"math"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/tyto-store/tyto/internal/access"
	"github.com/tyto-store/tyto/internal/httpserver"
	"github.com/tyto-store/tyto/internal/object"
	"github.com/tyto-store/tyto/internal/sigv4"
)

// maxRetainedScratchSize bounds the buffer that a pooled call keeps. It holds a listing of 1,000 keys.
const maxRetainedScratchSize = 512 << 10

// call is the state of one request. Calls are pooled, so nothing may refer to one after finish.
type call struct {
	server   *Server
	objects  object.Operations
	exchange *httpserver.Exchange
	// ctx of a read is never canceled: package object bounds each wait for the cluster without a timer per request.
	ctx       context.Context
	started   time.Time
	requestID [16]byte

	request       sigv4.Request
	authorization sigv4.Authorization
	principal     access.Principal
	permissions   permissions
	operation     *operation
	bucket, key   string
	// isControl is set for a request of the S3 Control API.
	isControl bool
	// hasCORSDecision is set once the response has any CORS headers that it gets.
	hasCORSDecision bool

	// signatureTime is the time at which the signature was verified.
	signatureTime time.Time
	// isAccessConfirmed is set once confirmAccess has nothing more to check.
	isAccessConfirmed bool

	// resultVersionID is the version that the request has read or written.
	resultVersionID string
	// attemptedDeletions has the keys that DeleteObjects has passed to the shards.
	attemptedDeletions []object.Deletion
	// issuedSession is the result of an STS operation.
	issuedSession *access.Session

	// caller is nil unless the request is a write.
	caller *writeCaller

	permit permit
	// bodyBuffer holds a small request body until finish.
	bodyBuffer *[]byte
	// bodyBudget is the limit that bodyBuffer counts against, with bodyAllocation.
	bodyBudget     *limit
	bodyAllocation allocation
	// scratch is for formatting one header value or the response body.
	scratch []byte
	// hasSentDeclaration is set once a long copy has begun its response.
	hasSentDeclaration bool

	status    int
	errorCode string
	// payloadSize is the size of the object or part in the request, if known. sentBytes is that of the response body.
	payloadSize, sentBytes int64
	// isStreamed is set if the HTTP server counts sentBytes while it sends them.
	isStreamed bool
}

func (c *call) start(server *Server, exchange *httpserver.Exchange) {
	*c = call{
		server: server, objects: server.config.Objects, exchange: exchange, ctx: context.Background(),
		started: time.Now(), operation: unknownOperation, scratch: c.scratch, permissions: c.permissions,
		request: sigv4.Request{Method: exchange.Method, Path: exchange.Path, Headers: exchange.Headers, Query: c.request.Query[:0]},
	}
	c.scratch = binary.BigEndian.AppendUint64(c.scratch[:0], server.lastRequestID.Add(1))
	hex.Encode(c.requestID[:], c.scratch)
	c.addRequestIDHeader()
}

func (c *call) addRequestIDHeader() { c.exchange.AddHeaderBytes("x-amz-request-id", c.requestID[:]) }

// resetHeaders removes the headers that describe a result.
func (c *call) resetHeaders() {
	c.exchange.ClearHeaders()
	c.hasCORSDecision = false
	c.addRequestIDHeader()
}

// dispatch runs every check that needs no body, and then the operation. A handler either responds or
// returns an error before it has added a header.
func (c *call) dispatch() (err error) {
	if c.exchange.Err != nil {
		return c.exchange.Err
	}
	if c.request.Query, err = sigv4.AppendQuery(c.request.Query, c.exchange.Query); err != nil {
		return newError("InvalidURI", "The query string is not valid: %v.", err)
	}
	if err := c.parseTarget(); err != nil {
		return err
	}
	if c.request.Method == http.MethodOptions {
		return c.servePreflight()
	}
	if c.isSTSRequest() {
		return c.serveSTS()
	}
	if err := c.authenticate(); err != nil {
		return err
	}
	if err := c.route(); err != nil {
		return err
	}
	// Admission comes first, because a refusal reads the bucket's policy.
	if err := c.admit(); err != nil {
		return err
	}
	if err := c.checkHeaders(); err != nil {
		return c.refuseHeaders(err)
	}
	if err := c.authorize(); err != nil {
		return err
	}
	if !c.operation.isWrite() {
		return c.operation.handle(c)
	}
	parent := c.ctx
	if c.operation.isCopy {
		parent = c.server.copyContext
	}
	return c.runWrite(parent)
}

func (c *call) finish() {
	c.permit.release(false)
	c.releaseBodyBuffer()
	c.auditRequest()
	c.permissions.reset()
	c.attemptedDeletions = nil
	c.server.metrics.observe(c, time.Since(c.started))
	if cap(c.scratch) > maxRetainedScratchSize {
		c.scratch = nil
	}
}

// parseTarget sets the bucket and the key. The path is decoded once and never normalized.
func (c *call) parseTarget() error {
	path, isAbsolute := strings.CutPrefix(c.exchange.Path, "/")
	// The copy keeps a cached key from retaining the request's headers.
	path, err := url.PathUnescape(strings.Clone(path))
	if err != nil || !isAbsolute || !utf8.ValidString(path) {
		return newError("InvalidURI", "The path is not percent-encoded UTF-8.")
	}
	if c.isControlRequest() {
		return c.parseBucketARN(path[len(controlTagsPath)-1:])
	}
	if c.bucket = c.findHostBucket(); c.bucket != "" {
		c.key = path
	} else if c.bucket, c.key, _ = strings.Cut(path, "/"); c.bucket == "" && c.key != "" {
		return object.ErrInvalidBucketName
	}
	return nil
}

// findHostBucket returns the bucket of a virtual-hosted request. The longest matching domain counts.
func (c *call) findHostBucket() string {
	if len(c.server.config.Domains) == 0 {
		return ""
	}
	host := normalizeHost(c.getHeader("host"))
	bucket := ""
	for _, domain := range c.server.config.Domains {
		if host == domain {
			return ""
		}
		prefix, _ := strings.CutSuffix(host, domain)
		if name, found := strings.CutSuffix(prefix, "."); found && prefix != host && (bucket == "" || len(name) < len(bucket)) {
			bucket = name
		}
	}
	return strings.Clone(bucket)
}

func (c *call) findHeader(name string) (string, bool) {
	return sigv4.FindField(c.request.Headers, name)
}

func (c *call) getHeader(name string) string {
	value, _ := c.findHeader(name)
	return value
}

// joinHeader returns every value of a list-valued header, separated by commas.
func (c *call) joinHeader(name string) (joined string) {
	for _, header := range c.request.Headers {
		if header.Name != name {
			continue
		}
		if joined != "" {
			joined += ","
		}
		joined += header.Value
	}
	return joined
}

func (c *call) findParameter(name string) (string, bool) {
	return sigv4.FindField(c.request.Query, name)
}

func (c *call) getParameter(name string) string {
	value, _ := c.findParameter(name)
	return value
}

// parseCount parses the non-negative integer in a header or parameter. Empty text yields fallback.
func parseCount(name, text string, fallback int) (int, error) {
	if text == "" {
		return fallback, nil
	}
	count, err := strconv.ParseUint(text, 10, 31)
	if err != nil {
		return 0, object.NewArgumentError(name, text, "%s is %q; expected an integer from 0 to %d.", name, text, math.MaxInt32)
	}
	return int(count), nil
}

func (c *call) parseCountParameter(name string, fallback int) (int, error) {
	return parseCount(name, c.getParameter(name), fallback)
}

// beginResponse records the outcome. It leaves admission first, so a client that is slow to read its
// response holds nothing that another request needs.
func (c *call) beginResponse(status int, length int64) {
	c.permit.release(status < http.StatusInternalServerError)
	c.addCORSHeaders(status)
	c.status, c.sentBytes = status, length
}

// respond fails only by confirmAccess. A handler ends with it.
func (c *call) respond(status int, body []byte) error {
	if err := c.confirmAccess(); err != nil {
		return err
	}
	c.beginResponse(status, int64(len(body)))
	c.exchange.Respond(status, body)
	return nil
}
