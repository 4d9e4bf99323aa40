package access

import (
	"slices"

	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/topology"
)

// Request is one action on one resource.
type Request struct {
	Action Action
	// Key is empty if the resource is the bucket. Both are empty for ListAllMyBuckets.
	Bucket, Key, VersionID string
	// IsListing is set if the response can name every key that starts with Prefix.
	IsListing bool
	Prefix    string
	// IsPartOfPut is set if the action only describes an object or a bucket that the request creates, so a grant needs no more for it.
	IsPartOfPut bool
	// IsAllowedByDefault is set if only a Deny refuses the action.
	IsAllowedByDefault bool
	// IsUnversioned is set if the bucket has never had versioning.
	IsUnversioned bool
	UploadStep    UploadStep
	// ETag is the value of s3:if-match for a key of DeleteObjects.
	ETag string
}

// UploadStep is the part that a request for PutObject has in a multipart upload, or 0.
type UploadStep uint8

const (
	UploadCreation UploadStep = iota + 1
	// UploadContinuation is a part or the completion.
	UploadContinuation
)

// Policy is a parsed policy document. It is immutable, and nil has no statements.
type Policy struct {
	statements []statement
}

type statement struct {
	isDeny  bool
	actions actionSet
	// keyIDs is nil if the statement applies to every key.
	keyIDs       []string
	excludesKeys bool
	// resources match BUCKET or BUCKET/KEY.
	resources          []pattern
	excludesResources  bool
	conditions         []condition
	testsUploadSetting bool
	// conditionKeyIDs has the access keys that the conditions name. Only ValidateBucketPolicy sets it.
	conditionKeyIDs []string
}

type effect uint8

const (
	effectNone effect = iota
	effectAllow
	effectDeny
)

// evaluation is what statements are matched against.
type evaluation struct {
	principal   *Principal
	request     *Request
	environment Environment
	actionIndex uint8
	resource    string
}

// Allows reports whether p may perform request in a bucket with bucketPolicy, which may be nil. That needs an Allow from
// a grant or from bucketPolicy, an Allow from each session policy, and no Deny.
func (p *Principal) Allows(request *Request, bucketPolicy *Policy, environment Environment) bool {
	action, isKnown := knownActions[request.Action]
	if !isKnown {
		return false
	}
	if request.IsPartOfPut {
		action.mode = min(action.mode, modeReadPut)
	}
	isGranted := len(p.Key.Grants) == 0 || request.Action == ListAllMyBuckets || request.IsAllowedByDefault ||
		slices.ContainsFunc(p.Key.Grants, func(grant *topology.Grant) bool { return matchesGrant(grant, request, action.mode) })
	if p.Session == nil && (bucketPolicy == nil || len(p.Key.Grants) == 0 && request.Action.managesPolicy()) {
		return isGranted // No policy locks an unrestricted key out of its replacement.
	}
	evaluated := evaluation{principal: p, request: request, environment: environment, actionIndex: action.index, resource: request.Bucket}
	if request.Key != "" {
		evaluated.resource = request.Bucket + "/" + request.Key
	}
	for _, sessionPolicy := range p.Session.listPolicies() {
		result := sessionPolicy.evaluate(&evaluated)
		isAllowed := result == effectAllow || result == effectNone && request.IsAllowedByDefault
		if !isAllowed && !failpoint.IsEnabled("ignore-session-policy") {
			return false
		}
	}
	result := bucketPolicy.evaluate(&evaluated)
	return (result == effectAllow || result == effectNone && isGranted) && !bucketPolicy.deniesEquivalentDeletion(&evaluated)
}

// deniesEquivalentDeletion implements S3's rule that a Deny of either action for deletes protects an unversioned object.
func (p *Policy) deniesEquivalentDeletion(evaluated *evaluation) bool {
	request := *evaluated.request
	switch {
	case request.Action == DeleteObjectVersion && request.VersionID == NullVersionID:
		request.Action = DeleteObject
	case request.Action == DeleteObject && request.IsUnversioned:
		request.Action, request.VersionID = DeleteObjectVersion, NullVersionID
	default:
		return false
	}
	equivalent := *evaluated
	equivalent.request, equivalent.actionIndex = new(request), knownActions[request.Action].index
	return p.evaluate(&equivalent) == effectDeny
}

// HasGrantIn reports whether the grants of p cover any key of bucket.
func (p *Principal) HasGrantIn(bucket string) bool {
	return len(p.Key.Grants) == 0 || slices.ContainsFunc(p.Key.Grants, func(grant *topology.Grant) bool { return matchesBucket(grant, bucket) })
}

// IsPublicPolicy reports whether text is a bucket policy that S3 calls public: it allows something to the principal *, without
// a condition that limits the keys or the addresses. Such a policy admits every access key, but no anonymous request.
func IsPublicPolicy(text []byte, bucket string) bool {
	policy, err := ParseBucketPolicy(text, bucket)
	return err == nil && slices.ContainsFunc(policy.statements, func(s statement) bool {
		return !s.isDeny && s.keyIDs == nil && s.actions != actionSet{} &&
			!slices.ContainsFunc(s.conditions, func(c condition) bool { return c.limitsCallers })
	})
}

// ListKeyIDs returns the access keys that p names, in any order and with repetitions.
func (p *Policy) ListKeyIDs() (ids []string) {
	for index := range p.statements {
		ids = append(append(ids, p.statements[index].keyIDs...), p.statements[index].conditionKeyIDs...)
	}
	return ids
}

func (p *Policy) evaluate(evaluated *evaluation) (result effect) {
	if p == nil {
		return effectNone
	}
	for index := range p.statements {
		switch candidate := &p.statements[index]; {
		case !candidate.isDeny && result == effectAllow, !candidate.matches(evaluated):
		case candidate.isDeny:
			return effectDeny
		default:
			result = effectAllow
		}
	}
	return result
}

func (s *statement) matches(evaluated *evaluation) bool {
	if !s.actions.contains(evaluated.actionIndex) ||
		(s.keyIDs == nil || slices.Contains(s.keyIDs, evaluated.principal.Key.Id)) == s.excludesKeys ||
		!s.matchesResource(evaluated.resource) {
		return false
	}
	// The completion creates the object, but only the creation of its upload shows the settings.
	standsForCompletion := s.isDeny && s.testsUploadSetting && evaluated.request.UploadStep == UploadCreation
	for index := range s.conditions {
		tested := &s.conditions[index]
		if !tested.holds(evaluated, s.isDeny) && (!standsForCompletion || tested.key != creationKey) {
			return false
		}
	}
	return true
}

func (s *statement) matchesResource(name string) bool {
	return slices.ContainsFunc(s.resources, func(resource pattern) bool { return resource.matches(name) }) != s.excludesResources
}
