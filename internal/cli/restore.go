package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tyto-store/tyto/internal/restore"
	"github.com/tyto-store/tyto/internal/workload"
)

func newRestoreCommand() *cobra.Command {
	var config restore.Config
	var clusterFile, timeText string
	var isDryRun bool
	command := &cobra.Command{
		Use:   "restore BUCKET[/PREFIX] --to TIME (--cluster FILE | --endpoints URL,...)",
		Short: "Return the keys of a versioned prefix to an earlier time",
		Long: "Gives each key of the prefix a new version with the bytes that it had at TIME, or a delete marker if it did not exist.\n" +
			"It copies no bytes and removes no version. It is not atomic; after an interruption, run it again.\n" +
			"With --endpoints, credentials come from AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_SESSION_TOKEN.",
		Example: "  tyto restore lake/tables/orders/ --to 2027-01-10T08:00:00Z --dry-run --cluster tyto-dev/cluster.json\n" +
			"  tyto restore lake/tables/orders/ --to 15m --endpoints http://host1:9000",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if config.Bucket, config.Prefix, _ = strings.Cut(strings.TrimPrefix(arguments[0], "s3://"), "/"); config.Bucket == "" {
				return fmt.Errorf("the argument is %q; expected BUCKET or BUCKET/PREFIX", arguments[0])
			}
			if config.Time, err = parseRestoreTime(timeText, time.Now()); err != nil {
				return err
			}
			target := workload.Config{Endpoints: config.Endpoints}
			if err := loadBenchTarget(&target, clusterFile); err != nil {
				return err
			}
			config.Endpoints, config.AccessKey, config.SecretKey, config.Region = target.Endpoints, target.AccessKey, target.SecretKey, cmp.Or(target.Region, "us-east-1")
			if clusterFile == "" {
				config.SessionToken = os.Getenv("AWS_SESSION_TOKEN")
			}
			return runRestore(command.Context(), config, isDryRun, command.OutOrStdout(), command.ErrOrStderr())
		},
	}
	flags := command.Flags()
	flags.StringVar(&timeText, "to", "", "a time such as 2027-01-10T08:00:00Z, or a duration before now such as 15m")
	flags.BoolVar(&isDryRun, "dry-run", false, "print each change, and make none")
	flags.StringVar(&clusterFile, "cluster", "", "cluster.json with the endpoints and credentials")
	flags.StringSliceVar(&config.Endpoints, "endpoints", nil, "S3 endpoints; they replace those of --cluster")
	flags.IntVar(&config.Concurrency, "concurrency", 128, "writes in flight")
	command.MarkFlagsOneRequired("cluster", "endpoints")
	command.MarkFlagsOneRequired("to")
	return command
}

func parseRestoreTime(text string, now time.Time) (time.Time, error) {
	if age, err := time.ParseDuration(text); err == nil && age > 0 {
		return now.Add(-age), nil
	}
	parsed, err := time.Parse(time.RFC3339, text)
	if err != nil || parsed.After(now) {
		return time.Time{}, fmt.Errorf("--to is %q; expected a past time such as %s, or a duration such as 15m", text, now.UTC().Format(time.RFC3339))
	}
	return parsed, nil
}

// changeCounts counts the keys that a restore gives an earlier version, those that it gives a delete marker, and those that it skips.
type changeCounts struct{ restored, deleted, skipped int }

func (c *changeCounts) add(change restore.Change, err error) {
	switch {
	case err != nil:
		c.skipped++
	case change.VersionID == "":
		c.deleted++
	default:
		c.restored++
	}
}

func runRestore(ctx context.Context, config restore.Config, isDryRun bool, output, progressOutput io.Writer) error {
	restorer, err := restore.New(ctx, config)
	if err != nil {
		return err
	}
	defer restorer.Close()
	var planned, applied changeCounts
	keyCount, err := restorer.VisitChanges(ctx, func(change restore.Change) error {
		switch planned.add(change, change.Err); {
		case !isDryRun:
		case change.Err != nil:
			fmt.Fprintf(output, "skip    %q: %v\n", change.Key, change.Err)
		case change.VersionID == "":
			fmt.Fprintf(output, "delete  %q\n", change.Key)
		default:
			fmt.Fprintf(output, "restore %q to version %s, %d bytes\n", change.Key, change.VersionID, change.Size)
		}
		return nil
	})
	if err != nil {
		return err
	}
	fmt.Fprintf(output, "Compared %d keys with %s: %d to restore, %d to delete.\n", keyCount, config.Time.UTC().Format(time.RFC3339), planned.restored, planned.deleted)
	if isDryRun || planned == (changeCounts{}) {
		return nil
	}

	bar := newProgressBar(progressOutput, planned.restored+planned.deleted+planned.skipped)
	err = restorer.ApplyChanges(ctx, func(change restore.Change, err error) {
		bar.advance()
		if applied.add(change, err); err != nil {
			fmt.Fprintf(output, "skipped %q: %v\n", change.Key, err)
		}
	})
	bar.finish()
	fmt.Fprintf(output, "Restored %d keys and deleted %d.\n", applied.restored, applied.deleted)
	if err == nil && applied.skipped > 0 {
		return fmt.Errorf("skipped %d keys; stop other writers, check the keys, and run it again with --to %s", applied.skipped, config.Time.UTC().Format(time.RFC3339))
	}
	return err
}
