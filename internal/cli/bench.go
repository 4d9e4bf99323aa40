package cli

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tyto-store/tyto/internal/devcluster"
	"github.com/tyto-store/tyto/internal/workload"
)

func newBenchCommand() *cobra.Command {
	var config workload.Config
	var clusterFile string
	var rates []string
	var limits []time.Duration
	var warmup, duration time.Duration
	var readBack, isJSON, isQuiet bool
	command := &cobra.Command{
		Use:   "bench (--cluster FILE | --endpoints URL,...)",
		Short: "Measure any S3 service and check every answer",
		Long: "Writes new data to a new bucket, applies a workload, and checks the bytes and the freshness of every answer.\n" +
			"The exit code is 1 after a wrong answer. The objects are not deleted afterwards.\n" +
			"With --endpoints, credentials come from AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_REGION.",
		Example: "  tyto bench --cluster tyto-dev/cluster.json --rate max,70%\n" +
			"  tyto bench --cluster tyto-dev/cluster.json --rate search:20000 --duration 60s --settle 30s\n" +
			"  tyto bench --endpoints http://host1:9000,http://host2:9000 --workload hot-key --rate 100000 --json",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			steps, err := workload.ParseSteps(rates, warmup, duration)
			if err != nil {
				return err
			}
			if len(limits) != 3 {
				return fmt.Errorf("--limits=%v: expected three durations, for GET, PUT and LIST", limits)
			}
			config.Limits = workload.Limits{Get: limits[0], Put: limits[1], List: limits[2]}
			if err := loadBenchTarget(&config, clusterFile); err != nil {
				return err
			}
			if !isQuiet {
				config.Progress = command.ErrOrStderr()
			}
			go paceGarbageCollector(command.Context(), generatorGarbageBytes, func(uint64) {})
			report, err := workload.Run(command.Context(), config, steps, readBack)
			if report == nil {
				return err
			}
			if isJSON {
				err = errors.Join(err, printJSON(command.OutOrStdout(), report))
			} else {
				report.WriteText(command.OutOrStdout())
			}
			return errors.Join(report.Err(), err)
		},
	}
	flags := command.Flags()
	flags.StringVar(&clusterFile, "cluster", "", "cluster.json with the endpoints, credentials, metrics URLs and server PIDs")
	flags.StringSliceVar(&config.Endpoints, "endpoints", nil, "S3 endpoints; they replace those of --cluster")
	flags.StringSliceVar(&config.UnmeasuredEndpoints, "unmeasured", nil, "endpoints whose requests are sent and checked, but left out of the figures")
	flags.StringSliceVar(&config.MetricsURLs, "metrics", nil, "metrics URL of each Tyto node, for the counts of each step; they replace those of --cluster")
	flags.StringSliceVar(&config.HostMetricsURLs, "host-metrics", nil, "node exporter URL of each server machine, for packets and device bytes")
	flags.StringVar(&config.Bucket, "bucket", "", "bucket to use, created if absent (default: a new one)")
	flags.StringVar(&config.Workload, "workload", "mixed", "one of "+strings.Join(workload.ListWorkloads(), ", "))
	flags.StringVar(&config.Sizes, "sizes", "", "small (4 to 16 KiB), full (log-normal, to 64 MiB), parquet (12 to 72 MB) or one size such as 1MiB (default by workload)")
	flags.StringVar((*string)(&config.Payload), "payload", string(workload.PayloadUnsigned), "unsigned, sha256 or trailer")
	flags.StringVar(&config.Mix, "mix", "", "ratio GET:PUT:LIST (default by workload)")
	flags.BoolVar(&config.Multipart, "multipart", false, "send each PUT as a multipart upload of one part")
	flags.IntVar(&config.Objects, "objects", 0, "objects written before the measurement (default by workload and number of servers)")
	flags.IntVar(&config.Connections, "connections", 0, "connections, spread over the endpoints (default by workload)")
	flags.DurationVar(&config.PartitionInterval, "partition-interval", 0,
		"mixed: interval after which new files, and half of the reads, move to new prefixes (default: never)")
	flags.IntVar(&config.Writers, "writers", 0, "hot-key: additional connections that overwrite the key (default: --write-rate times the PUT limit, from 64 to 4096)")
	flags.Float64Var(&config.WriteRate, "write-rate", 0, "hot-key: overwrites per second (default 5000)")
	flags.IntVar(&config.Probes, "probes", 8, "keys whose availability gaps are measured")
	flags.DurationVar(&config.Timeout, "timeout", workload.DefaultTimeout, "timeout of one request")
	flags.StringSliceVar(&rates, "rate", []string{"max"}, "one step per value: max (closed loop), requests per second (open loop), a percentage of max,\n"+
		"or search:RATE (the highest rate within --limits, starting from RATE).\n"+
		"A suffix such as @10s+20s gives one step its own warm-up and duration")
	flags.DurationSliceVar(&limits, "limits", []time.Duration{workload.DefaultLimits.Get, workload.DefaultLimits.Put, workload.DefaultLimits.List},
		"p99 latency limits of GET and HEAD, of PUT and DELETE, and of LIST")
	flags.Float64Var(&config.SearchPrecision, "precision", workload.DefaultSearchPrecision, "relative precision of a search")
	flags.DurationVar(&config.TrialDuration, "trial-duration", workload.DefaultTrialDuration, "measured time of each trial of a search or of --settle")
	flags.DurationVar(&config.SettleTimeout, "settle", 0, "longest time at each new rate to wait under load until the shards stop changing")
	flags.DurationVar(&duration, "duration", 10*time.Second, "measured time of each step")
	flags.DurationVar(&warmup, "warmup", 2*time.Second, "unmeasured time before each step")
	flags.BoolVar(&readBack, "read-back", true, "read and list every key at the end")
	flags.StringSliceVar(&config.Clients, "clients", nil, "HOST:PORT of each process that shares the run; start all with the same options")
	flags.IntVar(&config.ClientIndex, "client-index", 0, "index of this process in --clients")
	flags.BoolVar(&config.Encrypts, "encrypt", false, "make SSE-S3 the default encryption of the bucket first")
	flags.UintVar(&config.Sessions, "sessions", 0, "sign with this many temporary credentials, from AssumeRole with a catalog's policy (default: the access key)")
	flags.BoolVar(&isJSON, "json", false, "print the report as JSON")
	flags.BoolVar(&isQuiet, "quiet", false, "print no progress")
	command.MarkFlagsOneRequired("cluster", "endpoints")
	return command
}

// loadBenchTarget sets the endpoints, credentials, metrics URLs and PIDs from clusterFile, or the
// credentials from the environment if clusterFile is empty.
func loadBenchTarget(config *workload.Config, clusterFile string) error {
	if clusterFile == "" {
		config.AccessKey, config.SecretKey = os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")
		config.SessionToken = os.Getenv("AWS_SESSION_TOKEN")
		config.Region = cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION"))
		if config.AccessKey == "" || config.SecretKey == "" {
			return errors.New("--endpoints needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
		}
		return nil
	}
	content, err := os.ReadFile(clusterFile)
	if err != nil {
		return fmt.Errorf("--cluster: %w", err)
	}
	var description devcluster.Description
	if err := json.Unmarshal(content, &description); err != nil {
		return fmt.Errorf("--cluster %s: %w", clusterFile, err)
	}
	config.AccessKey, config.SecretKey, config.Region = description.AccessKey, description.SecretKey, description.Region
	hasEndpoints, hasMetricsURLs := len(config.Endpoints) > 0, len(config.MetricsURLs) > 0
	for _, node := range description.ListMembers() {
		config.ServerPIDs = append(config.ServerPIDs, node.PID)
		if node.S3Endpoint != "" && !hasEndpoints {
			config.Endpoints = append(config.Endpoints, node.S3Endpoint)
		}
		if node.AdminEndpoint != "" && !hasMetricsURLs {
			config.MetricsURLs = append(config.MetricsURLs, node.AdminEndpoint+"/metrics")
		}
	}
	return nil
}
