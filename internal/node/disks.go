package node

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"sync"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/extent/store"
	"github.com/tyto-store/tyto/internal/node/journalstore"
)

const (
	labelFormatVersion = 1
	// incarnationLabelFormatVersion makes the builds without cluster incarnations refuse a disk that has one.
	incarnationLabelFormatVersion = 2
	lockFileName                  = "lock"
)

// The label is stored twice, because a disk without a readable one cannot be used at all.
var labelFileNames = []string{"label", "label.copy"}

// diskLabel says whom a disk belongs to. It is JSON, so that an operator can read it.
type diskLabel struct {
	FormatVersion int    `json:"format_version"`
	Label         string `json:"label"`
	// ClusterID is empty until the node has joined.
	ClusterID string `json:"cluster_id"`
	NodeName  string `json:"node_name"`
	Zone      string `json:"zone"`
}

// nodeDisk is one of the node's directories.
type nodeDisk struct {
	*disk.Disk
	// label.Label is empty for a disk that failed before its label was read.
	label diskLabel
	// labelMutex serializes the writes of the label, and guards its FormatVersion once the node has joined.
	labelMutex clock.IOMutex
	lock       io.Closer

	usageCache usageCache
}

func isDataDirectory(name string) bool {
	return name == store.DirectoryName || name == store.FragmentDirectoryName || strings.HasPrefix(name, journalstore.DirectoryPrefix)
}

// readLabel leaves the label empty if the disk is new.
func (d *nodeDisk) readLabel() error {
	var failure error
	for _, name := range labelFileNames {
		content, err := d.ReadChecksummedFile(d.Join(name))
		if err == nil {
			return json.Unmarshal(content, &d.label)
		}
		if !errors.Is(err, fs.ErrNotExist) {
			failure = err
		}
	}
	if failure != nil {
		return failure
	}
	names, err := d.FS().List(d.Path())
	if slices.ContainsFunc(names, isDataDirectory) {
		return errors.New("the disk holds data but no label")
	}
	return err
}

func (d *nodeDisk) raiseLabelFormat() error {
	d.labelMutex.Lock()
	d.label.FormatVersion = incarnationLabelFormatVersion
	d.labelMutex.Unlock()
	return d.writeLabel()
}

func (d *nodeDisk) writeLabel() error {
	d.labelMutex.Lock()
	defer d.labelMutex.Unlock()
	content, err := json.Marshal(d.label)
	for _, name := range labelFileNames {
		err = cmp.Or(err, d.WriteChecksummedFile(d.Join(name), append(content, '\n')))
	}
	return err
}

// identity is what the disks say about the node.
type identity struct {
	name      string
	clusterID string
}

// runOnWorkingDisks runs step on all disks at once, so that stalled ones share one timeout. An error fails its disk.
func (n *Node) runOnWorkingDisks(step func(*nodeDisk) error) {
	var steps sync.WaitGroup
	for _, target := range n.listWorkingDisks() {
		steps.Go(func() {
			if err := step(target); err != nil {
				n.logger.Error("the disk is not used", "disk", target.Path(), "error", target.MarkFailed(err))
			}
		})
	}
	steps.Wait()
}

// openDisks locks the disks and checks that they all belong to this node, before anything is
// written to any of them. A disk that fails or stalls is marked failed, and the node runs without it.
func (n *Node) openDisks() error {
	for _, watched := range n.listWorkingDisks() {
		n.startLoop(func(ctx context.Context) { n.watchDisk(ctx, watched) })
	}
	n.runOnWorkingDisks(func(target *nodeDisk) error {
		if err := target.Prepare(); err != nil {
			return err
		}
		return target.readLabel()
	})
	for _, nodeDisk := range n.listWorkingDisks() {
		if err := n.checkLabel(nodeDisk); err != nil {
			return fmt.Errorf("disk %s %w", nodeDisk.Path(), err)
		}
	}
	// Lock cannot tell a fault from a conflict, and on a stalled disk it blocks the locks of all others.
	n.runOnWorkingDisks(func(target *nodeDisk) error { return target.CheckWritable(target.Join(lockFileName)) })
	if len(n.disks) > 0 && len(n.listWorkingDisks()) == 0 {
		return fmt.Errorf("no disk is usable: %w", n.disks[0].Err())
	}
	for _, nodeDisk := range n.listWorkingDisks() {
		lock, err := nodeDisk.FS().Lock(nodeDisk.Join(lockFileName))
		if err != nil {
			return fmt.Errorf("disk %s is in use by another process, or is given twice: %w", nodeDisk.Path(), err)
		}
		nodeDisk.lock = lock
	}
	return nil
}

func (n *Node) checkLabel(checked *nodeDisk) error {
	// A new disk has no label to compare, and a process can take its own file lock again through another path.
	for _, other := range n.disks[:slices.Index(n.disks, checked)] {
		if checked.HasSameDirectory(other.Disk) {
			return fmt.Errorf("is the same directory as disk %s: it is given twice", other.Path())
		}
	}
	for _, other := range n.listWorkingDisks() {
		if journalstore.IsInDirectory(checked.Path(), other.Path()) {
			return fmt.Errorf("is in a journal store directory of disk %s, which the node may delete: move it elsewhere", other.Path())
		}
	}
	label := checked.label
	if label.Label == "" {
		return nil
	}
	n.identity.name = cmp.Or(n.identity.name, label.NodeName)
	n.identity.clusterID = cmp.Or(n.identity.clusterID, label.ClusterID)
	switch {
	case label.FormatVersion < labelFormatVersion || label.FormatVersion > incarnationLabelFormatVersion:
		return fmt.Errorf("has format version %d: this build supports versions %d to %d", label.FormatVersion, labelFormatVersion, incarnationLabelFormatVersion)
	case label.ClusterID == "":
		// The node never joined, so its name and zone may still be corrected.
	case label.ClusterID != n.identity.clusterID:
		return fmt.Errorf("belongs to cluster %s, and another disk to cluster %s", label.ClusterID, n.identity.clusterID)
	case label.NodeName != n.identity.name:
		return fmt.Errorf("belongs to node %q, not to node %q", label.NodeName, n.identity.name)
	case label.Zone != n.config.Zone:
		return fmt.Errorf("belongs to zone %q, but --zone is %q", label.Zone, n.config.Zone)
	}
	for _, other := range n.disks {
		if other != checked && other.label.Label == label.Label {
			return fmt.Errorf("has the same label as disk %s: it is a copy, or is given twice", other.Path())
		}
	}
	return nil
}

// writeLabels labels new disks, and brings the other labels up to date, which also repairs a
// damaged copy. A disk that cannot store its first label is marked failed.
func (n *Node) writeLabels() {
	n.runOnWorkingDisks(func(nodeDisk *nodeDisk) error {
		isNew := nodeDisk.label.Label == ""
		nodeDisk.label = diskLabel{
			FormatVersion: max(nodeDisk.label.FormatVersion, labelFormatVersion), Label: cmp.Or(nodeDisk.label.Label, strings.ToLower(rand.Text())),
			ClusterID: n.identity.clusterID, NodeName: n.identity.name, Zone: n.config.Zone,
		}
		err := nodeDisk.writeLabel()
		if err != nil && !isNew {
			n.logger.Error("cannot write the label", "disk", nodeDisk.Path(), "error", err)
			return nil
		}
		return err
	})
}

func (n *Node) listWorkingDisks() []*nodeDisk {
	return slices.DeleteFunc(slices.Clone(n.disks), func(candidate *nodeDisk) bool { return candidate.Err() != nil })
}
