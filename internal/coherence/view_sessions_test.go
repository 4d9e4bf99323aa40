package coherence

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var firstView, secondView = HolderView{1, "first group"}, HolderView{2, "second group"}

// acquireLeaseInView returns nil if the leader refuses the lease.
func (f *fixture) acquireLeaseInView(holder *Holder, hash uint64, view HolderView) *Lease {
	items, lease := []ValidationItem{{Hash: hash, Stamp: f.leader.GetStamp(), IsLeaseRequested: true}}, &Lease{hash: hash}
	update, _ := f.leader.RenewInView(formatAddress(holder), holder.GetState(), items, view)
	if !items[0].IsLeased {
		return nil
	}
	holder.Renew(update, f.clock.now, math.MaxInt64, []*Lease{lease})
	return lease
}

func isNeverObsolete(string) bool { return false }

func (f *fixture) beginOnlyClosure() Closure {
	closures := f.leader.BeginClosures(isNeverObsolete)
	require.Len(f, closures, 1)
	return closures[0]
}

func (f *fixture) finishClosure(closure Closure, isClosed bool) {
	f.leader.FinishClosure(closure, isClosed)
	f.resumeWrites()
}

func TestV5WriteWaitsForAClosureAndNotForTime(t *testing.T) {
	f := newFixture(t, DefaultLimits)
	holder := f.addGateway()
	lease, other := f.acquireLeaseInView(holder, manifestHash, firstView), f.acquireLeaseInView(holder, otherHash, firstView)
	require.Equal(t, firstView.Number, lease.GetViewNumber())
	f.advance(time.Hour)
	pending := f.beginWrite(manifestHash)
	require.Empty(t, f.leader.BeginClosures(isNeverObsolete))
	f.advance(time.Hour)
	f.finishClosure(f.beginOnlyClosure(), false)
	require.False(t, pending.isProposed)

	closure := f.beginOnlyClosure()
	require.Empty(t, f.leader.BeginClosures(isNeverObsolete))
	f.finishClosure(closure, true)
	require.True(t, pending.isProposed)
	require.True(t, f.beginWrite(otherHash).isProposed, "the session has ended")

	f.acquireLeaseInView(holder, otherHash+1, secondView)
	require.Zero(t, lease.GetViewNumber())
	require.Zero(t, other.GetViewNumber())
}

func TestV5ClosureGoesToTheNewestGroup(t *testing.T) {
	f := newFixture(t, DefaultLimits)
	holder := f.addGateway()
	lease := f.acquireLeaseInView(holder, manifestHash, secondView)
	f.acquireLeaseInView(holder, otherHash, firstView) // A delayed request.
	require.Equal(t, secondView.Number, lease.GetViewNumber())
	f.beginWrite(manifestHash)
	f.advance(overdueMargin)
	require.Equal(t, secondView.Group, f.beginOnlyClosure().Group)
}

func TestV5ClosureDoesNotEndALaterRenewal(t *testing.T) {
	f := newFixture(t, DefaultLimits)
	holder := f.addGateway()
	f.acquireLeaseInView(holder, manifestHash, firstView)
	earlier := f.beginWrite(manifestHash)
	f.advance(overdueMargin)
	closure := f.beginOnlyClosure()
	f.acquireLeaseInView(holder, otherHash, secondView)
	later := f.beginWrite(otherHash)
	f.finishClosure(closure, true)
	require.True(t, earlier.isProposed)
	require.False(t, later.isProposed)
	f.deliverInvalidations(later.invalidations)
	require.True(t, later.isProposed)
}

func TestFullTableClosesIdleSessions(t *testing.T) {
	f := newFixture(t, Limits{SessionCount: 1, LeaseCount: 10, InvalidationCount: 10})
	require.NotNil(t, f.acquireLeaseInView(f.addGateway(), manifestHash, firstView))
	second := f.addGateway()
	require.Empty(t, f.leader.BeginClosures(isNeverObsolete))
	f.advance(idleSessionAge)
	require.Nil(t, f.acquireLeaseInView(second, manifestHash, firstView))
	f.finishClosure(f.beginOnlyClosure(), true)
	require.NotNil(t, f.acquireLeaseInView(second, manifestHash, firstView))
}

func TestWriteToAllKeysEndsEveryLeaseAndStamp(t *testing.T) {
	f := newFixture(t, DefaultLimits)
	holder := f.addGateway()
	lease := f.acquireLeaseInView(holder, manifestHash, firstView)
	pending := f.beginWrite(AllKeys)
	require.False(t, pending.isProposed)
	f.deliverInvalidations(pending.invalidations)
	require.True(t, pending.isProposed)
	require.Zero(t, lease.GetViewNumber())
	require.Nil(t, f.acquireLeaseInView(holder, otherHash, firstView))

	earlier := []ValidationItem{{Hash: otherHash, Stamp: f.leader.GetStamp()}}
	f.leader.FinishWrite(pending.hashes)
	require.False(t, f.leader.Validate(earlier))
	require.NotNil(t, f.acquireLeaseInView(holder, otherHash, firstView))
}
