package journal

import (
	"context"
	"math"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

const surveyTimeout = 2 * time.Second

// SurveyNodes asks the store of each node for its state. The response of a node that does not answer is nil.
func SurveyNodes(ctx context.Context, transport *rpc.Transport, view *topology.View, nodes []*topology.Node) []*SurveyResponse {
	return sendSurveys(ctx, transport, view, nodes, &SurveyRequest{})
}

func sendSurveys(ctx context.Context, transport *rpc.Transport, view *topology.View, nodes []*topology.Node, request *SurveyRequest) []*SurveyResponse {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	responses := make([]*SurveyResponse, len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		calls.Go(func() {
			responses[index], _ = surveyMethod.CallNode(ctx, transport, node.Id, view.GetAddress(node.Id), request)
		})
	}
	calls.Wait()
	return responses
}

func (s *Store) handleSurvey(_ context.Context, _ rpc.Peer, request *SurveyRequest) (*SurveyResponse, error) {
	response := &SurveyResponse{Store: s.ID(), SupportsFences: true}
	isRunning := s.update(func() {
		response.IsPassive = s.now < s.getRecoveryStart()
		if s.marker.failure != nil {
			response.MarkerFailure = s.marker.failure.Error()
		}
		for _, g := range s.groups {
			g.addToSurvey(response, request.IsPlanning)
		}
		if request.IsPlanning {
			response.MergedShards = s.listMergedShards()
		}
		for shard := range s.fences {
			response.Fences = append(response.Fences, s.listPendingFences(shard)...)
		}
	})
	if !isRunning {
		return nil, s.Err()
	}
	return response, nil
}

func (s *Store) listMergedShards() (shards []topology.ShardID) {
	for shard, generation := range s.tombstones {
		if generation == math.MaxUint64 {
			shards = append(shards, shard)
		}
	}
	return shards
}

func (g *group) addToSurvey(response *SurveyResponse, isPlanning bool) {
	if g.state.AppliedIndex == 0 || !g.isMember() {
		return
	}
	last := g.log.getLast()
	survey := &ReplicaSurvey{State: g.state, Term: g.log.term, LastTerm: last.term, LastIndex: last.index, IsDiverged: g.divergence.isKnown()}
	// A fenced replica ignores the reports that would confirm its marker.
	survey.IsRestored = g.isRestored() || g.recovery.canConfirmMarkers() && g.store.isFenced(g.state)
	survey.IsRolledBack = g.recovery.isRolledBack && !survey.IsRestored
	if !response.IsPassive && !g.store.isFenced(g.state) && !g.areRivalsExcluded() {
		survey.PossibleRivals = g.listPossibleRivalStores()
	}
	if g.state.AppliedIndex > last.index { // The log is not yet aligned with a snapshot or a rebuild.
		survey.LastTerm, survey.LastIndex = g.state.AppliedTerm, g.state.AppliedIndex
	}
	if g.leadership == nil {
		survey.LeaderlessNanoseconds = int64(max(1, g.store.now.Sub(g.election.lastMessageTime)))
	}
	if isPlanning {
		survey.Projected, survey.IsSuperseded = g.projectLog(), g.isDurablySuperseded()
	}
	response.Replicas = append(response.Replicas, survey)
}

// projectLog returns ReplicaSurvey.Projected. A rebuild applies the whole log, so its plan needs the resulting ranges.
func (g *group) projectLog() (projected []*ShardState) {
	for index := g.state.AppliedIndex + 1; index <= g.log.getLast().index; index++ {
		slot := g.log.getSlot(index)
		if slot == nil || holdsCommands(slot.entry) {
			continue
		}
		if projected == nil {
			projected = []*ShardState{g.state.CloneVT()}
		}
		if child := projected[0].projectEntry(slot.entry); child != nil {
			projected = append(projected, child)
		}
	}
	return projected
}

// projectEntry changes the descriptor and the boundaries of s as the worker would, and returns the new shard of a split.
// It ignores an invalid entry, on which the rebuild fails.
func (s *ShardState) projectEntry(entry *raftpb.Entry) (child *ShardState) {
	change, split, merge := &raftpb.ConfChangeV2{}, &SplitCommand{}, &MergeCommand{}
	switch {
	case s.IsFrozen:
	case entry.GetType() == raftpb.EntryConfChangeV2:
		if proto.Unmarshal(entry.Data, change) == nil {
			s.changeMembers(change)
		}
	case entry.Data[0] == freezeEntry:
		s.IsFrozen = true
	case entry.Data[0] == splitEntry && split.UnmarshalVT(entry.Data[1:]) == nil:
		return s.splitRange(split)
	case entry.Data[0] == mergeEntry && merge.UnmarshalVTUnsafe(entry.Data[1:]) == nil:
		s.absorbRange(merge.Right)
	}
	return nil
}
