package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tyto-store/tyto/internal/admin"
)

func newConsoleCommand() *cobra.Command {
	connection := adminConnection{isControllerOptional: true}
	var showsKeys bool
	command := &cobra.Command{
		Use:   "console",
		Short: "Print the address and the password of the web console",
		Args:  cobra.NoArgs,
		RunE: connection.run(func(command *cobra.Command, client admin.Client, _ []string) error {
			user, password := admin.ConsoleUserName, admin.DeriveConsolePassword(client.Token)
			if showsKeys {
				user, password = admin.KeyViewerUserName, admin.DeriveKeyViewerPassword(client.Token)
			}
			_, err := fmt.Fprintf(command.OutOrStdout(), "URL:      %s/\nUser:     %s\nPassword: %s\n", client.Endpoint, user, password)
			return err
		}),
	}
	connection.addFlags(command)
	command.Flags().BoolVar(&showsKeys, "show-keys", false, "print a user who also sees the keys of lost objects")
	return command
}
