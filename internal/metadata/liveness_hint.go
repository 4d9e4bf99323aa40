package metadata

import "github.com/tyto-store/tyto/internal/rpc"

// LivenessHintMethod answers QUERY_LIVENESS for ReadRequest.frames, each with its own extent, from the applied state of a replica
// that presumes to lead. It needs no round and wakes no quiescent shard, so the result may be outdated and must never allow a
// deletion (I12). It needs topology.FeatureLivenessHints.
var LivenessHintMethod = rpc.NewMethod[ReadRequest, ReadResponse](0x0339, rpc.ClassMetadata)
