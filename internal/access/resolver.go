package access

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tyto-store/tyto/internal/encryption"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	// renewalTimeout is how long a request waits for a renewal of the Lease. With its own deadline, it stays below 5 s.
	renewalTimeout = 400 * time.Millisecond
	// absenceTimeout replaces renewalTimeout while the Lease is being renewed. It covers several intervals between renewals.
	absenceTimeout = 2 * time.Second
	// floorTimeout is how long a request waits for the map of a revocation floor. It covers several heartbeats.
	floorTimeout = 2 * time.Second
)

var (
	// ErrKeysUnconfirmed says that the node's access keys may be outdated.
	ErrKeysUnconfirmed = errors.New("the node cannot confirm its access keys: " +
		"it reaches neither the leader of the root shard nor a majority of its voters or of the storage nodes")
	// ErrKeysOutdated says that the node's map lacks a revocation that a shard has.
	ErrKeysOutdated = errors.New("a shard has a revocation that the node's access keys lack")
	// ErrUnknownKey says that the access key does not exist, or was revoked.
	ErrUnknownKey = errors.New("the access key does not exist, or was revoked")
	// ErrInvalidToken says that the session token is not valid for the access key.
	ErrInvalidToken = errors.New("the session token is not valid")
	// ErrExpiredKey and ErrExpiredToken are the results of Principal.CheckExpiry.
	ErrExpiredKey   = errors.New("the access key has expired")
	ErrExpiredToken = errors.New("the session token has expired")
)

// Resolver authenticates against the access keys of one node. It is safe for concurrent use.
type Resolver struct {
	View   *topology.View
	Lease  *Lease
	Tokens *Tokens
	// MasterKeys may be nil.
	MasterKeys *encryption.Keyring
	// GetTime returns Principal.Time.
	GetTime func() time.Time
	// GetMaxIssueTime bounds the start of a session, because GetTime follows a local clock that is far ahead.
	GetMaxIssueTime func() time.Time

	unwrapped atomic.Pointer[unwrappedKeys]
}

// unwrappedKeys maps the access keys of one snapshot that requests have used to copies with their secrets in clear text.
type unwrappedKeys struct {
	snapshot *topology.Snapshot
	keys     sync.Map
}

// unwrapKey takes a key of snapshot.
func (r *Resolver) unwrapKey(key *topology.AccessKey, snapshot *topology.Snapshot) (*topology.AccessKey, error) {
	if key.MasterKeyId == 0 {
		return key, nil
	}
	cache := r.unwrapped.Load()
	if cache == nil || cache.snapshot != snapshot {
		cache = &unwrappedKeys{snapshot: snapshot}
		r.unwrapped.Store(cache)
	}
	if cached, isFound := cache.keys.Load(key); isFound {
		return cached.(*topology.AccessKey), nil
	}
	unwrapped, err := r.MasterKeys.UnwrapAccessKey(key, snapshot.Map)
	if err == nil {
		cache.keys.Store(key, unwrapped)
	}
	return unwrapped, err
}

// Resolve returns the Principal of an access key ID and a session token, which is empty unless the ID is a session's.
// The caller verifies the signature, and then Principal.CheckExpiry.
func (r *Resolver) Resolve(id, token string) (Principal, error) {
	if token == "" {
		return r.resolveKey(id)
	}
	session, err := r.Tokens.open(id, token)
	if err != nil {
		return Principal{}, err
	}
	principal, err := r.resolveKey(session.ParentID)
	if err == nil && !session.hasParent(principal.Key) {
		return Principal{}, ErrUnknownKey
	}
	principal.Session = session
	return principal, err
}

// IssueSession is Tokens.Issue, once every node accepts tokens.
func (r *Resolver) IssueSession(parent Principal, request SessionRequest) (*Session, error) {
	if !r.View.Snapshot().Supports(topology.FeatureAccessPolicies) {
		return nil, ErrUpgradePending
	}
	if maxTime := r.GetMaxIssueTime(); parent.Time.After(maxTime) {
		parent.Time = maxTime
	}
	return r.Tokens.Issue(parent, request)
}

// resolveKey reports a key as unknown only after a renewal that was requested during the call, unless no key can have
// the ID. The age of an earlier renewal proves nothing, because the clock may have been stopped while the key was created.
func (r *Resolver) resolveKey(id string) (Principal, error) {
	var timeout <-chan time.Time
	for now := r.Lease.clock.Now(); ; {
		last := r.Lease.last.Load() // The view is updated before the renewal, so it is read after it.
		snapshot, err := r.waitForFloor()
		if err != nil {
			return Principal{}, err
		}
		if key, isFound := snapshot.FindAccessKey(id); isFound && last.isWithin(LeaseDuration, now) {
			unwrapped, err := r.unwrapKey(key, snapshot)
			return Principal{Key: unwrapped, Time: r.GetTime()}, err
		}
		isRecent := last.isWithin(UnknownKeyLeaseDuration, now)
		switch {
		case last.requested > now, isRecent && (id == "" || slices.Contains(snapshot.RevokedAccessKeys, id)):
			return Principal{}, ErrUnknownKey
		case timeout == nil && isRecent:
			timeout = time.After(absenceTimeout)
		case timeout == nil:
			timeout = time.After(renewalTimeout)
		}
		select {
		case <-last.replaced:
		case <-timeout:
			return Principal{}, ErrKeysUnconfirmed
		}
	}
}

// Confirm checks the key of principal against every revocation floor that the node has seen, without a clock. It
// must follow a request's reads and precede its response. It returns the key with its current grants, and the revocation
// version for the request's commits.
func (r *Resolver) Confirm(principal Principal) (current *topology.AccessKey, revocationVersion uint64, err error) {
	snapshot, err := r.waitForFloor()
	if err != nil {
		return nil, 0, err
	}
	stored, isFound := snapshot.FindAccessKey(principal.Key.Id)
	if !isFound {
		return nil, 0, ErrUnknownKey
	}
	current, err = r.unwrapKey(stored, snapshot)
	if err != nil {
		return nil, 0, err
	}
	if current.Secret != principal.Key.Secret {
		return nil, 0, ErrUnknownKey
	}
	return current, max(snapshot.RevocationVersion, topology.InitialRevocationVersion), nil
}

// waitForFloor returns a snapshot with the revocations of every floor that the node saw before the call.
func (r *Resolver) waitForFloor() (*topology.Snapshot, error) {
	var timeout <-chan time.Time
	for floor := r.View.GetRevocationFloor(); ; {
		snapshot := r.View.Snapshot()
		if snapshot.RevocationVersion >= floor || failpoint.IsEnabled("ignore-revocation-floor-of-reads") {
			return snapshot, nil
		}
		if timeout == nil {
			timeout = time.After(floorTimeout)
		}
		select {
		case <-snapshot.Replaced():
		case <-timeout:
			return nil, ErrKeysOutdated
		}
	}
}
