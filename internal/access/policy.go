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
}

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
	resources         []pattern
	excludesResources bool
	conditions        []condition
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
	isGranted := len(p.Key.Grants) == 0 || request.Action == ListAllMyBuckets ||
		slices.ContainsFunc(p.Key.Grants, func(grant *topology.Grant) bool { return matchesGrant(grant, request, action.mode) })
	if p.Session == nil && (bucketPolicy == nil || len(p.Key.Grants) == 0 && request.Action.managesPolicy()) {
		return isGranted // No policy locks an unrestricted key out of its replacement.
	}
	evaluated := evaluation{principal: p, request: request, environment: environment, actionIndex: action.index, resource: request.Bucket}
	if request.Key != "" {
		evaluated.resource = request.Bucket + "/" + request.Key
	}
	for _, sessionPolicy := range p.Session.listPolicies() {
		if sessionPolicy.evaluate(&evaluated) != effectAllow && !failpoint.IsEnabled("ignore-session-policy") {
			return false
		}
	}
	result := bucketPolicy.evaluate(&evaluated)
	return result == effectAllow || result == effectNone && isGranted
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
		ids = append(ids, p.statements[index].keyIDs...)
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
		slices.ContainsFunc(s.resources, func(resource pattern) bool { return resource.matches(evaluated.resource) }) == s.excludesResources {
		return false
	}
	for index := range s.conditions {
		if !s.conditions[index].holds(evaluated, s.isDeny) {
			return false
		}
	}
	return true
}
