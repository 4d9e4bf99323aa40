package main

import (
	"fmt"
	"math/big"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"syscall"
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
func getLowPriorityPrefix() []string {
	if canRun("chrt", "--idle", "0", "true") {
		return []string{"chrt", "--idle", "0"}
	}
	return []string{"nice", "-n", "19"}
}

// getRealTimeCoreCount returns how many of coreCount cores the real-time jobs share.
// With fewer than eight, the tests of real servers would lower their request rates.
func getRealTimeCoreCount(coreCount int) int { return min(coreCount, max(8, coreCount/2)) }

// getAffinityPrefix returns a command prefix that confines a process to coreCount of the allowed cores, or nil if
// the system has no such command. Unconfined servers spread over all cores, and spend much of their time waking threads.
func getAffinityPrefix(coreCount int) []string {
	status, _ := os.ReadFile("/proc/self/status")
	_, maskText, _ := strings.Cut(string(status), "Cpus_allowed:")
	var mask big.Int
	if _, err := fmt.Sscanf(strings.ReplaceAll(maskText, ",", ""), "%x", &mask); err != nil || !canRun("taskset", "--version") {
		return nil
	}
	var cores []string
	for core := 0; core < mask.BitLen() && len(cores) < coreCount; core++ {
		if mask.Bit(core) == 1 {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	return []string{"taskset", "--cpu-list", strings.Join(cores, ",")}
}

const memoryDirectory = "/dev/shm"

// hasLargeMemoryFileSystem reports whether memoryDirectory has space for three promise rounds: up to 17 GiB with loop devices, and 6 GiB without.
func hasLargeMemoryFileSystem() bool {
	const minFreeBytes = 34 << 30
	var statistics syscall.Statfs_t
	return syscall.Statfs(memoryDirectory, &statistics) == nil && float64(statistics.Bavail)*float64(statistics.Bsize) >= minFreeBytes
}

func canRun(name string, arguments ...string) bool {
	return exec.Command(name, arguments...).Run() == nil
}
