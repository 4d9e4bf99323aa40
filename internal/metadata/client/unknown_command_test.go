package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/topology"
)

// publishProtocolVersion sets the protocol version of the last node in the map of every node.
func (f *fixture) publishProtocolVersion(version uint32) {
	f.Map = f.Map.CloneVT()
	f.Map.Version++
	f.Map.Nodes[len(f.Map.Nodes)-1].ProtocolVersion = version
	for _, node := range f.Nodes {
		node.View.Update(f.Map)
	}
}

func TestLeaderProposesNoCommandThatAReplicaMayNotKnow(t *testing.T) {
	t.Parallel()
	runInCluster(t, nil, func(f *fixture) {
		f.putObject("key", makeObject("content"))
		key, gateway := keys.EncodeObject(bucketID, "key"), f.AddGateway()
		leader, _ := f.WaitForKeyLeader(key)
		sendCommand := func(operation metadata.Operation, protocolVersion uint32) (*metadata.CommitResponse, error) {
			header := metadata.EncodeMessage(&metadata.CommandBatch{FormatVersion: metadata.FormatVersion, SessionId: 1})
			batch := metadata.AppendCommand(header, &metadata.Command{Operation: operation, Key: key, ProtocolVersion: protocolVersion})
			return metadata.CommitMethod.Call(f.ctx, gateway.Transport, leader.Name, &metadata.CommitRequest{Batch: batch})
		}
		_, err := sendCommand(99, metadata.CommandVersion)
		require.ErrorContains(f.t, err, "operation 99")

		f.publishProtocolVersion(topology.MinProtocolVersion)
		response, err := sendCommand(metadata.Operation_OPERATION_DELETE_OBJECT, topology.ProtocolVersion)
		require.NoError(f.t, err)
		require.Equal(f.t, []metadata.Status{metadata.Status_STATUS_NOT_LEADER}, response.Statuses)
		f.readObject("key")

		f.publishProtocolVersion(topology.ProtocolVersion)
		response, err = sendCommand(metadata.Operation_OPERATION_DELETE_OBJECT, topology.ProtocolVersion)
		require.NoError(f.t, err)
		require.Equal(f.t, []metadata.Status{metadata.Status_STATUS_OK}, response.Statuses)
		f.requireAbsent("key")
	})
}
