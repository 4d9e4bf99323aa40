package s3

import (
	"errors"
	"net/http"
	"strconv"
	"strings"

	"github.com/tyto-store/tyto/internal/access"
	"github.com/tyto-store/tyto/internal/ascii"
	"github.com/tyto-store/tyto/internal/httpserver"
	"github.com/tyto-store/tyto/internal/object"
)

var readParameters = []string{
	"versionId", "partNumber", "response-cache-control", "response-content-disposition", "response-content-encoding",
	"response-content-language", "response-content-type", "response-expires",
}

func init() {
	registerFeature(feature{
		operations: []*operation{
			{name: "GetObject", action: "s3:GetObject", resource: resourceObject, method: "GET", parameters: readParameters, handle: (*call).getObject},
			{name: "HeadObject", action: "s3:GetObject", resource: resourceObject, method: "HEAD", parameters: readParameters, handle: (*call).getObject},
			{name: "GetObjectAttributes", action: "s3:GetObject", resource: resourceObject, method: "GET", selector: "attributes", parameters: versionParameter, handle: (*call).getObjectAttributes},
		},
		headers: []headerRule{
			{names: []string{"x-amz-object-attributes", "x-amz-max-parts", "x-amz-part-number-marker"}},
		},
	})
}

// getObject serves GetObject and HeadObject.
func (c *call) getObject() (err error) {
	input := object.GetInput{
		Bucket: c.bucket, Key: c.key, VersionID: c.getVersionID(),
		Conditions: c.parseConditions(&targetConditionHeaders),
		Range:      parseRange(c.getHeader("range")),
	}
	if _, hasPartNumber := c.findParameter("partNumber"); hasPartNumber {
		if input.PartNumber, err = c.parsePartNumber(); err != nil {
			return err
		}
		if input.Range.Kind != object.RangeNone {
			return newError("InvalidRequest", "A request cannot have both a Range header and partNumber.")
		}
	}
	if input.CustomerKey, err = c.parseCustomerKey(&targetKeyHeaders); err != nil {
		return err
	}
	output, err := c.readObject(input)
	if validator, hasValidator := c.findHeader("if-range"); hasValidator && input.Range.Kind != object.RangeNone &&
		(err == nil || errors.Is(err, object.ErrInvalidRange)) && validator != output.ETag.String() {
		// A date never matches: one second can hold thousands of versions.
		if output.Body != nil {
			_ = output.Body.Close()
		}
		input.Range = object.Range{}
		output, err = c.readObject(input)
	}
	switch {
	case err == nil:
		return c.respondObject(&input, &output)
	case errors.Is(err, object.ErrNotModified):
		c.addETagHeader(output.ETag)
		c.addLastModifiedHeader(output.ModificationTime)
		for name, value := range output.Headers.All() {
			if string(name) == "Cache-Control" || string(name) == "Expires" {
				c.exchange.AddStoredHeader(name, encodeStoredValue(name, value))
			}
		}
		return c.respond(http.StatusNotModified, nil)
	case errors.Is(err, object.ErrInvalidRange):
		c.exchange.AddHeader("Content-Range", "bytes */"+strconv.FormatInt(output.Size, 10))
	}
	return err
}

func (c *call) readObject(input object.GetInput) (object.GetOutput, error) {
	if c.request.Method == http.MethodHead {
		return c.objects.HeadObject(c.ctx, input)
	}
	return c.objects.GetObject(c.ctx, input)
}

func (c *call) respondObject(input *object.GetInput, output *object.GetOutput) error {
	showsTags := len(output.Tags) > 0 && c.mayRead(access.GetObjectTagging, c.key, input.VersionID)
	if err := c.confirmAccess(); err != nil {
		if output.Body != nil {
			_ = output.Body.Close()
		}
		return err
	}
	c.addETagHeader(output.ETag)
	c.addLastModifiedHeader(output.ModificationTime)
	c.exchange.AddHeader("Accept-Ranges", "bytes")
	c.addVersionHeader(versionIDHeader, output.VersionID)
	c.addEncryptionHeaders(output.Encryption)
	c.addStoredHeaders(output.Headers)
	if !output.IsNoncurrent {
		c.addExpirationHeader(output.Expiration)
	}
	if showsTags {
		c.addCountHeader("x-amz-tagging-count", output.Tags.Len())
	}
	if showsTags && c.asksForTags() {
		c.exchange.AddHeader("x-amz-tagging", encodeTags(output.Tags))
	}
	if input.PartNumber > 0 && output.ETag.PartCount > 0 {
		c.addCountHeader("x-amz-mp-parts-count", output.ETag.PartCount)
	}
	if ascii.EqualFold(c.getHeader("x-amz-checksum-mode"), "ENABLED") {
		c.addChecksumHeaders(output.Checksum, output.ChecksumType)
	}
	status := http.StatusOK
	if output.IsPartial {
		status = http.StatusPartialContent
		c.scratch = strconv.AppendInt(append(c.scratch[:0], "bytes "...), output.Offset, 10)
		c.scratch = strconv.AppendInt(append(c.scratch, '-'), output.Offset+output.Length-1, 10)
		c.scratch = strconv.AppendInt(append(c.scratch, '/'), output.Size, 10)
		c.exchange.AddHeaderBytes("Content-Range", c.scratch)
	}
	switch {
	case c.request.Method == http.MethodHead:
		c.beginResponse(status, 0)
		c.exchange.RespondHead(status, output.Length)
	case output.Body != nil:
		c.beginResponse(status, output.Length)
		defer output.Body.Close()
		c.isStreamed = true
		if err := c.exchange.RespondStream(status, output.Length, output.Body); errors.Is(err, httpserver.ErrStreamFailed) {
			c.status = http.StatusInternalServerError
			c.logFailure(err)
		}
	default:
		defer output.ReleaseData()
		return c.respond(status, output.Data)
	}
	return nil
}

func (c *call) getObjectAttributes() error {
	requested := map[string]bool{}
	for name := range strings.SplitSeq(c.joinHeader("x-amz-object-attributes"), ",") {
		switch name = ascii.TrimSpace(name); name {
		case "ETag", "Checksum", "ObjectParts", "StorageClass", "ObjectSize":
			requested[name] = true
		default:
			return object.NewArgumentError("x-amz-object-attributes", name, "x-amz-object-attributes has the unknown attribute %q.", name)
		}
	}
	page, err := parsePartPage(c.getHeader("x-amz-part-number-marker"), c.getHeader("x-amz-max-parts"))
	if err != nil {
		return err
	}
	input := object.GetInput{Bucket: c.bucket, Key: c.key, VersionID: c.getVersionID(), Conditions: c.parseConditions(&targetConditionHeaders)}
	if input.CustomerKey, err = c.parseCustomerKey(&targetKeyHeaders); err != nil {
		return err
	}
	output, err := c.objects.GetObjectAttributes(c.ctx, input, page)
	if errors.Is(err, object.ErrNotModified) {
		return c.respond(http.StatusNotModified, nil)
	} else if err != nil {
		return err
	}
	c.addLastModifiedHeader(output.ModificationTime)
	c.addVersionHeader(versionIDHeader, output.VersionID)
	const root = "GetObjectAttributesResponse"
	result := c.startResult(root)
	if requested["ETag"] {
		// This is the one response in which S3 does not quote the ETag.
		result = result.text("ETag", strings.Trim(output.ETag.String(), `"`))
	}
	if requested["Checksum"] && output.Checksum.Algorithm != object.ChecksumNone {
		result = result.open("Checksum").checksumWithType(output.Checksum).close("Checksum")
	}
	if requested["ObjectParts"] && output.ETag.PartCount > 0 {
		result = result.open("ObjectParts").integer("PartsCount", int64(output.ETag.PartCount))
		result = result.partList(page, output.PartList, false).close("ObjectParts")
	}
	if requested["StorageClass"] {
		result = result.storageClass(object.GetStorageClass(output.Headers))
	}
	if requested["ObjectSize"] {
		result = result.integer("ObjectSize", output.Size)
	}
	return c.respondResult(root, result)
}
