package journal

import (
	"context"
	"math"
	"time"

	"golang.org/x/time/rate"

	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

// SetSnapshotRate lets a small shard take as long to send as a large one.
func (s *Store) SetSnapshotRate(bytesPerSecond float64) {
	s.snapshotLimiter.SetLimit(rate.Limit(bytesPerSecond))
}

// StallSnapshots delays every snapshot that the store sends by many minutes.
func (s *Store) StallSnapshots() {
	s.SetSnapshotRate(1)
	_ = waitForBytes(s.ctx, s.snapshotLimiter, s.snapshotLimiter.Burst())
}

// FenceSurvivors is a Rebuild whose caller dies after the first phase.
func (l LostShard) FenceSurvivors(ctx context.Context, transport *rpc.Transport, view *topology.View) error {
	_, err := l.fenceSurvivors(ctx, transport, view)
	return err
}

// DelayMergeOffers waits for the offers in progress, and postpones each replica's next one.
func (s *Store) DelayMergeOffers(delay time.Duration) {
	for isOffering := true; isOffering; time.Sleep(time.Millisecond) {
		s.update(func() {
			isOffering = false
			for _, g := range s.groups {
				if g.offerAfter == math.MaxInt64 {
					isOffering = true
				} else {
					g.offerAfter = s.now.Add(delay)
				}
			}
		})
	}
}

// AdoptNewestState has the effect of a report from sender that arrives before the replica of shard has applied its log.
func (s *Store) AdoptNewestState(shard topology.ShardID, sender *Store) {
	var state *ShardState
	sender.update(func() { state = sender.groups[shard].state.CloneVT() })
	s.update(func() { s.groups[shard].recovery.newest = state })
}

// SuspendWorker keeps the worker from starting any task until resume is called. It must be called from the
// OpenShard of the store's start, which precedes the worker.
func (r *Replica) SuspendWorker() (resume func()) {
	g := r.group
	wake := g.wake
	g.wake = nil // The first worker waits on this channel until the store closes.
	return func() {
		g.store.update(func() {
			g.wake = wake
			g.store.startWorker((&worker{group: g, replica: r}).run)
			signal(wake)
		})
	}
}
