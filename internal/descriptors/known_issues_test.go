package descriptors

import (
	"errors"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/knownissue"
)

func TestKnownIssueConnectionFloodEvictsAClientBeforeItAuthenticates(t *testing.T) {
	const capacity = 8
	pool := NewPool(func() int { return capacity })
	client := pool.Admit(io.NopCloser(nil))
	for range capacity {
		pool.Admit(io.NopCloser(nil))
	}
	var violation error
	if !client.MarkAuthenticated() {
		violation = errors.New("the client was evicted during its handshake")
	}
	knownissue.ExpectFailure(t, violation)
}

func TestKnownIssueMinimumLimitLeavesNoS3ConnectionWith38Nodes(t *testing.T) {
	budget, err := NewBudget(minLimit, 2)
	require.NoError(t, err)
	require.NoError(t, budget.CheckS3Connections(37))
	knownissue.ExpectFailure(t, budget.CheckS3Connections(38))
}
