package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/topology"
)

func encodeTestBatch(command *metadata.Command) []byte {
	return metadata.AppendCommand(metadata.EncodeMessage(&metadata.CommandBatch{FormatVersion: metadata.FormatVersion, SessionId: 1}), command)
}

func TestEveryOperationHasACompleteRow(t *testing.T) {
	t.Parallel()
	for value, name := range metadata.Operation_name {
		operation, err := findOperation(&metadata.Command{Operation: metadata.Operation(value)})
		require.NoError(t, err, name)
		require.NotZero(t, operation.scope, name)
		require.NotZero(t, operation.effect, name)
		isInRelease03 := metadata.Operation(value) <= metadata.Operation_OPERATION_SET_ATTRIBUTES
		require.Equal(t, isInRelease03, operation.minProtocolVersion <= metadata.CommandVersion, "minProtocolVersion of %s", name)
	}
}

func TestUnknownCommandIsNotProposedAndFailsTheStore(t *testing.T) {
	t.Parallel()
	for _, command := range []*metadata.Command{
		{Operation: -1},
		{Operation: metadata.Operation(len(operations))},
		{Operation: metadata.Operation_OPERATION_DELETE_OBJECT, ProtocolVersion: topology.ProtocolVersion + 1},
	} {
		command.Key = encodeTestKey("a")
		shard, batch := newMemoryShard(t), encodeTestBatch(command)
		_, err := InspectBatch(batch)
		require.ErrorContains(t, err, "unknown to this build")
		_, err = shard.state.Apply(shard, batch)
		require.ErrorContains(t, err, "unknown to this build")

		var hashes []uint64
		require.NoError(t, shard.state.VisitWrittenKeys(batch, func(hash uint64) { hashes = append(hashes, hash) }))
		require.Equal(t, []uint64{journal.AllKeys}, hashes)
	}
}

func TestUnspecifiedOperationIsNotProposedButIsReplayed(t *testing.T) {
	t.Parallel()
	command := &metadata.Command{Key: encodeTestKey("a")}
	_, err := InspectBatch(encodeTestBatch(command))
	require.ErrorContains(t, err, "has no operation")
	newMemoryShard(t).requireStatus(metadata.Status_STATUS_INVALID_REQUEST, command)
}
