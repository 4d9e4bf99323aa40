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

// runCopy runs a copy from source. Like S3, it answers a long transfer with status 200 at once and sends
// white space until the result is known, so that the client does not time out and start another copy.
func (c *call) runCopy(source *object.CopySource, copyBytes func(context.Context) (object.WriteOutput, error)) (object.WriteOutput, error) {
	ctx, cancel := context.WithCancel(c.ctx)
	var keepalive sync.WaitGroup
	defer keepalive.Wait()
	defer cancel()
	if c.exchange.CanRespondChunked() {
		source.OnTransferStart = func() {
			c.permit.releaseSlot()
			c.addCORSHeaders(http.StatusOK)
			keepalive.Go(func() {
				// It returns before the copy only if the client is gone.
				defer cancel()
				c.sendKeepalives(ctx)
			})
		}
	}
	return copyBytes(ctx)
}

func (c *call) sendKeepalives(ctx context.Context) {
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
