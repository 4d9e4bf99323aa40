package access

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tyto-store/tyto/internal/topology"
)

// AllBuckets is the Grant.Bucket that matches every bucket.
const AllBuckets = "*"

var modeNames = [...]string{modeRead: "read", modeReadPut: "read-put", modeReadWrite: "read-write"}

// ParseGrant parses "MODE:BUCKET[/PREFIX]", where MODE is read, read-put or read-write.
func ParseGrant(text string) (*topology.Grant, error) {
	modeName, path, _ := strings.Cut(text, ":")
	bucket, prefix, _ := strings.Cut(path, "/")
	parsed := mode(max(0, slices.Index(modeNames[:], modeName)))
	switch {
	case parsed == 0 || bucket == "":
		return nil, fmt.Errorf("grant %q: expected read:BUCKET[/PREFIX], read-put:BUCKET[/PREFIX] or read-write:BUCKET[/PREFIX]", text)
	case bucket != AllBuckets && strings.Contains(bucket, "*"), strings.HasSuffix(prefix, "*"):
		return nil, fmt.Errorf("grant %q: * can only replace the whole bucket name; a prefix is literal and needs no wildcard", text)
	}
	return &topology.Grant{Bucket: bucket, Prefix: prefix, Writable: parsed == modeReadWrite, AllowsPut: parsed == modeReadPut}, nil
}

// FormatGrant returns the text that ParseGrant parses.
func FormatGrant(grant *topology.Grant) string {
	text := modeNames[getMode(grant)] + ":" + grant.Bucket
	if grant.Prefix != "" {
		text += "/" + grant.Prefix
	}
	return text
}

func getMode(grant *topology.Grant) mode {
	switch {
	case grant.Writable:
		return modeReadWrite
	case grant.AllowsPut:
		return modeReadPut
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
