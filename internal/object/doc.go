// Package object implements the semantics of the S3 operations, without HTTP, in terms of metadata
// records and extent bytes.
//
// A write stores and verifies its bytes first and commits the record last, so an interrupted or
// mismatching upload leaves the old version untouched. A read resolves the record once and reads the
// immutable bytes that it names, so a response never mixes versions.
//
// The package owns the request deadlines: a request that makes no progress fails with ErrUnavailable
// within five seconds, and a transfer that keeps progressing has no deadline. Time spent waiting for
// the client is not counted; the caller bounds it.
//
// A Service is safe for concurrent use. Byte slices in outputs are shared with caches and must not be
// modified. Byte slices in inputs are not used after the call returns; strings may be retained.
package object
