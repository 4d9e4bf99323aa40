package client

import "context"

type cancellationPollKey struct{}

// WithCancellationPoll makes the client call poll before each attempt to commit, possibly concurrently. If poll
// cancels ctx, the attempt is not sent. A goroutine that canceled ctx would race with the commit after a pause of the process.
func WithCancellationPoll(ctx context.Context, poll func()) context.Context {
	return context.WithValue(ctx, cancellationPollKey{}, poll)
}

// CheckCancellation calls the function of WithCancellationPoll, if any, and returns the error of ctx.
func CheckCancellation(ctx context.Context) error {
	if poll, hasPoll := ctx.Value(cancellationPollKey{}).(func()); hasPoll {
		poll()
	}
	return ctx.Err()
}
