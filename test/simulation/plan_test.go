package simulation

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/tyto-store/tyto/internal/control"
	"github.com/tyto-store/tyto/internal/topology"
)

// largeZoneNodeCount is the fewest nodes per zone with which two shards can have no voter in common.
const largeZoneNodeCount = 2 * topology.VotersPerZone

// plan is what a seed chooses before its cluster starts. Large clusters and long faults are rare,
// because each multiplies the cost of a seed.
type plan struct {
	damage          damage
	longFault       longFault
	minNodesPerZone int
	epochInterval   time.Duration
	// expires adds a bucket with lifecycle rules.
	expires bool
	// clockZone is the only zone in which clocks stop (I14).
	clockZone string
	// encodes makes every closed extent due for erasure coding.
	encodes bool
	// keepsVersions enables the versioning of one bucket.
	keepsVersions bool
	// encrypts gives the nodes a master key, and the buckets a default encryption.
	encrypts bool
}

func drawPlan(seed uint64) plan {
	random := rand.New(rand.NewPCG(seed, 2))
	drawn := plan{damage: damages[seed%uint64(len(damages))], epochInterval: 2 * time.Second, clockZone: pick(random, zones...)}
	drawn.encodes = seed%encodingSeedPeriod == 0 || *encodeFlag
	isLarge := random.IntN(10) == 0
	switch draw := random.IntN(40); {
	case drawn.damage.excludesLongFaults:
	case draw < 2:
		drawn.longFault, isLarge = longFullJournals, random.IntN(4) != 0
	case draw == 2:
		drawn.longFault, isLarge = longClockStop, false
		// Short epochs would fence the stopped writers' extents by the watermark alone.
		drawn.epochInterval = pick(random, 20*time.Second, control.DefaultEpochInterval, control.DefaultEpochInterval)
	}
	if isLarge {
		drawn.minNodesPerZone = largeZoneNodeCount + pick(random, 0, 0, 0, 1)
	}
	drawn.keepsVersions = random.IntN(2) == 0
	drawn.expires = random.IntN(3) == 0 && drawn.longFault.inject == nil
	drawn.encrypts = random.IntN(3) == 0
	return drawn
}

// getTimeout returns the limit on the real time of the seed, which grows with its cost.
func (p plan) getTimeout() time.Duration {
	if p.longFault.inject != nil || p.minNodesPerZone > 0 {
		return 3 * seedTimeout
	}
	return seedTimeout
}

// describePlan returns the text that -plan searches.
func (p plan) describePlan() string {
	description := "damage: " + p.damage.name
	if p.longFault.inject != nil {
		description += ", long fault: " + p.longFault.name
	}
	if p.expires {
		description += ", lifecycle"
	}
	if p.minNodesPerZone > 0 {
		description += fmt.Sprintf(", large cluster: %d nodes", len(zones)*p.minNodesPerZone)
	}
	if p.encodes {
		description += ", erasure coding"
	}
	if p.keepsVersions {
		description += ", versioning"
	}
	if p.encrypts {
		description += ", encryption"
	}
	return description
}
