package devcluster

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tyto-store/tyto/internal/admin"
)

// AllNodes is the target that selects every node. Any other target is a node's name or a zone.
const AllNodes = "all"

const (
	faultTimeout = 30 * time.Second
	// corruptionTimeout is longer, because the node rewrites and syncs every file of the disk before it replies.
	corruptionTimeout = 10 * time.Minute
)

func selectNodes(description *Description, target string) ([]*Node, error) {
	var nodes []*Node
	for index, node := range description.Nodes {
		if target == node.Name || !node.Removed && (target == AllNodes || target == node.Zone) {
			nodes = append(nodes, &description.Nodes[index])
		}
	}
	if len(nodes) == 0 {
		return nil, fmt.Errorf("target %q: expected a node such as %q, a zone such as %q, or %q",
			target, description.Nodes[0].Name, description.Nodes[0].Zone, AllNodes)
	}
	return nodes, nil
}

func (c *Cluster) findNodes(target string) ([]*Node, error) {
	description, err := c.Describe()
	if err != nil {
		return nil, err
	}
	return selectNodes(description, target)
}

// withNodes calls change with the target nodes, and saves what it changes in them.
func (c *Cluster) withNodes(target string, change func(*Description, []*Node) error) error {
	return c.updateDescription(func(description *Description) error {
		nodes, err := selectNodes(description, target)
		if err != nil {
			return err
		}
		return change(description, nodes)
	})
}

// Kill sends SIGKILL to the target nodes, and waits until they have exited.
func (c *Cluster) Kill(ctx context.Context, target string) error {
	return c.withNodes(target, func(_ *Description, nodes []*Node) error {
		return c.stopProcesses(ctx, nodes, syscall.SIGKILL, faultTimeout)
	})
}

// Terminate stops the target nodes gracefully, and waits until they have exited.
func (c *Cluster) Terminate(ctx context.Context, target string) error {
	return c.withNodes(target, func(_ *Description, nodes []*Node) error {
		return c.stopProcesses(ctx, nodes, syscall.SIGTERM, faultTimeout)
	})
}

// Pause sends SIGSTOP to the target nodes.
func (c *Cluster) Pause(_ context.Context, target string) error {
	return c.withNodes(target, func(_ *Description, nodes []*Node) error { return c.signalProcesses(nodes, syscall.SIGSTOP) })
}

// Resume sends SIGCONT to the target nodes.
func (c *Cluster) Resume(_ context.Context, target string) error {
	return c.withNodes(target, func(_ *Description, nodes []*Node) error { return c.signalProcesses(nodes, syscall.SIGCONT) })
}

// Restart kills the target nodes if they are running, and starts them. It returns when they serve
// the admin API; they are ready only once a majority is up.
func (c *Cluster) Restart(ctx context.Context, target string) error {
	return c.restartNodes(ctx, target, func(*Node) error { return nil })
}

// ReplaceDisk restarts the target nodes with one disk emptied: the data disk with the given index,
// or admin.JournalDisk.
func (c *Cluster) ReplaceDisk(ctx context.Context, target, disk string) error {
	nodes, err := c.findNodes(target)
	if err != nil {
		return err
	}
	for _, node := range nodes {
		if _, err := node.GetDiskPath(disk); err != nil {
			return err
		}
	}
	return c.restartNodes(ctx, target, func(node *Node) error {
		path, err := node.GetDiskPath(disk)
		if err != nil {
			return err
		}
		return os.RemoveAll(path)
	})
}

// GetDiskPath returns the directory of the data disk with the given index, or of admin.JournalDisk.
func (n *Node) GetDiskPath(disk string) (string, error) {
	if disk == admin.JournalDisk && n.JournalDisk != "" {
		return n.JournalDisk, nil
	}
	index, err := strconv.Atoi(disk)
	if err != nil || index < 0 || index >= len(n.Disks) {
		return "", fmt.Errorf("disk %q of node %s: expected an index below %d or %q", disk, n.Name, len(n.Disks), admin.JournalDisk)
	}
	return n.Disks[index], nil
}

func (c *Cluster) restartNodes(ctx context.Context, target string, whileStopped func(*Node) error) error {
	var started []*Node
	err := c.withNodes(target, func(description *Description, nodes []*Node) error {
		started = nodes
		if err := c.stopProcesses(ctx, nodes, syscall.SIGKILL, faultTimeout); err != nil {
			return err
		}
		for _, node := range nodes {
			if err := whileStopped(node); err != nil {
				return err
			}
			if err := c.startProcess(ctx, description, node); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for _, node := range started {
		err := waitUntil(ctx, startTimeout, func() error {
			if err := c.checkRunning(node.Name); err != nil {
				return err
			}
			return c.GetAdminClient(*node).CheckStarted(ctx)
		})
		if err != nil && (target == node.Name || !c.isRemoved(node.Name)) {
			return err
		}
	}
	return nil
}

// Inject makes the target nodes inject fault into themselves. Healing skips nodes that are not running.
func (c *Cluster) Inject(ctx context.Context, target string, fault admin.Fault) error {
	nodes, err := c.findNodes(target)
	if err != nil {
		return err
	}
	timeout := faultTimeout
	if fault.Action == admin.FaultCorruptDisk {
		timeout = corruptionTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var group errgroup.Group
	for _, node := range nodes {
		if fault.Action != admin.FaultHeal || c.IsRunning(node.Name) {
			group.Go(func() error { return c.GetAdminClient(*node).InjectFault(ctx, fault) })
		}
	}
	return group.Wait()
}
