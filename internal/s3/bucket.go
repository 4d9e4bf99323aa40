package s3

import (
	"encoding/xml"
	"errors"
	"net/http"
	"slices"
	"strings"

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
	})
}

func (c *call) createBucket() error {
	if err := c.checkBucketConfiguration(); err != nil {
		return err
	}
	err := c.objects.CreateBucket(c.ctx, c.bucket)
	// In its default region, S3 lets the owner create a bucket again, and clients rely on that.
	if err != nil && (!errors.Is(err, object.ErrBucketExists) || c.server.config.Region != DefaultRegion) {
		return err
	}
	c.exchange.AddHeader("Location", "/"+c.bucket)
	return c.respond(http.StatusOK, nil)
}

// checkBucketConfiguration accepts the cluster's region, and the region that the client is configured
// for, which SDKs repeat in the body.
func (c *call) checkBucketConfiguration() error {
	data, err := c.readDocument(maxSmallDocumentSize)
	if err != nil || len(data) == 0 {
		return err
	}
	var request struct {
		XMLName            xml.Name `xml:"CreateBucketConfiguration"`
		LocationConstraint string
		Others             []otherElement `xml:",any"`
	}
	if err := unmarshalDocument(data, maxSmallDocumentEntries, &request); err != nil {
		return err
	}
	region := c.server.config.Region
	if !slices.Contains([]string{"", region, c.authorization.Region}, request.LocationConstraint) {
		return newError("InvalidLocationConstraint", "The location is %q; the cluster's region is %q.", request.LocationConstraint, region).
			WithField("LocationConstraint", request.LocationConstraint)
	}
	return rejectOtherElements(request.Others)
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
	prefix, region := c.getParameter("prefix"), c.getParameter("bucket-region")
	const root = "ListAllMyBucketsResult"
	result := c.startResult(root).raw(ownerElement).optionalText("Prefix", prefix).open("Buckets")
	count, token := 0, ""
	for _, bucket := range buckets {
		if bucket.Name <= startAfter || !strings.HasPrefix(bucket.Name, prefix) ||
			!c.principal.HasGrantIn(bucket.Name) || (region != "" && region != c.server.config.Region) {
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
