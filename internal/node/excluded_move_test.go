// The test takes minutes under the race detector.
//go:build !race

package node

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/control"
	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/object"
)

// listStoredExtents returns the extents of which the named nodes have a nonempty replica.
func (c *testCluster) listStoredExtents(names ...string) (ids []extent.ID) {
	for _, name := range names {
		store := c.nodes[name].services.Load().extentStore
		replicas, _ := store.ListReplicas(c.t.Context())
		for _, replica := range replicas {
			if length, _, _ := store.InspectReplica(c.t.Context(), replica); length > 0 && !slices.Contains(ids, replica.Extent) {
				ids = append(ids, replica.Extent)
			}
		}
	}
	return ids
}

func (c *testCluster) waitUntilDeleted(key string) {
	c.waitUntil(func() error {
		return c.getObjects("a1").DeleteObject(c.t.Context(), "bucket", object.Deletion{Key: key}).Err
	})
}

// waitUntilExtentsAreDeleted waits until the named nodes have no replica of ids.
func (c *testCluster) waitUntilExtentsAreDeleted(names []string, ids []extent.ID) {
	c.waitUntil(func() error {
		for _, id := range c.listStoredExtents(names...) {
			if slices.Contains(ids, id) {
				return fmt.Errorf("extent %v still has a replica", id)
			}
		}
		return nil
	})
}

// The record of "key" references an extent that the excluded side has deleted. No record references the extent with the only copies.
func TestObjectThatOnlyTheExcludedSideHasMovedBecomesReadable(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		// deletedKeys each cause one move of "key".
		deletedKeys              []string
		isSourceClosed, endsHold bool
	}{
		"OneMoveDuringTheHold": {deletedKeys: []string{"first"}},
		"TwoMovesAfterTheHold": {deletedKeys: []string{"first", "second"}, isSourceClosed: true, endsHold: true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testCluster) {
				s := &recoveryScenario{testCluster: cluster}
				require.NoError(t, s.getObjects("a1").CreateBucket(t.Context(), "bucket"))
				require.NoError(t, s.putObject("a1", "bucket", "first", strings.Repeat("1", 200_000)))
				require.NoError(t, s.putObject("a1", "bucket", "second", strings.Repeat("2", 60_000)))
				require.NoError(t, s.putObject("a1", "bucket", "key", padContent("unchanged")))
				if test.isSourceClosed {
					require.NoError(t, s.scrubAllNodes())
				}
				s.waitUntilHealthy()
				candidates := s.listOtherNodes("a1")
				member := candidates[slices.IndexFunc(candidates, func(name string) bool { return len(s.listStoredExtents(name)) == 0 })]
				others := s.listOtherNodes(member)
				memberConfigs := s.stopNodes([]string{member})
				for _, key := range test.deletedKeys {
					sources := s.listStoredExtents(others...)
					s.waitUntilDeleted(key)
					s.waitUntilExtentsAreDeleted(others, sources)
				}
				destinations := s.listStoredExtents(others...)
				excludedConfigs := s.stopNodes(others)

				s.startNodes(memberConfigs)
				s.forceRecovery(member)
				if test.endsHold {
					s.waitUntil(func() error {
						if snapshot := s.getView(member).Snapshot(); snapshot.DeletionHold == nil {
							return fmt.Errorf("map version %d has no deletion hold", snapshot.Version)
						}
						return nil
					})
					release := &control.ChangeRequest_ReleaseDeletionHold{ReleaseDeletionHold: s.getView(member).Snapshot().DeletionHold.Epoch}
					s.changeMap(member, &control.ChangeRequest{Change: release})
				}
				s.startNodes(excludedConfigs)
				if test.endsHold {
					s.waitUntil(func() error {
						for _, name := range others {
							if s.nodes[name].CheckReady() != nil || s.getView(name).GetIncarnation().GetId().GetNumber() == 0 {
								return fmt.Errorf("%s has not rejoined", name)
							}
						}
						return nil
					})
					s.setExcludedStoresAside(others)
					// The records of the deleted keys are back, and their lost bytes would retain the extents.
					for _, key := range test.deletedKeys {
						s.waitUntilDeleted(key)
					}
					s.waitUntilExtentsAreDeleted(nineNodes, destinations)
					s.waitUntilHealthy()
				}
				status := s.waitForOneHistory("unchanged")
				require.Equal(t, test.endsHold, status.DeletionHold == nil)
			})
		})
	}
}
