package coherence

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStampIsCurrentOnlyUntilAWriteBegins(t *testing.T) {
	f := newFixture(t, DefaultLimits)
	before := []ValidationItem{{Hash: manifestHash, Stamp: f.leader.GetStamp()}}
	require.True(t, f.leader.Validate(before))

	pending := f.beginWrite(manifestHash)
	during := []ValidationItem{{Hash: manifestHash, Stamp: f.leader.GetStamp()}}
	require.False(t, f.leader.Validate(before))
	require.True(t, f.leader.Validate([]ValidationItem{{Hash: otherHash, Stamp: before[0].Stamp}}))

	f.leader.FinishWrite(pending.hashes)
	require.False(t, f.leader.Validate(before))
	require.False(t, f.leader.Validate(during))
	require.True(t, f.leader.Validate([]ValidationItem{{Hash: manifestHash, Stamp: f.leader.GetStamp()}}))
}

func TestStampOfAnotherLeaderOrRangeIsNotCurrent(t *testing.T) {
	f := newFixture(t, DefaultLimits)
	items := []ValidationItem{{Hash: manifestHash, Stamp: f.leader.GetStamp()}}
	require.False(t, NewLeader(2, f.clock, DefaultLimits).Validate(items))
	require.False(t, f.leader.Validate([]ValidationItem{{Hash: manifestHash}}))
	f.leader.RevokeAll(nil)
	require.False(t, f.leader.Validate(items))
}

func TestI7WriteWaitsForEveryHolder(t *testing.T) {
	f := newFixture(t, DefaultLimits)
	leases := []*Lease{f.acquireLease(f.addGateway(), manifestHash), f.acquireLease(f.addGateway(), manifestHash)}

	first := f.beginWrite(manifestHash)
	second := f.beginWrite(otherHash, manifestHash)
	require.Len(t, first.invalidations, 2)
	require.Empty(t, second.invalidations)
	require.True(t, f.beginWrite(otherHash).isProposed)

	f.deliverInvalidations(first.invalidations[:1])
	require.False(t, first.isProposed || second.isProposed)
	f.deliverInvalidations(first.invalidations[1:])
	require.True(t, first.isProposed && second.isProposed)
	require.False(t, f.isValid(leases[0]) || f.isValid(leases[1]))
}

func TestI7UnresponsiveHolderDelaysWriteByOneLeaseDuration(t *testing.T) {
	f := newFixture(t, DefaultLimits)
	gateway := f.addGateway()
	lease := f.acquireLease(gateway, manifestHash)
	pending := f.beginWrite(manifestHash)

	// The gateway's requests arrive and renew its session, but it receives nothing.
	f.advance(testLeaseDuration - time.Millisecond)
	f.requestLease(gateway, otherHash)
	require.False(t, pending.isProposed)

	f.advance(time.Millisecond)
	require.True(t, pending.isProposed)
	require.False(t, f.isValid(lease))
	require.False(t, f.leader.Expire())
}

func TestI7NoLeaseDuringOrSoonAfterAWrite(t *testing.T) {
	f := newFixture(t, DefaultLimits)
	gateway := f.addGateway()
	pending := f.beginWrite(manifestHash)
	require.False(t, f.requestLease(gateway, manifestHash).isGranted)
	f.leader.FinishWrite(pending.hashes)
	require.False(t, f.requestLease(gateway, manifestHash).isGranted)
	f.advance(minimumQuietPeriod)
	require.True(t, f.requestLease(gateway, manifestHash).isGranted)
}

func TestI7NoLeaseForARecordReadBeforeAWrite(t *testing.T) {
	f := newFixture(t, DefaultLimits)
	items := []ValidationItem{{Hash: manifestHash, Stamp: f.leader.GetStamp(), IsLeaseRequested: true}}
	f.leader.FinishWrite(f.beginWrite(manifestHash).hashes)
	f.advance(minimumQuietPeriod)
	f.leader.Renew("gateway", f.addGateway().GetState(), items, f.clock.now.Add(testLeaseDuration))
	require.False(t, items[0].IsLeased)
}

func TestI7EvictedLeaseStillBlocksWrites(t *testing.T) {
	f := newFixture(t, Limits{SessionCount: 4, LeaseCount: 1, InvalidationCount: 8})
	lease := f.acquireLease(f.addGateway(), manifestHash)
	evictions := f.requestLease(f.addGateway(), otherHash).evictions
	require.Equal(t, 1, f.leader.holders.leaseCount)

	pending := f.beginWrite(manifestHash)
	require.False(t, pending.isProposed)
	f.deliverInvalidations(evictions)
	require.True(t, pending.isProposed)
	require.False(t, f.isValid(lease))
}

func TestI7AcknowledgmentOfAnotherSessionIsIgnored(t *testing.T) {
	f := newFixture(t, DefaultLimits)
	gateway := f.addGateway()
	f.acquireLease(gateway, manifestHash)
	pending := f.beginWrite(manifestHash)
	f.leader.Acknowledge(&SessionState{GatewayId: gateway.gatewayID, Term: 0, SessionId: 1, Sequence: 1})
	f.leader.Acknowledge(&SessionState{GatewayId: gateway.gatewayID, Term: 1, SessionId: 2, Sequence: 1})
	f.leader.Acknowledge(&SessionState{GatewayId: gateway.gatewayID, Term: 1, SessionId: 1, Sequence: 2})
	f.resumeWrites()
	require.False(t, pending.isProposed)
}

func TestIdleGatewayDelaysNoWriteAndKeepsItsOtherLeases(t *testing.T) {
	f := newFixture(t, DefaultLimits)
	gateway := f.addGateway()
	written, untouched := f.acquireLease(gateway, manifestHash), f.acquireLease(gateway, otherHash)
	f.advance(testLeaseDuration)

	pending := f.beginWrite(manifestHash)
	require.True(t, pending.isProposed)
	require.Empty(t, pending.invalidations)

	f.acquireLease(gateway, otherHash+1)
	require.False(t, f.isValid(written))
	require.True(t, f.isValid(untouched))
}

func TestInvalidationQueueIsBounded(t *testing.T) {
	f := newFixture(t, Limits{SessionCount: 4, LeaseCount: 100, InvalidationCount: 2})
	gateway := f.addGateway()
	var leases []*Lease
	for hash := uint64(1); hash <= 3; hash++ {
		leases = append(leases, f.acquireLease(gateway, hash))
	}
	f.beginWrite(1, 2)
	refused := f.requestLease(gateway, otherHash)
	require.False(t, refused.isGranted)
	require.Zero(t, refused.update.LeaseNanoseconds)

	f.advance(testLeaseDuration)
	f.beginWrite(3)
	require.Empty(t, f.leader.holders.sessions)
	f.acquireLease(gateway, otherHash)
	for _, lease := range leases {
		require.False(t, f.isValid(lease))
	}
}

func TestFullSessionTableReusesOnlyExpiredSessions(t *testing.T) {
	f := newFixture(t, Limits{SessionCount: 1, LeaseCount: 100, InvalidationCount: 8})
	f.acquireLease(f.addGateway(), manifestHash)
	second := f.addGateway()
	require.False(t, f.isValid(f.requestLease(second, manifestHash).deliver()))
	f.advance(testLeaseDuration)
	f.acquireLease(second, manifestHash)
}

func TestRevokeAllEndsLeasesAndGrantsInFlight(t *testing.T) {
	f := newFixture(t, DefaultLimits)
	lease := f.acquireLease(f.addGateway(), manifestHash)
	delayed := f.requestLease(f.addGateway(), otherHash)

	isRevoked := false
	invalidations, isReady := f.leader.RevokeAll(func() { isRevoked = true })
	require.False(t, isReady)
	require.False(t, f.beginWrite(manifestHash).isProposed)
	f.deliverInvalidations(invalidations)
	require.True(t, isRevoked)
	require.False(t, f.isValid(lease) || f.isValid(delayed.deliver()))
}

func TestFiftyThousandSessionsOnOneKeyCauseOneBoundedRound(t *testing.T) {
	const sessionCount, overwriteCount = 50_000, 10_000
	f := newFixture(t, DefaultLimits)
	gateways, leases := make([]*Holder, sessionCount), make([]*Lease, sessionCount)
	for index := range gateways {
		gateways[index] = f.addGateway()
		leases[index] = f.requestLease(gateways[index], manifestHash).deliver()
	}

	// Two seconds at 5,000 overwrites a second, while every gateway asks for the lease again.
	invalidationCount := 0
	for overwrite := range overwriteCount {
		pending := f.beginWrite(manifestHash)
		invalidationCount += len(pending.invalidations)
		f.deliverInvalidations(pending.invalidations)
		require.True(t, pending.isProposed)
		if overwrite == 0 {
			require.Equal(t, DefaultLimits.SessionCount, invalidationCount)
			for _, lease := range leases {
				require.False(t, f.isValid(lease))
			}
		}
		f.leader.FinishWrite(pending.hashes)
		f.clock.now = f.clock.now.Add(200 * time.Microsecond)
		for index := overwrite; index < sessionCount; index += overwriteCount {
			require.False(t, f.isValid(f.requestLease(gateways[index], manifestHash).deliver()))
		}
	}
	require.Equal(t, DefaultLimits.SessionCount, invalidationCount)
}
