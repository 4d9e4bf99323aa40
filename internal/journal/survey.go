package journal

import (
	"context"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

const surveyTimeout = 2 * time.Second

// SurveyNodes asks the store of each node for its state. The response of a node that does not answer is nil.
func SurveyNodes(ctx context.Context, transport *rpc.Transport, view *topology.View, nodes []*topology.Node) []*SurveyResponse {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	responses := make([]*SurveyResponse, len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		calls.Go(func() {
			responses[index], _ = surveyMethod.CallNode(ctx, transport, node.Id, view.GetAddress(node.Id), &rpc.Empty{})
		})
	}
	calls.Wait()
	return responses
}

func (s *Store) handleSurvey(context.Context, rpc.Peer, *rpc.Empty) (*SurveyResponse, error) {
	response := &SurveyResponse{Store: s.ID(), SupportsFences: true}
	isRunning := s.update(func() {
		response.IsPassive = s.now < s.getRecoveryStart()
		if s.marker.failure != nil {
			response.MarkerFailure = s.marker.failure.Error()
		}
		for _, g := range s.groups {
			g.addToSurvey(response)
			response.IsAwaitingReactivation = response.IsAwaitingReactivation || g.isAwaitingReactivation()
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

func (g *group) addToSurvey(response *SurveyResponse) {
	if g.state.AppliedIndex == 0 || !g.isMember() {
		return
	}
	last := g.log.getLast()
	survey := &ReplicaSurvey{State: g.state, Term: g.log.term, LastTerm: last.term, LastIndex: last.index, IsDiverged: g.divergence.isKnown()}
	// A fenced replica ignores the reports that would confirm its marker.
	survey.IsRestored = g.isRestored() || g.recovery.canConfirmMarkers() && g.store.isFenced(g.state)
	survey.IsRolledBack = g.recovery.isRolledBack && !survey.IsRestored
	if g.state.AppliedIndex > last.index { // The log is not yet aligned with a snapshot or a rebuild.
		survey.LastTerm, survey.LastIndex = g.state.AppliedTerm, g.state.AppliedIndex
	}
	if g.leadership == nil {
		survey.LeaderlessNanoseconds = int64(max(1, g.store.now.Sub(g.election.lastHeard)))
	}
	response.Replicas = append(response.Replicas, survey)
}
