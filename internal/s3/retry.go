package s3

import (
	"strconv"
	"strings"

	"github.com/tyto-store/tyto/internal/ascii"
	"github.com/tyto-store/tyto/internal/object"
)

// parseAttempt reads the two headers with which the AWS SDKs number the attempts of a request. It ignores them in a
// presigned request, whose URL and signed headers any number of clients can hold.
func (c *call) parseAttempt() object.Attempt {
	invocationID := c.getHeader("amz-sdk-invocation-id")
	if invocationID == "" || c.authorization.IsPresigned {
		return object.Attempt{}
	}
	for field := range strings.SplitSeq(c.getHeader("amz-sdk-request"), ";") {
		if text, isAttempt := strings.CutPrefix(ascii.TrimSpace(field), "attempt="); isAttempt {
			number, err := strconv.Atoi(text)
			attempt := object.Attempt{AccessKeyID: c.principal.Key.Id, InvocationID: invocationID, IsRetry: err == nil && number > 1}
			if c.principal.Session != nil {
				attempt.SessionID = c.principal.Session.ID
			}
			return attempt
		}
	}
	return object.Attempt{}
}
