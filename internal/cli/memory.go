package cli

import (
	"fmt"
	"io/fs"
	"math"
	"os"
	"path"
	"regexp"
	"runtime/debug"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/tyto-store/tyto/internal/flow"
)

var (
	totalMemoryPattern = regexp.MustCompile(`MemTotal:\s*(\d+) kB`)
	cgroupPattern      = regexp.MustCompile(`(?m)^0::(.*)$`)
)

// findAvailableMemory returns the least of the machine's memory and the limits of the process's cgroup and its ancestors,
// or flow.NoMemoryLimit if root has none of those files.
func findAvailableMemory(root fs.FS) int64 {
	findValue := func(name string, pattern *regexp.Regexp) string {
		content, _ := fs.ReadFile(root, name)
		if match := pattern.FindSubmatch(content); match != nil {
			return string(match[1])
		}
		return ""
	}
	available := int64(flow.NoMemoryLimit)
	if kibibytes, err := strconv.ParseInt(findValue("proc/meminfo", totalMemoryPattern), 10, 53); err == nil {
		available = kibibytes << 10
	}
	limitFiles := []string{"sys/fs/cgroup/memory/memory.limit_in_bytes", "sys/fs/cgroup/memory.max"}
	for group := path.Clean("/" + findValue("proc/self/cgroup", cgroupPattern)); group != "/"; group = path.Dir(group) {
		limitFiles = append(limitFiles, path.Join("sys/fs/cgroup", group, "memory.max"))
	}
	for _, name := range limitFiles {
		content, _ := fs.ReadFile(root, name)
		if limit, err := strconv.ParseInt(strings.TrimSpace(string(content)), 10, 64); err == nil {
			available = min(available, limit)
		}
	}
	return available
}

func parseSizeFlag(name, value string, minBytes int64) (int64, error) {
	size, err := humanize.ParseBytes(value)
	if err != nil || size > math.MaxInt64 || int64(size) < minBytes {
		return 0, fmt.Errorf("--%s=%q: expected a size of at least %s", name, value, humanize.IBytes(uint64(minBytes)))
	}
	return int64(size), nil
}

// divideMemory converts --cache-size and --memory-limit.
func (o *serverOptions) divideMemory() (err error) {
	if o.config.CacheBytes, err = parseSizeFlag("cache-size", o.cacheSize, flow.MinCacheBytes); err != nil {
		return err
	}
	// The kernel needs the last tenth for sockets and the page cache.
	limit := max(findAvailableMemory(os.DirFS("/"))/10*9, flow.MinMemoryLimit)
	if o.memoryLimit != "" {
		if limit, err = parseSizeFlag("memory-limit", o.memoryLimit, flow.MinMemoryLimit); err != nil {
			return err
		}
	}
	o.config.Memory = flow.NewMemory(limit, o.config.CacheBytes)
	return nil
}

// applyMemoryLimit makes the runtime collect before it exceeds the limit. A lower GOMEMLIMIT stays.
func (o *serverOptions) applyMemoryLimit() {
	budget := o.config.Memory.GetBudget()
	debug.SetMemoryLimit(min(debug.SetMemoryLimit(-1), budget.Limit))
	if cacheBytes := budget.GetCacheBytes(); cacheBytes < o.config.CacheBytes {
		o.config.Logger.Warn("--cache-size and the buffers exceed --memory-limit, so both are reduced",
			"cache_size", humanize.IBytes(uint64(cacheBytes)), "memory_limit", humanize.IBytes(uint64(budget.Limit)))
	}
}
