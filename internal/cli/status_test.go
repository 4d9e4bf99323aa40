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

func TestStatusDistinguishesAnUnmeasuredDiskFromOneWithoutFreeBytes(t *testing.T) {
	node := admin.NodeStatus{Up: true, Disks: []admin.DiskStatus{{State: "active"}, {State: "active", TotalBytes: 1 << 30}}}
	require.Equal(t, "not yet measured, 0 B free", describeDisks(node))
}
