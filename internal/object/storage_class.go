package object

import (
	"github.com/tyto-store/tyto/internal/metadata"
	"github.com/tyto-store/tyto/internal/topology"
)

// A storage class is a label that changes nothing about how the bytes are stored.
const (
	StandardStorageClass = "STANDARD"
	// StorageClassHeader is the name under which any other class is the first entry of an object's headers.
	StorageClassHeader = metadata.StorageClassHeader
)

// GetStorageClass returns the class of the object with these headers, or "" for STANDARD.
func GetStorageClass(headers Pairs) string {
	return metadata.GetStorageClass(headers)
}

// validateNewObject checks what a request stores beside an object's bytes.
func (s *Service) validateNewObject(key string, headers, tags Pairs) error {
	// An older node would list the object as STANDARD, and give its class to a copy.
	if metadata.GetStorageClass(headers) != "" && !s.metadata.GetClusterMap().Supports(topology.FeatureStorageClasses) {
		return translateError(metadata.ErrUpgradePending)
	}
	return validateObject(key, tags)
}
