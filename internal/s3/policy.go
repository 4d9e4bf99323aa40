package s3

import (
	"errors"
	"net/http"
	"slices"

	"github.com/tyto-store/tyto/internal/access"
	"github.com/tyto-store/tyto/internal/object"
)

func init() {
	registerFeature(feature{
		operations: []*operation{
			{name: "GetBucketPolicy", action: "s3:GetBucketPolicy", resource: resourceBucket, method: "GET", selector: "policy", handle: (*call).getBucketPolicy},
			{name: "PutBucketPolicy", action: "s3:PutBucketPolicy", resource: resourceBucket, method: "PUT", selector: "policy", handle: (*call).putBucketPolicy},
			{name: "DeleteBucketPolicy", action: "s3:DeleteBucketPolicy", resource: resourceBucket, method: "DELETE", selector: "policy", handle: (*call).deleteBucketPolicy},
			{name: "GetBucketPolicyStatus", action: "s3:GetBucketPolicyStatus", resource: resourceBucket, method: "GET", selector: "policyStatus", handle: (*call).getBucketPolicyStatus},
		},
		// No policy can lock out an unrestricted key, so this header permits nothing more.
		headers:      []headerRule{{names: []string{"x-amz-confirm-remove-self-bucket-access"}, isAllowed: allowOperations("PutBucketPolicy")}},
		statusByCode: map[string]int{"NoSuchBucketPolicy": http.StatusNotFound},
	})
}

func (c *call) readBucketPolicy() ([]byte, error) {
	stored, err := c.server.config.Policies.GetBucketPolicy(c.ctx, c.bucket)
	switch {
	case err != nil:
		return nil, err
	case !stored.HasBucket:
		return nil, object.ErrNoSuchBucket
	case len(stored.Text) == 0:
		return nil, newAbsenceError("NoSuchBucketPolicy", "policy")
	}
	return stored.Text, nil
}

func (c *call) getBucketPolicy() error {
	text, err := c.readBucketPolicy()
	if err != nil {
		return err
	}
	c.exchange.AddHeader("Content-Type", "application/json")
	return c.respond(http.StatusOK, text)
}

func (c *call) getBucketPolicyStatus() error {
	text, err := c.readBucketPolicy()
	if err != nil {
		return err
	}
	const root = "PolicyStatus"
	return c.respondResult(root, c.startResult(root).boolean("IsPublic", access.IsPublicPolicy(text, c.bucket)))
}

func (c *call) putBucketPolicy() error {
	text, err := c.readDocument(maxSmallDocumentSize)
	if err != nil {
		return err
	}
	policy, err := access.ValidateBucketPolicy(text, c.bucket)
	if err != nil {
		return newError("MalformedPolicy", "Refused: %v.", err)
	}
	// A misspelled ID, or the name of a key, would disable a Deny.
	for _, id := range slices.Compact(slices.Sorted(slices.Values(policy.ListKeyIDs()))) {
		if _, err := c.server.config.Access.Resolve(id, ""); errors.Is(err, access.ErrUnknownKey) {
			return newError("MalformedPolicy", "The policy names %q, which is not the ID of an access key.", id)
		} else if err != nil {
			return translateAccessError(err)
		}
	}
	return c.storeBucketPolicy(text)
}

func (c *call) deleteBucketPolicy() error { return c.storeBucketPolicy(nil) }

func (c *call) storeBucketPolicy(text []byte) error {
	if err := c.server.config.Policies.SetBucketPolicy(c.ctx, c.bucket, text); err != nil {
		return err
	}
	return c.respond(http.StatusNoContent, nil)
}
