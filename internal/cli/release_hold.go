package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tyto-store/tyto/internal/admin"
)

func newReleaseHoldCommand() *cobra.Command {
	var connection adminConnection
	var isConfirmed bool
	command := &cobra.Command{
		Use:   "release-hold",
		Short: "Free the space that is kept for journal stores that will not return",
		Long: "After a recovery without some journal stores, the cluster deletes no older bytes until it has examined those stores.\n" +
			"This command ends that hold. The bytes of the writes that only those stores list are then deleted,\nand lifecycle rules apply again.",
		Args: cobra.NoArgs,
		RunE: connection.run(func(command *cobra.Command, client admin.Client, _ []string) error {
			status, err := client.GetStatus(command.Context())
			if err != nil {
				return err
			}
			if status.DeletionHold == nil {
				fmt.Fprintln(command.OutOrStdout(), "The cluster has no deletion hold.")
				return nil
			}
			nodes := strings.Join(status.DeletionHold.Nodes, ", ")
			if !isConfirmed {
				return fmt.Errorf("nothing was changed: add --confirm to give up the writes that only the former journal stores of %s hold", nodes)
			}
			if err := client.ReleaseDeletionHold(command.Context(), status.DeletionHold); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Released the deletion hold for %s.\n", nodes)
			return nil
		}),
	}
	connection.addFlags(command)
	command.Flags().BoolVar(&isConfirmed, "confirm", false, "end the hold")
	return command
}
