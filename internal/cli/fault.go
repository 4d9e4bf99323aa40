package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/devcluster"
)

// applyFault applies a fault to a cluster. arguments are the target and, for a disk fault, the disk.
type applyFault func(ctx context.Context, cluster *devcluster.Cluster, arguments []string) error

func newFaultCommand() *cobra.Command {
	var directory string
	var delay, offset time.Duration
	var peers []string
	var megabytesPerSecond int
	command := &cobra.Command{
		Use:     "fault",
		Short:   "Inject a fault into a `tyto dev` cluster",
		Example: "  tyto fault kill b\n  tyto fault restart b\n  tyto fault fail-disk a1 0",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.PersistentFlags().StringVar(&directory, "dir", defaultDevDirectory, "directory of the cluster")

	addAction := func(usage string, argumentCount int, summary string, apply applyFault) *cobra.Command {
		action := &cobra.Command{
			Use: usage, Short: summary, Args: cobra.ExactArgs(argumentCount),
			RunE: func(action *cobra.Command, arguments []string) error {
				cluster, err := devcluster.Open(directory)
				if err != nil {
					return err
				}
				return apply(action.Context(), cluster, arguments)
			},
		}
		command.AddCommand(action)
		return action
	}
	addProcessAction := func(name, summary string, apply func(*devcluster.Cluster, context.Context, string) error) *cobra.Command {
		return addAction(name+" NODE|ZONE|all", 1, summary, func(ctx context.Context, cluster *devcluster.Cluster, arguments []string) error {
			return apply(cluster, ctx, arguments[0])
		})
	}
	addNodeAction := func(action admin.FaultAction, summary string) *cobra.Command {
		return addProcessAction(string(action), summary, func(cluster *devcluster.Cluster, ctx context.Context, target string) error {
			return cluster.Inject(ctx, target, admin.Fault{
				Action: action, DelayMilliseconds: int(delay.Milliseconds()), Peers: peers, OffsetSeconds: int(offset.Seconds()),
			})
		})
	}
	addDiskAction := func(action admin.FaultAction, summary string) *cobra.Command {
		return addAction(fmt.Sprintf("%s NODE INDEX|journal", action), 2, summary, func(ctx context.Context, cluster *devcluster.Cluster, arguments []string) error {
			return cluster.Inject(ctx, arguments[0], admin.Fault{
				Action: action, Disk: arguments[1], DelayMilliseconds: int(delay.Milliseconds()), MegabytesPerSecond: megabytesPerSecond,
			})
		})
	}

	addProcessAction("kill", "Send SIGKILL", (*devcluster.Cluster).Kill)
	addProcessAction("stop", "Stop gracefully, with SIGTERM", (*devcluster.Cluster).Terminate)
	addProcessAction("pause", "Send SIGSTOP", (*devcluster.Cluster).Pause)
	addProcessAction("resume", "Send SIGCONT", (*devcluster.Cluster).Resume)
	addProcessAction("restart", "Kill if running, then start", (*devcluster.Cluster).Restart)
	addNodeAction(admin.FaultIsolate, "Cut off from all other nodes; S3 clients still connect")
	linkFlags := addNodeAction(admin.FaultSlowZoneLinks, "Delay what is sent to nodes in other zones").Flags()
	linkFlags.DurationVar(&delay, "delay", 0, "one-way delay, in whole milliseconds (default 1ms)")
	linkFlags.StringSliceVar(&peers, "to", nil, "delay only what is sent to these nodes or zones")
	addNodeAction(admin.FaultStepClock, "Make the calendar time wrong").
		Flags().DurationVar(&offset, "offset", time.Minute, "difference from the true time, in whole seconds")
	addNodeAction(admin.FaultStopClock, "Stop the monotonic clock, as a hypervisor can during a pause")
	addNodeAction(admin.FaultHeal, "End isolation and the slow-zone-links, step-clock, stop-clock, slow-disk and fill-disk faults")
	addDiskAction(admin.FaultFailDisk, "Fail every operation on a disk until the node restarts")
	addDiskAction(admin.FaultCorruptDisk, "Flip bits in the files of a disk")
	addDiskAction(admin.FaultFillDisk, "Fail writes to a disk for lack of space")
	diskFlags := addDiskAction(admin.FaultSlowDisk, "Delay every operation on a disk, or limit its rate").Flags()
	diskFlags.DurationVar(&delay, "delay", 0, "delay of each operation (default 200ms, or none with --rate)")
	diskFlags.IntVar(&megabytesPerSecond, "rate", 0, "MB/s that reads and writes share in the order of their arrival (default: no limit)")
	addAction("replace-disk NODE INDEX|journal", 2, "Restart a node with an empty disk in place of one",
		func(ctx context.Context, cluster *devcluster.Cluster, arguments []string) error {
			return cluster.ReplaceDisk(ctx, arguments[0], arguments[1])
		})
	return command
}
