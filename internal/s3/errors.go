package s3

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/tyto-store/tyto/internal/httpserver"
	"github.com/tyto-store/tyto/internal/object"
	"github.com/tyto-store/tyto/internal/sigv4"
)

var (
	errAccessDenied = newError("AccessDenied", "The grants and policies of the credentials do not allow this request.")
	errSlowDown     = newError("SlowDown", "The node is overloaded; reduce the request rate.")

	errTimeoutInOverload = newError("SlowDown", "The overloaded cluster did not answer in time; reduce the request rate. A write may still take effect.")
)

// statusByCode lists every error code whose status is not 400. registerFeature adds to it.
var statusByCode = map[string]int{
	"AccessDenied":               http.StatusForbidden,
	"InvalidAccessKeyId":         http.StatusForbidden,
	"QuotaExceeded":              http.StatusForbidden,
	"RequestTimeTooSkewed":       http.StatusForbidden,
	"SignatureDoesNotMatch":      http.StatusForbidden,
	"NoSuchBucket":               http.StatusNotFound,
	"NoSuchKey":                  http.StatusNotFound,
	"NoSuchUpload":               http.StatusNotFound,
	"MethodNotAllowed":           http.StatusMethodNotAllowed,
	"BucketAlreadyOwnedByYou":    http.StatusConflict,
	"BucketNotEmpty":             http.StatusConflict,
	"ConditionalRequestConflict": http.StatusConflict,
	"MissingContentLength":       http.StatusLengthRequired,
	"PreconditionFailed":         http.StatusPreconditionFailed,
	"InvalidRange":               http.StatusRequestedRangeNotSatisfiable,
	"InternalError":              http.StatusInternalServerError,
	"NotImplemented":             http.StatusNotImplemented,
	"ServiceUnavailable":         http.StatusServiceUnavailable,
	"SlowDown":                   http.StatusServiceUnavailable,
	"InsufficientStorage":        http.StatusInsufficientStorage,
}

var codeByProtocolError = map[error]string{
	httpserver.ErrMalformedRequest: "BadRequest",
	httpserver.ErrHeadTooLarge:     "RequestHeaderSectionTooLarge",
	sigv4.ErrAnonymous:             "AccessDenied",
	sigv4.ErrUnsupportedAlgorithm:  "InvalidRequest",
	sigv4.ErrMalformedHeader:       "AuthorizationHeaderMalformed",
	sigv4.ErrMalformedQuery:        "AuthorizationQueryParametersError",
	sigv4.ErrMissingTimestamp:      "AccessDenied",
	sigv4.ErrMissingPayloadHash:    "InvalidRequest",
	sigv4.ErrTimeSkewed:            "RequestTimeTooSkewed",
	sigv4.ErrExpired:               "AccessDenied",
	sigv4.ErrUnsignedHeader:        "AccessDenied",
	sigv4.ErrSignatureMismatch:     "SignatureDoesNotMatch",
	sigv4.ErrMalformedChunk:        "IncompleteBody",
}

func newError(code, format string, arguments ...any) *object.Error {
	return &object.Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func newNotImplementedError(format string, arguments ...any) *object.Error {
	return newError("NotImplemented", format+" is not implemented.", arguments...)
}

// classifyError returns the S3 form of err. An unclassified error is an InternalError, never a 4xx,
// because its request may have taken effect.
func classifyError(err error) *object.Error {
	if classified, isClassified := errors.AsType[*object.Error](err); isClassified {
		return classified
	}
	for sentinel, code := range codeByProtocolError {
		if errors.Is(err, sentinel) {
			return newError(code, "Refused: %v.", err)
		}
	}
	return object.ErrInternal
}

func (c *call) respondError(err error) {
	err = c.confirmFailure(err)
	classified := classifyError(err)
	// An overloaded leader and an unreachable one look alike, and the client should back off in both cases. The log has the cause.
	if classified.Is(object.ErrUnavailable) && classified.Message == object.ErrUnavailable.Message && c.server.readAdmission.overload.isShedding() {
		classified = errTimeoutInOverload
	}
	c.errorCode = classified.Code
	status, isListed := statusByCode[classified.Code]
	if !isListed {
		status = http.StatusBadRequest
	}
	if status >= http.StatusInternalServerError && status != http.StatusNotImplemented {
		c.logFailure(err)
	}
	if status == http.StatusServiceUnavailable {
		c.delayRefusal()
	}
	if c.operation.isSTS {
		c.respondSTSError(status, classified)
		return
	}
	c.addMarkerHeaders(classified)
	document := c.startDocument()
	if c.isControl {
		document = document.open("ErrorResponse")
	}
	document = document.open("Error")
	document = document.text("Code", classified.Code).text("Message", toXMLText(classified.Message))
	document = c.appendErrorFields(document, err, classified)
	document = append(document.open("RequestId"), c.requestID[:]...)
	// Request IDs count up from a random value, so their first half identifies the server process.
	document = append(document.close("RequestId").open("HostId"), c.requestID[:len(c.requestID)/2]...)
	if document = document.close("HostId").close("Error"); c.isControl {
		document = document.close("ErrorResponse")
	}
	if c.mustAbortFailure(status) {
		c.respondAborted(status, document)
	} else {
		_ = c.respondDocument(status, document)
	}
}

func (c *call) logFailure(err error) {
	limiter := c.server.errorLogLimiter
	if errors.Is(err, errSlowDown) {
		limiter = c.server.slowDownLogLimiter
	}
	if limiter.Allow() {
		c.server.config.Logger.Warn("S3 request failed", "request_id", string(c.requestID[:]),
			"operation", c.operation.name, "bucket", c.bucket, "key", c.key, "error", err)
	}
}
