// Package sigv4 signs and verifies S3 requests with AWS Signature Version 4, and decodes aws-chunked
// bodies. It does not depend on an HTTP library. With a cached signing key, verifying a request
// does not allocate unless it contains percent-encoded text.
package sigv4

import (
	"cmp"
	"fmt"
	"net/url"
	"slices"
	"strings"
)

// Values of the x-amz-content-sha256 header, other than the hex SHA-256 of a non-empty body.
const (
	EmptyPayloadHash         = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"
	UnsignedPayload          = "UNSIGNED-PAYLOAD"
	StreamingUnsignedTrailer = "STREAMING-UNSIGNED-PAYLOAD-TRAILER"
	StreamingSigned          = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD"
	StreamingSignedTrailer   = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER"
)

// TimeFormat is the layout of the x-amz-date header. The time must be in UTC.
const TimeFormat = "20060102T150405Z"

const (
	algorithm         = "AWS4-HMAC-SHA256"
	dateLength        = len("20060102")
	payloadHashHeader = "x-amz-content-sha256"
	timestampHeader   = "x-amz-date"
)

// Field is a header, whose Name is in lower case, or a decoded query parameter. It is an alias of an
// unnamed type, so that a slice of another package's identical type needs no conversion.
type Field = struct{ Name, Value string }

// Request is the part of an HTTP request that a signature covers.
type Request struct {
	Method string
	// Path is percent-encoded, as in the request line.
	Path string
	// Query is decoded and sorted, as AppendQuery returns it.
	Query   []Field
	Headers []Field
}

// FindField returns the value of the first field with the given name.
func FindField(fields []Field, name string) (value string, found bool) {
	for index := range fields {
		if fields[index].Name == name {
			return fields[index].Value, true
		}
	}
	return "", false
}

// AppendQuery decodes a query string, in which "+" is a space, and appends its parameters to fields
// in canonical order.
func AppendQuery(fields []Field, query string) ([]Field, error) {
	start := len(fields)
	for parameter := range strings.SplitSeq(query, "&") {
		if parameter == "" {
			continue
		}
		encodedName, encodedValue, _ := strings.Cut(parameter, "=")
		name, nameErr := url.QueryUnescape(encodedName)
		value, valueErr := url.QueryUnescape(encodedValue)
		if err := cmp.Or(nameErr, valueErr); err != nil {
			return fields[:start], fmt.Errorf("query parameter %q: %w", encodedName, err)
		}
		fields = append(fields, Field{name, value})
	}
	slices.SortFunc(fields[start:], func(a, b Field) int {
		return cmp.Or(compareEscaped(a.Name, b.Name), compareEscaped(a.Value, b.Value))
	})
	return fields, nil
}

// compareEscaped orders two strings as their escaped forms are ordered: "%" sorts before every
// unreserved character.
func compareEscaped(a, b string) int {
	for index := range min(len(a), len(b)) {
		x, y := a[index], b[index]
		switch {
		case x == y:
		case isUnreserved[x] == isUnreserved[y]:
			return cmp.Compare(x, y)
		case isUnreserved[x]:
			return 1
		default:
			return -1
		}
	}
	return cmp.Compare(len(a), len(b))
}

var isUnreserved = func() (table [256]bool) {
	for _, character := range "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-._~" {
		table[character] = true
	}
	return table
}()

// AppendEscapedPath appends text with every byte percent-encoded except unreserved characters and "/".
func AppendEscapedPath(buffer []byte, text string) []byte { return appendEscaped(buffer, text, true) }

// AppendEscaped appends text with every byte percent-encoded except unreserved characters.
func AppendEscaped(buffer []byte, text string) []byte { return appendEscaped(buffer, text, false) }

func appendEscaped(buffer []byte, text string, keepSlash bool) []byte {
	const digits = "0123456789ABCDEF"
	start := 0
	for index := range len(text) {
		if character := text[index]; !isUnreserved[character] && (character != '/' || !keepSlash) {
			buffer = append(buffer, text[start:index]...)
			buffer = append(buffer, '%', digits[character>>4], digits[character&15])
			start = index + 1
		}
	}
	return append(buffer, text[start:]...)
}

// appendCanonicalPath decodes path once and encodes it canonically. S3 does not normalize paths.
func appendCanonicalPath(buffer []byte, path string) []byte {
	if strings.IndexByte(path, '%') >= 0 {
		decoded, err := url.PathUnescape(path)
		if err != nil {
			return append(buffer, path...)
		}
		path = decoded
	}
	return AppendEscapedPath(buffer, path)
}

func appendCanonicalQuery(buffer []byte, query []Field) []byte {
	start := len(buffer)
	for _, parameter := range query {
		if parameter.Name == signatureParameter {
			continue
		}
		if len(buffer) > start {
			buffer = append(buffer, '&')
		}
		buffer = append(AppendEscaped(buffer, parameter.Name), '=')
		buffer = AppendEscaped(buffer, parameter.Value)
	}
	return buffer
}

// appendCanonicalHeader appends one line with every value of the named header.
func appendCanonicalHeader(buffer []byte, headers []Field, name string) []byte {
	buffer = append(buffer, name...)
	separator := byte(':')
	for index := range headers {
		if headers[index].Name == name {
			buffer = appendCollapsed(append(buffer, separator), headers[index].Value)
			separator = ','
		}
	}
	if separator == ':' {
		buffer = append(buffer, ':')
	}
	return append(buffer, '\n')
}

// appendCollapsed appends value with each run of spaces replaced by one space.
func appendCollapsed(buffer []byte, value string) []byte {
	for {
		before, after, found := strings.Cut(value, "  ")
		buffer = append(buffer, before...)
		if !found {
			return buffer
		}
		buffer = append(buffer, ' ')
		value = strings.TrimLeft(after, " ")
	}
}

// appendCanonicalRequest appends the text whose hash is signed. With verbatimPath, the path is taken
// as it was sent.
func appendCanonicalRequest(buffer []byte, request *Request, signedHeaders, payloadHash string, verbatimPath bool) []byte {
	buffer = append(append(buffer, request.Method...), '\n')
	if verbatimPath {
		buffer = append(buffer, request.Path...)
	} else {
		buffer = appendCanonicalPath(buffer, request.Path)
	}
	buffer = append(appendCanonicalQuery(append(buffer, '\n'), request.Query), '\n')
	for name := range strings.SplitSeq(signedHeaders, ";") {
		buffer = appendCanonicalHeader(buffer, request.Headers, name)
	}
	buffer = append(append(buffer, '\n'), signedHeaders...)
	return append(append(buffer, '\n'), payloadHash...)
}
