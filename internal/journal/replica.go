package journal

// Replica is the application's handle on one shard of one store.
type Replica struct{}
