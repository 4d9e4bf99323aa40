package repair

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/extent"
	"github.com/tyto-store/tyto/internal/topology"
)

const (
	modelGracePeriod = 15 * time.Minute
	// maxModelSteps is far above the steps that any repair needs, so only a cycle reaches it.
	maxModelSteps = 500
)

// modelFile is a fragment, or with index 0 a replica.
type modelFile struct {
	disk  topology.DiskID
	index uint32
}

// plannerModel applies the steps of the planner to one row, and knows which intact files the disks really have.
type plannerModel struct {
	t          *testing.T
	random     *rand.Rand
	clusterMap *topology.Map
	downtimes  map[topology.NodeID]time.Duration
	// refusingDisks fail every restore, although the map has them as active.
	refusingDisks map[topology.DiskID]bool
	disksPerNode  int
	row           *extent.Row
	// fileCount is the number of files at full redundancy.
	fileCount int
	files     map[modelFile]bool
	history   []string
}

func newPlannerModel(t *testing.T, seed uint64, isEncoded bool) *plannerModel {
	m := &plannerModel{
		t: t, random: rand.New(rand.NewPCG(seed, 1)), clusterMap: &topology.Map{}, files: make(map[modelFile]bool),
		downtimes: make(map[topology.NodeID]time.Duration), refusingDisks: make(map[topology.DiskID]bool),
	}
	m.disksPerNode = 1 + m.random.IntN(2)
	for range 3 + m.random.IntN(3) {
		for _, zone := range []string{"a", "b", "c"} {
			m.addNode(zone)
		}
	}
	m.row = &extent.Row{Id: seed, State: extent.State_STATE_CLOSED, Length: 1 << 20}
	snapshot := m.getPlanner().snapshot
	if isEncoded {
		width := uint32(extent.GetFragmentsPerZone(snapshot))
		set := &extent.FragmentSet{ExtentId: seed, DataCount: 2*width - 2, ParityCount: width + 2, Length: m.row.Length}
		m.row.LayoutKind = extent.LayoutKind_LAYOUT_KIND_ENCODED
		m.row.Encoding = &extent.Encoding{Set: set, Fragments: set.ChooseFragments(snapshot, nil, nil, getZeroCost)}
	}
	for !isEncoded && len(m.row.Disks) < extent.Replicated.CopyCount {
		m.row.Disks = append(m.row.Disks, extent.Replicated.ChooseRepairDisk(snapshot, m.row.Disks, getZeroCost))
	}
	for _, file := range m.listEntries() {
		m.restoreFile(file)
		m.fileCount++
	}
	return m
}

func (m *plannerModel) addNode(zone string) {
	m.clusterMap.LastNodeId++
	node := &topology.Node{Id: m.clusterMap.LastNodeId, Zone: zone}
	for index := range m.disksPerNode {
		m.addDisk(node, fmt.Sprint("/disk", index))
	}
	m.clusterMap.Nodes = append(m.clusterMap.Nodes, node)
}

func (m *plannerModel) addDisk(node *topology.Node, path string) {
	m.clusterMap.LastDiskId++
	node.Disks = append(node.Disks, &topology.Disk{Id: m.clusterMap.LastDiskId, Path: path, State: topology.DiskState_DISK_STATE_ACTIVE})
}

func (m *plannerModel) getPlanner() *planner {
	getDowntime := func(node topology.NodeID) time.Duration { return m.downtimes[node] }
	plan := newPlanner(topology.NewSnapshot(m.clusterMap), getDowntime, modelGracePeriod)
	for disk := range m.refusingDisks {
		plan.excludeDestination(disk)
	}
	return plan
}

func (m *plannerModel) listEntries() (entries []modelFile) {
	for _, disk := range m.row.Disks {
		entries = append(entries, modelFile{disk: disk})
	}
	for _, fragment := range m.row.Encoding.GetFragments() {
		entries = append(entries, modelFile{fragment.Disk, fragment.Index})
	}
	return entries
}

// listIndexes returns the distinct indexes of the listed, intact files on the disks that pass keep.
func (m *plannerModel) listIndexes(keep func(topology.DiskID) bool) (indexes []uint32) {
	for _, file := range m.listEntries() {
		if m.files[file] && keep(file.disk) && !slices.Contains(indexes, file.index) {
			indexes = append(indexes, file.index)
		}
	}
	return indexes
}

// countSpareFiles returns how many of the intact files on the disks that pass keep may be lost. It is negative for unreadable bytes.
func (m *plannerModel) countSpareFiles(keep func(topology.DiskID) bool) int {
	if m.row.IsEncoded() {
		return len(m.listIndexes(keep)) - int(m.row.Encoding.Set.DataCount)
	}
	return len(slices.DeleteFunc(m.listEntries(), func(file modelFile) bool { return !m.files[file] || !keep(file.disk) })) - 1
}

func (m *plannerModel) restoreFile(file modelFile) {
	m.files[file], m.row.IncompleteDisks = true, topology.RemoveDisk(m.row.IncompleteDisks, file.disk)
	if m.row.IsEncoded() {
		m.row.Encoding.FindFragment(file.disk, &extent.FragmentFile{Set: m.row.Encoding.Set, Index: file.index}).IsIncomplete = false
	}
}

// tryRestore returns false if the restore of file fails, as on a full disk or without sources.
func (m *plannerModel) tryRestore(plan *planner, file modelFile) bool {
	if !m.files[file] && (plan.disks[file.disk] != diskActive || m.countSpareFiles(plan.isReachable) < 0) {
		return false
	}
	m.restoreFile(file)
	return true
}

// applyStep returns false if the row needs no step, or the step fails.
func (m *plannerModel) applyStep(plan *planner) bool {
	if m.row.IsEncoded() {
		return m.applyFragmentStep(plan)
	}
	switch next := plan.planStep(m.row, writerDead, getZeroCost); next.kind {
	case stepAdd:
		m.row.Disks, m.row.IncompleteDisks = append(m.row.Disks, next.disk), append(m.row.IncompleteDisks, next.disk)
	case stepRestore, stepRestoreInPlace:
		return m.tryRestore(plan, modelFile{disk: next.disk})
	case stepDrop:
		m.row.Disks, m.row.IncompleteDisks = topology.RemoveDisk(m.row.Disks, next.disk), topology.RemoveDisk(m.row.IncompleteDisks, next.disk)
		if file := (modelFile{disk: next.disk}); m.files[file] {
			require.GreaterOrEqual(m.t, m.countSpareFiles(plan.mayReturn), extent.Replicated.CopyCount-1, m.history)
			m.files[file] = !plan.isReachable(next.disk)
		}
	default:
		return false
	}
	return true
}

func (m *plannerModel) applyFragmentStep(plan *planner) bool {
	encoding, previousEntries := m.row.Encoding, m.listEntries()
	isInMap := func(id topology.DiskID) bool { disk, _ := plan.snapshot.FindDisk(id); return disk != nil }
	previousIndexes, previousExpected := m.listIndexes(isInMap), m.listIndexes(plan.mayReturn)
	switch next := plan.planFragmentStep(m.row, getZeroCost, nil); next.kind {
	case fragmentStepAdd:
		encoding.Fragments = append(encoding.Fragments, next.fragments...)
	case fragmentStepRestore:
		return m.tryRestore(plan, modelFile{next.fragments[0].Disk, next.fragments[0].Index})
	case fragmentStepUnlist:
		encoding.Fragments = next.fragments
	case fragmentStepDrop:
		encoding.Fragments = next.fragments
		require.Len(m.t, m.listIndexes(plan.isReachable), encoding.Set.GetFragmentCount(), m.history)
		for _, file := range previousEntries {
			m.files[file] = m.files[file] && (!plan.isReachable(file.disk) || slices.Contains(m.listEntries(), file))
		}
	default:
		return false
	}
	// Any disk of the map can return, so its entry may go only if another has its index.
	require.Subset(m.t, m.listIndexes(isInMap), previousIndexes, m.history)
	require.Subset(m.t, m.listIndexes(plan.mayReturn), previousExpected, m.history)
	return true
}

// runToFixedPoint returns the planner of the steps.
func (m *plannerModel) runToFixedPoint() *planner {
	plan := m.getPlanner()
	for count := 0; m.applyStep(plan); count++ {
		require.Less(m.t, count, maxModelSteps, "the steps do not end: %v; row %v", m.history, m.row)
	}
	return plan
}

// removeDrainedNodes returns the number of draining nodes that remain.
func (m *plannerModel) removeDrainedNodes() (drainingCount int) {
	plan := m.getPlanner()
	m.clusterMap.Nodes = slices.DeleteFunc(slices.Clone(m.clusterMap.Nodes), func(node *topology.Node) bool {
		if !node.Draining {
			return false
		}
		disks := topology.FilterDisks(plan.listDrainingDisks(m.row), func(id topology.DiskID) bool {
			_, owner := plan.snapshot.FindDisk(id)
			return owner == node
		})
		if slices.ContainsFunc(disks, func(disk topology.DiskID) bool { return plan.getDrainWait(m.row, disk) != DrainWait_DRAIN_WAIT_NONE }) {
			drainingCount++
			return false
		}
		if len(disks) > 0 {
			remains := func(disk topology.DiskID) bool { return plan.isReachable(disk) && !plan.isDraining(disk) }
			require.GreaterOrEqual(m.t, m.countSpareFiles(remains), minReachableCopies-1, m.history)
		}
		return true
	})
	return drainingCount
}

func (m *plannerModel) injectEvent() {
	node := m.clusterMap.Nodes[m.random.IntN(len(m.clusterMap.Nodes))]
	disk := node.Disks[len(node.Disks)-1-m.random.IntN(m.disksPerNode)]
	downtime := []time.Duration{0, 0, time.Second, 2 * modelGracePeriod, 2 * zoneGraceFactor * modelGracePeriod}[m.random.IntN(5)]
	events := []struct {
		name  string
		apply func()
	}{
		{"fail disk", func() { disk.State = topology.DiskState_DISK_STATE_FAILED }},
		{"fill disk", func() { disk.State = topology.DiskState_DISK_STATE_FULL }},
		{"return disk", func() { disk.State = topology.DiskState_DISK_STATE_ACTIVE }},
		{"refuse writes", func() { m.refusingDisks[disk.Id] = true }},
		{"accept writes", func() { clear(m.refusingDisks) }},
		{"replace disk", func() { disk.State = topology.DiskState_DISK_STATE_FAILED; m.addDisk(node, disk.Path) }},
		{"set downtime", func() { m.downtimes[node.Id] = downtime }},
		{"restart node", func() { m.downtimes[node.Id] = time.Second; m.runToFixedPoint(); m.downtimes[node.Id] = 0 }},
		{"set zone downtime", func() { m.setZoneDowntime(node.Zone, downtime) }},
		{"replace node", func() { node.Draining = true; m.addNode(node.Zone) }},
	}
	event := events[m.random.IntN(len(events))]
	m.history = append(m.history, fmt.Sprintf("%s: node %d, disk %d, %v", event.name, node.Id, disk.Id, downtime))
	event.apply()
}

func (m *plannerModel) setZoneDowntime(zone string, downtime time.Duration) {
	for _, node := range m.clusterMap.Nodes {
		if node.Zone == zone {
			m.downtimes[node.Id] = downtime
		}
	}
}

// listOrphans lists the unlisted files on reachable disks, as the orphan check does for a row without full redundancy.
func (m *plannerModel) listOrphans() {
	plan, entries := m.getPlanner(), m.listEntries()
	for file, exists := range m.files {
		switch {
		case !exists || !plan.isReachable(file.disk) || slices.Contains(entries, file):
		case m.row.IsEncoded():
			m.row.Encoding.Fragments = append(m.row.Encoding.Fragments, &extent.Fragment{Disk: file.disk, Index: file.index, IsIncomplete: true})
		default:
			m.row.Disks, m.row.IncompleteDisks = append(m.row.Disks, file.disk), append(m.row.IncompleteDisks, file.disk)
		}
	}
}

func (m *plannerModel) injectRandomEvents() {
	for range 60 {
		m.injectEvent()
		switch m.random.IntN(6) {
		case 0:
			m.listOrphans()
		case 1, 2:
			plan := m.getPlanner()
			for range m.random.IntN(4) {
				m.applyStep(plan)
			}
		default:
			m.runToFixedPoint()
		}
		m.removeDrainedNodes()
	}
}

// restoreNodes starts every node, and replaces each failed disk. Those return instead if the bytes need them.
func (m *plannerModel) restoreNodes() {
	clear(m.downtimes)
	clear(m.refusingDisks)
	needsFailedDisks := m.countSpareFiles(m.getPlanner().isReachable) < 0
	for _, node := range m.clusterMap.Nodes {
		for _, disk := range node.Disks {
			if disk.State == topology.DiskState_DISK_STATE_FAILED && !needsFailedDisks {
				m.addDisk(node, disk.Path)
			} else {
				disk.State = topology.DiskState_DISK_STATE_ACTIVE
			}
		}
	}
}

func runPlannerModels(t *testing.T, test func(m *plannerModel)) {
	t.Parallel()
	for _, isEncoded := range []bool{false, true} {
		for seed := range 3 * *seedCount {
			t.Run(fmt.Sprintf("encoded=%t,seed=%d", isEncoded, seed), func(t *testing.T) { test(newPlannerModel(t, seed, isEncoded)) })
		}
	}
}

func TestPlannerReachesFullRedundancyAfterRandomFaults(t *testing.T) {
	runPlannerModels(t, func(m *plannerModel) {
		m.injectRandomEvents()
		m.restoreNodes()
		plan := m.runToFixedPoint()
		require.True(m.t, plan.isFullyPlaced(m.row, plan.listRemainingDisks(m.row)), "%v; row %v", m.history, m.row)
		require.Len(m.t, m.listEntries(), m.fileCount)
		require.Zero(m.t, m.removeDrainedNodes())
	})
}

func TestDecommissionEndsWhileAnotherZoneIsDownAfterRandomFaults(t *testing.T) {
	runPlannerModels(t, func(m *plannerModel) {
		m.injectRandomEvents()
		m.restoreNodes()
		m.runToFixedPoint()
		m.removeDrainedNodes()
		_, drained := m.getPlanner().snapshot.FindDisk(m.row.ListDataDisks()[m.random.IntN(extent.Replicated.CopyCount)])
		drained.Draining, m.downtimes[drained.Id] = true, time.Duration(m.random.IntN(2))*time.Second
		m.addNode(drained.Zone)
		otherZones := slices.DeleteFunc([]string{"a", "b", "c"}, func(zone string) bool { return zone == drained.Zone })
		m.setZoneDowntime(otherZones[m.random.IntN(2)], []time.Duration{time.Second, 2 * zoneGraceFactor * modelGracePeriod}[m.random.IntN(2)])
		m.runToFixedPoint()
		require.Zero(m.t, m.removeDrainedNodes(), "row %v", m.row)
	})
}

func TestRepairPassesAnyNumberOfDisksThatRefuseWrites(t *testing.T) {
	runPlannerModels(t, func(m *plannerModel) {
		disk, node := m.getPlanner().snapshot.FindDisk(m.row.ListDataDisks()[0])
		disk.State = topology.DiskState_DISK_STATE_FAILED
		for range 50 {
			m.addNode(node.Zone)
		}
		for range 45 {
			plan := m.getPlanner()
			for len(m.row.ListDataDisks()) == len(m.row.ListCompleteDisks()) || plan.disks[m.findLastEntry().disk] != diskActive {
				require.True(m.t, m.applyStep(plan))
			}
			m.refusingDisks[m.findLastEntry().disk] = true
		}
		require.LessOrEqual(m.t, len(m.listEntries()), 2*max(maxFailingDestinations, m.fileCount))
		plan := m.runToFixedPoint()
		require.True(m.t, plan.isFullyPlaced(m.row, plan.listIntactDisks(m.row)))
	})
}

func (m *plannerModel) findLastEntry() modelFile {
	entries := m.listEntries()
	return entries[len(entries)-1]
}
