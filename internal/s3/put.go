package s3

import (
	"net/http"

	"github.com/tyto-store/tyto/internal/object"
)

func init() {
	registerFeature(feature{
		operations: []*operation{
			{name: "PutObject", action: "s3:PutObject", resource: resourceObject, method: "PUT", handle: (*call).putObject},
		},
		headers: []headerRule{
			{names: []string{"content-range"}, isAllowed: (*operation).isRead},
		},
	})
}

// parseObjectMetadata returns what a request stores beside an object's bytes.
func (c *call) parseObjectMetadata() (headers, tags object.Pairs, err error) {
	if headers, err = c.parseStoredHeaders(); err != nil {
		return nil, nil, err
	}
	tags, err = parseTaggingHeader(c.getHeader("x-amz-tagging"))
	return headers, tags, err
}

func (c *call) putObject() (err error) {
	input := object.PutInput{Bucket: c.bucket, Key: c.key, Conditions: c.parseConditions(&targetConditionHeaders), Attempt: c.parseAttempt()}
	input.AcceptsIdenticalVersion = c.isDeltaCommit()
	if input.Headers, input.Tags, err = c.parseObjectMetadata(); err != nil {
		return err
	}
	if input.Encryption, err = c.parseEncryption(); err != nil {
		return err
	}
	if input.Payload, err = c.openPayload(); err != nil {
		return err
	}
	output, err := c.objects.PutObject(c.ctx, input)
	if err != nil {
		return err
	}
	c.addExpirationHeader(output.Expiration)
	return c.respondStored(&output, object.ChecksumTypeFullObject)
}

// respondStored answers PutObject or UploadPart.
func (c *call) respondStored(output *object.WriteOutput, checksumType object.ChecksumType) error {
	c.payloadSize = output.Size
	c.addETagHeader(output.ETag)
	c.addWrittenVersionHeader(output)
	c.addEncryptionHeaders(output.Encryption)
	c.addChecksumHeaders(output.Checksum, checksumType)
	return c.respond(http.StatusOK, nil)
}
