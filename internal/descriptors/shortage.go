package descriptors

import "fmt"

// suggestedS3Connections is what the limit that CheckS3Connections names leaves for S3 clients.
const suggestedS3Connections = 256

// CheckS3Connections fails if nothing is left for S3 clients in a cluster of nodeCount nodes.
func (b Budget) CheckS3Connections(nodeCount int) error {
	if b.GetS3Connections(nodeCount) > 0 {
		return nil
	}
	needed := b
	for needed.GetS3Connections(nodeCount) < suggestedS3Connections && needed.limit < DefaultLimit {
		needed, _ = NewBudget(needed.limit+1, b.dataDiskCount) // It has accepted the lower b.limit.
	}
	return fmt.Errorf("the limit on open files (ulimit -Hn) is %d, and the connections of a cluster of %d nodes leave none for S3 clients: "+
		"restart the node with a limit of at least %d, which allows %d S3 connections", b.limit, nodeCount, needed.limit, needed.GetS3Connections(nodeCount))
}
