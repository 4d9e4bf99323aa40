package extent

import "github.com/tyto-store/tyto/internal/rpc"

// These methods append to two disks of one zone with one transfer to that zone. They need topology.FeatureAppendRelay.
var (
	RelayMethod       = rpc.NewMethod[AppendRequest, ReplicaResponse](0x0210, rpc.ClassBulk)
	RelayResultMethod = rpc.NewMethod[RelayResultRequest, ReplicaResponse](0x0211, rpc.ClassBulk)
)
