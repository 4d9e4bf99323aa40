package s3

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/maypok86/otter/v2"

	"github.com/tyto-store/tyto/internal/access"
	"github.com/tyto-store/tyto/internal/failpoint"
	"github.com/tyto-store/tyto/internal/object"
)

// A request is authorized against the node's cached keys and buckets, which costs no message. The replies of the shards
// then show whether those were current, and confirmPermissions repeats the checks if they were not. A refusal has no
// such reply, so it reads the bucket first. See journal/decisions/access-policies.md.

// scope says which resource the action of an operation is checked against.
type scope uint8

const (
	// scopeTarget is the object or bucket that the path names, in the version of the parameter versionId.
	scopeTarget scope = iota
	// scopePrefix is the bucket, with the prefix of a listing.
	scopePrefix
	// scopeEntries is each object that the body names; the handler calls authorizeObject.
	scopeEntries
)

const (
	policyCacheBytes = 32 << 20
	// maxRetainedRequests bounds permissions.allowed in a pooled call.
	maxRetainedRequests = 4
)

// permissions records what a call has been allowed, and under which key and policies.
type permissions struct {
	// principal is call.principal with the latest version of its key.
	principal access.Principal
	// buckets has the target, and the source of a copy.
	buckets []checkedBucket
	allowed []access.Request
	// needsCurrentPolicy is set for a request that will reach no shard.
	needsCurrentPolicy bool
	// revealsNothing is set for a response that no policy protects, which need not wait for the current one.
	revealsNothing bool
	// err is set once the permissions could not be confirmed. It ends the call, whatever the handler does with it.
	err error
}

type checkedBucket struct {
	name   string
	stored object.BucketPolicy
	policy *access.Policy
	// isCurrent is set if stored was read from the cluster during the call.
	isCurrent bool
}

// reset keeps only the capacity of small slices.
func (p *permissions) reset() {
	if cap(p.allowed) > maxRetainedRequests {
		p.allowed = nil
	}
	clear(p.buckets)
	clear(p.allowed[:cap(p.allowed)])
	*p = permissions{buckets: p.buckets[:0], allowed: p.allowed[:0]}
}

// restartChecks forgets what was allowed, and a denial that a change of the permissions has caused since.
func (p *permissions) restartChecks() {
	p.allowed = p.allowed[:0]
	if errors.Is(p.err, errAccessDenied) {
		p.err = nil
	}
}

func (p *permissions) findBucket(name string) *checkedBucket {
	for index := range p.buckets {
		if p.buckets[index].name == name {
			return &p.buckets[index]
		}
	}
	return nil
}

// changesBucket reports whether the operation replaces the row of a bucket, which it reads without the cache.
func (o *operation) changesBucket() bool {
	return (o.resource == resourceBucket || o.resource == resourceBucketARN) && o.isWrite() && o.scope == scopeTarget
}

// authorize checks the target of the request. Copy sources and the keys of DeleteObjects are checked
// where they are parsed.
func (c *call) authorize() (err error) {
	c.permissions.principal = c.principal
	versionID := c.getVersionID()
	request := access.Request{Action: c.operation.action.SelectForVersion(versionID), Bucket: c.bucket, Key: c.key, VersionID: versionID}
	switch c.operation.scope {
	case scopeTarget:
		request.UploadStep = c.operation.getUploadStep()
		err = c.requirePermission(request)
		if err == nil {
			var actions [4]access.Action
			err = c.requireActions(request, c.listAddedActions(actions[:0]))
		}
		if errors.Is(err, errAccessDenied) && request.Action == access.GetObject {
			err = c.refuseRead()
		}
	case scopePrefix:
		request.IsListing, request.Prefix = true, c.getParameter("prefix")
		err = c.requirePermission(request)
	case scopeEntries:
		// A refusal before the body would show whether the bucket has a policy.
		err = c.requireInBucket(c.bucket, func(*checkedBucket) bool { return true })
	}
	return cmp.Or(err, c.checkExpectedOwners())
}

// refuseHeaders returns err, unless the bucket forbids the request. As in S3, a policy or a public access block then
// answers with AccessDenied, so a client that tests such a guard sees it work, and the audit log has the attempt.
func (c *call) refuseHeaders(err error) error {
	c.permissions.needsCurrentPolicy = true
	if denial := c.authorize(); denial != nil {
		return denial
	}
	isPublic := c.operation.scope != scopeEntries && slices.Contains(publicACLs, c.getHeader(cannedACLHeader))
	if isPublic && c.permissions.findBucket(c.bucket).stored.BlocksPublicACLs {
		return newError("AccessDenied", "The ACL is public, and the public access block of the bucket has BlockPublicAcls.")
	}
	if c.operation.action == access.PutObject {
		return cmp.Or(c.checkEncryptionConflict(), err)
	}
	return err
}

// authorizeObject checks an object that a header or the body names. versionID may be empty.
func (c *call) authorizeObject(action access.Action, bucket, key, versionID string) error {
	return c.requirePermission(access.Request{Action: action.SelectForVersion(versionID), Bucket: bucket, Key: key, VersionID: versionID})
}

func (c *call) requirePermission(request access.Request) error {
	err := c.requireInBucket(request.Bucket, func(*checkedBucket) bool { return c.isAllowed(request) })
	if err == nil {
		c.permissions.allowed = append(c.permissions.allowed, request)
	}
	return err
}

// requireInBucket returns errAccessDenied if isAllowed fails for the current policy of the bucket and the current grants.
func (c *call) requireInBucket(name string, isAllowed func(*checkedBucket) bool) error {
	p := &c.permissions
	bucket := p.findBucket(name)
	if bucket == nil {
		p.buckets = append(p.buckets, checkedBucket{name: name, isCurrent: name == ""})
		if bucket = &p.buckets[len(p.buckets)-1]; name != "" {
			c.loadPolicy(bucket, p.needsCurrentPolicy || c.operation.changesBucket())
		}
	}
	if p.err == nil && isAllowed(bucket) {
		return nil
	}
	if !bucket.isCurrent && !failpoint.IsEnabled("refuse-under-cached-policy") {
		c.loadPolicy(bucket, true)
	}
	if _, err := c.confirmKey(); err != nil || isAllowed(bucket) {
		return err
	}
	return errAccessDenied
}

// isAllowed evaluates request, whose bucket has been loaded, and does not record it.
func (c *call) isAllowed(request access.Request) bool {
	p := &c.permissions
	// The evaluator's argument escapes, so it is placed behind the recorded ones, which are on the heap already.
	p.allowed = slices.Grow(p.allowed, 1)
	argument := &append(p.allowed, request)[len(p.allowed)]
	bucket := p.findBucket(request.Bucket)
	argument.IsUnversioned = !bucket.stored.IsVersioned
	return p.principal.Allows(argument, bucket.policy, c)
}

// loadPolicy sets c.permissions.err if it fails.
func (c *call) loadPolicy(bucket *checkedBucket, mustBeCurrent bool) {
	if c.permissions.err != nil {
		return
	}
	// c.ctx has the Caller, and canceling an abandoned closure of the bucket is a commit, which would authorize again.
	var stored object.BucketPolicy
	if policies := c.server.config.Policies; mustBeCurrent {
		stored, c.permissions.err = policies.GetBucketPolicy(context.Background(), bucket.name)
	} else {
		stored, c.permissions.err = policies.ResolveBucketPolicy(context.Background(), bucket.name)
	}
	if c.permissions.err == nil {
		bucket.isCurrent = mustBeCurrent || !stored.HasBucket
		c.replacePolicy(bucket, stored)
	}
}

func (c *call) replacePolicy(bucket *checkedBucket, stored object.BucketPolicy) {
	isChanged := !bytes.Equal(stored.Text, bucket.stored.Text) || stored.IsVersioned != bucket.stored.IsVersioned
	if bucket.stored = stored; isChanged {
		bucket.policy = c.server.policies.getParsed(bucket.name, stored.Text)
		c.repeatChecks()
	}
}

func (c *call) repeatChecks() {
	p := &c.permissions
	if p.err == nil && slices.ContainsFunc(p.allowed, func(request access.Request) bool { return !c.isAllowed(request) }) {
		p.err = errAccessDenied
	}
}

// confirmKey checks the call against the revocations and the changes of grants that the node has seen.
func (c *call) confirmKey() (revocationVersion uint64, err error) {
	p := &c.permissions
	if p.err != nil {
		return 0, p.err
	}
	key, revocationVersion, err := c.server.config.Access.Confirm(c.principal)
	if p.err = translateAccessError(err); err == nil && key != p.principal.Key && !failpoint.IsEnabled("keep-earlier-grants") {
		p.principal.Key = key
		c.repeatChecks()
	}
	return revocationVersion, p.err
}

// confirmPermissions must follow a call's reads, and precede its response and each of its commits.
func (c *call) confirmPermissions() (revocationVersion uint64, err error) {
	// A change of a bucket has closed it, and is checked by writeCaller.AuthorizeClosure.
	if p := &c.permissions; len(p.allowed) > 0 && !p.revealsNothing && !c.operation.changesBucket() && !failpoint.IsEnabled("keep-earlier-policy") {
		for index := range p.buckets {
			if bucket := &p.buckets[index]; bucket.name != "" && !c.server.config.Policies.IsBucketPolicyCached(bucket.stored) {
				c.loadPolicy(bucket, true)
			}
		}
	}
	return c.confirmKey()
}

// reloadSourcePolicy precedes a commit, whose shard proves only the policy of the target's bucket.
func (c *call) reloadSourcePolicy() {
	if buckets := c.permissions.buckets; len(buckets) > 1 {
		c.loadPolicy(&buckets[1], true)
	}
}

// newKeyListing returns the permission with which S3 reports a missing key, whether or not the caller may read it.
func newKeyListing(bucket, key string) access.Request {
	return access.Request{Action: access.ListBucket, Bucket: bucket, IsListing: true, Prefix: key}
}

// mayRevealAbsence takes a NoSuchKey, which has the fields BucketName and Key only if it concerns the source of a copy.
func (c *call) mayRevealAbsence(failure *object.Error) bool {
	if c.operation.isCopy && slices.ContainsFunc(failure.Fields, func(field object.ErrorField) bool { return field.Name == "Key" }) {
		source, _ := c.splitCopySource() // It was valid.
		return c.isAllowed(newKeyListing(source.Bucket, source.Key))
	}
	return c.operation.action != access.GetObject || c.isAllowed(newKeyListing(c.bucket, c.key))
}

// refuseRead returns the error for a denied read. Clients probe the key of a directory before they list it, and fail on a 403.
func (c *call) refuseRead() error {
	c.permissions.restartChecks()
	if err := c.requirePermission(newKeyListing(c.bucket, c.key)); err != nil {
		return err
	}
	switch err := c.checkTargetExists(); {
	case errors.Is(err, object.ErrNoSuchKey):
		return object.ErrNoSuchKey // Without the delete marker.
	case err != nil:
		return err
	}
	return errAccessDenied
}

// policyCache holds the policy that was last parsed for each bucket.
type policyCache struct {
	byBucket *otter.Cache[string, parsedPolicy]
}

type parsedPolicy struct {
	text   []byte
	policy *access.Policy
}

func newPolicyCache() policyCache {
	return policyCache{otter.Must(&otter.Options[string, parsedPolicy]{
		MaximumWeight: policyCacheBytes,
		Weigher: func(_ string, parsed parsedPolicy) uint32 {
			return uint32(access.PolicyBytesPerTextByte * len(parsed.text))
		},
		// Eviction runs on the caller, so the cache owns no goroutine.
		Executor: func(task func()) { task() },
	})}
}

// getParsed returns nil for an empty text. A stored text that this build cannot parse denies everything.
func (c policyCache) getParsed(bucket string, text []byte) *access.Policy {
	if len(text) == 0 {
		return nil
	}
	if cached, _ := c.byBucket.GetIfPresent(bucket); bytes.Equal(cached.text, text) {
		return cached.policy
	}
	policy, err := access.ParseBucketPolicy(text, bucket)
	if err != nil {
		policy, _ = access.ParseBucketPolicy([]byte(`{"Statement": {"Effect": "Deny", "Principal": "*", "Action": "*", "Resource": "*"}}`), bucket)
	}
	c.byBucket.Set(strings.Clone(bucket), parsedPolicy{text, policy})
	return policy
}
