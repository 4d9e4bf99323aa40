package access

import (
	"fmt"
	"strings"

	"github.com/tyto-store/tyto/internal/topology"
)

// AllBuckets is the Grant.Bucket that matches every bucket.
const AllBuckets = "*"

const (
	readMode      = "read"
	readWriteMode = "read-write"
)

// ParseGrant parses "read:BUCKET[/PREFIX]" or "read-write:BUCKET[/PREFIX]".
func ParseGrant(text string) (*topology.Grant, error) {
	mode, path, _ := strings.Cut(text, ":")
	bucket, prefix, _ := strings.Cut(path, "/")
	switch {
	case (mode != readMode && mode != readWriteMode) || bucket == "":
		return nil, fmt.Errorf("grant %q: expected %s:BUCKET[/PREFIX] or %s:BUCKET[/PREFIX]", text, readMode, readWriteMode)
	case bucket != AllBuckets && strings.Contains(bucket, "*"), strings.HasSuffix(prefix, "*"):
		return nil, fmt.Errorf("grant %q: * can only replace the whole bucket name; a prefix is literal and needs no wildcard", text)
	}
	return &topology.Grant{Bucket: bucket, Prefix: prefix, Writable: mode == readWriteMode}, nil
}

// FormatGrant returns the text that ParseGrant parses.
func FormatGrant(grant *topology.Grant) string {
	text := readMode + ":" + grant.Bucket
	if grant.Writable {
		text = readWriteMode + ":" + grant.Bucket
	}
	if grant.Prefix != "" {
		text += "/" + grant.Prefix
	}
	return text
}

func getMode(grant *topology.Grant) mode {
	if grant.Writable {
		return modeReadWrite
	}
	return modeRead
}

func matchesBucket(grant *topology.Grant, bucket string) bool {
	return grant.Bucket == bucket || grant.Bucket == AllBuckets
}

// matchesGrant reports whether grant permits request, whose action needs minMode. Every grant in a bucket may read the
// bucket's settings, and only one without a prefix may change them.
func matchesGrant(grant *topology.Grant, request *Request, minMode mode) bool {
	switch {
	case !matchesBucket(grant, request.Bucket) || getMode(grant) < minMode:
		return false
	case request.IsListing:
		return strings.HasPrefix(request.Prefix, grant.Prefix)
	case request.Key == "" && minMode == modeRead:
		return true
	}
	return strings.HasPrefix(request.Key, grant.Prefix)
}
