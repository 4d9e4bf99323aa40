package coherence

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/clock"
)

func TestI6SessionEndsWithTheLeaderLease(t *testing.T) {
	f := newFixture(t, DefaultLimits)
	gateway := f.addGateway()
	const remaining = 100 * time.Millisecond
	items := []ValidationItem{{Hash: manifestHash, Stamp: f.leader.GetStamp(), IsLeaseRequested: true}}
	update, _ := f.leader.Renew("gateway", gateway.GetState(), items, f.clock.now.Add(remaining))
	lease := &Lease{hash: manifestHash}
	gateway.Renew(update, f.clock.now, math.MaxInt64, []*Lease{lease})
	require.True(t, f.isValid(lease))

	// The leader's clock is as fast, and the gateway's as slow, as the drift bound allows.
	realDuration := remaining.Seconds() / (1 + clock.MaxDrift)
	f.advance(time.Duration(realDuration * (1 - clock.MaxDrift) * float64(time.Second)))
	require.False(t, f.isValid(lease))
}

func TestI6SessionCountsFromTheRequest(t *testing.T) {
	f := newFixture(t, DefaultLimits)
	delayed := f.requestLease(f.addGateway(), manifestHash)
	f.advance(testLeaseDuration)
	require.True(t, f.beginWrite(manifestHash).isProposed)
	require.False(t, f.isValid(delayed.deliver()))
}

func TestI8OvertakenGrantIsIgnored(t *testing.T) {
	f := newFixture(t, DefaultLimits)
	delayed := f.requestLease(f.addGateway(), manifestHash)
	pending := f.beginWrite(manifestHash)
	f.deliverInvalidations(pending.invalidations)
	require.True(t, pending.isProposed)
	require.False(t, f.isValid(delayed.deliver()))
}

func TestI8RenewalDeliversALostInvalidation(t *testing.T) {
	f := newFixture(t, DefaultLimits)
	gateway := f.addGateway()
	lease := f.acquireLease(gateway, manifestHash)
	pending := f.beginWrite(manifestHash)

	f.acquireLease(gateway, otherHash)
	require.False(t, f.isValid(lease))
	f.requestLease(gateway, otherHash)
	require.True(t, pending.isProposed)
}

func TestI8GapIsNotAcknowledged(t *testing.T) {
	f := newFixture(t, DefaultLimits)
	gateway := f.addGateway()
	lease := f.acquireLease(gateway, manifestHash)
	f.acquireLease(gateway, otherHash)

	lost := f.beginWrite(manifestHash)
	f.deliverInvalidations(f.beginWrite(otherHash).invalidations)
	require.True(t, f.isValid(lease))
	require.False(t, lost.isProposed)
}

func TestI8RenewalAfterAGapIsNotUsed(t *testing.T) {
	f := newFixture(t, DefaultLimits)
	gateway := f.addGateway()
	lease := f.acquireLease(gateway, manifestHash)
	f.advance(testLeaseDuration)
	f.beginWrite(manifestHash)

	renewal := f.requestLease(gateway, otherHash)
	renewal.update.InvalidatedHashes = nil
	renewal.deliver()
	require.False(t, f.isValid(lease))
}

func TestI8NewTermEndsTheSessionForGood(t *testing.T) {
	f := newFixture(t, DefaultLimits)
	gateway := f.addGateway()
	lease := f.acquireLease(gateway, manifestHash)
	delayed := f.requestLease(gateway, manifestHash)

	f.leader = NewLeader(2, f.clock, DefaultLimits)
	f.acquireLease(gateway, otherHash)
	require.False(t, f.isValid(lease) || f.isValid(delayed.deliver()))
}

func TestUpdateForAnotherGatewayIsIgnored(t *testing.T) {
	f := newFixture(t, DefaultLimits)
	misdirected := f.requestLease(f.addGateway(), manifestHash)
	misdirected.holder = f.addGateway()
	require.False(t, f.isValid(misdirected.deliver()))
}

func TestOneHitTriggersTheRenewal(t *testing.T) {
	f := newFixture(t, DefaultLimits)
	lease := f.acquireLease(f.addGateway(), manifestHash)
	var actual []bool
	for range 8 {
		_, isRenewalDue := lease.Check(f.clock.now)
		actual = append(actual, isRenewalDue)
		f.advance(testLeaseDuration / 8)
	}
	require.Equal(t, []bool{6: true, 7: false}, actual)
}
