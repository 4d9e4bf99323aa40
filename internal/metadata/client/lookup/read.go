package lookup

import (
	"context"
	"fmt"

	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/routing"
)

// Read answers request without the record cache. It returns a response with STATUS_OK, or the error of its status.
func (r *Reader) Read(ctx context.Context, request *metadata.ReadRequest) (response *metadata.ReadResponse, err error) {
	defer func() { r.view.ObserveRevocationFloor(response.GetProof().GetRevocationFloor()) }()
	read, needsQuorum := arrival{time: r.prover.Now()}, false
	if request.Query == metadata.Query_QUERY_OBJECT_PAGE {
		targets := r.findTargets(request.Key)
		if response = targets.readAtFollower(ctx, request, &read); response != nil {
			return response, response.Status.ToError()
		}
		defer func() { targets.observeRoster(response.GetProof().GetRoster()) }()
	}
	err = r.router.Call(ctx, request.Key, func(ctx context.Context, leader *routing.Leader) (err error) {
		sendTime := r.prover.Now()
		if request.NeedsQuorum = needsQuorum || r.prover.NeedsQuorum(leader.Node, sendTime); !request.NeedsQuorum {
			r.prepareProof(&read, leader.Node)
		}
		if response, err = metadata.ReadMethod.Call(ctx, r.transport, leader.GetCallAddress(), request); err != nil {
			return err
		}
		if response.Status.NeedsOtherLeader() {
			r.router.Observe(response.Hint)
			return metadata.ErrNotLeader
		}
		lease := r.prover.ConvertProof(response.Proof, sendTime)
		if needsQuorum = !r.isCurrent(lease, &read); needsQuorum {
			return errLeaseUnverified
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("%w: %w", metadata.ErrUnavailable, err)
	}
	return response, response.Status.ToError()
}
