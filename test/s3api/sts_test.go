package s3api_test

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/credentials/stscreds"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/sts"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/devcluster"
	"github.com/tyto-store/tyto/internal/webidentity/issuertest"
	"github.com/tyto-store/tyto/test/clustertest"
)

// The credentials come from a third node, beside the fixture's writer and reader.
func TestVendedCredentials(t *testing.T) {
	const keyID, secret, roleARN, stsNode = "catalog", "imported/secret+1", "arn:aws:iam::123456789012:role/engine", "c3"
	issuer := issuertest.Start(t)
	cluster := clustertest.Start(t, devcluster.Config{ServerArguments: []string{"--web-identity-roles", issuer.WriteRoles(keyID)}})
	owner := createFixture(t, cluster)
	runKeyCommand := func(arguments ...string) {
		command := exec.CommandContext(t.Context(), clustertest.Binary, append([]string{"key", "--dir", cluster.Directory}, arguments...)...)
		command.Stdin = strings.NewReader(secret + "\n")
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	runKeyCommand("import", "catalog", keyID, "--grant", "read-write:"+*owner.bucket)
	owner.put("other/file", []byte("secret"))

	newSTSClient := func(provider aws.CredentialsProvider) *sts.Client {
		return sts.New(sts.Options{BaseEndpoint: &cluster.GetNodes(stsNode)[0].S3Endpoint, Region: cluster.GetDescription().Region, Credentials: provider})
	}
	policy := fmt.Sprintf(`{"Statement": [{"Effect": "Allow", "Action": "s3:*Object", "Resource": "arn:aws:s3:::%s/table/*"},
		{"Effect": "Allow", "Action": "s3:ListBucket", "Resource": "*", "Condition": {"StringLike": {"s3:prefix": "table/*"}}}]}`, *owner.bucket)
	vendCredentials := func(parent aws.CredentialsProvider) aws.CredentialsProvider {
		return aws.NewCredentialsCache(stscreds.NewAssumeRoleProvider(newSTSClient(parent), roleARN, func(options *stscreds.AssumeRoleOptions) {
			options.Policy, options.RoleSessionName = &policy, "job"
		}))
	}
	tokenPath := filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(tokenPath, []byte(issuer.Sign(issuer.GetClaims())), 0o600))
	webIdentity := aws.NewCredentialsCache(stscreds.NewWebIdentityRoleProvider(newSTSClient(nil), roleARN, stscreds.IdentityTokenFile(tokenPath)))

	var sessions []*fixture
	for _, provider := range []aws.CredentialsProvider{vendCredentials(credentials.NewStaticCredentialsProvider(keyID, secret, "")), vendCredentials(webIdentity)} {
		identity, err := newSTSClient(provider).GetCallerIdentity(t.Context(), nil)
		require.NoError(t, err)
		require.Equal(t, "arn:aws:sts::000000000000:assumed-role/engine/job", *identity.Arn)
		useSession := func(options *s3.Options) { options.Credentials = provider }
		f := &fixture{t, cluster, owner.bucket, s3.New(owner.writer.Options(), useSession), s3.New(owner.reader.Options(), useSession)}
		sessions = append(sessions, f)

		f.complete(f.uploadParts("table/file", "", "", []byte("content")))
		f.expectContent("table/file", []byte("content"))
		f.expectAbsent("table/absent")
		_, err = f.writer.CopyObject(t.Context(), &s3.CopyObjectInput{Bucket: f.bucket, Key: new("table/copy"), CopySource: new(*f.bucket + "/other/file")})
		require.Equal(t, "AccessDenied", getErrorCode(err))
		for key, expected := range map[string]int{"table/file": http.StatusOK, "other/file": http.StatusForbidden} {
			presigned, err := s3.NewPresignClient(f.reader).PresignGetObject(t.Context(), &s3.GetObjectInput{Bucket: f.bucket, Key: &key})
			require.NoError(t, err)
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, presigned.URL, nil)
			require.NoError(t, err)
			require.Equal(t, expected, f.send(request, "").status, key)
		}
		f.delete("table/file")
	}

	runKeyCommand("set-grants", keyID, "read-put:"+*owner.bucket)
	for _, f := range sessions {
		f.put("table/kept", nil)
		_, err := f.reader.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: f.bucket, Key: new("table/kept")})
		require.Equal(t, "AccessDenied", getErrorCode(err))
	}
	runKeyCommand("revoke", keyID)
	for _, f := range sessions {
		_, _, err := f.get("table/kept", nil)
		require.Equal(t, "InvalidAccessKeyId", getErrorCode(err))
	}

	var log string
	clustertest.WaitUntil(t, func() error {
		log = ""
		for _, node := range cluster.GetNodes(devcluster.AllNodes) {
			content, _ := os.ReadFile(cluster.GetAuditPath(node.Name))
			log += string(content)
		}
		for _, expected := range []string{
			`"user":"admin","operation":"POST /v1/keys","issued_id":"catalog","status":200`, `"operation":"PUT /v1/keys/catalog/grants"`,
			`"operation":"DELETE /v1/keys/catalog`, `"subject":"lake:trino","operation":"AssumeRoleWithWebIdentity","issued_id":"TS`,
			`"subject":"lake:trino","operation":"DeleteObject","bucket":"` + *owner.bucket + `","key":"table/file","status":204`,
			`"key":"table/kept","error":"AccessDenied","status":403`,
		} {
			if !strings.Contains(log, expected) {
				return fmt.Errorf("the audit logs lack %s:\n%s", expected, log)
			}
		}
		return nil
	})
	require.NotContains(t, log, secret)
	require.NotContains(t, log, "/v1/status")
}
