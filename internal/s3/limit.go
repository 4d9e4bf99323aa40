package s3

import (
	"sync"
	"sync/atomic"
)

// The last eighth of a limit is a reserve, of which one access key can hold a quarter. So the stalled requests of
// up to three keys leave room for the others, and one key can still use 29/32 of the capacity.
const (
	reserveDivisor      = 8
	reserveShareDivisor = 32
)

// limit counts a resource that requests or connections hold. Below its reserve, it costs one atomic addition each way.
type limit struct {
	used atomic.Int64

	mutex sync.Mutex
	// reserveUsage maps the ID of an access key to what it holds of the reserve.
	reserveUsage map[string]int64
}

// allocation is a part of a limit. The zero value is none.
type allocation struct {
	limit  *limit
	amount int64
	// reserveKeyID is set if amount counts against that key's share of the reserve.
	reserveKeyID string
}

func (l *limit) tryAcquire(accessKeyID string, amount, capacity int64) (_ allocation, isAcquired bool) {
	switch used := l.used.Add(amount); {
	case used <= capacity-capacity/reserveDivisor:
		return allocation{limit: l, amount: amount}, true
	case used <= capacity && l.addReserveUsage(accessKeyID, amount, max(capacity/reserveShareDivisor, 1)):
		return allocation{l, amount, accessKeyID}, true
	}
	l.release(amount)
	return allocation{}, false
}

func (l *limit) addReserveUsage(accessKeyID string, amount, share int64) (isAdded bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.reserveUsage[accessKeyID]+amount > share {
		return false
	}
	if l.reserveUsage == nil {
		l.reserveUsage = map[string]int64{}
	}
	l.reserveUsage[accessKeyID] += amount
	return true
}

func (l *limit) release(amount int64) { l.used.Add(-amount) }

// release may be called again.
func (a *allocation) release() {
	l := a.limit
	if l == nil {
		return
	}
	l.release(a.amount)
	if a.reserveKeyID != "" {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if l.reserveUsage[a.reserveKeyID] -= a.amount; l.reserveUsage[a.reserveKeyID] == 0 {
			delete(l.reserveUsage, a.reserveKeyID)
		}
	}
	*a = allocation{}
}
