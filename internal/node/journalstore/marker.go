package journalstore

import (
	"errors"
	"strings"

	"github.com/tyto-store/tyto/internal/journal"
)

// visitMarker calls visit with the path of the marker of directory, if it has one.
func (m *Manager) visitMarker(directory *Directory, visit func(path string) error) error {
	markers := m.config.MarkerDisk
	if markers == nil {
		return nil
	}
	names, err := markers.FS().List(markers.Path())
	for _, name := range names {
		if strings.HasSuffix(name, journal.GetMarkerSuffix(directory.GetPath())) {
			err = errors.Join(err, visit(markers.Join(name)))
		}
	}
	return err
}

func (m *Manager) removeMarker(directory *Directory) error {
	return m.visitMarker(directory, func(path string) error { return m.config.MarkerDisk.FS().Remove(path) })
}

// copyMarker gives the copy of a closed store the marker of its source. Without it, a move would count as a reboot.
func (m *Manager) copyMarker(source, destination *Directory) error {
	if err := m.removeMarker(destination); err != nil {
		return err
	}
	return m.visitMarker(source, func(path string) error {
		prefix := strings.TrimSuffix(path, journal.GetMarkerSuffix(source.GetPath()))
		return m.config.MarkerDisk.FS().Link(path, prefix+journal.GetMarkerSuffix(destination.GetPath()))
	})
}
