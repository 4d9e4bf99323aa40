package store

import (
	"context"
	"time"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/rpc"
)

// relayTimeout only frees the state of a relay. The writer has bypassed it long before.
const relayTimeout = 15 * time.Second

// relayKey identifies one relayed append.
type relayKey struct{ connectionID, token uint64 }

// relayWaiter is a call of RelayResultMethod whose append has not arrived yet.
type relayWaiter struct {
	reply func(*extent.ReplicaResponse, error)
	timer *time.Timer
}

// serveRelayResult runs before serveRelay, because the writer sends both calls in that order on one connection.
func (s *Store) serveRelayResult(writer rpc.Peer, request *extent.RelayResultRequest, reply func(*extent.ReplicaResponse, error)) {
	key, waiter := relayKey{writer.ConnectionID, request.Token}, &relayWaiter{reply: reply}
	waiter.timer = time.AfterFunc(relayTimeout, func() {
		if s.relayWaiters.CompareAndDelete(key, waiter) {
			reply(nil, rpc.ErrTimeout)
		}
	})
	if _, isRepeated := s.relayWaiters.LoadOrStore(key, waiter); isRepeated {
		waiter.timer.Stop()
		reply(nil, extent.ErrExists)
	}
}

// serveRelay passes an append on to request.RelayDisk while it stores it on request.Disk. Each result has its own response,
// so that neither disk delays the other's.
func (s *Store) serveRelay(ctx context.Context, writer rpc.Peer, request *extent.AppendRequest, sealed *rpc.SealedData) (*extent.ReplicaResponse, error) {
	if value, found := s.relayWaiters.LoadAndDelete(relayKey{writer.ConnectionID, request.RelayToken}); found {
		waiter, ownDisk := value.(*relayWaiter), request.Disk
		waiter.timer.Stop()
		request.Disk, request.RelayDisk, request.RelayToken = request.RelayDisk, 0, 0
		extent.AppendMethod.WithClass(rpc.ClassBulk).GoSealed(s.config.Transport, s.client.FindAddress(request.Disk), request, sealed, relayTimeout, waiter.reply)
		request.Disk = ownDisk
	}
	sealed.Release()
	return serveReplica(s, s.serveAppend)(ctx, writer, request)
}
