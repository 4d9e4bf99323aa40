package server

// PublishRevocations adds the revocation floors and the revoked keys of the local replicas to the view, whose map lacks
// them after a restore.
func (s *Server) PublishRevocations() {
	for _, shard := range *s.shards.Load() {
		revocations := shard.GetRevocations()
		s.view.AddRevokedKeys(revocations.GetAccessKeys())
		s.view.ObserveRevocationFloor(revocations.GetVersion())
	}
}

// ListShardsBelowFloor returns the start key of each shard that the node leads and whose revocation floor is below version.
func (s *Server) ListShardsBelowFloor(version uint64) (startKeys [][]byte) {
	for _, shard := range *s.shards.Load() {
		if shard.GetRevocations().GetVersion() < version && shard.replica.LeaderTerm() != 0 {
			startKeys = append(startKeys, shard.Span().Start)
		}
	}
	return startKeys
}
