package s3

import "net/http"

func init() {
	registerFeature(feature{
		operations: listProbeOperations(resourceBucket,
			probe{name: "GetBucketEncryption", action: "s3:GetEncryptionConfiguration", selector: "encryption", absenceErr: newAbsenceError("ServerSideEncryptionConfigurationNotFoundError", "encryption configuration")},
		),
		statusByCode: map[string]int{
			"ServerSideEncryptionConfigurationNotFoundError": http.StatusNotFound,
		},
	})
}
