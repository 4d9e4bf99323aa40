package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEmptyClusterIDIsRefused(t *testing.T) {
	t.Setenv(tokenVariable, "")
	command := newRootCommand()
	command.SetArgs([]string{"key", "list", "--cluster-id", ""})
	require.ErrorContains(t, command.Execute(), "--cluster-id is empty")
}
