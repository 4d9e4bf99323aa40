package sigv4

import (
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

// maxCachedKeys bounds the cache of signing keys, which is emptied when it is full.
const maxCachedKeys = 4096

type keyScope struct{ secret, date, region string }

// Verifier checks signatures, for any region. The zero value is ready for concurrent use.
type Verifier struct {
	// keys is replaced, never modified. Only a valid signature adds to it.
	keys atomic.Pointer[map[keyScope]*signingKey]
}

// Verify returns nil if authorization, parsed from request, was made with secret and is valid at now.
func (v *Verifier) Verify(request *Request, authorization *Authorization, secret string, now time.Time) error {
	if err := authorization.checkTime(now); err != nil {
		return err
	}
	if err := authorization.checkSignedHeaders(request.Headers); err != nil {
		return err
	}
	var cached map[keyScope]*signingKey
	if pointer := v.keys.Load(); pointer != nil {
		cached = *pointer
	}
	scope := keyScope{secret, authorization.date, authorization.Region}
	key, isCached := cached[scope]
	if !isCached {
		key = deriveSigningKey(secret, scope.date, scope.region)
	}
	if !authorization.matches(request, key) && !authorization.matchesWithoutTabs(request, key) {
		return ErrSignatureMismatch
	}
	if !isCached {
		updated := map[keyScope]*signingKey{{secret, strings.Clone(scope.date), strings.Clone(scope.region)}: key}
		if len(cached) < maxCachedKeys {
			maps.Copy(updated, cached)
		}
		v.keys.Store(&updated)
	}
	authorization.key = key
	return nil
}

// matches also accepts a path that was signed in the non-canonical encoding in which it was sent, as some
// clients do. Both forms decode to the same key, so that authorizes nothing more.
func (a *Authorization) matches(request *Request, key *signingKey) bool {
	for _, verbatimPath := range [...]bool{false, true} {
		if expected := key.signRequest(request, a.timestamp, a.signedHeaders, a.PayloadHash, verbatimPath); expected.matches(a.signature) {
			return true
		}
	}
	return false
}

// matchesWithoutTabs follows botocore, which signs a tab in a header as a space. The Go SDK keeps it.
func (a *Authorization) matchesWithoutTabs(request *Request, key *signingKey) bool {
	changed := *request
	changed.Headers = slices.Clone(request.Headers)
	for index, header := range changed.Headers {
		changed.Headers[index].Value = strings.ReplaceAll(header.Value, "\t", " ")
	}
	return !slices.Equal(changed.Headers, request.Headers) && a.matches(&changed, key)
}
