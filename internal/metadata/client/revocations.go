package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/client/floor"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/topology"
)

func newRevocationCommand(clusterMap *topology.Map, key []byte) *metadata.Command {
	revocations := &metadata.Revocations{Version: clusterMap.RevocationVersion, AccessKeys: clusterMap.RevokedAccessKeys}
	return &metadata.Command{Operation: metadata.Operation_OPERATION_RAISE_REVOCATION_FLOOR, Key: key, Value: metadata.EncodeRecord(revocations)}
}

// RaiseRevocationFloors returns nil once every shard has the revocations of clusterMap. It needs topology.FeatureRevocationFloor.
func (c *Client) RaiseRevocationFloors(ctx context.Context, clusterMap *topology.Map) error {
	return floor.Raise(ctx, c, keys.Span{}, floor.Floor{
		Check:   &metadata.ReadRequest{Query: metadata.Query_QUERY_REVOCATION_FLOOR, RevocationVersion: clusterMap.RevocationVersion},
		Command: newRevocationCommand(clusterMap, nil),
	})
}

// RaiseRevocationFloor is RaiseRevocationFloors for the shard of key.
func (c *Client) RaiseRevocationFloor(ctx context.Context, clusterMap *topology.Map, key []byte) error {
	return c.Commit(ctx, newRevocationCommand(clusterMap, key))
}

// authorizeCommit returns Command.revocation_version for the Caller of ctx, or 0 if it has none.
func (c *Client) authorizeCommit(ctx context.Context) (revocationVersion uint64, err error) {
	caller, hasCaller := ctx.Value(callerKey{}).(Caller)
	if !hasCaller {
		return 0, nil
	}
	minVersion := c.view.GetRevocationFloor()
	// This bounds the repetitions of a write by the number of revocations.
	if revocationVersion, err = caller.Authorize(); err == nil && revocationVersion < minVersion {
		return 0, fmt.Errorf("%w: revocation version %d is below the floor %d", metadata.ErrUnavailable, revocationVersion, minVersion)
	}
	return revocationVersion, err
}

// commitVersion is Commit that also returns the time of the version that command stored, or 0 if the leader did not
// report one. bucket is as in write, and body as in PutVersion. A refusal by a revocation floor is final for its sequence
// number (I2), so the command is repeated as a new write.
func (c *Client) commitVersion(ctx context.Context, bucket *metadata.Bucket, command *metadata.Command, body *Body) (storedTime int64, err error) {
	for {
		if command.RevocationVersion, err = c.authorizeCommit(ctx); err != nil {
			return 0, err
		}
		if storedTime, err = c.commitAuthorized(ctx, bucket, command, body); !errors.Is(err, metadata.ErrBelowRevocationFloor) {
			return storedTime, err
		}
	}
}

// commitAllInBucket is CommitAll with a bucket as in write. It repeats commands as commitVersion does.
func (c *Client) commitAllInBucket(ctx context.Context, bucket *metadata.Bucket, commands []*metadata.Command) []error {
	errs := make([]error, len(commands))
	revocationVersion, err := c.authorizeCommit(ctx)
	for index, command := range commands {
		command.RevocationVersion, errs[index] = revocationVersion, err
	}
	if err != nil {
		return errs
	}
	errs = c.commitAllAuthorized(ctx, bucket, commands)
	var refused []*metadata.Command
	var refusedIndexes []int
	for index, err := range errs {
		if errors.Is(err, metadata.ErrBelowRevocationFloor) {
			refused, refusedIndexes = append(refused, commands[index]), append(refusedIndexes, index)
		}
	}
	if len(refused) > 0 {
		for position, err := range c.commitAllInBucket(ctx, bucket, refused) {
			errs[refusedIndexes[position]] = err
		}
	}
	return errs
}
