package cli

import (
	"errors"

	"github.com/tyto-store/tyto/internal/disk"
)

func openMarkerDisk() (*disk.Disk, error) { return nil, errors.New("macOS has no tmpfs") }
