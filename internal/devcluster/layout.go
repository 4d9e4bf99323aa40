package devcluster

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
)

const (
	// MaxNodes is the largest cluster that fits the port layout: node N listens on the base port
	// plus N for S3, and MaxNodes and 2×MaxNodes above that for RPC and the admin API.
	MaxNodes = 300
	minNodes = 9
	// spareNodeCount is the number of nodes that a cluster on AnyBasePort can add without a conflict.
	spareNodeCount = 18

	loopbackHost = "127.0.0.1"
)

var zoneNames = []string{"a", "b", "c"}

// appendNode adds a node with diskCount data disks to description. A node without disks is a gateway.
func (c *Cluster) appendNode(description *Description, zone string, diskCount int) (*Node, error) {
	index := len(description.Nodes)
	if index >= MaxNodes {
		return nil, fmt.Errorf("the cluster has %d nodes, which is the limit", MaxNodes)
	}
	number := 1
	for _, node := range description.Nodes {
		if node.Zone == zone {
			number++
		}
	}
	formatAddress := func(offset int) string {
		return net.JoinHostPort(loopbackHost, strconv.Itoa(description.BasePort+offset+index))
	}
	scheme := "http://"
	if slices.ContainsFunc(description.ServerArguments, func(argument string) bool { return strings.HasPrefix(argument, "--tls-cert") }) {
		scheme = "https://"
	}
	node := Node{
		Name: zone + strconv.Itoa(number), Zone: zone, Disks: []string{},
		S3Endpoint: scheme + formatAddress(0), RPCAddress: formatAddress(MaxNodes), AdminEndpoint: "http://" + formatAddress(2*MaxNodes),
	}
	for diskIndex := range diskCount {
		node.Disks = append(node.Disks, filepath.Join(c.Directory, node.Name, "disk"+strconv.Itoa(diskIndex)))
	}
	if diskCount > 0 {
		node.JournalDisk = filepath.Join(c.Directory, node.Name, "journal")
	}
	description.Nodes = append(description.Nodes, node)
	return &description.Nodes[index], nil
}

// reservePorts returns a base port that no other caller holds, for nodeCount nodes and at least
// spareNodeCount later ones, and the locks that reserve it. The ports are below the ephemeral range,
// so they stay free while a node is down.
func reservePorts(nodeCount int) (int, []*os.File, error) {
	const firstPort, lastPort, blockSize, slotSize = 20000, 32000, 1000, 30
	portCount := min(MaxNodes, (nodeCount+spareNodeCount+slotSize-1)/slotSize*slotSize)
	for block := firstPort; block < lastPort; block += blockSize {
		for basePort := block; basePort+portCount <= block+MaxNodes; basePort += slotSize {
			var locks []*os.File
			for port := basePort; port < basePort+portCount; port += slotSize {
				lock, err := lockFile(filepath.Join(os.TempDir(), fmt.Sprintf("tyto-ports-%d.lock", port)), syscall.LOCK_EX|syscall.LOCK_NB)
				if err != nil {
					break
				}
				locks = append(locks, lock)
			}
			if len(locks)*slotSize == portCount && arePortsFree(basePort, portCount) {
				return basePort, locks, nil
			}
			for _, lock := range locks {
				lock.Close()
			}
		}
	}
	return 0, nil, fmt.Errorf("no free ports for %d nodes from %d to %d", nodeCount, firstPort, lastPort)
}

func arePortsFree(basePort, nodeCount int) bool {
	for index := range nodeCount {
		for offset := 0; offset < 3*MaxNodes; offset += MaxNodes {
			listener, err := net.Listen("tcp", net.JoinHostPort(loopbackHost, strconv.Itoa(basePort+offset+index)))
			if err != nil {
				return false
			}
			listener.Close()
		}
	}
	return true
}

// relocateDisks makes the disk paths follow a directory that was moved or copied.
func (c *Cluster) relocateDisks(description *Description) {
	previous := filepath.Dir(filepath.Dir(description.Nodes[0].JournalDisk))
	for index := range description.Nodes {
		node := &description.Nodes[index]
		node.JournalDisk = strings.Replace(node.JournalDisk, previous, c.Directory, 1)
		for diskIndex, path := range node.Disks {
			node.Disks[diskIndex] = strings.Replace(path, previous, c.Directory, 1)
		}
	}
}
