package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/tyto-store/tyto/internal/clock"
	"github.com/tyto-store/tyto/internal/devcluster"
	"github.com/tyto-store/tyto/internal/workload"
)

const (
	demoZone          = "c"
	demoPhaseDuration = 5 * time.Second
	demoHealthTimeout = 3 * time.Minute
)

// demoPhase is a period of load. Its fault is applied one second in.
type demoPhase struct {
	title      string
	applyFault func(ctx context.Context, target string) error
}

// runDemo applies checked traffic while a zone is killed and restored.
func runDemo(ctx context.Context, cluster *devcluster.Cluster, description *devcluster.Description, output io.Writer) error {
	config := workload.Config{
		AccessKey: description.AccessKey, SecretKey: description.SecretKey, Region: description.Region,
		Workload: "mixed", Objects: 2000, Connections: 96, Probes: 6,
	}
	// Like a load balancer's clients, these stay with the nodes that survive.
	for _, node := range description.ListMembers() {
		if node.Zone != demoZone {
			config.Endpoints = append(config.Endpoints, node.S3Endpoint)
		}
	}
	runner, err := workload.NewRunner(ctx, config)
	if err != nil {
		return err
	}
	defer runner.Close()
	fmt.Fprintf(output, "%d nodes are up. Applying data-lake traffic (GET:PUT:LIST = 80:8:1) and checking every answer.\n\n", len(description.ListMembers()))
	if err := runner.Prepare(ctx); err != nil {
		return err
	}
	fmt.Fprintf(output, "%-18s %10s %10s %10s %7s %12s\n", "", "requests/s", "GET p99", "PUT p99", "errors", "longest gap")
	for _, phase := range []demoPhase{
		{"All zones up", func(context.Context, string) error { return nil }},
		{"Zone " + demoZone + " killed", cluster.Kill},
		{"Zone " + demoZone + " restarted", cluster.Restart},
	} {
		if err := runDemoPhase(ctx, runner, phase, output); err != nil {
			return err
		}
	}
	if err := waitUntilHealthy(ctx, cluster, output); err != nil {
		return err
	}
	if err := runner.ReadBack(ctx); err != nil {
		return err
	}
	report, err := runner.Finish(ctx)
	if err != nil {
		return err
	}
	fmt.Fprintf(output, "Read back %s keys. Wrong answers: %d.\n", humanize.Comma(report.KeysReadBack), report.WrongAnswers)
	return report.Err()
}

func runDemoPhase(ctx context.Context, runner *workload.Runner, phase demoPhase, output io.Writer) error {
	faultResult := make(chan error, 1)
	time.AfterFunc(time.Second, func() { faultResult <- phase.applyFault(ctx, demoZone) })
	step, err := runner.RunStep(ctx, workload.Step{Duration: demoPhaseDuration})
	if err := errors.Join(err, <-faultResult); err != nil {
		return err
	}
	_, err = fmt.Fprintf(output, "%-18s %10s %7.1f ms %7.1f ms %7d %9.0f ms\n", phase.title, humanize.Comma(int64(step.RequestsPerSecond)),
		step.Latencies["GET"].P99, step.Latencies["PUT"].P99, step.Errors, step.LongestGapMilliseconds)
	return err
}

func waitUntilHealthy(ctx context.Context, cluster *devcluster.Cluster, output io.Writer) error {
	for start := time.Now(); clock.Sleep(ctx, 250*time.Millisecond); {
		status, err := cluster.GetStatus(ctx)
		switch {
		case err != nil:
			return err
		case status.Healthy:
			fmt.Fprintf(output, "\nFull redundancy after another %.1f s.\n", time.Since(start).Seconds())
			return nil
		case time.Since(start) > demoHealthTimeout:
			return fmt.Errorf("the cluster is still degraded after %s: %s", demoHealthTimeout, strings.Join(status.Problems, "; "))
		}
	}
	return ctx.Err()
}
