package journalstore

import (
	"encoding/json"
	"errors"
	"io/fs"
	"maps"

	"github.com/tyto-store/tyto/internal/journal"
)

// Lineages grow with every term gap but rarely change, so they are not part of the file that is replaced every second.
const lineagesFileName = "store-lineages"

// lineagesByNonce is the content of lineagesFileName.
type lineagesByNonce map[uint64]journal.Lineages

// loadLineages returns nil if the file is absent or damaged.
func (m *Manager) loadLineages(source *Disk) (lineages lineagesByNonce) {
	content, err := source.ReadChecksummedFile(source.Join(lineagesFileName))
	if err == nil {
		err = json.Unmarshal(content, &lineages)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		m.config.Logger.Warn("ignoring the damaged lineages of journal stores", "disk", source.Path(), "error", err)
		return nil
	}
	return lineages
}

// saveLineages writes the lineages of stores unless they are those in saved, and returns what target then holds.
func saveLineages(target *Disk, stores map[uint64]divergedStore, saved lineagesByNonce) (lineagesByNonce, error) {
	lineages := make(lineagesByNonce)
	for nonce, store := range stores {
		if len(store.lineages) > 0 {
			lineages[nonce] = store.lineages
		}
	}
	if maps.EqualFunc(lineages, saved, maps.Equal) {
		return saved, nil
	}
	content, err := json.Marshal(lineages)
	if err == nil {
		err = target.WriteChecksummedFile(target.Join(lineagesFileName), content)
	}
	if err != nil {
		return saved, err
	}
	return lineages, nil
}
