package s3

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync/atomic"

	"github.com/tyto-store/tyto/internal/access"
	"github.com/tyto-store/tyto/internal/httpserver"
	"github.com/tyto-store/tyto/internal/object"
)

var errAbandonedWrite = newError("ServiceUnavailable",
	"The client closed the connection before the write finished. Keep both directions open until the response arrives.")

// writeCaller implements object.Caller for the client of one write.
type writeCaller struct {
	peer      *httpserver.Peer
	cancel    context.CancelCauseFunc
	access    Access
	principal access.Principal
	// hasTriedCommit is set by the first call of Authorize.
	hasTriedCommit atomic.Bool
}

func (w *writeCaller) Authorize() (revocationVersion uint64, err error) {
	w.hasTriedCommit.Store(true)
	revocationVersion, err = w.access.Confirm(w.principal)
	return revocationVersion, translateAccessError(err)
}

func (w *writeCaller) IsConnected() bool { return w.peer.IsOpen() }

func (w *writeCaller) VerifyConnection() {
	if !w.peer.VerifyOpen() {
		w.cancel(errAbandonedWrite)
	}
}

// runWrite handles the request with a context that is canceled before a commit if the client has disconnected. That client
// may have retried through another node and written again, and the commit would then replace a newer version.
func (c *call) runWrite(parent context.Context) error {
	if err := c.discardUnusedBody(); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(parent)
	defer cancel(nil)
	c.caller = &writeCaller{peer: c.exchange.GetPeer(), cancel: cancel, access: c.server.config.Access, principal: c.principal}
	c.ctx = object.WithCaller(ctx, c.caller)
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
