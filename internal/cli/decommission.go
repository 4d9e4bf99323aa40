package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/clock"
)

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
			for previous := (admin.DrainProgress{}); ; {
				start := time.Now()
				progress, err := client.Decommission(ctx, name)
				// The node that answered so far may be exiting, because it has been removed too.
				if err != nil && ctx.Err() == nil {
					if client, err = connection.connect(ctx); err == nil {
						progress, err = client.Decommission(ctx, name)
					}
				}
				if err != nil {
					return err
				}
				if progress.Removed {
					fmt.Fprintf(command.OutOrStdout(), "Node %s has been removed. If it is running, it exits.\n", name)
					return nil
				}
				if progress != previous {
					fmt.Fprintf(command.OutOrStdout(), "Node %s still holds %d voters and %d extents.\n", name, progress.Voters, progress.Extents)
					previous = progress
				}
				// A call can scan the extent table, so a large cluster is polled less often.
				clock.Sleep(ctx, time.Second+2*time.Since(start))
			}
		}),
	}
	connection.addFlags(command)
	command.Flags().BoolVar(&isCancellation, "cancel", false, "stop moving data away from the node")
	return command
}
