package s3

import (
	"crypto/md5"
	"encoding/base64"
	"encoding/xml"
	"net/http"
	"strings"

	"github.com/tyto-store/tyto/internal/encryption"
	"github.com/tyto-store/tyto/internal/object"
)

const (
	encryptionHeader    = "x-amz-server-side-encryption"
	bucketKeyHeader     = encryptionHeader + "-bucket-key-enabled"
	encryptionAlgorithm = "AES256"
	encryptionRoot      = "ServerSideEncryptionConfiguration"
)

// customerKeyHeaders names the three headers of an SSE-C key.
type customerKeyHeaders struct{ algorithm, key, digest string }

func newCustomerKeyHeaders(prefix string) customerKeyHeaders {
	prefix += "server-side-encryption-customer-"
	return customerKeyHeaders{prefix + "algorithm", prefix + "key", prefix + "key-md5"}
}

func (h *customerKeyHeaders) listNames() []string { return []string{h.algorithm, h.key, h.digest} }

var (
	targetKeyHeaders = newCustomerKeyHeaders(amazonPrefix)
	sourceKeyHeaders = newCustomerKeyHeaders(copySourceHeader + "-")
)

func init() {
	const putAction = "s3:PutEncryptionConfiguration"
	storesBytes := func(o *operation) bool { return o.resource == resourceObject && o.action == "s3:PutObject" }
	readsBytes := allowOperations("GetObject", "HeadObject", "GetObjectAttributes")
	checkAlgorithm := checkOneOf([]string{encryptionAlgorithm, "aws:kms", "aws:kms:dsse", "aws:fsx"})
	registerFeature(feature{
		operations: []*operation{
			{name: "GetBucketEncryption", action: "s3:GetEncryptionConfiguration", resource: resourceBucket, method: "GET", selector: "encryption", handle: (*call).getBucketEncryption},
			{name: "PutBucketEncryption", action: putAction, resource: resourceBucket, method: "PUT", selector: "encryption", handle: (*call).putBucketEncryption},
			{name: "DeleteBucketEncryption", action: putAction, resource: resourceBucket, method: "DELETE", selector: "encryption", handle: (*call).deleteBucketEncryption},
		},
		headers: []headerRule{
			{names: []string{encryptionHeader}, isAllowed: storesBytes, values: []string{encryptionAlgorithm}, check: func(selected *operation, name, value string) error {
				if value != "" && readsBytes(selected) {
					return object.NewArgumentError(name, value, "%s is only valid in a write.", name)
				}
				return checkAlgorithm(selected, name, value)
			}},
			// Bucket keys concern only SSE-KMS.
			{names: []string{bucketKeyHeader}, isAllowed: storesBytes, values: []string{"false", "true"}},
			{names: targetKeyHeaders.listNames(), isAllowed: func(o *operation) bool { return storesBytes(o) || readsBytes(o) || o.name == "ListParts" }},
			{names: sourceKeyHeaders.listNames(), isAllowed: hasCopySource},
		},
		statusByCode: map[string]int{
			"ServerSideEncryptionConfigurationNotFoundError": http.StatusNotFound,
		},
	})
}

// parseCustomerKey returns nil if the request has none of the headers. Its errors never show a value.
func (c *call) parseCustomerKey(names *customerKeyHeaders) (*encryption.Secret, error) {
	algorithm, encodedKey, encodedDigest := c.joinHeader(names.algorithm), c.joinHeader(names.key), c.joinHeader(names.digest)
	if algorithm == "" && encodedKey == "" && encodedDigest == "" {
		return nil, nil
	}
	key, err := base64.StdEncoding.DecodeString(encodedKey)
	secret, digest := encryption.NewSecret(key), md5.Sum(key)
	switch {
	case c.server.config.TLS == nil:
		return nil, newError("InvalidRequest", "A request with a customer's encryption key needs TLS; see --tls-cert.")
	case algorithm == "":
		return nil, newError("InvalidArgument", "The request has an encryption key, but no %s.", names.algorithm)
	case algorithm != encryptionAlgorithm:
		return nil, newError("InvalidEncryptionAlgorithmError", "%s must be %s.", names.algorithm, encryptionAlgorithm)
	case err != nil || secret == nil:
		return nil, newError("InvalidArgument", "%s must be %d bytes in base64.", names.key, encryption.SecretSize)
	case encodedDigest != base64.StdEncoding.EncodeToString(digest[:]):
		return nil, newError("InvalidArgument", "%s must be the MD5 of the key in base64.", names.digest)
	}
	return secret, nil
}

// parseEncryption returns what a write asks for.
func (c *call) parseEncryption() (requested object.Encryption, err error) {
	requested.UsesMasterKey = c.joinHeader(encryptionHeader) != ""
	if requested.CustomerKey, err = c.parseCustomerKey(&targetKeyHeaders); err == nil && requested.UsesMasterKey {
		err = c.checkEncryptionConflict()
	}
	return requested, err
}

// checkEncryptionConflict refuses the headers of a write that contradict each other, whether or not their features are built.
func (c *call) checkEncryptionConflict() error {
	const kmsKeyHeader = encryptionHeader + "-aws-kms-key-id"
	switch algorithm := c.joinHeader(encryptionHeader); {
	case algorithm != "" && c.joinHeader(targetKeyHeaders.key) != "":
		return newError("InvalidArgument", "A request cannot have both %s and a customer's encryption key.", encryptionHeader)
	case c.joinHeader(kmsKeyHeader) != "" && !strings.HasPrefix(algorithm, "aws:kms"):
		return newError("InvalidArgument", "%s is only valid with SSE-KMS, which is not implemented.", kmsKeyHeader)
	}
	return nil
}

func (c *call) addEncryptionHeaders(mode object.EncryptionMode) {
	switch mode {
	case object.EncryptionNone:
	case object.EncryptionMasterKey:
		c.exchange.AddHeader(encryptionHeader, encryptionAlgorithm)
	case object.EncryptionCustomerKey:
		c.exchange.AddHeader(targetKeyHeaders.algorithm, encryptionAlgorithm)
		c.addOptionalHeader(targetKeyHeaders.digest, c.joinHeader(targetKeyHeaders.digest))
	}
}

func (c *call) getBucketEncryption() error {
	isEnabled, err := c.objects.GetDefaultEncryption(c.ctx, c.bucket)
	if err != nil {
		return err
	} else if !isEnabled {
		return newAbsenceError("ServerSideEncryptionConfigurationNotFoundError", "encryption configuration")
	}
	const element = "ApplyServerSideEncryptionByDefault"
	result := c.startResult(encryptionRoot).open("Rule").open(element).text("SSEAlgorithm", encryptionAlgorithm).close(element)
	return c.respondResult(encryptionRoot, result.boolean("BucketKeyEnabled", false).close("Rule"))
}

func (c *call) putBucketEncryption() error {
	var request struct {
		knownContentOnly
		XMLName xml.Name `xml:"ServerSideEncryptionConfiguration"`
		Rules   []struct {
			knownContentOnly
			Defaults []struct {
				knownContentOnly
				SSEAlgorithm, KMSMasterKeyID leafElement[string]
			} `xml:"ApplyServerSideEncryptionByDefault"`
			BucketKeyEnabled leafElement[bool]
			Blocked          []struct {
				knownContentOnly
				EncryptionType []string
			} `xml:"BlockedEncryptionTypes"`
		} `xml:"Rule"`
	}
	if err := c.decodeDocument(maxSmallDocumentSize, maxSmallDocumentEntries, &request); err != nil {
		return err
	}
	if len(request.Rules) != 1 || len(request.Rules[0].Defaults) != 1 {
		return newError("MalformedXML", "Expected one Rule with one ApplyServerSideEncryptionByDefault.")
	}
	for _, blocked := range request.Rules[0].Blocked {
		for _, blockedType := range blocked.EncryptionType {
			if blockedType != "NONE" {
				return newNotImplementedError("BlockedEncryptionTypes %q", blockedType)
			}
		}
	}
	switch rule := request.Rules[0].Defaults[0]; {
	case rule.SSEAlgorithm.value == "aws:kms" || rule.SSEAlgorithm.value == "aws:kms:dsse":
		return newNotImplementedError("SSEAlgorithm %q", rule.SSEAlgorithm.value)
	case rule.SSEAlgorithm.value != encryptionAlgorithm:
		return newError("MalformedXML", "SSEAlgorithm is %q; expected %s.", rule.SSEAlgorithm.value, encryptionAlgorithm)
	case rule.KMSMasterKeyID.value != "":
		return newError("InvalidArgument", "KMSMasterKeyID cannot be used with %s.", encryptionAlgorithm)
	}
	return c.storeDefaultEncryption(true, http.StatusOK)
}

func (c *call) deleteBucketEncryption() error {
	return c.storeDefaultEncryption(false, http.StatusNoContent)
}

func (c *call) storeDefaultEncryption(isEnabled bool, status int) error {
	if err := c.objects.SetDefaultEncryption(c.ctx, c.bucket, isEnabled); err != nil {
		return err
	}
	return c.respond(status, nil)
}
