package object

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRetriedConditionalWriteGetsItsFirstResult(t *testing.T) {
	t.Parallel()
	runInCluster(t, func(f *fixture) {
		absent, data := Conditions{IfNoneMatch: "*"}, generateBytes(70_000)
		// Each entry prepares a key, and returns one attempt of its request.
		for key, prepare := range map[string]func(key string) func(*gateway, Attempt) (WriteOutput, error){
			"put": func(key string) func(*gateway, Attempt) (WriteOutput, error) {
				return func(g *gateway, attempt Attempt) (WriteOutput, error) {
					output, err := g.PutObject(background, PutInput{Bucket: testBucket, Key: key, Conditions: absent, Payload: streamPayload(data), Attempt: attempt})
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
				source := CopySource{Bucket: testBucket, Key: key, Conditions: Conditions{IfUnmodifiedSince: f.requireBytes(GetInput{Key: key}, nil).ModificationTime}}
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
					outcomes, err := g.DeleteObjects(background, testBucket, []Deletion{deletion, deletion})
					require.NoError(f, err)
					require.Error(f, outcomes[1].Err, "the key is listed twice")
					return WriteOutput{}, outcomes[0].Err
				}
			},
		} {
			sendAttempt := prepare(key)
			expected, err := sendAttempt(f.writer, Attempt{"writer", "id", false})
			require.NoError(f, err, key)
			for _, isOverwritten := range []bool{false, true} {
				if isOverwritten {
					f.put(key, []byte("later"))
				}
				actual, err := sendAttempt(f.reader, Attempt{"writer", "id", true})
				require.NoError(f, err, key)
				require.Equal(f, expected, actual, key)
			}
			for _, other := range []Attempt{{}, {"writer", "id", false}, {"writer", "other", true}, {"other", "id", true}} {
				require.Error(f, getError(sendAttempt(f.reader, other)), "%s: %+v", key, other)
			}
			f.requireBytes(GetInput{Key: key}, []byte("later"))
		}
	})
}

func TestReusedInvocationIDDoesNotMergeDifferentWrites(t *testing.T) {
	t.Parallel()
	runInCluster(t, func(f *fixture) {
		first := PutInput{Bucket: testBucket, Key: "key", Conditions: Conditions{IfNoneMatch: "*"}, Attempt: Attempt{"writer", "id", true}}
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
