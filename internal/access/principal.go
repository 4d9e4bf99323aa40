// Package access decides who a request is from and what it may do: grants, the lease on a node's copy of the access
// keys, and the check against the revocation floors of the shards. It does no I/O.
package access

import (
	"slices"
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

// Request is one action on one resource.
type Request struct {
	Action Action
	// Key is empty if the resource is the bucket. Both are empty for ListAllMyBuckets.
	Bucket, Key string
	// IsListing is set if the response can name every key that starts with Prefix.
	IsListing bool
	Prefix    string
}

// Allows reports whether p may perform request.
func (p Principal) Allows(request *Request) bool {
	minMode := knownActions[request.Action].mode
	if minMode == 0 {
		return false
	}
	return len(p.Key.Grants) == 0 || request.Action == ListAllMyBuckets ||
		slices.ContainsFunc(p.Key.Grants, func(grant *topology.Grant) bool { return matchesGrant(grant, request, minMode) })
}

// HasGrantIn reports whether the grants of p cover any key of bucket.
func (p Principal) HasGrantIn(bucket string) bool {
	return len(p.Key.Grants) == 0 || slices.ContainsFunc(p.Key.Grants, func(grant *topology.Grant) bool { return matchesBucket(grant, bucket) })
}
