package promises_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/devcluster"
)

const auditBucket = "audit"

func (s *scenario) createAuditBucket() {
	_, err := s.cluster.NewS3Client(s.nodes[0].Name).CreateBucket(s.t.Context(), &s3.CreateBucketInput{Bucket: aws.String(auditBucket)})
	require.NoError(s.t, err)
}

// whilePaused signals the PIDs directly, which stops all nodes within microseconds.
func (s *scenario) whilePaused(nodes []devcluster.Node, action func()) {
	signalAll := func(signal syscall.Signal) {
		for _, node := range nodes {
			require.NoError(s.t, syscall.Kill(node.PID, signal))
		}
	}
	signalAll(syscall.SIGSTOP)
	defer signalAll(syscall.SIGCONT)
	action()
}

// auditCopies writes an object, pauses the cluster as the acknowledgment arrives, and searches the
// files of every data disk for the object's bytes. It assumes only that a small body is stored verbatim.
func (s *scenario) auditCopies() {
	running := s.listResponsiveNodes()
	gateways := slices.DeleteFunc(slices.Clone(running), func(node devcluster.Node) bool { return s.states[node.Name].isIsolated })
	client := s.cluster.NewS3Client(gateways[int(s.random.Uint32())%len(gateways)].Name)
	body := make([]byte, 64+s.random.IntN(32<<10))
	var start time.Time
	s.waitFor(promiseAvailability, func() error {
		// A retry has new bytes, so that the copies of a failed attempt do not count.
		_, _ = rand.Read(body)
		start = time.Now()
		_, err := client.PutObject(s.t.Context(), &s3.PutObjectInput{Bucket: aws.String(auditBucket), Key: aws.String(rand.Text()), Body: bytes.NewReader(body)})
		return err
	})
	disksByZone := map[string][]string{}
	s.whilePaused(running, func() {
		for _, node := range s.nodes {
			for index, path := range node.Disks {
				if s.containsBytes(path, body, start) {
					disksByZone[node.Zone] = append(disksByZone[node.Zone], fmt.Sprintf("%s/%d", node.Name, index))
				}
			}
		}
	})
	zoneCount := 0
	for _, disks := range disksByZone {
		if len(disks) >= 2 {
			zoneCount++
		}
	}
	require.GreaterOrEqual(s.t, zoneCount, 2, "%s: expected two disks in each of two zones, actual %v", promiseCopies, disksByZone)
	s.auditedCount++
}

// containsBytes searches the files under directory that changed after since.
func (s *scenario) containsBytes(directory string, expected []byte, since time.Time) (found bool) {
	// File times come from a coarse clock.
	since = since.Add(-50 * time.Millisecond)
	require.NoError(s.t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || found || !entry.Type().IsRegular() {
			return err
		}
		// A system call that was running when the signal arrived may still delete a file.
		if info, err := entry.Info(); err == nil && info.ModTime().After(since) {
			content, _ := os.ReadFile(path)
			found = bytes.Contains(content, expected)
		}
		return nil
	}))
	return found
}
