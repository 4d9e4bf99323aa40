package topology

import "github.com/tyto-store/tyto/internal/rpc"

const (
	// ProtocolVersion increases when a release adds a Feature.
	ProtocolVersion = rpc.ProtocolVersion
	// MinProtocolVersion is the oldest version that runs beside this build. Its features keep their gates,
	// because the map lists older nodes during an upgrade that stops every node.
	MinProtocolVersion = rpc.MinProtocolVersion
)

// Feature is a journal command, a message or a file that an older build would handle differently.
// It is used only if Map.Supports it. The values are not stored or sent.
type Feature uint8

const (
	// FeatureClusterIncarnations is forced recovery by exclusion.
	FeatureClusterIncarnations Feature = iota
	// FeatureBucketConfiguration is the configuration generation that shards enforce.
	FeatureBucketConfiguration
	// FeatureRevocationFloor is the revocation version that shards enforce.
	FeatureRevocationFloor
	// FeatureRequestIDs is the client's request ID in the result of a conditional write.
	FeatureRequestIDs
	// FeatureLookupRelays is the lookup of a popular key through another gateway.
	FeatureLookupRelays
	// FeatureOptionalBlocks is LookupItem.is_block_optional.
	FeatureOptionalBlocks
	// FeatureReadRounds is the confirmation of reads without heartbeats.
	FeatureReadRounds
	// FeatureErasureCoding is Row.encoding, the files of fragments and their requests.
	FeatureErasureCoding
	// FeatureAppendRelay is the passing on of a large append within a zone.
	FeatureAppendRelay
	// FeatureQuiescence is the keepalives that replace the heartbeats of unused shards.
	FeatureQuiescence
	// FeatureLongLayouts is the segment rows of long parts, and moves that name their rows.
	FeatureLongLayouts
	// FeatureVersioning is the version fields of records, commands and queries, and the tables of versions.
	FeatureVersioning
	// FeatureAccessPolicies is session tokens, Grant.allows_put and changes of grants.
	FeatureAccessPolicies
	// FeatureForwardedBodies is the commit that brings a small body, which the leader stores.
	FeatureForwardedBodies
	// FeatureLifecycle is the expiry of versions, and the reports of bucket usage.
	FeatureLifecycle
	// FeatureEncryption is the parts whose stored bytes are ciphertext.
	FeatureEncryption
	// FeatureStorageClasses is the storage class in the headers of a record, and in listings.
	FeatureStorageClasses
	// FeatureLossSearch is the requests that name lost objects.
	FeatureLossSearch
	// FeatureWrappedKeys is Map.wrapped_master_keys, AccessKey.master_key_id, and the counts and listings of the uses of master keys.
	FeatureWrappedKeys
	// FeatureCallResults is the table with the results of conditional calls.
	FeatureCallResults
	// FeatureVersionConditions is the conditions on the fingerprints of versions.
	FeatureVersionConditions
	// FeatureChangeBudget is the request that precedes a split or a merge.
	FeatureChangeBudget
	// FeatureChangeCounts is Node.drain_change_count and AccessKey.grant_change_count.
	FeatureChangeCounts
	// FeatureEncodingHints is the announcement of the fragments of an extent to every node.
	FeatureEncodingHints
	// FeatureLivenessHints is the unproven liveness check of the frames of many extents.
	FeatureLivenessHints
	// FeatureSessionTimes is the floors of sessions that are times, and the eviction by age.
	FeatureSessionTimes
	// FeatureIdleAbortGenerations is the check of the bucket's generation in the abort of an idle upload.
	FeatureIdleAbortGenerations
	featureCount
)

// featureVersions has the first protocol version of each Feature.
var featureVersions = [featureCount]uint32{
	FeatureClusterIncarnations: 4,
	FeatureBucketConfiguration: 4,
	FeatureRevocationFloor:     4,
	FeatureAccessPolicies:      4,
	FeatureLookupRelays:        4,
	FeatureForwardedBodies:     4,
	FeatureLongLayouts:         4,
	FeatureAppendRelay:         4,
	FeatureRequestIDs:          4,
	FeatureOptionalBlocks:      4,
	FeatureReadRounds:          4,
	FeatureErasureCoding:       4,
	FeatureQuiescence:          4,
	FeatureLifecycle:           4,
	FeatureVersioning:          4,
	FeatureEncryption:          4,
	FeatureLossSearch:          4,
	FeatureStorageClasses:      4,
	FeatureWrappedKeys:         5,
	FeatureSessionTimes:        5,
	FeatureCallResults:         5,
	FeatureEncodingHints:       5,
	FeatureLivenessHints:       5,
	FeatureVersionConditions:   5,
	FeatureChangeBudget:        5,
	FeatureChangeCounts:        5,

	FeatureIdleAbortGenerations: 5,
}

// GetVersion returns the first protocol version that has the feature.
func (f Feature) GetVersion() uint32 { return featureVersions[f] }

// Supports reports whether feature may be used.
func (m *Map) Supports(feature Feature) bool { return m.HasProtocolVersion(feature.GetVersion()) }

// Supports is Map.Supports in constant time.
func (s *Snapshot) Supports(feature Feature) bool { return s.protocolVersion >= feature.GetVersion() }

// HasProtocolVersion reports whether every node last ran a build with at least version, and has marked its disks
// so that an older build refuses them.
func (m *Map) HasProtocolVersion(version uint32) bool { return m.computeProtocolVersion() >= version }

func (m *Map) computeProtocolVersion() uint32 {
	version := ^uint32(0)
	for _, node := range m.Nodes {
		if node.IsUpgradePending && node.ProtocolVersion > 0 {
			version = min(version, node.ProtocolVersion-1)
		} else {
			version = min(version, node.ProtocolVersion)
		}
	}
	return version
}

// HasBuildVersion reports whether every node last ran a build with at least the protocol version. Older builds
// are refused from then on.
func (m *Map) HasBuildVersion(version uint32) bool {
	for _, node := range m.Nodes {
		if node.ProtocolVersion < version {
			return false
		}
	}
	return true
}
