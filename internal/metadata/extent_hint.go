package metadata

import "github.com/tyto-store/tyto/internal/rpc"

// ExtentHintMethod returns the row of ReadRequest.extent_id from any replica of its shard, without a proof that it is
// current. The value is empty if the node lacks the shard or the row. It needs topology.FeatureErasureCoding.
var ExtentHintMethod = rpc.NewMethod[ReadRequest, ReadResponse](0x0338, rpc.ClassMetadata)
