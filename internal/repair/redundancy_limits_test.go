package repair

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent/extenttest"
	"github.com/tyto-store/tyto/internal/knownissue"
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

func TestKnownIssueZoneAndTwoDisksBeforeTheFifthCopyLoseAnObject(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		id, disks, content := f.describe(f.gateway.Write(5000))
		f.kill(f.gateway)
		f.failDisks(disks[2:4]...)
		f.kill(f.GetZone(f.GetOwner(disks[0]).View.Self().Zone)...)
		f.restart(f.gateway)
		f.advance(10 * time.Second)
		require.False(t, f.isHealthy())
		var violation error
		if f.countCopies(id, content) == 0 {
			violation = errors.New("no working disk has the acknowledged object")
		}
		knownissue.ExpectFailure(t, violation)
	})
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
