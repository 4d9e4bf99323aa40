package devcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
)

const (
	descriptionFileName = "cluster.json"
	// stateFileName holds the same content as descriptionFileName, but exists from the first start,
	// while the appearance of descriptionFileName tells scripts that S3 works.
	stateFileName = "state.json"
	tokenFileName = "token"
)

// Description is the content of cluster.json.
type Description struct {
	AccessKey string `json:"access_key"`
	SecretKey string `json:"secret_key"`
	Region    string `json:"region"`
	Nodes     []Node `json:"nodes"`
	// Binary and ServerArguments are what a restart of a node runs.
	Binary          string   `json:"binary"`
	ServerArguments []string `json:"server_arguments"`
	BasePort        int      `json:"base_port"`
}

// Node is one process of the cluster.
type Node struct {
	Name          string   `json:"name"`
	Zone          string   `json:"zone"`
	S3Endpoint    string   `json:"s3_endpoint"`
	AdminEndpoint string   `json:"admin_endpoint"`
	RPCAddress    string   `json:"rpc_address"`
	PID           int      `json:"pid"`
	Disks         []string `json:"disks"`
	JournalDisk   string   `json:"journal_disk"`
	// Removed is true once the node has exited because it was decommissioned. Its entry keeps its name and ports reserved.
	Removed bool `json:"removed,omitempty"`
}

// ListMembers returns the nodes that have not been removed.
func (d *Description) ListMembers() []Node {
	return slices.DeleteFunc(slices.Clone(d.Nodes), func(node Node) bool { return node.Removed })
}

// Describe returns the current description, which other processes may have changed.
func (c *Cluster) Describe() (*Description, error) {
	path := filepath.Join(c.Directory, stateFileName)
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var description Description
	if err := json.Unmarshal(content, &description); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for index, node := range description.Nodes {
		description.Nodes[index].Removed = c.isRemoved(node.Name)
	}
	return &description, nil
}

// GetDescriptionPath returns the path of cluster.json.
func (c *Cluster) GetDescriptionPath() string { return filepath.Join(c.Directory, descriptionFileName) }

// updateDescription applies update under a lock that excludes other processes, and saves the
// result even if update fails, since it may have started processes.
func (c *Cluster) updateDescription(update func(*Description) error) error {
	lock, err := lockFile(filepath.Join(c.Directory, "state.lock"), syscall.LOCK_EX)
	if err != nil {
		return err
	}
	defer lock.Close()
	description, err := c.Describe()
	if err != nil {
		return err
	}
	err = errors.Join(update(description), writeDescription(filepath.Join(c.Directory, stateFileName), description))
	if _, statErr := os.Stat(c.GetDescriptionPath()); statErr == nil {
		err = errors.Join(err, writeDescription(c.GetDescriptionPath(), description))
	}
	return err
}

func writeDescription(path string, description *Description) error {
	content, err := json.MarshalIndent(description, "", "  ")
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".tmp", append(content, '\n'), 0o600); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}

// lockFile takes an advisory lock, which lasts until every copy of the returned file is closed.
func lockFile(path string, operation int) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), operation); err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}
