package node

import "context"

// retireVersion1AfterUpgrade keeps journal entries from a node of protocol version 1 that passed its checks at
// start, because it was down when the upgrade completed, and that no controller has refused yet.
func (s *services) retireVersion1AfterUpgrade(ctx context.Context) {
	for snapshot := s.view.Snapshot(); !snapshot.HasProtocolVersion(2); snapshot = s.view.Snapshot() {
		select {
		case <-snapshot.Replaced():
		case <-ctx.Done():
			return
		}
	}
	s.node.transport.RetireVersion1()
}
