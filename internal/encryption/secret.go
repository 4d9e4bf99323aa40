package encryption

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"hash"
	"log/slog"
	"sync"
)

// SecretSize is the length of a master key or a customer's key.
const SecretSize = 32

// Secret is a master key or a customer's key. It is only ever the key of HMAC-SHA256, from which all other values are derived.
type Secret struct {
	key [SecretSize]byte
	// macStates holds *macState. It is nil for a customer's key, which serves only one request.
	macStates *sync.Pool
}

// macState is an HMAC under one secret, and the memory for its input and its result.
type macState struct {
	mac    hash.Hash
	buffer [sha256.Size]byte
}

// NewSecret returns nil unless key has SecretSize bytes.
func NewSecret(key []byte) *Secret {
	if len(key) != SecretSize {
		return nil
	}
	return &Secret{key: [SecretSize]byte(key)}
}

// String keeps the key out of messages.
func (Secret) String() string { return "(secret)" }

// LogValue keeps the key out of logs.
func (s Secret) LogValue() slog.Value { return slog.StringValue(s.String()) }

// The labels separate the derived values. They are part of the stored format.
const (
	labelKeyID    = "tyto key ID\x00"
	labelDataKey  = "tyto data key\x00"
	labelVerifier = "tyto verifier\x00"
	labelETag     = "tyto ETag\x00"
	labelWrapping = "tyto wrapping\x00"
	labelNonce    = "tyto nonce\x00"
)

func (s *Secret) deriveValue(label string, input []byte) [sha256.Size]byte {
	var state *macState
	if s.macStates != nil {
		state, _ = s.macStates.Get().(*macState)
	}
	if state == nil {
		state = &macState{mac: hmac.New(sha256.New, s.key[:])}
	}
	state.mac.Write(append(append(state.buffer[:0], label...), input...))
	value := [sha256.Size]byte(state.mac.Sum(state.buffer[:0]))
	if s.macStates != nil {
		state.mac.Reset()
		s.macStates.Put(state)
	}
	return value
}

// NewSealer returns a new write ID, and the cipher for the only plaintext that may be stored under it.
func (s *Secret) NewSealer() (writeID [16]byte, _ *Cipher) {
	rand.Read(writeID[:])
	return writeID, s.NewOpener(writeID[:])
}

// NewOpener returns the cipher that opens the part with writeID.
func (s *Secret) NewOpener(writeID []byte) *Cipher {
	return &Cipher{aead: s.deriveAEAD(labelDataKey, writeID)}
}

func (s *Secret) deriveAEAD(label string, input []byte) cipher.AEAD {
	key := s.deriveValue(label, input)
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic("encryption: " + err.Error())
	}
	aead, err := cipher.NewGCM(block)
	if err != nil {
		panic("encryption: " + err.Error())
	}
	return aead
}

// A verifier is a random salt and a MAC of it, each of verifierHalfSize bytes.
const verifierHalfSize = 16

// NewVerifier returns a value by which MatchesVerifier recognizes the secret. Two verifiers of one secret are unlinkable.
func (s *Secret) NewVerifier() []byte {
	salt := make([]byte, verifierHalfSize, 2*verifierHalfSize)
	rand.Read(salt)
	mac := s.deriveValue(labelVerifier, salt)
	return append(salt, mac[:verifierHalfSize]...)
}

// MatchesVerifier reports whether verifier is a result of NewVerifier for the same key.
func (s *Secret) MatchesVerifier(verifier []byte) bool {
	if len(verifier) != 2*verifierHalfSize {
		return false
	}
	mac := s.deriveValue(labelVerifier, verifier[:verifierHalfSize])
	return hmac.Equal(verifier[verifierHalfSize:], mac[:verifierHalfSize])
}

// MaskDigest returns a replacement for the MD5 of a plaintext, with which nobody who lacks the secret can test a guess.
func (s *Secret) MaskDigest(md5 []byte) []byte {
	mac := s.deriveValue(labelETag, md5)
	return mac[:len(md5)]
}
