package journal_test

import (
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/journal"
	"github.com/tyto-store/tyto/internal/journal/journaltest"
)

// amplifyingApplication writes 1 MiB for each command, and records the most commands in one batch.
type amplifyingApplication struct {
	keyValueApplication
	maxBatchCommands atomic.Int64
}

type amplifyingMachine struct {
	journal.StateMachine
	application  *amplifyingApplication
	commandCount int64
}

func (a *amplifyingApplication) OpenShard(replica *journal.Replica, reader journal.Reader) (journal.StateMachine, error) {
	machine, err := a.keyValueApplication.OpenShard(replica, reader)
	return &amplifyingMachine{StateMachine: machine, application: a}, err
}

func (m *amplifyingMachine) Apply(batch journal.Batch, command []byte) (any, error) {
	m.commandCount++
	if err := batch.SetLocal([]byte("padding"), make([]byte, 1<<20)); err != nil {
		return nil, err
	}
	return m.StateMachine.Apply(batch, command)
}

func (m *amplifyingMachine) Committed() {
	m.application.maxBatchCommands.Store(max(m.application.maxBatchCommands.Load(), m.commandCount))
	m.commandCount = 0
}

func TestLaggingReplicaAppliesEntriesInBoundedBatches(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const entryCount = 24
		applications := map[string]*amplifyingApplication{}
		c := &testCluster{test: t, Cluster: journaltest.Start(t, journaltest.Config{
			NewApplication: func(node *node) journal.Application {
				applications[node.Name] = &amplifyingApplication{}
				return applications[node.Name]
			},
			Configure: func(_ *node, config *journal.Config) { config.Logger = slog.New(slog.DiscardHandler) },
		})}
		shard := c.Map.Shards[0].Id
		follower := c.listOthers(c.WaitForLeader(shard))[0]
		resume := make(chan struct{})
		applications[follower.Name].beforeApply.Store(new(func(*journal.Replica) { <-resume }))
		for index := range entryCount {
			c.put(shard, fmt.Sprint("key", index), "value")
		}
		close(resume)
		c.requireConvergence(shard)
		require.LessOrEqual(t, applications[follower.Name].maxBatchCommands.Load(), int64(4))
	})
}
