package object

import (
	"errors"
	"fmt"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/rpc"
	"github.com/tyto-store/tyto/internal/topology"
)

func TestRetriedConditionalWriteGetsItsFirstResult(t *testing.T) {
	t.Parallel()
	runInCluster(t, func(f *fixture) {
		absent, data := Conditions{IfNoneMatch: "*"}, generateBytes(70_000)
		// Each entry prepares a key, and returns one attempt of its request.
		for key, prepare := range map[string]func(key string) func(*gateway, Attempt) (WriteOutput, error){
			"put": func(key string) func(*gateway, Attempt) (WriteOutput, error) {
				return func(g *gateway, attempt Attempt) (WriteOutput, error) {
					output, err := g.PutObject(background, PutInput{
						Bucket: testBucket, Key: key, Conditions: absent, Payload: streamPayload(data), Attempt: attempt,
					})
					output.ModificationTime = time.Time{} // The response has none.
					return output, err
				}
			},
			"copy": func(key string) func(*gateway, Attempt) (WriteOutput, error) {
				f.put("source", data)
				return func(g *gateway, attempt Attempt) (WriteOutput, error) {
					defer f.put("source", nil)
					source := CopySource{Bucket: testBucket, Key: "source", OnTransferStart: func() {}}
					return g.CopyObject(background, CopyInput{Bucket: testBucket, Key: key, Source: source, Conditions: absent, Attempt: attempt})
				}
			},
			"self-copy": func(key string) func(*gateway, Attempt) (WriteOutput, error) {
				f.put(key, nil)
				source := CopySource{
					Bucket: testBucket, Key: key, Conditions: Conditions{IfUnmodifiedSince: f.requireBytes(GetInput{Key: key}, nil).ModificationTime},
				}
				return func(g *gateway, attempt Attempt) (WriteOutput, error) {
					return g.CopyObject(background, CopyInput{Bucket: testBucket, Key: key, Source: source, ReplaceTags: true, Tags: generateTags(1), Attempt: attempt})
				}
			},
			"completion": func(key string) func(*gateway, Attempt) (WriteOutput, error) {
				input := f.uploadParts(CreateUploadInput{Key: key, ChecksumAlgorithm: ChecksumCRC32}, data)
				return func(g *gateway, attempt Attempt) (WriteOutput, error) {
					input.Conditions, input.Attempt = absent, attempt
					output, err := g.CompleteUpload(background, input)
					output.ModificationTime = time.Time{}
					return output, err
				}
			},
			"delete": func(key string) func(*gateway, Attempt) (WriteOutput, error) {
				etag := f.put(key, nil).ETag.String()
				return func(g *gateway, attempt Attempt) (WriteOutput, error) {
					return WriteOutput{}, g.DeleteObject(background, testBucket, Deletion{Key: key, IfMatch: etag, Attempt: attempt}).Err
				}
			},
			"delete-objects": func(key string) func(*gateway, Attempt) (WriteOutput, error) {
				etag := f.put(key, nil).ETag.String()
				return func(g *gateway, attempt Attempt) (WriteOutput, error) {
					deletion := Deletion{Key: key, IfMatch: etag, Attempt: attempt}
					repeated := deletion
					repeated.Index = 1
					outcomes, err := g.DeleteObjects(background, testBucket, []Deletion{deletion, repeated})
					require.NoError(f, err)
					require.Error(f, outcomes[1].Err, "the key is listed twice")
					return WriteOutput{}, outcomes[0].Err
				}
			},
		} {
			sendAttempt := prepare(key)
			expected, err := sendAttempt(f.writer, Attempt{AccessKeyID: "writer", InvocationID: "id"})
			require.NoError(f, err, key)
			for _, isOverwritten := range []bool{false, true} {
				if isOverwritten {
					f.put(key, []byte("later"))
				}
				actual, err := sendAttempt(f.reader, Attempt{AccessKeyID: "writer", InvocationID: "id", IsRetry: true})
				require.NoError(f, err, key)
				require.Equal(f, expected, actual, key)
			}
			for _, other := range []Attempt{
				{},
				{AccessKeyID: "writer", InvocationID: "id"},
				{AccessKeyID: "writer", InvocationID: "other", IsRetry: true},
				{AccessKeyID: "other", InvocationID: "id", IsRetry: true},
			} {
				require.Error(f, getError(sendAttempt(f.reader, other)), "%s: %+v", key, other)
			}
			f.requireBytes(GetInput{Key: key}, []byte("later"))
		}
	})
}

func TestReusedInvocationIDDoesNotMergeDifferentWrites(t *testing.T) {
	t.Parallel()
	runInCluster(t, func(f *fixture) {
		first := PutInput{
			Bucket: testBucket, Key: "key", Conditions: Conditions{IfNoneMatch: "*"}, Attempt: Attempt{AccessKeyID: "writer", InvocationID: "id", IsRetry: true},
		}
		require.NoError(f, getError(f.writer.PutObject(background, first)))
		others := []PutInput{first, first, first, first, first}
		others[0].Payload.Data, others[1].Tags, others[2].Headers = []byte("other"), generateTags(1), generateTags(1)
		others[3].Conditions, others[4].Key = Conditions{IfMatch: "other"}, "other"
		f.put("other", nil)
		for _, other := range others {
			require.ErrorIs(f, getError(f.reader.PutObject(background, other)), ErrPreconditionFailed, "%+v", other)
		}
	})
}

func TestPutAcceptsOnlyAnIdenticalCurrentVersion(t *testing.T) {
	t.Parallel()
	runInCluster(t, func(f *fixture) {
		createKey := func(content string, acceptsIdenticalVersion bool) error {
			return getError(f.writer.PutObject(background, PutInput{
				Bucket: testBucket, Key: "key", Conditions: Conditions{IfNoneMatch: "*"}, Payload: streamPayload([]byte(content)),
				AcceptsIdenticalVersion: acceptsIdenticalVersion,
			}))
		}
		require.NoError(f, createKey("first", true))
		require.NoError(f, createKey("first", true))
		require.ErrorIs(f, createKey("first", false), ErrPreconditionFailed)
		require.ErrorIs(f, createKey("other", true), ErrPreconditionFailed)
		f.requireBytes(GetInput{Key: "key"}, []byte("first"))
	})
}

var (
	firstAttempt = Attempt{AccessKeyID: "writer", InvocationID: "id"}
	retryAttempt = Attempt{AccessKeyID: "writer", InvocationID: "id", IsRetry: true}
)

// runInQuorumMode is runInCluster for a test that does not depend on leases.
func runInQuorumMode(t *testing.T, test func(*fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(newFixture(t, coherence.ModeQuorum)) })
}

// updateGatewayMaps changes the cluster map that the gateways have.
func (f *fixture) updateGatewayMaps(update func(*topology.Map)) {
	clusterMap := f.writer.host.View.Snapshot().CloneVT()
	clusterMap.Version++
	update(clusterMap)
	f.writer.host.View.Update(clusterMap)
	f.reader.host.View.Update(clusterMap)
}

func (f *fixture) setProtocolVersion(version uint32) {
	f.updateGatewayMaps(func(clusterMap *topology.Map) { clusterMap.Nodes[0].ProtocolVersion = version })
}

func (f *fixture) createKey(key string, payload Payload, attempt Attempt) (WriteOutput, error) {
	input := PutInput{Bucket: testBucket, Key: key, Conditions: Conditions{IfNoneMatch: "*"}, Payload: payload, Attempt: attempt}
	return clearTime(f.writer.PutObject(background, input))
}

func TestRetryAfterTwoFirstAttemptsWithDifferentResultsIsUnavailable(t *testing.T) {
	runInQuorumMode(t, func(f *fixture) {
		require.NoError(f, getError(f.createKey("lock", Payload{}, firstAttempt)))
		require.ErrorIs(f, getError(f.createKey("lock", Payload{}, firstAttempt)), ErrPreconditionFailed)
		require.ErrorIs(f, getError(f.createKey("lock", Payload{}, retryAttempt)), ErrUnavailable)
	})
}

func TestRetryGetsTheResultFromBeforeTheUpgrade(t *testing.T) {
	runInQuorumMode(t, func(f *fixture) {
		f.setVersioning(VersioningEnabled)
		f.put("source", nil)
		f.put("deleted", nil)
		sendAttempts := func(attempt Attempt) []any {
			attempt.SessionID = "session"
			created, err := f.createKey("created", Payload{}, attempt)
			require.NoError(f, err)
			source := CopySource{Bucket: testBucket, Key: "source", Conditions: Conditions{IfMatch: "*"}}
			copied, err := f.writer.CopyObject(background, CopyInput{Bucket: testBucket, Key: "copied", Source: source, Attempt: attempt})
			require.NoError(f, err)
			deletions := []Deletion{{Key: "deleted", IfMatch: "*", Attempt: attempt, Index: 1}}
			deleted, err := f.writer.DeleteObjects(background, testBucket, deletions)
			require.NoError(f, err)
			return []any{created, copied.VersionID, deleted}
		}
		f.setProtocolVersion(4)
		expected := sendAttempts(firstAttempt)
		f.deleteVersion("created", "")
		f.deleteVersion("source", "")
		require.Equal(f, expected, sendAttempts(retryAttempt))
		f.setProtocolVersion(5)
		require.Equal(f, expected, sendAttempts(retryAttempt))
		require.ErrorIs(f, getError(f.get(GetInput{Key: "created"})), ErrNoSuchKey)
	})
}

func TestRepeatedCompletionKeepsItsResultAfterAnOverwrite(t *testing.T) {
	runInQuorumMode(t, func(f *fixture) {
		input := f.uploadParts(CreateUploadInput{Key: "key"}, []byte("part"))
		input.Conditions.IfNoneMatch = "*"
		expected := f.complete(input).ETag
		input.Attempt = retryAttempt
		for _, version := range []uint32{4, 5} {
			f.setProtocolVersion(version)
			require.Equal(f, expected, f.complete(input).ETag)
		}
		f.put("key", nil)
		require.Equal(f, expected, f.complete(input).ETag)
	})
}

// reachedQuotas refuses every upload.
type reachedQuotas struct{}

func (reachedQuotas) HasQuotas() bool                   { return true }
func (reachedQuotas) IsReportedFull(string) bool        { return true }
func (reachedQuotas) CheckQuota(*metadata.Bucket) error { return errors.New("full") }

func TestStoredResultPrecedesARefusalForSpace(t *testing.T) {
	runInQuorumMode(t, func(f *fixture) {
		data := generateBytes(3 << 20)
		f.put("source", data)
		copyInput := CopyInput{
			Bucket: testBucket, Source: CopySource{Bucket: testBucket, Key: "source"}, Conditions: Conditions{IfNoneMatch: "*"},
		}
		senders := map[string]func(key string, attempt Attempt) error{
			"buffered": func(key string, attempt Attempt) error {
				return getError(f.createKey(key, Payload{Data: data[:10]}, attempt))
			},
			"streamed": func(key string, attempt Attempt) error {
				return getError(f.createKey(key, streamPayload(data), attempt))
			},
			"copied": func(key string, attempt Attempt) error {
				copyInput.Key, copyInput.Attempt = key, attempt
				return getError(f.writer.CopyObject(background, copyInput))
			},
		}
		for key, send := range senders {
			require.NoError(f, send(key, firstAttempt))
			f.deleteVersion(key, "")
		}

		f.writer.quotas = reachedQuotas{}
		for key, send := range senders {
			require.NoError(f, send(key, retryAttempt), key)
			require.ErrorIs(f, send("over-quota-"+key, retryAttempt), ErrQuotaExceeded, key)
		}
		f.writer.quotas = nil
		for key, send := range senders {
			require.ErrorIs(f, send("over-quota-"+key, firstAttempt), ErrQuotaExceeded, "the late first attempt of %s", key)
		}

		f.updateGatewayMaps(func(clusterMap *topology.Map) {
			for _, node := range clusterMap.Nodes {
				node.Disks[0].State = topology.DiskState_DISK_STATE_FULL
			}
		})
		time.Sleep(time.Second)
		for key, send := range senders {
			require.ErrorIs(f, send("new-"+key, retryAttempt), ErrClusterFull, key)
			require.NoError(f, send(key, retryAttempt), key)
		}
	})
}

func TestRetriedBatchOfDeletionsReportsItsMarkersBeforeItsDeadline(t *testing.T) {
	runInQuorumMode(t, func(f *fixture) {
		f.setVersioning(VersioningEnabled)
		deleteKeys := func(attempt Attempt, firstIndex int) []DeletionResult {
			var deletions []Deletion
			for index := firstIndex; index < MaxPageSize; index++ {
				deletions = append(deletions, Deletion{Key: fmt.Sprint(index), Attempt: attempt, Index: index})
			}
			results, err := f.writer.DeleteObjects(background, testBucket, deletions)
			require.NoError(f, err)
			return results
		}
		expected := deleteKeys(firstAttempt, 1) // A policy refuses the first entry.
		require.NotEmpty(f, expected[0].MarkerID)
		// The reads would take 20 s one after another.
		f.cluster.Network.SetDefaultConditions(rpc.Conditions{Delay: 5 * time.Millisecond})
		require.Equal(f, expected, deleteKeys(retryAttempt, 0)[1:])
	})
}

func TestExpiryRemovesOnlyOldCallResults(t *testing.T) {
	runInQuorumMode(t, func(f *fixture) {
		createAndDelete := func(key string, attempt Attempt) (wasCreated bool) {
			require.NoError(f, getError(f.createKey(key, Payload{}, attempt)))
			return f.writer.DeleteObject(background, testBucket, Deletion{Key: key, IfMatch: "*"}).Err == nil
		}
		otherCall := Attempt{InvocationID: "other"}
		require.True(f, createAndDelete("old", firstAttempt) && createAndDelete("old", otherCall) && createAndDelete("older", firstAttempt))
		cutoff := &metadata.ActivityTime{UnixMilliseconds: f.writer.getTimestamp(), Epoch: math.MaxUint32}
		time.Sleep(time.Second)
		require.True(f, createAndDelete("new", firstAttempt))
		require.NoError(f, f.writer.host.ExpireCallResults(background, &topology.Shard{}, cutoff))
		otherCall.IsRetry = true
		require.True(f, createAndDelete("old", retryAttempt) && createAndDelete("old", otherCall) && createAndDelete("older", retryAttempt))
		require.False(f, createAndDelete("new", retryAttempt))
	})
}

func TestRetriedCopyOfAPartGetsItsResultAfterItsSourceIsReplaced(t *testing.T) {
	runWithMasterKey(t, func(f *fixture) {
		f.setVersioning(VersioningEnabled)
		source := CopySource{
			Bucket: testBucket, Key: "source", Conditions: Conditions{IfMatch: f.put("source", []byte("part")).ETag.String()},
		}
		upload := f.uploadParts(CreateUploadInput{Key: "key", Encryption: withMasterKey, ChecksumAlgorithm: ChecksumCRC32})
		input := CopyPartInput{UploadName: upload.UploadName, PartNumber: 1, Source: source, Attempt: firstAttempt}
		expected, err := f.writer.UploadPartCopy(background, input)
		require.NoError(f, err)
		f.put("source", nil)
		input.Attempt = retryAttempt
		actual, err := f.reader.UploadPartCopy(background, input)
		require.NoError(f, err)
		require.Equal(f, expected, actual)
	})
}
