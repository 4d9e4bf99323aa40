package s3

import (
	"bytes"
	"encoding/xml"
	"errors"
	"net/http"
	"slices"
	"strings"

	"github.com/tyto-store/tyto/internal/access"
	"github.com/tyto-store/tyto/internal/object"
)

const maxBucketPageSize = 10000

func init() {
	registerFeature(feature{
		operations: []*operation{
			{name: "CreateBucket", action: "s3:CreateBucket", resource: resourceBucket, method: "PUT", handle: (*call).createBucket},
			{name: "DeleteBucket", action: "s3:DeleteBucket", resource: resourceBucket, method: "DELETE", handle: (*call).deleteBucket},
			{name: "HeadBucket", action: "s3:ListBucket", resource: resourceBucket, method: "HEAD", handle: (*call).headBucket},
			{name: "GetBucketLocation", action: "s3:GetBucketLocation", resource: resourceBucket, method: "GET", selector: "location", handle: (*call).getBucketLocation},
			{name: "ListBuckets", action: "s3:ListAllMyBuckets", resource: resourceService, method: "GET", parameters: []string{"prefix", "max-buckets", "continuation-token", "bucket-region"}, handle: (*call).listBuckets},
		},
		headers: []headerRule{{names: []string{"x-amz-bucket-namespace"}, isAllowed: allowOperations("CreateBucket"), values: []string{"global"}}},
	})
}

func (c *call) createBucket() error {
	tags, err := c.readCreationTags()
	if err == nil && len(tags) > 0 {
		err = c.requirePermission(access.Request{Action: access.TagResource, Bucket: c.bucket, IsPartOfPut: true})
	}
	if err != nil {
		return err
	}
	settings := object.BucketSettings{Tags: tags, ObjectOwnership: toStoredOwnership(c.getHeader(ownershipHeader))}
	err = c.objects.CreateBucketWithSettings(c.ctx, c.bucket, settings)
	// In its default region, S3 lets the owner create a bucket again, and clients rely on that.
	if errors.Is(err, object.ErrBucketExists) && c.server.config.Region == DefaultRegion {
		err = c.checkExistingSettings(&settings)
	}
	if err != nil {
		return err
	}
	c.exchange.AddHeader("Location", "/"+c.bucket)
	return c.respond(http.StatusOK, nil)
}

// checkExistingSettings returns ErrBucketExists if a repeated creation asks for settings that the bucket does not have.
func (c *call) checkExistingSettings(requested *object.BucketSettings) error {
	hasTags, hasOwnership := len(requested.Tags) > 0, c.getHeader(ownershipHeader) != ""
	if !hasTags && !hasOwnership {
		return nil
	}
	existing, err := c.objects.GetBucket(c.ctx, c.bucket)
	if err == nil && (hasTags && !bytes.Equal(existing.Tags, requested.Tags) || hasOwnership && existing.ObjectOwnership != requested.ObjectOwnership) {
		return object.ErrBucketExists
	}
	return err
}

// readCreationTags accepts the cluster's region, and the region that the client is configured
// for, which SDKs repeat in the body.
func (c *call) readCreationTags() (object.Pairs, error) {
	data, err := c.readDocument(maxSmallDocumentSize)
	if err != nil || len(data) == 0 {
		return nil, err
	}
	var request struct {
		XMLName            xml.Name `xml:"CreateBucketConfiguration"`
		LocationConstraint string
		Tags               tagListElement
		Others             []otherElement `xml:",any"`
	}
	if err := unmarshalDocument(data, maxSmallDocumentEntries, &request); err != nil {
		return nil, err
	}
	region := c.server.config.Region
	if !slices.Contains([]string{"", region, c.authorization.Region}, request.LocationConstraint) {
		return nil, newError("InvalidLocationConstraint", "The location is %q; the cluster's region is %q.", request.LocationConstraint, region).
			WithField("LocationConstraint", request.LocationConstraint)
	}
	return request.Tags.tags, rejectOtherElements(request.Others)
}

// updateSettings ends a handler.
func (c *call) updateSettings(status int, update func(*object.BucketSettings)) error {
	if err := c.objects.UpdateBucketSettings(c.ctx, c.bucket, update); err != nil {
		return err
	}
	return c.respond(status, nil)
}

func (c *call) deleteBucket() error {
	if err := c.objects.DeleteBucket(c.ctx, c.bucket); err != nil {
		return err
	}
	return c.respond(http.StatusNoContent, nil)
}

func (c *call) headBucket() error {
	if _, err := c.objects.GetBucket(c.ctx, c.bucket); err != nil {
		return err
	}
	c.exchange.AddHeader("x-amz-bucket-region", c.server.config.Region)
	c.exchange.AddHeader("x-amz-access-point-alias", "false")
	return c.respond(http.StatusOK, nil)
}

func (c *call) getBucketLocation() error {
	if _, err := c.objects.GetBucket(c.ctx, c.bucket); err != nil {
		return err
	}
	const root = "LocationConstraint"
	result := c.startResult(root)
	if region := c.server.config.Region; region != DefaultRegion {
		result = result.escaped(region)
	}
	return c.respondResult(root, result)
}

func (c *call) listBuckets() error {
	startAfter, err := decodeContinuationToken(c.getParameter("continuation-token"))
	if err != nil {
		return err
	}
	pageSize, err := c.parseCountParameter("max-buckets", -1)
	if err != nil {
		return err
	}
	if pageSize == 0 || pageSize > maxBucketPageSize {
		return object.NewArgumentError("max-buckets", pageSize, "max-buckets is %d; expected 1 to %d.", pageSize, maxBucketPageSize)
	}
	buckets, err := c.objects.ListBuckets(c.ctx)
	if err != nil {
		return err
	}
	// The read may have shown that the grants have changed.
	if err := c.confirmAccess(); err != nil {
		return err
	}
	prefix, region := c.getParameter("prefix"), c.getParameter("bucket-region")
	const root = "ListAllMyBucketsResult"
	result := c.startResult(root).raw(ownerElement).optionalText("Prefix", prefix).open("Buckets")
	count, token := 0, ""
	for _, bucket := range buckets {
		if bucket.Name <= startAfter || !strings.HasPrefix(bucket.Name, prefix) ||
			!c.permissions.principal.HasGrantIn(bucket.Name) || (region != "" && region != c.server.config.Region) {
			continue
		}
		if count == pageSize {
			token = encodeContinuationToken(startAfter)
			break
		}
		result = result.open("Bucket").text("Name", bucket.Name).timestamp("CreationDate", bucket.CreationTime)
		result = result.text("BucketRegion", c.server.config.Region).close("Bucket")
		count, startAfter = count+1, bucket.Name
	}
	return c.respondResult(root, result.close("Buckets").optionalText("ContinuationToken", token))
}
