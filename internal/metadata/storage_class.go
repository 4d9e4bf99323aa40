package metadata

import "bytes"

// StorageClassHeader names the first entry of Object.headers and Upload.headers if the class is not STANDARD. It is the
// only entry that a listing returns. It needs topology.FeatureStorageClasses.
const StorageClassHeader = "x-amz-storage-class"

// storageClassPrefix starts that entry. The length of the class follows in one byte, and then the class.
var storageClassPrefix = append([]byte{byte(len(StorageClassHeader))}, StorageClassHeader...)

// CutStorageClass splits headers after the entry of the storage class, which is empty for STANDARD.
func CutStorageClass(headers []byte) (entry, rest []byte) {
	if len(headers) <= len(storageClassPrefix) || !bytes.HasPrefix(headers, storageClassPrefix) {
		return nil, headers
	}
	end := min(len(storageClassPrefix)+1+int(headers[len(storageClassPrefix)]), len(headers))
	return headers[:end:end], headers[end:]
}

// GetStorageClass returns "" for STANDARD. The result aliases headers.
func GetStorageClass(headers []byte) string {
	if entry, _ := CutStorageClass(headers); entry != nil {
		return ViewAsString(entry[len(storageClassPrefix)+1:])
	}
	return ""
}
