package journal

import (
	"context"

	"github.com/tyto-store/tyto/internal/failpoint"
)

// ViewCloser is a StateMachine that can grant leases which no clock ends (package views).
type ViewCloser interface {
	// InheritViews is called once in each term that the replica leads, after it has applied every earlier term. It runs
	// under the store's mutex, so it must be quick. Unless it returns nil, the leader serves nothing until closeViews,
	// which runs on another goroutine, has returned. ctx ends with the term, and closeViews may return early only then.
	InheritViews(succession Succession) (closeViews func(ctx context.Context))
}

// Succession describes the start of a term.
type Succession struct {
	Term uint64
	// AreLeasesRevoked is true if the previous leader has ended the leases of all earlier terms.
	AreLeasesRevoked bool
	// HasTermGap is true if a recovery of the shard may have lost committed entries.
	HasTermGap bool
}

// viewClosure is the progress of a leader's call of a ViewCloser.
type viewClosure struct {
	isStarted bool
	// cancel is not nil while closeViews runs.
	cancel context.CancelFunc
}

// closeInheritedViews starts the closure at its first call in a term, and reports whether it has finished.
// The group must have a replica that has applied the term's first entry.
func (g *group) closeInheritedViews() (isFinished bool) {
	l := g.leadership
	closer, isCloser := g.replica.machine.(ViewCloser)
	if l.viewClosure.isStarted || !isCloser {
		return l.viewClosure.cancel == nil
	}
	l.viewClosure.isStarted = true
	closeViews := closer.InheritViews(Succession{
		Term: l.term, AreLeasesRevoked: g.election.revokedTerm == l.term-1, HasTermGap: len(g.state.TermGaps) > 0,
	})
	if closeViews == nil {
		return true
	}
	ctx, cancel := context.WithCancel(g.store.ctx)
	if !failpoint.IsEnabled("serve-during-view-closure") {
		l.viewClosure.cancel = cancel
	}
	g.store.startWorker(func() error {
		defer cancel()
		closeViews(ctx)
		g.store.update(func() {
			if l.viewClosure.cancel = nil; g.leadership == l {
				g.advanceLeader()
			}
		})
		return nil
	})
	return l.viewClosure.cancel == nil
}

// abandon must follow the end of the leadership.
func (c *viewClosure) abandon() {
	if c.cancel != nil {
		c.cancel()
	}
}
