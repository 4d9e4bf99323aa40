package cli

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/tyto-store/tyto/internal/admin"
)

func newStatusCommand() *cobra.Command {
	var connection adminConnection
	var asJSON bool
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the health of nodes, disks, shards and stored bytes",
		Args:  cobra.NoArgs,
		RunE: connection.run(func(command *cobra.Command, client admin.Client, _ []string) error {
			status, err := client.GetStatus(command.Context())
			if err != nil {
				return err
			}
			if asJSON {
				return printJSON(command.OutOrStdout(), status)
			}
			return printStatus(command.OutOrStdout(), status)
		}),
	}
	connection.addFlags(command)
	command.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return command
}

func newTable(output io.Writer) *tabwriter.Writer {
	return tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
}

func printStatus(output io.Writer, status *admin.Status) error {
	table := newTable(output)
	printFindings(output, status)
	printLostObjects(output, status.LostObjects)
	printMasterKeys(table, status)
	if capacity := status.Capacity; capacity.TotalBytes > 0 {
		fmt.Fprintf(table, "\nCapacity of the data disks: %s, of which %s is free.\n", humanize.IBytes(capacity.TotalBytes), humanize.IBytes(capacity.AvailableBytes))
	}
	printRedundancy(table, status.Redundancy)

	fmt.Fprintln(table, "\nNODE\tZONE\tADDRESS\tSTATE\tDISKS")
	for _, node := range status.Nodes {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", node.Name, node.Zone, node.Address, describeNodeState(node), describeDisks(node))
	}
	fmt.Fprintln(table, "\nSHARD\tLEADER\tTERM\tLIVE VOTERS\tSIZE\tSTART KEY")
	for _, shard := range status.Shards {
		fmt.Fprintf(table, "%d\t%s\t%d\t%d/%d\t%s\t%.48s\n", shard.ID, cmp.Or(shard.Leader, "none"), shard.Term,
			shard.LiveVoters, len(shard.Voters), humanize.IBytes(shard.SizeBytes), shard.StartKey)
	}
	return table.Flush()
}

func printMasterKeys(table io.Writer, status *admin.Status) {
	if status.MasterKeyID != "" {
		fmt.Fprintf(table, "\nMaster key in use: %s\n", status.MasterKeyID)
	}
	if len(status.MasterKeys) == 0 {
		return
	}
	fmt.Fprintln(table, "\nMASTER KEY\tSTATE\tVERSIONS\tUPLOADS\tACCESS KEYS")
	for _, key := range status.MasterKeys {
		state := "only in files"
		switch {
		case key.IsMissing:
			state = "missing"
		case key.ID == status.MasterKeyID:
			state = "in use"
		case key.IsWrapped:
			state = "wrapped"
		}
		fmt.Fprintf(table, "%s\t%s\t%d\t%d\t%d\n", key.ID, state, key.Versions, key.Uploads, key.AccessKeys)
	}
	if status.AreMasterKeyCountsIncomplete {
		fmt.Fprintln(table, "These counts are incomplete: a shard has no recent count, or a node is not upgraded.")
	}
}

func printFindings(output io.Writer, status *admin.Status) {
	switch {
	case !status.Healthy:
		fmt.Fprintf(output, "Cluster %s is degraded.\n", status.ClusterID)
	case len(status.Findings) > 0 && status.Findings[0].Severity != admin.SeverityNotice:
		fmt.Fprintf(output, "Cluster %s is healthy, but needs attention.\n", status.ClusterID)
	default:
		fmt.Fprintf(output, "Cluster %s is healthy.\n", status.ClusterID)
	}
	if status.Findings == nil { // The node runs release 0.3.
		for _, line := range slices.Concat(status.Problems, status.Warnings) {
			fmt.Fprintf(output, "  %s\n", line)
		}
	}
	for _, finding := range status.Findings {
		fmt.Fprintf(output, "\n%s: %s\n", strings.ToUpper(string(finding.Severity)), finding.Title)
		for _, detail := range finding.Details {
			fmt.Fprintf(output, "  - %s\n", detail)
		}
		fmt.Fprintf(output, "  %s\n", finding.Action)
	}
}

func printRedundancy(table io.Writer, redundancy admin.Redundancy) {
	if redundancy.IsPartial {
		fmt.Fprintln(table, "\nThe sizes below are incomplete, because some extents have not been scanned.")
	}
	fmt.Fprintln(table, "\nCOPIES\tDATA")
	for count, byteCount := range slices.Backward(redundancy.BytesByCopyCount) {
		if byteCount > 0 || count == len(redundancy.BytesByCopyCount)-1 {
			fmt.Fprintf(table, "%d\t%s\n", count, humanize.IBytes(byteCount))
		}
	}
	if redundancy.LogicalBytes > 0 {
		fmt.Fprintf(table, "\n%s of data takes %s on the disks (%.2f times); %s is erasure-coded.\n", humanize.IBytes(redundancy.LogicalBytes),
			humanize.IBytes(redundancy.RawBytes), float64(redundancy.RawBytes)/float64(redundancy.LogicalBytes), humanize.IBytes(redundancy.EncodedBytes))
	}
	printProgress(table, "Erasure coding has %s to encode", redundancy.EncodingBacklogBytes, 0)
	printProgress(table, "Repair has %s to copy", redundancy.RepairPendingBytes, redundancy.RepairBytesPerSecond)
	printProgress(table, "Rebalancing has %s to move", redundancy.RebalancePendingBytes, redundancy.RebalanceBytesPerSecond)
}

func printProgress(table io.Writer, format string, pendingBytes uint64, bytesPerSecond float64) {
	if pendingBytes == 0 {
		return
	}
	fmt.Fprintf(table, "\n"+format, humanize.IBytes(pendingBytes))
	if bytesPerSecond > 0 {
		remaining := time.Duration(min(math.Ceil(float64(pendingBytes)/bytesPerSecond), math.MaxInt32)) * time.Second
		fmt.Fprintf(table, " at %s/s: about %v", humanize.IBytes(uint64(bytesPerSecond)), remaining)
	}
	fmt.Fprintln(table, ".")
}

func describeNodeState(node admin.NodeStatus) string {
	switch {
	case !node.Up:
		return "down"
	case node.Draining:
		return "draining"
	case len(node.Disks) > 0 && !node.HasJournal:
		return "up, no journal"
	default:
		return "up"
	}
}

func describeDisks(node admin.NodeStatus) string {
	var descriptions []string
	for _, disk := range node.Disks {
		switch {
		case disk.State != "active":
			descriptions = append(descriptions, fmt.Sprintf("%s (%q)", disk.State, disk.Path))
		case node.Up && disk.TotalBytes == 0:
			descriptions = append(descriptions, "not yet measured")
		case node.Up:
			descriptions = append(descriptions, humanize.IBytes(disk.AvailableBytes)+" free")
		default:
			descriptions = append(descriptions, "unreachable")
		}
	}
	if node.FailedJournalDisk != "" {
		descriptions = append(descriptions, fmt.Sprintf("journal disk failed (%q)", node.FailedJournalDisk))
	}
	return cmp.Or(strings.Join(descriptions, ", "), "none (gateway)")
}
