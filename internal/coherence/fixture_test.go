package coherence

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/clock"
)

const (
	testLeaseDuration = 800 * time.Millisecond
	manifestHash      = 100
	otherHash         = 200
)

// manualClock moves only when a test advances it.
type manualClock struct{ now clock.Instant }

func (c *manualClock) Now() clock.Instant { return c.now }
func (c *manualClock) Wall() time.Time    { return time.Time{} }

// fixture is one leader and its gateways on one clock. A test delivers each message explicitly.
type fixture struct {
	*testing.T
	clock    *manualClock
	leader   *Leader
	gateways map[string]*Holder
}

// reply is the answer to a request for one key lease.
type reply struct {
	holder    *Holder
	sendTime  clock.Instant
	update    *SessionUpdate
	lease     *Lease
	isGranted bool
	evictions []Invalidation
}

type write struct {
	hashes        []uint64
	invalidations []Invalidation
	isProposed    bool
}

func newFixture(t *testing.T, limits Limits) *fixture {
	manual := &manualClock{now: clock.Instant(time.Hour)}
	return &fixture{T: t, clock: manual, leader: NewLeader(1, manual, limits), gateways: map[string]*Holder{}}
}

func (f *fixture) addGateway() *Holder {
	holder := NewHolder(uint64(len(f.gateways) + 1))
	f.gateways[formatAddress(holder)] = holder
	return holder
}

func formatAddress(holder *Holder) string { return fmt.Sprint("gateway-", holder.gatewayID) }

// requestLease delivers a request to the leader and returns the reply without delivering it.
func (f *fixture) requestLease(holder *Holder, hash uint64) *reply {
	items := []ValidationItem{{Hash: hash, Stamp: f.leader.GetStamp(), IsLeaseRequested: true}}
	update, evictions := f.leader.Renew(formatAddress(holder), holder.GetState(), items, f.clock.now.Add(testLeaseDuration))
	f.resumeWrites()
	return &reply{holder, f.clock.now, update, &Lease{hash: hash}, items[0].IsLeased, evictions}
}

func (r *reply) deliver() *Lease {
	var granted []*Lease
	if r.isGranted {
		granted = append(granted, r.lease)
	}
	r.holder.Renew(r.update, r.sendTime, math.MaxInt64, granted)
	return r.lease
}

func (f *fixture) acquireLease(holder *Holder, hash uint64) *Lease {
	lease := f.requestLease(holder, hash).deliver()
	require.True(f, f.isValid(lease))
	return lease
}

func (f *fixture) isValid(lease *Lease) bool {
	isValid, _ := lease.Check(f.clock.now)
	return isValid
}

func (f *fixture) beginWrite(hashes ...uint64) *write {
	pending := &write{hashes: hashes}
	pending.invalidations, pending.isProposed = f.leader.BeginWrite(hashes, func() { pending.isProposed = true })
	return pending
}

// deliverInvalidations delivers the invalidations and their acknowledgments.
func (f *fixture) deliverInvalidations(invalidations []Invalidation) {
	for _, invalidation := range invalidations {
		holder := f.gateways[invalidation.Address]
		holder.Invalidate(invalidation.Update)
		f.leader.Acknowledge(holder.GetState())
	}
	f.resumeWrites()
}

func (f *fixture) advance(duration time.Duration) {
	f.clock.now = f.clock.now.Add(duration)
	f.leader.Expire()
	f.resumeWrites()
}

func (f *fixture) resumeWrites() {
	for _, resume := range f.leader.TakeReady() {
		resume()
	}
}
