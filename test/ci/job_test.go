package main

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestJobPassesOnlyWithExitCodeZeroAndATest(t *testing.T) {
	for script, expected := range map[string]string{
		"echo 'ok   model: valid'":         "",
		"echo 'ok   model: valid'; exit 3": "exit status 3",
		"echo 'FAIL model: invalid'":       "a test failed, although the exit code is 0",
		"true":                             "the job ran no test",
	} {
		err := executor{logDirectory: t.TempDir()}.executeJob(t.Context(), &job{command: []string{"sh", "-c", script}, parseOutput: parseModelOutput}).err
		if expected == "" {
			require.NoError(t, err)
		} else {
			require.EqualError(t, err, expected)
		}
	}
}

func TestInterruptionEndsTheChildrenOfACommand(t *testing.T) {
	pipePath := filepath.Join(t.TempDir(), "pipe")
	require.NoError(t, syscall.Mkfifo(pipePath, 0o600))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	results := make(chan *result, 1)
	go func() {
		results <- executor{logDirectory: t.TempDir()}.executeJob(ctx, &job{command: []string{"sh", "-c", `sleep 3600 >"$0" & wait`, pipePath}})
	}()
	pipe, err := os.Open(pipePath)
	require.NoError(t, err)
	defer pipe.Close()
	cancel()
	require.ErrorIs(t, (<-results).err, context.Canceled)
	// The read ends when the child has exited.
	_, err = io.ReadAll(pipe)
	require.NoError(t, err)
}
