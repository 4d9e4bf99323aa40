package admin

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/control/incarnation"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
	"github.com/tyto-store/tyto/internal/topology"
)

func TestClientRequestsNoForcedRecoveryFromAnOlderRelease(t *testing.T) {
	t.Parallel()
	// Release 0.3 has only these fields, and answers with a list whatever the query.
	older := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var options struct {
			Confirm           bool `json:"confirm"`
			AssumeIntactDisks bool `json:"assume_intact_disks"`
			AcceptDataLoss    bool `json:"accept_data_loss"`
		}
		decoder := json.NewDecoder(request.Body)
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(&options); err != nil || options.AcceptDataLoss {
			t.Errorf("the request has the options %+v, with error %v", options, err)
		}
		fmt.Fprint(writer, `[{"id": 7}]`)
	}))
	defer older.Close()
	client := Client{Endpoint: older.URL}
	recovery, err := client.Recover(t.Context(), RecoverOptions{Confirm: true, AssumeIntactDisks: true})
	require.NoError(t, err)
	require.Equal(t, Recovery{Shards: []LostShard{{ID: 7}}}, recovery)
	_, err = client.Recover(t.Context(), RecoverOptions{Confirm: true, AcceptDataLoss: true})
	require.ErrorContains(t, err, "older release")
}

func TestDiscardingRangesRequiresAcceptingDataLoss(t *testing.T) {
	t.Parallel()
	_, err := Recoverer{}.Recover(t.Context(), RecoverOptions{Confirm: true, DiscardLostRanges: true})
	require.ErrorIs(t, err, errDiscardWithoutLoss)
}

func TestForcedRecoveryIsRefusedBesideAnOlderBuild(t *testing.T) {
	t.Parallel()
	responses := []incarnation.Response{{Node: &topology.Node{Name: "a1"}, Report: &incarnation.Report{}}, {Node: &topology.Node{Name: "b1"}}}
	require.ErrorContains(t, checkForcedRecovery(nil, responses, true), "cannot take part: b1:")
}

func TestExclusionSaysWhetherTheExcludedNodesStop(t *testing.T) {
	t.Parallel()
	// The first three of five storage nodes are the root voters. Node 5 runs release 0.3, and node 6 is a gateway.
	clusterMap := &topology.Map{Shards: []*topology.Shard{{Id: topology.RootShardID}}}
	for id := topology.NodeID(1); id <= 6; id++ {
		node := &topology.Node{Id: id, Name: fmt.Sprint("n", id), ProtocolVersion: topology.ProtocolVersion, Disks: []*topology.Disk{{Id: id}}}
		if clusterMap.Nodes = append(clusterMap.Nodes, node); id <= 3 {
			clusterMap.Shards[0].Voters = append(clusterMap.Shards[0].Voters, topology.MakeStoreID(id, 1))
		}
	}
	clusterMap.Nodes[4].ProtocolVersion, clusterMap.Nodes[5].Disks = 3, nil
	describe := func(members ...topology.NodeID) *Exclusion {
		next := &topology.ClusterIncarnation{}
		for _, member := range members {
			next.MemberStores = append(next.MemberStores, topology.MakeStoreID(member, 1))
		}
		return describeExclusion(topology.NewSnapshot(clusterMap), clusterMap.Shards[0].Voters, next)
	}
	exclusion := describe(1, 2, 4)
	require.Equal(t, []string{"n1", "n2", "n4"}, exclusion.MemberNodes)
	require.Equal(t, []string{"n3", "n5", "n6"}, exclusion.ExcludedNodes)
	require.Equal(t, []string{"n5"}, exclusion.OutdatedNodes)
	require.True(t, exclusion.StopsExcludedNodes)
	require.False(t, describe(1, 2, 6).StopsExcludedNodes, "the members are a minority of the storage nodes")
	require.False(t, describe(1, 4, 5).StopsExcludedNodes, "the members are a minority of the root voters")
}

type emptyApplication struct{}

func (emptyApplication) OpenShard(*journal.Replica, journal.Reader) (journal.StateMachine, error) {
	return emptyMachine{}, nil
}

type emptyMachine struct{ journal.StateMachine }

func (emptyMachine) Flush(journal.Batch) error { return nil }
func (emptyMachine) Committed()                {}
func (emptyMachine) Close()                    {}

func TestOneLateAnswerExcludesNoStore(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := journaltest.Start(t, journaltest.Config{NewApplication: func(*journaltest.Node) journal.Application { return emptyApplication{} }})
		for _, node := range c.Nodes[3:] {
			c.Crash(node)
		}
		time.Sleep(2 * journal.LostShardDelay)
		local, late := c.Nodes[0], c.Nodes[1]
		recoverer := Recoverer{Transport: local.Transport, View: local.View, Clock: local.Clock}
		c.Network.SetPaused(late.Name, true)
		time.AfterFunc(2500*time.Millisecond, func() { c.Network.SetPaused(late.Name, false) })
		_, exclusion := recoverer.waitForStablePlan(t.Context(), false)
		require.Equal(t, []string{"a1", "b1", "c1"}, exclusion.MemberNodes)

		time.AfterFunc(time.Second/2, func() { c.Network.SetPaused(late.Name, true) })
		_, exclusion = recoverer.waitForStablePlan(t.Context(), false)
		require.Contains(t, exclusion.Refusal, "node b1 has stopped answering")
	})
}
