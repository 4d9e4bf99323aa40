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

	var options admin.KeyOptions
	var lifetime time.Duration
	create := &cobra.Command{
		Use: "create NAME", Short: "Create a key and print its secret, which is never shown again", Args: cobra.ExactArgs(1),
		Example: "  tyto key create ingest --grant read-write:lake/raw/ --grant read:reference --expires-in 720h",
		RunE: connection.run(func(command *cobra.Command, client admin.Client, arguments []string) error {
			if options.Name = arguments[0]; command.Flags().Changed("expires-in") {
				options.Expires = time.Now().Add(lifetime)
			}
			key, err := client.CreateKey(command.Context(), options)
			if err != nil {
				return err
			}
			if asJSON {
				return printJSON(command.OutOrStdout(), key)
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "export AWS_ACCESS_KEY_ID=%s\nexport AWS_SECRET_ACCESS_KEY=%s\n", key.AccessKey, key.SecretKey)
			return err
		}),
	}
	create.Flags().StringArrayVar(&options.Grants, "grant", nil,
		"read:BUCKET[/PREFIX] or read-write:BUCKET[/PREFIX], where BUCKET may be *; repeat for several (default: read-write:*)")
	create.Flags().DurationVar(&lifetime, "expires-in", 0, "lifetime of the key (default: unlimited)")

	var assumesStopped bool
	revoke := &cobra.Command{
		Use: "revoke ACCESS_KEY", Short: "Revoke a key", Args: cobra.ExactArgs(1),
		RunE: connection.run(func(command *cobra.Command, client admin.Client, arguments []string) error {
			return client.RevokeKey(command.Context(), arguments[0], assumesStopped)
		}),
	}
	revoke.Flags().BoolVar(&assumesStopped, "assume-removed-nodes-stopped", false,
		"state that no decommissioned node still runs behind a partition, so that revocations no longer count those nodes")

	command.AddCommand(create, &cobra.Command{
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
			fmt.Fprintln(table, "ACCESS KEY\tNAME\tCREATED\tEXPIRES\tGRANTS")
			for _, key := range keys {
				expires := "never"
				if !key.Expires.IsZero() {
					expires = key.Expires.Format(time.RFC3339)
				}
				fmt.Fprintf(table, "%s\t%q\t%s\t%s\t%q\n", key.AccessKey, key.Name, key.Created.Format(time.RFC3339), expires, key.Grants)
			}
			return table.Flush()
		}),
	}, revoke)
	return command
}
