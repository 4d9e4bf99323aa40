package simulation

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime/pprof"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/compaction"
	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/extent/store"
	"github.com/tyto-store/tyto/internal/extent/writer"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/lifecycle/expiry"
	metadataserver "github.com/tyto-store/tyto/internal/metadata/server"
	"github.com/tyto-store/tyto/internal/node"
	"github.com/tyto-store/tyto/internal/repair"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

const joinToken = "simulation"

var zones = []string{"a", "b", "c"}

// settings are what a seed chooses about the cluster.
type settings struct {
	Coherence      coherence.Mode
	NodesPerZone   int
	HasJournalDisk bool
	NetworkDelay   time.Duration
	// DiskDelay applies to every read, write and sync. Without it, a crash never falls before a sync.
	DiskDelay          time.Duration
	ExtentBytes        int64
	CompactionInterval time.Duration
	// RetainedLogBytes is sometimes so small that every lagging replica needs a snapshot.
	RetainedLogBytes int64
	EpochInterval    time.Duration
	// RosterReadRate is mostly so low that every shard with a reader has a roster, and overlapping reads use relays.
	RosterReadRate float64
	// MaxActiveReplicas is sometimes negative, so that every unused shard is quiescent.
	MaxActiveReplicas          int
	Encodes, Expires, Encrypts bool
	// ForwardsBodies makes gateways send their small bodies to the leaders at any rate.
	ForwardsBodies bool
	// HasDefaultWindow and HasSmallDisks are set only by the tests of space.
	HasDefaultWindow, HasSmallDisks bool
	// encodingSteps gets each step of an encoding for which a receiver waits.
	encodingSteps chan encodingStep
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func drawSettings(random *rand.Rand, seed uint64, plan plan) settings {
	modes := []coherence.Mode{coherence.ModeQuorum, coherence.ModeLease, coherence.ModeValidate, coherence.ModeQuorum, coherence.ModeQuorum}
	if *coherenceFlag != "" {
		mode, err := coherence.ParseMode(*coherenceFlag)
		if err != nil {
			panic(err)
		}
		modes = []coherence.Mode{mode}
	}
	return settings{
		Coherence:          modes[seed%uint64(len(modes))],
		NodesPerZone:       max(pick(random, 3, 3, 4), plan.minNodesPerZone),
		HasJournalDisk:     pick(random, true, false),
		NetworkDelay:       pick(random, 200*time.Microsecond, time.Millisecond, 4*time.Millisecond),
		DiskDelay:          pick(random, 0, 200*time.Microsecond, time.Millisecond, 3*time.Millisecond),
		ExtentBytes:        pick[int64](random, 128<<10, 1<<20),
		CompactionInterval: pick(random, time.Second, 4*time.Second),
		RetainedLogBytes:   pick[int64](random, 256<<10, 64<<20),
		EpochInterval:      plan.epochInterval,
		Encodes:            plan.encodes,
		Expires:            plan.expires,
		Encrypts:           plan.encrypts,
		RosterReadRate:     []float64{1, 1, 30}[seed%3],
		MaxActiveReplicas:  -int(seed % 2),
		ForwardsBodies:     seed/2%2 == 1,
		encodingSteps:      make(chan encodingStep),
	}
}

// tune shrinks sizes and intervals, so that a short run reaches the work that takes hours in production.
func (s settings) tune(componentConfig any) {
	if s.Encodes {
		s.tuneEncoding(componentConfig)
	}
	switch config := componentConfig.(type) {
	case *journal.Config:
		config.MemtableBytes, config.SegmentBytes, config.RetainedLogBytes = 256<<10, 128<<10, s.RetainedLogBytes
		config.Timing.ScrubInterval = 10 * time.Second
		config.MaxActiveReplicas = s.MaxActiveReplicas
	case *writer.Config:
		config.MaxExtentSize, config.MaxExtentAge = s.ExtentBytes, 5*time.Second
	case *metadataserver.BodyConfig:
		config.IgnoresRates = s.ForwardsBodies
	case *compaction.Config:
		config.Interval = s.CompactionInterval
	case *repair.Config:
		config.GracePeriod, config.ScrubPeriod = 4*time.Second, 10*time.Second
		if s.HasSmallDisks {
			config.GracePeriod = time.Minute // Repair precedes writes, and may fill the disks.
		}
		config.RebalanceMinAge = -100_000 * time.Hour // Every closed extent may move, whatever the wall clocks say.
	case *expiry.Config:
		if s.Expires {
			config.Day = lifecycleDay
		}
	case *store.Config:
		config.RecentBytes = 256 << 10
	}
}

// machine outlives the processes that run on it. Only the test's main goroutine changes it.
type machine struct {
	name, zone string
	clock      *clock.Simulated
	// disks is empty for a gateway. The first holds the journal, and with HasJournalDisk nothing else.
	disks []*disk.Disk
	// markerDisk is the machine's memory, which a reboot empties.
	markerDisk *disk.Disk
	// hasRebooted is true if the machine has lost its marker since the last call of clearReboots.
	hasRebooted bool
	// injectedFailures has a bit for each index of disks that failDisk has failed.
	injectedFailures uint
	// injectedLabelDamage has a bit for each index of disks whose labels corruptDisk has damaged.
	injectedLabelDamage uint
	// hasLostJournalDisk is true once an injected fault has failed, emptied or corrupted a disk with a journal store.
	hasLostJournalDisk bool
	// hasRefusedStart is true if the last start failed because injected faults had left no usable disk.
	hasRefusedStart bool
	// process is nil while the machine is down.
	process atomic.Pointer[process]
	// pauseCount and clockStopCount are the numbers of active faults that pause the machine and that stop its clock.
	pauseCount     int
	clockStopCount atomic.Int32
}

type process struct {
	node     *node.Node
	host     *rpc.MemoryHost
	registry *prometheus.Registry
}

type cluster struct {
	t        *testing.T
	settings settings
	network  *rpc.MemoryNetwork
	machines []*machine
	seeds    []string
	log      bytes.Buffer
	logger   *slog.Logger
	// registries are those of every process that has run.
	registries []*prometheus.Registry
	closing    sync.WaitGroup
}

func newCluster(t *testing.T, settings settings, seed uint64) *cluster {
	c := &cluster{t: t, settings: settings, network: rpc.NewMemoryNetwork()}
	startTime := time.Now()
	c.logger = slog.New(slog.NewTextHandler(&c.log, &slog.HandlerOptions{
		Level: slog.LevelDebug,
		ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey && attribute.Value.Kind() == slog.KindTime {
				return slog.Duration(slog.TimeKey, attribute.Value.Time().Sub(startTime).Round(time.Microsecond))
			}
			return attribute
		},
	}))
	c.network.SetSeed(seed)
	c.network.SetDefaultConditions(c.getNormalConditions())
	for number := 1; number <= settings.NodesPerZone; number++ {
		for _, zone := range zones {
			if added := c.addStorageMachine(zone, number); number <= topology.VotersPerZone {
				c.seeds = append(c.seeds, added.name)
			}
		}
	}
	c.machines = append(c.machines, &machine{name: "gateway", zone: zones[seed%3], clock: clock.NewSimulated()})
	return c
}

func (c *cluster) addStorageMachine(zone string, number int) *machine {
	added := &machine{name: fmt.Sprint(zone, number), zone: zone, clock: clock.NewSimulated(), disks: []*disk.Disk{disk.NewMemory(), disk.NewMemory()}}
	c.machines = append(c.machines, added)
	return added
}

func (c *cluster) getNormalConditions() rpc.Conditions {
	return rpc.Conditions{Delay: c.settings.NetworkDelay, Jitter: c.settings.NetworkDelay / 2}
}

// isPebblePath selects the files that must not be slowed: Pebble holds mutexes while it waits for them.
// When it opens a database, it also looks up obsolete files by their bare names, which Tyto never does.
func isPebblePath(path string) bool {
	return strings.HasPrefix(path, "MANIFEST-") || strings.HasPrefix(path, "OPTIONS-") || strings.Contains(path, "/state") || strings.Contains(path, "/snapshots")
}

// start does nothing if the machine is up.
func (c *cluster) start(target *machine) {
	if target.process.Load() != nil {
		return
	}
	for _, installed := range target.disks {
		installed.SetWaitExemption(isPebblePath)
		installed.Resume() // node.Start would wait for a stalled or slow disk, and the schedule with it.
		installed.SetDelay(0)
	}
	target.markerDisk = cmp.Or(target.markerDisk, disk.NewMemory())
	started := &process{host: c.network.Host(target.name), registry: prometheus.NewRegistry()}
	config := node.Config{
		Name: target.name, Zone: target.zone, Disks: slices.Clone(target.disks), MarkerDisk: target.markerDisk,
		Network: started.host, ListenAddress: target.name, Join: c.seeds, Token: joinToken,
		CacheBytes: 2 << 20, Coherence: c.settings.Coherence, VoterGracePeriod: 4 * time.Second, EpochInterval: c.settings.EpochInterval,
		RosterReadRate: c.settings.RosterReadRate, Tune: c.settings.tune, Clock: target.clock, Logger: c.logger.With("machine", target.name), Registerer: started.registry,
	}
	if c.settings.Encrypts {
		config.MasterKeys = masterKeys
	}
	if c.settings.HasJournalDisk && len(target.disks) > 0 {
		config.JournalDisk, config.Disks = config.Disks[0], config.Disks[1:]
	}
	target.hasRefusedStart = target.hasOnlyUnusableDisks()
	var err error
	started.node, err = node.Start(config)
	if target.hasRefusedStart {
		require.ErrorContains(c.t, err, "no disk is usable", "start of %s", target.name)
		started.host.Crash()
		return
	}
	require.NoError(c.t, err, "start of %s", target.name)
	for _, installed := range target.disks {
		installed.SetDelay(c.settings.DiskDelay)
	}
	c.registries = append(c.registries, started.registry)
	target.process.Store(started)
}

// crash stops the machine's process, if it has one, and replaces each disk by what survives of it.
// The old process can neither send nor store anything afterwards, so it may close at its own pace.
func (c *cluster) crash(target *machine, getSurvivingDisk func(*disk.Disk) *disk.Disk) {
	crashed := target.process.Swap(nil)
	if crashed != nil {
		crashed.host.Crash()
		target.markerDisk = target.markerDisk.Clone() // The old process still runs, and the marker must not be newer than the disks.
		if err := crashed.node.Err(); err != nil && !errors.Is(err, node.ErrRestartRequired) {
			c.t.Errorf("%s had stopped by itself: %v", target.name, err)
		}
	}
	for index, previous := range target.disks {
		target.disks[index] = getSurvivingDisk(previous)
		if previous.Err() != nil {
			target.disks[index].Fail()
		}
		previous.ClearFaults()
	}
	if crashed != nil {
		c.closing.Go(crashed.node.Close)
	}
}

func (c *cluster) stop() {
	for _, target := range c.machines {
		c.crash(target, func(*disk.Disk) *disk.Disk { return disk.NewMemory() })
	}
	c.closing.Wait()
	time.Sleep(time.Minute) // A journal store does not wait for the files of a slow disk to close.
}

func (c *cluster) listMachines(matches func(*machine) bool) []*machine {
	return slices.DeleteFunc(slices.Clone(c.machines), func(candidate *machine) bool { return !matches(candidate) })
}

func (c *cluster) listZone(zone string) []*machine {
	return c.listMachines(func(candidate *machine) bool { return candidate.zone == zone })
}

func (c *cluster) listOthers(excluded []*machine) []*machine {
	return c.listMachines(func(candidate *machine) bool { return !slices.Contains(excluded, candidate) })
}

func (c *cluster) listStorageMachines() []*machine {
	return c.listMachines(func(candidate *machine) bool { return len(candidate.disks) > 0 })
}

func getNames(machines []*machine) (names []string) {
	for _, named := range machines {
		names = append(names, named.name)
	}
	return names
}

// getStatus asks the controller through one machine.
func (m *machine) getStatus(ctx context.Context) (*admin.Status, error) {
	running := m.process.Load()
	if running == nil {
		return nil, errMachineDown
	}
	ctx, cancel := context.WithTimeout(ctx, 4*time.Second)
	defer cancel()
	return admin.GetStatus(ctx, running.node)
}

// getInspector returns the map and the clients of the machine's process.
func (m *machine) getInspector() (admin.Inspector, error) {
	running := m.process.Load()
	if running == nil {
		return admin.Inspector{}, errMachineDown
	}
	return running.node.GetInspector()
}

// findLeaders returns the machines that believe they lead a shard, once for each shard.
func (c *cluster) findLeaders() (leaders []*machine) {
	c.visitReplicas(func(owner *machine, replica *journal.Replica) {
		if replica.LeaderTerm() != 0 {
			leaders = append(leaders, owner)
		}
	})
	return leaders
}

func (c *cluster) visitReplicas(visit func(*machine, *journal.Replica)) {
	for _, owner := range c.machines {
		if running := owner.process.Load(); running != nil {
			if store := running.node.GetStore(); store != nil {
				for _, replica := range store.Replicas() {
					visit(owner, replica)
				}
			}
		}
	}
}

// findReplicaOwners returns the running machines that have a replica of each shard.
func (c *cluster) findReplicaOwners() map[topology.ShardID][]*machine {
	owners := map[topology.ShardID][]*machine{}
	c.visitReplicas(func(owner *machine, replica *journal.Replica) {
		owners[replica.ShardID()] = append(owners[replica.ShardID()], owner)
	})
	return owners
}

// logState records every replica and goroutine, for the diagnosis of a failure.
func (c *cluster) logState() {
	c.visitReplicas(func(owner *machine, replica *journal.Replica) {
		c.logger.Warn("REPLICA", "shard", replica.ShardID(), "machine", owner.name, "status", fmt.Sprintf("%+v", replica.Status()))
	})
	var goroutines strings.Builder
	_ = pprof.Lookup("goroutine").WriteTo(&goroutines, 1) // A strings.Builder does not fail.
	c.logger.Warn("GOROUTINES", "stacks", goroutines.String())
}

// sumCounters adds up each counter over all processes and label values.
func (c *cluster) sumCounters() map[string]float64 {
	sums := map[string]float64{}
	for _, registry := range c.registries {
		families, _ := registry.Gather() // A partial result serves a summary.
		for _, family := range families {
			for _, metric := range family.Metric {
				sums[family.GetName()] += metric.GetCounter().GetValue()
			}
		}
	}
	return sums
}
