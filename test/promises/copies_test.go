package promises_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"maps"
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
// disks for the object's bytes and the journals for its key. It assumes only that both are stored verbatim.
func (s *scenario) auditCopies() {
	running := s.listResponsiveNodes()
	gateways := slices.DeleteFunc(slices.Clone(running), func(node devcluster.Node) bool { return s.states[node.Name].isIsolated })
	client := s.cluster.NewS3Client(gateways[int(s.random.Uint32())%len(gateways)].Name)
	body := make([]byte, 64+s.random.IntN(32<<10))
	var key string
	var start time.Time
	s.waitFor(promiseAvailability, func() error {
		// A retry has a new key and new bytes, so that the copies of a failed attempt do not count.
		_, _ = rand.Read(body)
		key, start = rand.Text(), time.Now()
		_, err := client.PutObject(s.t.Context(), &s3.PutObjectInput{Bucket: aws.String(auditBucket), Key: &key, Body: bytes.NewReader(body)})
		return err
	})
	var disksByZone map[string][]string
	var journalNodes []string
	s.whilePaused(running, func() {
		disksByZone, journalNodes = s.findCopies([][]byte{body}, start)[0], s.findJournalEntries(key, start)
	})
	require.GreaterOrEqual(s.t, countZones(disksByZone, 2), 2, "%s: expected two disks in each of two zones, actual %v", promiseCopies, disksByZone)
	if !s.mayLackVoters {
		require.Greater(s.t, len(journalNodes), voterCount/2, "%s: the key is in the journals of only %v", promiseJournal, journalNodes)
	}
	s.auditedBodies = append(s.auditedBodies, body)
	s.auditedCount++
}

// checkFiveCopies searches the disks of a healthy cluster for the objects that the round has audited, so
// it relies neither on the status nor on a scrub's report.
func (s *scenario) checkFiveCopies() error {
	isEncoded := s.findEncodedBodies(s.auditedBodies)
	for index, disksByZone := range s.findCopies(s.auditedBodies, time.Time{}) {
		if !isEncoded[index] && (countZones(disksByZone, 2) < 2 || countZones(disksByZone, 1) < len(zones)) {
			return fmt.Errorf("expected two disks in each of two zones and one in the third, actual %v", disksByZone)
		}
	}
	return nil
}

func countZones(disksByZone map[string][]string, minDiskCount int) int {
	return len(slices.DeleteFunc(slices.Collect(maps.Values(disksByZone)), func(disks []string) bool { return len(disks) < minDiskCount }))
}

// findCopies returns, for each of bodies, the data disks on which a file that changed after since has it.
func (s *scenario) findCopies(bodies [][]byte, since time.Time) []map[string][]string {
	copies := make([]map[string][]string, len(bodies))
	for index := range copies {
		copies[index] = map[string][]string{}
	}
	for _, node := range s.nodes {
		for diskIndex, path := range node.Disks {
			for index, isFound := range s.searchFiles(path, bodies, since) {
				if isFound {
					copies[index][node.Zone] = append(copies[index][node.Zone], fmt.Sprintf("%s/%d", node.Name, diskIndex))
				}
			}
		}
	}
	return copies
}

// findJournalEntries returns the nodes on which a journal file that changed after since has key.
func (s *scenario) findJournalEntries(key string, since time.Time) (names []string) {
	for _, node := range s.nodes {
		var journals []string
		for _, disk := range s.listDisks(node.Name) {
			journals = append(journals, s.listJournals(disk)...)
		}
		if slices.ContainsFunc(journals, func(path string) bool { return s.searchFiles(path, [][]byte{[]byte(key)}, since)[0] }) {
			names = append(names, node.Name)
		}
	}
	return names
}

// listJournals also applies to a data disk, which takes the journal after the journal disk has failed.
func (s *scenario) listJournals(disk diskReference) []string {
	paths, err := filepath.Glob(filepath.Join(s.getDiskPath(disk), "journal-*"))
	require.NoError(s.t, err)
	return paths
}

// searchFiles reports which of patterns are in a file under directory that changed after since.
func (s *scenario) searchFiles(directory string, patterns [][]byte, since time.Time) []bool {
	// File times come from a coarse clock.
	since = since.Add(-50 * time.Millisecond)
	isFound := make([]bool, len(patterns))
	require.NoError(s.t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		// A system call that was running when the signal arrived may still delete a file.
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		if err != nil || !entry.Type().IsRegular() || !slices.Contains(isFound, false) {
			return err
		}
		if info, err := entry.Info(); err == nil && info.ModTime().After(since) {
			content, _ := os.ReadFile(path)
			for index, pattern := range patterns {
				isFound[index] = isFound[index] || bytes.Contains(content, pattern)
			}
		}
		return nil
	}))
	return isFound
}
