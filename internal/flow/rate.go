package flow

import (
	"math"
	"sync"
	"time"
)

// rateTimeConstant is the age at which the weight of an event has fallen to 1/e.
const rateTimeConstant = 500 * time.Millisecond

// RateMeter is an exponentially weighted rate of events, which starts at 0. It is safe for concurrent use.
type RateMeter struct {
	mutex     sync.Mutex
	perSecond float64
	updatedAt time.Time
}

// AddEvents counts eventCount events, which may be 0, and returns the events per second.
func (m *RateMeter) AddEvents(eventCount int, now time.Time) float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if elapsed := now.Sub(m.updatedAt); elapsed > 0 {
		m.perSecond, m.updatedAt = m.perSecond*math.Exp(-elapsed.Seconds()/rateTimeConstant.Seconds()), now
	}
	m.perSecond += float64(eventCount) / rateTimeConstant.Seconds()
	return m.perSecond
}
