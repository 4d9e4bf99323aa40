package s3

import (
	"slices"
	"strings"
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

// checkHeaders refuses each header that asks for a feature that is not built.
func (c *call) checkHeaders() error {
	for _, header := range c.request.Headers {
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

func (c *call) isHeaderSupported(name, value string) bool {
	switch name {
	case "x-amz-date", "x-amz-content-sha256", "x-amz-decoded-content-length", "x-amz-trailer",
		"x-amz-sdk-checksum-algorithm", "x-amz-checksum-algorithm", "x-amz-checksum-type", "x-amz-checksum-mode",
		"x-amz-tagging", "x-amz-tagging-directive", "x-amz-metadata-directive", "x-amz-mp-object-size",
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
	case "if-match":
		return !c.operation.isWrite() || c.operation.name == "DeleteObject" || c.operation.createsObject()
	case "if-none-match":
		return !c.operation.isWrite() || c.operation.createsObject()
	case "if-unmodified-since", "content-range":
		return !c.operation.isWrite()
	}
	if !strings.HasPrefix(name, amazonPrefix) || strings.HasPrefix(name, metadataPrefix) {
		return true
	}
	_, isChecksum := findChecksumAlgorithm(name)
	return isChecksum || slices.Contains(acceptedValues[name], value)
}

func (o *operation) createsObject() bool {
	return o.name == "PutObject" || o.name == "CopyObject" || o.name == "CompleteMultipartUpload"
}
