package coherence

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// writeLeasedKey overwrites a key that gateway holds, and reports the acknowledgment as taking roundTrip.
func (f *fixture) writeLeasedKey(gateway *Holder, hash uint64, roundTrip time.Duration) {
	f.acquireLease(gateway, hash)
	pending := f.beginWrite(hash)
	f.deliverInvalidations(pending.invalidations)
	f.leader.RecordRoundTrip(pending.invalidations[0], roundTrip)
	f.leader.FinishWrite(pending.hashes)
}

func TestSlowGatewayStopsDelayingWritesUntilItRecovers(t *testing.T) {
	f := newFixture(t, DefaultLimits)
	slow, fast := f.addGateway(), f.addGateway()
	f.leader.RecordCommitLatency(5 * time.Millisecond)
	heldLease, untouchedLease := f.acquireLease(slow, manifestHash), f.acquireLease(slow, otherHash)
	for hash := range uint64(3) {
		f.writeLeasedKey(slow, hash+1, 50*time.Millisecond)
	}
	require.False(t, f.requestLease(slow, 10).isGranted)
	require.True(t, f.requestLease(fast, 10).isGranted)

	// Requests no longer extend the session lease.
	f.advance(testLeaseDuration / 2)
	f.requestLease(slow, 10).deliver()
	require.True(t, f.isValid(heldLease))
	f.advance(testLeaseDuration / 2)
	require.False(t, f.isValid(heldLease))
	require.True(t, f.beginWrite(manifestHash).isProposed)

	for range slowScore {
		f.advance(probeInterval)
		answer := f.requestLease(slow, 10)
		require.False(t, answer.isGranted)
		require.Empty(t, f.requestLease(slow, 10).evictions, "a second probe within probeInterval")
		f.deliverInvalidations(answer.evictions)
		f.leader.RecordRoundTrip(answer.evictions[0], time.Millisecond)
	}
	f.acquireLease(slow, 10)
	require.True(t, f.isValid(untouchedLease))
	require.False(t, f.isValid(heldLease))
}

func TestI7WriteWaitsForALeaseThatASlowGatewayStillHolds(t *testing.T) {
	f := newFixture(t, DefaultLimits)
	slow := f.addGateway()
	f.leader.RecordCommitLatency(5 * time.Millisecond)
	f.acquireLease(slow, manifestHash)
	for hash := range uint64(3) {
		f.writeLeasedKey(slow, hash+1, 50*time.Millisecond)
	}
	require.False(t, f.beginWrite(manifestHash).isProposed)
}

func TestGatewayKeepsLeasesIfCommitsAreAsSlowOrItIsRarelyLate(t *testing.T) {
	f := newFixture(t, DefaultLimits)
	gateway := f.addGateway()
	f.leader.RecordCommitLatency(40 * time.Millisecond)
	for hash := range uint64(40) {
		roundTrip := 50 * time.Millisecond
		if hash%4 == 0 {
			roundTrip = 500 * time.Millisecond
		}
		f.writeLeasedKey(gateway, hash+1, roundTrip)
	}
}
