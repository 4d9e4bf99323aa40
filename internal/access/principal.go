// Package access decides who a request is from and what it may do: grants, the lease on a node's copy of the access
// keys, and the check against the revocation floors of the shards. It does no I/O.
package access

import (
	"slices"
	"strings"
	"time"

	"github.com/tyto-store/tyto/internal/topology"
)

// Principal is the identity of one request. The zero value is that of a request that is not authenticated.
type Principal struct {
	// Key has the signing secret. Its revocation ends the Principal, and its ID counts the admission shares.
	Key *topology.AccessKey
	// Time is the wall time against which the request's expiry times are checked.
	Time time.Time
}

// IsExpired reports whether the credentials were no longer valid at p.Time.
func (p Principal) IsExpired() bool {
	return p.Key.ExpiresUnixSeconds != 0 && p.Time.Unix() >= p.Key.ExpiresUnixSeconds
}

// AllowsKey reports whether p may read, or also write, key in bucket. It then may do the
// same with every key that starts with key.
func (p Principal) AllowsKey(bucket, key string, isWrite bool) bool {
	return len(p.Key.Grants) == 0 || slices.ContainsFunc(p.Key.Grants, func(grant *topology.Grant) bool {
		return matchesBucket(grant, bucket, isWrite) && strings.HasPrefix(key, grant.Prefix)
	})
}

// AllowsAnyKey reports whether p may read, or also write, some key in bucket.
func (p Principal) AllowsAnyKey(bucket string, isWrite bool) bool {
	return len(p.Key.Grants) == 0 || slices.ContainsFunc(p.Key.Grants, func(grant *topology.Grant) bool { return matchesBucket(grant, bucket, isWrite) })
}

func matchesBucket(grant *topology.Grant, bucket string, isWrite bool) bool {
	return (grant.Bucket == bucket || grant.Bucket == AllBuckets) && (grant.Writable || !isWrite)
}
