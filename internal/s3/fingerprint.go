package s3

import (
	"net/http"
	"strings"

	"github.com/tyto-store/tyto/internal/object"
)

// This file has the extensions by which tyto restore compares versions, and makes its writes depend on what it has listed.

func init() {
	registerFeature(feature{
		headers: []headerRule{
			{
				names: []string{object.NewestFingerprintHeader}, check: checkFingerprint, isAllowed: allowOperations("CopyObject", "DeleteObject"),
			},
			{names: []string{object.SourceFingerprintHeader}, check: checkFingerprint, isAllowed: allowOperations("CopyObject")},
		},
		statusByCode: map[string]int{object.ErrVersioningNotEnabled.Code: http.StatusConflict},
	})
}

func checkFingerprint(_ *operation, name, value string) error {
	if len(value) != object.FingerprintLength || strings.Trim(value, "0123456789abcdef") != "" {
		return object.NewArgumentError(name, value, "%s is %q; expected the Fingerprint of a listed version.", name, value)
	}
	return nil
}

var listedEncryptionByMode = map[object.EncryptionMode]string{object.EncryptionMasterKey: "SSE-S3", object.EncryptionCustomerKey: "SSE-C"}

// versionState appends the elements that only a listing of versions has.
func (d document) versionState(metadata *object.ListedMetadata) document {
	d = d.optionalText("Fingerprint", metadata.Fingerprint).optionalText("Encryption", listedEncryptionByMode[metadata.Encryption])
	if metadata.Checksum.Algorithm != object.ChecksumNone {
		d = d.text("StoredChecksum", checksumElements[metadata.Checksum.Algorithm]+" "+metadata.Checksum.String())
	}
	return d.optionalText("MasterKeyId", metadata.MasterKeyID)
}
