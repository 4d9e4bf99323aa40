package simulation

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/topology"
)

// scheduleRebuild leaves some shards five rebooted voters, which cannot elect a leader. An operator repeats
// `tyto recover`, and the missing machines return before, during or after the rebuild.
func (s *simulation) scheduleRebuild(start time.Duration) {
	s.schedule(start, func() {
		absent := s.cluster.listZone(pick(s.random, zones...))
		absent = append(absent, pick(s.random, slices.DeleteFunc(s.cluster.listOthers(absent), func(other *machine) bool { return len(other.disks) == 0 })...))
		survivors := s.cluster.listOthers(absent)
		// Machines that are only cut off take part at once when they return, without the wait of a restart.
		absence := s.pickFault("power loss", "pause")
		if absence.name == "power loss" {
			s.lostMachines = absent
		}
		endAbsence := s.startFault(absence, absent)
		s.startFault(s.pickFault("power loss"), survivors)()

		// Most faults of a survivor postpone the rebuild, so some seeds spare the survivors until after the return.
		drawFault := s.drawFault
		if s.random.IntN(3) != 0 {
			s.drawFault = func() (fault, []*machine) { return pick(s.random, s.enabledFaults...), shuffle(s.random, absent)[:1] }
		}
		ctx, stopOperator := context.WithCancel(s.clientContext)
		s.workload.startClient(ctx, s.random, time.Second, func(random *rand.Rand) { s.runRecover(s.clientContext, pick(random, survivors...)) })
		returnMachines := sync.OnceFunc(func() {
			s.scheduleAfter(4*time.Second, func() { s.drawFault = drawFault })
			endAbsence()
			s.startLostMachines()
			s.scheduleAfter(2*time.Second, stopOperator)
			s.extendFaultPhase(6 * time.Second)
		})
		firstShard := topology.RootShardID + topology.ShardID(s.random.IntN(len(metadata.InitialSplitKeys())+1))
		s.scheduleAfter(journal.LostShardDelay+drawDuration(s.random, 0, 12*time.Second), returnMachines)
		s.watchForRebuild(ctx, firstShard, func(origin *machine) {
			s.scheduleAfter(drawDuration(s.random, 0, pick(s.random, 10*time.Millisecond, 2*time.Second)), returnMachines)
			// The shards are small, so only a fault makes their rebuild last as long as that of a large one.
			chosen := s.pickFault("pause", "partition", "block sending", "partition from some", "power loss")
			s.scheduleAfter(drawDuration(s.random, 3*time.Second, 10*time.Second), s.startFault(chosen, []*machine{origin}))
		})
	})
	s.finishDamage = s.finishRebuild
}

// watchForRebuild calls onRebuild with the first machine that has a rebuilt replica of firstShard or of a
// shard with a higher ID, unless ctx ends before.
func (s *simulation) watchForRebuild(ctx context.Context, firstShard topology.ShardID, onRebuild func(origin *machine)) {
	var origin *machine
	s.cluster.visitReplicas(func(owner *machine, replica *journal.Replica) {
		if replica.ShardID() >= firstShard && replica.Shard().GetGeneration() >= journal.RebuildGenerationStep {
			origin = owner
		}
	})
	if origin != nil {
		onRebuild(origin)
	} else if ctx.Err() == nil {
		s.scheduleAfter(2*s.cluster.settings.NetworkDelay, func() { s.watchForRebuild(ctx, firstShard, onRebuild) })
	}
}

// finishRebuild repeats the command, which a fault may have interrupted, while a shard has no leader.
func (s *simulation) finishRebuild() {
	s.waitForLeaders(func(gateway *machine, _ error) { s.runRecover(s.t.Context(), gateway) })
}

// waitForLeaders calls onOutage after each status that fails or has a shard without a leader.
func (s *simulation) waitForLeaders(onOutage func(gateway *machine, err error)) {
	s.waitUntil("every shard has a leader", healthTimeout, func() error {
		gateway := pick(s.random, s.cluster.listOthers(s.lostMachines)...)
		status, err := gateway.getStatus(s.t.Context())
		if err == nil && slices.ContainsFunc(status.Shards, func(shard admin.ShardStatus) bool { return shard.Leader == "" }) {
			err = errors.New(strings.Join(status.Problems, "; "))
		}
		if err != nil {
			onOutage(gateway, err)
		}
		return err
	})
}

// recoverAfterReboots gives the shards progressTimeout to elect leaders unattended. It then runs `tyto recover`
// if each lost shard needs an operator, and otherwise fails the test. It returns the remainder of progressTimeout.
func (s *simulation) recoverAfterReboots() time.Duration {
	deadline := time.Now().Add(progressTimeout)
	if slices.ContainsFunc(s.cluster.listOthers(s.lostMachines), func(survivor *machine) bool { return survivor.hasRebooted }) {
		s.waitForLeaders(func(_ *machine, err error) {
			if time.Now().Before(deadline) {
				return
			}
			gateway, lost := s.listLostShards()
			if len(lost) == 0 || slices.ContainsFunc(lost, s.mustRecoverUnattended) {
				s.cluster.logState()
				s.t.Fatalf("shards without a leader have not recovered unattended within %v: %v; tyto recover lists %+v", progressTimeout, err, lost)
			}
			s.runRecover(s.t.Context(), gateway)
			deadline = time.Now().Add(progressTimeout)
		})
	}
	return time.Until(deadline)
}

// listLostShards runs plain `tyto recover` on the first machine that accepts it. One without a saved map cannot
// join while the root shard is lost, and refuses.
func (s *simulation) listLostShards() (gateway *machine, lost []admin.LostShard) {
	for _, gateway = range s.cluster.listOthers(s.lostMachines) {
		if json.Unmarshal(s.callRecover(s.t.Context(), gateway, `{}`), &lost) == nil {
			return gateway, lost
		}
	}
	return nil, nil
}

// mustRecoverUnattended is false only if two or more voters of shard are absent, and the voters that have
// neither rebooted nor been rolled back are no majority (I3).
func (s *simulation) mustRecoverUnattended(shard admin.LostShard) bool {
	withoutProof := s.cluster.listMachines(func(voter *machine) bool {
		return voter.hasRebooted && slices.Contains(shard.Survivors, voter.name) || slices.Contains(shard.RolledBackSurvivors, voter.name)
	})
	return len(shard.AbsentVoters) < 2 || 2*(len(shard.AbsentVoters)+len(withoutProof)) < shard.VoterCount
}

// runRecover runs `tyto recover --confirm --assume-intact-disks`. It never accepts data loss.
func (s *simulation) runRecover(ctx context.Context, gateway *machine) {
	s.callRecover(ctx, gateway, `{"confirm": true, "assume_intact_disks": true}`)
}

// callRecover calls the handler of `tyto recover` with options in JSON. It returns the response body, or nil if gateway is down.
func (s *simulation) callRecover(ctx context.Context, gateway *machine, options string) []byte {
	return s.callAdmin(ctx, gateway, "recover", options)
}

// callAdmin returns nil if gateway is down.
func (s *simulation) callAdmin(ctx context.Context, gateway *machine, command, options string) []byte {
	running := gateway.process.Load()
	if running == nil {
		return nil
	}
	request, response := httptest.NewRequestWithContext(ctx, http.MethodPost, "/v1/"+command, strings.NewReader(options)), httptest.NewRecorder()
	request.SetBasicAuth(admin.UserName, admin.DerivePassword(joinToken))
	admin.NewHandler(admin.Config{Backend: running.node, Token: joinToken}).ServeHTTP(response, request)
	s.cluster.logger.Warn("OPERATOR tyto "+command, "machine", gateway.name, "options", options, "status", response.Code, "response", response.Body.String())
	return response.Body.Bytes()
}
