package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/metadata"
)

func makeRevocation(sequence, version uint64, accessKeys ...string) *metadata.Command {
	return &metadata.Command{
		Sequence: sequence, Operation: metadata.Operation_OPERATION_RAISE_REVOCATION_FLOOR, Key: encodeTestKey("z"),
		Value: metadata.EncodeRecord(&metadata.Revocations{Version: version, AccessKeys: accessKeys}),
	}
}

func makeAuthorizedPut(sequence, revocationVersion uint64) *metadata.Command {
	command := makePut(sequence, "z", "content")
	command.RevocationVersion = revocationVersion
	return command
}

func TestRevocationFloorRefusesOnlyLowerVersions(t *testing.T) {
	t.Parallel()
	runAcrossHandovers(t, func(shard *memoryShard, handOver func() *memoryShard) {
		shard.requireStatus(metadata.Status_STATUS_OK, makeAuthorizedPut(0, 4), makeRevocation(1, 5, "first"), makeRevocation(2, 3, "second"))
		shard = handOver()
		shard.requireStatus(metadata.Status_STATUS_BELOW_REVOCATION_FLOOR, makeAuthorizedPut(3, 4))
		// A retry returns its first result, and a command without a client has no version.
		shard.requireStatus(metadata.Status_STATUS_OK, makeAuthorizedPut(0, 4), makeAuthorizedPut(4, 5), makeAuthorizedPut(5, 0))

		check := &metadata.ReadRequest{Query: metadata.Query_QUERY_REVOCATION_FLOOR, Key: encodeTestKey("z"), RevocationVersion: 5}
		require.Equal(shard.t, metadata.Status_STATUS_OK, shard.read(check).Status)
		check.RevocationVersion++
		require.Equal(shard.t, metadata.Status_STATUS_CONFLICT, shard.read(check).Status)
		stored, err := loadRevocations(shard)
		require.NoError(shard.t, err)
		require.Equal(shard.t, []string{"first", "second"}, stored.AccessKeys)
	})
}
