package client

import "context"

// Caller is the external client on whose behalf a context commits. The Client consults it immediately before each
// attempt to commit, possibly concurrently. A goroutine that canceled the context would race with the commit after a
// pause of the process.
type Caller interface {
	// IsConnected never blocks. It returns false if the caller has disconnected, or if only VerifyConnection can tell.
	IsConnected() bool
	// VerifyConnection can block. It cancels the context unless the caller still waits for the result.
	VerifyConnection()
	// Authorize precedes each write, and can block. It returns the revocation version at which the caller's access key is
	// valid, which is not below topology.View.GetRevocationFloor. Its error ends the write.
	Authorize() (revocationVersion uint64, err error)
}

type callerKey struct{}

// WithCaller returns a context that sends no commit after caller has disconnected.
func WithCaller(ctx context.Context, caller Caller) context.Context {
	return context.WithValue(ctx, callerKey{}, caller)
}

// CheckCancellation verifies the connection of the Caller of ctx, if any, and returns the error of ctx.
func CheckCancellation(ctx context.Context) error {
	if caller, hasCaller := ctx.Value(callerKey{}).(Caller); hasCaller {
		caller.VerifyConnection()
	}
	return ctx.Err()
}

// mayCommitFromQueue is CheckCancellation for a commitQueue, which must not block because all callers share it.
func mayCommitFromQueue(ctx context.Context) bool {
	caller, hasCaller := ctx.Value(callerKey{}).(Caller)
	return ctx.Err() == nil && (!hasCaller || caller.IsConnected())
}
