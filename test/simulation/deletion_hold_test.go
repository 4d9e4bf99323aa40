package simulation

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/control"
	"github.com/tyto-store/tyto/internal/history"
)

// releaseHoldOfLostStores runs `tyto release-hold` if every node of the deletion hold has lost its journal disk.
// Such a hold does not end unattended, and excludes its extents from rebalancing. Any other node must leave the hold by itself.
func (s *simulation) releaseHoldOfLostStores() {
	gateway := s.listGateways()[0]
	s.waitUntil("the deletion hold of lost journal stores is released", progressTimeout, func() error {
		status, err := gateway.getStatus(s.t.Context())
		if err != nil || status.DeletionHold == nil {
			return err
		}
		hold := status.DeletionHold
		if slices.ContainsFunc(s.cluster.machines, func(candidate *machine) bool {
			return slices.Contains(hold.Nodes, candidate.name) && !candidate.hasLostJournalDisk
		}) {
			return fmt.Errorf("the deletion hold names %v, of which a node has an intact journal disk", hold.Nodes)
		}
		s.cluster.logger.Warn("OPERATOR release the deletion hold", "nodes", hold.Nodes)
		client, err := gateway.process.Load().node.GetControlClient()
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(s.t.Context(), 4*time.Second)
		defer cancel()
		return client.ChangeMap(ctx, &control.ChangeRequest{Change: &control.ChangeRequest_ReleaseDeletionHold{ReleaseDeletionHold: hold.Epoch}})
	})
}

func TestReplicasMoveAfterTheHoldOfALostStoreIsReleased(t *testing.T) {
	var s *simulation
	synctest.Test(t, func(t *testing.T) {
		s = newSimulation(t, 1)
		defer s.cluster.stop()
		s.formCluster()
		s.checkProgress(progressTimeout)
		s.runFor(5 * time.Second) // Every node saves the positions of its store.

		target := s.cluster.listStorageMachines()[0]
		s.failDisk(target, slices.IndexFunc(target.disks, holdsJournal))
		s.restartAndRead(true)
		s.waitUntilHealthy()
		status, err := s.listGateways()[0].getStatus(t.Context())
		require.NoError(t, err)
		require.NotNil(t, status.DeletionHold)
		require.Equal(t, []string{target.name}, status.DeletionHold.Nodes)
		require.Equal(t, []string{target.name}, status.DeletionHold.RunningNodes)
		require.Positive(t, status.DeletionHold.RawBytes)
		require.LessOrEqual(t, status.DeletionHold.RawBytes, status.Redundancy.RawBytes)
		require.Contains(t, status.DeletionHold.Description, fmt.Sprintf("(%d bytes)", status.DeletionHold.RawBytes))
		require.Contains(t, status.DeletionHold.Description, "tyto release-hold --confirm")
		s.checkGrowth()
	})
	require.NoError(t, history.Check(s.workload.recorder.Operations(), checkTimeout))
}
