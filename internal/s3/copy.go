package s3

import (
	"context"
	"net/url"
	"strings"

	"github.com/tyto-store/tyto/internal/object"
)

const (
	copySourceHeader      = "x-amz-copy-source"
	sourceVersionIDHeader = "x-amz-copy-source-version-id"
)

func init() {
	registerFeature(feature{
		operations: []*operation{
			{name: "CopyObject", action: "s3:PutObject", resource: resourceObject, method: "PUT", isCopy: true, handle: (*call).copyObject},
		},
		headers: []headerRule{
			{names: []string{copySourceHeader}, isAllowed: hasCopySource},
			{names: []string{"x-amz-metadata-directive", "x-amz-tagging-directive"}},
		},
	})
}

func hasCopySource(o *operation) bool { return o.isCopy }

func (c *call) copyObject() (err error) {
	input := object.CopyInput{Bucket: c.bucket, Key: c.key, Conditions: c.parseConditions(&targetConditionHeaders), Attempt: c.parseAttempt()}
	input.HasStorageClass = c.getHeader(object.StorageClassHeader) != ""
	if input.Source, err = c.parseCopySource(); err != nil {
		return err
	}
	input.NewestFingerprint = c.joinHeader(object.NewestFingerprintHeader)
	input.Source.Fingerprint = c.joinHeader(object.SourceFingerprintHeader)
	if input.ReplaceHeaders, err = c.parseDirective("x-amz-metadata-directive"); err != nil {
		return err
	}
	if input.ReplaceTags, err = c.parseDirective("x-amz-tagging-directive"); err != nil {
		return err
	}
	if input.Headers, input.Tags, err = c.parseObjectMetadata(); err != nil {
		return err
	}
	if input.Encryption, err = c.parseEncryption(); err != nil {
		return err
	}
	if input.ChecksumAlgorithm, err = c.parseAlgorithmHeader("x-amz-checksum-algorithm"); err != nil {
		return err
	}
	input.AuthorizeSource = func(source *object.Info) error { return c.authorizeCopiedTags(&input, source) }
	output, err := c.runCopy(&input.Source, func(ctx context.Context) (object.WriteOutput, error) {
		return c.objects.CopyObject(ctx, input)
	})
	if err != nil {
		return err
	}
	c.addExpirationHeader(output.Expiration)
	const root = "CopyObjectResult"
	result := c.startResult(root)
	if !output.ModificationTime.IsZero() {
		result = result.timestamp("LastModified", output.ModificationTime)
	}
	return c.respondResult(root, result.etag(output.ETag).checksumWithType(output.Checksum))
}

func (c *call) parseDirective(header string) (isReplace bool, err error) {
	value := c.getHeader(header)
	if value != "" && value != "COPY" && value != "REPLACE" {
		return false, object.NewArgumentError(header, value, "%s is %q; expected COPY or REPLACE.", header, value)
	}
	return value == "REPLACE", nil
}

// splitCopySource returns the bucket, the key and the version that the request names.
func (c *call) splitCopySource() (source object.CopySource, err error) {
	// The version is split off before decoding, since an encoded key can contain "?versionId=".
	encoded, versionID, hasVersion := strings.Cut(c.getHeader(copySourceHeader), "?versionId=")
	path, err := url.QueryUnescape(encoded)
	source.Bucket, source.Key, _ = strings.Cut(strings.TrimPrefix(path, "/"), "/")
	if err != nil || source.Bucket == "" || source.Key == "" {
		return source, object.NewArgumentError(copySourceHeader, encoded, "%s is %q; expected BUCKET/KEY, percent-encoded.", copySourceHeader, encoded)
	}
	if source.VersionID = versionID; hasVersion {
		err = checkVersionParameter(c.operation, versionID)
	}
	return source, err
}

// parseCopySource returns the source of a copy, if the access key may read it.
func (c *call) parseCopySource() (source object.CopySource, err error) {
	if source, err = c.splitCopySource(); err != nil {
		return source, err
	}
	if err := c.authorizeObject("s3:GetObject", source.Bucket, source.Key, source.VersionID); err != nil {
		return source, err
	}
	source.Conditions = c.parseConditions(&sourceConditionHeaders)
	source.CustomerKey, err = c.parseCustomerKey(&sourceKeyHeaders)
	return source, err
}
