package metadata

import (
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata/keys"
)

// loadClosedBuckets skips the markers that a split copied from the other half.
func loadClosedBuckets(reader localReader, span keys.Span) (map[uint64]uint64, error) {
	closedBuckets := make(map[uint64]uint64)
	return closedBuckets, scanLocalRows(reader, closedBucketPrefix, func(id uint64, value []byte) (err error) {
		if !span.Intersect(getBucketSpan(id)).IsEmpty() {
			closedBuckets[id], _, err = decodeNumbered(value)
		}
		return err
	})
}

func getBucketSpan(id uint64) keys.Span { return keys.GetPrefixSpan(keys.EncodeObject(id, "")) }

func isBucketClosed(closedBuckets map[uint64]uint64, id, generation uint64) bool {
	closedGeneration, found := closedBuckets[id]
	return found && generation <= closedGeneration
}

// isBucketOpen is for readers. It can see a marker before its batch commits, which only sends the
// client to the root shard early.
func (s *shardState) isBucketOpen(id, generation uint64) bool {
	s.closedBucketsMutex.RLock()
	defer s.closedBucketsMutex.RUnlock()
	return !isBucketClosed(s.closedBuckets, id, generation)
}

func (s *shardState) closeBucket(batch journal.Batch, id, generation uint64) error {
	if isBucketClosed(s.closedBuckets, id, generation) {
		return nil
	}
	s.closedBucketsMutex.Lock()
	s.closedBuckets[id] = generation
	s.closedBucketsMutex.Unlock()
	return setLocalNumber(batch, closedBucketPrefix, id, generation)
}

// readBucketIsDrained reads the stored marker before the objects, so that it sees every object
// that the shard accepted before it was closed.
func readBucketIsDrained(reader journal.Reader, request *ReadRequest) (*ReadResponse, error) {
	id, _ := keys.GetBucketID(request.Key)
	closedGeneration, err := getLocalNumber(reader, closedBucketPrefix, id)
	if err != nil || closedGeneration < request.BucketGeneration {
		return &ReadResponse{Status: Status_STATUS_CONFLICT}, err
	}
	response := &ReadResponse{ResumeKey: getResumeKey(reader, request, nil)}
	return response, scanRows(reader, mainTable, request.getSpan(), func(_, _ []byte) error {
		response.Status = Status_STATUS_BUCKET_NOT_EMPTY
		return errStopScan
	})
}
