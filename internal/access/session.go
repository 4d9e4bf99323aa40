package access

import (
	"bytes"
	"compress/flate"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/tyto-store/tyto/internal/topology"
)

const (
	// MaxTokenSize keeps a request's headers within the 8 KiB that proxies commonly allow.
	MaxTokenSize = 6 << 10
	// maxSessionDepth bounds a chain of sessions, each of which adds a policy and a name.
	maxSessionDepth = 3
	// tokenPrefix is the version of the format, which is then the sealed, compressed JSON of a Session in base64.
	tokenPrefix = "ty1"
	// sessionCacheBytes holds about 10,000 sessions with a catalog's policy.
	sessionCacheBytes = 32 << 20
	// PolicyBytesPerTextByte estimates the memory of a Policy and its text.
	PolicyBytesPerTextByte = 4
)

var (
	// ErrInvalidPolicy wraps the error of ParseSessionPolicy.
	ErrInvalidPolicy = errors.New("the session policy is not valid")
	// ErrTokenTooLarge says that the policies of a session do not fit into a token.
	ErrTokenTooLarge = fmt.Errorf("the session token would have more than %d bytes", MaxTokenSize)
	// ErrChainTooLong says that a session cannot have a child.
	ErrChainTooLong = fmt.Errorf("a chain of temporary credentials has at most %d sessions", maxSessionDepth)
	// ErrUpgradePending says that some node would refuse a session token.
	ErrUpgradePending = errors.New("temporary credentials need every node to run this version")
)

// Session is temporary credentials. It is stored only in its token, and is immutable apart from its atomic fields.
// The fields that every request reads come first.
type Session struct {
	// ID is the access key ID of the credentials.
	ID     string `json:"-"`
	Token  string `json:"-"`
	Secret string `json:"k"`
	// ParentDigest tells the parent from a later key that is imported with the same ID.
	ParentID           string `json:"p"`
	ParentDigest       uint64 `json:"d"`
	ExpiresUnixSeconds int64  `json:"e"`

	// matchedParent is the last key that had ParentDigest.
	matchedParent atomic.Pointer[topology.AccessKey]
	signingKey    atomic.Value
	// policies refers to policyArray, which saves a cache miss.
	policies    []*Policy
	policyArray [maxSessionDepth]*Policy

	// Role and Names are the callers' own labels, and permit nothing. Names has one entry per session of the chain.
	Role  string   `json:"r,omitempty"`
	Names []string `json:"n"`
	// Subject is that of the web identity with which the chain began, if any.
	Subject     string   `json:"s,omitempty"`
	PolicyTexts []string `json:"t,omitempty"`
}

func (s *Session) listPolicies() []*Policy {
	if s == nil {
		return nil
	}
	return s.policies
}

func (t *Tokens) parsePolicies(session *Session) error {
	session.policies = session.policyArray[:0]
	for _, text := range session.PolicyTexts {
		policy, isCached := t.policies.GetIfPresent(text)
		if !isCached {
			var err error
			if policy, err = ParseSessionPolicy([]byte(text)); err != nil {
				return fmt.Errorf("%w: %w", ErrInvalidPolicy, err)
			}
			t.policies.Set(strings.Clone(text), policy)
		}
		session.policies = append(session.policies, policy)
	}
	return nil
}

func (s *Session) hasParent(key *topology.AccessKey) bool {
	if s.matchedParent.Load() != key {
		if s.ParentDigest != digestSecret(key) {
			return false
		}
		s.matchedParent.Store(key)
	}
	return true
}

func digestSecret(key *topology.AccessKey) uint64 {
	digest := sha256.Sum256([]byte(key.Secret))
	return binary.BigEndian.Uint64(digest[:])
}

// SessionRequest describes temporary credentials.
type SessionRequest struct {
	Role, Name, Subject string
	// PolicyTexts must each allow a request. Without any, the session has the permissions of its parent.
	PolicyTexts []string
	Duration    time.Duration
}

// Tokens issues and opens session tokens. It is safe for concurrent use.
type Tokens struct {
	secret []byte
	// sessions is keyed by Session.ID.
	sessions *otter.Cache[string, *Session]
	// policies is keyed by the text, so that the sessions of one table share a policy that stays in the CPU's caches.
	policies *otter.Cache[string, *Policy]
}

// NewTokens takes a secret that the nodes share and no client has: the holder of a parent key must not be able to
// extend or relabel a session.
func NewTokens(secret []byte) *Tokens {
	return &Tokens{secret: secret, sessions: otter.Must(&otter.Options[string, *Session]{
		MaximumWeight: sessionCacheBytes,
		Weigher: func(_ string, session *Session) uint32 {
			return uint32(512 + len(session.Token) + PolicyBytesPerTextByte*len(strings.Join(session.PolicyTexts, "")))
		},
		// Eviction runs on the caller, so the cache owns no goroutine.
		Executor: func(task func()) { task() },
	}), policies: otter.Must(&otter.Options[string, *Policy]{
		MaximumWeight: sessionCacheBytes / 8,
		Weigher:       func(text string, _ *Policy) uint32 { return uint32(PolicyBytesPerTextByte * len(text)) },
		Executor:      func(task func()) { task() },
	})}
}

// deriveCipher returns a cipher that seals only the token of id, so a token is bound to its ID and no nonce limit applies.
func (t *Tokens) deriveCipher(id string) (cipher.AEAD, error) {
	key, err := hkdf.Key(sha256.New, t.secret, nil, "tyto session token "+id, 32)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

// Issue returns a session that can do no more than parent, and ends no later.
func (t *Tokens) Issue(parent Principal, request SessionRequest) (*Session, error) {
	session := &Session{
		ID: "TS" + rand.Text(), Secret: GenerateSecret(), ParentID: parent.Key.Id, ParentDigest: digestSecret(parent.Key),
		ExpiresUnixSeconds: parent.Time.Add(request.Duration).Unix(),
		Role:               request.Role, Names: []string{request.Name}, Subject: request.Subject, PolicyTexts: request.PolicyTexts,
	}
	if parent.Key.ExpiresUnixSeconds != 0 {
		session.ExpiresUnixSeconds = min(session.ExpiresUnixSeconds, parent.Key.ExpiresUnixSeconds)
	}
	if outer := parent.Session; outer != nil {
		if len(outer.Names) >= maxSessionDepth {
			return nil, ErrChainTooLong
		}
		session.ExpiresUnixSeconds, session.Subject = min(session.ExpiresUnixSeconds, outer.ExpiresUnixSeconds), outer.Subject
		session.Names, session.PolicyTexts = slices.Concat(outer.Names, session.Names), slices.Concat(outer.PolicyTexts, session.PolicyTexts)
	}
	if err := t.parsePolicies(session); err != nil {
		return nil, err
	}
	var compressed bytes.Buffer
	writer, _ := flate.NewWriter(&compressed, flate.DefaultCompression) // The level is valid.
	sealer, err := t.deriveCipher(session.ID)
	if err = errors.Join(err, json.NewEncoder(writer).Encode(session), writer.Close()); err != nil {
		return nil, err
	}
	if session.Token = tokenPrefix + tokenEncoding.EncodeToString(sealer.Seal(nil, nil, compressed.Bytes(), nil)); len(session.Token) > MaxTokenSize {
		return nil, ErrTokenTooLarge
	}
	return session, nil
}

var tokenEncoding = base64.RawURLEncoding.Strict()

// GenerateSecret returns the secret of a new access key or session.
func GenerateSecret() string { return (rand.Text() + rand.Text())[:40] }

// open returns ErrInvalidToken unless a node of the cluster has issued token for id.
func (t *Tokens) open(id, token string) (*Session, error) {
	if session, isCached := t.sessions.GetIfPresent(id); isCached && session.Token == token {
		return session, nil
	}
	encoded, hasPrefix := strings.CutPrefix(token, tokenPrefix)
	sealed, err := tokenEncoding.DecodeString(encoded)
	if !hasPrefix || err != nil || tokenEncoding.EncodedLen(len(sealed)) != len(encoded) {
		return nil, ErrInvalidToken
	}
	opener, err := t.deriveCipher(id)
	if err != nil {
		return nil, err
	}
	compressed, err := opener.Open(nil, nil, sealed, nil)
	if err != nil {
		return nil, ErrInvalidToken
	}
	session := &Session{}
	decoder := json.NewDecoder(flate.NewReader(bytes.NewReader(compressed)))
	decoder.DisallowUnknownFields() // A later version may add a restriction.
	if decoder.Decode(session) != nil || t.parsePolicies(session) != nil {
		return nil, ErrInvalidToken
	}
	// Each request reads these three, so they share an allocation.
	joined := id + session.ParentID + token
	session.ID, session.ParentID, session.Token = joined[:len(id)], joined[len(id):len(joined)-len(token)], joined[len(joined)-len(token):]
	t.sessions.Set(session.ID, session)
	return session, nil
}
