package client

import (
	"context"

	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/routing"
)

// ReadLivenessHint calls metadata.LivenessHintMethod at the leader for the first of frames, which are sorted by key.
func (c *Client) ReadLivenessHint(ctx context.Context, frames []*metadata.FrameQuery) (response *metadata.ReadResponse, err error) {
	request := &metadata.ReadRequest{Key: frames[0].Key, Frames: frames}
	if c.router.Find(request.Key).Route.IsRefusingCalls() {
		return nil, metadata.ErrShardOutage
	}
	err = c.callLeader(ctx, request.Key, func(ctx context.Context, leader *routing.Leader) (err error) {
		response, err = metadata.LivenessHintMethod.Call(ctx, c.transport, leader.GetCallAddress(), request)
		if err == nil && response.Status.NeedsOtherLeader() {
			c.router.Observe(response.Hint)
			return metadata.ErrNotLeader
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return response, response.Status.ToError()
}
