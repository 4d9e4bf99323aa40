package simulation

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/history"
)

var (
	seedFlag      = flag.Uint64("seed", 0, "run only this seed, in the test process")
	firstSeedFlag = flag.Uint64("first-seed", 1, "the first of the seeds to run")
	seedCountFlag = flag.Uint64("seeds", uint64(len(damages)), "the number of seeds to run, each in its own process")
	planFlag      = flag.String("plan", "", "skip, and do not count, the seeds whose plan does not contain this text")
	coherenceFlag = flag.String("coherence", "", "the coherence mode of every seed, instead of the one that it draws")
	encodeFlag    = flag.Bool("encode", false, "use erasure coding in every seed")
	artifactsFlag = flag.String("failures", filepath.Join(os.TempDir(), "tyto-simulation"), "the directory for the files of failed seeds")
)

const (
	// seedTimeout is real time. Only a deadlock or a busy loop reaches it.
	seedTimeout  = 3 * time.Minute
	checkTimeout = time.Minute
	// maxOutputLines limits what a failed seed prints. The saved output is complete.
	maxOutputLines = 60
)

func TestSeeds(t *testing.T) {
	if *seedFlag != 0 {
		checkSimulation(t, *seedFlag, (*simulation).execute)
		return
	}
	hasAnyFailed := t.Failed
	for _, seed := range selectSeeds(t) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			// Package testing does not apply -failfast to parallel tests that are already waiting.
			if hasAnyFailed() && flag.Lookup("test.failfast").Value.String() == "true" {
				t.Skip("an earlier seed has failed")
			}
			runSeedProcess(t, seed)
		})
	}
}

func selectSeeds(t *testing.T) (seeds []uint64) {
	const maxSeedsPerMatch = 10_000
	for seed := *firstSeedFlag; uint64(len(seeds)) < *seedCountFlag; seed++ {
		require.Less(t, seed-*firstSeedFlag, uint64(len(seeds)+1)*maxSeedsPerMatch, "too few seeds match -plan=%q", *planFlag)
		if strings.Contains(drawPlan(seed).describePlan(), *planFlag) {
			seeds = append(seeds, seed)
		}
	}
	return seeds
}

// runSeedProcess confines a panic or a deadlock of a node to its seed.
func runSeedProcess(t *testing.T, seed uint64) {
	ctx, cancel := context.WithTimeout(t.Context(), drawPlan(seed).getTimeout())
	defer cancel()
	command := exec.CommandContext(ctx, os.Args[0], "-test.run=^TestSeeds$", "-test.v", fmt.Sprint("-seed=", seed), "-failures="+*artifactsFlag,
		"-coherence="+*coherenceFlag, fmt.Sprint("-encode=", *encodeFlag))
	// One thread is cheapest and most repeatable. Two threads add preemption at any instruction.
	command.Env = append(os.Environ(), "GOMAXPROCS="+[]string{"2", "1", "1", "1"}[seed%4])
	// Nodes redial unreachable peers, and each attempt would generate an ML-KEM key.
	command.Env = append(command.Env, "GODEBUG=tlsmlkem=0,"+os.Getenv("GODEBUG"))
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGQUIT) }
	output, err := command.CombinedOutput()
	if err == nil {
		t.Logf("%sCPU time: %.1f s", output, (command.ProcessState.UserTime() + command.ProcessState.SystemTime()).Seconds())
		return
	}
	saveArtifact(t, seed, "output.txt", func(path string) error { return os.WriteFile(path, output, 0o644) })
	lines := strings.Split(string(output), "\n")
	t.Fatalf("seed %d failed: %v\nreplay: go test ./test/simulation -run TestSeeds -seed %d -count 10\n%s",
		seed, err, seed, strings.Join(lines[:min(len(lines), maxOutputLines)], "\n"))
}

// checkSimulation runs execute in virtual time, and then checks the history.
func checkSimulation(t *testing.T, seed uint64, execute func(*simulation)) {
	var run *simulation
	defer func() {
		// The check runs outside the bubble, because its timeout is real time.
		operations := run.workload.recorder.Operations()
		if err := history.Check(operations, checkTimeout); err != nil {
			t.Error(err)
		}
		t.Logf("seed %d: %s", seed, run.summarize(operations))
		if t.Failed() {
			saveArtifact(t, seed, "history.jsonl", func(path string) error { return history.WriteFile(path, operations) })
			saveArtifact(t, seed, "nodes.log", func(path string) error { return os.WriteFile(path, run.cluster.log.Bytes(), 0o644) })
		}
	}()
	synctest.Test(t, func(t *testing.T) {
		run = newSimulation(t, seed)
		defer run.cluster.stop()
		defer func(start time.Time) { run.duration = time.Since(start) }(time.Now())
		execute(run)
	})
}

func saveArtifact(t *testing.T, seed uint64, name string, write func(path string) error) {
	directory := filepath.Join(*artifactsFlag, fmt.Sprint("seed-", seed))
	require.NoError(t, os.MkdirAll(directory, 0o755))
	require.NoError(t, write(filepath.Join(directory, name)))
	t.Log("saved", filepath.Join(directory, name))
}
