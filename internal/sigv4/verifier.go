package sigv4

import (
	"bytes"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"
)

// maxCachedKeys holds a signing key for every access key of a cluster, and for as many sessions.
const maxCachedKeys = 20000

type keyScope struct{ secret, date, region, service string }

// Verifier checks signatures, for any region. It is safe for concurrent use.
type Verifier struct {
	// keys gets an entry only from a valid signature.
	keys *otter.Cache[keyScope, *signingKey]
}

// NewVerifier returns a Verifier that owns no goroutine.
func NewVerifier() *Verifier {
	return &Verifier{otter.Must(&otter.Options[keyScope, *signingKey]{MaximumSize: maxCachedKeys, Executor: func(task func()) { task() }})}
}

// Verify returns nil if authorization, parsed from request, was made with secret and is valid at now.
// recentKey may be nil. Otherwise it must be used with only this secret, and keeps the last signing key: a lookup among
// thousands of sessions would miss the CPU's caches several times.
func (v *Verifier) Verify(request *Request, authorization *Authorization, secret string, recentKey *atomic.Value, now time.Time) error {
	if err := authorization.checkTime(now); err != nil {
		return err
	}
	if err := authorization.checkSignedHeaders(request.Headers); err != nil {
		return err
	}
	scope := keyScope{secret, authorization.date, authorization.Region, authorization.service}
	key, isRecent := findRecentKey(recentKey, &scope)
	isCached := isRecent
	if !isRecent {
		if key, isCached = v.keys.GetIfPresent(scope); !isCached {
			key = deriveSigningKey(secret, scope.date, scope.region, scope.service)
		}
	}
	if !authorization.matches(request, key) && !authorization.matchesWithoutTabs(request, key) {
		return ErrSignatureMismatch
	}
	if !isCached {
		v.keys.Set(keyScope{secret, strings.Clone(scope.date), strings.Clone(scope.region), scope.service}, key)
	}
	if !isRecent && recentKey != nil {
		recentKey.Store(key)
	}
	authorization.key = key
	return nil
}

func findRecentKey(recentKey *atomic.Value, scope *keyScope) (_ *signingKey, isFound bool) {
	if recentKey == nil {
		return nil, false
	}
	key, isStored := recentKey.Load().(*signingKey)
	var buffer [len(key.scopeBytes)]byte
	return key, isStored && bytes.Equal(key.scope, appendScope(buffer[:0], scope.date, scope.region, scope.service))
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
