package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/topology"
)

const maxReconnections = 5

func newDecommissionCommand() *cobra.Command {
	var connection adminConnection
	var isCancellation bool
	command := &cobra.Command{
		Use:   "decommission NODE",
		Short: "Move a node's voters and extents to other nodes, then remove it from the cluster",
		Long: "Moves a node's voters and extents to other nodes of its zone, then removes it from the cluster.\n" +
			"The node may be up or down. If this command is interrupted the moves go on; run it again to finish.",
		Args: cobra.ExactArgs(1),
		RunE: connection.run(func(command *cobra.Command, client admin.Client, arguments []string) error {
			ctx, name := command.Context(), arguments[0]
			if isCancellation {
				return client.CancelDecommission(ctx, name)
			}
			for previous, hasStarted := (admin.DrainProgress{}), false; ; hasStarted = true {
				start := time.Now()
				progress, err := client.Decommission(ctx, name, previous.NodeID)
				for attempt := 0; err != nil && hasStarted && attempt < maxReconnections && clock.Sleep(ctx, time.Second); attempt++ {
					if client, err = connection.connect(ctx); err == nil {
						progress, err = resumeDecommission(ctx, client, name, previous.NodeID)
					}
				}
				if err != nil {
					return err
				}
				if progress.Cancelled {
					return fmt.Errorf("the decommission of node %s was cancelled", name)
				}
				if progress.Removed {
					fmt.Fprintf(command.OutOrStdout(), "Node %s has been removed. If it is running, it exits.\n", name)
					return nil
				}
				printDrainProgress(command.OutOrStdout(), name, previous, progress)
				previous = progress
				// A call can scan the extent table, so a large cluster is polled less often.
				clock.Sleep(ctx, time.Second+2*time.Since(start))
			}
		}),
	}
	connection.addFlags(command)
	command.Flags().BoolVar(&isCancellation, "cancel", false, "stop moving data away from the node")
	return command
}

// printDrainProgress prints the counts of progress if anything has changed since previous, and its reasons if those have.
func printDrainProgress(output io.Writer, name string, previous, progress admin.DrainProgress) {
	hasNewReasons := progress.LacksVoterTarget != previous.LacksVoterTarget || !slices.Equal(progress.Reasons, previous.Reasons)
	if hasNewReasons || progress.NodeID != previous.NodeID || progress.Voters != previous.Voters || progress.Extents != previous.Extents {
		fmt.Fprintf(output, "Node %s still holds %d voters and %d extents.\n", name, progress.Voters, progress.Extents)
	}
	if !hasNewReasons {
		return
	}
	if progress.LacksVoterTarget {
		fmt.Fprintln(output, "No running node can take some of those voters. Start or add a storage node in its zone.")
	}
	for _, reason := range progress.Reasons {
		fmt.Fprintln(output, reason)
	}
}

// resumeDecommission follows a failed poll. The node that answered it may have exited because it was
// removed, by another command or by that very poll.
func resumeDecommission(ctx context.Context, client admin.Client, name string, id topology.NodeID) (admin.DrainProgress, error) {
	status, err := client.GetStatus(ctx)
	if err != nil {
		return admin.DrainProgress{}, err
	}
	if !slices.ContainsFunc(status.Nodes, func(node admin.NodeStatus) bool { return node.Name == name }) {
		return admin.DrainProgress{Removed: true}, nil
	}
	return client.Decommission(ctx, name, id)
}
