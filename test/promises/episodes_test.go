package promises_test

import (
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/devcluster"
	"github.com/tyto-store/tyto/internal/history"
	"github.com/tyto-store/tyto/test/clustertest"
)

const (
	// errorDeadline is the documented time within which a request without a majority fails.
	errorDeadline = 5 * time.Second
	// leaseLimit exceeds every lease. Until its lease ends, a node that is cut off may answer reads.
	leaseLimit = 2 * time.Second
	// detectionLimit exceeds the time after which the cluster treats a silent node as down.
	detectionLimit = 5 * time.Second
	// errorFreeCount consecutive requests must succeed for service to count as restored.
	errorFreeCount = 200
	// minDurationForLongEpisode is the least -duration with which rounds draw the episode that takes minutes.
	minDurationForLongEpisode = 10 * time.Minute
)

type episode struct {
	name string
	run  func()
}

// drawEpisodes returns the episodes of one round, all but the last in random order.
func (s *scenario) drawEpisodes() []episode {
	episodes := []episode{
		{"zone outage", s.runZoneOutage}, {"majority loss", s.runMajorityLoss}, {"slow disks", s.runSlowDisks},
		{"slow journals", s.runSlowJournals}, {"corruption", s.runCorruption}, {"lost replies", s.runLostReplies},
		{"overlap", s.runOverlappingFaults}, {"overlap", s.runOverlappingFaults}, {"cluster crash", s.runClusterCrash},
		{"stopped clocks", s.runStoppedClocks},
	}
	alternatives := []episode{{"lagging zone", s.runLaggingZone}, {"rebuild", s.runRebuildDuringReturn}}
	long := episode{"full journals", s.runFullJournals}
	last := episode{"rebuild of restored voters", s.runRebuildOfRestoredVoters}
	if *episodesFlag != "" {
		pattern, err := regexp.Compile(*episodesFlag)
		require.NoError(s.t, err)
		episodes = slices.DeleteFunc(append(slices.Concat(episodes, alternatives), long, last), func(candidate episode) bool { return !pattern.MatchString(candidate.name) })
		require.NotEmpty(s.t, episodes, "no episode matches -episodes=%q", pattern)
		return shuffle(s.random, episodes)
	}
	episodes = append(episodes, draw(s.random, alternatives))
	if s.random.IntN(4) == 0 && *durationFlag >= minDurationForLongEpisode {
		episodes = append(episodes, long)
	}
	return append(shuffle(s.random, episodes), last)
}

// runZoneOutage takes out a zone and one disk elsewhere, and expects service without errors.
func (s *scenario) runZoneOutage() {
	survivors := s.cluster.GetOtherNodes(s.lossZone)
	s.waitForVoters()
	s.stopNodes(s.lossZone)
	s.keepFaults(0, time.Second)
	s.injectDiskFault(admin.FaultFailDisk, s.lossDisk)
	since := time.Now()
	s.waitForService(survivors)
	s.auditCopies()
	s.recreateBucket(draw(s.random, survivors))
	// The leased manifest changes meanwhile, so an isolated gateway has something stale to serve.
	s.keepFaults(2*time.Second, 3*time.Second)
	time.Sleep(time.Until(since.Add(detectionLimit)))
	s.waitForService(survivors)
	require.NoError(s.t, s.checkRefusals(s.listIsolatedNodes(), since), promiseErrors)
	// As few as five voters are left, and a restart of one must not stop them for good.
	restarted := draw(s.random, s.cluster.GetOtherNodes(s.lossZone, s.lossDisk.node)).Name
	s.kill(restarted)
	s.heal(restarted)
	s.waitForService(survivors)
}

// waitForService waits until survivors, the nodes outside lossZone, serve new requests without errors.
func (s *scenario) waitForService(survivors []devcluster.Node) {
	since, checkProgress := time.Now(), s.expectProgress(survivors)
	s.waitFor(promiseAvailability, func() error {
		results := slices.DeleteFunc(s.loads[0].GetResults(since), func(result clustertest.Result) bool { return result.Node.Zone == s.lossZone })
		if len(results) < errorFreeCount {
			return fmt.Errorf("%d requests have finished, expected %d", len(results), errorFreeCount)
		}
		for _, result := range results[len(results)-errorFreeCount:] {
			if result.Failure != "" {
				return fmt.Errorf("requests still fail: %v", result)
			}
		}
		return checkProgress()
	})
}

// runMajorityLoss takes out two zones, and expects prompt errors from every node that clients reach.
func (s *scenario) runMajorityLoss() {
	remainingZone := s.drawNode().Zone
	for _, zone := range zones {
		if zone != remainingZone {
			s.stopNodes(zone)
		}
	}
	since, reachable := time.Now(), append(s.listIsolatedNodes(), remainingZone)
	s.waitFor(promiseErrors, func() error {
		if !slices.ContainsFunc(s.loads[0].GetResults(since.Add(leaseLimit)), func(result clustertest.Result) bool {
			return result.Node.Zone == remainingZone && result.Kind == history.Get
		}) {
			return fmt.Errorf("no GET through zone %s has finished", remainingZone)
		}
		return nil
	})
	// A node whose key lease has ended refuses new requests at once, so that GET can overtake requests that are late.
	time.Sleep(time.Until(since.Add(2 * errorDeadline)))
	require.NoError(s.t, s.checkRefusals(reachable, since), promiseErrors)
	require.NoError(s.t, s.checkRequestsInFlight(reachable, since), promiseErrors)
}

// checkRequestsInFlight checks that the requests that targets had received by since have ended within errorDeadline of it.
func (s *scenario) checkRequestsInFlight(targets []string, since time.Time) error {
	for _, result := range s.loads[0].GetResults(since.Add(-errorDeadline)) {
		if clustertest.IsSelected(*result.Node, targets...) && !result.Sent.After(since) && result.Finished.Sub(since) > errorDeadline {
			return fmt.Errorf("expected an answer within %v of the loss of the majority, actual: %v", errorDeadline, result)
		}
	}
	return nil
}

// checkRefusals checks the requests through targets, which have had no majority from since until now.
func (s *scenario) checkRefusals(targets []string, since time.Time) error {
	for _, load := range s.loads {
		for _, result := range load.GetResults(since) {
			if !clustertest.IsSelected(*result.Node, targets...) {
				continue
			}
			mayBeAnswered := result.Kind != history.Put && result.Kind != history.Delete && result.Sent.Before(since.Add(leaseLimit))
			if result.Failure == "" && !mayBeAnswered {
				return fmt.Errorf("expected an error, actual: %v", result)
			}
			// The other loads have large bodies, or connections that a restart has closed.
			isRefused := result.Status == http.StatusServiceUnavailable || result.Failure == "" || result.Failure == "connection"
			if load == s.loads[0] && (!isRefused || result.Finished.Sub(result.Sent) > errorDeadline) {
				return fmt.Errorf("expected 503 within %v, actual: %v", errorDeadline, result)
			}
		}
	}
	return nil
}

// runSlowDisks delays writes to most data disks, so that an early acknowledgment finds them empty.
func (s *scenario) runSlowDisks() {
	fastZone := s.drawNode().Zone
	for _, node := range s.cluster.GetOtherNodes(fastZone) {
		for index := range node.Disks {
			s.cluster.InjectFault(admin.Fault{Action: admin.FaultSlowDisk, Disk: fmt.Sprint(index), DelayMilliseconds: 20 + s.random.IntN(100)}, node.Name)
		}
	}
	s.countFault("slow disks in two zones", "all but "+fastZone)
	for range 5 {
		s.auditCopies()
	}
}

// runSlowJournals delays the journals of two zones, so that a majority must wait for two slow ones.
func (s *scenario) runSlowJournals() {
	s.waitForVoters()
	fastZone := s.drawNode().Zone
	for _, node := range s.cluster.GetOtherNodes(fastZone) {
		if node.JournalDisk != "" {
			s.cluster.InjectFault(admin.Fault{Action: admin.FaultSlowDisk, Disk: admin.JournalDisk, DelayMilliseconds: 20 + s.random.IntN(60)}, node.Name)
		}
	}
	s.countFault("slow journals in two zones", "all but "+fastZone)
	for range 3 {
		s.auditCopies()
	}
}

// runCorruption damages every data disk of lossZone, whose gateways prefer those replicas.
func (s *scenario) runCorruption() {
	for _, disk := range s.listLossDisks() {
		if disk.disk != admin.JournalDisk {
			s.injectDiskFault(admin.FaultCorruptDisk, disk)
		}
	}
	// The restart empties the zone's caches.
	s.kill(s.lossZone)
	s.heal(s.lossZone)
	s.waitFor(promiseRecovery, s.expectProgress(s.nodes))
	s.keepFaults(time.Second, 2*time.Second)
}

// runLostReplies briefly cuts off one zone from all replies while its commits are in flight, so that its
// gateways retry writes that have taken effect. Slow journals keep more commits in flight.
func (s *scenario) runLostReplies() {
	for _, zone := range zones {
		for _, disk := range s.listDisks(devcluster.AllNodes) {
			if disk.disk == admin.JournalDisk {
				s.inject(admin.Fault{Action: admin.FaultSlowDisk, Disk: disk.disk, DelayMilliseconds: 40}, disk.node)
			}
		}
		s.keepFaults(300*time.Millisecond, 500*time.Millisecond)
		s.countFault("one-way partition", "to "+zone)
		s.block(devcluster.AllNodes, zone)
		s.keepFaults(1200*time.Millisecond, 1600*time.Millisecond)
		s.healAll()
		s.waitFor(promiseRecovery, s.expectProgress(s.nodes))
	}
}

// runOverlappingFaults starts and ends random faults. They may exceed what the cluster can serve
// through, so only the answers are checked.
func (s *scenario) runOverlappingFaults() {
	faults := []func(){
		func() { s.stopNodes(s.drawNode().Name) },
		func() { s.stopNodes(s.drawLeader()) },
		func() { s.stopNodes(s.drawLeader()) },
		func() { s.stopNodes(s.drawNode().Zone) },
		func() { s.terminate(s.drawLeader()) },
		s.partitionOneWay,
		s.partitionPartially,
		s.stepClock,
		s.stopClocks,
		func() { s.injectDiskFault(admin.FaultSlowDisk, s.drawDisk(zones...)) },
		func() { s.injectDiskFault(admin.FaultFillDisk, s.drawDisk(zones...)) },
		func() { s.injectDiskFault(admin.FaultFailDisk, s.drawLossDisk()) },
		func() { s.injectDiskFault(admin.FaultCorruptDisk, s.drawLossDisk()) },
		func() { s.replaceDisk(s.drawLossDisk()) },
		func() { s.rollBackDisk(s.drawLossDisk()) },
	}
	for range 5 {
		draw(s.random, faults)()
		s.keepFaults(50*time.Millisecond, 1500*time.Millisecond)
		if s.random.IntN(2) == 0 {
			s.heal(s.drawNode().Zone)
		}
	}
}

// runClusterCrash crashes every node at once, and reads everything back before lossZone returns.
// Neither a cache nor a repair can hide a missing copy.
func (s *scenario) runClusterCrash() {
	s.waitForVoters()
	s.kill(devcluster.AllNodes)
	for _, load := range s.loads {
		load.Stop()
	}
	s.replaceDisk(s.lossDisk)
	// A crash of the processes must recover unattended. A reboot of the machines needs an operator.
	isReboot := s.random.IntN(3) == 0
	if isReboot {
		s.reboot(devcluster.AllNodes)
	}
	for _, node := range s.cluster.GetOtherNodes(s.lossZone) {
		s.heal(node.Name)
	}
	if isReboot {
		s.recoverShards()
	}
	for _, load := range s.loads {
		s.checkSurvival(load)
		load.Resume()
	}
	damage := draw(s.random, []func(diskReference){s.replaceDisk, s.rollBackDisk})
	for _, disk := range s.listDisks(s.lossZone) {
		damage(disk)
	}
}

// reboot makes the next start of target, which is down, that of a machine that has lost its memory.
func (s *scenario) reboot(target string) {
	s.countFault("reboot", target)
	s.cluster.DropMarkers(target)
}

// recoverShards does what an operator must do when the machines have rebooted and several voters are absent.
// It never accepts data loss.
func (s *scenario) recoverShards() {
	s.countFault("tyto recover", "without zone "+s.lossZone)
	s.mayLackVoters = true
	client := s.cluster.GetAdminClient(s.cluster.GetOtherNodes(s.lossZone)[0])
	s.waitFor(promiseSurvival, func() error {
		recovery, err := client.Recover(s.t.Context(), admin.RecoverOptions{Confirm: true, AssumeIntactDisks: true})
		if err != nil {
			return err
		}
		status, err := client.GetStatus(s.t.Context())
		if err != nil || slices.ContainsFunc(status.Shards, func(shard admin.ShardStatus) bool { return shard.Leader == "" }) {
			return errors.Join(fmt.Errorf("some shards have no leader; recovery reports %+v", recovery), err)
		}
		return nil
	})
}
