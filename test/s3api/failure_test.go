package s3api_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/devcluster"
	"github.com/tyto-store/tyto/test/clustertest"
)

func getErrorStatus(err error) int {
	if failure, hasResponse := errors.AsType[*smithyhttp.ResponseError](err); hasResponse {
		return failure.HTTPStatusCode()
	}
	return 0
}

// corruptEveryCopy changes a byte wherever a data disk holds marker. The nodes must be stopped.
func corruptEveryCopy(t *testing.T, cluster *clustertest.Cluster, markers ...[]byte) {
	copyCount := 0
	corruptFile := func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		for _, marker := range markers {
			if index := bytes.Index(content, marker); index >= 0 {
				content[index] ^= 1
				copyCount++
			}
		}
		return os.WriteFile(path, content, 0o600)
	}
	for _, node := range cluster.GetNodes(devcluster.AllNodes) {
		for _, directory := range node.Disks {
			require.NoError(t, filepath.WalkDir(directory, corruptFile))
		}
	}
	require.GreaterOrEqual(t, copyCount, 4*len(markers))
}

func TestRestartOfEveryNode(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Config{})
	f := createFixture(t, cluster)
	intact, part := generateContent(100_000), generateContent(100_000)
	badStart, badEnd := generateContent(1000), generateContent(12<<20)
	f.put("bad-start", badStart)
	f.put("bad-end", badEnd)
	f.put("intact", intact)
	upload := f.uploadParts("upload", "", "", part)

	cluster.Apply(cluster.Kill, devcluster.AllNodes)
	corruptEveryCopy(t, cluster, badStart[100:132], badEnd[len(badEnd)-32:])
	cluster.Apply(cluster.Restart, devcluster.AllNodes)
	cluster.Apply(cluster.WaitUntilReady, devcluster.AllNodes)
	f.writer, f.reader = cluster.NewS3Client(writerNode), cluster.NewS3Client(readerNode)

	t.Run("acknowledged objects and parts are intact", func(t *testing.T) {
		f.t = t
		f.expectContent("intact", intact)
		f.complete(upload)
		f.expectContent("upload", part)
	})
	t.Run("an unreadable object is never absent or short", func(t *testing.T) {
		f.t = t
		_, _, err := f.get("bad-start", nil)
		require.GreaterOrEqual(t, getErrorStatus(err), http.StatusInternalServerError, err)
		_, actual, err := f.get("bad-end", nil)
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
		require.True(t, bytes.HasPrefix(badEnd, actual))
	})
}

func TestReturningNodeIsCurrentFromItsFirstAnswer(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Config{})
	f := createFixture(t, cluster)
	for round, bringBack := range []func(){
		func() { cluster.Apply(cluster.Restart, readerNode) },
		func() { require.NoError(t, cluster.ReplaceDisk(t.Context(), readerNode, "journal")) },
	} {
		f.put("deleted", nil)
		f.put("overwritten", []byte("old"))
		f.expectContent("overwritten", []byte("old"))
		cluster.Apply(cluster.Kill, readerNode)
		expected := fmt.Append(nil, "new ", round)
		f.put("overwritten", expected)
		f.delete("deleted")

		bringBack()
		f.reader = cluster.NewS3Client(readerNode)
		var actual []byte
		clustertest.WaitUntil(t, func() (err error) {
			_, actual, err = f.get("overwritten", nil)
			status := getErrorStatus(err)
			require.True(t, status == 0 || status == http.StatusServiceUnavailable, err)
			return err
		})
		require.Equal(t, expected, actual)
		f.expectAbsent("deleted")
		require.Equal(t, []string{"overwritten"}, f.list("", 1000))
	}

	// Without a majority, a conditional write must fail instead of skipping its condition.
	cluster.Apply(cluster.Kill, "b", "c")
	_, err := f.writer.PutObject(t.Context(), &s3.PutObjectInput{Bucket: f.bucket, Key: new("overwritten"), IfNoneMatch: new("*")})
	require.Equal(t, http.StatusServiceUnavailable, getErrorStatus(err), err)
}
