package object

import (
	"fmt"
	"slices"
)

// Error is a failure with an S3 error code. Every error that a Service returns wraps an *Error,
// except an error of the request body's reader, which is returned wrapped as it is.
type Error struct {
	// Code is the S3 error code, such as "NoSuchKey".
	Code string
	// Message is safe to show to the client.
	Message string
	// Fields are the further elements of the S3 error document, such as ActualObjectSize.
	Fields []ErrorField
	// DeleteMarker is set if a read has found one.
	DeleteMarker *DeleteMarker
	// cause is for logs only: it can name nodes and disks.
	cause error
}

// ErrorField is one element of an S3 error document.
type ErrorField = struct{ Name, Value string }

func (e *Error) Error() string {
	if e.cause != nil {
		return e.Code + ": " + e.Message + ": " + e.cause.Error()
	}
	return e.Code + ": " + e.Message
}

// Is reports whether target has the same code, so that errors.Is matches the sentinels below.
func (e *Error) Is(target error) bool {
	other, ok := target.(*Error)
	return ok && other.Code == e.Code
}

// Unwrap returns the storage error behind a server-side failure, or nil.
func (e *Error) Unwrap() error { return e.cause }

// WithField returns a copy of e with one more field, whose text is the default format of value.
func (e *Error) WithField(name string, value any) *Error {
	extended := *e
	extended.Fields = append(slices.Clip(e.Fields), ErrorField{name, fmt.Sprint(value)})
	return &extended
}

// NewArgumentError returns the ErrInvalidArgument for the named header or parameter and its value.
func NewArgumentError(name string, value any, format string, arguments ...any) *Error {
	return ErrInvalidArgument.withMessage(format, arguments...).WithField("ArgumentName", name).WithField("ArgumentValue", value)
}

// NewEntityTooLargeError returns the ErrEntityTooLarge for a payload of at least size bytes.
func NewEntityTooLargeError(size int64) *Error {
	return ErrEntityTooLarge.WithField("ProposedSize", size).WithField("MaxSizeAllowed", int64(MaxPayloadSize))
}

func (e *Error) withMessage(format string, arguments ...any) *Error {
	return &Error{Code: e.Code, Message: fmt.Sprintf(format, arguments...), Fields: e.Fields}
}

func (e *Error) withCause(cause error) *Error {
	return &Error{Code: e.Code, Message: e.Message, Fields: e.Fields, cause: cause}
}

// Definite outcomes: the request changed nothing.
var (
	ErrNotModified        = &Error{Code: "NotModified", Message: "The object has not been modified."}
	ErrNoSuchBucket       = &Error{Code: "NoSuchBucket", Message: "The bucket does not exist."}
	ErrNoSuchKey          = &Error{Code: "NoSuchKey", Message: "The key does not exist."}
	ErrNoSuchVersion      = &Error{Code: "NoSuchVersion", Message: "The version does not exist."}
	ErrVersionIsMarker    = &Error{Code: "MethodNotAllowed", Message: "The version is a delete marker, which can only be deleted."}
	ErrNoSuchUpload       = &Error{Code: "NoSuchUpload", Message: "The upload does not exist, or was completed or aborted."}
	ErrBucketExists       = &Error{Code: "BucketAlreadyOwnedByYou", Message: "The bucket already exists."}
	ErrBucketNotEmpty     = &Error{Code: "BucketNotEmpty", Message: "The bucket is not empty."}
	ErrPreconditionFailed = &Error{Code: "PreconditionFailed", Message: "A precondition of the request does not hold."}
	ErrConflict           = &Error{Code: "ConditionalRequestConflict", Message: "Concurrent requests kept changing the key; retry the request."}
	ErrInvalidRange       = &Error{Code: "InvalidRange", Message: "The range starts beyond the end of the object."}
	ErrInvalidBucketName  = &Error{Code: "InvalidBucketName", Message: "The bucket name is not valid."}
	ErrKeyTooLong         = &Error{Code: "KeyTooLongError", Message: "The key is longer than 1024 bytes."}
	ErrInvalidArgument    = &Error{Code: "InvalidArgument", Message: "An argument is not valid."}
	ErrInvalidRequest     = &Error{Code: "InvalidRequest", Message: "The request is not valid."}
	ErrInvalidTag         = &Error{Code: "InvalidTag", Message: "A tag is not valid."}
	ErrInvalidPart        = &Error{Code: "InvalidPart", Message: "A part was not uploaded, or its ETag does not match."}
	ErrInvalidPartOrder   = &Error{Code: "InvalidPartOrder", Message: "The part numbers are not in ascending order."}
	ErrEntityTooSmall     = &Error{Code: "EntityTooSmall", Message: "A part other than the last is smaller than 5 MiB."}
	ErrEntityTooLarge     = &Error{Code: "EntityTooLarge", Message: "The payload is larger than 5 GiB."}
	ErrIncompleteBody     = &Error{Code: "IncompleteBody", Message: "The length of the body differs from the declared length."}
	ErrBadDigest          = &Error{Code: "BadDigest", Message: "The checksum does not match the received bytes."}

	ErrVersioningNotEnabled = &Error{Code: "InvalidBucketState", Message: "The request needs a bucket whose versioning is enabled."}
)

// Server-side failures. A write that fails with ErrUnavailable or ErrInternal may still take effect.
var (
	ErrUnavailable = &Error{Code: "ServiceUnavailable", Message: "Too few replicas are reachable; retry the request."}
	ErrOverloaded  = &Error{Code: "SlowDown", Message: "The cluster is overloaded; reduce the request rate."}
	ErrClusterFull = &Error{Code: "InsufficientStorage", Message: "The cluster has no free space; delete objects or add disks."}
	ErrInternal    = &Error{Code: "InternalError", Message: "The request failed in the storage layer."}
)
