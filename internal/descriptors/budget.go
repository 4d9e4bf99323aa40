// Package descriptors divides a process's file descriptors among its components, and bounds the
// connections that hosts outside the cluster can hold.
package descriptors

import "fmt"

const (
	// DefaultLimit is for a node that shares its process, as in a simulation.
	DefaultLimit = 1 << 20

	minLimit        = 1024
	minLimitPerDisk = 64
	// processCount covers the standard streams, the listeners, the poller, name resolution, reads of
	// /proc, and the connection that each listener has accepted and not yet admitted.
	processCount = 32
	// diskOverheadCount covers a disk's lock, and the writes of its label, its map and other small files.
	diskOverheadCount = 4
	// peerConnectionCount is one connection in each direction for each of the six classes of package rpc.
	// That is an upper bound, because three classes normally share one connection.
	peerConnectionCount = 12
	// unlistedPeerCount is the allowance for nodes that the local map does not list yet.
	unlistedPeerCount = 4
	maxS3Connections  = 100_000
)

// Budget holds the most descriptors that each component may use.
type Budget struct {
	JournalFiles       int
	ExtentFilesPerDisk int
	// RPCHandshakes counts the connections to the RPC port that have not proven the join token yet.
	RPCHandshakes    int
	AdminConnections int
	// remaining is for the connections between nodes and, after them, for S3 clients.
	remaining int
	// limit and dataDiskCount are the arguments of NewBudget.
	limit         uint64
	dataDiskCount int
}

// NewBudget divides limit, the process's RLIMIT_NOFILE, on a node with dataDiskCount data disks.
func NewBudget(limit uint64, dataDiskCount int) (Budget, error) {
	total := int(min(limit, DefaultLimit))
	if required := max(minLimit, minLimitPerDisk*dataDiskCount); total < required {
		return Budget{}, fmt.Errorf("the limit on open files (ulimit -n) is %d: expected at least %d with %d data disks", limit, required, dataDiskCount)
	}
	budget := Budget{RPCHandshakes: min(total/16, 8192), AdminConnections: min(total/32, 1024), limit: limit, dataDiskCount: dataDiskCount}
	if dataDiskCount > 0 {
		budget.JournalFiles, budget.ExtentFilesPerDisk = min(total/4, 2000), min(total/8/dataDiskCount, 64)
	}
	storageCount := budget.JournalFiles + budget.ExtentFilesPerDisk*dataDiskCount + diskOverheadCount*(dataDiskCount+1)
	budget.remaining = total - processCount - storageCount - budget.RPCHandshakes - budget.AdminConnections
	return budget, nil
}

// GetS3Connections returns what is left for S3 clients in a cluster of nodeCount nodes, which may be 0.
func (b Budget) GetS3Connections(nodeCount int) int {
	return min(max(b.remaining-peerConnectionCount*(nodeCount+unlistedPeerCount), 0), maxS3Connections)
}
