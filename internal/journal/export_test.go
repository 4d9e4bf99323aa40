package journal

// NewUnprovenReader reads the applied state of any replica.
func (r *Replica) NewUnprovenReader() Reader {
	return &stateReader{source: r.group.store.db.DB, shard: r.Shard()}
}

// The methods let a test play the other replicas of a shard.
var (
	DeliverMethod  = deliverMethod
	SnapshotMethod = snapshotMethod
	MergeMethod    = mergeMethod
)
