package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tyto-store/tyto/internal/admin"
)

func newKeyCommand() *cobra.Command {
	var connection adminConnection
	var asJSON bool
	command := &cobra.Command{
		Use: "key", Short: "Manage S3 access keys", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	connection.addFlags(command)
	command.PersistentFlags().BoolVar(&asJSON, "json", false, "print JSON")

	command.AddCommand(&cobra.Command{
		Use: "create NAME", Short: "Create a key and print its secret, which is never shown again", Args: cobra.ExactArgs(1),
		RunE: connection.run(func(command *cobra.Command, client admin.Client, arguments []string) error {
			key, err := client.CreateKey(command.Context(), admin.KeyOptions{Name: arguments[0]})
			if err != nil {
				return err
			}
			if asJSON {
				return printJSON(command.OutOrStdout(), key)
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "export AWS_ACCESS_KEY_ID=%s\nexport AWS_SECRET_ACCESS_KEY=%s\n", key.AccessKey, key.SecretKey)
			return err
		}),
	}, &cobra.Command{
		Use: "list", Short: "List the keys", Args: cobra.NoArgs,
		RunE: connection.run(func(command *cobra.Command, client admin.Client, _ []string) error {
			keys, err := client.ListKeys(command.Context())
			if err != nil {
				return err
			}
			if asJSON {
				return printJSON(command.OutOrStdout(), keys)
			}
			table := newTable(command.OutOrStdout())
			fmt.Fprintln(table, "ACCESS KEY\tNAME\tCREATED")
			for _, key := range keys {
				fmt.Fprintf(table, "%s\t%q\t%s\n", key.AccessKey, key.Name, key.Created.Format(time.RFC3339))
			}
			return table.Flush()
		}),
	}, &cobra.Command{
		Use: "revoke ACCESS_KEY", Short: "Revoke a key", Args: cobra.ExactArgs(1),
		RunE: connection.run(func(command *cobra.Command, client admin.Client, arguments []string) error {
			return client.RevokeKey(command.Context(), arguments[0])
		}),
	})
	return command
}
