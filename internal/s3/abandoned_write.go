package s3

import (
	"context"
	"errors"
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
