package s3

import (
	"encoding/xml"
	"net/http"
	"slices"
)

const (
	cannedACLHeader   = "x-amz-acl"
	fullControlHeader = "x-amz-grant-full-control"

	ownerACL = ownerElement + `<AccessControlList><Grant><Grantee xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" xsi:type="CanonicalUser">` +
		ownerFields + "</Grantee><Permission>FULL_CONTROL</Permission></Grant></AccessControlList>"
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
			{names: []string{cannedACLHeader}, values: []string{"private", "bucket-owner-read", "bucket-owner-full-control"}},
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

func (u *userElement) isOwner() bool {
	return u.ID.value == ownerID && u.EmailAddress.value == "" && u.URI.value == ""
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
	isOnlyOwner, hasFullControl := request.Owner == nil || request.Owner.isOwner(), false
	for _, grant := range request.List.Grants {
		isOnlyOwner = isOnlyOwner && grant.Grantee.isOwner()
		hasFullControl = hasFullControl || grant.Permission.value == "FULL_CONTROL"
	}
	if !isOnlyOwner || !hasFullControl {
		return newNotImplementedError("An ACL other than FULL_CONTROL for the owner %q alone", ownerID)
	}
	return nil
}
