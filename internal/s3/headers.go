package s3

import (
	"fmt"
	"mime"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/tyto-store/tyto/internal/ascii"
	"github.com/tyto-store/tyto/internal/httpserver"
	"github.com/tyto-store/tyto/internal/object"
)

const (
	// maxMetadataSize bounds the names, without their prefix, and the values of x-amz-meta-* headers.
	maxMetadataSize = 2 << 10
	// maxStoredHeaderSize bounds user metadata and content headers together.
	maxStoredHeaderSize = 8 << 10
	defaultContentType  = "binary/octet-stream"
	// binaryCharset labels user metadata that is not UTF-8. It has one character for each byte.
	binaryCharset = "ISO-8859-1"
)

// contentHeaders maps the request headers that are stored with an object to their names in responses.
var contentHeaders = map[string]string{
	"cache-control":       "Cache-Control",
	"content-disposition": "Content-Disposition",
	"content-encoding":    "Content-Encoding",
	"content-language":    "Content-Language",
	"content-type":        "Content-Type",
	"expires":             "Expires",
}

func init() {
	registerFeature(feature{
		headers: []headerRule{
			// Package sigv4 and the decoder of the body read these.
			{names: []string{"x-amz-date", "x-amz-content-sha256", "x-amz-decoded-content-length", "x-amz-trailer"}},
			// These describe the client, or permit something; they require nothing of the server.
			{names: []string{"x-amz-user-agent", "x-amz-api-version", "x-amz-te", "x-amz-cf-id", "x-amz-request-payer"}},
		},
	})
}

// parseStoredHeaders returns the storage class, the content headers and the user metadata of a request.
func (c *call) parseStoredHeaders() (stored object.Pairs, err error) {
	if stored, err = c.parseStorageClass(); err != nil {
		return nil, err
	}
	metadataSize := 0
	for _, header := range c.request.Headers {
		name, isContentHeader := contentHeaders[header.Name]
		if !isContentHeader && !strings.HasPrefix(header.Name, metadataPrefix) {
			continue
		}
		value := header.Value
		if strings.ContainsFunc(value, func(character rune) bool {
			return character < 0x80 && character != '\t' && unicode.IsControl(character)
		}) {
			return nil, object.NewArgumentError(header.Name, value, "The value of %s contains a control character.", header.Name)
		}
		if header.Name == "content-encoding" {
			value = removeChunkedEncoding(value)
		}
		if !isContentHeader {
			metadataSize += len(header.Name) - len(metadataPrefix) + getDecodedSize(value)
			stored = object.AppendPair(stored, header.Name, value)
		} else if value != "" && (name != "Content-Type" || value != defaultContentType) {
			stored = object.AppendPair(stored, name, value)
		}
	}
	if metadataSize > maxMetadataSize {
		return nil, newError("MetadataTooLarge", "The user metadata has %d bytes; the limit is %d.", metadataSize, maxMetadataSize).
			WithField("Size", metadataSize).WithField("MaxSizeAllowed", maxMetadataSize)
	}
	if len(stored) > maxStoredHeaderSize {
		return nil, newError("RequestHeaderSectionTooLarge", "The stored headers have %d bytes; the limit is %d.", len(stored), maxStoredHeaderSize).
			WithField("MaxSizeAllowed", maxStoredHeaderSize)
	}
	return stored, nil
}

// getDecodedSize undoes encodeStoredValue, so that a copy of a response's metadata has the size of the original.
func getDecodedSize(value string) int {
	if !strings.HasPrefix(value, "=?") {
		return len(value)
	}
	decoded, err := new(mime.WordDecoder).DecodeHeader(value)
	switch {
	case err != nil:
		return len(value)
	case strings.HasPrefix(value, "=?"+binaryCharset+"?"):
		return utf8.RuneCountInString(decoded)
	}
	return min(len(value), len(decoded))
}

// removeChunkedEncoding drops aws-chunked, which describes the transfer and not the object.
func removeChunkedEncoding(contentEncoding string) string {
	encodings := slices.DeleteFunc(strings.Split(contentEncoding, ","), func(encoding string) bool {
		return ascii.EqualFold(ascii.TrimSpace(encoding), "aws-chunked")
	})
	return ascii.TrimSpace(strings.Join(encodings, ","))
}

// addStoredHeaders adds an object's headers, except where a response-* parameter overrides them.
func (c *call) addStoredHeaders(stored object.Pairs) {
	var overridden []string
	for _, parameter := range c.request.Query {
		if name, isOverride := strings.CutPrefix(parameter.Name, "response-"); isOverride {
			overridden = append(overridden, contentHeaders[name])
			c.exchange.AddHeader(contentHeaders[name], parameter.Value)
		}
	}
	hasContentType := slices.Contains(overridden, "Content-Type")
	for name, value := range stored.All() {
		if overridden == nil || !slices.Contains(overridden, string(name)) {
			c.exchange.AddStoredHeader(name, encodeStoredValue(name, value))
			hasContentType = hasContentType || string(name) == "Content-Type"
		}
	}
	if !hasContentType {
		c.exchange.AddHeader("Content-Type", defaultContentType)
	}
}

// encodeStoredValue returns a header's value in ASCII, because some clients refuse a response with other bytes. As in S3, user
// metadata follows RFC 2047. That would hide the structure of a content header, whose other bytes are percent-encoded instead.
func encodeStoredValue(name, value []byte) []byte {
	if !slices.ContainsFunc(value, func(character byte) bool { return character >= utf8.RuneSelf }) {
		return value
	}
	if strings.HasPrefix(string(name), metadataPrefix) {
		charset := "UTF-8"
		if !utf8.Valid(value) {
			charset = binaryCharset
		}
		return []byte(mime.BEncoding.Encode(charset, string(value)))
	}
	var encoded []byte
	for _, character := range value {
		if character < utf8.RuneSelf {
			encoded = append(encoded, character)
		} else {
			encoded = fmt.Appendf(encoded, "%%%02X", character)
		}
	}
	return encoded
}

func (c *call) addOptionalHeader(name, value string) {
	if value != "" {
		c.exchange.AddHeader(name, value)
	}
}

func (c *call) addCountHeader(name string, count int) {
	c.scratch = strconv.AppendInt(c.scratch[:0], int64(count), 10)
	c.exchange.AddHeaderBytes(name, c.scratch)
}

func (c *call) addETagHeader(etag object.ETag) {
	c.scratch = etag.AppendQuoted(c.scratch[:0])
	c.exchange.AddHeaderBytes("ETag", c.scratch)
}

func (c *call) addLastModifiedHeader(modificationTime time.Time) {
	c.scratch = httpserver.AppendDate(c.scratch[:0], modificationTime)
	c.exchange.AddHeaderBytes("Last-Modified", c.scratch)
}
