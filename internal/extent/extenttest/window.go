package extenttest

import (
	"context"
	"sync"
	"time"
)

// StartSpacedWrites starts a write of each of sizes, 20 ms apart. That exceeds the pacing interval of a new lane, so each
// is an append of its own while the window has capacity. wait returns the objects; one that failed has no segments.
func (n *Node) StartSpacedWrites(sizes ...int) (wait func() []*Object) {
	var writes sync.WaitGroup
	objects, running := make([]*Object, len(sizes)), n.Writer
	for index, size := range sizes {
		object := NewObject(size)
		objects[index] = object
		writes.Go(func() {
			if written, err := running.WriteBytes(context.Background(), object.Owner, object.Data); err == nil {
				object.Segments = written.Segments
				written.Release()
			}
		})
		time.Sleep(20 * time.Millisecond)
	}
	return func() []*Object {
		writes.Wait()
		return objects
	}
}

// SetReceiveBlocked holds back, or releases, everything that other nodes send to this one.
func (n *Node) SetReceiveBlocked(isBlocked bool) {
	for _, other := range n.cluster.Nodes {
		n.cluster.Network.SetBlocked(other.Name, n.Name, isBlocked)
	}
}
