package topology

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// AllBuckets is the Grant.Bucket that matches every bucket.
const AllBuckets = "*"

const (
	readMode      = "read"
	readWriteMode = "read-write"
)

// ParseGrant parses "read:BUCKET[/PREFIX]" or "read-write:BUCKET[/PREFIX]".
func ParseGrant(text string) (*Grant, error) {
	mode, path, _ := strings.Cut(text, ":")
	bucket, prefix, _ := strings.Cut(path, "/")
	switch {
	case (mode != readMode && mode != readWriteMode) || bucket == "":
		return nil, fmt.Errorf("grant %q: expected %s:BUCKET[/PREFIX] or %s:BUCKET[/PREFIX]", text, readMode, readWriteMode)
	case bucket != AllBuckets && strings.Contains(bucket, "*"), strings.HasSuffix(prefix, "*"):
		return nil, fmt.Errorf("grant %q: * can only replace the whole bucket name; a prefix is literal and needs no wildcard", text)
	}
	return &Grant{Bucket: bucket, Prefix: prefix, Writable: mode == readWriteMode}, nil
}

// FormatGrant returns the text that ParseGrant parses.
func FormatGrant(grant *Grant) string {
	text := readMode + ":" + grant.Bucket
	if grant.Writable {
		text = readWriteMode + ":" + grant.Bucket
	}
	if grant.Prefix != "" {
		text += "/" + grant.Prefix
	}
	return text
}

// IsExpired reports whether the key is no longer valid at now.
func (k *AccessKey) IsExpired(now time.Time) bool {
	return k.ExpiresUnixSeconds != 0 && now.Unix() >= k.ExpiresUnixSeconds
}

// AllowsKey reports whether the access key may read, or also write, key in bucket. It then may do the
// same with every key that starts with key.
func (k *AccessKey) AllowsKey(bucket, key string, isWrite bool) bool {
	return len(k.Grants) == 0 || slices.ContainsFunc(k.Grants, func(grant *Grant) bool {
		return grant.matches(bucket, isWrite) && strings.HasPrefix(key, grant.Prefix)
	})
}

// AllowsAnyKey reports whether the access key may read, or also write, some key in bucket.
func (k *AccessKey) AllowsAnyKey(bucket string, isWrite bool) bool {
	return len(k.Grants) == 0 || slices.ContainsFunc(k.Grants, func(grant *Grant) bool { return grant.matches(bucket, isWrite) })
}

func (g *Grant) matches(bucket string, isWrite bool) bool {
	return (g.Bucket == bucket || g.Bucket == AllBuckets) && (g.Writable || !isWrite)
}
