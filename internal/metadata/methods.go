package metadata

import (
	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/rpc"
)

// The calls between metadata clients and servers. A client handles InvalidateMethod, and a server the others.
var (
	CommitMethod     = rpc.NewMethod[CommitRequest, CommitResponse](0x0301, rpc.ClassMetadata)
	ReadMethod       = rpc.NewMethod[ReadRequest, ReadResponse](0x0302, rpc.ClassMetadata)
	LookupMethod     = rpc.NewMethod[LookupRequest, LookupResponse](0x0380, rpc.ClassMetadata)
	InvalidateMethod = rpc.NewMethod[InvalidateRequest, coherence.SessionState](0x0381, rpc.ClassControl)
)

// ForwardingVersion is the protocol version from which a node handles the one-way methods.
const ForwardingVersion = 2

// The one-way messages of a lookup that a third node may answer: from the gateway to a voter, from the voter
// to a node with the block, and from either of those to the gateway.
var (
	OneWayLookupMethod  = rpc.NewMethod[LookupRequest, rpc.Empty](0x0383, rpc.ClassMetadata)
	ForwardLookupMethod = rpc.NewMethod[LookupForward, rpc.Empty](0x0384, rpc.ClassMetadata)
	DeliverLookupMethod = rpc.NewMethod[LookupDelivery, rpc.Empty](0x0385, rpc.ClassMetadata)
)
