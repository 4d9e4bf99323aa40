package object

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/topology"
)

const callIDSize = 16

// Attempt identifies one of a client's attempts to make a call. All attempts of a conditional call have one effect
// and one result; see journal/decisions/call-results.md.
type Attempt struct {
	// AccessKeyID is the key that has the grants. SessionID is that of the temporary credentials, if any, which a retry can replace.
	AccessKeyID, SessionID string
	// InvocationID is the same in all attempts of one call. It is empty if the client sends none.
	InvocationID string
	IsRetry      bool
}

// conditionalCall is one attempt of a write to one key.
type conditionalCall struct {
	bucket, key string
	// conditions may be nil, and have no ID unless the client has identified its call.
	conditions *metadata.Conditions
	// isDecided means that the attempt's own outcome needs no confirmation by the shard.
	isDecided bool
}

var (
	errResultUnavailable = ErrUnavailable.withMessage("The result of an earlier attempt is not available; retry the request.")
	errAmbiguousRetry    = ErrUnavailable.withMessage("Two identical requests with this amz-sdk-invocation-id had different results.")
)

// addCallID returns conditions, which may be nil, with the IDs of a call of which content lists everything else
// that determines its effect. A reused InvocationID therefore never merges two different writes.
func (s *Service) addCallID(conditions *metadata.Conditions, attempt Attempt, content ...string) *metadata.Conditions {
	if conditions == nil || attempt.InvocationID == "" || !s.metadata.SupportsRequestIDs() {
		return conditions
	}
	clusterMap := s.metadata.GetClusterMap()
	identified := conditions.CloneVT()
	identified.CallId = hashCall(attempt.AccessKeyID, attempt.InvocationID, conditions, content)
	// Protocol version 4 may have stored the result of an earlier attempt under the session's ID.
	identified.RequestId = identified.CallId
	if attempt.SessionID != "" {
		identified.RequestId = hashCall(attempt.SessionID, attempt.InvocationID, conditions, content)
	}
	identified.IsRetry, identified.Epoch = attempt.IsRetry, clusterMap.Epoch
	identified.StoresResult = clusterMap.Supports(topology.FeatureCallResults)
	return identified
}

func hashCall(callerID, invocationID string, conditions *metadata.Conditions, content []string) []byte {
	encoded := AppendPair(nil, callerID, invocationID)
	for _, field := range content {
		encoded = AppendPair(encoded, "", field)
	}
	digest := sha256.Sum256(AppendPair(encoded, "", string(metadata.EncodeMessage(conditions))))
	return digest[:callIDSize]
}

// isConditionFailure reports whether the shard has stored err, the error of a commit, as the result of its call.
func isConditionFailure(err error) bool {
	return errors.Is(err, metadata.ErrPreconditionFailed) || errors.Is(err, metadata.ErrNoSuchKey) ||
		errors.Is(err, metadata.ErrVersioningNotEnabled)
}

// finishCall takes the outcome of one attempt, and returns that of its call. A refusal that the gateway has found itself
// is committed first: another attempt may have caused it, or may still be on its way to the shard.
func (s *Service) finishCall(ctx context.Context, call *conditionalCall, output WriteOutput, err error) (WriteOutput, error) {
	conditions := call.conditions
	if len(conditions.GetRequestId()) == 0 || call.isDecided || err == nil && (conditions.StoresResult || !conditions.IsRetry) {
		return output, err
	}
	ctx, cancel := s.deadlines.limit(ctx)
	defer cancel()
	refusal := findRefusal(err)
	if refusal != nil && conditions.StoresResult {
		result := &metadata.CallResult{Status: metadata.Status_STATUS_INVALID_REQUEST, Refusal: encodeRefusal(refusal)}
		storeErr := s.metadata.StoreCallResult(ctx, call.bucket, call.key, conditions, result)
		if storeErr != nil && !errors.Is(storeErr, metadata.ErrNoSuchBucket) {
			err = translateError(storeErr)
		}
		refusal = nil
	}
	// In protocol version 4, the commit of a retry succeeds without an effect if the call has succeeded.
	mustHaveResult := err == nil || errors.Is(err, metadata.ErrCallDecided)
	if !mustHaveResult && !errors.Is(err, ErrClusterFull) && (refusal == nil || !conditions.IsRetry) {
		return WriteOutput{}, err
	}
	result, readErr := s.metadata.ReadCallResult(ctx, call.bucket, call.key, conditions)
	switch {
	case result != nil && (mustHaveResult || conditions.IsRetry || !result.HasFirstAttempt):
		return s.toCallOutcome(ctx, call, result, &output)
	case mustHaveResult || readErr != nil && !errors.Is(readErr, metadata.ErrNoSuchBucket):
		return WriteOutput{}, errResultUnavailable.withCause(readErr)
	}
	return WriteOutput{}, err
}

// toCallOutcome takes the attempt's own output, for the fields that a result of protocol version 4 lacks.
func (s *Service) toCallOutcome(
	ctx context.Context, call *conditionalCall, result *metadata.CallResult, own *WriteOutput,
) (WriteOutput, error) {
	switch {
	case result.IsAmbiguous:
		return WriteOutput{}, errAmbiguousRetry
	case len(result.Refusal) > 0:
		return WriteOutput{}, decodeRefusal(result.Refusal)
	case result.Status != metadata.Status_STATUS_OK || result.Version == nil:
		return WriteOutput{}, translateError(result.Status.ToError())
	}
	output := toWriteOutput(result.Version)
	output.SourceVersionID, output.Expiration = result.ReportedSourceVersion, s.findExpiration(ctx, call.bucket, call.key, result.Version)
	if !call.conditions.StoresResult && own.ETag == output.ETag && own.VersionID == output.VersionID {
		output.SourceVersionID, output.Expiration = cmp.Or(output.SourceVersionID, own.SourceVersionID), own.Expiration
	}
	return output, nil
}

// findRefusal returns nil unless err is a definite outcome.
func findRefusal(err error) *Error {
	failure, isError := errors.AsType[*Error](err)
	if !isError || slices.ContainsFunc([]error{ErrUnavailable, ErrOverloaded, ErrClusterFull, ErrInternal}, failure.Is) {
		return nil
	}
	return failure
}

// encodeRefusal returns the code and the message as one pair, followed by the fields.
func encodeRefusal(refusal *Error) Pairs {
	encoded := AppendPair(nil, refusal.Code, refusal.Message)
	for _, field := range refusal.Fields {
		encoded = AppendPair(encoded, field.Name, field.Value)
	}
	return encoded
}

func decodeRefusal(encoded Pairs) *Error {
	refusal := &Error{}
	for name, value := range encoded.All() {
		if refusal.Code == "" {
			refusal.Code, refusal.Message = string(name), string(value)
		} else {
			refusal.Fields = append(refusal.Fields, ErrorField{string(name), string(value)})
		}
	}
	return refusal
}

// checkIdenticalVersion returns refusal unless the current version has the bytes of target.payload.
func (s *Service) checkIdenticalVersion(ctx context.Context, target *destination, refusal error) (WriteOutput, error) {
	ctx, cancel := s.deadlines.limit(ctx)
	defer cancel()
	current, err := s.metadata.ReadObject(ctx, target.bucket, target.key)
	if err != nil && !errors.Is(err, metadata.ErrNoSuchKey) {
		return WriteOutput{}, translateError(err)
	}
	refused := target.payload
	if current.GetPartCount() > 0 || current.GetSize() != refused.Size || !bytes.Equal(current.GetMd5(), refused.Md5) ||
		target.encryption.UsesMasterKey && current.Encryption == nil {
		return WriteOutput{}, refusal
	}
	output := toWriteOutput(current)
	output.Checksum, output.Expiration = decodeChecksum(refused.Checksum, 0), s.findExpiration(ctx, target.bucket, target.key, current)
	return output, nil
}
