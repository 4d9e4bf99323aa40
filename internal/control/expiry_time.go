package control

import (
	"time"

	"github.com/tyto-store/tyto/internal/failpoint"
)

// GetExpiryTime returns the later of the local wall time and that of the majority, so that a clock that is behind
// prolongs no credential.
func (c *CappedClock) GetExpiryTime() time.Time {
	local := c.Clock.Wall()
	if majority, isKnown := c.majorityTime.Load().extrapolateTo(c.Now()); isKnown && majority.After(local) && !failpoint.IsEnabled("expire-keys-by-local-clock") {
		return majority
	}
	return local
}
