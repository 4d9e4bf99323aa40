package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"io"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/encryption"
	"github.com/tyto-store/tyto/internal/loss"
)

func newLostCommand() *cobra.Command {
	var connection adminConnection
	var asJSON bool
	var masterKeyText string
	command := &cobra.Command{
		Use:   "lost",
		Short: "List the objects whose bytes or master key are lost, or that only diverged nodes hold",
		Long: "List the objects behind the losses that 'tyto status' reports, one on each line. That reads every record,\n" +
			"unless nothing is lost. 'tyto scrub' finds the losses that the cluster does not know of yet.\n" +
			"The exit code is 1 if the list is incomplete.",
		Args: cobra.NoArgs,
		RunE: connection.run(func(command *cobra.Command, client admin.Client, _ []string) error {
			listObjects, noun := client.ListLostObjects, "lost object"
			if command.Flags().Changed("master-key") {
				id, err := encryption.ParseKeyID(masterKeyText)
				if err != nil {
					return fmt.Errorf("--master-key: %w", err)
				}
				noun = "object"
				listObjects = func(ctx context.Context, visit func(loss.Object) error) error {
					return client.ListMasterKeyUses(ctx, id, visit)
				}
			}
			count, encoder := 0, json.NewEncoder(command.OutOrStdout())
			err := listObjects(command.Context(), func(object loss.Object) (err error) {
				if count++; asJSON {
					return encoder.Encode(object)
				}
				_, err = fmt.Fprintln(command.OutOrStdout(), describeLostObject(object))
				return err
			})
			if err == nil {
				fmt.Fprintf(command.ErrOrStderr(), "Found %s.\n", english.Plural(count, noun, ""))
			}
			return err
		}),
	}
	connection.addFlags(command)
	command.Flags().BoolVar(&asJSON, "json", false, "print one JSON object on each line")
	command.Flags().StringVar(&masterKeyText, "master-key", "", "list the versions and uploads that need the master key with this ID instead")
	return command
}

// describeLostObject quotes the key, which can have line breaks and terminal escapes.
func describeLostObject(object loss.Object) string {
	description := fmt.Sprintf("%-10s  %-10s  %q", object.State, object.Role, object.Bucket+"/"+object.Key)
	if object.VersionID != "" {
		description += "  version " + object.VersionID
	}
	if object.UploadID != "" {
		description += "  upload " + object.UploadID
	}
	if object.MasterKeyID != "" {
		description += "  master key " + object.MasterKeyID
	}
	return description
}

// printLostObjects prints nothing if lost is nil.
func printLostObjects(output io.Writer, lost *admin.LostObjects) {
	if lost == nil {
		return
	}
	fmt.Fprintf(output, "\nLost objects found: %d\n", lost.Count)
	for _, object := range lost.Objects {
		fmt.Fprintf(output, "  %s\n", describeLostObject(object))
	}
	switch {
	case lost.Error != "":
		fmt.Fprintf(output, "  The search is incomplete: %s\n", lost.Error)
	case !lost.IsComplete:
		fmt.Fprintln(output, "  The search continues. 'tyto lost' waits for all of them.")
	case lost.Count > uint64(len(lost.Objects)):
		fmt.Fprintln(output, "  'tyto lost' lists all of them.")
	}
}
