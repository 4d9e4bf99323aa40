package node

import "context"

func (n *Node) getMaxS3Connections() int {
	nodeCount := 0
	if started := n.services.Load(); started != nil {
		nodeCount = len(started.view.Snapshot().Nodes)
	}
	return n.config.Descriptors.GetS3Connections(nodeCount)
}

func (s *services) checkS3Descriptors() error {
	return s.node.config.Descriptors.CheckS3Connections(len(s.view.Snapshot().Nodes))
}

// logDescriptorShortage checks at start, and whenever the number of nodes changes.
func (s *services) logDescriptorShortage(ctx context.Context) {
	for nodeCount := 0; ; {
		snapshot := s.view.Snapshot()
		if len(snapshot.Nodes) != nodeCount {
			nodeCount = len(snapshot.Nodes)
			if err := s.checkS3Descriptors(); err != nil {
				s.node.logger.Error("cannot serve S3", "error", err)
			}
		}
		select {
		case <-snapshot.Replaced():
		case <-ctx.Done():
			return
		}
	}
}
