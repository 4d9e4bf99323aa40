package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tyto-store/tyto/internal/admin"
)

func newConsoleCommand() *cobra.Command {
	connection := adminConnection{isControllerOptional: true}
	command := &cobra.Command{
		Use:   "console",
		Short: "Print the address and the password of the web console",
		Args:  cobra.NoArgs,
		RunE: connection.run(func(command *cobra.Command, client admin.Client, _ []string) error {
			_, err := fmt.Fprintf(command.OutOrStdout(), "URL:      %s/\nUser:     %s\nPassword: %s\n",
				client.Endpoint, admin.ConsoleUserName, admin.DeriveConsolePassword(client.Token))
			return err
		}),
	}
	connection.addFlags(command)
	return command
}
