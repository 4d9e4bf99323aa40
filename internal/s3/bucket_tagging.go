package s3

import (
	"encoding/xml"
	"net/http"
	"slices"
	"strings"

	"github.com/tyto-store/tyto/internal/access"
	"github.com/tyto-store/tyto/internal/object"
	"github.com/tyto-store/tyto/internal/sigv4"
)

// The S3 Control API has three operations on tags, which Terraform prefers. They name the bucket by its ARN.
const (
	controlTagsPath  = "/v20180820/tags/"
	accountIDHeader  = "x-amz-account-id"
	tagKeysParameter = "tagKeys"
)

func init() {
	const putAction = "s3:PutBucketTagging"
	registerFeature(feature{
		operations: []*operation{
			{name: "GetBucketTagging", action: "s3:GetBucketTagging", resource: resourceBucket, method: "GET", selector: "tagging", handle: (*call).getBucketTagging},
			{name: "PutBucketTagging", action: putAction, resource: resourceBucket, method: "PUT", selector: "tagging", handle: (*call).putBucketTagging},
			{name: "DeleteBucketTagging", action: putAction, resource: resourceBucket, method: "DELETE", selector: "tagging", handle: (*call).deleteBucketTagging},
			{name: "ListTagsForResource", action: "s3:ListTagsForResource", resource: resourceBucketARN, method: "GET", handle: (*call).listTagsForResource},
			{name: "TagResource", action: access.TagResource, resource: resourceBucketARN, method: "POST", handle: (*call).tagResource},
			{name: "UntagResource", action: "s3:UntagResource", resource: resourceBucketARN, method: "DELETE", parameters: []string{tagKeysParameter}, handle: (*call).untagResource},
		},
		headers:      []headerRule{{names: []string{accountIDHeader}, isAllowed: func(o *operation) bool { return o.resource == resourceBucketARN }}},
		statusByCode: map[string]int{"NoSuchTagSet": http.StatusNotFound},
	})
}

// isControlRequest needs the header, without which the path names an object.
func (c *call) isControlRequest() bool {
	if !strings.HasPrefix(c.exchange.Path, controlTagsPath) {
		return false
	}
	_, hasAccountID := c.findHeader(accountIDHeader)
	return hasAccountID
}

func (c *call) parseBucketARN(arn string) error {
	c.isControl = true
	fields := strings.SplitN(arn, ":", 6)
	if len(fields) < 6 || fields[0] != "arn" || fields[2] != "s3" || fields[3]+fields[4] != "" || object.CheckBucketName(fields[5]) != nil {
		return object.NewArgumentError("resourceArn", arn, "The resource is %.200q; expected arn:aws:s3:::BUCKET.", arn)
	}
	c.bucket = fields[5]
	return nil
}

func (c *call) getBucketTagging() error {
	bucket, err := c.objects.GetBucket(c.ctx, c.bucket)
	if err != nil {
		return err
	} else if len(bucket.Tags) == 0 {
		return newAbsenceError("NoSuchTagSet", "tags")
	}
	return c.respondResult(taggingRoot, c.startResult(taggingRoot).tags("TagSet", bucket.Tags))
}

func (c *call) putBucketTagging() error {
	tags, err := c.readTagging()
	if err != nil {
		return err
	}
	return c.updateSettings(http.StatusNoContent, func(settings *object.BucketSettings) { settings.Tags = tags })
}

func (c *call) deleteBucketTagging() error {
	return c.updateSettings(http.StatusNoContent, func(settings *object.BucketSettings) { settings.Tags = nil })
}

func (c *call) listTagsForResource() error {
	bucket, err := c.objects.GetBucket(c.ctx, c.bucket)
	if err != nil {
		return err
	}
	const root = "ListTagsForResourceResult"
	return c.respondResult(root, c.startDocument().raw("<"+root+` xmlns="http://awss3control.amazonaws.com/doc/2018-08-20/">`).tags("Tags", bucket.Tags))
}

func (c *call) tagResource() error {
	var request struct {
		knownContentOnly
		XMLName xml.Name `xml:"TagResourceRequest"`
		Tags    tagListElement
	}
	if err := c.decodeDocument(maxSmallDocumentSize, maxSmallDocumentEntries, &request); err != nil {
		return err
	}
	return c.replaceTags(request.Tags.tags, func(key string) bool {
		for name := range request.Tags.tags.All() {
			if string(name) == key {
				return true
			}
		}
		return false
	})
}

func (c *call) untagResource() error {
	if _, hasKeys := c.findParameter(tagKeysParameter); !hasKeys {
		return object.NewArgumentError(tagKeysParameter, "", "The request has no parameter %s.", tagKeysParameter)
	}
	return c.replaceTags(nil, func(key string) bool {
		return slices.Contains(c.request.Query, sigv4.Field{Name: tagKeysParameter, Value: key})
	})
}

// replaceTags keeps the bucket's other tags.
func (c *call) replaceTags(added object.Pairs, isRemoved func(key string) bool) error {
	return c.updateSettings(http.StatusNoContent, func(settings *object.BucketSettings) {
		var kept object.Pairs
		for name, value := range settings.Tags.All() {
			if !isRemoved(string(name)) {
				kept = object.AppendPair(kept, name, value)
			}
		}
		settings.Tags = append(kept, added...)
	})
}
