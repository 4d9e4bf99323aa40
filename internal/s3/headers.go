package s3

import (
	"net/http"
	"net/mail"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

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

// parseStoredHeaders returns the content headers and the user metadata of a request.
func (c *call) parseStoredHeaders() (stored object.Pairs, err error) {
	metadataSize := 0
	for index, header := range c.request.Headers {
		name, isContentHeader := contentHeaders[header.Name]
		if !isContentHeader && !strings.HasPrefix(header.Name, metadataPrefix) {
			continue
		}
		if slices.ContainsFunc(c.request.Headers[:index], func(earlier httpserver.Header) bool { return earlier.Name == header.Name }) {
			continue
		}
		value := c.joinHeader(header.Name)
		if strings.ContainsFunc(value, func(character rune) bool {
			return character < 0x80 && character != '\t' && unicode.IsControl(character)
		}) {
			return nil, object.NewArgumentError(header.Name, value, "The value of %s contains a control character.", header.Name)
		}
		if header.Name == "content-encoding" {
			value = removeChunkedEncoding(value)
		}
		if !isContentHeader {
			metadataSize += len(header.Name) - len(metadataPrefix) + len(value)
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
			c.exchange.AddStoredHeader(name, value)
			hasContentType = hasContentType || string(name) == "Content-Type"
		}
	}
	if !hasContentType {
		c.exchange.AddHeader("Content-Type", defaultContentType)
	}
}

// conditionHeaders names the four headers of one set of preconditions.
type conditionHeaders struct{ ifMatch, ifNoneMatch, ifModifiedSince, ifUnmodifiedSince string }

var (
	targetConditionHeaders = conditionHeaders{"if-match", "if-none-match", "if-modified-since", "if-unmodified-since"}
	sourceConditionHeaders = conditionHeaders{
		"x-amz-copy-source-if-match", "x-amz-copy-source-if-none-match",
		"x-amz-copy-source-if-modified-since", "x-amz-copy-source-if-unmodified-since",
	}
)

func (c *call) parseConditions(names *conditionHeaders) object.Conditions {
	return object.Conditions{
		IfMatch:           c.joinHeader(names.ifMatch),
		IfNoneMatch:       c.joinHeader(names.ifNoneMatch),
		IfModifiedSince:   parseDate(c.getHeader(names.ifModifiedSince)),
		IfUnmodifiedSince: parseDate(c.getHeader(names.ifUnmodifiedSince)),
	}
}

// dateEndPattern matches UTC, a numeric offset, or the year of the asctime format. Package time would read any other
// zone name as UTC, unless it is the node's own.
var dateEndPattern = regexp.MustCompile(`:\d\d (GMT|UTC|[+-]?\d{4})$`)

// parseDate returns the zero time, which is no condition, only for an invalid date. Like the recipients that
// RFC 9110 recommends, it also accepts the dates of RFC 5322, such as one with a one-digit day.
func parseDate(text string) time.Time {
	if text == "" || !dateEndPattern.MatchString(text) {
		return time.Time{}
	}
	date, err := http.ParseTime(text)
	if err != nil {
		date, err = mail.ParseDate(text)
	}
	if err == nil && date.IsZero() {
		return date.Add(time.Nanosecond)
	}
	return date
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
