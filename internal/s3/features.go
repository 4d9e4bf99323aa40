package s3

import (
	"slices"
	"strings"

	"github.com/tyto-store/tyto/internal/object"
)

const (
	amazonPrefix   = "x-amz-"
	metadataPrefix = "x-amz-meta-"
)

// acceptedValues lists the headers of features that are not built, with the values that ask for what
// the store does anyway. All buckets and objects have one owner, so the listed ACLs are all private.
var acceptedValues = map[string][]string{
	"x-amz-acl":                        {"private", "bucket-owner-read", "bucket-owner-full-control"},
	"x-amz-storage-class":              {storageClass},
	"x-amz-object-ownership":           {"BucketOwnerEnforced", "BucketOwnerPreferred", "ObjectWriter"},
	"x-amz-bucket-object-lock-enabled": {"false", "False"},
}

// checkHeaders refuses each header that asks for a feature that is not built, and each malformed condition.
func (c *call) checkHeaders() error {
	for _, header := range c.request.Headers {
		if err := c.checkCondition(header.Name, header.Value); err != nil {
			return err
		}
		if header.Value != "" && !c.isHeaderSupported(header.Name, header.Value) {
			// The value can be an encryption key, so only listed headers show it.
			if _, isListed := acceptedValues[header.Name]; isListed {
				return newNotImplementedError("The value %q of the header %s", header.Value, header.Name).WithField("Header", header.Name)
			}
			return newNotImplementedError("The header %s in %s", header.Name, c.operation.name).WithField("Header", header.Name)
		}
	}
	return nil
}

// checkCondition refuses a value that would make the request unconditional. A read follows RFC 9110 instead:
// an empty If-None-Match or If-Range matches nothing, and an invalid date is no condition.
func (c *call) checkCondition(name, value string) error {
	switch name {
	case sourceConditionHeaders.ifModifiedSince, sourceConditionHeaders.ifUnmodifiedSince:
		if parseDate(value).IsZero() {
			return object.NewArgumentError(name, value, "%s is %q; expected an HTTP date.", name, value)
		}
	case "if-match", "if-none-match", "if-modified-since", "if-unmodified-since", sourceConditionHeaders.ifMatch, sourceConditionHeaders.ifNoneMatch,
		"x-amz-if-match-size", "x-amz-if-match-last-modified-time", "x-amz-if-match-initiated-time":
		if value == "" && (c.operation.isWrite() || name == "if-match") {
			return newEmptyConditionError(name)
		}
	}
	return nil
}

func newEmptyConditionError(name string) error {
	return object.NewArgumentError(name, "", "The condition %s is empty; give it a value or omit it.", name)
}

func (c *call) isHeaderSupported(name, value string) bool {
	switch name {
	case "x-amz-date", "x-amz-content-sha256", "x-amz-decoded-content-length", "x-amz-trailer",
		"x-amz-sdk-checksum-algorithm", "x-amz-checksum-algorithm", "x-amz-checksum-type", "x-amz-checksum-mode",
		"x-amz-tagging", "x-amz-tagging-directive", "x-amz-metadata-directive",
		"x-amz-object-attributes", "x-amz-max-parts", "x-amz-part-number-marker", expectedOwnerHeader:
		return true
	case "x-amz-user-agent", "x-amz-api-version", "x-amz-te", "x-amz-cf-id", "x-amz-request-payer",
		"x-amz-optional-object-attributes", "x-amz-bypass-governance-retention":
		// These describe the client, or permit something; they require nothing of the server.
		return true
	case copySourceHeader, "x-amz-copy-source-if-match", "x-amz-copy-source-if-none-match",
		"x-amz-copy-source-if-modified-since", "x-amz-copy-source-if-unmodified-since", expectedSourceOwnerHeader:
		return c.operation.isCopy
	case "x-amz-copy-source-range":
		return c.operation.name == "UploadPartCopy"
	case "x-amz-mp-object-size":
		return c.operation.name == "CompleteMultipartUpload"
	case "if-match":
		return c.operation.readsObject() || c.operation.name == "DeleteObject" || c.operation.createsObject()
	case "if-none-match":
		return !c.operation.isWrite() || c.operation.createsObject()
	case "if-unmodified-since":
		return c.operation.readsObject()
	case "if-modified-since", "content-range":
		return !c.operation.isWrite()
	}
	if !strings.HasPrefix(name, amazonPrefix) || strings.HasPrefix(name, metadataPrefix) {
		return true
	}
	_, isChecksum := findChecksumAlgorithm(name)
	return isChecksum && !c.operation.isCopy || slices.Contains(acceptedValues[name], value)
}

func (o *operation) createsObject() bool {
	return o.name == "PutObject" || o.name == "CopyObject" || o.name == "CompleteMultipartUpload"
}

func (o *operation) readsObject() bool {
	return o.name == "GetObject" || o.name == "HeadObject" || o.name == "GetObjectAttributes"
}
