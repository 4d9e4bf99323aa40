package node

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/access"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/metadata/client/table"
	"github.com/tyto-store/tyto/internal/metadata/keys"
	"github.com/tyto-store/tyto/internal/topology"
)

func (c *testCluster) requireOnlyDeletionsAllowed(bucket string) {
	stored, err := c.getObjects("b2").GetBucketPolicy(c.t.Context(), bucket)
	require.NoError(c.t, err)
	policy, err := access.ValidateBucketPolicy(stored.Text, bucket)
	require.NoError(c.t, err)
	principal := &access.Principal{Key: &topology.AccessKey{Id: "key"}}
	for request, expected := range map[access.Request]bool{
		{Action: access.GetObject, Bucket: bucket, Key: "key"}:    false,
		{Action: "s3:ListBucket", Bucket: bucket}:                 false,
		{Action: access.DeleteObject, Bucket: bucket, Key: "key"}: true,
		{Action: "s3:DeleteBucketPolicy", Bucket: bucket}:         true,
	} {
		require.Equal(c.t, expected, principal.Allows(&request, policy, nil), request.Action)
	}
}

func TestRecordsOfALostBucketRowGetABucketAfterARestore(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		ctx, client := t.Context(), cluster.nodes["c3"].services.Load().metadataClient
		recoveredNames := make(map[string]string)
		for _, name := range []string{"kept", "emptied", "plain", "versioned"} {
			bucket, err := client.CreateBucket(ctx, name)
			require.NoError(t, err)
			recoveredNames[name] = fmt.Sprintf("recovered-%016x", bucket.Id)
		}
		require.NoError(t, client.ConfigureBucket(ctx, "versioned", func(configuration *metadata.BucketConfiguration) error {
			configuration.Versioning = metadata.Versioning_VERSIONING_ENABLED
			return nil
		}))
		for _, name := range []string{"kept", "plain", "versioned", "versioned"} {
			require.NoError(t, cluster.putObject("a1", name, "key", "content of "+name))
		}
		for _, name := range []string{"emptied", "plain", "versioned"} {
			_, version, err := table.GetRow(ctx, client, metadata.MainTable, keys.EncodeBucket(name))
			require.NoError(t, err)
			require.NoError(t, client.Commit(ctx, table.NewDeletion(keys.EncodeBucket(name), version)))
		}

		cluster.startNodes(cluster.stopNodes(nineNodes))
		cluster.waitUntilHealthy()
		client = cluster.nodes["c3"].services.Load().metadataClient
		buckets, err := client.ListBuckets(ctx)
		require.NoError(t, err)
		var names []string
		for _, bucket := range buckets {
			names = append(names, bucket.Name)
		}
		require.ElementsMatch(t, []string{"kept", recoveredNames["plain"], recoveredNames["versioned"]}, names)
		for name, versioning := range map[string]metadata.Versioning{
			"plain": metadata.Versioning_VERSIONING_UNSPECIFIED, "versioned": metadata.Versioning_VERSIONING_ENABLED,
		} {
			require.Equal(t, "content of "+name, cluster.getContentOrError("b2", recoveredNames[name], "key"))
			bucket, err := client.GetBucket(ctx, recoveredNames[name])
			require.NoError(t, err)
			require.Equal(t, versioning, bucket.GetVersioning())
			cluster.requireOnlyDeletionsAllowed(bucket.Name)
		}
	})
}
