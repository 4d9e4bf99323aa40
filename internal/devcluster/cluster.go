// Package devcluster runs a three-zone cluster of server processes on one machine, and injects
// faults into it. All state is in the cluster's directory, so several processes can control it.
package devcluster

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/tyto-store/tyto/internal/admin"
)

const (
	defaultDiskCount = 2
	defaultBasePort  = 9000
	// AnyBasePort selects free ports.
	AnyBasePort = -1

	startTimeout = 2 * time.Minute
	stopTimeout  = 15 * time.Second
)

// Config configures Start. Nodes, Disks and BasePort may be 0, which selects the values of an
// existing cluster, or else the defaults.
type Config struct {
	// Binary is the path of the tyto executable.
	Binary    string
	Directory string
	Nodes     int
	// Disks is the number of data disks of each node.
	Disks    int
	BasePort int
	// ServerArguments are appended to the command line of every node.
	ServerArguments []string
}

// Cluster is a handle on a cluster's directory. It is safe for concurrent use.
type Cluster struct {
	Directory string
	// Token is the join token.
	Token string
	// locks are held from Start to Stop. A Cluster from Open has none.
	locks []*os.File
}

func (c *Cluster) isOwner() bool { return len(c.locks) > 0 }

// Open returns a handle on a cluster that another process started.
func Open(directory string) (*Cluster, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	token, err := os.ReadFile(filepath.Join(directory, tokenFileName))
	if err != nil {
		return nil, fmt.Errorf("%s is not the directory of a `tyto dev` cluster: %w", directory, err)
	}
	return &Cluster{Directory: directory, Token: strings.TrimSpace(string(token))}, nil
}

// Start creates or reopens the cluster in config.Directory, and returns once every node serves S3.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	cluster, err := prepareDirectory(config)
	if err != nil {
		return nil, err
	}
	if err := cluster.start(ctx, config); err != nil {
		return nil, errors.Join(err, cluster.Stop())
	}
	return cluster, nil
}

func checkConfig(config Config) error {
	switch {
	case config.Nodes != 0 && (config.Nodes < minNodes || config.Nodes > MaxNodes):
		return fmt.Errorf("--nodes=%d: expected %d to %d", config.Nodes, minNodes, MaxNodes)
	case config.Disks < 0 || config.Disks > 64:
		return fmt.Errorf("--disks=%d: expected 1 to 64", config.Disks)
	case config.BasePort < AnyBasePort || config.BasePort > 65536-3*MaxNodes:
		return fmt.Errorf("--base-port=%d: expected 1 to %d", config.BasePort, 65536-3*MaxNodes)
	}
	return nil
}

// prepareDirectory locks the directory, after creating it and its token if it is new or empty.
func prepareDirectory(config Config) (*Cluster, error) {
	if err := checkConfig(config); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(config.Directory, 0o700); err != nil {
		return nil, err
	}
	if entries, err := os.ReadDir(config.Directory); err == nil && len(entries) == 0 {
		if err := os.WriteFile(filepath.Join(config.Directory, tokenFileName), []byte(rand.Text()+"\n"), 0o600); err != nil {
			return nil, err
		}
	}
	cluster, err := Open(config.Directory)
	if err != nil {
		return nil, fmt.Errorf("expected an empty directory or an existing cluster: %w", err)
	}
	lock, err := lockFile(filepath.Join(cluster.Directory, "owner.lock"), syscall.LOCK_EX|syscall.LOCK_NB)
	if err != nil {
		return nil, fmt.Errorf("directory %s is in use by another `tyto dev`: %w", cluster.Directory, err)
	}
	cluster.locks = append(cluster.locks, lock)
	return cluster, nil
}

func (c *Cluster) createDescription(config Config) error {
	description := &Description{Region: "us-east-1", BasePort: cmp.Or(config.BasePort, defaultBasePort), ServerArguments: config.ServerArguments}
	nodeCount := cmp.Or(config.Nodes, minNodes)
	if config.BasePort == AnyBasePort {
		basePort, locks, err := reservePorts(nodeCount)
		if err != nil {
			return err
		}
		description.BasePort, c.locks = basePort, append(c.locks, locks...)
	}
	if !arePortsFree(description.BasePort, nodeCount) {
		return fmt.Errorf("--base-port=%d: a port from %[1]d to %d is in use", description.BasePort, description.BasePort+2*MaxNodes+nodeCount-1)
	}
	for index := range nodeCount {
		// The first nine nodes are a1, a2, a3, b1 and so on; further nodes take the zones in turn.
		zoneIndex := index % len(zoneNames)
		if index < minNodes {
			zoneIndex = index / len(zoneNames)
		}
		if _, err := c.appendNode(description, zoneNames[zoneIndex], cmp.Or(config.Disks, defaultDiskCount)); err != nil {
			return err
		}
	}
	return writeDescription(filepath.Join(c.Directory, stateFileName), description)
}

// checkReopening refuses settings that differ from those of the existing cluster.
func (c *Cluster) checkReopening(config Config, description *Description) error {
	for _, setting := range []struct {
		flag                string
		requested, existing int
	}{
		{"nodes", config.Nodes, len(description.Nodes)},
		{"disks", config.Disks, len(description.Nodes[0].Disks)},
		{"base-port", config.BasePort, description.BasePort},
	} {
		if setting.requested > 0 && setting.requested != setting.existing {
			return fmt.Errorf("--%s=%d: the cluster in %s has --%[1]s=%[4]d", setting.flag, setting.requested, c.Directory, setting.existing)
		}
	}
	return nil
}

func (c *Cluster) start(ctx context.Context, config Config) error {
	if _, err := c.Describe(); errors.Is(err, fs.ErrNotExist) {
		if err := c.createDescription(config); err != nil {
			return err
		}
	}
	if err := errors.Join(c.createMasterKey(), os.RemoveAll(c.GetDescriptionPath())); err != nil {
		return err
	}
	err := c.updateDescription(func(description *Description) error {
		description.Binary, description.ServerArguments = config.Binary, config.ServerArguments
		c.relocateDisks(description)
		return c.checkReopening(config, description)
	})
	if err != nil {
		return err
	}
	if err := c.Restart(ctx, AllNodes); err != nil {
		return err
	}
	if err := c.WaitUntilReady(ctx, AllNodes); err != nil {
		return err
	}
	return c.updateDescription(func(description *Description) error {
		if description.AccessKey == "" {
			key, err := c.GetAdminClient(description.Nodes[0]).CreateKey(ctx, admin.KeyOptions{Name: "dev"})
			if err != nil {
				return err
			}
			description.AccessKey, description.SecretKey = key.AccessKey, key.SecretKey
		}
		return writeDescription(c.GetDescriptionPath(), description)
	})
}

// Stop stops every node, and keeps the data.
func (c *Cluster) Stop() error {
	defer func() {
		for _, lock := range c.locks {
			lock.Close()
		}
	}()
	err := c.withNodes(AllNodes, func(_ *Description, nodes []*Node) error {
		if c.stopProcesses(context.Background(), nodes, syscall.SIGTERM, stopTimeout) == nil {
			return nil
		}
		return c.stopProcesses(context.Background(), nodes, syscall.SIGKILL, stopTimeout)
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// AddNode starts a new node, which joins the running cluster. With no disks it is a gateway.
func (c *Cluster) AddNode(ctx context.Context, zone string, diskCount int) (added Node, err error) {
	err = c.updateDescription(func(description *Description) error {
		node, err := c.appendNode(description, zone, diskCount)
		if err != nil {
			return err
		}
		err = c.startProcess(ctx, description, node)
		added = *node
		return err
	})
	if err != nil {
		return added, err
	}
	return added, c.WaitUntilReady(ctx, added.Name)
}

// SetBinary selects the executable for every later start of a node. Running nodes keep theirs.
func (c *Cluster) SetBinary(path string) error {
	return c.updateDescription(func(description *Description) error {
		description.Binary = path
		return nil
	})
}
