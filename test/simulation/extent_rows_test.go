package simulation

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/tyto-store/tyto/internal/extent"
	metadataclient "github.com/tyto-store/tyto/internal/metadata/client"
)

// scheduleRowLoss deletes, for a few seconds, the rows of extents that records reference. A rebuild of an
// extent table shard with --accept-data-loss does that. The records and all replicas stay intact.
func (s *simulation) scheduleRowLoss(start time.Duration) {
	s.schedule(start, func() {
		ctx, cancel := context.WithCancel(s.clientContext)
		s.scheduleAfter(drawDuration(s.random, time.Second, 5*time.Second), cancel)
		s.workload.startClient(ctx, s.random, 300*time.Millisecond, func(random *rand.Rand) {
			inspector, err := s.workload.pickGateway(random).getInspector()
			if err != nil {
				return
			}
			for _, id := range listReferencedExtents(ctx, inspector.Metadata, pick(random, s.workload.listWrittenKeys()...)) {
				err := inspector.Metadata.UpdateExtent(ctx, id, func(row *extent.Row) (*extent.Row, error) { return revertEncoding(random, row), nil })
				s.cluster.logger.Warn("FAULT delete an extent row", "extent", id, "error", err)
			}
		})
	})
}

// listReferencedExtents returns nothing if the key is absent or its shard does not answer.
func listReferencedExtents(ctx context.Context, client *metadataclient.Client, historyKey string) (ids []extent.ID) {
	bucket, key, _ := strings.Cut(historyKey, "/")
	record, err := client.ReadObject(ctx, bucket, key)
	if err != nil {
		return nil
	}
	parts, _ := client.ReadParts(ctx, bucket, key, record, 0, record.Size)
	for _, part := range parts {
		for _, segment := range part.Segments {
			ids = append(ids, extent.ID(segment.ExtentId))
		}
	}
	return ids
}

// checkExtentRows fails the test if the key's record references an extent whose row has been deleted (I12).
func (s *simulation) checkExtentRows(ctx context.Context, gateway *machine, historyKey string) {
	inspector, err := gateway.getInspector()
	if err != nil {
		return
	}
	for _, id := range listReferencedExtents(ctx, inspector.Metadata, historyKey) {
		// Compaction may have moved the record between the two reads.
		_, err := inspector.Metadata.GetExtent(ctx, id)
		if errors.Is(err, extent.ErrNotFound) && slices.Contains(listReferencedExtents(ctx, inspector.Metadata, historyKey), id) {
			s.t.Errorf("%s references extent %v, which has no row", historyKey, id)
		}
	}
}
