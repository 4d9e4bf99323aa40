package metadata

import (
	"context"

	"github.com/tyto-store/tyto/internal/journal"
)

// lookupServer admits writes to the journal. It grants no key leases, so no write waits.
type lookupServer struct{}

func newLookupServer(ServerConfig, func() *journal.Store) *lookupServer { return &lookupServer{} }

func (*lookupServer) close() {}

func (*lookupServer) propose(replica *journal.Replica, _ []uint64, command []byte, done func(any, error)) {
	replica.Propose(0, command, done)
}

func (*lookupServer) revokeLeases(context.Context, *journal.Replica) error { return nil }
