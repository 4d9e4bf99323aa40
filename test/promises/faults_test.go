package promises_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/devcluster"
	"github.com/tyto-store/tyto/test/clustertest"
)

var zones = []string{"a", "b", "c"}

// nodeState is what the test has done to a node.
type nodeState struct {
	isStopped, isPaused, isIsolated bool
	// hasFailedDisk is set until the next restart, which is what ends an injected disk failure.
	hasFailedDisk bool
}

func (n *nodeState) isResponsive() bool { return !n.isStopped && !n.isPaused }

// diskReference names a disk as `tyto fault` does.
type diskReference struct{ node, disk string }

func (d diskReference) String() string { return "disk " + d.disk + " of " + d.node }

func (s *scenario) countFault(name string, target any) {
	s.t.Logf("%s %s: %v", time.Now().Format("15:04:05.000"), name, target)
	s.faultCounts[name]++
}

func (s *scenario) drawNode() devcluster.Node { return draw(s.random, s.nodes) }

// drawLeader returns the leader of a random shard, or a random node if the cluster cannot tell.
func (s *scenario) drawLeader() string {
	fallback, shardIndex := s.drawNode().Name, s.random.Uint32()
	ctx, cancel := context.WithTimeout(s.t.Context(), time.Second)
	defer cancel()
	if status, err := s.cluster.GetStatus(ctx); err == nil {
		if leader := status.Shards[int(shardIndex)%len(status.Shards)].Leader; leader != "" {
			return leader
		}
	}
	return fallback
}

func (s *scenario) listDisks(targets ...string) (disks []diskReference) {
	for _, node := range s.cluster.GetNodes(targets...) {
		if node.JournalDisk != "" {
			disks = append(disks, diskReference{node.Name, admin.JournalDisk})
		}
		for index := range node.Disks {
			disks = append(disks, diskReference{node.Name, strconv.Itoa(index)})
		}
	}
	return disks
}

func (s *scenario) drawDisk(targets ...string) diskReference {
	return draw(s.random, s.listDisks(targets...))
}

func (s *scenario) listLossDisks() []diskReference {
	return append(s.listDisks(s.lossZone), s.lossDisk)
}

func (s *scenario) drawLossDisk() diskReference { return draw(s.random, s.listLossDisks()) }

func (s *scenario) getDiskPath(disk diskReference) string {
	path, err := s.cluster.GetNodes(disk.node)[0].GetDiskPath(disk.disk)
	require.NoError(s.t, err)
	return path
}

func (s *scenario) listIsolatedNodes() (names []string) {
	for name, state := range s.states {
		if state.isIsolated && state.isResponsive() {
			names = append(names, name)
		}
	}
	return names
}

// checkProcesses fails if a node has exited by itself.
func (s *scenario) checkProcesses() {
	for name, state := range s.states {
		require.True(s.t, state.isStopped || s.cluster.IsRunning(name), "%s: node %s has exited", promiseRecovery, name)
	}
}

// inject sends a fault to the nodes of target that can receive it, and returns their states.
func (s *scenario) inject(fault admin.Fault, target string) (states []*nodeState) {
	for _, node := range s.cluster.GetNodes(target) {
		if state := s.states[node.Name]; state.isResponsive() {
			err := s.cluster.Inject(s.t.Context(), node.Name, fault)
			// A gateway-only node has no saved map. After a restart without a majority, it knows no peers to delay.
			if err != nil && len(node.Disks) == 0 && fault.Action == admin.FaultSlowZoneLinks && strings.Contains(err.Error(), "has not joined") {
				continue
			}
			if err != nil && fault.Disk == admin.JournalDisk {
				s.cluster.InjectFault(fault, node.Name) // Waits for the node's store.
			} else {
				require.NoError(s.t, err)
			}
			states = append(states, state)
		}
	}
	return states
}

// stopNodes kills, pauses or isolates target.
func (s *scenario) stopNodes(target string) {
	draw(s.random, []func(string){s.kill, s.pause, s.isolate})(target)
}

func (s *scenario) markStopped(target string) {
	for _, node := range s.cluster.GetNodes(target) {
		*s.states[node.Name] = nodeState{isStopped: true}
	}
}

func (s *scenario) kill(target string) {
	s.cluster.Apply(s.cluster.Kill, target)
	s.markStopped(target)
	if s.disks == nil {
		s.countFault("kill", target)
		return
	}
	s.disks.dropUnsyncedWrites(s.listDisks(target))
	s.countFault("power loss", target)
}

func (s *scenario) terminate(target string) {
	s.countFault("graceful stop", target)
	s.cluster.Apply(s.cluster.Terminate, target)
	s.markStopped(target)
}

func (s *scenario) pause(target string) {
	s.countFault("pause", target)
	s.cluster.Apply(s.cluster.Pause, target)
	for _, node := range s.cluster.GetNodes(target) {
		s.states[node.Name].isPaused = true
	}
}

func (s *scenario) isolate(target string) {
	s.countFault("two-way partition", target)
	for _, state := range s.inject(admin.Fault{Action: admin.FaultIsolate}, target) {
		state.isIsolated = true
	}
}

// block holds back what the nodes of source send to destinations for several lease periods. What a
// connection still holds afterwards arrives late.
func (s *scenario) block(source string, destinations ...string) {
	s.inject(admin.Fault{Action: admin.FaultSlowZoneLinks, Peers: destinations, DelayMilliseconds: 2000 + s.random.IntN(3000)}, source)
}

// partitionOneWay leaves a leader able only to send, or only to receive.
func (s *scenario) partitionOneWay() {
	leader := s.drawLeader()
	if s.random.IntN(2) == 0 {
		s.countFault("one-way partition", "from "+leader)
		s.block(leader, zones...)
	} else {
		s.countFault("one-way partition", "to "+leader)
		s.block(devcluster.AllNodes, leader)
	}
}

// partitionPartially separates two zones, or a leader from a zone. The third party reaches both.
func (s *scenario) partitionPartially() {
	first, second := draw(s.random, []string{s.drawLeader(), s.drawNode().Zone}), s.drawNode().Zone
	s.countFault("partial partition", first+" and "+second)
	s.block(first, second)
	s.block(second, first)
}

// stepClock stays within the 15 minutes by which SigV4 lets a client's clock differ.
func (s *scenario) stepClock() {
	const maxOffsetSeconds = 600
	target, offset := draw(s.random, []string{s.drawLeader(), s.drawNode().Zone}), s.random.IntN(2*maxOffsetSeconds)-maxOffsetSeconds
	s.countFault("clock step", fmt.Sprintf("%s by %d s", target, offset))
	s.inject(admin.Fault{Action: admin.FaultStepClock, OffsetSeconds: offset}, target)
}

// stopClocks pauses clockZone or one of its nodes, whose monotonic clocks do not count the pause.
func (s *scenario) stopClocks() {
	target := draw(s.random, []string{s.clockZone, draw(s.random, s.cluster.GetNodes(s.clockZone)).Name})
	s.countFault("stopped clock", target)
	// A paused guest drops packets, so its peers' retransmissions can arrive after its clients' requests.
	if s.random.IntN(2) == 0 {
		s.block(devcluster.AllNodes, target)
	}
	s.inject(admin.Fault{Action: admin.FaultStopClock}, target)
	s.pause(target)
}

func (s *scenario) injectDiskFault(action admin.FaultAction, disk diskReference) {
	state := s.states[disk.node]
	// Corruption needs a working disk.
	if !state.isResponsive() || (state.hasFailedDisk && action == admin.FaultCorruptDisk) {
		return
	}
	s.countFault(string(action), disk)
	s.inject(admin.Fault{Action: action, Disk: disk.disk}, disk.node)
	state.hasFailedDisk = state.hasFailedDisk || action == admin.FaultFailDisk
}

// emptyDisk stops the node and deletes everything on the disk. The directory may be a mount point.
func (s *scenario) emptyDisk(disk diskReference) (path string) {
	if !s.states[disk.node].isStopped {
		s.kill(disk.node)
	}
	path = s.getDiskPath(disk)
	emptyDirectory(s.t, path)
	return path
}

func emptyDirectory(t require.TestingT, path string) {
	entries, err := os.ReadDir(path)
	require.NoError(t, err)
	for _, entry := range entries {
		require.NoError(t, os.RemoveAll(filepath.Join(path, entry.Name())))
	}
}

func (s *scenario) replaceDisk(disk diskReference) {
	s.emptyDisk(disk)
	s.countFault("empty disk", disk)
}

func (s *scenario) rollBackDisk(disk diskReference) { s.restoreBackup(disk, s.backups[disk]) }

func (s *scenario) restoreBackup(disk diskReference, backup string) {
	require.NoError(s.t, os.CopyFS(s.emptyDisk(disk), os.DirFS(backup)))
	s.countFault("rolled-back disk", disk)
}

// takeBackups copies the disks that may lose data under load.
func (s *scenario) takeBackups() {
	for _, path := range s.backups {
		require.NoError(s.t, os.RemoveAll(path))
	}
	s.backups = map[diskReference]string{}
	for _, disk := range s.listLossDisks() {
		s.backups[disk] = s.takeBackup(disk)
	}
}

// takeBackup returns the directory of a copy of disk. The pause makes the copy a crash image.
func (s *scenario) takeBackup(disk diskReference) string {
	backup := s.t.TempDir()
	s.whilePaused(s.cluster.GetNodes(disk.node), func() {
		// A system call that was running when the signal arrived may still delete a file.
		clustertest.WaitUntil(s.t, func() error {
			emptyDirectory(s.t, backup)
			return os.CopyFS(backup, os.DirFS(s.getDiskPath(disk)))
		})
	})
	return backup
}

// heal ends every fault of target, except the loss of data.
func (s *scenario) heal(target string) {
	s.checkProcesses()
	for _, node := range s.cluster.GetNodes(target) {
		state := s.states[node.Name]
		if state.isStopped || state.hasFailedDisk {
			s.cluster.Apply(s.cluster.Restart, node.Name)
		} else {
			s.cluster.Apply(s.cluster.Resume, node.Name)
			s.cluster.InjectFault(admin.Fault{Action: admin.FaultHeal}, node.Name)
		}
		*state = nodeState{}
	}
	s.t.Logf("%s healed: %s", time.Now().Format("15:04:05.000"), target)
}

func (s *scenario) healAll() { s.heal(devcluster.AllNodes) }

func (s *scenario) restartAll() {
	s.kill(devcluster.AllNodes)
	s.healAll()
}

// listResponsiveNodes returns the nodes with their current PIDs.
func (s *scenario) listResponsiveNodes() []devcluster.Node {
	return slices.DeleteFunc(s.cluster.GetNodes(devcluster.AllNodes), func(node devcluster.Node) bool { return !s.states[node.Name].isResponsive() })
}
