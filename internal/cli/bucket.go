package cli

import (
	"fmt"
	"io"
	"strconv"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/object"
)

const (
	noQuota = "none"
	// maxUnremarkedAge, in seconds, is the normal lag of usage.
	maxUnremarkedAge = 5
)

func newBucketCommand() *cobra.Command {
	var connection adminConnection
	command := &cobra.Command{
		Use: "bucket", Short: "Show the usage of buckets, and set quotas", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	connection.addFlags(command)

	var asJSON bool
	list := &cobra.Command{
		Use: "list", Short: "List the buckets with their objects, bytes and quotas", Args: cobra.NoArgs,
		Long: "List the buckets with their objects, bytes and quotas. Noncurrent versions count in both sums,\nand incomplete uploads in the size. The figures are normally at most 5 seconds old.",
		RunE: connection.run(func(command *cobra.Command, client admin.Client, _ []string) error {
			buckets, err := client.ListBuckets(command.Context())
			if err != nil {
				return err
			}
			if asJSON {
				return printJSON(command.OutOrStdout(), buckets)
			}
			return printBuckets(command.OutOrStdout(), buckets)
		}),
	}
	list.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	command.AddCommand(list, newQuotaCommand(&connection))
	return command
}

func newQuotaCommand(connection *adminConnection) *cobra.Command {
	var change admin.QuotaChange
	command := &cobra.Command{
		Use: "quota BUCKET", Short: "Limit the size or the number of objects of a bucket", Args: cobra.ExactArgs(1),
		Long: "Limit the size or the number of objects of a bucket. About 6 seconds after it reaches a limit, uploads and\n" +
			"copies get 403 QuotaExceeded. Reads and deletes still work. A limit that is not given stays as it is.",
		Example: "  tyto bucket quota lake --size 500TiB\n  tyto bucket quota lake --size none --objects 1000000",
		PreRunE: func(_ *cobra.Command, arguments []string) error { return object.CheckBucketName(arguments[0]) },
		RunE: connection.run(func(command *cobra.Command, client admin.Client, arguments []string) error {
			return client.SetQuota(command.Context(), arguments[0], change)
		}),
	}
	command.Flags().Func("size", "limit on the `bytes` of objects, noncurrent versions and incomplete uploads, such as 10TiB; or none", func(text string) (err error) {
		change.Bytes, err = parseQuota(text, humanize.ParseBytes)
		return err
	})
	command.Flags().Func("objects", "limit on the `number` of objects and noncurrent versions; or none", func(text string) (err error) {
		change.Objects, err = parseQuota(text, func(text string) (uint64, error) { return strconv.ParseUint(text, 10, 64) })
		return err
	})
	command.MarkFlagsOneRequired("size", "objects")
	return command
}

// parseQuota refuses 0, which an operator may mean as a limit and which is stored as none.
func parseQuota(text string, parse func(string) (uint64, error)) (*uint64, error) {
	if text == noQuota {
		return new(uint64), nil
	}
	quota, err := parse(text)
	if err != nil || quota == 0 {
		return nil, fmt.Errorf("expected a limit of at least 1, or %s", noQuota)
	}
	return &quota, nil
}

func describeQuotas(bucket *admin.Bucket) (text string) {
	if bucket.QuotaBytes != 0 {
		text = humanize.IBytes(bucket.QuotaBytes)
	}
	if bucket.QuotaObjects != 0 {
		if text != "" {
			text += ", "
		}
		text += humanize.Comma(int64(bucket.QuotaObjects)) + " objects"
	}
	switch {
	case text == "":
		return noQuota
	case bucket.IsQuotaReached:
		return text + " (reached)"
	}
	return text
}

func printBuckets(output io.Writer, buckets []admin.Bucket) error {
	table := newTable(output)
	fmt.Fprintln(table, "NAME\tOBJECTS\tSIZE\tNONCURRENT\tUPLOADS\tQUOTA")
	for _, bucket := range buckets {
		note := ""
		if bucket.IsPartial {
			note = "\tstill counting"
		} else if bucket.AgeSeconds > maxUnremarkedAge {
			note = fmt.Sprintf("\tcounted %.0f s ago", bucket.AgeSeconds)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s%s\n", bucket.Name, humanize.Comma(bucket.Objects), humanize.IBytes(uint64(bucket.Bytes)),
			humanize.IBytes(uint64(bucket.NoncurrentBytes)), humanize.IBytes(uint64(bucket.UploadBytes)), describeQuotas(&bucket), note)
	}
	return table.Flush()
}
