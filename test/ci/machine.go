package main

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync"
)

// memoryPerCore is the memory in bytes that the jobs may need for each core that they occupy.
const memoryPerCore = 2 << 30

// getUsableCoreCount returns GOMAXPROCS, which follows the CPU affinity and the cgroup's quota, unless
// the memory suffices for fewer cores. Only Linux has the files that give the memory.
func getUsableCoreCount() int {
	coreCount := runtime.GOMAXPROCS(0)
	for _, limit := range []struct {
		path, format string
		unitBytes    int
	}{{"/proc/meminfo", "MemTotal: %d", 1024}, {"/sys/fs/cgroup/memory.max", "%d", 1}} {
		content, _ := os.ReadFile(limit.path)
		var unitCount int
		if _, err := fmt.Sscanf(string(content), limit.format, &unitCount); err == nil {
			coreCount = min(coreCount, unitCount*limit.unitBytes/memoryPerCore)
		}
	}
	return max(coreCount, 1)
}

// getLowPriorityPrefix returns a command prefix under which a process yields its core to real-time jobs.
// Linux preempts a process of the policy SCHED_IDLE at once, whereas one with nice 19 can finish its time slice.
var getLowPriorityPrefix = sync.OnceValue(func() []string {
	if canRun("chrt", "--idle", "0", "true") {
		return []string{"chrt", "--idle", "0"}
	}
	return []string{"nice", "-n", "19"}
})

func canRun(name string, arguments ...string) bool {
	return exec.Command(name, arguments...).Run() == nil
}
