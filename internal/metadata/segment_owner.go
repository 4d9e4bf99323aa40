package metadata

// SegmentOwner is a key that references some extents.
type SegmentOwner struct {
	// Key is the routing key.
	Key []byte
	// Parts have only their write IDs, and their segments in those extents.
	Parts []*Part
}
