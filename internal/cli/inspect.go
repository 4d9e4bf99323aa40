package cli

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/tyto-store/tyto/internal/admin"
)

func newInspectCommand() *cobra.Command {
	var connection adminConnection
	var asJSON bool
	command := &cobra.Command{
		Use:   "inspect BUCKET/KEY",
		Short: "Show an object's shard and replicas, and verify each replica's checksums",
		Long: "Show an object's shard and replicas, and verify each replica's checksums. The exit code is 1 if one of\n" +
			"its extents has no replica that is reachable and intact, and too few such fragments.",
		Args: cobra.ExactArgs(1),
		RunE: connection.run(func(command *cobra.Command, client admin.Client, arguments []string) error {
			bucket, key, _ := strings.Cut(strings.TrimPrefix(arguments[0], "s3://"), "/")
			if bucket == "" || key == "" {
				return fmt.Errorf("argument %q: expected BUCKET/KEY", arguments[0])
			}
			inspection, err := client.InspectObject(command.Context(), bucket, key)
			if err != nil {
				return err
			}
			if asJSON {
				return cmp.Or(printJSON(command.OutOrStdout(), inspection), checkInspection(inspection))
			}
			table := newTable(command.OutOrStdout())
			fmt.Fprintf(table, "%q: %s, modified %s, in shard %d (leader %s)\n", bucket+"/"+key,
				humanize.IBytes(inspection.Size), inspection.Modified.Format(time.RFC3339), inspection.Shard, inspection.Leader)
			fmt.Fprintln(table, "\nEXTENT\tSTATE\tBYTES\tZONE\tNODE\tDISK\tCHECKSUMS")
			for _, extent := range inspection.Extents {
				for _, replica := range extent.Replicas {
					fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%s\t%s\t%s\n",
						extent.ID, extent.State, extent.Bytes, replica.Zone, replica.Node, replica.Disk, replica.Checksums)
				}
				for _, fragment := range extent.Fragments {
					fmt.Fprintf(table, "%s\tfragment %d, any %d suffice\t%d\t%s\t%s\t%s\t%s\n",
						extent.ID, fragment.Index, extent.DataFragmentCount, extent.Bytes, fragment.Zone, fragment.Node, fragment.Disk, fragment.Checksums)
				}
			}
			return cmp.Or(table.Flush(), checkInspection(inspection))
		}),
	}
	connection.addFlags(command)
	command.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return command
}

func checkInspection(inspection *admin.Inspection) error {
	for _, extent := range inspection.Extents {
		if !extent.IsReadable() {
			return fmt.Errorf("no reachable replica of extent %s has the object's bytes intact", extent.ID)
		}
	}
	return nil
}
