package object

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"

	"github.com/tyto-store/tyto/internal/metadata"
)

const requestIDSize = 16

// Attempt identifies one of a client's attempts to send a request. The retry of a conditional write that has
// succeeded gets that result and changes nothing; see journal/decisions/retried-conditional-writes.md.
type Attempt struct {
	AccessKeyID string
	// InvocationID is the same in all attempts of one request, and in no other. It is empty if the client sends none.
	InvocationID string
	IsRetry      bool
}

// addRequestID returns conditions, which may be nil, with the ID of a request of which content lists everything else
// that determines its effect. A reused InvocationID therefore never merges two different writes.
func (s *Service) addRequestID(conditions *metadata.Conditions, attempt Attempt, content ...string) *metadata.Conditions {
	if conditions == nil || attempt.InvocationID == "" || !s.metadata.SupportsRequestIDs() {
		return conditions
	}
	encoded := AppendPair(nil, attempt.AccessKeyID, attempt.InvocationID)
	for _, field := range append(content, string(metadata.EncodeMessage(conditions))) {
		encoded = AppendPair(encoded, "", field)
	}
	digest := sha256.Sum256(encoded)
	conditions = conditions.CloneVT()
	conditions.RequestId, conditions.IsRetry = digest[:requestIDSize], attempt.IsRetry
	return conditions
}

// resolveRetry replaces the outcome of a retried copy or completion with that of the attempt that succeeded. Their
// results depend on what they read, and their checks before the commit can fail because of that attempt.
func (s *Service) resolveRetry(ctx context.Context, bucket, key string, conditions *metadata.Conditions, output WriteOutput, err error) (WriteOutput, error) {
	if !conditions.GetIsRetry() || errors.Is(err, ErrUnavailable) || errors.Is(err, ErrOverloaded) {
		return output, err
	}
	ctx, cancel := s.deadlines.limit(ctx)
	defer cancel()
	result, readErr := s.metadata.ReadRequestResult(ctx, bucket, key, conditions.RequestId)
	switch {
	case result != nil:
		return toWriteOutput(result), nil
	case err != nil && (readErr == nil || errors.Is(readErr, metadata.ErrNoSuchBucket)):
		return WriteOutput{}, err
	}
	return WriteOutput{}, ErrUnavailable.withCause(errors.Join(errors.New("the result of a retried request is not available"), readErr))
}

// resolveVersionID takes the version ID in a successful command. If that was a retry, an earlier attempt may have stored another.
func (s *Service) resolveVersionID(ctx context.Context, bucket, key string, conditions *metadata.Conditions, proposedID []byte) (string, error) {
	if proposedID == nil {
		return "", nil
	}
	output, err := s.resolveRetry(ctx, bucket, key, conditions, WriteOutput{VersionID: FormatVersionID(proposedID)}, nil)
	return output.VersionID, err
}

// checkIdenticalVersion succeeds if the current version has the bytes of refused, whose condition has failed.
func (s *Service) checkIdenticalVersion(ctx context.Context, target *destination, refused *metadata.Object) (WriteOutput, error) {
	current, err := s.metadata.ReadObject(ctx, target.bucket, target.key)
	if err != nil && !errors.Is(err, metadata.ErrNoSuchKey) {
		return WriteOutput{}, err
	}
	if current.GetPartCount() > 0 || current.GetSize() != refused.Size || !bytes.Equal(current.GetMd5(), refused.Md5) ||
		target.encryption.UsesMasterKey && current.Encryption == nil {
		return WriteOutput{}, metadata.ErrPreconditionFailed
	}
	output := toWriteOutput(refused)
	output.VersionID, output.Encryption = getVersionID(current), getEncryptionMode(current.Encryption)
	return output, nil
}
