package state

import (
	"slices"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
)

// maxFences bounds the fences above the watermark. At the bound, compaction of recent extents
// waits for the watermark to advance.
const maxFences = 1 << 16

// fenceSet is the extents that no record of a shard may newly reference (I12): all of an epoch
// below watermark, and those in extents. It only ever grows as a set of extents.
type fenceSet struct {
	watermark uint32
	extents   map[uint64]struct{}
}

func loadFences(reader localReader) (fenceSet, error) {
	watermark, err := getLocalNumber(reader, counterPrefix, fenceWatermarkCounter)
	fences := fenceSet{uint32(watermark), make(map[uint64]struct{})}
	if err != nil {
		return fences, err
	}
	return fences, scanLocalRows(reader, fencePrefix, func(id uint64, _ []byte) error {
		fences.extents[id] = struct{}{}
		return nil
	})
}

func (f *fenceSet) contains(id uint64) bool {
	_, found := f.extents[id]
	return found || extent.ID(id).Epoch() < f.watermark
}

func (f *fenceSet) containsAny(ids []uint64) bool { return slices.ContainsFunc(ids, f.contains) }

func (s *Machine) fenceExtents(batch journal.Batch, command *metadata.Command) (metadata.Status, error) {
	if err := s.fences.raiseWatermark(batch, command.OldestActiveEpoch); err != nil {
		return 0, err
	}
	for _, id := range command.ExtentIds {
		if len(s.fences.extents) >= maxFences && !s.fences.contains(id) {
			return metadata.Status_STATUS_OVERLOADED, nil
		}
		if err := s.fences.addExtent(batch, id); err != nil {
			return 0, err
		}
	}
	return metadata.Status_STATUS_OK, nil
}

func (f *fenceSet) addExtent(batch journal.Batch, id uint64) error {
	if f.contains(id) {
		return nil
	}
	f.extents[id] = struct{}{}
	return setLocalNumber(batch, fencePrefix, id, 1)
}

func (f *fenceSet) raiseWatermark(batch journal.Batch, watermark uint32) error {
	if watermark <= f.watermark {
		return nil
	}
	f.watermark = watermark
	for id := range f.extents {
		if extent.ID(id).Epoch() < watermark {
			delete(f.extents, id)
			if err := batch.DeleteLocal(encodeLocalKey(fencePrefix, id)); err != nil {
				return err
			}
		}
	}
	return setLocalNumber(batch, counterPrefix, fenceWatermarkCounter, uint64(watermark))
}

// isFenceStored reads the stored rows and not the fenceSet: once they are visible, so is every
// record that was committed before the fence. The watermark is read last because it replaces rows.
func isFenceStored(reader journal.Reader, id uint64) (bool, error) {
	if fence, err := getLocalNumber(reader, fencePrefix, id); err != nil || fence != 0 {
		return fence != 0, err
	}
	watermark, err := getLocalNumber(reader, counterPrefix, fenceWatermarkCounter)
	return uint64(extent.ID(id).Epoch()) < watermark, err
}
