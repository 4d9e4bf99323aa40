package s3

import (
	"errors"

	"github.com/tyto-store/tyto/internal/access"
)

// Access is implemented by access.Resolver.
type Access interface {
	Resolve(id, token string) (access.Principal, error)
	Confirm(principal access.Principal) (revocationVersion uint64, err error)
}

const (
	expectedOwnerHeader       = "x-amz-expected-bucket-owner"
	expectedSourceOwnerHeader = "x-amz-source-expected-bucket-owner"
)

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

// authenticate verifies the signature, which does not cover the body; see openBody.
func (c *call) authenticate() error {
	if err := c.authorization.Parse(&c.request); err != nil {
		return err
	}
	principal, err := c.server.config.Access.Resolve(c.authorization.AccessKey, "") // route refuses a session token.
	if err != nil {
		return translateAccessError(err)
	}
	// The skew of a client's clock counts from the local one, which clients can read from the Date header.
	if c.signatureTime = principal.Time; !c.authorization.IsPresigned {
		c.signatureTime = c.server.config.Clock.Wall()
	}
	if err := c.server.verifier.Verify(&c.request, &c.authorization, principal.Key.Secret, c.signatureTime); err != nil {
		return err
	}
	if principal.IsExpired() {
		return newError("InvalidAccessKeyId", "The access key has expired.")
	}
	c.principal = principal
	return nil
}

func translateAccessError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, access.ErrUnknownKey):
		return newError("InvalidAccessKeyId", "The access key does not exist, or was revoked.")
	}
	return newError("ServiceUnavailable", "Retry the request, because %v.", err)
}

// confirmAccess precedes every response, because the reply of a shard may have shown that the key is revoked. If it fails,
// it removes the headers that describe the result. A request that has tried a commit is exempt: the shard has checked it,
// and it may have taken effect.
func (c *call) confirmAccess() error {
	if c.principal.Key == nil || c.isAccessConfirmed || c.caller != nil && c.caller.hasTriedCommit.Load() {
		return nil
	}
	c.isAccessConfirmed = true
	_, err := c.server.config.Access.Confirm(c.principal)
	if err != nil && !c.hasSentDeclaration {
		c.exchange.ClearHeaders()
		c.addRequestIDHeader()
	}
	return translateAccessError(err)
}

// authorize checks the target of the request. Copy sources and the keys of DeleteObjects are checked
// where they are parsed.
func (c *call) authorize() error {
	request := access.Request{Action: c.operation.action.SelectForVersion(c.getParameter("versionId")), Bucket: c.bucket, Key: c.key}
	isAllowed := false
	switch c.operation.scope {
	case scopeTarget:
		isAllowed = c.principal.Allows(&request)
	case scopePrefix:
		request.IsListing, request.Prefix = true, c.getParameter("prefix")
		isAllowed = c.principal.Allows(&request)
	case scopeEntries:
		isAllowed = c.principal.HasGrantIn(c.bucket)
	}
	if !isAllowed {
		return errAccessDenied
	}
	return c.checkExpectedOwners()
}

// authorizeObject checks an object that a header or the body names. versionID may be empty.
func (c *call) authorizeObject(action access.Action, bucket, key, versionID string) error {
	if !c.principal.Allows(&access.Request{Action: action.SelectForVersion(versionID), Bucket: bucket, Key: key}) {
		return errAccessDenied
	}
	return nil
}

func (c *call) checkExpectedOwners() error {
	for _, header := range [...]string{expectedOwnerHeader, expectedSourceOwnerHeader} {
		if expected := c.joinHeader(header); expected != "" && expected != ownerID {
			return newError("AccessDenied", "%s is %q, but the owner of every bucket is %q.", header, expected, ownerID)
		}
	}
	return nil
}
