package s3

import (
	"slices"
	"strings"

	"github.com/tyto-store/tyto/internal/object"
	"github.com/tyto-store/tyto/internal/sigv4"
)

var resourceTypes = [resourceCount]string{resourceService: "SERVICE", resourceBucket: "BUCKET", resourceObject: "OBJECT", resourceBucketARN: "BUCKET"}

// appendErrorFields appends the elements that S3 gives an error besides its code and message. Those of
// the error take precedence over those of the request: a copy's NoSuchKey names the source.
func (c *call) appendErrorFields(d document, err error, classified *object.Error) document {
	fields := slices.Concat(
		classified.Fields,
		c.getRequestFields(classified.Code),
		c.authorization.DescribeRefusal(&c.request, err, c.signatureTime),
	)
	for _, field := range []object.ErrorField{{Name: "BucketName", Value: c.bucket}, {Name: "Key", Value: c.key}} {
		if field.Value != "" {
			fields = append(fields, field)
		}
	}
	for index, field := range fields {
		if _, isRepeated := sigv4.FindField(fields[:index], field.Name); !isRepeated {
			d = d.text(field.Name, toXMLText(field.Value))
		}
	}
	return d
}

// getRequestFields returns the elements of an error that only repeat a part of the request.
func (c *call) getRequestFields(code string) []object.ErrorField {
	switch code {
	case "InvalidAccessKeyId", "SignatureDoesNotMatch":
		return []object.ErrorField{{Name: "AWSAccessKeyId", Value: c.authorization.AccessKey}}
	case "NoSuchUpload", "InvalidPart", "InvalidPartOrder":
		if uploadID, found := c.findParameter("uploadId"); found {
			return []object.ErrorField{{Name: "UploadId", Value: uploadID}}
		}
	case "InvalidRange":
		header := "range"
		if c.operation.isCopy {
			header = "x-amz-copy-source-range"
		}
		return []object.ErrorField{{Name: "RangeRequested", Value: c.getHeader(header)}}
	case "MethodNotAllowed":
		return []object.ErrorField{{Name: "Method", Value: c.request.Method}, {Name: "ResourceType", Value: resourceTypes[c.getResource()]}}
	case "PreconditionFailed":
		// A shard does not report which condition of a write failed. The key exists, so "*" did if it was sent.
		condition := "If-Match"
		if c.getHeader("if-match") == "" || c.getHeader("if-none-match") == "*" {
			condition = "If-None-Match"
		}
		return []object.ErrorField{{Name: "Condition", Value: condition}}
	}
	return nil
}

// toXMLText replaces invalid UTF-8 and the characters that XML 1.0 forbids, so that a client can
// always parse an error that repeats its input, or a tag that an older release has stored.
func toXMLText(text string) string {
	return strings.Map(func(character rune) rune {
		if object.IsForbiddenInXML(character) {
			return '?'
		}
		return character
	}, text)
}
