package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
)

func TestHealthyStatusPrintsFailedDisksAndNodes(t *testing.T) {
	var output strings.Builder
	require.NoError(t, printStatus(&output, &admin.Status{Healthy: true, Nodes: []admin.NodeStatus{
		{Name: "a1", Up: true, FailedJournalDisk: "/journal", Disks: []admin.DiskStatus{{Path: "/data", State: "failed"}}},
		{Name: "a2"},
	}}))
	require.Regexp(t, `a1 +up, no journal +failed \("/data"\), journal disk failed \("/journal"\)\na2 +down`, output.String())
}
