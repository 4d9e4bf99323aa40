package rpc

import (
	"context"
	"errors"
	"fmt"
)

var (
	// ErrNotSent means that the request did not reach a handler and never will.
	ErrNotSent = errors.New("rpc: request not delivered")
	// ErrOverloaded means that a bounded queue refused the request. It also matches ErrNotSent,
	// unless a handler returned it: a handler that returns this exact value passes it to the caller.
	ErrOverloaded = errors.New("rpc: overloaded")
	// ErrNoHandler means that the peer has no handler for the method. It matches ErrNotSent.
	ErrNoHandler = fmt.Errorf("%w: no handler for the method", ErrNotSent)
	// ErrClosed means that the local transport is closed.
	ErrClosed = errors.New("rpc: transport closed")
	// ErrConnectionLost means that the connection ended before the response arrived.
	ErrConnectionLost = errors.New("rpc: connection lost")
	// ErrTimeout is the result of Method.Go without a timely response. It matches
	// context.DeadlineExceeded.
	ErrTimeout = fmt.Errorf("rpc: no response: %w", context.DeadlineExceeded)

	errQueueFull = fmt.Errorf("%w: %w", ErrNotSent, ErrOverloaded)
	errSilent    = errors.New("the peer stopped responding")
	errIdle      = errors.New("the connection was idle")
)

// RemoteError is an error that a handler returned. Only its text crosses the network.
type RemoteError struct{ Message string }

func (e *RemoteError) Error() string { return "rpc: remote error: " + e.Message }

func wrapNotSent(cause error) error { return fmt.Errorf("%w: %w", ErrNotSent, cause) }
