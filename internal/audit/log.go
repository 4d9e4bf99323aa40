// Package audit writes one JSON line for each request, or deletion by a lifecycle rule, that an operator may have to account for.
package audit

import (
	"context"
	"io"
	"net/netip"
	"strconv"
	"sync"
	"time"
	"unicode"
	"unicode/utf8"

	"golang.org/x/time/rate"

	"github.com/tyto-store/tyto/internal/logqueue"
)

const (
	// batchDelay is also the age of the lines that a crash loses.
	batchDelay = 200 * time.Millisecond
	// maxValueSize exceeds a bucket and a key. It bounds the line of a request that is refused for its size.
	maxValueSize = 1100
	// maxSourceSize exceeds a bucket and a key of which every byte is percent-encoded, and a version ID.
	maxSourceSize = 3400
	// anonymousBytesPerDay bounds what requests without credentials add to the log, and is also their burst.
	anonymousBytesPerDay = 64 << 20
)

// Event is one line. Its empty fields are omitted.
type Event struct {
	Time      time.Time
	RequestID []byte
	Address   netip.Addr
	// KeyID is the authenticated access key, or the parent of the session. ClaimedKeyID is one that was not accepted.
	KeyID, ClaimedKeyID             string
	SessionID, SessionName, Subject string
	// User is that of the admin API.
	User                   string
	Operation              string
	Bucket, Key, VersionID string
	// RuleID is that of the lifecycle rule that made the change.
	RuleID string
	// Source is that of a copy, as it was sent.
	Source string
	// IssuedID is the access key or the session that the request has created.
	IssuedID  string
	Status    int
	ErrorCode string
	// IsLowPriority keeps a flood of reads or refusals from displacing the record of a change.
	IsLowPriority bool
}

// Log blocks no request, and is safe for concurrent use. A nil Log records nothing.
type Log struct {
	queue          logqueue.Queue
	includesReads  bool
	buffers        sync.Pool
	anonymousBytes *rate.Limiter
}

// NewLog returns a log that writes batches of lines to output.
func NewLog(output io.Writer, includesReads bool) *Log {
	return &Log{
		queue: logqueue.Queue{Output: output, Delay: batchDelay}, includesReads: includesReads,
		buffers:        sync.Pool{New: func() any { return new([]byte) }},
		anonymousBytes: rate.NewLimiter(rate.Limit(anonymousBytesPerDay/(24*time.Hour).Seconds()), anonymousBytesPerDay),
	}
}

// IncludesReads reports whether reads that were not refused belong in the log.
func (l *Log) IncludesReads() bool { return l != nil && l.includesReads }

// GetDroppedCount returns the number of lines that were lost to a slow or failing output.
func (l *Log) GetDroppedCount() uint64 {
	if l == nil {
		return 0
	}
	return l.queue.GetDroppedCount()
}

// Flush waits briefly for the queued lines to be written.
func (l *Log) Flush() {
	if l != nil {
		l.queue.Flush()
	}
}

// Record queues a line, and does not retain event.
func (l *Log) Record(event *Event) {
	if l == nil {
		return
	}
	line := l.formatLine(event)
	defer l.buffers.Put(line)
	isAnonymous := event.KeyID == "" && event.User == ""
	switch {
	case !event.IsLowPriority:
		_, _ = l.queue.Write(*line) // It never fails.
	case isAnonymous && !l.anonymousBytes.AllowN(time.Now(), len(*line)):
		l.queue.CountDroppedLine()
	default:
		l.queue.WriteLowPriority(*line)
	}
}

// RecordWhenRoom is Record for background work, which waits for a slow output instead of losing lines or displacing those of requests.
func (l *Log) RecordWhenRoom(ctx context.Context, event *Event) {
	if l == nil {
		return
	}
	line := l.formatLine(event)
	defer l.buffers.Put(line)
	l.queue.WriteWhenRoom(ctx, *line)
}

// formatLine returns a buffer of l.buffers.
func (l *Log) formatLine(event *Event) *[]byte {
	buffer := l.buffers.Get().(*[]byte)
	line := event.appendMembers((*buffer)[:0])
	// Every later line has the total, so the log shows where it has gaps.
	if droppedCount := l.GetDroppedCount(); droppedCount > 0 {
		line = strconv.AppendUint(append(line, `,"dropped_lines":`...), droppedCount, 10)
	}
	*buffer = append(line, "}\n"...)
	return buffer
}

func (e *Event) appendMembers(line []byte) []byte {
	line = append(e.Time.UTC().AppendFormat(append(line, `{"time":"`...), time.RFC3339Nano), '"')
	if len(e.RequestID) > 0 {
		line = append(append(append(line, `,"request_id":"`...), e.RequestID...), '"')
	}
	if e.Address.IsValid() {
		line = append(e.Address.WithZone("").AppendTo(append(line, `,"address":"`...)), '"')
	}
	for _, member := range [...]struct{ name, value string }{
		{"key_id", e.KeyID}, {"claimed_key_id", e.ClaimedKeyID}, {"session_id", e.SessionID}, {"session_name", e.SessionName},
		{"subject", e.Subject}, {"user", e.User}, {"operation", e.Operation}, {"bucket", e.Bucket}, {"key", e.Key},
		{"version_id", e.VersionID}, {"rule_id", e.RuleID}, {"source", e.Source}, {"issued_id", e.IssuedID}, {"error", e.ErrorCode},
	} {
		if member.value != "" {
			maxSize := maxValueSize
			if member.name == "source" {
				maxSize = maxSourceSize
			}
			line = appendString(append(append(append(line, `,"`...), member.name...), `":`...), member.value[:min(len(member.value), maxSize)])
		}
	}
	return strconv.AppendInt(append(line, `,"status":`...), int64(e.Status), 10)
}

// appendString appends value as a JSON string, and escapes every character that a reader could take for the end of a line.
func appendString(line []byte, value string) []byte {
	const digits = "0123456789abcdef"
	line = append(line, '"')
	for _, character := range value {
		switch {
		case character == '"' || character == '\\':
			line = append(line, '\\', byte(character))
		case unicode.IsControl(character) || character == '\u2028' || character == '\u2029':
			line = append(line, '\\', 'u', digits[character>>12], digits[character>>8&15], digits[character>>4&15], digits[character&15])
		default:
			line = utf8.AppendRune(line, character)
		}
	}
	return append(line, '"')
}
