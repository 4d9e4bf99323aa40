package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/devcluster"
)

const (
	defaultAdminAddress = "127.0.0.1:9600"
	clusterIDVariable   = "TYTO_CLUSTER_ID"
	// clusterIDSuffix, after the path of the token file, names the file with the default of --cluster-id.
	clusterIDSuffix = ".cluster-id"
)

// adminConnection holds the flags that select the cluster for an operator's command.
type adminConnection struct {
	directory string
	endpoint  string
	tokenFile string
	clusterID string
	// isControllerOptional lets connect select any running node of a dev cluster if none reaches the controller.
	isControllerOptional bool
}

func (c *adminConnection) addFlags(command *cobra.Command) {
	flags := command.PersistentFlags()
	flags.StringVar(&c.directory, "dir", "", "directory of a 'tyto dev' cluster (default \""+defaultDevDirectory+"\" if no token is given)")
	flags.StringVar(&c.endpoint, "admin", "", "admin address of any node (default \""+defaultAdminAddress+"\")")
	flags.StringVar(&c.tokenFile, "token-file", "", "file with the join token; or set "+tokenVariable)
	flags.StringVar(&c.clusterID, "cluster-id", "", "act only on the cluster with this ID, which 'tyto status' prints; for clusters that share a token "+
		"(default: "+clusterIDVariable+", or the content of TOKEN_FILE"+clusterIDSuffix+")")
	command.MarkFlagsMutuallyExclusive("dir", "admin")
	command.MarkFlagsMutuallyExclusive("dir", "cluster-id")
}

func (c *adminConnection) connect(ctx context.Context) (admin.Client, error) {
	if c.directory == "" && c.endpoint == "" && c.tokenFile == "" && c.clusterID == "" && os.Getenv(tokenVariable) == "" {
		c.directory = defaultDevDirectory
	}
	if c.directory != "" {
		cluster, err := devcluster.Open(c.directory)
		if err != nil {
			return admin.Client{}, fmt.Errorf("%w; set --dir, or --token-file for a deployed cluster", err)
		}
		client, err := cluster.FindAdminClient(ctx)
		if err != nil && c.isControllerOptional {
			return cluster.FindLiveAdminClient(ctx)
		}
		return client, err
	}
	token, err := readToken(c.tokenFile)
	if err != nil {
		return admin.Client{}, err
	}
	endpoint := c.endpoint
	if endpoint == "" {
		endpoint = defaultAdminAddress
	}
	if !strings.Contains(endpoint, "://") {
		endpoint = "http://" + endpoint
	}
	clusterID, err := c.readClusterID()
	if err != nil {
		return admin.Client{}, err
	}
	client := admin.Client{Endpoint: endpoint, Token: token, ClusterID: clusterID}
	return client, client.CheckCluster(ctx)
}

// readClusterID returns "" if nothing names the cluster. A blank setting is an error, because it would disable the check.
func (c *adminConnection) readClusterID() (string, error) {
	source, value, isSet := "--cluster-id", c.clusterID, c.clusterID != ""
	if !isSet {
		source = clusterIDVariable
		value, isSet = os.LookupEnv(source)
	}
	if !isSet && c.tokenFile != "" {
		source = c.tokenFile + clusterIDSuffix
		content, err := os.ReadFile(source)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return "", fmt.Errorf("read the cluster ID: %w", err)
		}
		value, isSet = string(content), err == nil
	}
	if value = trimFileValue(value); isSet && value == "" {
		return "", newEmptyClusterIDError(source)
	}
	return value, nil
}

func newEmptyClusterIDError(source string) error {
	return fmt.Errorf("%s is empty: expected the ID that 'tyto status' prints", source)
}

// run returns a RunE function that calls action with a client of the selected cluster.
func (c *adminConnection) run(action func(command *cobra.Command, client admin.Client, arguments []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		if command.Flags().Changed("cluster-id") && c.clusterID == "" {
			return newEmptyClusterIDError("--cluster-id")
		}
		client, err := c.connect(command.Context())
		if err != nil {
			return err
		}
		return action(command, client, arguments)
	}
}
