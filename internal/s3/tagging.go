package s3

import (
	"encoding/xml"
	"net/http"

	"github.com/tyto-store/tyto/internal/object"
	"github.com/tyto-store/tyto/internal/sigv4"
)

func init() {
	registerFeature(feature{
		operations: []*operation{
			{name: "GetObjectTagging", action: "s3:GetObjectTagging", resource: resourceObject, method: "GET", selector: "tagging", parameters: versionParameter, handle: (*call).getObjectTagging},
			{name: "PutObjectTagging", action: "s3:PutObjectTagging", resource: resourceObject, method: "PUT", selector: "tagging", parameters: versionParameter, handle: (*call).putObjectTagging},
			{name: "DeleteObjectTagging", action: "s3:DeleteObjectTagging", resource: resourceObject, method: "DELETE", selector: "tagging", parameters: versionParameter, handle: (*call).deleteObjectTagging},
		},
		headers: []headerRule{
			{names: []string{"x-amz-tagging"}},
		},
	})
}

// parseTaggingHeader parses x-amz-tagging, which has the syntax of a query string.
func parseTaggingHeader(text string) (tags object.Pairs, err error) {
	fields, err := sigv4.AppendQuery(nil, text)
	if err != nil {
		return nil, object.NewArgumentError("x-amz-tagging", text, "x-amz-tagging is not encoded as a query string: %v.", err)
	}
	for _, field := range fields {
		tags = object.AppendPair(tags, field.Name, field.Value)
	}
	return tags, nil
}

func (c *call) getObjectTagging() error {
	output, err := c.objects.HeadObject(c.ctx, object.GetInput{Bucket: c.bucket, Key: c.key, VersionID: c.getVersionID(), IgnoresCustomerKey: true})
	if err != nil {
		return err
	}
	c.addVersionHeader(versionIDHeader, output.VersionID)
	const root = "Tagging"
	result := c.startResult(root).open("TagSet")
	for name, value := range output.Tags.All() {
		result = result.open("Tag").text("Key", toXMLText(string(name))).text("Value", toXMLText(string(value))).close("Tag")
	}
	return c.respondResult(root, result.close("TagSet"))
}

func (c *call) putObjectTagging() error {
	var request struct {
		knownContentOnly
		XMLName xml.Name `xml:"Tagging"`
		TagSets []struct {
			knownContentOnly
			Tags []struct {
				knownContentOnly
				Key, Value leafElement[string]
			} `xml:"Tag"`
		} `xml:"TagSet"`
	}
	if err := c.decodeDocument(maxSmallDocumentSize, maxSmallDocumentEntries, &request); err != nil {
		return err
	}
	if len(request.TagSets) != 1 {
		return newError("MalformedXML", "The request has %d TagSet elements; expected 1.", len(request.TagSets))
	}
	var tags object.Pairs
	for _, tag := range request.TagSets[0].Tags {
		tags = object.AppendPair(tags, tag.Key.value, tag.Value.value)
	}
	return c.setObjectTags(tags, http.StatusOK)
}

func (c *call) deleteObjectTagging() error { return c.setObjectTags(nil, http.StatusNoContent) }

func (c *call) setObjectTags(tags object.Pairs, status int) error {
	if err := c.objects.SetObjectTags(c.ctx, c.bucket, c.key, c.getVersionID(), tags); err != nil {
		return err
	}
	c.addVersionHeader(versionIDHeader, c.getVersionID())
	return c.respond(status, nil)
}
