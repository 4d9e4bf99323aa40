package s3

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"github.com/tyto-store/tyto/internal/object"
)

// maxHalfClosedAge is the age of a signature up to which a closed connection counts as half-closed by a client
// that still waits. TCP does not tell the two apart. A signature's time has whole seconds.
const maxHalfClosedAge = 2 * time.Second

var errAbandonedWrite = newError("ServiceUnavailable",
	"The client closed the connection before the write finished. Keep both directions open until the response arrives.")

// runWrite handles the request with a context that is canceled before a commit if the client has disconnected. That client
// may have retried through another node and written again, and the commit would then replace a newer version.
func (c *call) runWrite(parent context.Context) error {
	if err := c.discardUnusedBody(); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(parent)
	defer cancel(nil)
	peer, clock, signedAt := c.exchange.GetPeer(), c.server.config.Clock, c.authorization.GetSigningTime()
	c.ctx = object.WithCancellationPoll(ctx, func() {
		// The age is negative after a pause during which the clock stopped.
		if clock.Wall().Sub(signedAt).Abs() >= maxHalfClosedAge && peer.HasClosed() {
			cancel(errAbandonedWrite)
		}
	})
	err := c.operation.handle(c)
	if err != nil && errors.Is(context.Cause(ctx), errAbandonedWrite) {
		return errAbandonedWrite
	}
	return err
}

// discardUnusedBody reads the body of a write that has no use for one, because a TLS close_notify lies behind it.
func (c *call) discardUnusedBody() error {
	if c.exchange.ContentLength == 0 || !c.operation.ignoresBody() {
		return nil
	}
	_, err := io.CopyN(io.Discard, &body{source: c.exchange, size: object.UnknownSize}, maxSmallDocumentSize+1)
	if errors.Is(err, io.EOF) {
		return nil
	}
	return cmp.Or[error](err, errDocumentTooLarge)
}
