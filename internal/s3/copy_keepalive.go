package s3

import (
	"bytes"
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/object"
)

const (
	// The AWS SDK for C++, which pyarrow uses, gives up after 3 s with less than one byte per second.
	keepaliveInterval = time.Second
	keepalivePadding  = "        "
)

var (
	errCopyRestarted = newError(object.ErrConflict.Code,
		"The source changed after the response had named the new version; retry the request.")
	errCopyMisreported = newError("ServiceUnavailable",
		"The copy has taken effect, but not with the version or the encryption that the response has named.")
)

// copyHeaders has the headers of a copy's response, which precede the commit if the transfer is long.
type copyHeaders struct {
	mutex sync.Mutex
	// expected is constant once isSent.
	expected object.WriteOutput
	isSent   bool
}

// replace reports whether the response has, or can still get, the headers of output.
func (h *copyHeaders) replace(output *object.WriteOutput) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !h.isSent {
		h.expected = *output
	}
	return h.expected.VersionID == output.VersionID && h.expected.SourceVersionID == output.SourceVersionID &&
		h.expected.Encryption == output.Encryption
}

// addTo does nothing after its first call.
func (h *copyHeaders) addTo(c *call) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !h.isSent {
		h.isSent = true
		c.addWrittenVersionHeader(&h.expected)
		c.addEncryptionHeaders(h.expected.Encryption)
		c.addVersionHeader(sourceVersionIDHeader, h.expected.SourceVersionID)
	}
}

// runCopy runs a copy from source, and adds its copyHeaders. Like S3, it answers a long transfer with status 200 at once and sends
// white space until the result is known, so that the client does not time out and start another copy.
func (c *call) runCopy(source *object.CopySource, copyBytes func(context.Context) (object.WriteOutput, error)) (object.WriteOutput, error) {
	ctx, cancel := context.WithCancel(c.ctx)
	var keepalive sync.WaitGroup
	var headers copyHeaders
	source.CheckTransfer = func(expected object.WriteOutput) error {
		if !headers.replace(&expected) {
			return errCopyRestarted
		}
		// The reads of the source and the target may have shown a newer policy or newer CORS rules.
		c.caller.mutex.Lock()
		defer c.caller.mutex.Unlock()
		_, err := c.confirmPermissions()
		return err
	}
	if c.exchange.CanRespondChunked() {
		source.OnTransferStart = func() {
			c.permit.beginTransfer()
			c.addCORSHeaders(http.StatusOK)
			keepalive.Go(func() {
				// It returns before the copy only if the client is gone.
				defer cancel()
				c.sendKeepalives(ctx, &headers)
			})
		}
	}
	output, err := copyBytes(ctx)
	cancel()
	keepalive.Wait()
	if err != nil {
		c.resultVersionID = ""
		return output, err
	}
	if !headers.replace(&output) {
		c.resultVersionID = output.VersionID
		return output, errCopyMisreported
	}
	headers.addTo(c)
	return output, nil
}

func (c *call) sendKeepalives(ctx context.Context, headers *copyHeaders) {
	ticker := time.NewTicker(keepaliveInterval)
	defer ticker.Stop()
	for padding := xmlDeclaration; ; padding = keepalivePadding {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		if !c.hasSentDeclaration {
			c.hasSentDeclaration = true
			headers.addTo(c)
			c.exchange.AddHeader("Content-Type", xmlContentType)
			if c.exchange.RespondChunked(http.StatusOK) != nil {
				return
			}
		}
		if c.exchange.SendChunk([]byte(padding)) != nil {
			return
		}
	}
}

// finishKeptAliveResponse sends the rest of body. It aborts the response before the end of an error document, so that
// a client that trusts the status and reads only the root element still fails, and does not delete the source of a move.
func (c *call) finishKeptAliveResponse(status int, body document) {
	body = bytes.TrimSuffix(body[len(xmlDeclaration):], []byte("</Error>"))
	c.beginResponse(status, int64(len(body)))
	if c.exchange.SendChunk(body) == nil && status == http.StatusOK {
		c.exchange.FinishChunks()
	}
}
