package cli

import (
	"fmt"
	"io"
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
	addKey := func(command *cobra.Command, client admin.Client, name string) (admin.Key, error) {
		if options.Name = name; command.Flags().Changed("expires-in") {
			options.Expires = time.Now().Add(lifetime)
		}
		key, err := client.CreateKey(command.Context(), options)
		if err == nil {
			printGrantNotes(command, options.Grants)
		}
		return key, err
	}
	create := &cobra.Command{
		Use: "create NAME", Short: "Create a key and print its secret, which is never shown again", Args: cobra.ExactArgs(1),
		Long: "Create a key and print its secret, which is never shown again.\n\n" +
			"Without --grant, the key may read, write and delete everything in every bucket. read-put may not delete.\n" +
			"A prefix is literal: lake/raw also covers lake/raw-2024/, so end it with / to mean a directory.",
		Example: "  tyto key create ingest --grant read-put:lake/raw/ --grant read:reference --expires-in 720h",
		RunE: connection.run(func(command *cobra.Command, client admin.Client, arguments []string) error {
			key, err := addKey(command, client, arguments[0])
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
	importKey := &cobra.Command{
		Use: "import NAME ACCESS_KEY", Short: "Add a key that clients already have; its secret is read from standard input", Args: cobra.ExactArgs(2),
		Example: "  tyto key import ingest OLDACCESSKEY --grant read-write:lake <secret.txt",
		RunE: connection.run(func(command *cobra.Command, client admin.Client, arguments []string) error {
			secret, err := io.ReadAll(io.LimitReader(command.InOrStdin(), 4096))
			if err != nil {
				return fmt.Errorf("read the secret from standard input: %w", err)
			}
			options.AccessKey, options.SecretKey = arguments[1], strings.TrimSpace(string(secret))
			if err := access.CheckCredentials(options.AccessKey, options.SecretKey); err != nil {
				return err
			}
			key, err := addKey(command, client, arguments[0])
			if key.SecretKey = ""; err != nil || !asJSON {
				return err
			}
			return printJSON(command.OutOrStdout(), key)
		}),
	}
	for _, adding := range []*cobra.Command{create, importKey} {
		adding.Flags().StringArrayVar(&options.Grants, "grant", nil,
			"MODE:BUCKET[/PREFIX], where MODE is read, read-put or read-write and BUCKET may be *; repeat for several (default: read-write:*)")
		adding.Flags().DurationVar(&lifetime, "expires-in", 0, "lifetime of the key (default: unlimited)")
	}
	setGrants := &cobra.Command{
		Use: "set-grants ACCESS_KEY GRANT...", Short: "Replace the grants of a key and of its temporary credentials", Args: cobra.MinimumNArgs(2),
		Example: "  tyto key set-grants ACCESS_KEY read-put:lake/raw/ read:reference",
		RunE: connection.run(func(command *cobra.Command, client admin.Client, arguments []string) error {
			err := client.SetGrants(command.Context(), arguments[0], arguments[1:])
			if err == nil {
				printGrantNotes(command, arguments[1:])
			}
			return err
		}),
	}

	var assumesStopped bool
	revoke := &cobra.Command{
		Use: "revoke ACCESS_KEY", Short: "Revoke a key", Args: cobra.ExactArgs(1),
		RunE: connection.run(func(command *cobra.Command, client admin.Client, arguments []string) error {
			return client.RevokeKey(command.Context(), arguments[0], assumesStopped)
		}),
	}
	revoke.Flags().BoolVar(&assumesStopped, "assume-removed-nodes-stopped", false,
		"state that no decommissioned node still runs behind a partition, so that revocations during an upgrade or after a forced recovery no longer count those nodes")

	command.AddCommand(create, importKey, setGrants, &cobra.Command{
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

func printGrantNotes(command *cobra.Command, grants []string) {
	for _, note := range describeBroadGrants(grants) {
		fmt.Fprintln(command.ErrOrStderr(), "note:", note)
	}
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
