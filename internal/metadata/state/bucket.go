package state

import (
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
)

// MaxBucketMarkers is the number of markers at which a shard prunes them. That sends every gateway to
// the root shard once for each bucket of the shard, so it should be rare.
const MaxBucketMarkers = 4096

// closedBucketSet is the generations of buckets that a shard refuses (I13). It only ever grows as a set.
type closedBucketSet struct {
	// floor closes the lower generations of every bucket.
	floor uint64
	// markers maps a bucket ID to its highest closed generation.
	markers map[uint64]uint64
}

// loadClosedBuckets skips the markers that a split copied from the other half.
func loadClosedBuckets(reader localReader, span keys.Span) (closedBucketSet, error) {
	floor, err := getLocalNumber(reader, counterPrefix, bucketFloorCounter)
	closed := closedBucketSet{floor, make(map[uint64]uint64)}
	if err != nil {
		return closed, err
	}
	return closed, scanLocalRows(reader, closedBucketPrefix, func(id uint64, value []byte) (err error) {
		if !span.Intersect(keys.GetBucketContentSpan(id)).IsEmpty() {
			closed.markers[id], _, err = metadata.DecodeNumbered(value)
		}
		return err
	})
}

func (c *closedBucketSet) contains(id, generation uint64) bool {
	closedGeneration, found := c.markers[id]
	return found && generation <= closedGeneration || generation < c.floor && !failpoint.IsEnabled("ignore-bucket-floor")
}

// IsBucketOpen is for readers. It can see a marker before its batch commits, which only sends the
// client to the root shard early.
func (s *Machine) IsBucketOpen(id, generation uint64) bool {
	s.closedBucketsMutex.RLock()
	defer s.closedBucketsMutex.RUnlock()
	return !s.closedBuckets.contains(id, generation) || failpoint.IsEnabled("serve-deleted-bucket")
}

func (s *Machine) addBucketMarker(batch journal.Batch, command *metadata.Command) (metadata.Status, error) {
	mayPrune := command.MayPruneMarkers && !failpoint.IsEnabled("never-prune-markers") || failpoint.IsEnabled("always-prune-markers")
	if mayPrune && len(s.closedBuckets.markers) >= MaxBucketMarkers {
		if err := s.pruneBucketMarkers(batch); err != nil {
			return 0, err
		}
	}
	id, _ := keys.GetBucketID(command.Key)
	if err := s.versionedBuckets.removeIfEmpty(batch, id); err != nil {
		return 0, err
	}
	return metadata.Status_STATUS_OK, s.closeBucket(batch, id, command.BucketGeneration)
}

func (s *Machine) closeBucket(batch journal.Batch, id, generation uint64) error {
	if s.closedBuckets.contains(id, generation) {
		return nil
	}
	s.closedBucketsMutex.Lock()
	s.closedBuckets.markers[id] = generation
	s.closedBucketsMutex.Unlock()
	return setLocalNumber(batch, closedBucketPrefix, id, generation)
}

func (s *Machine) raiseBucketFloor(batch journal.Batch, floor uint64) error {
	if floor <= s.closedBuckets.floor {
		return nil
	}
	s.closedBucketsMutex.Lock()
	s.closedBuckets.floor = floor
	s.closedBucketsMutex.Unlock()
	if failpoint.IsEnabled("forget-bucket-floor") {
		return nil
	}
	return setLocalNumber(batch, counterPrefix, bucketFloorCounter, floor)
}

// pruneBucketMarkers replaces all markers with a floor above them. A bucket that still exists passes
// the floor by getting a higher generation from the root shard, which a deleted one cannot.
func (s *Machine) pruneBucketMarkers(batch journal.Batch) error {
	var floor uint64
	for _, generation := range s.closedBuckets.markers {
		floor = max(floor, generation+1)
	}
	if failpoint.IsEnabled("lower-bucket-floor") {
		floor--
	}
	if err := s.raiseBucketFloor(batch, floor); err != nil {
		return err
	}
	s.closedBucketsMutex.Lock()
	clear(s.closedBuckets.markers)
	s.closedBucketsMutex.Unlock()
	// The rows include those that a split copied from the other half.
	var ids []uint64
	err := scanLocalRows(batch, closedBucketPrefix, func(id uint64, _ []byte) error {
		ids = append(ids, id)
		return nil
	})
	for index := 0; index < len(ids) && err == nil; index++ {
		err = batch.DeleteLocal(encodeLocalKey(closedBucketPrefix, ids[index]))
	}
	return err
}

// swapBucketRow keeps the time floor of a deleted bucket, and refuses to create one of its name with a lower floor.
func (s *Machine) swapBucketRow(batch journal.Batch, command *metadata.Command) (metadata.Status, error) {
	if command.ExpectedVersion == 0 && command.TimeFloor < s.tombstones.getTime(hashRoutingKey(command.Key), command) {
		return metadata.Status_STATUS_CONFLICT, nil
	}
	status, err := swapRow(batch, command)
	if err != nil || status != metadata.Status_STATUS_OK || command.NewVersion != 0 {
		return status, err
	}
	return status, s.tombstones.add(batch, command, command.TimeFloor)
}

// isClosureStored reads the stored rows and not the closedBucketSet. The floor is read last because it
// replaces markers.
func isClosureStored(reader journal.Reader, id, generation uint64) (bool, error) {
	if marker, err := getLocalNumber(reader, closedBucketPrefix, id); err != nil || generation <= marker {
		return err == nil, err
	}
	floor, err := getLocalNumber(reader, counterPrefix, bucketFloorCounter)
	return generation < floor, err
}

func readBucketIsClosed(reader journal.Reader, request *metadata.ReadRequest) (*metadata.ReadResponse, error) {
	id, _ := keys.GetBucketID(request.Key)
	if isClosed, err := isClosureStored(reader, id, request.BucketGeneration); !isClosed {
		return &metadata.ReadResponse{Status: metadata.Status_STATUS_CONFLICT}, err
	}
	return &metadata.ReadResponse{ResumeKey: getResumeKey(reader, request, nil)}, nil
}

// readBucketIsDrained reads the stored marker before the objects, so that it sees every object
// that the shard accepted before it was closed.
func readBucketIsDrained(reader journal.Reader, request *metadata.ReadRequest) (*metadata.ReadResponse, error) {
	response, err := readBucketIsClosed(reader, request)
	if err != nil || response.Status != metadata.Status_STATUS_OK {
		return response, err
	}
	if response.TimeFloor, err = readBucketTimeFloor(reader, request.Key); err != nil {
		return nil, err
	}
	hasVersions, err := hasAnyVersion(reader, request.GetSpan())
	if hasVersions {
		response.Status = metadata.Status_STATUS_BUCKET_NOT_EMPTY
	}
	return response, err
}
