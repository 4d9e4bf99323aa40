package s3

import (
	"net/http"
	"regexp"
	"strings"
)

// This file has the only responses that depend on the User-Agent. journal/decisions/client-defects.md says why each is sound.

var deltaCommitPattern = regexp.MustCompile(`(^|/)_delta_log/\d{20}\.json$`)

// isDeltaCommit reports whether a PutObject is a commit of deltalake. That library retries without a request ID, and
// commits the same actions again if its own first attempt makes the retry fail.
func (c *call) isDeltaCommit() bool {
	return c.getHeader("if-none-match") == "*" && c.getHeader("if-match") == "" &&
		strings.HasPrefix(c.getHeader("user-agent"), "object_store/") && deltaCommitPattern.MatchString(c.key)
}

// mustAbortFailure reports whether an error response must lack its last chunk. s3fs takes a directory whose listing
// gets a complete 5xx for an empty one, but raises an exception for an incomplete response. A request
// that fails before its authentication has no operation yet.
func (c *call) mustAbortFailure(status int) bool {
	listsDirectory := c.request.Method == http.MethodGet && c.key == "" && c.getParameter("delimiter") != ""
	return status >= http.StatusInternalServerError && status != http.StatusNotImplemented && listsDirectory &&
		strings.Contains(c.getHeader("user-agent"), "aiobotocore/") && c.exchange.CanRespondChunked()
}

// respondAborted sends body, and closes the connection without ending the response.
func (c *call) respondAborted(status int, body document) {
	c.exchange.AddHeader("Content-Type", xmlContentType)
	c.beginResponse(status, int64(len(body)))
	if c.exchange.RespondChunked(status) == nil {
		_ = c.exchange.SendChunk(body)
	}
}
