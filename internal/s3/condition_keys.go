package s3

import (
	"net/url"
	"strconv"
	"strings"

	"github.com/tyto-store/tyto/internal/access"
)

// FindConditionValue implements access.Environment.
func (c *call) FindConditionValue(key string) (string, access.Presence) {
	switch key {
	case "aws:securetransport":
		return strconv.FormatBool(c.server.config.TLS != nil), access.Present
	case "aws:sourceip":
		if address := c.exchange.GetRemoteAddress(); address.IsValid() {
			return address.String(), access.Present
		}
		return "", access.Absent
	case "aws:useragent":
		return c.findHeaderValue("user-agent")
	case "aws:referer":
		return c.findHeaderValue("referer")
	case "s3:authtype":
		if c.authorization.IsPresigned {
			return "REST-QUERY-STRING", access.Present
		}
		return "REST-HEADER", access.Present
	case "s3:x-amz-content-sha256":
		return c.authorization.PayloadHash, access.Present
	case "s3:objectcreationoperation":
		if c.operation.action != access.PutObject {
			return "", access.Absent
		}
		return strconv.FormatBool(c.operation.createsObject()), access.Present
	case "s3:delimiter", "s3:max-keys":
		if value, isSet := c.findParameter(key[len("s3:"):]); isSet && (value != "" || key == "s3:delimiter") {
			return value, access.Present
		}
		return "", access.Absent
	case "s3:x-amz-copy-source":
		// Every spelling of one source gives the same value.
		value, presence := c.findHeaderValue(copySourceHeader)
		encoded, _, _ := strings.Cut(value, "?versionId=")
		path, _ := url.QueryUnescape(encoded) // The operation refuses a source that cannot be decoded.
		return strings.TrimPrefix(path, "/"), presence
	case "s3:if-none-match", "s3:if-match":
		// Policies require these headers to forbid blind overwrites. In a write, S3 accepts only * in the first, and no * in the second.
		value, presence := c.findHeaderValue(key[len("s3:"):])
		isRefusedByS3 := key == "s3:if-match" && hasWildcard(value) || key == "s3:if-none-match" && comparesETag(value)
		if isRefusedByS3 && c.operation.action == access.PutObject {
			return "", access.Ambiguous
		}
		return value, presence
	}
	return c.findHeaderValue(strings.TrimPrefix(key, "s3:"))
}

// findHeaderValue treats an empty header as absent, like the operations.
func (c *call) findHeaderValue(name string) (value string, presence access.Presence) {
	count := 0
	for _, header := range c.exchange.Headers {
		if header.Name == name {
			count++
		}
	}
	value = c.getHeader(name)
	switch {
	case count > 1:
		return "", access.Ambiguous
	case value == "":
		return "", access.Absent
	}
	return value, access.Present
}
