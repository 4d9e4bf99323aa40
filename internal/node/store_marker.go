package node

import (
	"errors"
	"strings"

	"github.com/tyto-store/tyto/internal/journal"
)

// visitMarker calls visit with the path of the marker of directory, if it has one.
func (n *Node) visitMarker(directory *storeDirectory, visit func(path string) error) error {
	markers := n.config.MarkerDisk
	if markers == nil {
		return nil
	}
	names, err := markers.FS().List(markers.Path())
	for _, name := range names {
		if strings.HasSuffix(name, journal.GetMarkerSuffix(directory.getPath())) {
			err = errors.Join(err, visit(markers.Join(name)))
		}
	}
	return err
}

func (n *Node) removeMarker(directory *storeDirectory) error {
	return n.visitMarker(directory, func(path string) error { return n.config.MarkerDisk.FS().Remove(path) })
}

// copyMarker gives the copy of a closed store the marker of its source. Without it, a move would count as a reboot.
func (n *Node) copyMarker(source, destination *storeDirectory) error {
	if err := n.removeMarker(destination); err != nil {
		return err
	}
	return n.visitMarker(source, func(path string) error {
		prefix := strings.TrimSuffix(path, journal.GetMarkerSuffix(source.getPath()))
		return n.config.MarkerDisk.FS().Link(path, prefix+journal.GetMarkerSuffix(destination.getPath()))
	})
}
