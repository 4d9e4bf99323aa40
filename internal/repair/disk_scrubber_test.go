package repair

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/topology"
)

func TestScrubFinishesAPassThatIsLongerThanTheUptime(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		// The gateway's only working disk gets every fifth copy.
		const replicaCount, scrubbedDisk = 12, topology.DiskID(1)
		f.failDisks(2)
		var ids []extent.ID
		for range replicaCount {
			ids = append(ids, f.writeClosed(5000).GetExtent())
		}
		last, device := slices.Max(ids), f.GetDisk(scrubbedDisk)
		expected := f.ReadReplica(scrubbedDisk, last)
		require.NoError(t, device.FlipBits(f.GetPath(scrubbedDisk, last), 1000))
		device.SetDelay(time.Second) // A replica takes at least 2 s, and each process scrubs for 12 s.
		var previousAge time.Duration
		for restartCount := 0; ; restartCount++ {
			require.Less(t, restartCount, replicaCount)
			f.stops[f.gateway]()
			f.startService(f.gateway, false)
			f.advance(passInterval + 15*time.Second)
			age := f.services[f.gateway].scrubber.GetUnverifiedAge()
			if restartCount > 0 && age < previousAge+passInterval {
				break // The pass, which started passInterval after the first process, is complete.
			}
			previousAge = age
		}
		require.Equal(t, expected, f.ReadReplica(scrubbedDisk, last))
	})
}

func TestUnverifiedAgeFallsOnlyAfterACompletePass(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		f.writeClosed(5000)
		service := f.services[f.gateway]
		f.Table.IsUnavailable.Store(true)
		f.advance(4 * passInterval)
		require.GreaterOrEqual(t, service.scrubber.GetUnverifiedAge(), 4*passInterval)
		f.Table.IsUnavailable.Store(false)
		f.advance(2 * passInterval)
		require.LessOrEqual(t, service.scrubber.GetUnverifiedAge(), passInterval+time.Second)
	})
}
