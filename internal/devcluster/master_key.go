package devcluster

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tyto-store/tyto/internal/encryption"
)

// GetMasterKeyPath returns the --master-key-file of every node. It is outside their disks.
func (c *Cluster) GetMasterKeyPath() string { return filepath.Join(c.Directory, "master.key") }

// createMasterKey keeps an existing file. A new one is durable before any node can encrypt with it.
func (c *Cluster) createMasterKey() error {
	path := c.GetMasterKeyPath()
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	file, err := os.OpenFile(path+".new", os.O_CREATE|os.O_TRUNC|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteString(encryption.GenerateKeyLine())
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	directory, err := os.Open(c.Directory)
	if err != nil {
		return err
	}
	return errors.Join(os.Rename(file.Name(), path), directory.Sync(), directory.Close())
}
