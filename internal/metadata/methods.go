package metadata

import (
	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/rpc"
)

// The calls between metadata clients and servers. A client handles InvalidateMethod and RelayMethod, and a server the others.
var (
	CommitMethod     = rpc.NewMethod[CommitRequest, CommitResponse](0x0301, rpc.ClassMetadata)
	ReadMethod       = rpc.NewMethod[ReadRequest, ReadResponse](0x0302, rpc.ClassMetadata)
	LookupMethod     = rpc.NewMethod[LookupRequest, LookupResponse](0x0380, rpc.ClassMetadata)
	InvalidateMethod = rpc.NewMethod[InvalidateRequest, coherence.SessionState](0x0381, rpc.ClassControl)
	RelayMethod      = rpc.NewMethod[RelayRequest, LookupResponse](0x0382, rpc.ClassMetadata)
)
