package object

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tyto-store/tyto/internal/coherence"
	"github.com/tyto-store/tyto/internal/lifecycle"
)

// callOutcome is what a client sees of one attempt.
type callOutcome struct {
	output WriteOutput
	err    error
}

// modelCall is a conditional call whose attempts arrive in a random order.
type modelCall struct {
	name string
	send func(*gateway, Attempt) (WriteOutput, error)
	// pendingAttempts has the numbers of those that have not arrived.
	pendingAttempts []int
	// expected is the outcome of the first attempt to arrive.
	expected *callOutcome
}

var modelKeys = []string{"left", "right"}

// generateCall uses few keys and contents, so that conditions often become true again.
func (f *fixture) generateCall(random *rand.Rand, index int) *modelCall {
	key, data := modelKeys[random.IntN(2)], generateBytes(random.IntN(2))
	etag := f.put("etag", generateBytes(random.IntN(2))).ETag.String()
	conditions := []Conditions{{IfNoneMatch: "*"}, {IfMatch: etag}, {IfMatch: "*"}}[random.IntN(3)]
	call := &modelCall{pendingAttempts: random.Perm(3)}
	switch call.name = []string{"put", "copy", "completion", "deletion"}[random.IntN(4)]; call.name {
	case "put":
		call.send = func(g *gateway, attempt Attempt) (WriteOutput, error) {
			input := PutInput{
				Bucket: testBucket, Key: key, Tags: generateTags(1), Conditions: conditions, Payload: streamPayload(data), Attempt: attempt,
			}
			return clearTime(g.PutObject(background, input))
		}
	case "copy":
		input := CopyInput{
			Bucket: testBucket, Key: key, Source: CopySource{Bucket: testBucket, Key: modelKeys[random.IntN(2)]}, ReplaceHeaders: true,
		}
		if input.ChecksumAlgorithm = []ChecksumAlgorithm{ChecksumNone, ChecksumCRC32}[random.IntN(2)]; random.IntN(2) == 0 {
			input.Conditions = conditions
		} else {
			input.Source.Conditions.IfMatch = etag
		}
		call.send = func(g *gateway, attempt Attempt) (WriteOutput, error) {
			input.Attempt = attempt
			return g.CopyObject(background, input)
		}
	case "completion":
		input := f.uploadParts(CreateUploadInput{Key: key, Tags: generateTags(1)}, data)
		input.Conditions = conditions
		call.send = func(g *gateway, attempt Attempt) (WriteOutput, error) {
			input.Attempt = attempt
			return clearTime(g.CompleteUpload(background, input))
		}
	default:
		call.send = func(g *gateway, attempt Attempt) (WriteOutput, error) {
			result := g.DeleteObject(background, testBucket, Deletion{Key: key, IfMatch: etag, Attempt: attempt})
			return WriteOutput{VersionID: result.MarkerID}, result.Err
		}
	}
	call.name += fmt.Sprint(" ", index)
	return call
}

// clearTime is for the responses that have none.
func clearTime(output WriteOutput, err error) (WriteOutput, error) {
	output.ModificationTime = time.Time{}
	return output, err
}

// describeKeys changes with every write to one of modelKeys.
func (f *fixture) describeKeys() (descriptions []string) {
	for _, key := range modelKeys {
		newest, _ := f.writer.metadata.ReadVersion(background, testBucket, key, nil)
		descriptions = append(descriptions, fmt.Sprintf("%x %d", newest.GetWriteId(), newest.GetRevision()))
	}
	return descriptions
}

// sendNextAttempt signs each attempt with another session.
func (f *fixture) sendNextAttempt(call *modelCall, through *gateway) {
	number := call.pendingAttempts[0]
	call.pendingAttempts = call.pendingAttempts[1:]
	before := f.describeKeys()
	output, err := call.send(through, Attempt{
		AccessKeyID: "parent", SessionID: fmt.Sprint(number), InvocationID: call.name, IsRetry: number > 0,
	})
	if err != nil {
		require.NotNil(f, findRefusal(err), "%s: %v", call.name, err)
	}
	if err != nil || call.expected != nil {
		require.Equal(f, before, f.describeKeys(), "attempt %d of %s has had an effect", number, call.name)
	}
	if call.expected == nil {
		call.expected = &callOutcome{output, err}
	}
	require.Equal(f, *call.expected, callOutcome{output, err}, "attempt %d of %s", number, call.name)
}

func TestAttemptsOfACallHaveOneEffectAndOneResultInAnyOrder(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, random := newFixture(t, coherence.ModeQuorum), rand.New(rand.NewPCG(1, 0))
		require.NoError(f, f.writer.SetLifecycle(background, testBucket, &lifecycle.Configuration{Rules: []*lifecycle.Rule{
			{Id: "rule", IsEnabled: true, Prefix: new(""), Expiration: &lifecycle.Expiration{Days: new(int32(1))}},
		}}))
		// Expiration dates round up to midnight, at which virtual time starts.
		time.Sleep(time.Second)
		calls := make([]*modelCall, 4)
		for step := range 360 {
			if step == 120 || step == 240 {
				f.setVersioning(map[int]Versioning{120: VersioningEnabled, 240: VersioningSuspended}[step])
			}
			index, key := random.IntN(len(calls)), modelKeys[random.IntN(2)]
			if calls[index] == nil || len(calls[index].pendingAttempts) == 0 {
				calls[index] = f.generateCall(random, step)
			}
			f.sendNextAttempt(calls[index], []*gateway{f.writer, f.reader}[random.IntN(2)])
			switch random.IntN(6) {
			case 0:
				f.deleteVersion(key, "")
			case 1, 2:
				f.put(key, generateBytes(random.IntN(2)))
			}
		}
	})
}
