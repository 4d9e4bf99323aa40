package extenttest

import (
	"context"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/extent/encoder"
	"github.com/tyto-store/tyto/internal/extent/store"
	"github.com/tyto-store/tyto/internal/topology"
)

// EnableFeatures makes the map support every topology.Feature.
func (c *Cluster) EnableFeatures() {
	c.UpdateMap(func(snapshot *topology.Snapshot) {
		for _, node := range snapshot.Nodes {
			node.ProtocolVersion = topology.ProtocolVersion
		}
	})
}

func (c *Cluster) findRowHint(_ context.Context, id extent.ID) *extent.Row {
	if row := c.RowHint.Load(); row.GetId() == uint64(id) {
		return row
	}
	return nil
}

// NewEncoder returns an encoder that runs on the node. It needs EnableFeatures.
func (n *Node) NewEncoder() *encoder.Encoder {
	return &encoder.Encoder{Client: n.Client, View: n.View, Table: n.cluster.Table, Clock: n.Clock}
}

// GetFragmentPath returns the path of a fragment on its disk.
func (c *Cluster) GetFragmentPath(set *extent.FragmentSet, fragment *extent.Fragment) string {
	return store.GetFragmentPath(c.GetDisk(fragment.Disk), &extent.FragmentFile{Set: set, Index: fragment.Index})
}

// ReadFragment returns the file of a fragment, or nil if it cannot be read.
func (c *Cluster) ReadFragment(set *extent.FragmentSet, fragment *extent.Fragment) []byte {
	data, _ := c.GetDisk(fragment.Disk).ReadFile(c.GetFragmentPath(set, fragment))
	return data
}

// RemoveFragments deletes the files of fragments.
func (c *Cluster) RemoveFragments(set *extent.FragmentSet, fragments ...*extent.Fragment) {
	for _, fragment := range fragments {
		require.NoError(c.t, c.GetDisk(fragment.Disk).FS().Remove(c.GetFragmentPath(set, fragment)))
	}
}

// CountFragmentsOnDisk is CountFragmentFiles for one disk.
func (c *Cluster) CountFragmentsOnDisk(id topology.DiskID) (count int) {
	_ = c.GetOwner(id).Store.VisitFragments(c.t.Context(), id, func(*extent.FragmentFile) { count++ }) // A disk that fails has none.
	return count
}

// CountFragmentFiles returns the number of files of fragments, partial ones too, on the working disks of running nodes.
func (c *Cluster) CountFragmentFiles() (count int) {
	for _, node := range c.Nodes {
		for id := range node.Disks {
			count += c.CountFragmentsOnDisk(id)
		}
	}
	return count
}

// SumCounter returns the sum of a counter over the Registry of every node.
func (c *Cluster) SumCounter(name string) (sum float64) {
	for _, node := range c.Nodes {
		sum += node.GetCounter(name)
	}
	return sum
}

// GetCounter returns the sum of a counter in the node's Registry over its labels.
func (n *Node) GetCounter(name string) (sum float64) {
	families, err := n.Registry.Gather()
	require.NoError(n.cluster.t, err)
	for _, family := range families {
		for index := 0; family.GetName() == name && index < len(family.Metric); index++ {
			sum += family.Metric[index].Counter.GetValue()
		}
	}
	return sum
}
