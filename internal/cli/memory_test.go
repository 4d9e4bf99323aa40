package cli

import (
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/flow"
)

func TestAvailableMemoryIsTheLowestLimit(t *testing.T) {
	root := fstest.MapFS{}
	require.EqualValues(t, flow.NoMemoryLimit, findAvailableMemory(root))
	for _, step := range []struct {
		name, content string
		expected      int64
	}{
		{"proc/meminfo", "MemTotal:       8000 kB\nMemFree: 1 kB\n", 8000 << 10},
		{"proc/self/cgroup", "0::/system.slice/tyto.service\n", 8000 << 10},
		{"sys/fs/cgroup/system.slice/tyto.service/memory.max", "max\n", 8000 << 10},
		{"sys/fs/cgroup/system.slice/memory.max", "7000\n", 7000},
		{"sys/fs/cgroup/memory.max", "6000\n", 6000},
		{"sys/fs/cgroup/memory/memory.limit_in_bytes", "5000\n", 5000},
	} {
		root[step.name] = &fstest.MapFile{Data: []byte(step.content)}
		require.Equal(t, step.expected, findAvailableMemory(root), step.name)
	}
}

func TestMemoryLimitReducesTheCacheOrIsRefused(t *testing.T) {
	options := &serverOptions{cacheSize: "4GiB", memoryLimit: "2GiB"}
	require.NoError(t, options.divideMemory())
	require.Less(t, options.config.Memory.GetBudget().GetCacheBytes(), int64(1200<<20))
	for _, options.memoryLimit = range []string{"255MiB", "much", "10EiB"} {
		require.ErrorContains(t, options.divideMemory(), "expected a size of at least 256 MiB")
	}
}
