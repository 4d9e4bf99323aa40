package journal

// NewUnprovenReader reads the applied state of any replica.
func (r *Replica) NewUnprovenReader() Reader {
	return &stateReader{source: r.group.store.db.DB, shard: r.Shard()}
}
