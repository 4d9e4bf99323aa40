package s3

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"github.com/tyto-store/tyto/internal/httpserver"
	"github.com/tyto-store/tyto/internal/object"
)

var errAbandonedWrite = newError("ServiceUnavailable",
	"The client closed the connection before the write finished. Keep both directions open until the response arrives.")

// writeCaller implements object.Caller for the client of one write.
type writeCaller struct {
	peer   *httpserver.Peer
	cancel context.CancelCauseFunc
	// mutex guards call, which is nil once its handler has returned, and the permissions of the call.
	mutex sync.Mutex
	call  *call
	// hasTriedCommit is set by the first call of Authorize that succeeds.
	hasTriedCommit atomic.Bool
}

var _ object.ClosureAuthorizer = (*writeCaller)(nil)

func (w *writeCaller) Authorize() (revocationVersion uint64, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.call == nil {
		return 0, errAbandonedWrite
	}
	w.call.reloadSourcePolicy()
	if revocationVersion, err = w.call.confirmPermissions(); err == nil {
		w.hasTriedCommit.Store(true)
	}
	return revocationVersion, err
}

func (w *writeCaller) AuthorizeClosure(policy []byte) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.call == nil {
		return errAbandonedWrite
	}
	w.call.replacePolicy(w.call.permissions.findBucket(w.call.bucket), object.BucketPolicy{Text: policy, HasBucket: true})
	return w.call.permissions.err
}

func (w *writeCaller) detach() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.call = nil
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
	c.caller = &writeCaller{peer: c.exchange.GetPeer(), cancel: cancel, call: c}
	defer c.caller.detach()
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
