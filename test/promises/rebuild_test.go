package promises_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/admin"
	"github.com/tyto-store/tyto/internal/devcluster"
)

// runRebuildOfRestoredVoters races plain `tyto recover --confirm` with the return of four voters of the root shard.
// The other five keep running, so they are restored, but reach only the gateway-only node, which runs the command.
// The origin stays cut off after the return, so only the fences keep the old membership from acknowledging writes.
// No second command follows: an interrupted rebuild must resume unattended.
func (s *scenario) runRebuildOfRestoredVoters() {
	const returnDuration, partitionDelay = 6 * time.Second, 20 * time.Second
	s.waitForVoters()
	rootVoters := s.cluster.WaitForStatus(func(*admin.Status) error { return nil }).Shards[0].Voters
	absentVoter := draw(s.random, slices.DeleteFunc(s.cluster.GetNodes(rootVoters...), func(node devcluster.Node) bool { return node.Zone == s.lossZone }))
	var gateway devcluster.Node
	var storageNames []string
	for _, node := range s.nodes {
		if len(node.Disks) == 0 {
			gateway = node
			continue
		}
		storageNames = append(storageNames, node.Name)
		if node.Zone == s.lossZone || node.Name == absentVoter.Name {
			s.pause(node.Name)
		}
	}
	s.countFault("partial partition", "all nodes with disks")
	for _, name := range storageNames {
		s.inject(admin.Fault{Action: admin.FaultSlowZoneLinks, Peers: storageNames, DelayMilliseconds: int(partitionDelay.Milliseconds())}, name)
	}

	client := s.cluster.GetAdminClient(gateway)
	var origin string
	s.waitFor(promiseRecovery, func() error {
		recovery, err := client.Recover(s.t.Context(), admin.RecoverOptions{})
		lost := recovery.Shards
		index := slices.IndexFunc(lost, func(shard admin.LostShard) bool { return !shard.MayLoseWrites && shard.Error == "" })
		if index < 0 {
			return errors.Join(fmt.Errorf("expected a shard that --confirm alone rebuilds, actual %+v", lost), err)
		}
		origin = lost[index].Survivors[0]
		return nil
	})
	s.countFault("tyto recover --confirm", "with origin "+origin)
	s.mayLackVoters = true
	var command sync.WaitGroup
	defer command.Wait()
	command.Go(func() {
		lost, err := client.Recover(s.t.Context(), admin.RecoverOptions{Confirm: true})
		s.t.Logf("tyto recover --confirm during the return: %+v, error: %v", lost, err)
	})
	s.keepFaults(2200*time.Millisecond, 3*time.Second) // The command's survey waits up to 2 s for the paused nodes.
	for _, node := range s.cluster.GetOtherNodes(origin) {
		s.heal(node.Name)
	}
	buckets := s.createBuckets(absentVoter.Name, returnDuration)
	s.heal(origin)
	command.Wait()
	s.checkBucketsExist(gateway.Name, buckets)
}

// createBuckets writes to the root shard through nodeName for duration, and returns the acknowledged buckets.
func (s *scenario) createBuckets(nodeName string, duration time.Duration) (buckets []string) {
	ctx, cancel := context.WithTimeout(s.t.Context(), duration)
	defer cancel()
	for client := s.cluster.NewS3Client(nodeName); ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
		bucket := strings.ToLower(rand.Text())
		if _, err := client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: &bucket}); err == nil {
			buckets = append(buckets, bucket)
		}
	}
	return buckets
}

func (s *scenario) checkBucketsExist(nodeName string, buckets []string) {
	client := s.cluster.NewS3Client(nodeName)
	for _, bucket := range buckets {
		s.waitFor(promiseRecovery, func() error {
			_, err := client.HeadBucket(s.t.Context(), &s3.HeadBucketInput{Bucket: &bucket})
			require.NotErrorAs(s.t, err, new(*types.NotFound), "%s: bucket %s is missing", promiseSurvival, bucket)
			return err
		})
	}
}
