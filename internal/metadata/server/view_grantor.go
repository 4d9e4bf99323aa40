package server

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/topology"
	"github.com/tyto-store/tyto/internal/views"
)

const (
	// groupCheckInterval is how often a leader compares the logged groups with the planned ones.
	groupCheckInterval = 250 * time.Millisecond
	// closureTimeout bounds one attempt to close views.
	closureTimeout = time.Second
)

// viewService is what the terms of a node share in order to grant and end leases in views (package views).
type viewService struct {
	server *Server
	// isEnabled is false if the node grants no lease in a view. It still ends those of earlier leaders.
	isEnabled    bool
	witness      *views.Witness
	planner      *views.Planner
	closer       *views.Closer
	logger       *slog.Logger
	closureCount prometheus.Counter
}

func newViewService(server *Server, config Config) *viewService {
	logger := config.Logger
	if logger == nil {
		logger = slog.New(slog.DiscardHandler)
	}
	return &viewService{
		server: server, isEnabled: config.Coherence == coherence.ModeViews, logger: logger,
		witness: views.NewWitness(config.Transport, config.View.SelfID()), planner: views.NewPlanner(config.View), closer: views.NewCloser(config.Transport, config.View),
		closureCount: metadata.NewCoherenceCounter(config.Registerer, "view_closures_total", "Attempts of this node to close views, as a leader."),
	}
}

// GetWitness returns the node's witness, for its gateway.
func (s *Server) GetWitness() *views.Witness { return s.views.witness }

// listPlannedGroups returns the sorted groups to which the node may give leases.
func (v *viewService) listPlannedGroups() (groups []views.Group) {
	if v.isEnabled {
		groups, _ = v.planner.GetGroups()
	}
	return groups
}

// closeViews makes one attempt, and returns the groups that it has not closed.
func (v *viewService) closeViews(ctx context.Context, groups []views.Group) []views.Group {
	if len(groups) == 0 {
		return nil
	}
	v.closureCount.Inc()
	ctx, cancel := context.WithTimeout(ctx, closureTimeout)
	defer cancel()
	return v.closer.CloseViews(ctx, groups)
}

func (s *localShard) listLoggedGroups() []views.Group {
	return s.GetWitnessGroups().ListOpenGroups(s.replica.ShardID(), s.server.view.GetIncarnation())
}

// InheritViews implements journal.ViewCloser (V4).
func (s *localShard) InheritViews(succession journal.Succession) func(context.Context) {
	service, logged := s.server.views, s.listLoggedGroups()
	if len(logged) > 0 {
		// Without reads too: a group must leave the log before all its witnesses have failed.
		go func() { s.server.gate.getTerm(termID{s.replica.ShardID(), succession.Term}).maintainGroups() }()
	}
	mayLackGroups := succession.HasTermGap && service.isEnabled
	if succession.AreLeasesRevoked || len(logged) == 0 && !mayLackGroups {
		return nil
	}
	return func(ctx context.Context) {
		groups := logged
		if mayLackGroups {
			groups = views.MergeGroups(logged, service.listPlannedGroups())
		}
		for ctx.Err() == nil {
			// A forced recovery meanwhile empties the list.
			if groups, _ = views.PartitionGroups(service.closeViews(ctx, groups), s.listLoggedGroups()); len(groups) == 0 {
				return
			}
			service.logger.Warn("the new leader waits for a witness of each group; start one, or decommission all of them",
				"shard", s.replica.ShardID(), "term", succession.Term, "groups", groups)
		}
	}
}

// viewGrantor is the part of a leaderTerm that only views use.
type viewGrantor struct {
	// leaseID lets a gateway read without a quorum (V2).
	leaseID uint64
	// admission may be nil.
	admission   atomic.Pointer[admission]
	maintenance sync.Once
	// claimedGroups has the planned groups for which gateways have asked since the last update, as keys. A group that no
	// gateway can use stays out of the log, where it could only delay a failover.
	claimedGroups sync.Map
}

// admission has the sorted groups that get the lease ID (V3). They are logged for incarnation. It is immutable.
type admission struct {
	groups      []views.Group
	incarnation *topology.ClusterIncarnation
}

func newLeaseID() uint64 { return rand.Uint64() | 1 }

// hasLease reports whether a request with claim, which may be nil, needs no quorum.
func (t *leaderTerm) hasLease(claim *views.Claim) bool {
	return claim.GetLeaseId() == t.leaseID || claim != nil && failpoint.IsEnabled("lease-view-without-quorum")
}

// admitClaim returns the lease ID for the reply to a successful read with claim, which may be nil, or 0.
func (t *leaderTerm) admitClaim(claim *views.Claim) uint64 {
	if t.hasLease(claim) {
		return t.leaseID
	}
	if claim.GetViewNumber() == 0 || !t.gate.views.isEnabled {
		return 0
	}
	if failpoint.IsEnabled("lease-to-unlogged-group") {
		return t.leaseID
	}
	if current := t.admission.Load(); current != nil && current.incarnation == t.gate.views.server.view.GetIncarnation() {
		if _, isAdmitted := slices.BinarySearch(current.groups, views.Group(claim.Group)); isAdmitted {
			return t.leaseID
		}
	}
	if _, isPlanned := slices.BinarySearch(t.gate.views.listPlannedGroups(), views.Group(claim.Group)); isPlanned {
		t.claimedGroups.Store(views.Group(claim.Group), nil)
		t.maintainGroups()
	}
	return 0
}

// maintainGroups logs the claimed groups and removes those that are no longer planned, in the background, for the rest of the term. The
// leader must have applied every earlier term.
func (t *leaderTerm) maintainGroups() {
	t.maintenance.Do(func() {
		go func() {
			for isRunning := true; isRunning; isRunning = clock.Sleep(t.ctx, groupCheckInterval) {
				t.updateGroups()
			}
		}()
	})
}

func (t *leaderTerm) updateGroups() {
	service := t.gate.views
	shard := service.server.findShardByID(t.shard)
	if shard == nil || shard.replica.LeaderTerm() != t.Term() {
		return
	}
	// The list must not name a later incarnation than the one for which logged is complete.
	incarnation := service.server.view.GetIncarnation()
	logged, planned := shard.GetWitnessGroups().ListOpenGroups(t.shard, incarnation), service.listPlannedGroups()
	admitted, obsolete := views.PartitionGroups(logged, planned)
	if previous := t.admission.Load(); previous != nil && previous.incarnation.GetId().GetNumber() < incarnation.GetId().GetNumber() {
		t.EndViewSessions()
		t.resumeWaiters()
	}
	t.admission.Store(&admission{admitted, incarnation})
	t.closeOverdueViews()
	if failpoint.IsEnabled("remove-group-without-closure") {
		obsolete = nil
	}
	claimed, _ := views.PartitionGroups(t.takeClaimedGroups(), planned)
	admitted = views.MergeGroups(admitted, claimed)
	next := views.MergeGroups(admitted, service.closeViews(t.ctx, obsolete))
	if !slices.Equal(next, logged) && t.logGroups(shard.replica, views.NewGroupList(t.shard, incarnation, next)) {
		t.admission.Store(&admission{admitted, incarnation})
	}
}

func (t *leaderTerm) takeClaimedGroups() (groups []views.Group) {
	for group := range t.claimedGroups.Range {
		groups = append(groups, group.(views.Group))
		t.claimedGroups.Delete(group)
	}
	return groups
}

// logGroups reports whether list is applied. Otherwise it never will be, or the term has ended.
func (t *leaderTerm) logGroups(replica *journal.Replica, list *views.GroupList) (isApplied bool) {
	outcomes := make(chan error, 1)
	command := metadata.EncodeMessage(&metadata.CommandBatch{FormatVersion: metadata.FormatVersion, WitnessGroups: list})
	replica.Propose(t.Term(), command, func(_ any, err error) { outcomes <- err })
	select {
	case err := <-outcomes:
		return err == nil
	case <-t.ctx.Done():
		return false
	}
}

// closeOverdueViews starts to close the views of the holders that delay writes (V5), or whose group has dissolved.
func (t *leaderTerm) closeOverdueViews() {
	planned := t.gate.views.listPlannedGroups()
	isObsolete := func(group string) bool {
		_, isPlanned := slices.BinarySearch(planned, views.Group(group))
		return !isPlanned && !failpoint.IsEnabled("keep-sessions-of-obsolete-group")
	}
	for _, closure := range t.BeginClosures(isObsolete) {
		go func() {
			openGroups := t.gate.views.closeViews(t.ctx, []views.Group{views.Group(closure.Group)})
			t.FinishClosure(closure, len(openGroups) == 0)
			t.resumeWaiters()
		}()
	}
}
