package repair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent/extenttest"
)

// Neither the scrub period nor a zone's grace period has passed.
func TestObjectWithUnnoticedDamageSurvivesTheLossOfAZoneAndADisk(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		object := f.writeClosed(500 << 10)
		id, disks, content := f.describe(object)
		extenttest.FlipPayloadBit(t, f.Cluster, object, disks[4], 0)
		f.kill(f.GetZone(f.GetOwner(disks[0]).View.Self().Zone)...)
		f.failDisks(disks[2])
		f.WaitUntil(5*time.Second, func() bool { return f.countCopies(id, content) >= 2 })
		f.leader.RequireReadable(object)
	})
}

func TestObjectSurvivesItsGatewayAZoneAndTwoDisksAtItsAcknowledgment(t *testing.T) {
	t.Parallel()
	for _, size := range []int{5000, 1 << 20} {
		runFixture(t, func(t *testing.T, f *fixture) {
			object := f.gateway.Write(size)
			id, disks, content := f.describe(object)
			f.kill(f.gateway)
			f.failDisks(disks[2:4]...)
			f.kill(f.GetZone(f.GetOwner(disks[0]).View.Self().Zone)...)
			f.restart(f.gateway)
			f.advance(10 * time.Second)
			require.GreaterOrEqual(t, f.countCopies(id, content), 2)
			f.gateway.RequireReadable(object)
		})
	}
}

func TestScrubCountsDamageBehindAReadTimeout(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		id, disks, content := f.describe(f.writeClosed(5000))
		require.NoError(t, f.GetDisk(disks[0]).FlipBits(f.GetPath(disks[0], id), 10))
		report, _ := f.scrubWithReadTimeout(id, disks[0])
		require.Equal(t, 5, f.countCopies(id, content))
		require.EqualValues(t, 1, report.RepairedCount)
	})
}
