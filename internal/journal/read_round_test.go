package journal_test

import (
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
	"github.com/tyto-store/tyto/internal/rpc"
)

const scriptBootID = 10

// roundScript is a script whose subject leads, and whose peers hold its read probes.
type roundScript struct {
	*script
	term uint64
	// probes has the reply functions of each peer's unanswered probes, oldest first. script.mutex guards it.
	probes map[int][]func(isConfirmed bool)
}

func runRoundScript(t *testing.T, body func(*testing.T, *roundScript)) {
	runScript(t, func(t *testing.T, base *script) {
		s := &roundScript{script: base, probes: make(map[int][]func(bool))}
		s.term = s.elect(time.Hour)
		s.acknowledgeLog(s.term)
		heartbeat := s.waitFor(0, matchType(raftpb.MsgHeartbeat))
		for peer, transport := range s.transports {
			journal.ReadRoundMethod.HandleInline(transport, func(_ rpc.Peer, _ *journal.ReadRoundRequest, reply func(*journal.ReadRoundResponse, error)) {
				s.mutex.Lock()
				defer s.mutex.Unlock()
				s.probes[peer] = append(s.probes[peer], func(isConfirmed bool) { reply(&journal.ReadRoundResponse{IsConfirmed: []bool{isConfirmed}}, nil) })
			})
			s.send(peer, makeMessage(raftpb.MsgHeartbeatResp, &message{Term: s.term, Round: heartbeat.Round, BootId: scriptBootID}))
		}
		s.acknowledgeHeartbeat()
		body(t, s)
	})
}

// startRead returns once every peer has a probe for the read.
func (s *roundScript) startRead() <-chan error {
	outcomes := make(chan error, 1)
	go func() {
		_, err := read(s.subject.Store.Replica(1), journal.ReadQuorum, "key")
		outcomes <- err
	}()
	time.Sleep(10 * time.Millisecond)
	return outcomes
}

// answerProbes answers the oldest probe of each of peers.
func (s *roundScript) answerProbes(isConfirmed bool, peers ...int) {
	s.mutex.Lock()
	for _, peer := range peers {
		if assert.NotEmpty(s.test, s.probes[peer], "peer %d has no probe", peer) {
			s.probes[peer][0](isConfirmed)
			s.probes[peer] = s.probes[peer][1:]
		}
	}
	s.mutex.Unlock()
	time.Sleep(time.Millisecond)
}

func TestQ1ReadRoundNeedsAMajoritySentAfterTheRead(t *testing.T) {
	runRoundScript(t, func(t *testing.T, s *roundScript) {
		first, second := s.startRead(), s.startRead()
		s.answerProbes(true, 0, 1, 2)
		require.Empty(t, first)
		s.answerProbes(true, 3)
		require.NoError(t, <-first)
		require.Empty(t, second)
		s.answerProbes(true, 0, 1, 2, 3)
		require.NoError(t, <-second)
	})
}

func TestI3ReadRoundIsNotConfirmedByAnEarlierBoot(t *testing.T) {
	runRoundScript(t, func(t *testing.T, s *roundScript) {
		outcomes := s.startRead()
		s.answerProbes(true, 0, 1, 2)
		laterBootIDs := map[uint64]uint64{s.peers[0].StoreID: scriptBootID + 1}
		s.send(3, makeMessage(raftpb.MsgHeartbeatResp, &message{Term: s.term, BootId: scriptBootID, BootIds: laterBootIDs}))
		s.answerProbes(true, 3)
		require.Empty(t, outcomes)
		s.acknowledgeHeartbeat()
		require.NoError(t, <-outcomes)
	})
}

func TestHeartbeatsConfirmAReadThatTheVotersRefuse(t *testing.T) {
	runRoundScript(t, func(t *testing.T, s *roundScript) {
		outcomes := s.startRead()
		s.answerProbes(false, 0, 1, 2, 3, 4)
		require.Empty(t, outcomes)
		start := time.Now()
		s.acknowledgeHeartbeat()
		require.NoError(t, <-outcomes)
		require.Less(t, time.Since(start), 50*time.Millisecond)
	})
}

func TestConfirmationsThatWaitForHeartbeatsAreBounded(t *testing.T) {
	runScript(t, func(t *testing.T, s *script) {
		term, outcomes := s.elect(time.Hour), make(chan error, journal.MaxRoundWaiters+1)
		for range cap(outcomes) {
			s.subject.Store.Replica(1).ConfirmLeadership(term, func(err error) { outcomes <- err })
		}
		require.ErrorIs(t, <-outcomes, journal.ErrOverloaded)
		require.Empty(t, outcomes)
	})
}

// followerScript is a script whose subject follows peer 0 in term 2.
type followerScript struct {
	*script
	bootID uint64
}

// sendHeartbeat confirms the boot IDs whose digest is given, and returns the response.
func (s *followerScript) sendHeartbeat(digest uint64) *message {
	s.send(0, makeMessage(raftpb.MsgHeartbeat, &message{Term: 2, Round: time.Now().UnixNano(), BootIdsDigest: digest}))
	return s.take(0, matchType(raftpb.MsgHeartbeatResp))
}

func (s *followerScript) isConfirmed(peer int, term, bootID uint64) bool {
	response, err := journal.ReadRoundMethod.Call(s.test.Context(), s.transports[peer], s.subject.Name, &journal.ReadRoundRequest{
		FromStore: s.peers[peer].StoreID, ToStore: s.subject.StoreID, Items: []*journal.ReadRoundItem{{ShardId: 1, Term: term, BootId: bootID}},
	})
	require.NoError(s.test, err)
	return response.IsConfirmed[0]
}

func runFollowerScript(t *testing.T, body func(*testing.T, *followerScript)) {
	runScript(t, func(t *testing.T, base *script) {
		s := &followerScript{script: base}
		s.report(1, 1, 1, 1, 1, 1)
		s.bootID = s.sendHeartbeat(0).BootId
		require.True(t, s.isConfirmed(0, 2, s.bootID))
		body(t, s)
	})
}

func TestQ1FollowerConfirmsOnlyItsLeader(t *testing.T) {
	for name, change := range map[string]func(*testing.T, *followerScript){
		"vote": func(t *testing.T, s *followerScript) {
			time.Sleep(time.Second)
			require.True(t, s.isVoteGranted(3, 1))
		},
		"later leader": func(_ *testing.T, s *followerScript) {
			s.send(1, makeMessage(raftpb.MsgApp, &message{Term: 3, LogTerm: 1, Index: 1}))
		},
		"fence":        func(t *testing.T, s *followerScript) { require.NoError(t, s.subject.Store.AddFence(1)) },
		"supersession": func(_ *testing.T, s *followerScript) { s.subject.Store.NoteSuperseded(1) },
		"later boot of its store": func(_ *testing.T, s *followerScript) {
			s.send(1, &message{Kind: journal.Kind_KIND_POLL, BootId: scriptBootID, BootIds: map[uint64]uint64{s.subject.StoreID: s.bootID + 1}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runFollowerScript(t, func(t *testing.T, s *followerScript) {
				require.False(t, s.isConfirmed(1, 2, s.bootID) || s.isConfirmed(0, 1, s.bootID) || s.isConfirmed(0, 2, s.bootID-1))
				change(t, s)
				s.sendHeartbeat(0)
				require.False(t, s.isConfirmed(0, 2, s.bootID))
			})
		})
	}
}

func TestI3FollowerConfirmsNoReadRoundUntilTheLeaderHasItsBootIDs(t *testing.T) {
	runFollowerScript(t, func(t *testing.T, s *followerScript) {
		s.send(1, &message{Kind: journal.Kind_KIND_POLL, BootId: scriptBootID})
		require.False(t, s.isConfirmed(0, 2, s.bootID))
		require.Equal(t, []uint64{scriptBootID}, slices.Collect(maps.Values(s.sendHeartbeat(0).BootIds)))
		require.False(t, s.isConfirmed(0, 2, s.bootID))
		s.sendHeartbeat(scriptBootID)
		require.True(t, s.isConfirmed(0, 2, s.bootID))
	})
}

func TestReadRoundsAreSharedAndAvoidPausedVoters(t *testing.T) {
	registry := prometheus.NewRegistry()
	addRegistry := func(node *journaltest.Node, config *journal.Config) {
		config.Registerer = prometheus.WrapRegistererWith(prometheus.Labels{"node": node.Name}, registry)
	}
	runCluster(t, journaltest.Config{Configure: addRegistry}, func(t *testing.T, c *testCluster) {
		const oneWayDelay, readerCount, readCount = 100 * time.Microsecond, 8, 50
		c.Network.SetDefaultConditions(rpc.Conditions{Delay: oneWayDelay})
		c.put(1, "key", "value")
		time.Sleep(time.Second)
		leader := c.WaitForLeader(1)
		countProbes := func() float64 { return sumCounters(t, registry)["tyto_journal_read_probes_total"] }
		timeRead := func() time.Duration {
			start := time.Now()
			value, err := read(leader.Store.Replica(1), journal.ReadQuorum, "key")
			assert.NoError(t, err)
			assert.Equal(t, "value", value)
			return time.Since(start)
		}
		timeRead()
		before := countProbes()
		for range readCount {
			require.Equal(t, 2*oneWayDelay, timeRead(), "a single client waits only for its own round")
		}
		require.InDelta(t, 4*readCount, countProbes()-before, 8)

		for _, paused := range c.listOthers(leader)[:4] {
			c.Network.SetPaused(paused.Name, true)
		}
		before = countProbes()
		var group sync.WaitGroup
		for reader := range readerCount {
			group.Go(func() {
				time.Sleep(time.Duration(reader) * 10 * time.Microsecond)
				for range readCount {
					assert.Less(t, timeRead(), 3*time.Millisecond)
				}
			})
		}
		group.Wait()
		require.Less(t, countProbes()-before, float64(readerCount*readCount))
	})
}

func TestOneSilentVoterDelaysNoRoundOverALongLink(t *testing.T) {
	runCluster(t, journaltest.Config{}, func(t *testing.T, c *testCluster) {
		const oneWayDelay = time.Millisecond
		c.Network.SetDefaultConditions(rpc.Conditions{Delay: oneWayDelay})
		c.put(1, "key", "value")
		time.Sleep(time.Second)
		leader := c.WaitForLeader(1)
		timeRead := func() time.Duration {
			start := time.Now()
			_, err := read(leader.Store.Replica(1), journal.ReadQuorum, "key")
			require.NoError(t, err)
			return time.Since(start)
		}
		for _, voter := range c.listOthers(leader) {
			for range 20 {
				timeRead()
			}
			c.Network.SetBlocked(leader.Name, voter.Name, true)
			require.Equal(t, 2*oneWayDelay, timeRead(), "without %s", voter.Name)
			c.Network.Heal()
		}
	})
}
