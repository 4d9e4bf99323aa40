package s3

import (
	"cmp"
	"context"
	"encoding/xml"
	"net/http"
	"slices"
	"strings"

	"github.com/tyto-store/tyto/internal/object"
	"github.com/tyto-store/tyto/internal/sigv4"
)

var partParameter = []string{"partNumber"}

func init() {
	registerFeature(feature{
		operations: []*operation{
			{name: "CreateMultipartUpload", action: "s3:PutObject", resource: resourceObject, method: "POST", selector: "uploads", handle: (*call).createUpload},
			{name: "UploadPart", action: "s3:PutObject", resource: resourceObject, method: "PUT", selector: "uploadId", parameters: partParameter, handle: (*call).uploadPart},
			{name: "UploadPartCopy", action: "s3:PutObject", resource: resourceObject, method: "PUT", selector: "uploadId", isCopy: true, parameters: partParameter, handle: (*call).uploadPartCopy},
			{name: "CompleteMultipartUpload", action: "s3:PutObject", resource: resourceObject, method: "POST", selector: "uploadId", handle: (*call).completeUpload},
			{name: "AbortMultipartUpload", action: "s3:AbortMultipartUpload", resource: resourceObject, method: "DELETE", selector: "uploadId", handle: (*call).abortUpload},
			{name: "ListParts", action: "s3:ListMultipartUploadParts", resource: resourceObject, method: "GET", selector: "uploadId", parameters: []string{"max-parts", "part-number-marker"}, handle: (*call).listParts},
		},
		headers: []headerRule{
			{names: []string{"x-amz-copy-source-range"}, isAllowed: allowOperations("UploadPartCopy")},
			{names: []string{"x-amz-mp-object-size"}, isAllowed: allowOperations("CompleteMultipartUpload")},
		},
	})
}

func (c *call) getUploadName() object.UploadName {
	return object.UploadName{Bucket: c.bucket, Key: c.key, UploadID: c.getParameter("uploadId")}
}

func (c *call) parsePartNumber() (int, error) {
	text := c.getParameter("partNumber")
	partNumber, err := parseCount("partNumber", text, 0)
	if err != nil || partNumber < 1 || partNumber > object.MaxPartCount {
		return 0, object.NewArgumentError("partNumber", text, "partNumber is %q; expected 1 to %d.", text, object.MaxPartCount)
	}
	return partNumber, nil
}

func (c *call) createUpload() (err error) {
	input := object.CreateUploadInput{Bucket: c.bucket, Key: c.key}
	if input.Headers, input.Tags, err = c.parseObjectMetadata(); err != nil {
		return err
	}
	if input.ChecksumAlgorithm, err = c.parseAlgorithmHeader("x-amz-checksum-algorithm"); err != nil {
		return err
	}
	if input.ChecksumType, err = c.parseChecksumType(); err != nil {
		return err
	}
	if input.Encryption, err = c.parseEncryption(); err != nil {
		return err
	}
	upload, err := c.objects.CreateUpload(c.ctx, input)
	if err != nil {
		return err
	}
	c.addEncryptionHeaders(upload.Encryption)
	c.addAbortHeaders(upload.Expiration)
	c.addOptionalHeader("x-amz-checksum-algorithm", upload.ChecksumAlgorithm.String())
	c.addOptionalHeader("x-amz-checksum-type", upload.ChecksumType.String())
	const root = "InitiateMultipartUploadResult"
	return c.respondResult(root, c.startResult(root).text("Bucket", c.bucket).text("Key", c.key).text("UploadId", upload.UploadID))
}

func (c *call) uploadPart() (err error) {
	input := object.UploadPartInput{UploadName: c.getUploadName()}
	if input.PartNumber, err = c.parsePartNumber(); err != nil {
		return err
	}
	if input.Encryption, err = c.parseEncryption(); err != nil {
		return err
	}
	if input.Payload, err = c.openPayload(); err != nil {
		return err
	}
	output, err := c.objects.UploadPart(c.ctx, input)
	if err != nil {
		return err
	}
	return c.respondStored(&output, object.ChecksumTypeDefault)
}

func (c *call) uploadPartCopy() (err error) {
	input := object.CopyPartInput{UploadName: c.getUploadName(), Attempt: c.parseAttempt()}
	if input.PartNumber, err = c.parsePartNumber(); err != nil {
		return err
	}
	if input.Encryption, err = c.parseEncryption(); err != nil {
		return err
	}
	if input.Source, err = c.parseCopySource(); err != nil {
		return err
	}
	if text, hasRange := c.findHeader("x-amz-copy-source-range"); hasRange {
		if input.Range = parseRange(text); input.Range.Kind != object.RangeBounded {
			return object.NewArgumentError("x-amz-copy-source-range", text, "x-amz-copy-source-range is %q; expected bytes=FIRST-LAST.", text)
		}
	}
	output, err := c.runCopy(&input.Source, func(ctx context.Context) (object.WriteOutput, error) {
		return c.objects.UploadPartCopy(ctx, input)
	})
	if err != nil {
		return err
	}
	const root = "CopyPartResult"
	result := c.startResult(root).timestamp("LastModified", output.ModificationTime).etag(output.ETag)
	return c.respondResult(root, result.checksum(output.Checksum))
}

func (c *call) readCompletedParts() ([]object.CompletedPart, error) {
	var request struct {
		knownContentOnly
		XMLName xml.Name `xml:"CompleteMultipartUpload"`
		Parts   []struct {
			PartNumber leafElement[int]
			ETag       leafElement[string]
			NestedPart unexpectedElement `xml:"Part"`
			Checksums  []otherElement    `xml:",any"`
		} `xml:"Part"`
	}
	if err := c.decodeDocument(maxLargeDocumentSize, object.MaxPartCount, &request); err != nil {
		return nil, err
	}
	if count := len(request.Parts); count == 0 || count > object.MaxPartCount {
		return nil, newError("MalformedXML", "The request lists %d parts; expected 1 to %d.", count, object.MaxPartCount)
	}
	parts := make([]object.CompletedPart, len(request.Parts))
	for index, part := range request.Parts {
		parts[index] = object.CompletedPart{PartNumber: part.PartNumber.value, ETag: part.ETag.value}
		for _, element := range part.Checksums {
			algorithm := slices.Index(checksumElements[:], element.XMLName.Local)
			value := strings.Trim(element.Value, " \t\r\n")
			// Some clients repeat the other fields of a ListParts entry, which assert nothing.
			if value == "" || !strings.HasPrefix(element.XMLName.Local, "Checksum") {
				continue
			}
			if algorithm < 0 {
				return nil, rejectOtherElements([]otherElement{element})
			}
			if parts[index].Checksum.Algorithm != object.ChecksumNone {
				return nil, newError("InvalidRequest", "Part %d has more than one checksum.", part.PartNumber.value)
			}
			var err error
			if parts[index].Checksum, err = object.ParseChecksum(object.ChecksumAlgorithm(algorithm), value); err != nil {
				return nil, err
			}
		}
	}
	return parts, nil
}

func (c *call) completeUpload() (err error) {
	input := object.CompleteUploadInput{UploadName: c.getUploadName(), Conditions: c.parseConditions(&targetConditionHeaders), Attempt: c.parseAttempt()}
	if input.Checksum, err = c.parseChecksumHeader(); err != nil {
		return err
	}
	if input.ChecksumType, err = c.parseChecksumType(); err != nil {
		return err
	}
	if text, hasSize := c.findHeader("x-amz-mp-object-size"); hasSize {
		size, isValid := parseOffset(text)
		if !isValid {
			return object.NewArgumentError("x-amz-mp-object-size", text, "x-amz-mp-object-size is %q; expected a number of bytes.", text)
		}
		input.ObjectSize = &size
	}
	if input.Encryption, err = c.parseEncryption(); err != nil {
		return err
	}
	if input.Parts, err = c.readCompletedParts(); err != nil {
		return err
	}
	output, err := c.objects.CompleteUpload(c.ctx, input)
	if err != nil {
		return err
	}
	c.addWrittenVersionHeader(&output)
	c.addEncryptionHeaders(output.Encryption)
	c.addExpirationHeader(output.Expiration)
	const root = "CompleteMultipartUploadResult"
	result := c.startResult(root).raw("<Location>http")
	if c.server.config.TLS != nil {
		result = result.raw("s")
	}
	result = result.raw("://").escaped(c.getHeader("host"))
	if c.findHostBucket() == "" {
		result = result.raw("/").escaped(c.bucket)
	}
	result = document(sigv4.AppendEscapedPath(result.raw("/"), c.key)).close("Location")
	result = result.text("Bucket", c.bucket).text("Key", c.key).etag(output.ETag)
	return c.respondResult(root, result.checksumWithType(output.Checksum))
}

func (c *call) abortUpload() error {
	if err := c.objects.AbortUpload(c.ctx, c.getUploadName()); err != nil {
		return err
	}
	return c.respond(http.StatusNoContent, nil)
}

func parsePartPage(markerText, maxPartsText string) (object.PartPage, error) {
	marker, markerErr := parseCount("part-number-marker", markerText, 0)
	maxParts, maxPartsErr := parseCount("max-parts", maxPartsText, object.MaxPageSize)
	return object.PartPage{PartNumberMarker: marker, MaxParts: min(maxParts, object.MaxPageSize)}, cmp.Or(markerErr, maxPartsErr)
}

func (c *call) listParts() error {
	page, err := parsePartPage(c.getParameter("part-number-marker"), c.getParameter("max-parts"))
	if err != nil {
		return err
	}
	if page.CustomerKey, err = c.parseCustomerKey(&targetKeyHeaders); err != nil {
		return err
	}
	output, err := c.objects.ListParts(c.ctx, c.getUploadName(), page)
	if err != nil {
		return err
	}
	c.addAbortHeaders(output.Upload.Expiration)
	const root = "ListPartsResult"
	result := c.startResult(root).text("Bucket", c.bucket).text("Key", c.key).uploadDetails(&output.Upload)
	return c.respondResult(root, result.partList(page, output.PartList, true))
}

func (d document) uploadDetails(upload *object.Upload) document {
	d = d.text("UploadId", upload.UploadID).raw(initiatorElement + ownerElement).storageClass(upload.StorageClass)
	return d.optionalText("ChecksumAlgorithm", upload.ChecksumAlgorithm.String()).optionalText("ChecksumType", upload.ChecksumType.String())
}

// partList appends a page of parts. Only the parts of an upload have an ETag and a time.
func (d document) partList(page object.PartPage, list object.PartList, isUpload bool) document {
	d = d.integer("PartNumberMarker", int64(page.PartNumberMarker)).integer("NextPartNumberMarker", int64(list.NextPartNumberMarker))
	d = d.integer("MaxParts", int64(page.MaxParts)).boolean("IsTruncated", list.IsTruncated)
	for _, part := range list.Parts {
		d = d.open("Part").integer("PartNumber", int64(part.PartNumber)).integer("Size", part.Size).checksum(part.Checksum)
		if isUpload {
			d = d.timestamp("LastModified", part.ModificationTime).etag(part.ETag)
		}
		d = d.close("Part")
	}
	return d
}
