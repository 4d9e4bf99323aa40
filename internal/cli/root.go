// Package cli implements the subcommands of the tyto executable.
package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/tyto-store/tyto/internal/control"
	"github.com/tyto-store/tyto/internal/logqueue"
)

// exitCodeRefused tells a service manager that a restart is futile: the cluster has refused the node.
const exitCodeRefused = 78

// Run executes the command line of the process, and returns its exit code.
func Run() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	command, err := newRootCommand().ExecuteContextC(ctx)
	if queue, isQueue := command.ErrOrStderr().(*logqueue.Queue); isQueue {
		defer queue.Flush()
	}
	if err != nil {
		fmt.Fprintln(command.ErrOrStderr(), "tyto:", err)
		if _, isRefusal := errors.AsType[*control.RefusalError](err); isRefusal {
			return exitCodeRefused
		}
		return 1
	}
	return 0
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "tyto",
		Short:         "An S3-compatible object store that replicates across three zones",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(
		newBenchCommand(),
		newBucketCommand(),
		newConsoleCommand(),
		newDecommissionCommand(),
		newDevCommand(),
		newInspectCommand(),
		newLostCommand(),
		newTokenCommand(),
		newVersionCommand(),
		newFaultCommand(),
		newKeyCommand(),
		newRecoverCommand(),
		newReleaseHoldCommand(),
		newRestoreCommand(),
		newScrubCommand(),
		newServerCommand(),
		newStatusCommand(),
	)
	return root
}

func printJSON(output io.Writer, value any) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}
