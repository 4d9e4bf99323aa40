package s3

import (
	"encoding/xml"
	"net/http"

	"github.com/tyto-store/tyto/internal/object"
)

func init() {
	const putAction, selector = "s3:PutBucketPublicAccessBlock", "publicAccessBlock"
	registerFeature(feature{
		operations: []*operation{
			{name: "GetPublicAccessBlock", action: "s3:GetBucketPublicAccessBlock", resource: resourceBucket, method: "GET", selector: selector, handle: (*call).getPublicAccessBlock},
			{name: "PutPublicAccessBlock", action: putAction, resource: resourceBucket, method: "PUT", selector: selector, handle: (*call).putPublicAccessBlock},
			{name: "DeletePublicAccessBlock", action: putAction, resource: resourceBucket, method: "DELETE", selector: selector, handle: (*call).deletePublicAccessBlock},
		},
		statusByCode: map[string]int{"NoSuchPublicAccessBlockConfiguration": http.StatusNotFound},
	})
}

func (c *call) getPublicAccessBlock() error {
	bucket, err := c.objects.GetBucket(c.ctx, c.bucket)
	if err != nil {
		return err
	}
	block := bucket.PublicAccessBlock
	if block == nil {
		return newAbsenceError("NoSuchPublicAccessBlockConfiguration", "public access block")
	}
	const root = "PublicAccessBlockConfiguration"
	result := c.startResult(root).boolean("BlockPublicAcls", block.BlockPublicACLs).boolean("IgnorePublicAcls", block.IgnorePublicACLs)
	return c.respondResult(root, result.boolean("BlockPublicPolicy", block.BlockPublicPolicy).boolean("RestrictPublicBuckets", block.RestrictPublicBuckets))
}

func (c *call) putPublicAccessBlock() error {
	var request struct {
		knownContentOnly
		XMLName                                  xml.Name          `xml:"PublicAccessBlockConfiguration"`
		BlockPublicACLs                          leafElement[bool] `xml:"BlockPublicAcls"`
		IgnorePublicACLs                         leafElement[bool] `xml:"IgnorePublicAcls"`
		BlockPublicPolicy, RestrictPublicBuckets leafElement[bool]
	}
	if err := c.decodeDocument(maxSmallDocumentSize, maxSmallDocumentEntries, &request); err != nil {
		return err
	}
	return c.updateSettings(http.StatusOK, func(settings *object.BucketSettings) {
		settings.PublicAccessBlock = &object.PublicAccessBlock{
			BlockPublicACLs: request.BlockPublicACLs.value, IgnorePublicACLs: request.IgnorePublicACLs.value,
			BlockPublicPolicy: request.BlockPublicPolicy.value, RestrictPublicBuckets: request.RestrictPublicBuckets.value,
		}
	})
}

func (c *call) deletePublicAccessBlock() error {
	return c.updateSettings(http.StatusNoContent, func(settings *object.BucketSettings) { settings.PublicAccessBlock = nil })
}
