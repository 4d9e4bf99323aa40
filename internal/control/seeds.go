package control

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/topology"
)

// seedCheckTimeout is how long an unreachable seed delays a join.
const seedCheckTimeout = time.Second

// InviteSeeds calls, while this node is the controller, each seed that is in no cluster or is down. If all seeds have lost
// their disks, or one has missed a change of addresses, they know no member. It returns when ctx ends.
func (j *Joiner) InviteSeeds(ctx context.Context, view *topology.View, lease *KeyLease) {
	for clock.Sleep(ctx, discoveryInterval) {
		if lease.loadedTerm.Load() == 0 {
			continue
		}
		callContext, cancel := context.WithTimeout(ctx, seedCheckTimeout)
		var calls sync.WaitGroup
		for _, seed := range j.seeds {
			calls.Go(func() {
				if identity, err := j.transport.GetIdentity(callContext, seed); err == nil &&
					(identity.ClusterID == "" || view.GetDowntime(identity.NodeID) > 0) {
					_ = probeMethod.Send(j.transport, seed, &ProbeRequest{Seeds: j.seeds, IsInvitation: true}) // The next round repeats it.
				}
			})
		}
		calls.Wait()
		cancel()
	}
}

// listDiscoveryTargets returns the seeds. A node that has lost the controller adds the sender of a recent invitation,
// if that passes CheckCaller.
func (j *Joiner) listDiscoveryTargets(ctx context.Context) []string {
	j.mutex.Lock()
	invitation := j.invitation
	j.mutex.Unlock()
	if !j.hasLostController.Load() || time.Since(invitation.received) >= announcementLifetime {
		return j.seeds
	}
	ctx, cancel := context.WithTimeout(ctx, seedCheckTimeout)
	defer cancel()
	sender, err := j.transport.GetIdentity(ctx, invitation.address)
	if err != nil || j.CheckCaller(ctx, nil, sender.NodeID, invitation.address) != nil {
		return j.seeds
	}
	return append(slices.Clone(j.seeds), invitation.address)
}

// checkSeeds returns, for each seed, nil or the reason why the node must not announce itself there. A node of another
// cluster may have taken a seed's address. So a node whose disks name no cluster joins only the cluster of the seeds'
// majority. Unless another cluster answers too, a silent seed counts for a cluster that knows its address.
// A seed that answers that it is in no cluster is left out.
func (j *Joiner) checkSeeds(ctx context.Context, registration *Registration) []error {
	ctx, cancel := context.WithTimeout(ctx, seedCheckTimeout)
	defer cancel()
	clusterIDs, errs := make([]string, len(j.seeds)), make([]error, len(j.seeds))
	knownSeeds := make([][]string, len(j.seeds))
	var calls sync.WaitGroup
	for index, seed := range j.seeds {
		calls.Go(func() {
			identity, err := j.transport.GetIdentity(ctx, seed)
			if clusterIDs[index], errs[index] = identity.ClusterID, err; identity.ClusterID == "" {
				return
			}
			response, _ := probeMethod.Call(ctx, j.transport, seed, &ProbeRequest{Seeds: j.seeds}) // Nil after a failure.
			knownSeeds[index] = response.GetKnownSeeds()
		})
	}
	calls.Wait()
	if registration.ClusterId != "" || failpoint.IsEnabled("join-through-any-seed") {
		return errs
	}
	for index, clusterID := range clusterIDs {
		isContested := slices.ContainsFunc(clusterIDs, func(other string) bool { return other != "" && other != clusterID })
		seedCount, candidateCount := 0, 0
		for otherIndex, seed := range j.seeds {
			if clusterIDs[otherIndex] == "" && errs[otherIndex] == nil {
				continue
			}
			if candidateCount++; clusterIDs[otherIndex] == clusterID || !isContested && slices.Contains(knownSeeds[index], seed) {
				seedCount++
			}
		}
		if clusterID != "" && seedCount <= candidateCount/2 {
			errs[index] = fmt.Errorf("its cluster %s has or knows %d of %d seeds, expected a majority: start the others, or remove them from --join "+
				"(the seeds %q have the clusters %q)", clusterID, seedCount, candidateCount, j.seeds, clusterIDs)
		}
	}
	return errs
}
