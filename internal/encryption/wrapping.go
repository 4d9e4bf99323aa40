package encryption

import (
	"encoding/base64"
	"fmt"
	"slices"

	"github.com/tyto-store/tyto/internal/topology"
)

const wrappingNonceSize = 12

// wrapValue binds plaintext to owner. The nonce is a MAC of both, so a repeated change of the cluster map has an equal result.
func (s *Secret) wrapValue(owner string, plaintext []byte) string {
	mac := s.deriveValue(labelNonce, append([]byte(owner+"\x00"), plaintext...))
	nonce := mac[:wrappingNonceSize:wrappingNonceSize]
	return base64.StdEncoding.EncodeToString(s.deriveAEAD(labelWrapping, []byte(owner)).Seal(nonce, nonce, plaintext, nil))
}

// unwrapValue returns nil unless ciphertext is a result of wrapValue for owner.
func (s *Secret) unwrapValue(owner, ciphertext string) []byte {
	sealed, err := base64.StdEncoding.DecodeString(ciphertext)
	if err != nil || len(sealed) < wrappingNonceSize {
		return nil
	}
	plaintext, _ := s.deriveAEAD(labelWrapping, []byte(owner)).Open(nil, sealed[:wrappingNonceSize], sealed[wrappingNonceSize:], nil)
	return plaintext
}

func formatMasterKeyOwner(id uint64) string { return "master key " + FormatKeyID(id) }

func formatAccessKeyOwner(id string) string { return "access key " + id }

// MissingKeyError says that a Keyring neither has nor can unwrap a master key.
type MissingKeyError struct{ ID uint64 }

func (e MissingKeyError) Error() string {
	return fmt.Sprintf("the --master-key-file of this node lacks the master key %s", FormatKeyID(e.ID))
}

// FindSecret returns the master key with id from the file, or else from clusterMap, or nil.
func (k *Keyring) FindSecret(id uint64, clusterMap *topology.Map) *Secret {
	if k == nil {
		return nil
	}
	if secret := k.findKnownSecret(id); secret != nil {
		return secret
	}
	for k.unwrapMasterKeys(clusterMap) {
	}
	return k.findKnownSecret(id)
}

func (k *Keyring) findKnownSecret(id uint64) *Secret {
	if secret := k.secrets[id]; secret != nil {
		return secret
	}
	value, _ := k.unwrapped.Load(id)
	secret, _ := value.(*Secret)
	return secret
}

// unwrapMasterKeys reports whether a further call can find more. The newest entries come first, because they wrap the older ones.
func (k *Keyring) unwrapMasterKeys(clusterMap *topology.Map) (hasProgress bool) {
	for _, wrapped := range slices.Backward(clusterMap.GetWrappedMasterKeys()) {
		wrapping := k.findKnownSecret(wrapped.WrappingKeyId)
		if wrapping == nil || k.findKnownSecret(wrapped.Id) != nil {
			continue
		}
		if secret := newMasterSecret(wrapping.unwrapValue(formatMasterKeyOwner(wrapped.Id), wrapped.Ciphertext)); secret != nil {
			k.unwrapped.Store(wrapped.Id, secret)
			hasProgress = true
		}
	}
	return hasProgress
}

// WrapMasterKey adds the key with id to clusterMap, unless the key with wrappingID already unwraps it, or k lacks either.
func (k *Keyring) WrapMasterKey(id, wrappingID uint64, clusterMap *topology.Map) {
	secret, wrapping := k.FindSecret(id, clusterMap), k.FindSecret(wrappingID, clusterMap)
	if secret == nil || wrapping == nil || clusterMap.CanUnwrapMasterKey(id, wrappingID) {
		return
	}
	clusterMap.WrappedMasterKeys = append(clusterMap.WrappedMasterKeys, &topology.WrappedMasterKey{
		Id: id, WrappingKeyId: wrappingID, Ciphertext: wrapping.wrapValue(formatMasterKeyOwner(id), secret.key[:]),
	})
}

// WrapAccessKey returns key, or a copy of it, with its secret under the master key that clusterMap has in use.
func (k *Keyring) WrapAccessKey(key *topology.AccessKey, clusterMap *topology.Map) (*topology.AccessKey, error) {
	if key.MasterKeyId == clusterMap.MasterKeyId {
		return key, nil
	}
	wrapping := k.FindSecret(clusterMap.MasterKeyId, clusterMap)
	if wrapping == nil {
		return nil, MissingKeyError{clusterMap.MasterKeyId}
	}
	unwrapped, err := k.UnwrapAccessKey(key, clusterMap)
	if err != nil {
		return nil, err
	}
	wrapped := key.CloneVT()
	wrapped.MasterKeyId, wrapped.Secret = clusterMap.MasterKeyId, wrapping.wrapValue(formatAccessKeyOwner(key.Id), []byte(unwrapped.Secret))
	return wrapped, nil
}

// UnwrapAccessKey returns key, or a copy of it, with its secret in clear text.
func (k *Keyring) UnwrapAccessKey(key *topology.AccessKey, clusterMap *topology.Map) (*topology.AccessKey, error) {
	if key.MasterKeyId == 0 {
		return key, nil
	}
	wrapping := k.FindSecret(key.MasterKeyId, clusterMap)
	if wrapping == nil {
		return nil, MissingKeyError{key.MasterKeyId}
	}
	secret := wrapping.unwrapValue(formatAccessKeyOwner(key.Id), key.Secret)
	if secret == nil {
		return nil, fmt.Errorf("master key %s does not unwrap the secret of access key %q", FormatKeyID(key.MasterKeyId), key.Id)
	}
	unwrapped := key.CloneVT()
	unwrapped.MasterKeyId, unwrapped.Secret = 0, string(secret)
	return unwrapped, nil
}
