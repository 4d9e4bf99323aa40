package client_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	metadataclient "github.com/tyto-store/tyto/internal/metadata/client"
	"github.com/tyto-store/tyto/internal/topology"
)

var errTestKeyRevoked = errors.New("the access key is revoked")

// outdatedCaller learns of a revocation only from a floor.
type outdatedCaller struct {
	view      *topology.View
	isRevoked bool
}

func (outdatedCaller) IsConnected() bool { return true }
func (outdatedCaller) VerifyConnection() {}

func (c outdatedCaller) Authorize() (revocationVersion uint64, err error) {
	floor := c.view.GetRevocationFloor()
	if c.isRevoked && floor > 0 {
		return 0, errTestKeyRevoked
	}
	return max(floor, topology.InitialRevocationVersion), nil
}

func TestRevocationFloorFailsOnlyTheCommitsOfTheRevokedKey(t *testing.T) {
	t.Parallel()
	runInCluster(t, []string{"m"}, func(f *fixture) {
		f.putObject("a", makeObject("content"))
		f.putObject("z", makeObject("content"))
		require.NoError(f.t, f.other.RaiseRevocationFloors(f.ctx, &topology.Map{RevocationVersion: 7}))

		// The first requests of this gateway are concurrent, so they share batches.
		gateway := f.AddGateway()
		var writes errgroup.Group
		for index := range 80 {
			writes.Go(func() error {
				caller, key := outdatedCaller{gateway.View, index%2 == 0}, fmt.Sprint("key", index)
				err := gateway.PutObject(metadataclient.WithCaller(f.ctx, caller), f.bucket, key, makeObject("content"), nil)
				if _, readErr := f.other.ReadObject(f.ctx, bucketName, key); errors.Is(err, errTestKeyRevoked) != caller.isRevoked || (readErr != nil) != caller.isRevoked {
					return fmt.Errorf("%s: isRevoked is %t, and the write and the read return %w and %w", key, caller.isRevoked, err, readErr)
				}
				return nil
			})
		}
		require.NoError(f.t, writes.Wait())

		for _, expected := range []error{errTestKeyRevoked, nil} {
			// The gateway has the bucket from before the floor.
			gateway := f.AddGateway()
			_, err := gateway.ResolveBucket(f.ctx, bucketName)
			require.NoError(f.t, err)
			floor := gateway.View.GetRevocationFloor()
			require.NoError(f.t, f.other.RaiseRevocationFloors(f.ctx, &topology.Map{RevocationVersion: floor + 1}))
			ctx := metadataclient.WithCaller(f.ctx, outdatedCaller{gateway.View, expected != nil})
			results, err := gateway.DeleteObjects(ctx, bucketName, []metadataclient.Deletion{{Key: "a"}, {Key: "z"}})
			require.NoError(f.t, err)
			require.Equal(f.t, []metadataclient.DeletionResult{{Err: expected}, {Err: expected}}, results)
		}
		f.requireAbsent("a")
		f.requireAbsent("z")
	})
}
