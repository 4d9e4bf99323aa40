package node

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/control"
	"github.com/tyto-store/tyto/internal/views"
)

func getLeaseHitCount(t *testing.T, registry *prometheus.Registry) (count float64) {
	families, err := registry.Gather()
	require.NoError(t, err)
	for _, family := range families {
		if family.GetName() == "tyto_coherence_lease_hits_total" {
			count = family.Metric[0].GetCounter().GetValue()
		}
	}
	return count
}

func TestSilentWitnessGroupBlocksWritesUntilItIsDecommissioned(t *testing.T) {
	runWithClusterInMode(t, coherence.ModeViews, func(t *testing.T, cluster *testCluster) {
		for _, name := range []string{"a4", "b4", "c4"} {
			cluster.addNode(cluster.newConfig(name))
		}
		registry, config := prometheus.NewRegistry(), cluster.newConfig("a9")
		config.Disks, config.JournalDisk, config.Registerer = nil, nil, registry
		cluster.addNode(config)
		require.NoError(t, cluster.getObjects("a1").CreateBucket(t.Context(), "bucket"))
		require.NoError(t, cluster.putObject("a1", "bucket", "manifest", "version 1"))
		time.Sleep(time.Second)
		cluster.waitUntil(func() error {
			cluster.readObject("a9", "bucket", "manifest") // Renews the session.
			if cluster.readObject("a9", "bucket", "manifest"); getLeaseHitCount(t, registry) == 0 {
				return errors.New("the gateway holds no lease")
			}
			return nil
		})

		view, silentNames := cluster.getView("a9"), []string{"a9"}
		groups, ownIndex := views.NewPlanner(view).GetGroups()
		witnesses := groups[ownIndex].ListWitnesses()
		require.Len(t, witnesses, 3)
		for _, id := range witnesses {
			silentNames = append(silentNames, view.Snapshot().FindNode(id).Name)
		}
		cluster.isolate(silentNames)
		writer := nineNodes[slices.IndexFunc(nineNodes, func(name string) bool { return !slices.Contains(silentNames, name) })]
		for _, id := range witnesses {
			require.Error(t, cluster.putObject(writer, "bucket", "manifest", "version 2"))
			cluster.changeMap(writer, &control.ChangeRequest{Change: &control.ChangeRequest_DrainNode{DrainNode: id}})
		}
		require.NoError(t, cluster.putObject(writer, "bucket", "manifest", "version 2"))
		require.Equal(t, "version 2", cluster.getContentOrError(writer, "bucket", "manifest"))
	})
}
