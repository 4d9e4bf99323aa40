package writer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/health"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

// interceptedClock calls onWall at the start of each planRow, which reads the wall time once.
type interceptedClock struct {
	clock.Clock
	onWall func()
}

func (c interceptedClock) Wall() time.Time {
	c.onWall()
	return c.Clock.Wall()
}

// Every placement needs disk 1, so a refill plans up to four rows, one for each planRules.
func TestNoSequenceOfOutagesDuringARefillGivesErrClusterFull(t *testing.T) {
	clusterMap := &topology.Map{Version: 1, Epoch: 1}
	for index, zone := range "aabb" {
		id := uint32(index + 1)
		clusterMap.Nodes = append(clusterMap.Nodes, &topology.Node{Id: id, Zone: string(zone), Disks: []*topology.Disk{{Id: id}}})
	}
	transport, err := rpc.NewTransport(rpc.Config{Network: rpc.NewMemoryNetwork().Host("node"), ListenAddress: "node", Token: "test"})
	require.NoError(t, err)
	defer transport.Close()
	view, conditions := topology.NewView(1, clusterMap), []health.Condition{health.Down, health.Slow, health.Healthy}
	for number := range 3 * 3 * 3 * 3 {
		sequence := []health.Condition{conditions[number/27], conditions[number/9%3], conditions[number/3%3], conditions[number%3]}
		t.Run(fmt.Sprint(sequence), func(t *testing.T) {
			tracker := health.NewTracker(extent.NewClient(transport, view), view)
			a := newAllocator(&Writer{health: tracker, config: Config{View: view, Clock: interceptedClock{clock.NewSimulated(), func() {
				for _, condition := range conditions {
					tracker.MarkDisk(1, condition, -time.Hour)
				}
				tracker.MarkDisk(1, sequence[0], time.Hour)
				sequence = sequence[1:]
			}}}})
			a.creating = slices.Repeat([]*openExtent{{}}, maxStandbys) // A refill then only plans.
			a.refill()
			require.Less(t, len(sequence), 4)
			_, err := a.exchange(nil, nil, false)
			require.ErrorIs(t, err, extent.ErrUnavailable)
		})
	}
}
