package s3api_test

import (
	"fmt"
	"net/http"
	"os/exec"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/test/clustertest"
)

func (f *fixture) setVersioning(status types.BucketVersioningStatus) {
	_, err := f.reader.PutBucketVersioning(f.t.Context(), &s3.PutBucketVersioningInput{Bucket: f.bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: status}})
	require.NoError(f.t, err)
}

func checkVersionHeaders(f *fixture) {
	send := func(method, target string, headers ...string) (summary, versionID string) {
		response := f.send(f.signRequest(method, target, time.Now(), headers...), "")
		return fmt.Sprint(response.status, " ", response.header.Get("x-amz-delete-marker")), response.header.Get("x-amz-version-id")
	}
	expect := func(expectedSummary, expectedID, method, target string) {
		f.t.Helper()
		summary, versionID := send(method, target)
		require.Equal(f.t, []string{expectedSummary, expectedID}, []string{summary, versionID}, "%s %s", method, target)
	}
	expect("200 ", "", http.MethodPut, "/key")
	for _, body := range []string{"", "<Status>Disabled</Status>", "<Status>Enabled</Status><Other/>"} {
		response := f.send(f.signRequest(http.MethodPut, "?versioning", time.Now()), "<VersioningConfiguration>"+body+"</VersioningConfiguration>")
		require.GreaterOrEqual(f.t, response.status, http.StatusBadRequest, body)
	}
	require.NotContains(f.t, f.send(f.signRequest(http.MethodGet, "?versioning", time.Now()), "").body, "Status")
	f.setVersioning(types.BucketVersioningStatusEnabled)
	_, versionID := send(http.MethodPut, "/key")
	_, markerID := send(http.MethodDelete, "/key")

	expect("200 ", versionID, http.MethodGet, "/key?versionId="+versionID)
	expect("200 ", versionID, http.MethodGet, "/key?tagging&versionId="+versionID)
	expect("200 ", "null", http.MethodHead, "/key?versionId=null")
	expect("404 true", markerID, http.MethodHead, "/key")
	expect("405 true", markerID, http.MethodGet, "/key?versionId="+markerID)
	expect("400 ", "", http.MethodDelete, "/key?versionId=3")
	expect("204 true", markerID, http.MethodDelete, "/key?versionId="+markerID)
	expect("200 ", versionID, http.MethodHead, "/key")
	copied, err := f.writer.CopyObject(f.t.Context(), &s3.CopyObjectInput{Bucket: f.bucket, Key: new("copy"), CopySource: new(*f.bucket + "/key?versionId=null")})
	require.NoError(f.t, err)
	require.Equal(f.t, "null", *copied.CopySourceVersionId)
	expect("204 ", *copied.VersionId, http.MethodDelete, "/copy?versionId="+*copied.VersionId)
	expect("404 ", "", http.MethodGet, "/copy?versionId="+*copied.VersionId)

	f.setVersioning(types.BucketVersioningStatusSuspended)
	expect("200 ", "", http.MethodPut, "/key")
	expect("200 ", "null", http.MethodGet, "/key")
	expect("204 true", "null", http.MethodDelete, "/key")
}

func (f *fixture) runRestore(arguments ...string) (string, error) {
	command := exec.CommandContext(f.t.Context(), clustertest.Binary, append([]string{"restore", "--endpoints", f.cluster.GetNodes(writerNode)[0].S3Endpoint}, arguments...)...)
	credentials := f.getCredentials()
	command.Env = []string{"AWS_ACCESS_KEY_ID=" + credentials.AccessKeyID, "AWS_SECRET_ACCESS_KEY=" + credentials.SecretAccessKey}
	output, err := command.CombinedOutput()
	return string(output), err
}

// endSecond returns a time at or after every write so far, and before every later one.
func endSecond() string {
	now := time.Now()
	time.Sleep(time.Until(now.Truncate(time.Second).Add(time.Second + 10*time.Millisecond)))
	return now.Format(time.RFC3339)
}

func checkRestore(f *fixture) {
	const specialKey, pageSize = "table//../a b+%41?versionId=é", 100
	f.put("table/null", []byte("first"))
	output, err := f.runRestore(*f.bucket, "--to", "1s")
	require.Error(f.t, err)
	require.Contains(f.t, output, "expected Enabled")

	f.setVersioning(types.BucketVersioningStatusEnabled)
	for _, key := range []string{specialKey, "table/hot", "table/metadata", "table/recreated", "table/unchanged", "tables"} {
		f.put(key, []byte("first"))
	}
	f.delete("table/recreated")
	firstTime := endSecond()
	for _, key := range []string{"table/null", "table/new", "table/recreated", "table/temporary", "tables"} {
		f.put(key, []byte("second"))
	}
	for range pageSize {
		f.put("table/hot", nil)
	}
	f.delete(specialKey)
	f.delete("table/temporary")
	_, err = f.writer.CopyObject(f.t.Context(), &s3.CopyObjectInput{
		Bucket: f.bucket, Key: new("table/metadata"), CopySource: new(*f.bucket + "/table/metadata"), MetadataDirective: "REPLACE", Metadata: map[string]string{"a": "b"},
	})
	require.NoError(f.t, err)
	secondTime, secondKeys := endSecond(), f.list("", 1000)

	output, err = f.runRestore(*f.bucket+"/table/", "--to", firstTime, "--dry-run")
	require.NoError(f.t, err, output)
	require.Contains(f.t, output, "restore \"table/null\" to version null, 5 bytes\ndelete  \"table/recreated\"\n")
	require.Equal(f.t, secondKeys, f.list("", 1000))
	for _, expected := range []string{"Restored 4 keys and deleted 2.\n", ": 0 to restore, 0 to delete.\n"} {
		output, err = f.runRestore("s3://"+*f.bucket+"/table/", "--to", firstTime)
		require.NoError(f.t, err, output)
		require.True(f.t, strings.HasSuffix(output, expected), output)
	}
	require.Equal(f.t, []string{specialKey, "table/hot", "table/metadata", "table/null", "table/unchanged", "tables"}, f.list("", 1000))
	for _, key := range []string{specialKey, "table/hot", "table/metadata", "table/null"} {
		restored, content, err := f.get(key, nil)
		require.NoError(f.t, err)
		require.Equal(f.t, "first", string(content), key)
		require.Empty(f.t, restored.Metadata)
	}
	f.expectContent("tables", []byte("second"))

	output, err = f.runRestore(*f.bucket, "--to", secondTime)
	require.NoError(f.t, err, output)
	require.Equal(f.t, secondKeys, f.list("", 1000), "a restore can be undone")
	f.expectContent("table/null", []byte("second"))
}
