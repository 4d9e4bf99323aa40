package object

import (
	"context"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/tyto-store/tyto/internal/metadata"
)

// A query engine reads many ranges of one file within seconds. If the file's layout is not in its record, each would cost
// a read at the shard's leader. The layout of a version changes only by moves, and its bytes are verified (I11), so an outdated
// one can only fail, after which the download reads it again.
const (
	// cachedLayoutWindow is how many bytes of an object one entry covers: about 1.5 KB of rows.
	cachedLayoutWindow = 128 << 20
	// cachedLayoutLifetime is well below the time for which compaction keeps an evacuated extent for downloads to pin.
	cachedLayoutLifetime = 2 * time.Second
	// maxCachedSegments keeps the cache near 8 MiB.
	maxCachedSegments = 64 << 10
)

type layoutKey struct {
	writeID     string
	windowIndex uint64
}

type cachedLayout struct {
	parts []*metadata.Part // Immutable.
	// requestedAt precedes the read of parts.
	requestedAt time.Time
}

func newLayoutCache() *otter.Cache[layoutKey, cachedLayout] {
	return otter.Must(&otter.Options[layoutKey, cachedLayout]{
		MaximumWeight: maxCachedSegments,
		Weigher: func(_ layoutKey, layout cachedLayout) (weight uint32) {
			for _, part := range layout.parts {
				weight += uint32(1 + len(part.Segments))
			}
			return weight
		},
		// Eviction runs on the caller, so the cache owns no goroutine.
		Executor: func(task func()) { task() },
	})
}

// readRecentParts is ReadParts for a record that has just been proven current. It may return further parts and segments.
func (s *Service) readRecentParts(ctx context.Context, bucket, key string, record *metadata.Object, offset, length uint64) ([]*metadata.Part, error) {
	windowIndex := offset / cachedLayoutWindow
	if record.ExternalPartCount == 0 || length == record.Size || (offset+length-1)/cachedLayoutWindow != windowIndex {
		return s.metadata.ReadParts(ctx, bucket, key, record, offset, length)
	}
	cacheKey, now := layoutKey{string(record.WriteId), windowIndex}, time.Now()
	if layout, found := s.layouts.GetIfPresent(cacheKey); found && now.Sub(layout.requestedAt) < cachedLayoutLifetime {
		return layout.parts, nil
	}
	parts, err := s.metadata.ReadParts(ctx, bucket, key, record, windowIndex*cachedLayoutWindow, cachedLayoutWindow)
	if err == nil {
		s.layouts.Set(cacheKey, cachedLayout{parts, now})
	}
	return parts, err
}
