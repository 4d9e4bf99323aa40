package s3

import (
	"cmp"
	"encoding/xml"
	"net/http"
	"slices"

	"github.com/tyto-store/tyto/internal/object"
)

const (
	ownerFullControlACL = "bucket-owner-full-control"
	cannedACLHeader     = "x-amz-acl"
	fullControlHeader   = "x-amz-grant-full-control"

	ownerACL = ownerElement + `<AccessControlList><Grant><Grantee xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" xsi:type="CanonicalUser">` +
		ownerFields + "</Grantee><Permission>FULL_CONTROL</Permission></Grant></AccessControlList>"
)

var (
	privateACLs = []string{"private", "bucket-owner-read", ownerFullControlACL}
	publicACLs  = []string{"public-read", "public-read-write", "authenticated-read"}
)

// All buckets and objects have one owner, who has full control. An ACL is accepted only if it says just that.
func init() {
	registerFeature(feature{
		operations: slices.Concat(
			listProbeOperations(resourceObject, probe{name: "GetObjectAcl", action: "s3:GetObjectAcl", selector: "acl", root: "AccessControlPolicy", content: ownerACL}),
			listProbeOperations(resourceBucket, probe{name: "GetBucketAcl", action: "s3:GetBucketAcl", selector: "acl", root: "AccessControlPolicy", content: ownerACL}),
			[]*operation{
				{name: "PutObjectAcl", action: "s3:PutObjectAcl", resource: resourceObject, method: "PUT", selector: "acl", parameters: versionParameter, handle: (*call).putACL},
				{name: "PutBucketAcl", action: "s3:PutBucketAcl", resource: resourceBucket, method: "PUT", selector: "acl", handle: (*call).putACL},
			}),
		headers: []headerRule{
			{names: []string{cannedACLHeader}, values: privateACLs, check: checkOneOf(slices.Concat(privateACLs, publicACLs, []string{"aws-exec-read", "log-delivery-write"}))},
			{names: []string{fullControlHeader}, values: []string{"id=" + ownerID, `id="` + ownerID + `"`}},
			{names: []string{expectedOwnerHeader}},
			{names: []string{expectedSourceOwnerHeader}, isAllowed: hasCopySource},
		},
	})
}

// putACL changes nothing. checkHeaders has refused every other ACL in a header.
func (c *call) putACL() error {
	data, err := c.readDocument(maxSmallDocumentSize)
	switch hasHeader := c.getHeader(cannedACLHeader) != "" || c.getHeader(fullControlHeader) != ""; {
	case err != nil:
	case len(data) > 0:
		err = checkACLDocument(data)
	case !hasHeader:
		err = newError("MissingSecurityHeader", "The request has neither the header %s nor an AccessControlPolicy.", cannedACLHeader)
	}
	if err != nil {
		return err
	}
	return c.respondIfTargetExists(http.StatusOK)
}

// userElement is an Owner or a Grantee.
type userElement struct {
	knownContentOnly
	ID, DisplayName, EmailAddress, URI leafElement[string]
}

// checkIsOwner refuses a group. No other user exists.
func (u *userElement) checkIsOwner() error {
	switch {
	case u.URI.value != "":
		return newNotImplementedError("An ACL for a group")
	case u.EmailAddress.value != "":
		return newError("UnresolvableGrantByEmailAddress", "No user has an email address; the only user has the ID %q.", ownerID)
	case u.ID.value != ownerID:
		return object.NewArgumentError("CanonicalUser/ID", u.ID.value, "The ACL names the user %.64q; the only user is %q. Use a bucket policy for access keys.", u.ID.value, ownerID)
	}
	return nil
}

func checkACLDocument(data []byte) error {
	var request struct {
		knownContentOnly
		XMLName xml.Name `xml:"AccessControlPolicy"`
		Owner   *userElement
		List    struct {
			knownContentOnly
			Grants []struct {
				knownContentOnly
				Grantee    userElement
				Permission leafElement[string]
			} `xml:"Grant"`
		} `xml:"AccessControlList"`
	}
	if err := unmarshalDocument(data, maxSmallDocumentEntries, &request); err != nil {
		return err
	}
	var err error
	if request.Owner != nil {
		err = request.Owner.checkIsOwner()
	}
	hasFullControl := false
	for _, grant := range request.List.Grants {
		err, hasFullControl = cmp.Or(err, grant.Grantee.checkIsOwner()), hasFullControl || grant.Permission.value == "FULL_CONTROL"
	}
	if err == nil && !hasFullControl {
		return newNotImplementedError("An ACL without FULL_CONTROL for the owner")
	}
	return err
}
