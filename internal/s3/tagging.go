package s3

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"fmt"
	"net/http"

	"github.com/tyto-store/tyto/internal/object"
	"github.com/tyto-store/tyto/internal/sigv4"
)

const taggingRoot = "Tagging"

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
	return c.respondResult(taggingRoot, c.startResult(taggingRoot).tags("TagSet", output.Tags))
}

func (d document) tags(listName string, tags object.Pairs) document {
	d = d.open(listName)
	for name, value := range tags.All() {
		d = d.open("Tag").text("Key", toXMLText(string(name))).text("Value", toXMLText(string(value))).close("Tag")
	}
	return d.close(listName)
}

// tagListElement is a list of Tag elements that occurs at most once.
type tagListElement struct {
	tags      object.Pairs
	isPresent bool
}

func (e *tagListElement) UnmarshalXML(decoder *xml.Decoder, start xml.StartElement) error {
	if e.isPresent {
		return fmt.Errorf("repeated element <%s>", start.Name.Local)
	}
	var content struct {
		knownContentOnly
		Tags []struct {
			knownContentOnly
			Key, Value leafElement[string]
		} `xml:"Tag"`
	}
	err := decoder.DecodeElement(&content, &start)
	for _, tag := range content.Tags {
		e.tags = object.AppendPair(e.tags, tag.Key.value, tag.Value.value)
	}
	e.isPresent = true
	return err
}

func (c *call) readTagging() (object.Pairs, error) {
	var request struct {
		knownContentOnly
		XMLName xml.Name `xml:"Tagging"`
		TagSet  tagListElement
	}
	if err := c.decodeDocument(maxSmallDocumentSize, maxSmallDocumentEntries, &request); err != nil {
		return nil, err
	}
	if !request.TagSet.isPresent {
		return nil, newError("MalformedXML", "The request has no TagSet element.")
	}
	return request.TagSet.tags, nil
}

func (c *call) putObjectTagging() error {
	tags, err := c.readTagging()
	if err != nil {
		return err
	}
	return c.setObjectTags(tags, http.StatusOK)
}

func (c *call) deleteObjectTagging() error { return c.setObjectTags(nil, http.StatusNoContent) }

// findCurrentVersion returns the zero Info if the read fails. The commit then fails too, or its response has no version ID.
func (c *call) findCurrentVersion() object.Info {
	output, _ := c.objects.HeadObject(c.ctx, object.GetInput{Bucket: c.bucket, Key: c.key, IgnoresCustomerKey: true})
	return output.Info
}

func (c *call) setObjectTags(tags object.Pairs, status int) error {
	versionID, earlierID := c.getVersionID(), ""
	if versionID == "" && c.permissions.findBucket(c.bucket).stored.IsVersioned {
		earlierID = c.findCurrentVersion().VersionID
	}
	if err := c.objects.SetObjectTags(c.ctx, c.bucket, c.key, versionID, tags); err != nil {
		return err
	}
	// The shard does not report the version that it has changed, so a read on each side of the commit shows it.
	if versionID == "" && c.permissions.findBucket(c.bucket).stored.IsVersioned {
		current := c.findCurrentVersion()
		if current.VersionID == cmp.Or(earlierID, current.VersionID) && bytes.Equal(current.Tags, tags) {
			versionID = current.VersionID
		}
	}
	c.addVersionHeader(versionIDHeader, versionID)
	return c.respond(status, nil)
}
