package reader

import (
	"sync/atomic"
	"time"

	"github.com/tyto-store/tyto/internal/flow"
)

// Above congestedLatency a large fetch mostly waits in queues, which read-ahead would only lengthen.
const congestedLatency = 400 * time.Millisecond

// congestionDetector follows the large fetches of a node that succeed. It is safe for concurrent use.
type congestionDetector struct {
	latency   flow.MovingMean
	fetchedAt atomic.Pointer[time.Time]
}

func (d *congestionDetector) recordFetch(startedAt time.Time) {
	now := time.Now()
	d.fetchedAt.Store(&now)
	d.latency.AddSample(now.Sub(startedAt), 8)
}

func (d *congestionDetector) isCongested() bool { return d.latency.Get() > congestedLatency }

// GetQueueProgressTime returns when a large fetch last succeeded, or the zero time unless such fetches wait in queues. It tells
// a download that waits for its turn from one that waits for an outage.
func (r *Reader) GetQueueProgressTime() time.Time {
	if !r.congestion.isCongested() {
		return time.Time{}
	}
	return *r.congestion.fetchedAt.Load()
}
