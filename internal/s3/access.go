package s3

import (
	"cmp"
	"errors"
	"net/http"

	"github.com/tyto-store/tyto/internal/access"
	"github.com/tyto-store/tyto/internal/object"
	"github.com/tyto-store/tyto/internal/topology"
)

// Access is implemented by access.Resolver.
type Access interface {
	Resolve(id, token string) (access.Principal, error)
	Confirm(principal access.Principal) (current *topology.AccessKey, revocationVersion uint64, err error)
	IssueSession(parent access.Principal, request access.SessionRequest) (*access.Session, error)
}

const (
	expectedOwnerHeader       = "x-amz-expected-bucket-owner"
	expectedSourceOwnerHeader = "x-amz-source-expected-bucket-owner"
	tokenHeader               = "x-amz-security-token"
	tokenParameter            = "X-Amz-Security-Token"
)

func init() { registerFeature(feature{headers: []headerRule{{names: []string{tokenHeader}}}}) }

// authenticate verifies the signature of an S3 request, which does not cover the body; see openBody.
func (c *call) authenticate() error {
	if err := c.authorization.Parse(&c.request); err != nil {
		return err
	}
	return c.verifySignature()
}

func (c *call) verifySignature() error {
	token := c.getHeader(tokenHeader)
	if c.authorization.IsPresigned {
		token = cmp.Or(c.getParameter(tokenParameter), c.getParameter(tokenHeader), token)
	}
	principal, err := c.server.config.Access.Resolve(c.authorization.AccessKey, token)
	if err != nil {
		return translateAccessError(err)
	}
	// The skew of a client's clock counts from the local one, which clients can read from the Date header.
	if c.signatureTime = principal.Time; !c.authorization.IsPresigned {
		c.signatureTime = c.server.config.Clock.Wall()
	}
	if err := c.server.verifier.Verify(&c.request, &c.authorization, principal.GetSecret(), principal.GetSigningKeySlot(), c.signatureTime); err != nil {
		return err
	}
	if err := principal.CheckExpiry(); err != nil {
		return translateAccessError(err)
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
	case errors.Is(err, access.ErrExpiredKey):
		return newError("InvalidAccessKeyId", "The access key has expired.")
	case errors.Is(err, access.ErrInvalidToken):
		return newError("InvalidToken", "This cluster has not issued the session token for the access key.")
	case errors.Is(err, access.ErrExpiredToken):
		return newError("ExpiredToken", "The session token has expired.")
	}
	return newError("ServiceUnavailable", "Retry the request, because %v.", err)
}

// confirmAccess precedes every response, because the reply of a shard may have shown that the key is revoked, or that its
// permissions have changed. If it fails, it removes the headers that describe the result. A request that has tried a commit
// is exempt: the shard has checked it, and it may have taken effect.
func (c *call) confirmAccess() error {
	if c.principal.Key == nil || c.isAccessConfirmed || c.caller != nil && c.caller.hasTriedCommit.Load() {
		return nil
	}
	c.isAccessConfirmed = true
	_, err := c.confirmPermissions()
	if err != nil && !c.hasSentDeclaration {
		c.resetHeaders()
	}
	return err
}

// confirmFailure returns the error that a request gets instead of err.
func (c *call) confirmFailure(err error) error {
	failure := classifyError(err)
	if failure.Is(object.ErrNoSuchBucket) || statusByCode[failure.Code] >= http.StatusInternalServerError {
		c.permissions.revealsNothing = true
	}
	isAbsent, accessErr := failure.Is(object.ErrNoSuchKey), c.confirmAccess()
	if isAbsent && errors.Is(accessErr, errAccessDenied) && c.operation.action == access.GetObject && c.getVersionID() == "" {
		// The read was denied only by the permissions that it has brought, so it gets the answer of any other denied read.
		c.isAccessConfirmed = false
		err = c.refuseRead()
		return cmp.Or(c.confirmAccess(), err)
	}
	if accessErr != nil {
		return accessErr
	}
	if isAbsent && !c.mayRevealAbsence(failure) {
		c.resetHeaders()
		return errAccessDenied
	}
	return err
}

func (c *call) checkExpectedOwners() error {
	headers := [...]string{expectedOwnerHeader, expectedSourceOwnerHeader}
	if c.isControl {
		headers[1] = accountIDHeader
	}
	for _, header := range headers {
		if expected := c.joinHeader(header); expected != "" && expected != ownerID && expected != access.AccountID {
			return newError("AccessDenied", "%s is %q, but the owner of every bucket is %q.", header, expected, ownerID)
		}
	}
	return nil
}
