package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/tyto-store/tyto/internal/devcluster"
)

const defaultDevDirectory = "tyto-dev"

func newDevCommand() *cobra.Command {
	var config devcluster.Config
	var isDemo bool
	command := &cobra.Command{
		Use:   "dev [flags] [-- server flags]",
		Short: "Run a three-zone cluster on this machine",
		Long: "Runs one server process per node on loopback until SIGINT or SIGTERM, with fault injection enabled.\n" +
			"An existing directory is reopened with its data and credentials. Flags after -- go to every server.",
		Example: "  tyto dev\n  tyto dev --dir /tmp/lake --nodes 12 -- --coherence validate",
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if len(arguments) > 0 && command.ArgsLenAtDash() != 0 {
				return fmt.Errorf("unexpected argument %q: server flags go after --", arguments[0])
			}
			for flag, value := range map[string]int{"nodes": config.Nodes, "disks": config.Disks, "base-port": config.BasePort} {
				if command.Flags().Changed(flag) && value == 0 {
					return fmt.Errorf("--%s=0: expected a positive number", flag)
				}
			}
			config.ServerArguments = arguments
			if config.Binary, err = os.Executable(); err != nil {
				return err
			}
			if isDemo && !command.Flags().Changed("dir") {
				if config.Directory, err = os.MkdirTemp("", "tyto-demo-"); err != nil {
					return err
				}
				defer os.RemoveAll(config.Directory)
				config.BasePort = cmp.Or(config.BasePort, devcluster.AnyBasePort)
			}
			cluster, err := devcluster.Start(command.Context(), config)
			if err != nil {
				return err
			}
			description, err := cluster.Describe()
			if err == nil && isDemo {
				err = runDemo(command.Context(), cluster, description, command.OutOrStdout())
			} else if err == nil {
				printConnectionHelp(command.OutOrStdout(), cluster, description)
				<-command.Context().Done()
			}
			return errors.Join(err, cluster.Stop())
		},
	}
	flags := command.Flags()
	flags.StringVar(&config.Directory, "dir", defaultDevDirectory, "directory of the cluster's disks, logs and cluster.json")
	flags.IntVar(&config.Nodes, "nodes", 0, "number of nodes (default 9)")
	flags.IntVar(&config.Disks, "disks", 0, "data disks per node (default 2)")
	flags.IntVar(&config.BasePort, "base-port", 0, "S3 port of the first node; the next 900 ports are reserved, and -1 selects free ones (default 9000)")
	flags.BoolVar(&isDemo, "demo", false, "run checked traffic through a zone failure, then exit; without --dir, in a temporary directory")
	return command
}

func printConnectionHelp(output io.Writer, cluster *devcluster.Cluster, description *devcluster.Description) {
	members := description.ListMembers()
	first, last := members[0], members[len(members)-1]
	fmt.Fprintf(output, `Tyto is serving S3 on %d nodes in 3 zones, from %s to %s.

  export AWS_ACCESS_KEY_ID=%s
  export AWS_SECRET_ACCESS_KEY=%s
  export AWS_DEFAULT_REGION=%s
  export AWS_ENDPOINT_URL=%[2]s
  aws s3 mb s3://lake

Endpoints and credentials: %[7]s
Health: tyto status --dir %[8]s
Web console: tyto console --dir %[8]s
Press Ctrl-C to stop. The data is kept.
`, len(members), first.S3Endpoint, last.S3Endpoint,
		description.AccessKey, description.SecretKey, description.Region, cluster.GetDescriptionPath(), cluster.Directory)
}
