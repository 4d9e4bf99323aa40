package repair

import (
	"slices"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/metadata/routing"
	"github.com/tyto-store/tyto/internal/topology"
)

// isEquivalentForScans reports whether two maps differ only by moves of voters, and by splits and merges outside the
// extent table. Those change no Summary, and may be more frequent than the scans of a large table.
func isEquivalentForScans(left, right *topology.Map) bool {
	return left == right ||
		journal.HashRebuilds(left.Shards) == journal.HashRebuilds(right.Shards) && extractScanInputs(left).EqualVT(extractScanInputs(right))
}

func extractScanInputs(clusterMap *topology.Map) *topology.Map {
	inputs := clusterMap.CloneSharingShards()
	inputs.Version, inputs.VersionNonces = 0, nil
	inputs.Shards = slices.DeleteFunc(inputs.Shards, func(shard *topology.Shard) bool {
		return keys.GetExtentSpan().Intersect(routing.GetSpan(shard)).IsEmpty()
	})
	for index, shard := range inputs.Shards {
		inputs.Shards[index] = &topology.Shard{Id: shard.Id, StartKey: shard.StartKey, EndKey: shard.EndKey}
	}
	return inputs
}
