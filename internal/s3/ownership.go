package s3

import (
	"cmp"
	"encoding/xml"
	"net/http"
	"slices"

	"github.com/tyto-store/tyto/internal/object"
)

// Every bucket and object has the same owner, so each ownership setting describes what the store does. It is stored
// because Terraform compares it, and waits for its deletion.
const (
	ownershipHeader  = "x-amz-object-ownership"
	defaultOwnership = "BucketOwnerEnforced"
	// deletedOwnership is only a stored value. defaultOwnership is stored as "".
	deletedOwnership = "-"
)

var ownerships = []string{defaultOwnership, "BucketOwnerPreferred", "ObjectWriter"}

func init() {
	const putAction, selector = "s3:PutBucketOwnershipControls", "ownershipControls"
	registerFeature(feature{
		operations: []*operation{
			{name: "GetBucketOwnershipControls", action: "s3:GetBucketOwnershipControls", resource: resourceBucket, method: "GET", selector: selector, handle: (*call).getOwnership},
			{name: "PutBucketOwnershipControls", action: putAction, resource: resourceBucket, method: "PUT", selector: selector, handle: (*call).putOwnership},
			{name: "DeleteBucketOwnershipControls", action: putAction, resource: resourceBucket, method: "DELETE", selector: selector, handle: (*call).deleteOwnership},
		},
		headers:      []headerRule{{names: []string{ownershipHeader}, values: ownerships}},
		statusByCode: map[string]int{"OwnershipControlsNotFoundError": http.StatusNotFound},
	})
}

func toStoredOwnership(ownership string) string {
	if ownership == defaultOwnership {
		return ""
	}
	return ownership
}

func (c *call) getOwnership() error {
	bucket, err := c.objects.GetBucket(c.ctx, c.bucket)
	if err != nil {
		return err
	} else if bucket.ObjectOwnership == deletedOwnership {
		return newAbsenceError("OwnershipControlsNotFoundError", "ownership controls")
	}
	const root = "OwnershipControls"
	return c.respondResult(root, c.startResult(root).open("Rule").text("ObjectOwnership", cmp.Or(bucket.ObjectOwnership, defaultOwnership)).close("Rule"))
}

func (c *call) putOwnership() error {
	var request struct {
		knownContentOnly
		XMLName xml.Name `xml:"OwnershipControls"`
		Rules   []struct {
			knownContentOnly
			ObjectOwnership leafElement[string]
		} `xml:"Rule"`
	}
	if err := c.decodeDocument(maxSmallDocumentSize, maxSmallDocumentEntries, &request); err != nil {
		return err
	}
	if len(request.Rules) != 1 || !slices.Contains(ownerships, request.Rules[0].ObjectOwnership.value) {
		return newError("MalformedXML", "Expected one Rule, whose ObjectOwnership is one of %v.", ownerships)
	}
	return c.updateSettings(http.StatusOK, func(settings *object.BucketSettings) {
		settings.ObjectOwnership = toStoredOwnership(request.Rules[0].ObjectOwnership.value)
	})
}

func (c *call) deleteOwnership() error {
	return c.updateSettings(http.StatusNoContent, func(settings *object.BucketSettings) { settings.ObjectOwnership = deletedOwnership })
}
