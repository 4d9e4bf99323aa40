package journal_test

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/rpc"
)

func TestFollowerWithASlowLinkToTheLeaderLeavesTheRoster(t *testing.T) {
	runWithRoster(t, func(t *testing.T, f *rosterFixture) {
		time.Sleep(3 * time.Second) // A store that has not pinged every zone yet is excluded as partitioned.
		f.waitForFullRoster()
		f.Network.SetConditions(f.leader.Name, f.follower.Name, rpc.Conditions{Delay: 60 * time.Millisecond})
		time.Sleep(time.Second)
		for range 50 {
			require.Less(t, f.timePut("new"), 10*time.Millisecond)
			require.Len(t, f.getLeaderReplica(1).GetRoster(), 8)
			time.Sleep(100 * time.Millisecond)
		}
		f.Network.Heal()
		f.waitForFullRoster()
	})
}

func TestSeededFaultsWithFollowerReads(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(r *faultRun) {
		if r.followerReadCount.Load() == 0 {
			r.WaitUntil("a follower answers", func() bool {
				r.readAtEachFollower(makeKey(0))
				return r.followerReadCount.Load() > 0
			})
		}
		random := rand.New(rand.NewPCG(r.random.Uint64(), 0))
		r.startOperation(func(context.Context) error {
			for range 60 {
				r.readAtEachFollower(makeKey(random.IntN(keyCount)))
				time.Sleep(time.Duration(random.IntN(40)) * time.Millisecond)
			}
			return nil
		})
		r.injectFault()
	})
}

// readAtEachFollower also creates the demand for a roster.
func (r *faultRun) readAtEachFollower(key string) {
	for index := range r.stores {
		for _, replica := range r.stores[index].Load().Replicas() {
			if !replica.Shard().Contains([]byte(key)) {
				continue
			}
			for range 200 {
				replica.CountSharedRead()
			}
			r.recordFollowerRead(key, replica)
		}
	}
}

func (r *faultRun) recordFollowerRead(key string, replica *journal.Replica) {
	operation := porcupine.Operation{Input: request{key: key}, Call: r.sequence.Add(1)}
	err := replica.ReadAsFollower([]uint64{xxhash.Sum64String(key)}, 20*time.Millisecond, func(view journal.ReadView) error {
		value, _, err := view.Get(0, []byte(key))
		operation.Output = string(value)
		return err
	})
	if operation.Return = r.sequence.Add(1); err == nil {
		r.followerReadCount.Add(1)
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.histories[key] = append(r.histories[key], operation)
	}
}
