package cli

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tyto-store/tyto/internal/access"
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
		Long: "Create a key and print its secret, which is never shown again.\n\n" +
			"Without --grant, the key may read, write and delete everything in every bucket.\n" +
			"A prefix is literal: lake/raw also covers lake/raw-2024/, so end it with / to mean a directory.",
		Example: "  tyto key create ingest --grant read-write:lake/raw/ --grant read:reference --expires-in 720h",
		RunE: connection.run(func(command *cobra.Command, client admin.Client, arguments []string) error {
			if options.Name = arguments[0]; command.Flags().Changed("expires-in") {
				options.Expires = time.Now().Add(lifetime)
			}
			key, err := client.CreateKey(command.Context(), options)
			if err != nil {
				return err
			}
			for _, note := range describeBroadGrants(options.Grants) {
				fmt.Fprintln(command.ErrOrStderr(), "note:", note)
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
		"state that no decommissioned node still runs behind a partition, so that revocations during an upgrade or after a forced recovery no longer count those nodes")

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

// describeBroadGrants returns a sentence for each way in which grants may cover more than their author expects.
func describeBroadGrants(grants []string) (notes []string) {
	if len(grants) == 0 {
		return []string{"the key may read, write and delete everything in every bucket, because it has no --grant"}
	}
	for _, text := range grants {
		if grant, err := access.ParseGrant(text); err == nil && grant.Prefix != "" && !strings.HasSuffix(grant.Prefix, "/") {
			notes = append(notes, fmt.Sprintf("grant %q covers every key that starts with %q, such as %q; %q covers only the directory",
				text, grant.Prefix, grant.Prefix+"-old/file", text+"/"))
		}
	}
	return notes
}
