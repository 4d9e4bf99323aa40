package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/tyto-store/tyto/internal/admin"
)

func newScrubCommand() *cobra.Command {
	var connection adminConnection
	var asJSON bool
	command := &cobra.Command{
		Use:   "scrub [NODE|ZONE]",
		Short: "Verify every stored byte now, and repair what is damaged",
		Long: "Read and verify every replica and the journal of all nodes, or of one node or zone, and wait for the\n" +
			"result. The rate yields to client requests. The exit code is 1 if something could not be verified,\n" +
			"or if the cluster knows of lost data or lacks a master key that is needed.",
		Args: cobra.MaximumNArgs(1),
		RunE: connection.run(func(command *cobra.Command, client admin.Client, arguments []string) error {
			results, err := client.Scrub(command.Context(), admin.ScrubRequest{Target: strings.Join(arguments, "")})
			if err != nil {
				return err
			}
			if asJSON {
				err = printJSON(command.OutOrStdout(), results)
			} else {
				err = printScrubResults(command.OutOrStdout(), results)
			}
			return cmp.Or(err, checkScrubResults(results))
		}),
	}
	connection.addFlags(command)
	command.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return command
}

func checkScrubResults(results []admin.NodeScrub) error {
	if len(results) > 0 && results[0].MasterKeyError != "" {
		return fmt.Errorf("%s; see `tyto status`", results[0].MasterKeyError)
	}
	if slices.ContainsFunc(results, func(result admin.NodeScrub) bool {
		return result.Failed > 0 || result.Error != "" || result.JournalError != ""
	}) {
		return errors.New("some data is lost or could not be verified; see `tyto status`")
	}
	return nil
}

func printScrubResults(output io.Writer, results []admin.NodeScrub) error {
	table := newTable(output)
	fmt.Fprintln(table, "NODE\tREPLICAS\tVERIFIED\tREPAIRED\tFAILED\tSKIPPED\tORPHANS\tJOURNAL")
	for _, result := range results {
		if result.Error != "" {
			fmt.Fprintf(table, "%s\t-\t-\t-\t-\t-\t-\tnot verified: %s\n", result.Node, result.Error)
			continue
		}
		fmt.Fprintf(table, "%s\t%d\t%s\t%d\t%d\t%d\t%d\t%s\n", result.Node, result.Replicas, humanize.IBytes(result.VerifiedBytes),
			result.Repaired, result.Failed, result.Skipped, result.Orphans, cmp.Or(result.JournalError, "intact"))
	}
	return table.Flush()
}
