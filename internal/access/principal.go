// Package access decides who a request is from and what it may do: grants, policies, session tokens, the lease on a
// node's copy of the access keys, and the check against the revocation floors of the shards. It does no I/O.
package access

import (
	"fmt"
	"regexp"
	"sync/atomic"
	"time"

	"github.com/tyto-store/tyto/internal/topology"
)

// keyIDSyntax excludes the separators of an Authorization header and of a path.
const keyIDSyntax = `[A-Za-z0-9_][A-Za-z0-9_.@+-]{2,127}`

var (
	keyIDPattern  = regexp.MustCompile(`^` + keyIDSyntax + `$`)
	secretPattern = regexp.MustCompile(`^[!-~]{8,128}$`)
)

// CheckCredentials returns an error unless an access key may have id and secret.
func CheckCredentials(id, secret string) error {
	if !keyIDPattern.MatchString(id) {
		return fmt.Errorf("the access key ID is %q: expected 3 to 128 letters, digits and _.@+-, of which the first is none of .@+-", id)
	}
	if !secretPattern.MatchString(secret) {
		return fmt.Errorf("the secret has %d bytes: expected 8 to 128 printable ASCII characters without a space", len(secret))
	}
	return nil
}

// Principal is the identity of one request. The zero value is that of a request that is not authenticated.
type Principal struct {
	// Key has the grants. Its revocation ends the Principal, and its ID counts the admission shares.
	Key *topology.AccessKey
	// Session is nil unless the request has temporary credentials, whose parent is Key.
	Session *Session
	// Time is the wall time against which the request's expiry times are checked.
	Time time.Time
}

// GetSecret returns the secret with which the request must be signed.
func (p *Principal) GetSecret() string {
	if p.Session != nil {
		return p.Session.Secret
	}
	return p.Key.Secret
}

// GetSigningKeySlot returns storage for one value that is derived from GetSecret, or nil unless p has a session.
func (p *Principal) GetSigningKeySlot() *atomic.Value {
	if p.Session == nil {
		return nil
	}
	return &p.Session.signingKey
}

// CheckExpiry returns ErrExpiredKey or ErrExpiredToken if the credentials were no longer valid at p.Time.
func (p *Principal) CheckExpiry() error {
	switch {
	case p.Session != nil && p.Time.Unix() >= p.Session.ExpiresUnixSeconds:
		return ErrExpiredToken
	case IsExpired(p.Key, p.Time):
		return ErrExpiredKey
	}
	return nil
}

// IsExpired reports whether key is no longer valid at now.
func IsExpired(key *topology.AccessKey, now time.Time) bool {
	return key.ExpiresUnixSeconds != 0 && now.Unix() >= key.ExpiresUnixSeconds
}
