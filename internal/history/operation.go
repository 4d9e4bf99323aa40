// Package history records what clients of an object store send and receive, and checks that the
// record is linearizable.
//
// The package does no I/O on the store, so an S3 client and an in-process simulation use it alike.
// The caller must start from absent keys, record every write to them, and give each PUT of a key a
// value that no other PUT of that key has. The ETag of a unique body is such a value.
package history

import (
	"fmt"
	"strings"
	"time"
)

// Kind is the type of a request.
type Kind string

// The kinds of request that Check understands.
const (
	Put    Kind = "PUT"
	Delete Kind = "DELETE"
	Get    Kind = "GET"
	Head   Kind = "HEAD"
	List   Kind = "LIST"
)

// Outcome is the class of a response.
type Outcome string

const (
	// OK is a success. Record a 304 as OK, with the value that the client sent.
	OK Outcome = "ok"
	// NotFound is a 404 for a read, or for a write with IfMatch: the key was absent.
	NotFound Outcome = "not-found"
	// PreconditionFailed is a 412 for a write: its condition was false and it had no effect.
	PreconditionFailed Outcome = "precondition-failed"
	// Rejected is any other error that guarantees that the request had no effect.
	Rejected Outcome = "rejected"
	// Unknown is a timeout, a lost connection or a 5xx. A write may take effect once, at any later
	// time, or never.
	Unknown Outcome = "unknown"
)

// Request is what a client sent.
type Request struct {
	// Client identifies the sender in reports. It does not affect the check.
	Client int  `json:"client"`
	Kind   Kind `json:"kind"`
	// Key is the object key, or the prefix of a List.
	Key string `json:"key"`
	// Value identifies the body of a Put.
	Value string `json:"value,omitempty"`
	// IfMatch makes a Put or a Delete conditional on the current value.
	IfMatch string `json:"if_match,omitempty"`
	// IfAbsent makes a Put conditional on the absence of the key (If-None-Match: *).
	IfAbsent bool `json:"if_absent,omitempty"`
	// StartAfter is the exclusive lower bound of a List. A List has no delimiter.
	StartAfter string `json:"start_after,omitempty"`
}

// Entry is one object of a listing.
type Entry struct {
	Key   string `json:"key"`
	Value string `json:"value"`
}

// Response is what a client received.
type Response struct {
	Outcome Outcome `json:"outcome"`
	// Value is the value that a Get or a Head returned.
	Value string `json:"value,omitempty"`
	// Entries is the page that a List returned.
	Entries []Entry `json:"entries,omitempty"`
	// Truncated means that the page states nothing about keys after its last entry.
	Truncated bool `json:"truncated,omitempty"`
}

// Operation is a request, its response and the interval between them.
type Operation struct {
	Request  Request  `json:"request"`
	Response Response `json:"response"`
	// Call and Return are positions in the real-time order of all events. They are counters, because
	// a simulated clock gives many ordered events the same time.
	Call   int64 `json:"call"`
	Return int64 `json:"return"`
	// CallTime and ReturnTime are measured from the creation of the Recorder, for reports.
	CallTime   time.Duration `json:"call_ns"`
	ReturnTime time.Duration `json:"return_ns"`
}

func (o *Operation) isWrite() bool {
	return o.Request.Kind == Put || o.Request.Kind == Delete
}

func (o *Operation) isSuccessfulRead() bool { return !o.isWrite() && o.Response.Outcome == OK }

// String formats the operation on one line.
func (o *Operation) String() string {
	var line strings.Builder
	fmt.Fprintf(&line, "[%d, %d] [%v, %v] client %d: %s %s %s",
		o.Call, o.Return, o.CallTime, o.ReturnTime, o.Request.Client, o.Request.Kind, o.Request.Key, o.Request.Value)
	if o.Request.IfMatch != "" {
		fmt.Fprintf(&line, " if-match=%s", o.Request.IfMatch)
	}
	if o.Request.IfAbsent {
		line.WriteString(" if-absent")
	}
	fmt.Fprintf(&line, " -> %s %s", o.Response.Outcome, o.Response.Value)
	return line.String()
}
