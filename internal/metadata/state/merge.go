package state

import (
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/journal"
)

// MergeLocal implements journal.StateMachine. The merged shard refuses whatever either half refused
// (I12, I13), and knows the outcomes (I2) and the modification times of both.
func (s *Machine) MergeLocal(batch journal.Batch, right journal.Reader) error {
	absorbed, err := Load(right)
	if err != nil {
		return err
	}
	if err := s.fences.raiseWatermark(batch, absorbed.fences.watermark); err != nil {
		return err
	}
	for id := range absorbed.fences.extents {
		if err := s.fences.addExtent(batch, id); err != nil {
			return err
		}
	}
	if err := s.mergeRevocations(batch, absorbed.GetRevocations()); err != nil {
		return err
	}
	if failpoint.IsEnabled("merge-without-bucket-floor") {
		absorbed.closedBuckets.floor = 0
	}
	if err := s.timeBounds.merge(batch, &absorbed.timeBounds); err != nil {
		return err
	}
	if err := s.tombstones.merge(batch, &absorbed.tombstones); err != nil {
		return err
	}
	if err := s.raiseBucketFloor(batch, absorbed.closedBuckets.floor); err != nil {
		return err
	}
	for id, generation := range absorbed.closedBuckets.markers {
		if err := s.closeBucket(batch, id, generation); err != nil {
			return err
		}
	}
	if err := s.versionedBuckets.merge(batch, absorbed.versionedBuckets); err != nil {
		return err
	}
	if err := s.requests.merge(batch, right); err != nil {
		return err
	}
	s.sessions.Merge(absorbed.sessions)
	return s.Flush(batch)
}
