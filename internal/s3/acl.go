package s3

import (
	"net/http"
	"slices"
)

const ownerACL = ownerElement + `<AccessControlList><Grant><Grantee xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" xsi:type="CanonicalUser">` +
	ownerFields + "</Grantee><Permission>FULL_CONTROL</Permission></Grant></AccessControlList>"

func init() {
	registerFeature(feature{
		operations: slices.Concat(
			listProbeOperations(resourceObject, probe{name: "GetObjectAcl", action: "s3:GetObjectAcl", selector: "acl", root: "AccessControlPolicy", content: ownerACL}),
			listProbeOperations(resourceBucket,
				probe{name: "GetBucketAcl", action: "s3:GetBucketAcl", selector: "acl", root: "AccessControlPolicy", content: ownerACL},
				probe{name: "GetBucketOwnershipControls", action: "s3:GetBucketOwnershipControls", selector: "ownershipControls", root: "OwnershipControls", content: "<Rule><ObjectOwnership>BucketOwnerEnforced</ObjectOwnership></Rule>"},
			),
			[]*operation{
				{name: "PutObjectAcl", action: "s3:PutObjectAcl", resource: resourceObject, method: "PUT", selector: "acl", parameters: versionParameter, handle: (*call).putACL},
				{name: "PutBucketAcl", action: "s3:PutBucketAcl", resource: resourceBucket, method: "PUT", selector: "acl", handle: (*call).putACL},
			}),
		// All buckets and objects have one owner, so these values ask for what the store does anyway.
		headers: []headerRule{
			{names: []string{"x-amz-acl"}, values: []string{"private", "bucket-owner-read", "bucket-owner-full-control"}},
			{names: []string{"x-amz-object-ownership"}, values: []string{"BucketOwnerEnforced", "BucketOwnerPreferred", "ObjectWriter"}},
			{names: []string{expectedOwnerHeader}},
			{names: []string{expectedSourceOwnerHeader}, isAllowed: hasCopySource},
		},
	})
}

// putACL accepts the canned ACLs that checkHeaders has let pass, and changes nothing.
func (c *call) putACL() error {
	policy, err := c.readDocument(maxSmallDocumentSize)
	if err != nil {
		return err
	}
	if len(policy) > 0 || c.getHeader("x-amz-acl") == "" {
		return newNotImplementedError("An ACL other than one in the header x-amz-acl")
	}
	if err := c.checkTargetExists(); err != nil {
		return err
	}
	return c.respond(http.StatusOK, nil)
}
