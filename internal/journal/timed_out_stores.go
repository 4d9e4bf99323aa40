package journal

import (
	"maps"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/topology"
)

// GetTimedOutStores says when a restart recovery continued without each store that has sent nothing since.
// Such a store may hold committed entries that its shards have lost.
func (s *Store) GetTimedOutStores() (times map[topology.StoreID]clock.Instant) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.absenceTimes)
}
