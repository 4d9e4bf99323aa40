package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/disk"
	"github.com/tyto-store/tyto/internal/history"
	"github.com/tyto-store/tyto/internal/object"
)

// All durations are virtual time.
const (
	faultPhaseDuration = 20 * time.Second
	// progressTimeout is how soon after the last fault every gateway must serve every request.
	progressTimeout = 30 * time.Second
	// healthTimeout is how soon after the replacement of hardware full redundancy must be back.
	healthTimeout = 3 * time.Minute
	// scrubDuration covers one pass of the scrubber, which starts every 30 s.
	scrubDuration = 45 * time.Second
)

// simulation is the run of one seed. Its methods run on the test's main goroutine.
type simulation struct {
	t        *testing.T
	seed     uint64
	random   *rand.Rand
	cluster  *cluster
	workload *workload
	plan
	faultPhase
	// lostMachines stay down until replaceHardware.
	lostMachines []*machine
	duration     time.Duration
	// failoverLatency is the longest request of checkFailover.
	failoverLatency time.Duration
	// deletedObjectCount is how many objects of fillSmallDisks are deleted.
	deletedObjectCount int
}

func newSimulation(t *testing.T, seed uint64) *simulation {
	s := &simulation{t: t, seed: seed, plan: drawPlan(seed), random: rand.New(rand.NewPCG(seed, 0))}
	s.cluster = newCluster(t, drawSettings(s.random, seed, s.plan), seed)
	s.workload = &workload{cluster: s.cluster, seed: seed, recorder: history.NewRecorder()}
	return s
}

func (s *simulation) execute() {
	s.formCluster()
	s.enableVersioning()
	s.enableEncryption()
	s.checkFailover()
	stopExpiryClient, checkExpiry := s.startExpiry()
	defer stopExpiryClient()
	s.runFaultPhase()
	stopExpiryClient()

	s.recoverFromFaults()
	checkExpiry()
	s.checkUsage()
	if s.seed%2 == 0 {
		s.checkGrowth()
		s.checkDecommission()
	}

	// A cluster that reports full redundancy must survive the largest promised loss again.
	s.waitUntilEncoded()
	s.destroyZoneAndDisk(false)
	s.failSecondDataDisk()
	s.restartAndRead(s.seed%4 == 1)
}

// recoverFromFaults follows runFaultPhase, and returns when the cluster is healthy.
func (s *simulation) recoverFromFaults() {
	s.cluster.logger.Warn("PHASE the faults have stopped")
	if s.finishDamage != nil {
		s.finishDamage()
	}
	s.checkProgress(s.recoverAfterReboots())
	s.readEverything()
	if s.lostMachines != nil {
		s.waitForStatus("every shard has six live voters", func(status *admin.Status) bool {
			return !slices.ContainsFunc(status.Shards, func(shard admin.ShardStatus) bool { return shard.LiveVoters < 6 })
		})
		s.clearReboots()
		s.restartAndRead(false)
	}
	s.cluster.logger.Warn("PHASE replace hardware")
	s.waitUntilHealthy()
	if s.damage.isSilent {
		time.Sleep(scrubDuration)
		s.waitUntilHealthy()
	}
}

// restartAndRead restarts every process, so that no read is served from a cache or from an unsynced write.
func (s *simulation) restartAndRead(isReboot bool) {
	s.cluster.logger.Warn("PHASE restart", "is_reboot", isReboot)
	restart := s.crash(s.cluster.machines, func(previous *disk.Disk) *disk.Disk { return previous.CloneAfterPowerLoss(nil) })
	if isReboot {
		s.dropMarkers(s.cluster.machines)
	}
	restart()
	s.checkProgress(s.recoverAfterReboots())
	s.readEverything()
}

// waitUntil retries attempt until it succeeds, and fails the test after timeout.
func (s *simulation) waitUntil(description string, timeout time.Duration, attempt func() error) {
	deadline := time.Now().Add(timeout)
	for err := attempt(); err != nil; err = attempt() {
		if time.Now().After(deadline) {
			s.cluster.logState()
			s.t.Fatalf("timeout after %v waiting until %s: %v", timeout, description, err)
		}
		s.runFor(250 * time.Millisecond)
	}
}

func (s *simulation) formCluster() {
	s.waitUntilHealthy()
	if s.cluster.settings.NodesPerZone >= largeZoneNodeCount {
		s.waitForStatus("most voters of some shard are not voters of the root shard", func(status *admin.Status) bool {
			isRootVoter := func(name string) bool { return slices.Contains(status.Shards[0].Voters, name) }
			return status.Healthy && slices.ContainsFunc(status.Shards, func(shard admin.ShardStatus) bool {
				return len(slices.DeleteFunc(slices.Clone(shard.Voters), isRootVoter)) > len(shard.Voters)/2
			})
		})
	}
	for _, bucket := range buckets {
		s.waitUntil("the buckets exist", progressTimeout, func() error {
			err := call(s.cluster.machines[0], func(objects *object.Service) error { return objects.CreateBucket(s.t.Context(), bucket) })
			if errors.Is(err, object.ErrBucketExists) {
				return nil
			}
			return err
		})
	}
}

func (s *simulation) waitForStatus(description string, isExpected func(*admin.Status) bool) {
	s.waitUntil(description, healthTimeout, func() error {
		status, err := s.listGateways()[0].getStatus(s.t.Context())
		if err != nil {
			return err
		}
		if !isExpected(status) {
			return fmt.Errorf("%d nodes, problems: %q", len(status.Nodes), status.Problems)
		}
		return nil
	})
}

func (s *simulation) waitUntilHealthy() {
	s.replaceHardware()
	s.waitForStatus("the cluster is healthy", func(status *admin.Status) bool {
		return status.Healthy && len(status.Nodes) == len(s.cluster.machines)
	})
	s.clearReboots()
}

// clearReboots requires that every shard serves. Earlier reboots then justify no further `tyto recover`.
func (s *simulation) clearReboots() {
	for _, target := range s.cluster.machines {
		target.hasRebooted = false
	}
}

// listGateways returns the machines that must serve once the faults have stopped.
func (s *simulation) listGateways() []*machine {
	return slices.DeleteFunc(s.cluster.listOthers(s.lostMachines), func(candidate *machine) bool { return candidate.hasRefusedStart })
}

// checkProgress requires every gateway that is up to write to, read from and list every bucket.
func (s *simulation) checkProgress(timeout time.Duration) {
	ctx := s.t.Context()
	gateways := s.listGateways()
	s.waitUntil("every gateway serves requests", timeout, func() error {
		var group errgroup.Group
		for _, gateway := range gateways {
			random := forkRandom(s.random)
			group.Go(func() (err error) {
				for _, bucket := range buckets {
					key := bucket + "/progress/" + gateway.name
					err = cmp.Or(err, s.workload.put(ctx, gateway, random, history.Request{Key: key}),
						s.workload.get(ctx, gateway, key, 0), s.workload.list(ctx, gateway, bucket+"/", "", 1000))
					if err != nil {
						return fmt.Errorf("%s: %w", key, err)
					}
				}
				return nil
			})
		}
		return group.Wait()
	})
}

// readEverything adds a read of every key to the history, whose check then proves durability.
func (s *simulation) readEverything() {
	keys := s.workload.listWrittenKeys()
	require.NotEmpty(s.t, keys)
	gateways := s.listGateways()
	s.waitUntil("every key is readable", progressTimeout, func() error {
		var group errgroup.Group
		for _, key := range keys {
			gateway := pick(s.random, gateways...)
			group.Go(func() error {
				if err := s.workload.get(s.t.Context(), gateway, key, 0); err != nil {
					return fmt.Errorf("%s through %s: %w", key, gateway.name, err)
				}
				return nil
			})
		}
		return group.Wait()
	})
	s.readEveryVersion()
}

// summarize shows what the run has exercised.
func (s *simulation) summarize(operations []history.Operation) string {
	outcomeCounts := map[history.Outcome]int{}
	for _, operation := range operations {
		outcomeCounts[operation.Response.Outcome]++
	}
	var counters []string
	sums := s.cluster.sumCounters()
	for _, name := range slices.Sorted(maps.Keys(sums)) {
		if sums[name] > 0 {
			counters = append(counters, fmt.Sprintf("%s=%.0f", strings.TrimSuffix(strings.TrimPrefix(name, "tyto_"), "_total"), sums[name]))
		}
	}
	return fmt.Sprintf("%+v, %s, failover: %v, virtual time: %v, outcomes: %v\ncounters: %s",
		s.cluster.settings, s.describePlan(), s.failoverLatency.Round(time.Millisecond), s.duration.Round(time.Second), outcomeCounts, strings.Join(counters, " "))
}
