package simulation

import (
	"github.com/tyto-store/tyto/internal/encryption"
	"github.com/tyto-store/tyto/internal/object"
)

var masterKeys = func() *encryption.Keyring {
	keyring, err := encryption.ParseKeyring(encryption.GenerateKeyLine())
	if err != nil {
		panic(err)
	}
	return keyring
}()

// enableEncryption leaves the first bucket unencrypted, so that copies go in both directions.
func (s *simulation) enableEncryption() {
	if !s.encrypts {
		return
	}
	for _, bucket := range buckets[1:] {
		s.waitUntil("encryption is enabled", progressTimeout, func() error {
			return call(s.cluster.machines[1], func(objects *object.Service) error { return objects.SetDefaultEncryption(s.t.Context(), bucket, true) })
		})
	}
}
