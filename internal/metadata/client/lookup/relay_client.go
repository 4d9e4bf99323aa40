package lookup

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/topology"
)

// A leader cannot answer every gateway of a large cluster every few milliseconds. So the gateways of a zone ask a few
// relays for a popular key, and only those ask the leader (Q3). journal/decisions/lookup-relays.md has the measurements.
const (
	// By default a key has relays from defaultRelayReadRate reads a second, in a cluster of more than smallClusterNodeCount.
	defaultRelayReadRate  = 10_000
	smallClusterNodeCount = 2 * topology.ZoneCount * topology.VotersPerZone
	// minRelaysPerZone lets one relay's reply replace that of another.
	minRelaysPerZone = 2
	// maxRelayWait bounds how long a read waits for relays before it asks the leader.
	maxRelayWait = 100 * time.Millisecond
)

// relayedKey runs the calls and the timer of one popular key. It is safe for concurrent use.
type relayedKey struct {
	key coherence.Key

	mutex sync.Mutex
	queue relayQueue
	// relays take turns. They are selected again at selectionDeadline, and one that fails is removed until then.
	relays            []topology.NodeID
	selectionDeadline time.Time
	sendCount         uint32
	// timer fires at timerDeadline, unless that is the zero time.
	timer         *time.Timer
	timerDeadline time.Time
}

func newRelayedKey(key coherence.Key) *relayedKey {
	key.Name = strings.Clone(key.Name)
	return &relayedKey{key: key, sendCount: rand.Uint32()}
}

func (r *Reader) getPopularityThreshold() popularityThreshold {
	snapshot, rate := r.view.Snapshot(), r.relayReadRate
	if rate == 0 && len(snapshot.Nodes) > smallClusterNodeCount {
		rate = defaultRelayReadRate
	}
	if !(rate > 0) || r.prover.AcceptsLeases() || !snapshot.Supports(topology.FeatureLookupRelays) {
		return popularityThreshold{}
	}
	return newPopularityThreshold(len(snapshot.Nodes), rate)
}

// selectRelays returns the same nodes on all gateways of a zone. The cluster has about as many relays as each has gateways.
func selectRelays(view *topology.View, hash uint64, leader topology.NodeID) (relays []topology.NodeID) {
	nodes, zone := view.Snapshot().Nodes, view.Self().GetZone()
	for _, node := range nodes {
		if node.Zone == zone && node.Id != leader && !node.Draining && view.GetDowntime(node.Id) == 0 {
			relays = append(relays, node.Id)
		}
	}
	slices.SortFunc(relays, func(first, second topology.NodeID) int {
		return cmp.Compare(scoreNode(hash, first), scoreNode(hash, second))
	})
	count := max(minRelaysPerZone, int(math.Ceil(math.Sqrt(float64(len(nodes)))/topology.ZoneCount)))
	return relays[:min(count, len(relays))]
}

// readAtRelay returns errLookupFailed if the leader must answer.
func (r *Reader) readAtRelay(ctx context.Context, k *relayedKey, validation recordValidation) (*metadata.Object, error) {
	validation.Key = k.key // The caller may reuse the memory of its key before the request ends.
	k.mutex.Lock()
	now := time.Now()
	if len(k.relays) == 0 && now.Before(k.selectionDeadline) {
		k.mutex.Unlock()
		return nil, errLookupFailed
	}
	batch := k.queue.addRead(validation)
	r.advanceAndUnlock(k, now)
	select {
	case <-batch.done:
		return batch.answer.record, batch.answer.err
	case <-ctx.Done():
		return nil, errLookupFailed
	}
}

// advanceAndUnlock sends the request that is due, and sets the timer.
func (r *Reader) advanceAndUnlock(k *relayedKey, now time.Time) {
	var relay, leader topology.NodeID
	batch := k.queue.advance(now)
	if batch != nil {
		if leader = r.findKeyTargets(k.key).leader.Node; !now.Before(k.selectionDeadline) {
			k.relays, k.selectionDeadline = selectRelays(r.view, batch.validation.Hash, leader), now.Add(avoidancePeriod)
		}
		if k.sendCount++; len(k.relays) > 0 {
			relay = k.relays[k.sendCount%uint32(len(k.relays))]
		} else {
			k.queue.failBatch(batch)
		}
	}
	if deadline := k.queue.getDeadline(); !deadline.IsZero() && (k.timerDeadline.IsZero() || deadline.Before(k.timerDeadline)) {
		if k.timerDeadline = deadline; k.timer == nil {
			k.timer = time.AfterFunc(deadline.Sub(now), func() {
				k.mutex.Lock()
				k.timerDeadline = time.Time{}
				r.advanceAndUnlock(k, time.Now())
			})
		} else {
			k.timer.Reset(deadline.Sub(now))
		}
	}
	if k.mutex.Unlock(); relay != 0 {
		r.sendToRelay(k, batch, relay, leader)
	}
}

func (r *Reader) sendToRelay(k *relayedKey, batch *relayBatch, relay, leader topology.NodeID) {
	validation := &batch.validation
	request := &metadata.RelayRequest{Leader: leader, Item: new(metadata.LookupItem)}
	r.fillItem(request.Item, validation, r.blocks != nil && relay != r.view.SelfID())
	metadata.RelayMethod.Go(r.transport, r.view.GetAddress(relay), request, followerTimeout, func(response *metadata.LookupResponse, err error) {
		isAnswered := err == nil && len(response.Results) == 1
		var answer relayAnswer
		if isAnswered {
			r.observeProof(response.Proof)
			r.applyResult(validation, response, 0, coherence.Stamp{}, r.prover.Now())
			if answer.err = validation.Err; answer.err == nil {
				answer.record = validation.Result.Record
			}
		}
		k.mutex.Lock()
		defer k.mutex.Unlock()
		if isAnswered {
			k.queue.answerBatch(batch, answer, time.Now())
			return
		}
		k.queue.failBatch(batch)
		k.relays = slices.DeleteFunc(k.relays, func(other topology.NodeID) bool { return other == relay })
	})
}
