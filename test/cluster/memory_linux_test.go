package cluster_test

import (
	"crypto/md5"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"regexp"
	"strconv"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/devcluster"
	"github.com/tyto-store/tyto/test/clustertest"
)

// offsetPattern is an endless byte sequence in which every 8-byte word is a hash of its offset.
type offsetPattern struct{}

func (offsetPattern) ReadAt(buffer []byte, offset int64) (int, error) {
	var word [8]byte
	for count := 0; count < len(buffer); {
		position := uint64(offset) + uint64(count)
		binary.LittleEndian.PutUint64(word[:], position/8*0x9e3779b97f4a7c15)
		count += copy(buffer[count:], word[position%8:])
	}
	return len(buffer), nil
}

// readMemoryMiB returns a field of /proc/PID/status: VmRSS, or its peak VmHWM.
func readMemoryMiB(t *testing.T, pid int, field string) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	require.NoError(t, err)
	kibibytes, err := strconv.Atoi(string(regexp.MustCompile(field + `:\s*(\d+) kB`).FindSubmatch(status)[1]))
	require.NoError(t, err)
	return kibibytes >> 10
}

func TestGibibyteObjectStreamsInBoundedMemory(t *testing.T) {
	for _, cacheMiB := range []int{16, 64} {
		t.Run(fmt.Sprintf("cache=%dMiB", cacheMiB), func(t *testing.T) { checkStreamingMemory(t, cacheMiB) })
	}
}

func checkStreamingMemory(t *testing.T, cacheMiB int) {
	const objectSize, maxGrowthMiB = 1 << 30, 256
	cluster := clustertest.Start(t, devcluster.Config{ServerArguments: []string{fmt.Sprintf("--cache-size=%dMiB", cacheMiB)}})
	writer, reader := newDefaultSDKClient(t, cluster, "a1"), newDefaultSDKClient(t, cluster, "b2")
	bucket, key := aws.String("large"), aws.String("key")
	_, err := writer.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: bucket})
	require.NoError(t, err)
	nodes, initialMiB := cluster.GetNodes(devcluster.AllNodes), map[string]int{}
	for _, node := range nodes {
		initialMiB[node.Name] = readMemoryMiB(t, node.PID, "VmRSS")
	}

	// The SDK signs the body's SHA-256, so the ETag is that of the bytes that were sent.
	written, err := writer.PutObject(t.Context(), &s3.PutObjectInput{Bucket: bucket, Key: key, Body: io.NewSectionReader(offsetPattern{}, 0, objectSize)})
	require.NoError(t, err)
	object, err := reader.GetObject(t.Context(), &s3.GetObjectInput{Bucket: bucket, Key: key})
	require.NoError(t, err)
	defer object.Body.Close()
	digest := md5.New()
	size, err := io.Copy(digest, object.Body)
	require.NoError(t, err)
	require.EqualValues(t, objectSize, size)
	require.Equal(t, *written.ETag, fmt.Sprintf(`"%x"`, digest.Sum(nil)))

	for _, node := range nodes {
		growthMiB := readMemoryMiB(t, node.PID, "VmHWM") - initialMiB[node.Name]
		t.Logf("the memory of node %s grew by %d MiB from %d MiB", node.Name, growthMiB, initialMiB[node.Name])
		require.LessOrEqual(t, growthMiB, cacheMiB+maxGrowthMiB, "node %s", node.Name)
	}
}
