package server

import "github.com/tyto-store/tyto/internal/xp"
import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata/routing"
	"github.com/tyto-store/tyto/internal/rpc"
)

// serveByQuorum reads the records and their blocks while the leader's round is in flight. Whichever of the two
// ends last sends the reply, so a request that memory can answer needs no goroutine.
func (l *lookup) serveByQuorum() {
	replica, term := l.shard.replica, l.term.Term()
	l.pendingStepCount.Store(2)
	start := time.Now()
	replica.ConfirmLeadership(term, func(err error) {
		xp.Round.Observe(start)
		l.proofError = err
		l.finishStep()
	})
	l.validate()
	l.readError = replica.TryReadUnconfirmed(term, l.read)
	var fetches []func(context.Context)
	if l.readError == nil {
		fetches = l.attachCachedBlocks()
	}
	switch {
	case len(fetches) == 0 && !errors.Is(l.readError, journal.ErrWouldBlock):
		l.finishStep()
	case !l.blockingSlots.TryAcquire(1):
		l.readError = rpc.ErrOverloaded
		l.finishStep()
	default:
		l.server.transport.RunOnWorker(func() {
			defer l.blockingSlots.Release(1)
			if l.mayBlock = true; l.readError != nil {
				if l.readError = l.readUnconfirmed(); l.readError == nil {
					fetches = l.attachCachedBlocks()
				}
			}
			l.runFetches(fetches)
			l.finishStep()
		})
	}
}

func (l *lookup) readUnconfirmed() error {
	// The usual case needs no timer.
	if err := l.shard.replica.TryReadUnconfirmed(l.term.Term(), l.read); !errors.Is(err, journal.ErrWouldBlock) {
		return err
	}
	ctx, cancel := context.WithTimeout(l.ctx, routing.AttemptTimeout)
	defer cancel()
	return l.shard.replica.ReadUnconfirmed(ctx, l.term.Term(), l.read)
}

func (l *lookup) finishStep() {
	if l.pendingStepCount.Add(-1) == 0 {
		l.reply(l.finish(cmp.Or(l.proofError, l.readError)))
	}
}
