package encryption

import (
	"crypto/rand"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
)

const (
	// maxMasterKeys bounds the IDs that each node adds to the cluster map.
	maxMasterKeys = 128
	maxFileSize   = 64 << 10
	// lostPrefix begins a line that has the ID of a key instead of the key.
	lostPrefix = "lost "
)

// Keyring has the master keys of a node. It is safe for concurrent use, and nil has no keys.
type Keyring struct {
	ids     []uint64
	secrets map[uint64]*Secret
	// unwrapped has each *Secret that is not in the file and that a cluster map has supplied, by ID.
	unwrapped sync.Map
}

// GenerateKeyLine returns a line of a master key file with a new key.
func GenerateKeyLine() string {
	key := make([]byte, SecretSize)
	rand.Read(key)
	return base64.StdEncoding.EncodeToString(key) + "\n"
}

// FormatKeyID returns the form of a master key's ID that messages show.
func FormatKeyID(id uint64) string { return fmt.Sprintf("%016x", id) }

// ParseKeyID reverses FormatKeyID. Its error does not quote text, which may be a key.
func ParseKeyID(text string) (uint64, error) {
	id, err := strconv.ParseUint(text, 16, 64)
	if err != nil || id == 0 {
		return 0, errors.New("expected the 16 hexadecimal digits of a key ID")
	}
	return id, nil
}

// LoadKeyring is ParseKeyring for a file.
func LoadKeyring(path string) (*Keyring, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, maxFileSize+1))
	if err != nil {
		return nil, err
	} else if len(text) > maxFileSize {
		return nil, fmt.Errorf("%s has more than %d bytes", path, maxFileSize)
	}
	return ParseKeyring(string(text))
}

// ParseKeyring takes one key in base64 on each line, the newest last. It skips empty lines and those that begin
// with #. Its errors never quote a line.
func ParseKeyring(text string) (*Keyring, error) {
	keyring := &Keyring{secrets: map[uint64]*Secret{}}
	for index, line := range strings.Split(text, "\n") {
		if line = strings.TrimSpace(line); line != "" && line[0] != '#' {
			if err := keyring.addLine(line); err != nil {
				return nil, fmt.Errorf("line %d: %w", index+1, err)
			}
		}
	}
	switch {
	case len(keyring.ids) == 0 || keyring.secrets[keyring.ids[len(keyring.ids)-1]] == nil:
		return nil, errors.New("the file does not end with a key; create one with 'openssl rand -base64 32'")
	case len(keyring.ids) > maxMasterKeys:
		return nil, fmt.Errorf("the file has %d keys; expected at most %d", len(keyring.ids), maxMasterKeys)
	}
	return keyring, nil
}

func (k *Keyring) addLine(line string) (err error) {
	var id uint64
	if text, isLost := strings.CutPrefix(line, lostPrefix); isLost {
		if id, err = ParseKeyID(text); err != nil {
			return fmt.Errorf("%w after 'lost'", err)
		}
	} else {
		key, err := base64.StdEncoding.DecodeString(line)
		secret := newMasterSecret(key)
		if err != nil || secret == nil {
			return fmt.Errorf("expected %d bytes in base64, as from 'openssl rand -base64 32'", SecretSize)
		}
		mac := secret.deriveValue(labelKeyID, nil)
		id = max(1, binary.BigEndian.Uint64(mac[:]))
		k.secrets[id] = secret
	}
	if slices.Contains(k.ids, id) {
		return fmt.Errorf("key %s is listed twice", FormatKeyID(id))
	}
	k.ids = append(k.ids, id)
	return nil
}

// ListIDs returns the IDs in the order of the file. None is 0, and none reveals anything of its key.
func (k *Keyring) ListIDs() []uint64 {
	if k == nil {
		return nil
	}
	return slices.Clone(k.ids)
}

// ListLostIDs returns those of ListIDs that the file declares lost.
func (k *Keyring) ListLostIDs() []uint64 {
	return slices.DeleteFunc(k.ListIDs(), func(id uint64) bool { return k.secrets[id] != nil })
}

// newMasterSecret is NewSecret for a key that serves many requests.
func newMasterSecret(key []byte) *Secret {
	secret := NewSecret(key)
	if secret != nil {
		secret.macStates = new(sync.Pool)
	}
	return secret
}
