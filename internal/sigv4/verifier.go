package sigv4

import (
	"maps"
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
	// Some clients sign a path in the non-canonical encoding that they send. Both forms decode to the
	// same key, so accepting either authorizes nothing more.
	if !authorization.matches(request, key, false) && !authorization.matches(request, key, true) {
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

func (a *Authorization) matches(request *Request, key *signingKey, verbatimPath bool) bool {
	expected := key.signRequest(request, a.timestamp, a.signedHeaders, a.PayloadHash, verbatimPath)
	return expected.matches(a.signature)
}
