package node

import "context"

// retireOlderVersions keeps journal entries from a node of an older protocol version that passed its checks at
// start, because its disks predate the complete upgrade, and that no controller has refused yet.
func (s *services) retireOlderVersions(ctx context.Context) {
	for {
		snapshot := s.view.Snapshot()
		if snapshot.HasBuildVersion(2) {
			s.node.transport.RetireVersion1()
		}
		if snapshot.HasBuildVersion(3) {
			s.node.transport.RetireVersion2()
			return
		}
		select {
		case <-snapshot.Replaced():
		case <-ctx.Done():
			return
		}
	}
}
