package repair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRateOfAnEarlierRepairIsNotReportedForTheNext(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, f *fixture) {
		id, disks, content := f.describe(f.writeClosed(5000))
		f.failDisks(disks[0])
		f.waitUntilRepaired(3*time.Second, id, content)
		f.advance(5 * time.Second)
		require.Zero(t, f.getSummary().BytesPerSecond)
	})
}

func TestRateIsReportedOnlyDuringSustainedProgress(t *testing.T) {
	t.Parallel()
	runFixture(t, func(t *testing.T, _ *fixture) {
		var meter rateMeter
		meter.add(4096)
		require.Zero(t, meter.getRate(), "the larger copies have not reported progress yet")
		for range 30 {
			time.Sleep(time.Second)
			meter.add(1 << 20)
		}
		require.InEpsilon(t, 1<<20, meter.getRate(), 0.1)
		time.Sleep(2 * meterMemory)
		require.Zero(t, meter.getRate())
	})
}
