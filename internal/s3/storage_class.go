package s3

import (
	"slices"

	"github.com/tyto-store/tyto/internal/object"
)

var (
	// labelClasses differ in S3 only by their price and their redundancy, so each is stored like STANDARD.
	labelClasses = []string{object.StandardStorageClass, "STANDARD_IA", "ONEZONE_IA", "INTELLIGENT_TIERING", "REDUCED_REDUNDANCY", "GLACIER_IR"}
	// unbuiltClasses need a restore before a read, or name another kind of bucket.
	unbuiltClasses = []string{"GLACIER", "DEEP_ARCHIVE", "EXPRESS_ONEZONE", "OUTPOSTS", "SNOW", "FSX_OPENZFS", "FSX_ONTAP", "AWS_BACKUP_WARM", "AWS_BACKUP_LOW_COST_WARM"}
)

func init() {
	registerFeature(feature{headers: []headerRule{{names: []string{object.StorageClassHeader}, values: labelClasses, check: checkStorageClass}}})
}

func checkStorageClass(_ *operation, name, value string) error {
	if value == "" || slices.Contains(labelClasses, value) || slices.Contains(unbuiltClasses, value) {
		return nil
	}
	return newError("InvalidStorageClass", "%s is %q; expected one of %v.", name, value, labelClasses).WithField("StorageClassRequested", value)
}

// parseStorageClass returns the start of the stored headers.
func (c *call) parseStorageClass() (object.Pairs, error) {
	class := c.joinHeader(object.StorageClassHeader)
	if class == "" || class == object.StandardStorageClass {
		return nil, nil
	}
	return object.AppendPair(nil, object.StorageClassHeader, class), checkStorageClass(c.operation, object.StorageClassHeader, class)
}

// storageClass takes "" for STANDARD.
func (d document) storageClass(class string) document {
	if class == "" {
		return d.raw("<StorageClass>" + object.StandardStorageClass + "</StorageClass>")
	}
	return d.text("StorageClass", class)
}
